package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var forReorg = payments.Reason{Code: store.LedgerBusy, Message: "A reorg has dropped its batch, which is waiting for a block again."}

// visit reads a batch, asks the ledgers about its unfinished members, and stores what has changed. With the last visit's Watch,
// it asks only about the lanes that have moved.
func (l *leader) visit(ctx context.Context, number int64, last *following.Watch) (findings, error) {
	batch, debts, err := l.options.Store.BatchWithDebts(ctx, number)
	if err != nil {
		return findings{}, fmt.Errorf("read batch %d: %w", number, err)
	}
	l.metrics.visits.WithLabelValues(batch.Queue.String()).Inc()
	size := len(batch.Members)
	members := slices.DeleteFunc(batch.Members, func(m store.Member) bool { return !m.IsFollowed() })
	tracked, least := trackedOf(batch, members, debts)
	isStranded, err := l.cannotRunAgain(ctx, batch, members, &least)
	if err != nil {
		return findings{}, fmt.Errorf("follow batch %d: %w", number, err)
	}
	explainer, _ := l.carriers[batch.Queue].(Explainer)
	changes, deployment := map[int64]payments.Progress{}, l.options.Client.Config().Deployment
	watch, err := l.tracker.Track(ctx, batch.Queue.Source(), least, tracked, last, func(i int, t *transfer.Transfer) {
		m, now := &members[i], progressOf(t)
		if now.Status == payments.Sending && explainer != nil {
			now.Reason = explainer.Obstacle(m.Seq)
		}
		if now.Status == payments.Sending && (m.Progress.Status != payments.Sending || m.Progress.Reason == forReorg) {
			now.Reason = cmp.Or(now.Reason, forReorg)
		}
		if now.Status == payments.Sending && isStranded {
			now = store.Stranded.On(now)
		}
		if differs(m.Progress, now) {
			if now.Reason.Code != "" && now.Reason.Message == "" {
				now.Reason.Message = explain(t, &deployment)
			}
			m.Progress, changes[m.Seq] = now, now
		}
	})
	if err == nil {
		err = l.keepDebts(ctx, number, debts, members, tracked)
	}
	if err == nil && len(changes) > 0 {
		err = l.term.Record(ctx, number, changes)
	}
	if err != nil {
		return findings{}, fmt.Errorf("follow batch %d: %w", number, err)
	}
	l.metrics.noteChanges(batch.Queue, changes)
	if !slices.ContainsFunc(members, store.Member.IsFollowed) {
		return findings{}, nil
	}
	batch.Members = members
	hasUnwatched := slices.ContainsFunc(tracked, func(t following.Tracked) bool { return t.IsUnlikely })
	lacksOrder := batch.Queue >= store.SponsoredDeposits && slices.ContainsFunc(members, func(m store.Member) bool { return m.Progress.Status == payments.Sending })
	return findings{
		watch: watch, isInFlight: isInFlight(batch) && len(members) == size, hasUnwatched: hasUnwatched,
		lacksOrder: lacksOrder, isDropped: lacksOrder && batch.IsCarried,
	}, nil
}

// cannotRunAgain reports whether nothing will ever send those members of the treasury's batch that are in no block, as of some least blocks,
// which it raises. Only a reorg that is deeper than a lane waits leaves any.
func (l *leader) cannotRunAgain(ctx context.Context, batch store.Batch, members []store.Member, least *transfer.MinBlock) (bool, error) {
	side := batch.Queue.Source()
	if !batch.IsCarried || batch.Queue >= store.SponsoredDeposits || !slices.ContainsFunc(members, isExpected) {
		return false, nil
	} else if batch.Link == (reading.Link{}) { // Its payments were found in the block after After.
		least[side] = max(least[side], batch.After+1)
		return true, nil
	}
	ends, err := l.options.Client.ChainEnds(ctx, side, members[0].Sender)
	if err != nil {
		return false, err
	}
	final := ends.Final[protocol.Lanes-1]
	least[side] = max(least[side], final.Block)
	next, err := l.options.Store.BatchAfter(ctx, side, final.Hash)
	return next > batch.Number, err
}

// trackedOf returns what to ask a Tracker about some members of a batch, and the blocks that it must have reached.
func trackedOf(batch store.Batch, members []store.Member, debts store.Debts) (tracked []following.Tracked, least transfer.MinBlock) {
	tracked = make([]following.Tracked, len(members))
	for i := range members {
		m := &members[i]
		tracked[i] = following.Tracked{
			From: m.Sender, To: m.Recipient, Amount: m.Amount, Ref: m.Ref, IsInstant: batch.Queue == store.Instant,
			IsUnlikely: isPassedOver(m.Progress), Since: batch.After, ID: m.Progress.Transfer, Block: m.Progress.Source.Block, Parked: debts[m.Seq],
		}
		least = least.Max(transfer.MinBlock{m.Progress.AsOf.Ashgrove, m.Progress.AsOf.Brindle})
	}
	return tracked, least
}

