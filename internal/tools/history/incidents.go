package history

import (
	"cmp"
	"math"
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Basis is what had been sent and consumed in each direction when a repair was planned, by the side of the source.
// Executing a repair does not change it, so all the calls of one plan carry the same.
type Basis = [2]bindings.IInboxProgress

func (h *History) basis() (basis Basis) {
	for _, direction := range protocol.Directions {
		channel := h.Channel(direction)
		progress := channel.consumedBy(uint64(len(channel.Repairs)))
		for lane, record := range channel.Lanes {
			progress.Sent[lane] = logged(record.Outbox)
		}
		basis[direction.Source()] = progress
	}
	return basis
}

func logged(tally bindings.Tally) bindings.Position {
	return bindings.Position{Count: tally.Count, Hash: tally.Hash}
}

func positionOf(p bindings.Position) protocol.Position {
	return protocol.Position{Count: p.Count, Hash: p.Hash}
}

// consumedBy returns what the inbox had consumed by the end of an epoch. It leaves Sent blank.
func (c *Channel) consumedBy(epoch uint64) (progress bindings.IInboxProgress) {
	for progress.Epoch = epoch; ; progress.Epoch-- {
		moved := false
		for lane := range protocol.Lanes {
			start, end := c.Epoch(lane, progress.Epoch)
			progress.Consumed[lane], moved = logged(end), moved || end.Count != start.Count
		}
		if moved || progress.Epoch == 0 {
			return progress
		}
	}
}

// hasConsumed reports whether the deliveries that a plan saw in a lane are still there.
func (c *Channel) hasConsumed(lane int, progress bindings.IInboxProgress) bool {
	if progress.Epoch > uint64(len(c.Repairs)) {
		return false
	}
	record, seen := &c.Lanes[lane], positionOf(progress.Consumed[lane])
	switch start, end := c.Epoch(lane, progress.Epoch); {
	case seen == position(start) || seen == position(end):
		return true
	case seen.Count <= start.Count || seen.Count >= end.Count:
		return false
	case record.isTrue(position(end)):
		return record.isTrue(seen)
	}
	for consumed := range record.Consumed(progress.Epoch, seen.Count-1, seen.Count) {
		return consumed.After == seen
	}
	return false
}

// bound limits the source entries that an inbox's deliveries, up to number count of an epoch, can have settled.
//
// SECURITY: this keeps a delivery that a repair wrote off from being matched with an equal transfer that somebody makes
// later, which the next repair would then void. One executed call bounds both directions, with no help from the other
// end's call, from a resume or from a clock, so that it does not matter how a repair ended.
type bound struct {
	epoch, count uint64
	covers       numbers
}

// compare orders two bounds by their deliveries.
func (b bound) compare(other bound) int {
	return cmp.Or(cmp.Compare(b.epoch, other.epoch), cmp.Compare(b.count, other.count))
}

// bounds are in the order of the deliveries, and the last includes them all.
type bounds []bound

// of returns the index of the bound that a delivery falls under.
func (b bounds) of(delivery *Consumed) int {
	return slices.IndexFunc(b, func(b bound) bool {
		return delivery.Epoch < b.epoch || delivery.Epoch == b.epoch && delivery.After.Count <= b.count
	})
}

// inPlace returns the numbers of an epoch under which a delivery can have settled the entry with that same number.
func (b bounds) inPlace(epoch uint64) (allowed numbers) {
	var after uint64
	for _, bound := range b {
		if bound.epoch > epoch {
			return allowed.plus(between(after, math.MaxUint64).within(bound.covers))
		} else if bound.epoch == epoch {
			allowed, after = allowed.plus(between(after, bound.count).within(bound.covers)), bound.count
		}
	}
	return allowed
}

// bounds returns what the repairs say about one direction's deliveries, and the entries of another direction
// or the same. A reorg that replaces those deliveries or entries takes the bound away.
//
// SECURITY: equal transfers that follow such a reorg bring back the hashes of the old basis. So a later repair overrules it: no earlier
// one saw more deliveries, and each is judged by the outbox as the later one saw it. A call that only one end has executed may state
// too few deliveries, and is ignored if it states fewer than an earlier plan that both have executed, and so checked.
func (h *History) bounds(lane int, deliveries, entries protocol.Direction) (merged bounds) {
	all, inbox := bounds{{math.MaxUint64, math.MaxUint64, between(0, math.MaxUint64)}}, h.Channel(deliveries)
	for _, repaired := range protocol.Directions {
		channel, source, checked, later := h.Channel(repaired), *h.Channel(entries), all[0], all[0]
		var found bounds
		for epoch := uint64(len(channel.Repairs)); epoch > 0; {
			epoch--
			basis := channel.Repairs[epoch].Basis
			seen, sent := basis[deliveries.Source()], positionOf(basis[entries.Source()].Sent[lane])
			if repaired == deliveries {
				seen = inbox.consumedBy(epoch) // The ledger itself shows this, whatever the call says.
			}
			next := bound{seen.Epoch, seen.Consumed[lane].Count, between(0, sent.Count)}
			isChecked := h.Channel(repaired.Reverse()).endOf(basis) != 0
			if next.compare(checked) > 0 || !isChecked && next.compare(later) > 0 {
				continue
			}
			if isChecked {
				checked, found = next, slices.DeleteFunc(found, func(b bound) bool { return b.compare(next) < 0 })
			}
			if later = next; !inbox.hasConsumed(lane, seen) {
				continue
			}
			isKnown, stands := source.Lanes[lane].isTrue(sent), repaired == entries && source.stands(lane, epoch+1)
			// A wrong call may have left too little settled, and a right one may state too old a basis.
			switch {
			case isKnown && stands:
				next.covers = next.covers.plus(source.settledBy(lane, epoch+1))
			case stands:
				next.covers = source.settledBy(lane, source.lastWord(lane, epoch+1))
			case !isKnown:
				continue
			}
			// Only the source's own call checks what was sent. Without it, the outbox is as long as the entries that were left settled show.
			if isKnown && (isChecked || repaired != entries) {
				source.Lanes[lane].Outbox = source.Lanes[lane].Prefix(sent.Count)
			} else if isKnown && source.agrees(lane, epoch+1) {
				settled := source.settledBy(lane, epoch+1).within(source.Lanes[lane].all())
				source.Lanes[lane].Outbox = source.Lanes[lane].Prefix(max(sent.Count, settled.highest()))
			}
			found = append(found, next)
		}
		all = append(all, found...)
	}
	slices.SortFunc(all, bound.compare)
	for _, next := range all {
		if last := len(merged) - 1; last >= 0 && merged[last].epoch == next.epoch && merged[last].count == next.count {
			merged[last].covers = merged[last].covers.within(next.covers)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// settledBy returns the entries that count as settled at the start of an epoch.
func (c *Channel) settledBy(lane int, epoch uint64) numbers {
	start, _ := c.Epoch(lane, epoch)
	return between(0, start.Count).plus(marksAfter(c.Repairs[:epoch], lane).numbers())
}

// stands reports whether the repair that began an epoch has been followed by a resume, and agrees with the source.
func (c *Channel) stands(lane int, epoch uint64) bool {
	return c.Repairs[epoch-1].Resumed && c.agrees(lane, epoch)
}

func (c *Channel) agrees(lane int, epoch uint64) bool {
	record := &c.Lanes[lane]
	start, _ := c.Epoch(lane, epoch)
	return record.isTrue(position(start)) && record.valueOf(c.settledBy(lane, epoch).within(record.all())).Cmp(start.Value) == 0
}

// closes reports whether the repair that began an epoch stands, and had the last word on the deliveries before it.
func (c *Channel) closes(lane int, epoch uint64) bool {
	return c.lastWord(lane, epoch) == epoch && c.stands(lane, epoch)
}

// lastWord returns the newest epoch whose repair stands and followed this epoch's with no delivery between, or else this epoch.
func (c *Channel) lastWord(lane int, epoch uint64) uint64 {
	last := epoch
	for next := epoch + 1; next <= uint64(len(c.Repairs)) && c.consumedBy(next-1).Epoch < epoch; next++ {
		if c.stands(lane, next) {
			last = next
		}
	}
	return last
}

// closure is a plan of which both inboxes have executed calls. It ends an incident in each lane where it still bounds both
// directions. Where a later reorg has undone that, the incident is matched together with the next.
type closure struct {
	ends  [2]uint64 // the epochs that its last calls began, by the side of the source
	holds [protocol.Lanes]bool
}

// closures returns the closures, oldest first.
//
// SECURITY: no incident is taken as its repair left it. That repair, and all that followed it, may have been made by hand.
func (h *History) closures() (all []closure) {
	for i, minter := range h.Deposits.Repairs {
		c := closure{ends: [2]uint64{h.Deposits.endOf(minter.Basis), h.Payouts.endOf(minter.Basis)}}
		if c.ends[protocol.Ashgrove] != uint64(i+1) || c.ends[protocol.Brindle] == 0 {
			continue
		}
		for lane := range protocol.Lanes {
			c.holds[lane] = true
			for _, direction := range protocol.Directions {
				channel, epoch := h.Channel(direction), c.ends[direction.Source()]
				sent := positionOf(minter.Basis[direction.Source()].Sent[lane])
				c.holds[lane] = c.holds[lane] && (channel.closes(lane, epoch) || channel.Lanes[lane].isTrue(sent))
			}
		}
		all = append(all, c)
	}
	return all
}

// endOf returns the epoch that the last repair with this basis began, or zero.
func (c *Channel) endOf(basis Basis) uint64 {
	for i, applied := range slices.Backward(c.Repairs) {
		if applied.Basis == basis {
			return uint64(i + 1)
		}
	}
	return 0
}

// deliveries is what an inbox consumed of one lane in one epoch.
type deliveries struct {
	epoch uint64
	// startsTrue means that the epoch began on a prefix of the source, which the cursor then followed up to reached.
	startsTrue bool
	reached    uint64
	// regular are the entries that were carried out on the way there. The cursor's hash proves them, so they are not read.
	regular numbers
	// strays are the entries that were carried out after that.
	strays []*Consumed
}

// deliveriesIn finds where a lane left the source's history in an epoch. A running hash never meets the source's again,
// so it walks back from the epoch's end in growing steps until it is on that history, and reads little more than the
// strays, which the matching needs anyway.
func (c *Channel) deliveriesIn(lane int, epoch uint64) deliveries {
	record := &c.Lanes[lane]
	start, end := c.Epoch(lane, epoch)
	d := deliveries{epoch: epoch, startsTrue: record.isTrue(position(start)), reached: end.Count}

	for step, found := uint64(4), record.isTrue(position(end)); !found && d.reached > start.Count; step *= 4 {
		after := d.reached - min(step, d.reached-start.Count)
		var batch []*Consumed
		for consumed := range record.Consumed(epoch, after, d.reached) {
			batch = append(batch, &consumed)
		}
		for sent := range record.sent(between(after, d.reached).within(record.all())) {
			if len(batch) == 0 || batch[0].After != sent.After {
				break
			}
			batch, after, found = batch[1:], after+1, true
		}
		d.strays, d.reached = append(batch, d.strays...), after
	}

	// The marks say which entries were voided, so that a node cannot change the result by misstating a delivery's mask.
	voided := marksAfter(c.Repairs[:epoch], lane).numbers()
	d.regular = between(start.Count, d.reached).minus(voided)
	d.strays = slices.DeleteFunc(d.strays, func(stray *Consumed) bool { return voided.has(stray.After.Count) })
	return d
}
