package sending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Sponsor is SubmitBatch for a service with a steady stream of orders, which stores each batch between judging and sending it.
// Unlike separate calls of SubmitBatch, its batches respect each other's funds and windows, and are sent until they are final.
type Sponsor struct {
	client    *Client
	payer     reading.Key
	direction protocol.Direction
	inquests  inquests
	seat      *seat    // or nil
	unsent    sync.Map // since when a *carriage has been unable to send

	mu      sync.Mutex
	carried map[common.Address][]*Offer // by sender, until their ends are final
}

// NewSponsor returns a Sponsor for the orders of one direction.
func (c *Client) NewSponsor(payer reading.Key, direction protocol.Direction) *Sponsor {
	return &Sponsor{client: c, payer: payer, direction: direction, carried: map[common.Address][]*Offer{}}
}

// Offer is a signed order in the hands of a Sponsor.
type Offer struct {
	ID int64 // the caller's own
	// IsWithheld keeps the order out of every batch. Judge and Carry then only find out whether it has ended.
	IsWithheld bool
	// MayGiveWay lets later numbers end a promised order, provided that the ledger refuses it at the block at which they are judged.
	MayGiveWay bool
	// Err is why Judge has put the order in no batch, unless it IsPaid.
	Err error
	// Wait says when to judge the order again. It is zero with an Err only once final blocks show that the ledger will never pay the order.
	Wait time.Duration
	// Final has its ledger's newest block that is final in any lane, once Judge has found that the order is paid or never will be.
	Final transfer.AsOf
	// MayBeStale means that the ledger has been repaired and would take an order from before that, as the ends of commit 530cbd75 do.
	MayBeStale bool
	// IsOwn means that MadeBy has found that the sponsor's key sent the transaction which paid the order.
	IsOwn bool

	order        submitted
	isProved     bool
	lowest       uint64      // the lowest number that had to stay in its window, when it was last judged
	isPending    atomic.Bool // It is expected to take its amount in a coming block.
	isPassedOver atomic.Bool // The ledger refuses it.
	retries
}

// Offer wraps an order. isProved means that the caller has checked IsSignedByKey, which is too costly to repeat.
func (s *Sponsor) Offer(id int64, a Authorization, isProved bool) *Offer {
	a.ThisRouteOnly = a.ThisRouteOnly || s.direction == protocol.Payouts // Another destination that is down would hold up every order.
	return &Offer{ID: id, isProved: isProved, order: *s.client.newSubmitted(a, isProved)}
}

// Obstacle returns the kind of Err, or "".
func (o *Offer) Obstacle() Obstacle { return o.order.obstacle }

// IsPaid reports whether Judge has found the order paid as signed, in a final block.
func (o *Offer) IsPaid() bool { return o.Err == nil && o.isPaid() }

// IsBehindWindow reports whether Judge has found that later numbers have moved the sender's window past the order.
func (o *Offer) IsBehindWindow() bool { return o.order.found.State == reading.Expired }

// Order returns what was signed.
func (o *Offer) Order() Authorization { return o.order.Authorization }

// These are among the errors of an Offer.
var (
	ErrTimeUp      = errors.New("its time is up, so the sender must authorize the order again")
	ErrOutOfTurn   = errors.New("it cannot be sent yet")
	ErrWithheld    = errors.New("it is withheld")
	ErrNotAccepted = errors.New("no order can be sent now") // Judge returns it.
)

// WindowNumber is a number in an account's window.
type WindowNumber struct {
	Owner  common.Address
	Number uint64
}

// Promised returns new offers for the caller's orders that have some numbers, and that it may yet send.
type Promised func(context.Context, []WindowNumber) ([]*Offer, error)

