package txmgr_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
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

// A filler and the carrier of onward transfers plan anew whenever blocks pass a transaction over.
func TestASenderThatKeepsReplacingDoesNotOutbidItself(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.leastTip, p.maxGas = 1_000*gwei, 1_000_000
		sender := txmgr.New(p, 1, testKey, 500)
		replace := func(gas uint64) error {
			p.mine(1)
			must.Get(sender.Observe(t.Context(), must.Get(p.Head(t.Context()))))
			if !sender.StopOverbidding(0) {
				sender.BumpFee()
			}
			_, err := sender.Replace(t.Context(), 0, common.Address{1}, fmt.Append(nil, len(p.chain)), gas)
			return err
		}
		for range 60 {
			_ = replace(100_000)
		}
		if err, tip := replace(100_000), highestTip(p.offers()); !errors.Is(err, txmgr.ErrLeftOut) || tip > 42*gwei {
			t.Errorf("it tips %d wei: %v", tip, err)
		}
		if price := sender.Price(0, 100_000).Int64(); price <= highestTip(p.offers())+gwei {
			t.Errorf("it expects a replacement to cost %d wei", price)
		}
		replaced := 0
		for range 1_000 {
			if replace(100_000) == nil {
				replaced++
			}
		}
		if replaced < 3 || replaced > 5 { // A node may have lost it, so it must give way now and then.
			t.Errorf("it was replaced %d times in 1,000 blocks", replaced)
		}
		must.NoError(t, replace(50_000))
		p.locked(func() { p.leastGas = 60_000 })
		must.NoError(t, replace(100_000))
	})
}

// saysTip is a node that answers for its head, and gives a going tip or refuses to.
type saysTip struct {
	*pool
	tip int64
}

func (n saysTip) SuggestTip(context.Context) (*big.Int, error) {
	if n.tip == 0 {
		return nil, refusal("the method eth_maxPriorityFeePerGas does not exist")
	}
	return big.NewInt(n.tip), nil
}

func (n saysTip) Tips(context.Context, uint64) (ethrpc.Tips, error) {
	if n.tip != 400*gwei {
		return ethrpc.Tips{}, refusal("the method eth_feeHistory does not exist")
	}
	return ethrpc.EvenTips(big.NewInt(n.tip)), nil
}

func TestANodeThatAloneGivesPricesGetsASixteenthOfTheMaxFee(t *testing.T) {
	for name, others := range map[string]int64{"the going tip": 0, "the median": gwei} {
		t.Run(name, func(t *testing.T) {
			onPool(t, func(t *testing.T, p *pool) {
				p.gasUsed, p.maxGas = 900_000, 1_000_000
				p.mine(1)
				nodes := ethrpc.NewQuorum(saysTip{p, 400 * gwei}, saysTip{p, others}, saysTip{p, others}).Eager()
				sender := txmgr.New(nodes, 1, testKey, 500)
				must.Get(sender.Observe(t.Context(), must.Get(nodes.Head(t.Context()))))
				sender.RaiseToMedian(must.Get(nodes.Tips(t.Context(), 1)).Vouched)
				must.Get(sender.Send(t.Context(), common.Address{1}, nil, 21_000))
				if tip := highestTip(p.offers()); tip > 500*gwei/16 {
					t.Errorf("it tips %d wei", tip)
				}
				time.Sleep(time.Minute) // The other nodes' requests end.
			})
		})
	}
}
