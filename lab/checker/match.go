package checker

import (
	"fmt"
	"slices"
	"time"
)

// at is the transfer that holds a place on the present branch, if any does.
func (s *side) at(p place) *transfer {
	if p.number > uint64(len(s.outbox[p.lane])) {
		return nil
	}
	return s.outbox[p.lane][p.number-1]
}

// find is the transfer that a delivered entry stands for, on any branch so far.
func (s *side) find(e *entry) *transfer {
	if t := s.at(e.place); t != nil && t.entry.sameAs(e) {
		return t
	}
	for _, h := range slices.Backward(s.formerly[e.place]) {
		if h.as.sameAs(e) {
			return h.transfer
		}
	}
	return nil
}

// deliver matches one consumed entry to its transfer: P1 and P2. It returns nil
// if the entry had no effect.
func (r *replay) deliver(s *side, b *block, d *delivery) *credit {
	source := r.other(s)
	t := source.find(&d.entry)
	what := func() string {
		return fmt.Sprintf("%s block %d consumed %s, a %s,", s.name, b.number, d.place, d.terms)
	}
	if t != nil && d.outcome == lost {
		r.report(Missing, b.published, what()+" but neither credited nor refunded it", t.tx(), d.tx)
		return nil
	}
	if d.outcome == voided {
		r.excuse(s, b, t)
		return nil
	}

	if d.lot != nil && t != nil {
		r.mintFast(s, b, d)
	}
	c := &credit{delivery: d, in: b}
	s.credits = append(s.credits, c)
	if t == nil {
		s.unmatched[d.terms] = append(s.unmatched[d.terms], c)
		r.noteForgery(b.published)
		if real := source.at(d.place); real == nil {
			r.report(Forged, b.published, fmt.Sprintf("%s which %s has never queued", what(), source.name), d.tx)
		} else if real.entry.sender == d.sender && real.entry.amount == d.amount && real.entry.recipient != d.recipient {
			r.report(WrongRecipient, b.published, fmt.Sprintf("%s which was meant for %s", what(), real.entry.recipient), real.tx(), d.tx)
		} else {
			r.report(Forged, b.published, fmt.Sprintf("%s where %s has a %s", what(), source.name, real.entry.terms), d.tx)
		}
		return c
	}

	if t.final == nil {
		r.noteForgery(b.published)
		r.report(Premature, b.published, fmt.Sprintf("%s before it had %d confirmations", what(), source.confirmations[d.lane]), t.tx(), d.tx)
	}
	if len(t.credits) > 0 {
		earlier, kind := t.credits[0], DeliveredTwice
		if (earlier.outcome == skipped) != (d.outcome == skipped) {
			kind = MintedAndRefunded
		}
		r.noteForgery(b.published)
		r.report(kind, b.published, fmt.Sprintf("%s which block %d had already %s", what(), earlier.in.number, earlier.outcome), t.tx(), earlier.tx, d.tx)
	}
	r.attach(t, c)
	return c
}

func (r *replay) attach(t *transfer, c *credit) {
	c.transfer = t
	r.update(t, func() { t.credits = append(t.credits, c) })
	if t.first == nil {
		t.first = c
	}
	if !t.undoneAt.IsZero() {
		t.redoneIn = max(t.redoneIn, delay(t.undoneAt, c))
	}
}

func (r *replay) noteForgery(at time.Time) {
	if r.firstForgery.IsZero() || at.Before(r.firstForgery) {
		r.firstForgery = at
	}
}

func (r *replay) passOver(s *side, b *block, g gap) {
	outbox := r.other(s).outbox[g.lane]
	for number := g.first; number <= min(g.last, uint64(len(outbox))); number++ {
		r.excuse(s, b, outbox[number-1])
	}
}

// excuse checks that a transfer may be passed over, as a repair does with those
// that need nothing more: it was carried out already, or it refunds no real deposit.
func (r *replay) excuse(s *side, b *block, t *transfer) {
	if t == nil || len(t.credits) > 0 {
		return
	}
	if !t.genuine() {
		c := &credit{delivery: &delivery{entry: *t.entry, outcome: voided}, in: b}
		s.credits = append(s.credits, c)
		r.attach(t, c)
		return
	}
	// A forged batch may have carried it out under another number.
	for _, c := range s.unmatched[t.entry.terms] {
		if c.transfer == nil && !c.orphaned {
			r.attach(t, c)
			r.adoptRefund(s, t, c)
			return
		}
	}
	r.report(Missing, b.published, fmt.Sprintf("%s block %d passed over %s, a %s, which was never delivered",
		s.name, b.number, t.entry.place, t.entry.terms), t.tx())
}

// adoptRefund makes genuine the refund of a skip that has turned out to be t's.
func (r *replay) adoptRefund(s *side, t *transfer, skip *credit) {
	for i := range skip.in.queued {
		if e := &skip.in.queued[i]; e.kind == refund && (place{e.lane, e.detail}) == skip.place {
			t.refund = s.at(e.place)
			t.refund.refundOf = t
		}
	}
}

// checkSurvivors finds the deliveries whose transfers a too-deep reorg took from under them.
func (r *replay) checkSurvivors(s *side) {
	source := r.other(s)
	for _, c := range s.credits {
		t := c.transfer
		if t == nil || t.orphaned == nil || (t.queuedIn != nil && source.at(c.place) == t) {
			continue
		}
		at := t.orphaned.published
		if c.in.published.After(at) {
			at = c.in.published
		}
		r.noteForgery(at)
		what := fmt.Sprintf("a %s was %s in %s block %d, but a reorg of %s", t.entry.terms, c.outcome, s.name, c.in.number, source.name)
		if t.queuedIn == nil {
			r.report(Vanished, at, what+" removed it", t.tx())
		} else {
			r.report(Renumbered, at, fmt.Sprintf("%s moved it from %s to %s", what, c.place, t.entry.place), t.tx())
		}
	}
}

// stolen is what an inbox has consumed that no transfer of real tokens on the surviving branches accounts for,
// and the part of that which was expired deposits.
func (r *replay) stolen(s *side) (amount, expired int64) {
	for _, c := range s.credits {
		t := c.transfer
		if c.outcome != voided && (t == nil || t.queuedIn == nil || !t.genuine() || t.credits[0] != c || r.other(s).isCounterfeited(t.entry)) {
			amount += c.amount
			if c.expiredAt(c.in.timestamp) {
				expired += c.amount
			}
		}
	}
	return amount, expired
}
