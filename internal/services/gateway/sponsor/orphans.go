package sponsor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/fills"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// doubtFor is how long an order that cannot be paid is deferred while the ledgers cannot tell whether it was delivered.
const doubtFor = 5 * time.Second

// lackedFor is how long a carrier remembers since when an order has been unpayable. To forget that only delays the order's end.
const lackedFor = time.Hour

var errLikeAnOrphan = errors.New("a repair has let stand a transfer like this one, which may have been this order")

// holdBackOrphans refuses the orders that may have been delivered before a repair, where the ledger would not, and returns the other ones.
func (c *Carrier) holdBackOrphans(ctx context.Context, batches [][]*sending.Offer, bySeq map[int64]*store.Payment) [][]*sending.Offer {
	if len(batches) == 0 || !batches[0][0].MayBeStale {
		return batches
	}
	var orders []store.Payment
	for _, o := range slices.Concat(batches...) {
		orders = append(orders, *bySeq[o.ID])
	}
	var lost client.Lost
	since, err := c.store.FirstAccepted(ctx, orders)
	if err == nil {
		lost, err = c.client.LostSince(ctx, c.queue.Source().Outbound(), since)
	}
	for i := range batches {
		batches[i] = slices.DeleteFunc(batches[i], func(o *sending.Offer) bool {
			if order := o.Order(); err != nil {
				o.Err, o.Wait = fmt.Errorf("cannot tell whether it was delivered before a repair: %w", err), doubtFor
			} else if lost.Check(order.From, order.To, order.Amount) != nil {
				o.Err, o.Wait = errLikeAnOrphan, doubtFor
			}
			return o.Err != nil
		})
	}
	return slices.DeleteFunc(batches, func(batch []*sending.Offer) bool { return len(batch) == 0 })
}

// endUnpaid adds the ends or the doubts of some orders that the ledger will never pay, whose verdicts are in the same order.
//
// SECURITY: anyone may have submitted one. If it was filled or delivered and a reorg then dropped it, the ledger no longer shows that.
func (c *Carrier) endUnpaid(ctx context.Context, plan *dispatch.Plan, unpaid []store.Payment, verdicts []store.Verdict) error {
	if len(unpaid) == 0 {
		return nil
	}
	since, err := c.store.FirstAccepted(ctx, unpaid)
	if err != nil {
		return err
	}
	orphans, err := c.client.OrphansSince(ctx, c.queue.Source(), since)
	if err != nil && !errors.Is(err, following.ErrUnrepaired) {
		c.warnings.Do(func() { c.log.Warn("cannot tell whether some orders were delivered; will retry", "error", err) })
	}
	filled, failure := c.askAboutFills(ctx, unpaid)
	if failure != nil {
		return failure
	}
	var found []store.Member
	paid := store.PaidAmong(orphans)
	for i, v := range verdicts {
		m := unpaid[i].AsMember()
		if doubt, isLike := paid.Doubt(c.queue, &m); isLike && unpaid[i].Deferral != payment.SettledUnpaid {
			m.Progress = doubt.Progress()
			found = append(found, m)
			continue
		}
		switch answer := filled[v.Seq]; {
		case answer.IsFilled():
			m.Progress = answer.End
			found = append(found, m)
			continue
		case err != nil || answer.Undecided != nil:
			v.Until = time.Now().Add(doubtFor)
		}
		plan.Verdicts = append(plan.Verdicts, v)
	}
	if len(found) > 0 {
		plan.Batches = append(plan.Batches, store.Batch{Queue: c.queue, IsCarried: true, Members: found})
	}
	return ctx.Err()
}

// askAboutFills answers for the fast ones among some orders that the ledger will never pay.
func (c *Carrier) askAboutFills(ctx context.Context, unpaid []store.Payment) (map[int64]fills.Answer, error) {
	var asked []fills.Lacking
	fast := slices.DeleteFunc(slices.Clone(unpaid), func(p store.Payment) bool { return !p.Request.Order.Fast })
	for i := range fast {
		seq := fast[i].Seq
		c.lackedSince[seq] = cmp.Or(c.lackedSince[seq], time.Now())
		asked = append(asked, fills.Lacking{Seq: seq, Since: c.lackedSince[seq], Order: fast[i].Request.Order})
	}
	answers, err := fills.Ask(ctx, c.client, c.store, store.NoBatch, asked)
	maps.DeleteFunc(c.lackedSince, func(_ int64, since time.Time) bool { return time.Since(since) > lackedFor })
	if fast = slices.DeleteFunc(fast, func(p store.Payment) bool { return !answers[p.Seq].IsFilled() }); err != nil || len(fast) == 0 {
		return answers, err
	}
	// Where a sender has signed one deposit twice, only one payment shows the fill as its own.
	holders, err := c.store.Supplanted(ctx, fast)
	var shown []sending.Dropped
	for i := range fast {
		lot, holder := sending.DroppedOrder(*fast[i].Request.Order, time.Time{}), holders[fast[i].Seq]
		if holder.Seq != 0 && !holder.IsAnothers {
			shown = append(shown, sending.DroppedOrder(*holder.Request.Order, time.Time{}))
		}
		if answer := answers[fast[i].Seq]; slices.ContainsFunc(shown, func(other sending.Dropped) bool { return reflect.DeepEqual(other, lot) }) {
			answer.End.Reason = payment.PaidByAnother
			answers[fast[i].Seq] = answer
		}
		shown = append(shown, lot)
	}
	return answers, err
}
