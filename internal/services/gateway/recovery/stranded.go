package recovery

import (
	"context"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// reopenStranded has the batches settled anew that count as carried, and that an earlier recovery shut out with members in no block.
// The recovery of commit 530cbd75 left such ones after a deep reorg.
//
// SECURITY: it acts only before readBack has begun, since a batch that readBack does not meet is taken not to have run.
func (l *ledger) reopenStranded(ctx context.Context) error {
	earlierCut, err := l.Store.CutBlock(ctx, l.side)
	if err != nil || l.at.Next != l.at.Cut || l.at.IsKnown {
		return err
	}
	var stranded []int64
	after := earlierCut
	err = l.eachLinked(ctx, func(b store.Batch) {
		if b.IsCarried && b.After < earlierCut && slices.ContainsFunc(b.Members, func(m store.Member) bool { return m.Progress.Status == payments.Sending && !m.IsDoubted() }) {
			stranded, after = append(stranded, b.Number), min(after, b.After)
		}
	})
	if err != nil || len(stranded) == 0 {
		return err
	}
	if err := l.checkLogsSince(ctx, after); lacksLogs(err) {
		l.say("WARNING: %d batches of %s stay unsent, because the nodes lack its logs from block %d on: %v", len(stranded), l.name, after, err)
		return nil
	} else if err != nil {
		return err
	}
	return l.Store.ReopenBatches(ctx, l.side, stranded)
}

// checkLogsSince reads what the settling of a batch from a block will need.
func (l *ledger) checkLogsSince(ctx context.Context, after uint64) error {
	for links, err := range l.Client.LinksBack(ctx, l.side, l.Key.Address(), l.at.Cut) {
		if err != nil {
			return err
		} else if links[len(links)-1].Previous.Block <= after {
			break
		}
	}
	_, err := l.Client.Orphans(ctx, l.side, l.Key.Address(), after)
	return err
}
