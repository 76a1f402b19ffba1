package dispatch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// visit reads a batch, asks the ledgers about its unfinished members, and stores what has changed, even if it fails half way.
// With the last visit's Watch, it asks only about the lanes that have moved.
func (l *leader) visit(ctx context.Context, number int64, unsentAt uint64, last *following.Watch) (findings, error) {
	batch, debts, err := l.options.Store.BatchWithDebts(ctx, number)
	if err != nil {
		return findings{}, fmt.Errorf("read batch %d: %w", number, err)
	}
	l.metrics.visits.WithLabelValues(batch.Queue.String()).Inc()
	size := len(batch.Members)
	members := slices.DeleteFunc(batch.Members, func(m store.Member) bool { return !m.IsFollowed() })
	tracked, least := trackedOf(batch, members, debts)
	for i := range tracked {
		tracked[i].UnsentAt = unsentAt
	}
	isStranded, err := l.cannotRunAgain(ctx, batch, members, &least)
	if err != nil {
		return findings{}, fmt.Errorf("follow batch %d: %w", number, err)
	}
	explainer, _ := l.carriers[batch.Queue].(Explainer)
	var news []store.Report
	deployment, counts := l.options.Client.Config().Deployment, map[payments.Status]int{}
	watch, err := l.blocks.Track(ctx, batch.Queue.Source(), least, tracked, last, func(i int, t *transfer.Transfer) {
		m, seen := &members[i], payment.Seen{Progress: payment.ProgressOf(t), IsStranded: isStranded}
		if seen.Status == payments.Sending && explainer != nil {
			seen.Reason = explainer.Obstacle(m.Seq)
		}
		// Most looks bring no news, and those need no commit.
		if step, err := payment.Next(payment.State{Progress: m.Progress}, seen); err == nil {
			if seen.Reason.Code != "" && seen.Reason.Message == "" {
				seen.Reason.Message = payment.Explain(t, &deployment)
			}
			m.Progress, news = step.Progress, append(news, store.Report{Seq: m.Seq, Event: seen})
			counts[step.Status]++
		}
	})
	saving, cancel := afterStep(ctx)
	defer cancel()
	unsaved := l.keepDebts(saving, number, debts, members, tracked)
	if unsaved == nil && len(news) > 0 {
		if unsaved = l.term.Record(saving, number, news); unsaved == nil {
			l.metrics.count(batch.Queue, counts)
		}
	}
	if err = errors.Join(err, unsaved); err != nil {
		return findings{}, fmt.Errorf("follow batch %d: %w", number, err)
	}
	if !slices.ContainsFunc(members, store.Member.IsFollowed) {
		return findings{}, nil
	}
	batch.Members = members
	hasUnwatched := slices.ContainsFunc(tracked, func(t following.Tracked) bool { return t.IsUnlikely })
	lacksOrder := batch.Queue.IsSponsored() && slices.ContainsFunc(members, func(m store.Member) bool { return m.Progress.Status == payments.Sending })
	return findings{
		watch: watch, isUnseen: isUnseen(batch) && len(members) == size, hasUnwatched: hasUnwatched,
		lacksOrder: lacksOrder, isDropped: lacksOrder && batch.IsCarried,
		isOnward: slices.ContainsFunc(members, func(m store.Member) bool { return m.LastChain != 0 && m.Progress.Status != payments.Sending }),
	}, nil
}

// cannotRunAgain reports whether nothing will ever send those members of the treasury's batch that are in no block, as of some least blocks,
// which it raises. Only a reorg that is deeper than a lane waits leaves any.
func (l *leader) cannotRunAgain(ctx context.Context, batch store.Batch, members []store.Member, least *transfer.MinBlock) (bool, error) {
	side := batch.Queue.Source()
	if !batch.IsCarried || batch.Queue.IsSponsored() || !slices.ContainsFunc(members, isExpected) {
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
			From: m.Sender, To: m.Recipient, Amount: m.Amount, Ref: m.Ref, IsInstant: batch.Queue == store.Instant, LastChain: m.LastChain, FeeTo: m.FeeTo,
			IsUnlikely: isPassedOver(m.Progress), Since: batch.After, ID: m.Progress.Transfer, Block: m.Progress.Source.Block,
			IsOverdue: batch.IsCarried, Hints: following.Hints{FilledIn: m.Progress.Fill.Tx.Block}, Parked: debts[m.Seq],
		}
		if status := m.Progress.Status; m.LastChain == 0 && (status == payments.Delivered || status == payments.Succeeded) {
			tracked[i].DeliveredIn = m.Progress.Destination.Block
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

// isUnseen reports whether no block has any of a batch's members, and some are expected in one.
func isUnseen(b store.Batch) bool {
	isInBlock := func(m store.Member) bool { return m.Progress.Status != payments.Sending }
	return !b.IsCarried && !slices.ContainsFunc(b.Members, isInBlock) && slices.ContainsFunc(b.Members, isExpected)
}
