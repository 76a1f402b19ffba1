package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// content is the part of an entry that survives a reorg, which changes its number and its detail. Equal transfers can only
// be counted: if three were sent and two were carried out, one is still due.
type content struct {
	kind              protocol.Kind
	sender, recipient common.Address
	amount            protocol.Amount
}

// contentOf ignores a burn's sender. A true burn has none, and its recipient is paid whatever a thief puts there.
func contentOf(e protocol.Entry) content {
	if e.Kind == protocol.Burn {
		e.Sender = common.Address{}
	}
	return content{e.Kind, e.Sender, e.Recipient, e.Amount}
}

// depositRefundedBy returns the deposit that a refund pays back. For any other entry, the result is blank.
func depositRefundedBy(e protocol.Entry) content {
	if e.Kind != protocol.Refund {
		return content{}
	}
	return content{protocol.Deposit, e.Recipient, e.Sender, e.Amount}
}

// laneMatcher matches the deliveries in one lane of one direction with the source's entries.
type laneMatcher struct {
	*Lane
	source  protocol.Side
	lane    int
	repairs []Repair
	epochs  []deliveries
	// own bounds the entries that this direction's deliveries can have settled, and refunds those that the Vault's can.
	own, refunds bounds
	// repeats are the deliveries of true entries that had been settled, which a repair had made due again.
	repeats map[*Consumed]bool

	// due are the entries that nothing has settled so far.
	due numbers
	// forgedRefunds are the refunds of deposits that were never made, which are due to nobody.
	forgedRefunds numbers
	// settledByStrays are the entries that were carried out under another number.
	settledByStrays numbers
	read            int // how many of epochs have been matched
	unbacked        []*Consumed
	// closedEpochs is how many epochs ended in a repair that is still valid and was followed by a resume.
	closedEpochs uint64
}

func newLaneMatcher(h *History, direction protocol.Direction, lane int) laneMatcher {
	channel := h.Channel(direction)
	record := &channel.Lanes[lane]
	m := laneMatcher{Lane: record, source: direction.Source(), lane: lane, repairs: channel.Repairs, own: h.bounds(lane, direction, direction)}
	if direction == protocol.Deposits {
		m.refunds = h.bounds(lane, protocol.Payouts, direction)
	}
	m.due, m.repeats = record.all(), map[*Consumed]bool{}
	for epoch := range uint64(len(channel.Repairs)) + 1 {
		m.epochs = append(m.epochs, channel.deliveriesIn(lane, epoch))
		if epoch > 0 && channel.stands(lane, epoch) {
			m.closedEpochs = epoch
		}
	}
	return m
}

// match matches one lane in both directions together, because a refund links them.
func match(deposits, payouts *laneMatcher, closures []closure) {
	for _, c := range closures {
		if c.holds[deposits.lane] {
			matchIncident(deposits, payouts, c.ends)
		}
	}
	matchIncident(deposits, payouts, [2]uint64{math.MaxUint64, math.MaxUint64})
}

func matchIncident(deposits, payouts *laneMatcher, ends [2]uint64) {
	unmatched := deposits.byContent(deposits.byNumber(ends[protocol.Ashgrove]), deposits.own, contentOf)
	var forged []span
	for _, delivery := range unmatched {
		if delivery.Outcome.Skipped() {
			forged = append(forged, only(delivery.Refund))
		}
	}
	payouts.forgedRefunds = payouts.forgedRefunds.plus(forged)
	payouts.due = payouts.due.minus(payouts.forgedRefunds)
	deposits.unbacked = append(deposits.unbacked, unmatched...)

	unmatched = payouts.byContent(payouts.byNumber(ends[protocol.Brindle]), payouts.own, contentOf)
	// A reorg of Brindle can undo a skip whose refund was paid. The deposit then looks due, but is not.
	unmatched = deposits.byContent(unmatched, deposits.refunds, depositRefundedBy)
	payouts.unbacked = append(payouts.unbacked, unmatched...)
}

// byNumber matches the deliveries before an epoch that lie on the source's true history, and returns the others.
func (m *laneMatcher) byNumber(end uint64) (unmatched []*Consumed) {
	for ; m.read < len(m.epochs) && m.epochs[m.read].epoch < end; m.read++ {
		d := m.epochs[m.read]
		inPlace := d.regular.within(m.own.inPlace(d.epoch))
		settled := inPlace.within(m.due)
		m.due = m.due.minus(settled)

		notDue := d.regular.minus(settled)
		for _, s := range join(notDue, readThrough) {
			for consumed := range m.Consumed(d.epoch, s.after, s.last) {
				if number := consumed.After.Count; notDue.has(number) {
					unmatched, m.repeats[&consumed] = append(unmatched, &consumed), inPlace.has(number) && !m.forgedRefunds.has(number)
				}
			}
		}
		unmatched = append(unmatched, d.strays...)
	}
	// Of two copies of one transfer, a credited one counts as the true one, because the refund or debt that the other
	// left behind can still be cancelled. Credited is the only outcome that is zero.
	slices.SortStableFunc(unmatched, func(x, y *Consumed) int { return cmp.Compare(min(x.Outcome, 1), min(y.Outcome, 1)) })
	return unmatched
}

// byContent matches each delivery with the oldest due entry of equal content within its bound, and returns those that have
// none. It stops reading once all are matched. An invented delivery makes it read every due entry, since any could be its
// equal, but it keeps none of them.
func (m *laneMatcher) byContent(unmatched []*Consumed, limits bounds, key func(protocol.Entry) content) []*Consumed {
	var settled []span
	matched := map[*Consumed]bool{}
	for i, limit := range limits {
		waiting := map[content][]*Consumed{}
		for _, delivery := range unmatched {
			if wanted := key(delivery.Entry); wanted != (content{}) && limits.of(delivery) == i {
				waiting[wanted] = append(waiting[wanted], delivery)
			}
		}
		if len(waiting) == 0 {
			continue
		}
		for sent := range m.sent(m.due.within(limit.covers).minus(join(settled, 0))) {
			found := contentOf(sent.Entry)
			queue := waiting[found]
			if len(queue) == 0 {
				continue
			}
			matched[queue[0]], waiting[found], settled = true, queue[1:], append(settled, only(sent.After.Count))
			if len(queue) == 1 {
				delete(waiting, found)
			}
			if len(waiting) == 0 {
				break
			}
		}
	}
	m.settledByStrays = m.settledByStrays.plus(settled)
	m.due = m.due.minus(m.settledByStrays)
	return slices.DeleteFunc(unmatched, func(delivery *Consumed) bool { return matched[delivery] })
}
