package bridge

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// lotsAtOnce keeps a query within the 1,000 topics that nodes take.
const lotsAtOnce = 500

// Repayment is the entries of one lot that one run minted to a filler.
type Repayment struct {
	Lot    common.Hash
	Filler common.Address
	Places *big.Int // a bit for each of the lot's payments
	Amount protocol.Amount

	Lane   int
	Number uint64 // of the first
	Block  uint64
	Tx     common.Hash
	Index  uint // of the log in its block
}

func (r Repayment) String() string {
	return fmt.Sprintf("%s of lot %s, from fast deposit %d/%d on, was minted to %s as its filler", r.Amount, r.Lot, r.Lane, r.Number, r.Filler)
}

// IsCoveredBy reports whether a fill of the lot, with a bit for each payment made, earns the repayment.
func (r Repayment) IsCoveredBy(filler common.Address, paid *big.Int) bool {
	return filler == r.Filler && new(big.Int).AndNot(r.Places, paid).Sign() == 0
}

// Repayments lists those of a delivered run.
func (r Run) Repayments() (all []Repayment) {
	for i, result := range r.Results {
		if result.Outcome != protocol.Credited || result.Filler == (common.Address{}) {
			continue
		}
		lot, _ := r.Entries[i].Lot()
		number := r.First() + uint64(i)
		if n := len(all); n == 0 || all[n-1].Lot != lot.ID || all[n-1].Filler != result.Filler {
			all = append(all, Repayment{lot.ID, result.Filler, new(big.Int), 0, r.Lane, number, r.Block, r.Tx, r.Index})
		}
		last := &all[len(all)-1]
		last.Amount += r.Entries[i].Amount
		last.Places.SetBit(last.Places, int(min(number-lot.First, protocol.LotSize)), 1) // No fill has a bit outside its lot.
	}
	return all
}

// Unfilled returns the repayments that no earlier Filled event since a block covers. It searches backward, and stops
// once it has found them all. A lot can be filled at any time before its deposit, so only a search to the deployment is whole.
func (b Bridge) Unfilled(ctx context.Context, repayments []Repayment, since uint64) (unfilled []Repayment, _ error) {
	for batch := range slices.Chunk(repayments, lotsAtOnce) {
		var lots []common.Hash
		var last uint64
		for _, r := range batch {
			lots, last = append(lots, r.Lot), max(last, r.Block)
		}
		open := slices.Clone(batch)
		query := ethereum.FilterQuery{Addresses: b.Ends(), Topics: [][]common.Hash{{FilledTopic}, lots}}
		for page, err := range ethrpc.PagesBackward(ctx, b.RPC, query, since, last) {
			if err != nil {
				return nil, fmt.Errorf("look for fills: %w", err)
			}
			for _, log := range page.Logs {
				fill, err := ParseFilled(&log)
				if err != nil {
					return nil, err
				}
				open = slices.DeleteFunc(open, func(r Repayment) bool {
					isEarlier := log.BlockNumber < r.Block || log.BlockNumber == r.Block && log.Index < r.Index
					return r.Lot == fill.Lot && isEarlier && r.IsCoveredBy(fill.Filler, fill.Paid)
				})
			}
			if len(open) == 0 {
				break
			}
		}
		unfilled = append(unfilled, open...)
	}
	return unfilled, nil
}
