package sending

import (
	"sync"

	"trestle.example/trestle/protocol"
)

// capRoom judges signed deposits that are sent at the same time against the caps, each behind those before it.
type capRoom struct {
	mu    sync.Mutex
	seat  *seat
	ahead []protocol.Amount // on their way, and not yet counted in found
	found *conditions       // as first read, when none had been sent
}

// take refuses those of a submission's orders that could only be refunded.
// SECURITY: it comes after their trial run, so that a forged order takes no room.
func (r *capRoom) take(s *submission) {
	if r == nil || s.found == nil || s.found.Route.Direction != protocol.Deposits {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.found == nil {
		r.found = new(*s.found)
		for _, amount := range r.ahead {
			r.found.takeRoom(amount)
		}
	}
	for _, o := range s.open() {
		if o.hasRoom {
			continue
		}
		if err := r.seat.take(r.found, o.Order); err != nil {
			o.refusal, o.obstacle = r.found.dated(err), CapsFull
		} else {
			o.hasRoom = true
		}
	}
}

// room returns a capRoom behind the deposits that are being carried. Call it before reading the ledger, so that none is missed by both.
func (s *Sponsor) room() *capRoom {
	if s.direction != protocol.Deposits {
		return nil
	}
	s.seat.begin()
	return &capRoom{seat: s.seat, ahead: s.pending()}
}

// pending returns the amounts of the orders that are expected in a coming block.
func (s *Sponsor) pending() (amounts []protocol.Amount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, offers := range s.carried {
		for _, o := range offers {
			if o.isPending.Load() {
				amounts = append(amounts, o.order.Amount)
			}
		}
	}
	return amounts
}
