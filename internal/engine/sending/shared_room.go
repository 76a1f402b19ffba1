package sending

import (
	"slices"
	"sync"

	"trestle.example/trestle/protocol"
)

// SharedRoom has the deposits of one Chain and one Sponsor count against the caps together while they are in no block.
// Neither waits for the other's requests. Its zero value is ready for use.
type SharedRoom struct {
	mu             sync.Mutex
	chain, sponsor seat
}

// seat is one sender's part of a SharedRoom. A nil one shares with nobody.
type seat struct {
	mu    *sync.Mutex
	other *seat

	pending    func() []protocol.Amount // what it is sending, or nil before it has joined
	isPlanning bool
	planned    []protocol.Amount // what its check has admitted
	unseen     []protocol.Amount // what the other has ahead, and its check has yet to count
}

// Share must be called before the first Check. After each Check with IsPlan, add the batches that come of it, and then call EndPlan.
func (ch *Chain) Share(room *SharedRoom) { ch.seat = room.join(&room.chain, &room.sponsor, ch.pending) }

// Share is like a Chain's, with Judge and Carry. It is for a Sponsor of deposits.
func (s *Sponsor) Share(room *SharedRoom) { s.seat = room.join(&room.sponsor, &room.chain, s.pending) }

// EndPlan frees the room of the deposits that the last Check admitted and that have not been added.
func (ch *Chain) EndPlan() { ch.seat.end() }

// EndPlan frees the room of the deposits that Judge last returned and that are not being carried.
func (s *Sponsor) EndPlan() { s.seat.end() }

func (ch *Chain) seatFor(options CheckOptions) *seat {
	if !options.IsPlan {
		return nil
	}
	return ch.seat
}

func (r *SharedRoom) join(own, other *seat, pending func() []protocol.Amount) *seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	own.mu, own.other, own.pending = &r.mu, other, pending
	return own
}

// begin starts a check. Call it before reading the ledger, so that no deposit is missed by both.
func (s *seat) begin() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isPlanning, s.planned = true, nil; s.other.pending != nil {
		s.unseen = slices.Concat(s.other.planned, s.other.pending())
	}
}

func (s *seat) end() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isPlanning, s.planned, s.unseen = false, nil, nil
}

// take counts an order as in flight, unless it could only be refunded.
func (s *seat) take(c *conditions, order Order) error {
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, amount := range s.unseen {
			c.takeRoom(amount)
		}
		s.unseen = nil
	}
	if err := c.checkQueue([]Order{order}); err != nil {
		return err
	}
	if c.takeRoom(order.Amount); s != nil {
		if s.planned = append(s.planned, order.Amount); s.other.isPlanning {
			s.other.unseen = append(s.other.unseen, order.Amount)
		}
	}
	return nil
}

// pending returns the amounts in the batches that had not run when the ledger was last read.
func (ch *Chain) pending() (amounts []protocol.Amount) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	for _, b := range slices.Backward(ch.open) {
		if b.hash == ch.ran {
			break
		}
		for i := range b.Orders {
			amounts = append(amounts, b.Orders[i].Amount)
		}
	}
	return amounts
}
