package onward

import (
	"cmp"
	"context"
	"fmt"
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

// inTurn lists the first call of every Forwarder, then the second, and so on.
func inTurn(plans [][]call) (calls []call) {
	for nth := range maxCalls {
		for _, plan := range plans {
			if nth < len(plan) {
				calls = append(calls, plan[nth])
			}
		}
	}
	return calls[:min(len(calls), maxCalls)]
}

// begin simulates some calls, and sends those that pass and fit a round.
func (c *Carrier) begin(ctx context.Context, calls []call, now time.Time) (err error) {
	if _, err := c.observe(ctx); err != nil {
		return err
	}
	trials, _ := ethrpc.Each(ctx, c.options.Ledger, len(calls), func(ctx context.Context, i int) (trial, error) { return c.simulate(ctx, calls[i]), nil })
	maxGas, spent := min(c.options.Limits.MaxTxGas, c.sender.MaxGas()), uint64(0)
	if c.head.MaxGas > 0 {
		maxGas = min(maxGas, c.head.MaxGas/2)
	}
	for _, t := range trials {
		passed, failure := c.judge(&t, maxGas, now)
		if failure != nil {
			err = failure
		}
		if !passed || (spent > 0 && c.head.MaxGas > 0 && spent+t.gas > c.head.MaxGas/blockParts) {
			continue
		}
		for _, p := range t.parcels {
			p.wasSent = true
		}
		tx, err := c.sender.Pay(ctx, t.from.Address, t.input, t.gas, t.fee)
		if err != nil {
			return fmt.Errorf("carry onward transfers on: %w", err)
		}
		t.from.Log.Debug("sent a call of the Forwarder", "tx", tx.Hash, "call", t.kind(), "transfers", t.size())
		t.input, spent = nil, spent+t.gas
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
	c.conclude(ctx, r.calls[:waits])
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
		c.sender.Rebroadcast(ctx, r.calls[0].Nonce, r.calls[0].from.Address)
	}
	return nil
}

// conclude reads the receipts of some calls. Of two coordinators that have made the same call, the one that came second steps down.
func (c *Carrier) conclude(ctx context.Context, calls []sent) {
	receipts, _ := ethrpc.Each(ctx, c.options.Ledger, len(calls), func(ctx context.Context, i int) (ethrpc.Receipt, error) {
		return c.options.Ledger.Receipt(ctx, calls[i].Hash) // A receipt that is missing costs at most one more collision.
	})
	for i, call := range calls {
		s := call.from
		for _, p := range call.parcels {
			p.isStale, p.dueSince, s.isLevel = true, moment{}, false
		}
		switch {
		case receipts[i].Succeeded:
			s.shrink = max(s.shrink-1, 0)
			s.metrics.calls(1, call.kind(), "succeeded")
			s.metrics.vaultFees(coordinator.InCoins(call.fee))
		case receipts[i] != ethrpc.Receipt{}:
			c.isActive = false
			s.metrics.calls(1, call.kind(), "reverted")
		}
	}
}
