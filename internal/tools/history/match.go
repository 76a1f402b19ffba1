package history

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// content is the part of an entry that survives a reorg, which changes its number and its deadline, and so a fast deposit's
// header. Equal transfers can only be counted: if three were sent and two were carried out, one is still due.
type content struct {
	kind              protocol.Kind
	sender, recipient common.Address
	amount            protocol.Amount
	lastChain         uint64
	// These two tell which fill a fast deposit repays.
	lot   common.Hash
	place uint64
}

// contentOf ignores a burn's sender. A true burn has none, and its recipient is paid whatever a thief puts there.
func contentOf(e protocol.Entry, number uint64) content {
	c := content{kind: e.Kind, sender: e.RefundTo(), recipient: e.Recipient, amount: e.Amount, lastChain: e.LastChain()}
	if lot, found := e.Lot(); found {
		c.lot, c.place = lot.ID, number-lot.First
	} else if e.Kind == protocol.Burn {
		c.sender = common.Address{}
	}
	return c
}

func (s Sent) content() content { return contentOf(s.Entry, s.After.Count) }

func (c *Consumed) content() content { return contentOf(c.Entry, c.After.Count) }

// plain makes deposits of every kind alike. After a reorg, a depositor may send the same payment again at another speed or fee.
func (c content) plain() content {
	if !c.kind.IsDeposit() {
		return c
	}
	return content{kind: protocol.Deposit, sender: c.sender, recipient: c.recipient, amount: c.amount}
}

// claim is what a delivery can have settled: an entry with the content exact, or else one whose plain content is plain.
// Either may be blank.
type claim struct{ exact, plain content }

// ownClaim is a delivery's claim on its own source.
//
// SECURITY: a mint to a filler settles only its own place in its own lot. Three keys can invent a lot around a true payment,
// and fill that for next to nothing. The payment's recipient would then lose it.
func ownClaim(c *Consumed) claim {
	if c.Outcome == protocol.Credited && c.Filler != (common.Address{}) {
		return claim{exact: c.content()}
	}
	return claim{c.content(), c.content().plain()}
}

// refundClaim is a refund's claim on the deposit that it pays back. Any other delivery has none.
func refundClaim(c *Consumed) claim {
	if c.Kind != protocol.Refund {
		return claim{}
	}
	deposit := content{kind: protocol.Deposit, sender: c.Recipient, recipient: c.Sender, amount: c.Amount}
	return claim{deposit, deposit}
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
	unmatched := deposits.byContent(deposits.byNumber(ends[protocol.Ashgrove]), deposits.own, ownClaim)
	var forged []span
	for _, delivery := range unmatched {
		if delivery.Outcome.Skipped() {
			forged = append(forged, only(delivery.Refund))
		}
	}
	payouts.forgedRefunds = payouts.forgedRefunds.plus(forged)
	payouts.due = payouts.due.minus(payouts.forgedRefunds)
	deposits.unbacked = append(deposits.unbacked, unmatched...)

	unmatched = payouts.byContent(payouts.byNumber(ends[protocol.Brindle]), payouts.own, ownClaim)
	// A reorg of Brindle can undo a skip whose refund was paid. The deposit then looks due, but is not.
	unmatched = deposits.byContent(unmatched, deposits.refunds, refundClaim)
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

// byContent matches each delivery with a due entry within its bound, and returns those that have none.
func (m *laneMatcher) byContent(unmatched []*Consumed, limits bounds, claimOf func(*Consumed) claim) []*Consumed {
	var settled []span
	matched := map[*Consumed]bool{}
	for i, limit := range limits {
		claiming := slices.DeleteFunc(slices.Clone(unmatched), func(c *Consumed) bool { return claimOf(c) == claim{} || limits.of(c) != i })
		if len(claiming) == 0 {
			continue
		}
		for delivery, number := range pair(claiming, claimOf, m.sent(m.due.within(limit.covers).minus(join(settled, 0)))) {
			matched[delivery], settled = true, append(settled, only(number))
		}
	}
	m.settledByStrays = m.settledByStrays.plus(settled)
	m.due = m.due.minus(m.settledByStrays)
	return slices.DeleteFunc(unmatched, func(delivery *Consumed) bool { return matched[delivery] })
}

// pair gives each delivery the number of the oldest entry that it claims exactly, or else of the oldest left that it claims plainly.
// It stops reading once all have one. An invented delivery makes it read every entry, since any could be its equal, but it
// keeps no more of them than there are deliveries.
func pair(deliveries []*Consumed, claimOf func(*Consumed) claim, due iter.Seq[Sent]) map[*Consumed]uint64 {
	pairs, waiting, wanted, spares := map[*Consumed]uint64{}, map[content][]*Consumed{}, map[content]int{}, map[content][]uint64{}
	for _, delivery := range deliveries {
		c := claimOf(delivery)
		waiting[c.exact] = append(waiting[c.exact], delivery)
		wanted[c.plain]++
	}
	for sent := range due {
		exact := sent.content()
		if queue := waiting[exact]; len(queue) > 0 {
			pairs[queue[0]], waiting[exact] = sent.After.Count, queue[1:]
		} else if plain := exact.plain(); len(spares[plain]) < wanted[plain] {
			spares[plain] = append(spares[plain], sent.After.Count)
		}
		if len(pairs) == len(deliveries) {
			return pairs
		}
	}
	for _, delivery := range deliveries {
		if plain := claimOf(delivery).plain; pairs[delivery] == 0 && len(spares[plain]) > 0 {
			pairs[delivery], spares[plain] = spares[plain][0], spares[plain][1:]
		}
	}
	return pairs
}
