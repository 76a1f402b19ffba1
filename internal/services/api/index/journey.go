package index

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// journey is a deposit or a burn with its deliveries. It is much cheaper to gather than a description.
type journey struct {
	*entry
	// delivery is what the inbox took under the entry's number, and back is the same for its refund. Each is nil unless that was the entry.
	delivery, back *entry
	fill           *Fill
}

// end returns the delivery after which the bridge carries the transfer no further, or nil.
func (j *journey) end() *entry {
	if j.delivery != nil && j.delivery.outcome.Skipped() {
		return j.back
	}
	return j.delivery
}

// awaited is an entry that an inbox may have taken.
type awaited struct {
	inbox  protocol.Side
	lane   int
	number uint64
	entry  *protocol.Entry
	into   **entry
}

// follow finds the deliveries of some entries of the table sent.
func (s *Snapshot) follow(sent []*entry) ([]journey, error) {
	journeys, wanted := make([]journey, len(sent)), make([]awaited, len(sent))
	for i, e := range sent {
		journeys[i].entry, wanted[i] = e, awaited{e.Pos.Side().Other(), e.Lane, e.Number, &e.Entry, &journeys[i].delivery}
	}
	if err := s.findTaken(wanted); err != nil {
		return nil, err
	}
	wanted = wanted[:0]
	for i, j := range journeys {
		// A delivery that took no fill shows that there was none, unless it passed over the entry.
		if d := j.delivery; j.Kind == protocol.FastDeposit && (d == nil || d.takers.Filler != common.Address{} || d.outcome == protocol.Voided) {
			before := endOf(protocol.Brindle)
			if d != nil {
				before = d.Pos
			}
			var err error
			if journeys[i].fill, err = s.fillOf(&j.Sent, before); err != nil {
				return nil, err
			}
		}
		if j.delivery != nil && j.delivery.outcome.Skipped() {
			refund := &protocol.Entry{Kind: protocol.Refund, Sender: j.Recipient, Recipient: j.RefundTo(), Amount: j.Amount, Detail: j.Number}
			wanted = append(wanted, awaited{protocol.Ashgrove, j.Lane, j.delivery.refund, refund, &journeys[i].back})
		}
	}
	return journeys, s.findTaken(wanted)
}

// findTaken makes one query for each stretch of nearby numbers.
func (s *Snapshot) findTaken(wanted []awaited) error {
	slices.SortFunc(wanted, func(a, b awaited) int {
		return cmp.Or(cmp.Compare(a.inbox, b.inbox), cmp.Compare(a.lane, b.lane), cmp.Compare(a.number, b.number))
	})
	for len(wanted) > 0 {
		first, count := wanted[0], 1
		for ; count < len(wanted); count++ {
			if next := wanted[count]; next.inbox != first.inbox || next.lane != first.lane || next.number > wanted[count-1].number+maxRun {
				break
			}
		}
		taken, err := s.numbered(consumedTable, first.inbox, first.lane, first.number, wanted[count-1].number, endOf(first.inbox))
		if err != nil {
			return err
		}
		for _, w := range wanted[:count] {
			if e := taken[w.number-first.number]; e != nil && e.Bare() == w.entry.Bare() && !s.isRewound(w.inbox, w.lane, w.number) {
				*w.into = e
			}
		}
		wanted = wanted[count:]
	}
	return nil
}

// isRewound reports whether an inbox will take a number again after a repair, so that an earlier delivery of it does not count.
func (s *Snapshot) isRewound(inbox protocol.Side, lane int, number uint64) bool {
	totals := &s.Tips[inbox].Totals
	return totals.Epoch > 0 && number > totals.Inbox[lane].Count
}
