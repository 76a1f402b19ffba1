package txmgr_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/txmgr"
)

// flaky loses replies and transactions, and refuses some, each for about one in eight.
func (p *pool) flaky(dice *rand.Rand) func(*types.Transaction, uint64) error {
	return func(tx *types.Transaction, _ uint64) error {
		switch dice.IntN(8) {
		case 0:
			p.pending[tx.Nonce()] = tx
			return errors.New("connection reset")
		case 1:
			return errors.New("timeout")
		case 2:
			return refusal("txpool is full")
		}
		return nil
	}
}

// disturb does one thing to the ledger that a job must get over.
func (p *pool) disturb(dice *rand.Rand) {
	included := uint64(len(p.mined()))
	switch dice.IntN(6) {
	case 0:
		p.reorg(1 + dice.IntN(3))
	case 1:
		p.locked(func() { delete(p.pending, included+dice.Uint64N(4)) })
	case 2:
		p.plant(included+dice.Uint64N(4), gwei/8, gwei/2)
	case 3:
		p.locked(func() { p.baseFee = gwei + dice.Int64N(8*gwei) })
	}
}

func TestEveryJobEndsOnceTheFaultsDo(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onPool(t, func(t *testing.T, p *pool) {
				dice, account := rand.New(rand.NewPCG(seed, 0)), p.account()
				p.mine(3)
				p.refuse = p.flaky(rand.New(rand.NewPCG(seed, 1)))
				var calls []*ensuring
				for i := range 30 {
					job := p.job(fmt.Sprint(i))
					job.Replace = txmgr.ReplaceStuck
					calls = append(calls, ensure(t, account, job))
					p.mine(dice.IntN(2))
					if p.disturb(dice); dice.IntN(6) == 0 {
						abandoned := dice.IntN(len(calls))
						_ = calls[abandoned].end()
						calls = slices.Delete(calls, abandoned, abandoned+1)
					}
				}
				p.locked(func() { p.refuse = nil })
				p.mine(60)
				for _, call := range calls {
					if err := call.end(); err != nil {
						t.Fatal(err)
					}
				}
				if tip := highestTip(p.offers()); tip > 20*gwei {
					t.Errorf("it tips up to %d wei", tip)
				}
			})
		})
	}
}
