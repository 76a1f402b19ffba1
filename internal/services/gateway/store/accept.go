package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// Accept takes no lock. It decides on a snapshot, and its commit fails if another commit has since changed what it relied on:
//
//   - A key has one row of spares, for both of its spellings and all routes.
//   - A claim has one hold while its payment is an arrival, and after that the payment has a Seq above the snapshot's.
//   - A limit is checked again by the statement that adds to its sum.
//   - A route that goes stale changes the fence of every receipt.
//
// The loser of such a race decides again. Nothing waits for a replica while that replica thinks.

// Submission asks for a payment. Accept sets its ID and Created.
type Submission struct {
	Payment
	// Gas is what sponsoring its order is expected to cost.
	Gas uint64
	// Daily limits its Caller, and AccountDaily all of its account's. A field that is zero sets no limit.
	Daily, AccountDaily Spending
	// IsOnBehalf means that its Caller is a key of the company's own account, which acts for another.
	IsOnBehalf bool
	// IsPublic means that a stranger sent it, who must not be able to fill the disk with refusals.
	IsPublic bool
	// Refusal, if set, is the answer unless the key is known. It is for what must not refuse a retry, such as a full queue.
	Refusal error
}

// Acceptance is the answer to a Submission.
type Acceptance struct {
	Payment  payments.Payment
	IsRepeat bool
	// Err is ErrConflict, ErrReferenceInUse, ErrLimit, ErrOldKeysUnread, ErrBehind, ErrManyRefusals, ErrRefusalPending, the submission's Refusal or a *RefusedError. No payment has been stored for it.
	Err error
}

// candidate is a submission, with what an attempt has decided.
type candidate struct {
	Submission
	claim  claim
	twin   ID // that of its key's other spelling
	answer Acceptance
	// isRecalled means that it repeats a lost request. Its note, if it has one, has the fate was.
	isRecalled bool
	was        payment.Fate
	// isAnswered is false while it has to wait until the queue has an arrival that it depends on.
	isAnswered bool
	// heldOn is the route of that arrival, if that is another.
	heldOn *Store
}

func (s *Store) candidateOf(one Submission) *candidate {
	one.ID, one.HasOwnID = IDIn(one.Account, one.Key), true
	return &candidate{Submission: one, twin: one.respelled().ID, claim: s.claimOf(one.Payment)}
}

// isUndescribed reports whether it repeats a payment that has a Seq, and whose progress has yet to be read.
func (c *candidate) isUndescribed() bool { return c.answer.IsRepeat && c.answer.Payment.ID == "" }

