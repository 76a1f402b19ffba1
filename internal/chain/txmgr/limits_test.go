package txmgr_test

import (
	"errors"
	"math/big"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/must"
)

// No tip gets the transaction into a block, until the end. The going tip and the base fee are 1 gwei.
func TestAFeeRisesOnlyWhileThatMayHelp(t *testing.T) {
	for name, c := range map[string]struct {
		gasUsed, maxGas   uint64 // in thousands; the transaction has 90
		isUrgent, isAlone bool
		least, most       int64 // in gwei
	}{
		"blocks with room":                      {gasUsed: 100, maxGas: 1_000, least: 17, most: 26},
		"full blocks":                           {gasUsed: 900, maxGas: 1_000, least: 500, most: 500},
		"half-full blocks that it does not fit": {gasUsed: 80, maxGas: 160, least: 500, most: 500},
		"a pause":                               {gasUsed: 100, maxGas: 1_000, isUrgent: true, least: 500, most: 500},
		"full blocks of a lone node":            {gasUsed: 900, maxGas: 1_000, isAlone: true, least: 31, most: 32},
		"a pause through that":                  {gasUsed: 900, maxGas: 1_000, isAlone: true, isUrgent: true, least: 500, most: 500},
	} {
		t.Run(name, func(t *testing.T) {
			onPool(t, func(t *testing.T, p *pool) {
				p.leastTip, p.gasUsed, p.maxGas, p.isAlone = 1_000*gwei, c.gasUsed*1_000, c.maxGas*1_000, c.isAlone
				var isExplained atomic.Bool
				job := p.job("pay")
				job.IsUrgent, job.Trouble = c.isUrgent, func(err error) { isExplained.Store(errors.Is(err, txmgr.ErrLeftOut)) }
				call := ensure(t, p.account(), job)
				p.mine(120)
				if tip := highestTip(p.offers()); tip < c.least*gwei || tip > c.most*gwei || isExplained.Load() != (c.least == 17) {
					t.Errorf("it tips %d wei, and has said that it is left out: %t", tip, isExplained.Load())
				}
				p.locked(func() { p.leastTip = 0 })
				p.mine(2)
				must.NoError(t, call.end())
			})
		})
	}
}

func TestALoneNodeThatCallsEveryOfferUnderpricedGetsASixteenthOfTheMaxFee(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.isAlone, p.refuse = true, func(*types.Transaction, uint64) error { return refusal("transaction underpriced") }
		sender := txmgr.New(p, 1, testKey, 500)
		send := func() error {
			must.Get(sender.Observe(t.Context(), must.Get(p.Head(t.Context()))))
			_, err := sender.Send(t.Context(), common.Address{1}, nil, 21_000)
			return err
		}
		for range 10 {
			_ = send()
		}
		if err, tip := send(), highestTip(p.offers()); !errors.Is(err, txmgr.ErrAtMaxFee) || tip != 500*gwei/16 {
			t.Errorf("it tips %d wei: %v", tip, err)
		}
		p.isAlone, p.refuse = false, nil
		if err, tip := send(), highestTip(p.offers()); err != nil || tip > 500*gwei/8 {
			t.Errorf("once the others are back, it tips %d wei: %v", tip, err)
		}
	})
}

func TestAPremiumEndsSoonAfterItsCause(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		sender := txmgr.New(p, 1, testKey, 500)
		must.Get(sender.Observe(t.Context(), must.Get(p.Head(t.Context()))))
		market := sender.Cost(1)
		for range 15 {
			sender.BumpFee()
		}
		for range 17 {
			sender.DecayFee()
		}
		if cost := sender.Cost(1); cost.Cmp(market) != 0 {
			t.Errorf("it still offers %s times the market rate", new(big.Int).Div(cost, market))
		}
	})
}