// keepDebts stores what has been learned of the debts of some members.
func (l *leader) keepDebts(ctx context.Context, number int64, stored store.Debts, members []store.Member, tracked []following.Tracked) error {
	debts := store.Debts{}
	for i := range tracked {
		if tracked[i].Parked != nil {
			debts[members[i].Seq] = tracked[i].Parked
		}
	}
	if maps.EqualFunc(stored, debts, func(a, b *following.Parked) bool { return a.Position == b.Position && slices.Equal(a.Legs, b.Legs) }) {
		return nil
	}
	return l.term.SaveDebts(ctx, number, debts)
}

func isPassedOver(p payments.Progress) bool {
	return p.Status == payments.Sending && p.Reason.Code == "passed_over"
}

// isExpected reports whether a member is expected in a block.
func isExpected(m store.Member) bool {
	return m.Progress.Status == payments.Sending && !isPassedOver(m.Progress) && !m.IsDoubted()
}

// isInFlight reports whether no block has any of a batch's members, and some are expected in one.
func isInFlight(b store.Batch) bool {
	isInBlock := func(m store.Member) bool { return m.Progress.Status != payments.Sending }
	return !b.IsCarried && !slices.ContainsFunc(b.Members, isInBlock) && slices.ContainsFunc(b.Members, isExpected)
}

// differs reports whether there is news for the company. Later blocks alone are none.
func differs(a, b payments.Progress) bool {
	return a.Status != b.Status || a.Reason.Code != b.Reason.Code || a.Transfer != b.Transfer || a.Source != b.Source ||
		a.Destination != b.Destination || (a.PaidOut == nil) != (b.PaidOut == nil) || a.PaidOut != nil && *a.PaidOut != *b.PaidOut
}

// progressOf puts a transfer in a payment's terms. It may leave out the reason's message.
func progressOf(t *transfer.Transfer) payments.Progress {
	p := payments.Progress{
		Status: payments.Sent, Reason: payments.Reason{Code: string(t.Reason)}, Transfer: t.ID,
		Source: payments.Tx{Hash: t.Source.Hash, Block: t.Source.Block}, PaidOut: t.PaidOut, AsOf: t.AsOf,
	}
	if last := t.Leg().Destination; last != nil {
		p.Destination = payments.Tx{Hash: last.Hash, Block: last.Block}
	}
	switch isPaid := t.Stage == transfer.Minted || t.Stage == transfer.Released; {
	case t.Stage == transfer.Pending:
		return payments.Progress{Status: payments.Sending, AsOf: t.AsOf}
	case isPaid && t.Final():
		p.Status = payments.Succeeded
	case isPaid:
		p.Status = payments.Delivered
	case t.Stage == transfer.Owed && t.Refund != nil:
		p.Status, p.Reason.Code = payments.Owed, "sender_blocked"
	case t.Stage == transfer.Owed:
		p.Status, p.Reason.Code = payments.Owed, "recipient_blocked"
	case t.Stage == transfer.Voided && t.Final():
		p.Status, p.Reason.Code = payments.Voided, "void_"+string(t.Void.Outcome)
	case t.Stage == transfer.Voided:
		p.Reason.Code = string(transfer.ForRepair)
	case t.Stage == transfer.Refunded && t.Final() && t.Skipped == transfer.RecipientRefused:
		p.Status, p.Reason.Code = payments.Refunded, "recipient_refused"
	case t.Stage == transfer.Refunded && t.Final():
		p.Status, p.Reason.Code = payments.Refunded, "deadline_passed"
	case t.Refund != nil:
		p.Reason.Code = string(transfer.Refunding)
	case t.Stage == transfer.Held && !t.Source.Confirmations.Reached(): // Nodes that lag by a block look like that too.
		p.Reason = payments.Reason{Code: string(transfer.ForDepth), Message: forDepth}
	}
	return p
}

const (
	forDepth  = "It is waiting for confirmations."
	forQuorum = "It is waiting for the signers."
)

// explain is Explain without the counts, which would be out of date a block later.
func explain(t *transfer.Transfer, d *protocol.Deployment) string {
	switch {
	case t.Refund != nil && !t.Ended():
		return "It was not minted, and is on its way back to its sender."
	case t.Reason == transfer.ForDepth:
		return forDepth
	case t.Reason == transfer.ForQuorum:
		return forQuorum
	}
	return t.Explain(*d)
}
