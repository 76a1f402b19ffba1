package sending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	unsent    sync.Map // an unsent for each *carriage that is unable to send

	mu      sync.Mutex
	carried map[common.Address][]*Offer // by sender, until their ends are final
}

// NewSponsor returns a Sponsor for the orders of one direction. Whoever accepts an order checks that its reference is the route's.
func (c *Client) NewSponsor(payer reading.Key, direction protocol.Direction) *Sponsor {
	return &Sponsor{client: c.Skipping(SkipRoute), payer: payer, direction: direction, carried: map[common.Address][]*Offer{}}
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
	// MayBeStale means that the ledger has been repaired and would take an order from before that, as the ends of release 0.2.0 do.
	MayBeStale bool
	// IsAhead means that Err only asks it to wait until an earlier number of its sender has been sent or passed.
	IsAhead bool
	// IsOwn means that MadeBy has found that the sponsor's key sent the transaction which paid the order.
	IsOwn bool

	order        submitted
	isProved     bool
	turn         *turn       // its sender's, while it is judged
	isInPool     atomic.Bool // A node has taken a transaction with it.
	isPending    atomic.Bool // It is expected to take its amount in a coming block.
	isPassedOver atomic.Bool // The ledger refuses it.
	retries
}

// Offer wraps an order. isProved means that the caller has checked IsSignedByKey, which is too costly to repeat.
func (s *Sponsor) Offer(id int64, a Authorization, isProved bool) *Offer {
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
	for _, orders := range pack(at, all.open()) {
		part, err := all.tryPart(ctx, at, state, orders)
		if err != nil {
			return nil, 0, err
		}
		room.take(part)
		var batch []*Offer
		for _, o := range part.open() {
			if own := (reading.OwnRef{Owner: o.From, Hash: o.Ref()}); isBatched[own] || s.isCarried(o.Authorization) {
				o.refusal = fmt.Errorf("%w: another order with its reference is being sent", ErrOutOfTurn)
			} else if o.refusal = offerOf[o].takeTurn(); o.refusal == nil {
				o.isTried, isBatched[own], batch = true, true, append(batch, offerOf[o])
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
		if o.IsAhead { // A long run must come due faster than its sender adds to it.
			o.Wait += time.Duration(min((o.order.Numbered.Number-o.turn.next)/reading.WindowSize, 300)) * reading.RecheckEvery / 10
		}
		o.turn = nil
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
	return p.Is(reading.Due{To: a.To, Amount: a.Amount, LastChain: a.LastChain}, false)
}

// tryPart returns the submission of one transaction's admitted orders, and refuses those of them that would fail.
func (s *submission) tryPart(ctx context.Context, at *reading.View, state reading.LedgerState, orders []*submitted) (*submission, error) {
	part := &submission{client: s.client, payer: s.payer, orders: orders, found: s.found}
	if orders[0].compact != nil { // admit has made all of the contract's checks of a compact order.
		return part, nil
	}
	return part, part.refuseFailing(ctx, at, state)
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
