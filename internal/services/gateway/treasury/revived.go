package treasury

import (
	"context"
	"slices"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// setAsideRevived returns a batch that puts those queued payments in doubt which an earlier batch has made after all, and the other payments.
//
// SECURITY: a reorg that is deeper than a lane waits can let a batch pay what it had given back. The next batch would use a new number.
func (c *carrier) setAsideRevived(ctx context.Context, queue store.Queue, queued []store.Payment) (doubted []store.Batch, rest []store.Payment, _ error) {
	returns, err := c.config.Store.Returns(ctx, queue, queued)
	if err != nil || len(returns) == 0 {
		return nil, queued, err
	}
	var claims []reading.Claim
	var whose []*store.Payment
	for i := range queued {
		for _, earlier := range returns[queued[i].Seq] {
			if queued[i].Request.LedgerReference == "" { // The ledger pays a text once.
				claims, whose = append(claims, reading.Claim{OwnRef: reading.OwnRef{Owner: c.config.Key.Address(), Hash: earlier.Ref}}), append(whose, &queued[i])
			}
		}
	}
	at, err := c.config.Client.Ledgers[c.side].LookCurrent(ctx)
	if err == nil {
		err = at.ReadStates(ctx, at.Head.Hash, claims)
	}
	if err != nil {
		return nil, nil, err
	}
	found, isFound := store.Batch{Queue: queue, IsCarried: true}, map[int64]bool{}
	for i, p := range whose {
		if claims[i].State == reading.Paid && !isFound[p.Seq] {
			m := c.memberOf(p, c.orderFor(p).Debit())
			m.Ref, m.Progress = claims[i].Hash, payment.Doubted{Why: payment.PaidByEarlierBatch}.Progress()
			found.Members, isFound[p.Seq] = append(found.Members, m), true
		}
	}
	if len(found.Members) == 0 {
		return nil, queued, nil
	}
	return []store.Batch{found}, slices.DeleteFunc(slices.Clone(queued), func(p store.Payment) bool { return isFound[p.Seq] }), nil
}
