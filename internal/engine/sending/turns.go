package sending

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
)

// Using a number of a window makes those expire that are 64 or more below it. So an order waits until all such orders are final,
// unless it names the sponsor as its submitter. Nobody else can send that one, and it need only follow them in the sponsor's nonces.

// turn is what one sender's window has room for.
type turn struct {
	top uint64 // the highest number that is used
	// first is the lowest number that is to stay in the window and is not final, and next the lowest of those that is in no batch.
	first, next uint64
	// isAwaited has those numbers up to top that must stay, and isSent those above it that are in batches.
	isAwaited, isSent map[uint64]bool
}

// send notes that a batch has a number.
func (t *turn) send(number uint64) {
	t.isSent[number] = true
	t.advance()
}

func (t *turn) advance() {
	for t.isSent[t.next] || t.next <= t.top && !t.isAwaited[t.next] {
		t.next++
	}
}

func (s *Sponsor) isOnlySubmitter(o *Offer) bool {
	return o.order.Form == Packed && o.order.Submitter == s.payer.Address()
}

// keepInTurn leaves out the offers that must wait for final blocks. takeTurn judges the others.
func (s *Sponsor) keepInTurn(ctx context.Context, at *reading.View, offers []*Offer, promised Promised) ([]*Offer, error) {
	highest := map[common.Address]uint64{}
	for _, o := range offers {
		if number, isInWindow := o.order.windowNumber(); isInWindow && number >= reading.WindowSize {
			highest[o.order.From] = max(highest[o.order.From], number)
		}
	}
	windows, err := at.WindowsOf(ctx, slices.Collect(maps.Keys(highest)))
	if err != nil {
		return nil, err
	}
	var atRisk []WindowNumber
	turns := map[common.Address]*turn{}
	for owner, window := range windows {
		t := s.turnOf(owner, uint64(window.Highest))
		for back := range min(reading.WindowSize, t.top+1) {
			if number := t.top - back; window.Used>>back&1 == 0 && number+reading.WindowSize <= highest[owner] && !t.isSent[number] {
				atRisk = append(atRisk, WindowNumber{owner, number})
			}
		}
		turns[owner] = t
	}
	kept, err := s.keptPlaces(ctx, at, atRisk, promised)
	if err != nil {
		return nil, err
	}
	for _, o := range kept {
		t, number := turns[o.order.From], o.order.Numbered.Number
		t.first, t.next, t.isAwaited[number] = min(t.first, number), min(t.next, number), true
	}
	return slices.DeleteFunc(offers, func(o *Offer) bool {
		number, isInWindow := o.order.windowNumber()
		if o.turn = turns[o.order.From]; o.turn == nil || !isInWindow {
			o.turn = nil
			return false
		}
		// SECURITY: without a named submitter, a stranger could send the later orders first, and so make the others expire.
		if o.order.isBeyond = number >= o.turn.first+reading.WindowSize; o.order.isBeyond && !s.isOnlySubmitter(o) {
			const longestWait = 30
			o.Err = outOfTurn(number, o.turn.first, o.turn.top)
			o.Wait = time.Duration(min((number-o.turn.first)/reading.WindowSize, longestWait)) * reading.RecheckEvery
		}
		return o.Err != nil
	}), nil
}

// takeTurn is for an offer that is about to join a batch. It returns why it cannot.
func (o *Offer) takeTurn() error {
	t, number := o.turn, o.order.Numbered.Number
	if t == nil {
		return nil
	} else if o.IsAhead = number >= t.next+reading.WindowSize; o.IsAhead {
		return outOfTurn(number, t.next, t.next-1)
	}
	t.send(number)
	return nil
}

// turnOf knows only the orders that are being carried. It leaves those that the ledger has passed over to keptPlaces.
func (s *Sponsor) turnOf(owner common.Address, top uint64) *turn {
	t := &turn{top: top, first: top + 1, next: top + 1, isAwaited: map[uint64]bool{}, isSent: map[uint64]bool{}}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.carried[owner] {
		if number, isInWindow := o.order.windowNumber(); isInWindow && !o.isPassedOver.Load() {
			t.first, t.isSent[number] = min(t.first, number), true
		}
	}
	t.advance()
	return t
}

