package bridge

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// maxBookedWords bounds the books to about 16 MB. A parcel takes parcelWords, and one for each transfer.
	maxBookedWords, parcelWords = 1 << 21, 12
	maxBookedBlocks             = 2_048 // in one query
)

// ParcelBooks follow what a Forwarder owes, of which it keeps no total. They give a lower bound: they lack the parcels from
// before their first block, and those for which they had no room. Blocks may be read again, as after a reorg.
type ParcelBooks struct {
	// Next is the first block that has not been read.
	Next uint64
	// Open has each transfer's amount by parcel, or zero for one that has left.
	Open map[common.Hash][]protocol.Amount

	blocks uint64 // in the next query, or zero for the most
}

// Read makes at most one query, of the blocks up to one whose status is given. Call it until Next has passed that block.
func (p *ParcelBooks) Read(ctx context.Context, vault Bridge, last uint64, status Status) error {
	if p.Open == nil {
		p.Open = map[common.Hash][]protocol.Amount{}
	}
	var delivered uint64
	for _, cursor := range status.Cursors {
		delivered = max(delivered, cursor.BlockNumber)
	}
	if p.Next > last || len(p.Open) == 0 && delivered < p.Next { // Only a delivery makes a parcel.
		p.Next = max(p.Next, last+1)
		return nil
	}
	if p.blocks == 0 {
		p.blocks = maxBookedBlocks
	}
	to := min(last, p.Next+p.blocks-1)
	logs, err := vault.RPC.Logs(ctx, ethereum.FilterQuery{
		FromBlock: new(big.Int).SetUint64(p.Next), ToBlock: new(big.Int).SetUint64(to),
		Addresses: []common.Address{vault.Forwarder}, Topics: [][]common.Hash{{HeldTopic, ForwardedTopic, ReturnedTopic}},
	})
	if err != nil && to > p.Next && ctx.Err() == nil {
		p.blocks = (to + 1 - p.Next) / 2
		return nil
	}
	if err == nil {
		err = p.book(logs)
	}
	if err != nil {
		return fmt.Errorf("read the Forwarder's logs in block %d: %w", p.Next, err)
	}
	p.Next, p.blocks = to+1, min(p.blocks+p.blocks/4+1, maxBookedBlocks)
	return nil
}

func (p *ParcelBooks) book(logs []types.Log) error {
	room := maxBookedWords
	for _, amounts := range p.Open {
		room -= parcelWords + len(amounts)
	}
	for i := range logs {
		if parcel, err := ParseHeld(&logs[i]); err == nil {
			if room -= parcelWords + len(parcel.Transfers); room >= 0 {
				amounts := make([]protocol.Amount, len(parcel.Transfers))
				for i, transfer := range parcel.Transfers {
					amounts[i] = transfer.Amount
				}
				p.Open[logs[i].Topics[3]] = amounts
			}
		} else if forwarded, err := ParseForwarded(&logs[i]); err == nil {
			p.strike(forwarded.ID, forwarded.Transfers)
		} else if returned, err := ParseReturned(&logs[i]); err == nil {
			p.strike(returned.ID, returned.Transfers)
		} else {
			return impossible("Forwarder's")
		}
	}
	return nil
}

func (p *ParcelBooks) strike(parcel common.Hash, transfers *big.Int) {
	amounts := p.Open[parcel]
	for i := range amounts {
		if transfers.Bit(i) == 1 {
			amounts[i] = 0
		}
	}
	if !slices.ContainsFunc(amounts, func(amount protocol.Amount) bool { return amount > 0 }) {
		delete(p.Open, parcel)
	}
}

func (p *ParcelBooks) total() (sum protocol.Amount) {
	for _, amounts := range p.Open {
		for _, amount := range amounts {
			sum += amount
		}
	}
	return sum
}

// Weigh returns what waits in the Forwarder at the last block read, and by how much its balance falls short of that.
//
// SECURITY: a shortfall rests on the state alone. A parcel's ID covers its amounts, and the Forwarder says which still wait.
// So no missing, false or orphaned log can invent one.
func (p *ParcelBooks) Weigh(ctx context.Context, vault Bridge, at common.Hash) (waiting, short protocol.Amount, _ error) {
	if len(p.Open) == 0 {
		return 0, 0, nil
	}
	balance, err := View(ctx, vault.RPC, vault.Token, at, token.PackBalanceOf(vault.Forwarder), token.UnpackBalanceOf)
	if err != nil {
		return 0, 0, fmt.Errorf("read the Forwarder's balance: %w", err)
	}
	if waiting = p.total(); !balance.IsUint64() || protocol.Amount(balance.Uint64()) >= waiting {
		return waiting, 0, nil
	}
	for parcels := range slices.Chunk(slices.SortedFunc(maps.Keys(p.Open), common.Hash.Cmp), ethrpc.MaxParallel) {
		masks, err := ethrpc.Each(ctx, vault.RPC, len(parcels), func(ctx context.Context, i int) (*big.Int, error) {
			return vault.Waiting(ctx, at, parcels[i])
		})
		if err != nil {
			return 0, 0, fmt.Errorf("read what waits in the Forwarder: %w", err)
		}
		for i, mask := range masks {
			p.strike(parcels[i], mask.Not(mask))
		}
	}
	waiting = p.total()
	return waiting, waiting - min(waiting, protocol.Amount(balance.Uint64())), nil
}