// Judge returns the offers that can be sent now, in batches for Carry, and the source's height. It sets Err in the other offers,
// and signs nothing. With ErrNotAccepted, it has still judged those that are used, out of time or withheld.
func (s *Sponsor) Judge(ctx context.Context, offers []*Offer, promised Promised) (batches [][]*Offer, height uint64, _ error) {
	room := s.room()
	both, err := s.client.Look(ctx)
	if err != nil {
		return nil, 0, err
	}
	at := both[s.direction.Source()]
	if at.Behind != nil {
		return nil, 0, at.Behind
	}
	ends, err := s.client.TakeSnapshot(ctx, s.direction, both)
	if err != nil {
		return nil, 0, err
	}
	judged := slices.Clone(offers)
	if offers, err = s.keepUnused(ctx, at, offers); err == nil {
		offers, err = s.keepSendable(ctx, at, offers)
	}
	if err == nil {
		err = s.dateEnds(ctx, at, judged)
	}
	if err == nil && (s.direction != protocol.Deposits || !ends.IsWindingDown()) {
		err = cmp.Or(checkOpen(ends), checkDollar(ctx, at))
	}
	if errors.Is(err, reading.ErrRefused) {
		return nil, 0, fmt.Errorf("%w: %s", ErrNotAccepted, reading.ReasonOf(err).Error())
	} else if err == nil {
		offers, err = s.keepInTurn(ctx, at, offers, promised)
	}
	if err != nil {
		return nil, 0, err
	}
	state, _ := at.State(ctx) // TakeSnapshot has read it.
	offerOf := make(map[*submitted]*Offer, len(offers))
	for _, o := range offers {
		offerOf[&o.order], o.MayBeStale = o, state.RepairedAt != 0 && state.RepairMark == common.Hash{}
	}
	all := s.submissionOf(offers)
	sortByTurn(all.orders)
	if err := all.admit(ctx, at, state); err != nil {
		return nil, 0, err
	}
	for _, o := range offers {
		if o.order.refusal == nil && o.order.spare < s.pendingOf(o.order.From) {
			o.order.refusal = fmt.Errorf("%w: its sender's earlier orders may leave too little for it", ErrOutOfTurn)
		}
	}
	isBatched := make(map[reading.OwnRef]bool, len(offers))
	for _, orders := range s.client.pack(all.open()) {
		part, err := all.tryPart(ctx, at, state, orders)
		if err != nil {
			return nil, 0, err
		}
		room.take(part)
		var batch []*Offer
		run := map[common.Address]uint64{} // how many of a sender's next numbers the batch has used so far
		for _, o := range part.open() {
			own, next := reading.OwnRef{Owner: o.From, Hash: o.Ref()}, offerOf[o].lowest+run[o.From]
			switch {
			case isBatched[own] || s.isCarried(o.Authorization):
				o.refusal = fmt.Errorf("%w: another order with its reference is being sent", ErrOutOfTurn)
			case o.isBeyond && o.Numbered.Number >= next+reading.WindowSize:
				o.refusal = outOfTurn(o.Numbered.Number, next, next-1)
			default:
				if o.isTried, isBatched[own], batch = true, true, append(batch, offerOf[o]); o.Numbered.Number == next {
					run[o.From]++
				}
			}
		}
		if len(batch) > 0 {
			batches = append(batches, batch)
		}
	}
	for _, o := range offers {
		if err := o.order.refusal; errors.Is(err, reading.ErrRefused) {
			if o.Err, o.Wait = reading.ReasonOf(err), refusedFor; o.Obstacle() == CapsFull {
				o.Wait = following.ReviewAfter
			}
		} else if err != nil {
			o.Err, o.Wait = err, reading.RecheckEvery
		}
	}
	return batches, at.Head.Number, nil
}

func (s *Sponsor) submissionOf(offers []*Offer) *submission {
	orders := make([]*submitted, len(offers))
	for i, o := range offers {
		orders[i] = &o.order
	}
	return &submission{client: s.client, payer: s.payer, orders: orders}
}

// isPaid reports whether the last look found the order paid as it was signed.
func (o *Offer) isPaid() bool {
	return o.order.isPaidBy(o.order.found.Payment)
}

