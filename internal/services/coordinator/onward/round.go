package onward

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/services/coordinator"
)

const (
	// A round's calls ask for at most one of so many parts of a block, so that they leave room for deliveries.
	blockParts = 4
	// A call counts as left out by a block that appears this long after it was sent.
	inclusionGrace = 2 * time.Second
	// resendAfter covers a ledger that makes no empty blocks, where nothing would show that a call was lost.
	resendAfter = 30 * time.Second
)

// round is the calls that are in the mempool, in the order of their nonces.
type round struct {
	calls []sent
	// moment is zero until the next step, which follows at once. The step that sent them may have begun long before.
	moment
}

type sent struct {
	txmgr.Sent
	trial
}

// inTurn lists the first item of every list, then the second, and so on.
func inTurn[T any](lists [][]T) (all []T) {
	for nth, isOver := 0, false; !isOver; nth++ {
		isOver = true
		for _, list := range lists {
			if nth < len(list) {
				all, isOver = append(all, list[nth]), false
			}
		}
	}
	return all
}

// begin simulates some calls, and sends those that pass and fit a round.
func (c *Carrier) begin(ctx context.Context, calls []call, now time.Time) (err error) {
	if _, err := c.observe(ctx); err != nil {
		return err
	}
	coin, err := c.options.Ledger.Balance(ctx, c.sender.Address(), c.head.Hash)
	if err != nil {
		return fmt.Errorf("read the balance of %s: %w", c.sender.Address(), err)
	}
	if coin.Cmp(c.sender.Cost(spareGas)) < 0 {
		return c.judge(trial{call: calls[0], err: errNoCoin}, now)
	}
	maxGas, spent := min(c.options.Limits.MaxTxGas, c.sender.MaxGas()), uint64(0)
	if c.head.MaxGas > 0 {
		maxGas = min(maxGas, c.head.MaxGas/2)
	}
	trials, _ := ethrpc.Each(ctx, c.options.Ledger, len(calls), func(ctx context.Context, i int) ([]trial, error) {
		return (&rehearsal{Carrier: c, coin: coin, maxGas: maxGas}).try(ctx, calls[i]), nil
	})
	for _, t := range inTurn(trials) {
		if t.err != nil || t.unpayable != nil {
			err = cmp.Or(err, c.judge(t, now))
			continue
		}
		cost := c.costOf(t)
		if len(c.round.calls) == maxCalls || spent > 0 && (cost.Cmp(coin) > 0 || c.head.MaxGas > 0 && spent+t.gas > c.head.MaxGas/blockParts) {
			continue
		}
		tx, err := c.sender.Pay(ctx, t.from.Forwarder, t.input, t.gas, t.fee)
		if ethrpc.IsUnaffordable(err) && t.fee.Sign() > 0 { // A ledger may charge for the data too, which no field shows.
			t.from.hold(t.call, errNoCoin, now)
		}
		if err != nil {
			return fmt.Errorf("carry onward transfers on: %w", err)
		}
		t.from.Log.Debug("sent a call of the Forwarder", "tx", tx.Hash, "call", t.kind(), "transfers", t.size())
		t.input, spent, coin = nil, spent+t.gas, new(big.Int).Sub(coin, cost)
		c.round, c.isActive, c.hasMore = round{calls: append(c.round.calls, sent{tx, t})}, true, true
	}
	return err
}

// observe reads the account at the head, once, and returns its nonce.
func (c *Carrier) observe(ctx context.Context) (uint64, error) {
	if c.observed != c.head.Hash {
		included, err := c.sender.Observe(ctx, c.head)
		if err != nil {
			return 0, err
		}
		c.observed, c.nonce = c.head.Hash, included
	}
	return c.nonce, nil
}

// settle takes out of the round what a block has included. If one has left a call out, the rest is planned anew, at a higher fee.
func (c *Carrier) settle(ctx context.Context, now time.Time) error {
	r := &c.round
	if len(r.calls) == 0 {
		return nil
	}
	r.moment = cmp.Or(r.moment, moment{now, c.heads})
	nonce, err := c.observe(ctx)
	if err != nil {
		return err
	}
	waits := slices.IndexFunc(r.calls, func(s sent) bool { return s.Nonce >= nonce })
	if waits < 0 {
		waits = len(r.calls)
	}
	c.conclude(ctx, r.calls[:waits], now)
	switch r.calls = r.calls[waits:]; {
	case len(r.calls) == 0:
		c.sender.DecayFee()
	case c.heads > r.heads && c.headSince.Sub(r.time) >= inclusionGrace:
		if first := r.calls[0].Nonce; waits == 0 && first == nonce && !c.sender.IsPricedOut(first) && !c.sender.StopOverbidding(first) {
			c.sender.BumpFee()
		}
		r.calls = nil
		c.sender.Abandon()
	case now.Sub(r.time) >= resendAfter:
		r.time = now
		c.sender.Rebroadcast(ctx, r.calls[0].Nonce, r.calls[0].from.Forwarder)
	}
	return nil
}

// conclude reads the receipts of some calls. Of two coordinators that have made the same call, the one that came second steps down.
func (c *Carrier) conclude(ctx context.Context, calls []sent, now time.Time) {
	receipts, _ := ethrpc.Each(ctx, c.options.Ledger, len(calls), func(ctx context.Context, i int) (ethrpc.Receipt, error) {
		return c.options.Ledger.Receipt(ctx, calls[i].Hash) // A receipt that is missing costs at most one more collision.
	})
	for i, call := range calls {
		s := call.from
		for _, p := range call.parcels {
			p.isStale, p.dueSince, s.isLevel = true, moment{}, false
			if call.back == nil && receipts[i].Succeeded {
				p.noteOffer(now)
			}
		}
		switch {
		case receipts[i].Succeeded:
			s.metrics.calls(1, call.kind(), "succeeded")
			s.metrics.vaultFees(coordinator.InCoins(call.fee))
		case receipts[i] != ethrpc.Receipt{}:
			c.isActive = false
			s.metrics.calls(1, call.kind(), "reverted")
		}
	}
}