// keptPlaces returns the orders that have some numbers, and that must stay in their windows.
//
// SECURITY: an earlier refusal may have lost its cause, and passing an order ends it for good. So only a refusal at this block counts.
func (s *Sponsor) keptPlaces(ctx context.Context, at *reading.View, numbers []WindowNumber, promised Promised) ([]*Offer, error) {
	if len(numbers) == 0 {
		return nil, nil
	}
	holders, err := promised(ctx, numbers)
	if err != nil {
		return nil, err
	}
	state, err := at.State(ctx)
	if err != nil {
		return nil, err
	}
	tried := s.submissionOf(slices.DeleteFunc(slices.Clone(holders), func(o *Offer) bool { return !o.MayGiveWay }))
	sortByTurn(tried.orders)
	if err := tried.admit(ctx, at, state); err != nil {
		return nil, err
	}
	for _, orders := range pack(at, tried.open()) {
		if _, err := tried.tryPart(ctx, at, state, orders); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(holders, func(o *Offer) bool { return errors.Is(o.order.refusal, reading.ErrRefused) }), nil
}

// outOfTurn says why a number must wait, given the lowest that has to stay in its window, and the highest that is used.
func outOfTurn(number, lowest, highest uint64) error {
	if lowest <= highest {
		return fmt.Errorf("%w: its number, %d, does not fit one window of %d with its sender's earlier order %d", ErrOutOfTurn, number, reading.WindowSize, lowest)
	}
	return fmt.Errorf("%w: its number, %d, is beyond its sender's window, which moves on when the sender uses or cancels a number from %d to %d",
		ErrOutOfTurn, number, highest+1, highest+reading.WindowSize)
}

var errAwaitsEarlier = errors.New("it waits for a batch with its sender's earlier orders")

// precursors returns the carried orders that some offers would push out of their windows. The caller holds mu.
func (s *Sponsor) precursors(offers []*Offer) (earlier []*Offer) {
	highest := map[common.Address]uint64{}
	for _, o := range offers {
		if number, isInWindow := o.order.windowNumber(); isInWindow && number >= reading.WindowSize {
			highest[o.order.From] = max(highest[o.order.From], number)
		}
	}
	for owner, last := range highest {
		for _, o := range s.carried[owner] {
			if number, isInWindow := o.order.windowNumber(); isInWindow && number+reading.WindowSize <= last {
				earlier = append(earlier, o)
			}
		}
	}
	return earlier
}

// isUnsent reports whether an order has yet to get one of the sponsor's nonces.
func (o *Offer) isUnsent() bool { return o.isPending.Load() && !o.isInPool.Load() }

// letPrecursorsGo gives the batches that were sealed with this one a moment to leave. Otherwise it would wait for a block.
func (c *carriage) letPrecursorsGo(ctx context.Context) {
	const every = 10 * time.Millisecond
	for waited := time.Duration(0); waited < reading.RecheckEvery && slices.ContainsFunc(c.precursors, (*Offer).isUnsent); waited += every {
		service.Sleep(ctx, every)
	}
}

// awaitTurn returns nil once the open orders can be signed without overtaking their precursors.
// A trial run shows nothing until those are in a block, so a transaction that has yet to run is renewed without one.
func (c *carriage) awaitTurn(ctx context.Context, at *reading.View, open []*submitted) error {
	if len(c.precursors) == 0 {
		return nil
	}
	if slices.ContainsFunc(open, func(o *submitted) bool { return o.sends > 0 }) {
		included, err := at.RPC.Nonce(ctx, c.payer.Address(), at.Head.Hash)
		if err != nil {
			return err
		}
		for _, o := range open {
			o.isTried = o.sends > 0 && o.nonce >= included
		}
	}
	needsTrial := slices.ContainsFunc(open, func(o *submitted) bool { return !o.isTried })
	if slices.ContainsFunc(c.precursors, func(o *Offer) bool { return o.isUnsent() || needsTrial && o.isPending.Load() }) {
		return txmgr.Later(errAwaitsEarlier)
	}
	return nil
}