func (a Authorization) isPaidBy(p *reading.Payment) bool {
	return p.Is(a.To, a.Amount, false) && p.LastChain == a.LastChain
}

// keepInTurn returns the offers whose numbers their windows would take, and that would make no other order expire.
// Using a number makes those expire that are 64 or more below it.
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
	lowest := map[common.Address]uint64{} // that must stay in the window
	for owner, window := range windows {
		top := uint64(window.Highest)
		lowest[owner] = s.lowestCarried(owner, top+1)
		for back := range min(reading.WindowSize, top+1) {
			if window.Used>>back&1 == 0 && top-back+reading.WindowSize <= highest[owner] {
				atRisk = append(atRisk, WindowNumber{owner, top - back})
			}
		}
	}
	kept, err := s.keptPlaces(ctx, at, atRisk, promised)
	if err != nil {
		return nil, err
	}
	for _, o := range kept {
		lowest[o.order.From] = min(lowest[o.order.From], o.order.Numbered.Number)
	}
	return slices.DeleteFunc(offers, func(o *Offer) bool {
		number, isInWindow := o.order.windowNumber()
		first, top := lowest[o.order.From], uint64(windows[o.order.From].Highest)
		isOutside := isInWindow && number >= first+reading.WindowSize
		// SECURITY: without a named submitter, a stranger could send the later orders first, and so make the others expire.
		o.lowest, o.order.isBeyond = first, isOutside && first == top+1 && o.order.Form == Packed && o.order.Submitter == s.payer.Address()
		if isOutside && !o.order.isBeyond {
			const longestWait = 30
			o.Err = outOfTurn(number, first, top)
			o.Wait = time.Duration(min((number-first)/reading.WindowSize, longestWait)) * reading.RecheckEvery
		}
		return o.Err != nil
	}), nil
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
	for _, orders := range s.client.pack(tried.open()) {
		if _, err := tried.tryPart(ctx, at, state, orders); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(holders, func(o *Offer) bool { return errors.Is(o.order.refusal, reading.ErrRefused) }), nil
}

// tryPart returns the submission of one transaction's admitted orders, and refuses those of them that would fail.
func (s *submission) tryPart(ctx context.Context, at *reading.View, state reading.LedgerState, orders []*submitted) (*submission, error) {
	part := &submission{client: s.client, payer: s.payer, orders: orders, found: s.found}
	if orders[0].compact != nil { // admit has made all of the contract's checks of a compact order.
		return part, nil
	}
	return part, part.refuseFailing(ctx, at, state)
}

// outOfTurn says why a number must wait, given the lowest that has to stay in its window, and the highest that is used.
func outOfTurn(number, lowest, highest uint64) error {
	if lowest <= highest {
		return fmt.Errorf("%w: its number, %d, does not fit one window of %d with its sender's earlier order %d", ErrOutOfTurn, number, reading.WindowSize, lowest)
	}
	return fmt.Errorf("%w: its number, %d, is beyond its sender's window, which moves on when the sender uses or cancels a number from %d to %d",
		ErrOutOfTurn, number, highest+1, highest+reading.WindowSize)
}

// lowestCarried returns the lowest number of a window that a reorg could leave unpaid, or limit if that is lower.
// It leaves the orders that the ledger has passed over to keptPlaces.
func (s *Sponsor) lowestCarried(owner common.Address, limit uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.carried[owner] {
		if number, isInWindow := o.order.windowNumber(); isInWindow && !o.isPassedOver.Load() {
			limit = min(limit, number)
		}
	}
	return limit
}

// isCarried reports whether a batch has an order with the same sender and reference.
func (s *Sponsor) isCarried(a Authorization) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.carried[a.From], func(o *Offer) bool { return ReferenceOf(o.order.Order) == ReferenceOf(a.Order) })
}

func (s *Sponsor) pendingOf(owner common.Address) (total protocol.Amount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.carried[owner] {
		if o.isPending.Load() {
			total += o.order.taken()
		}
	}
	return total
}
