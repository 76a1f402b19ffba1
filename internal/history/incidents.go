package history

import (
	"math"
	"slices"

	"trestle.example/trestle/protocol"
)

// incident is a range of an inbox's epochs in one lane, which is matched separately from the others.
type incident struct {
	endEpoch uint64
	// covers are the source entries that the incident's deliveries can have settled. This keeps a forgery that a repair
	// wrote off from being matched with an equal transfer that somebody makes a month later.
	covers numbers
}

var present = incident{endEpoch: math.MaxUint64, covers: between(0, math.MaxUint64)}

// closure is a time at which both inboxes had been repaired and neither had been resumed. It ends an incident in each lane
// where both repairs still agree with the source. Where a later reorg has undone that, the incident is matched again,
// together with the next.
type closure struct {
	minter, vault [protocol.Lanes]incident
	holds         [protocol.Lanes]bool
}

// settledBy returns the entries that count as settled at the start of an epoch.
func (c *Channel) settledBy(lane int, epoch uint64) numbers {
	start, _ := c.Epoch(lane, epoch)
	return between(0, start.Count).plus(marksAfter(c.Repairs[:epoch], lane).numbers())
}

// endedBy returns the incident before an epoch, and whether the repair that began the epoch agrees with the source.
func (c *Channel) endedBy(lane int, epoch uint64) (incident, bool) {
	record, covers := &c.Lanes[lane], c.settledBy(lane, epoch)
	start, _ := c.Epoch(lane, epoch)
	covers = covers.within(record.all())
	return incident{epoch, covers}, record.isTrue(position(start)) && record.valueOf(covers).Cmp(start.Value) == 0
}

// closures returns the closures whose incidents must be matched, oldest first, and the one before them, up to which
// everything is taken as settled. Unless all are wanted, it stops after the newest that holds: each repair is then checked
// until a later one has been planned with it in view, and the cost does not grow with the number of past incidents.
func (h *History) closures(all bool) (base closure, later []closure) {
	checked := false
	for i, minter := range slices.Backward(h.Deposits.Repairs) {
		j := slices.IndexFunc(h.Payouts.Repairs, func(vault Repair) bool {
			return max(minter.Time, vault.Time) <= min(minter.ResumedAt, vault.ResumedAt)
		})
		if j < 0 {
			continue
		}
		var c closure
		for lane := range protocol.Lanes {
			var atMinter, atVault bool
			c.minter[lane], atMinter = h.Deposits.endedBy(lane, uint64(i+1))
			c.vault[lane], atVault = h.Payouts.endedBy(lane, uint64(j+1))
			c.holds[lane] = atMinter && atVault
		}
		holds := !slices.Contains(c.holds[:], false)
		if holds && checked && !all && h.Deposits.stillSettled(c.minter) && h.Payouts.stillSettled(c.vault) {
			return c, later
		}
		later, checked = slices.Insert(later, 0, c), checked || holds
	}
	return closure{}, later
}

// stillSettled reports whether no later repair has made an entry due again. One that has was correcting a mistake.
func (c *Channel) stillSettled(lanes [protocol.Lanes]incident) bool {
	for lane, ended := range lanes {
		for epoch := ended.endEpoch + 1; epoch <= uint64(len(c.Repairs)); epoch++ {
			if len(ended.covers.minus(c.settledBy(lane, epoch))) > 0 {
				return false
			}
		}
	}
	return true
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

	// The marks say which entries were voided, so that a node cannot change the result by leaving out a Voided log.
	voided := marksAfter(c.Repairs[:epoch], lane).numbers()
	d.regular = between(start.Count, d.reached).minus(voided)
	d.strays = slices.DeleteFunc(d.strays, func(stray *Consumed) bool { return voided.has(stray.After.Count) })
	return d
}
