package coordinator

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
)

// overtaken is the newest block of most nodes, while a single node's later head is being followed.
type overtaken struct {
	head     ethrpc.Header
	probeAt  time.Time
	isProbed bool
}

// probeMajority settles whether a node that is alone ahead of the others is lying. If the others stand still, nothing that
// can be read tells whether they are stuck or the ledger is idle. A transaction does: an idle ledger makes a block for it, and
// the others then have a current head, with which they outvote the liar. If they are stuck, the one node is followed throughout.
//
// The relayer's own sender has the nonce and the fees of the node in doubt, so this takes them from the others. It sends nothing
// if that nonce is already in their mempool, and so replaces no batch.
func (r *Relayer) probeMajority(ctx context.Context, now time.Time) read {
	if r.options.Overtaken == nil {
		return nil
	}
	head, most := r.options.Overtaken()
	if most == nil {
		// The liar will be followed again before a standby's deadlines can pass, and a needless takeover costs only gas.
		if r.overtaken.isProbed && !r.failover.active {
			r.failover.takeOver(r.overtaken.head.Number)
			r.simulateNext = true
		}
		r.overtaken.isProbed = false
		return nil
	}
	if head.Hash != r.overtaken.head.Hash {
		r.overtaken = overtaken{head: head, probeAt: now.Add(maxTimedBlock)} // Nodes that only lag have moved on by then.
	}
	if now.Before(r.overtaken.probeAt) {
		return nil
	}
	r.overtaken.probeAt, r.overtaken.isProbed = now.Add(idleAfter), true
	options, gas := r.options, r.emptyGas()
	return func() func() error {
		if err := sendProbe(ctx, options, most, head, gas); err != nil {
			options.Log.Debug("most nodes stand still behind another, and did not take an empty transaction", "error", err)
		}
		return func() error { return nil }
	}
}

func sendProbe(ctx context.Context, options Options, most ethrpc.Mempool, head ethrpc.Header, gas uint64) error {
	sender := txmgr.New(most, options.Route.Destination.ChainID, options.Key, options.Limits.MaxFeeGwei)
	included, err := sender.Observe(ctx, head)
	if err != nil {
		return fmt.Errorf("read the nonce: %w", err)
	}
	if next, err := most.PendingNonce(ctx, sender.Address()); err != nil || next > included {
		return err
	}
	options.Log.Warn("one node is ahead of the others, which stand still; sending an empty transaction to see whether the ledger is idle", "block", head.Number)
	_, err = sender.Send(ctx, sender.Address(), nil, gas)
	return err
}
