package bridge

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// maxBookedWords bounds the books to about 16 MB, and as much again for what a reorg may undo. A parcel takes parcelWords, and one for each transfer.
	maxBookedWords, parcelWords = 1 << 21, 12
	maxBookedBlocks             = 2_048 // in one query
)

// ParcelBooks follow what a Forwarder owes, of which it keeps no total. They give a lower bound: they lack the parcels from
// before their first block, and those for which they had no room. After a reorg, call Rewind.
type ParcelBooks struct {
	// Next is the first block that has not been read.
	Next uint64
	// Open has each transfer's amount by parcel, or zero for one that has left for good.
	Open map[common.Hash][]protocol.Amount
	// LeftBy has, for the same transfers, a block by which each had left, or zero. A reorg may still bring those back.
	LeftBy map[common.Hash][]uint64
	// IsUnsure means that the logs may not have shown all that has left, so the next weighing asks the Forwarder.
	IsUnsure bool

	blocks uint64 // in the next query, or zero for the most
}

// Read reads one page of the blocks up to one whose status is given. Call it until Next has passed that block. No reorg is
// expected to replace the block final.
func (p *ParcelBooks) Read(ctx context.Context, vault Bridge, final, last uint64, status Status) error {
	if p.Open == nil {
		p.Open = map[common.Hash][]protocol.Amount{}
	}
	defer p.settle(final)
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
	logs, isWhole, err := vault.ParcelLogs(ctx, p.Next, to)
	if err != nil && to > p.Next && ctx.Err() == nil {
		p.blocks = (to + 1 - p.Next) / 2
		return nil
	}
	if err == nil {
		err = p.book(logs)
	}
	if err != nil {
		return err
	}
	p.Next, p.blocks, p.IsUnsure = to+1, min(p.blocks+p.blocks/4+1, maxBookedBlocks), p.IsUnsure || !isWhole
	return nil
}

// Rewind forgets what the blocks from one on have shown, so that they are read again.
func (p *ParcelBooks) Rewind(from uint64) {
	for _, blocks := range p.LeftBy {
		for i, block := range blocks {
			if block >= from {
				blocks[i] = 0
			}
		}
	}
	p.Next, p.IsUnsure = min(p.Next, from), true
}

// settle forgets the transfers that had left by a final block.
func (p *ParcelBooks) settle(final uint64) {
	for parcel, blocks := range p.LeftBy {
		amounts := p.Open[parcel]
		for i, block := range blocks[:min(len(blocks), len(amounts))] {
			if block != 0 && block <= final {
				amounts[i], blocks[i] = 0, 0
			}
		}
		if !slices.ContainsFunc(blocks, func(block uint64) bool { return block > 0 }) {
			delete(p.LeftBy, parcel)
		}
		if !slices.ContainsFunc(amounts, func(amount protocol.Amount) bool { return amount > 0 }) {
			delete(p.Open, parcel)
			delete(p.LeftBy, parcel)
		}
	}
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
			p.strike(forwarded.ID, forwarded.Transfers, logs[i].BlockNumber)
		} else if returned, err := ParseReturned(&logs[i]); err == nil {
			p.strike(returned.ID, returned.Transfers, logs[i].BlockNumber)
		} else {
			return fmt.Errorf("read the Forwarder's logs in block %d: %w", logs[i].BlockNumber, impossible("Forwarder's"))
		}
	}
	return nil
}

// strike notes that some transfers had left by a block.
func (p *ParcelBooks) strike(parcel common.Hash, transfers *big.Int, block uint64) {
	if p.LeftBy == nil {
		p.LeftBy = map[common.Hash][]uint64{}
	}
	for i := range p.Open[parcel] {
		if transfers.Bit(i) == 1 && !p.hasLeft(parcel, i) {
			if len(p.LeftBy[parcel]) <= i {
				p.LeftBy[parcel] = make([]uint64, len(p.Open[parcel]))
			}
			p.LeftBy[parcel][i] = block
		}
	}
}

func (p *ParcelBooks) hasLeft(parcel common.Hash, i int) bool {
	blocks := p.LeftBy[parcel]
	return i < len(blocks) && blocks[i] != 0
}

func (p *ParcelBooks) waitingIn(parcel common.Hash) (sum protocol.Amount) {
	for i, amount := range p.Open[parcel] {
		if !p.hasLeft(parcel, i) {
			sum += amount
		}
	}
	return sum
}

func (p *ParcelBooks) total() (sum protocol.Amount) {
	for parcel := range p.Open {
		sum += p.waitingIn(parcel)
	}
	return sum
}

// Weigh returns what waits in the Forwarder at the last block read, and by how much its balance falls short of that.
//
// SECURITY: a shortfall rests on the state alone. A parcel's ID covers its amounts, and the Forwarder says which still wait.
// So no missing, false or orphaned log can invent one.
func (p *ParcelBooks) Weigh(ctx context.Context, vault Bridge, head ethrpc.Header) (waiting, short protocol.Amount, _ error) {
	at := head.Hash
	if waiting = p.total(); waiting == 0 {
		p.IsUnsure = false
		return 0, 0, nil
	}
	balance, err := View(ctx, vault.RPC, vault.Token, at, token.PackBalanceOf(vault.Forwarder), token.UnpackBalanceOf)
	if err != nil {
		return 0, 0, fmt.Errorf("read the Forwarder's balance: %w", err)
	}
	held := protocol.Amount(math.MaxUint64)
	if balance.IsUint64() {
		held = protocol.Amount(balance.Uint64())
	}
	if held >= waiting && !p.IsUnsure {
		return waiting, 0, nil
	}
	open := slices.DeleteFunc(slices.SortedFunc(maps.Keys(p.Open), common.Hash.Cmp), func(parcel common.Hash) bool { return p.waitingIn(parcel) == 0 })
	for parcels := range slices.Chunk(open, ethrpc.MaxParallel) {
		masks, err := ethrpc.Each(ctx, vault.RPC, len(parcels), func(ctx context.Context, i int) (*big.Int, error) {
			return vault.Waiting(ctx, at, parcels[i])
		})
		if err != nil {
			return 0, 0, fmt.Errorf("read what waits in the Forwarder: %w", err)
		}
		for i, mask := range masks {
			p.strike(parcels[i], mask.Not(mask), head.Number)
		}
	}
	waiting, p.IsUnsure = p.total(), false
	return waiting, waiting - min(waiting, held), nil
}