// Accept returns once the payments are on disk. Concurrent calls share a commit. After an error, any of them may have been stored.
func (s *Store) Accept(ctx context.Context, submissions []Submission) ([]Acceptance, error) {
	own := &call{done: make(chan error, 1), candidates: mapped(submissions, s.candidateOf)}
	select {
	case s.calls <- own:
	case <-s.background.Done():
		return nil, errClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case err := <-own.done:
		if err != nil {
			return nil, err
		}
		return mapped(own.candidates, func(c *candidate) Acceptance { return c.answer }), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// decision is what one attempt is to commit.
type decision struct {
	arrival
	*precedents
	refusalRows []row
	holds       []int64
	// shown has, by the place of a newcomer, the candidates whose answers need its time.
	shown   map[*candidate]int
	placeOf map[ID]int
	// waiting has the keys of the candidates that are put off.
	waiting map[ID]bool
}

func newDecision() *decision {
	return &decision{arrival: arrival{token: rand.Uint32()}, shown: map[*candidate]int{}, placeOf: map[ID]int{}, waiting: map[ID]bool{}}
}

// errNeedsLock means that an attempt cannot be made until this process has written with the lock.
var errNeedsLock = errors.New("it has no receipt that it can build on")

// attempt answers those of some candidates that it can, or changes none of them.
func (s *Store) attempt(ctx context.Context, candidates []*candidate) error {
	select {
	case s.accepting <- struct{}{}:
		defer func() { <-s.accepting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	copies := mapped(candidates, func(c *candidate) *candidate { return new(*c) })
	d := newDecision()
	var signed *session
	err := s.transact(ctx, optimistic, func(t *session) (err error) {
		if d.precedents, err = t.precedents(copies); err != nil {
			return err
		}
		if d.created, err = t.trueTime(); err != nil {
			return err
		}
		for _, c := range copies {
			if err := t.decide(c, d); err != nil {
				return err
			}
		}
		t.beginWriting()
		t.save(d)
		signed = t
		return t.commit(nil)
	})
	if err != nil {
		return err
	}
	raise(&s.receipt, signed.receipt.version)
	if len(d.newcomers)+len(d.refused) > 0 {
		s.hasArrivals.Store(true)
	}
	d.date()
	for c, place := range d.shown {
		c.answer.Payment = signed.presentNew(d.newcomers[place].Payment)
	}
	for i, c := range copies {
		if candidates[i].heldOn = c.heldOn; c.isAnswered {
			*candidates[i] = *c
		}
	}
	return nil
}

// save writes the tables in the same order as every other attempt, and the rows of each in the order of their keys, so none can deadlock.
func (t *session) save(d *decision) {
	t.saveSpares(d.spares)
	t.saveRefusals(d.refusalRows)
	t.takeHolds(d.holds)
	t.saveSpending(d.day, d.allowances)
	t.saveArrival(&d.arrival)
	t.sign()
}

func (t *session) decide(c *candidate, d *decision) error {
	contested := mapped(c.claim.contested(c.Queue), claim.short)
	c.heldOn = nil
	if c.isAnswered = !d.waiting[c.ID] && !d.waiting[c.twin]; c.isAnswered && t.answerRepeat(c, d) {
		return nil
	}
	if c.heldOn = d.untied.holding(c); !c.isAnswered || c.heldOn != nil || slices.ContainsFunc(contested, func(one int64) bool { return d.isHeld[one] }) {
		c.isAnswered, d.waiting[c.ID] = false, true
		return nil
	}
	if err := t.checkNew(c, d.precedents); err != nil || c.answer.Err != nil {
		return err
	}
	if isLost := t.recognise(c, d.made) || d.notes.recall(c); !isLost {
		c.Refusal = cmp.Or(d.refusals.check(c), t.checkOldKeys(c.Payment, d.oldKeys, c.Refusal))
		if len(d.losses) > 0 && !c.IsRefill { // SECURITY: even a refusal could be for a key that another route has paid.
			c.answer.Err = ErrLossUnread
			return nil
		} else if d.isBehind && !c.IsRefill {
			c.Refusal = cmp.Or(c.Refusal, ErrBehind)
		}
	}
	if errors.Is(c.Refusal, payments.OrderExpired) && t.state.RecoveredAt != 0 && c.Request.Order.ValidBefore > t.state.PrunedDeadline {
		c.Refusal = nil // It may have been paid under a lost key that has no note, which only the ledger can tell.
	}
	c.answer.Err = cmp.Or(c.Refusal, t.checkClaim(c, c.claim, d.claimants), d.untied.check(c), d.notes.checkOrder(c), d.texts.check(c), d.orphans.check(t.store.route, c, d.made))
	if c.answer.Err == nil && !c.isRecalled {
		c.answer.Err = t.spend(c.Submission, d.day, d.allowances)
	}
	if c.answer.Err != nil {
		t.refuse(c, d)
		return nil
	}
	d.shown[c], d.placeOf[c.ID] = len(d.newcomers), len(d.newcomers)
	d.newcomers = append(d.newcomers, newcomer{c.Payment, c.was})
	d.byID[c.ID], d.holds = d.newcomers[len(d.newcomers)-1], append(d.holds, contested...)
	for _, one := range contested {
		d.isHeld[one] = true
	}
	d.spares.add(c.Payment, spare{kind: ofPayment, route: t.store.number, token: d.token, key: c.ID.secondHalf()})
	return nil
}

// answerRepeat answers a candidate whose key has been used on this route, and reports whether it has.
func (t *session) answerRepeat(c *candidate, d *decision) bool {
	for spelling, id := range [...]ID{c.ID, c.twin} {
		stored, isStored := d.byID[id]
		place, isOfThisCommit := d.placeOf[id]
		switch kept, isKept := d.stubs.of(id); {
		case isStored && !isSame(stored.Payment, c.Payment):
			c.answer.Err = ErrConflict
		case isStored && stored.was != payment.WasAccepted:
			c.isAnswered, d.waiting[c.ID] = false, true
		case isOfThisCommit:
			d.shown[c], c.answer.IsRepeat = place, true
		case isStored:
			if c.Payment, c.answer.IsRepeat = stored.Payment, true; stored.Seq == 0 {
				c.answer.Payment = t.presentNew(stored.Payment)
			}
		case isKept:
			c.answer = t.store.answerFrom(kept, Spellings(c.Key)[spelling], c.Payment)
		default:
			continue
		}
		return true
	}
	return false
}

// presentNew shows a payment that has no Seq yet.
func (t *session) presentNew(p Payment) payments.Payment {
	return t.store.present(p, t.store.claimOf(p).ref, payments.Progress{Status: payments.Queued, Reason: t.reasonInQueue(p.Queue, p.Created)})
}

// checkClaim lets a recalled request pass, as it did once, unless that would send an order which another key has taken since.
func (t *session) checkClaim(c *candidate, own claim, all claimants) error {
	for _, holder := range all.rivalsOf(c.Payment, own) {
		if t.keepsOut(holder, c.Payment) && (!c.isRecalled || c.was == payment.WasAccepted && isSameOrder(holder, c.Payment)) {
			if holder.Account != c.Account {
				return ErrReferenceInUse
			}
			return fmt.Errorf("%w: %v", ErrReferenceInUse, holder.ShownID())
		}
	}
	return nil
}

func isSame(a, b Payment) bool {
	return a.Queue == b.Queue && a.IsRefill == b.IsRefill && bytes.Equal(a.canonical(), b.canonical())
}

// canonical is a request as parsed values, with the defaults that it may leave out.
func (p Payment) canonical() []byte {
	p.Request.Direction = cmp.Or(p.Request.Direction, p.Queue.Direction())
	p.Request.Speed = cmp.Or(p.Request.Speed, payments.Standard)
	p.Request.Row = false // A payroll that was begun on contracts without rows must meet its payments.
	return encode(requestFormat, &p.Request)
}
