package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// Spending is what an API key has had accepted in one day, in UTC. A payment counts even if it later fails or is cancelled.
type Spending struct {
	Amount protocol.Amount `json:",omitzero"` // from the treasury
	Gas    uint64          `json:",omitzero"` // for customers' orders
	// Refusals counts the keys that were refused. Each takes a row for ever, and gas for its note.
	Refusals int `json:",omitzero"`
}

// Submission asks for a payment. Accept sets its Seq, ID and Created.
type Submission struct {
	Payment
	// Gas is what sponsoring its order is expected to cost.
	Gas uint64
	// Daily limits its Caller. A field that is zero sets no limit.
	Daily Spending
	// IsPublic means that a stranger sent it, who must not be able to fill the disk with refusals.
	IsPublic bool
	// Refusal, if set, is the answer unless the key is known. It is for what must not refuse a retry, such as a full queue.
	Refusal error
}

// Acceptance is the answer to a Submission.
type Acceptance struct {
	Payment  payments.Payment
	IsRepeat bool
	// Err is ErrConflict, ErrReferenceInUse, ErrLimit, ErrOldKeysUnread, ErrManyRefusals, the submission's Refusal or a *RefusedError. No payment has been stored for it.
	Err error
}

// candidate is a submission, with all that can be worked out before the lock is taken.
type candidate struct {
	Submission
	claim  claim
	twin   ID // that of its key's other spelling
	body   []byte
	answer Acceptance
	// isRecalled means that it repeats a lost request. Its note, if it has one, has the fate was.
	isRecalled bool
	was        payment.Fate
}

// isUndescribed reports whether it repeats a stored payment, which has yet to be read.
func (c *candidate) isUndescribed() bool { return c.answer.IsRepeat && c.answer.Payment.ID == "" }

// Accept returns once the payments are on disk. Concurrent calls share a commit. After an error, any of them may have been stored.
func (s *Store) Accept(ctx context.Context, submissions []Submission) ([]Acceptance, error) {
	call := &arrival{done: make(chan error, 1), candidates: mapped(submissions, func(one Submission) *candidate {
		one.ID, one.HasOwnID = IDOf(one.Key), true
		return &candidate{Submission: one, twin: IDOf(Spellings(one.Key)[1]), claim: s.claimOf(one.Payment), body: encodeRow(paymentFormat, &one.Payment)}
	})}
	select {
	case s.arrivals <- call:
	case <-s.closed:
		return nil, errors.New("the database is closed")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case err := <-call.done:
		if err != nil {
			return nil, err
		}
		return mapped(call.candidates, func(c *candidate) Acceptance { return c.answer }), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *session) accept(candidates []*candidate, earlier *precedents) error {
	if err := cmp.Or(t.state.checkFresh(), t.turnDay()); err != nil {
		return err
	}
	if err := t.sortEarlier(earlier, candidates); err != nil {
		return err
	}
	made, err := lookalikes(t, candidates...)
	if err != nil {
		return err
	}
	old, err := t.oldKeysLike(candidates)
	if err != nil {
		return err
	}
	notes, err := notesOf(t, candidates...)
	if err != nil {
		return err
	}
	texts, err := t.lostTexts(candidates)
	if err != nil {
		return err
	}
	orphans, err := lostOrphansLike(t, candidates...)
	if err != nil {
		return err
	}
	var rows []row
	var stored []Payment
	for _, c := range candidates {
		if t.answerRepeat(c, earlier) {
			continue
		}
		if err := earlier.spares.checkNew(c, earlier.refusals, notes, made); err != nil {
			return err
		}
		if isLost := t.recognise(c, made) || notes.recall(c); !isLost {
			c.Refusal = cmp.Or(earlier.refusals.check(c), t.checkOldKeys(c.Payment, old, c.Refusal))
		}
		if errors.Is(c.Refusal, payments.OrderExpired) && t.state.RecoveredAt != 0 && c.Request.Order.ValidBefore > t.state.PrunedDeadline {
			c.Refusal = nil // It may have been paid under a lost key that has no note, which only the ledger can tell.
		}
		c.answer.Err = cmp.Or(c.Refusal, t.checkClaim(c, earlier.claimants), notes.checkOrder(c), texts.check(c), orphans.check(c, made))
		if c.answer.Err == nil && !c.isRecalled {
			c.answer.Err = t.spend(c.Submission)
		}
		if c.answer.Err == nil {
			rows, stored = append(rows, t.enqueue(c)), append(stored, c.Payment)
			if err := t.restoreFate(c); err != nil {
				return err
			}
			if earlier.byID[c.ID] = c.Payment; c.claim != (claim{}) {
				earlier.claimants[c.claim] = append(earlier.claimants[c.claim], c.Payment)
			}
		} else {
			t.noteRefusal(c, earlier.refusals)
		}
	}
	t.insert("gateway_payments", rows, "")
	t.keepSpares(stored)
	return nil
}

// restoreFate ends or defers a new payment as its note says, before the next candidate meets its claim.
func (t *session) restoreFate(c *candidate) (err error) {
	if c.was != payment.WasAccepted {
		c.Deferral, err = t.restore(c.Payment, c.was)
	}
	return err
}

// answerRepeat answers a candidate whose key has been used, and reports whether it has.
func (t *session) answerRepeat(c *candidate, earlier *precedents) bool {
	for spelling, id := range [...]ID{c.ID, c.twin} {
		stored, isStored := earlier.byID[id]
		switch kept, isKept := earlier.stubs.of(id); {
		case isStored && isSame(stored, c.Payment):
			c.Payment, c.answer.IsRepeat = stored, true
		case isStored:
			c.answer.Err = ErrConflict
		case isKept:
			c.answer = t.store.answerFrom(kept, Spellings(c.Key)[spelling], c.Payment)
		default:
			continue
		}
		return true
	}
	return false
}

// checkClaim lets a recalled request pass, as it did once, unless that would send an order which another key has taken since.
func (t *session) checkClaim(c *candidate, all claimants) error {
	for _, holder := range all.rivalsOf(c.Payment, c.claim) {
		if t.keepsOut(holder, c.Payment) && (!c.isRecalled || c.was == payment.WasAccepted && isSameOrder(holder, c.Payment)) {
			return fmt.Errorf("%w: %v", ErrReferenceInUse, holder.ShownID())
		}
	}
	return nil
}

// precedents are the payments that may have some candidates' keys or claims.
type precedents struct {
	withKeys, withClaims []Payment
	stubs                stubs
	spares               spares
	refusals             refusals
	// sortEarlier sets these.
	byID      map[ID]Payment
	claimants claimants
}

// queueEarlier asks for the candidates' precedents, and for the page that new payments will join.
func (t *session) queueEarlier(earlier *precedents, candidates []*candidate) {
	var ids []int64
	var claims []claim
	for _, c := range candidates {
		ids, claims = append(ids, short(c.ID[:]), short(c.twin[:])), append(claims, c.claim.contested(c.Queue)...)
	}
	*earlier = precedents{stubs: stubs{}, spares: spares{}, refusals: refusals{}, byID: make(map[ID]Payment, len(candidates))}
	t.queuePayments(&earlier.withKeys, "id = ANY($1)", ids)
	t.queueStubs(earlier.stubs, ids)
	t.queueSpares(earlier.spares, ids)
	t.queueRefusals(earlier.refusals, ids)
	t.queuePayments(&earlier.withClaims, "claim = ANY($1) AND claim <> 0", mapped(claims, claim.short))
	t.queuePages(new([]*page), "number >= 0 ORDER BY number DESC LIMIT 1")
}

// sortEarlier makes no query unless a candidate with a new key has a rival.
func (t *session) sortEarlier(earlier *precedents, candidates []*candidate) error {
	for _, p := range earlier.withKeys {
		earlier.byID[p.ID] = p
	}
	isWanted := map[claim]bool{}
	for _, c := range candidates {
		if _, isKnown := earlier.byID[c.ID]; !isKnown && len(earlier.withClaims) > 0 {
			for _, contested := range c.claim.contested(c.Queue) {
				isWanted[contested] = true
			}
		}
	}
	var rivals []Payment
	for _, p := range earlier.withClaims {
		if isWanted[t.store.claimOf(p)] {
			rivals = append(rivals, p)
		}
	}
	err := t.addDeferrals(rivals)
	earlier.claimants = t.store.byClaim(rivals)
	return err
}

func (t *session) enqueue(c *candidate) row {
	created := t.dateNext()
	c.Seq, c.Created = t.state.Newest.Seq+1, timeOf(created)
	t.state.Newest = mark{c.Seq, created}
	if !c.IsRefill {
		t.noteUnwitnessed()
	}
	if left := &t.state.Unnoted; c.Request.Order != nil {
		left.First, left.Last = cmp.Or(left.First, c.Seq), c.Seq
	}
	t.setSlot(c.Seq, slot{stage: queued, queue: c.Queue, isRefill: c.IsRefill, amount: c.amount()})
	c.answer.Payment = t.store.present(c.Payment, c.claim.ref, payments.Progress{Status: payments.Queued, Reason: t.state.Queues[c.Queue].Waiting})
	return row{[]int64{c.Seq, short(c.ID[:]), c.claim.short(), shortOfText(c.Request.Reference), created}, c.body}
}

func isSame(a, b Payment) bool {
	return a.Queue == b.Queue && a.IsRefill == b.IsRefill && bytes.Equal(a.canonical(), b.canonical())
}

// canonical is a request as parsed values, with the defaults that it may leave out.
func (p Payment) canonical() []byte {
	p.Request.Direction = cmp.Or(p.Request.Direction, p.Queue.direction())
	p.Request.Speed = cmp.Or(p.Request.Speed, payments.Standard)
	return encode(requestFormat, &p.Request)
}

// spend counts a submission against its caller's limits, unless it would pass one.
func (t *session) spend(s Submission) error {
	if isLimited := s.Request.Order == nil && s.Daily.Amount != 0 || s.Request.Order != nil && s.Daily.Gas != 0; isLimited && t.state.ClosedDay == t.state.Day {
		return ErrLimitsClosed
	}
	spent := t.state.Spent[s.Caller]
	if s.Request.Order == nil {
		if spent.Amount += s.amount(); s.Daily.Amount != 0 && spent.Amount > s.Daily.Amount {
			return fmt.Errorf("%w: it would have paid %v today (UTC), and may pay %v", ErrLimit, spent.Amount, s.Daily.Amount)
		}
	} else if spent.Gas += s.Gas; s.Daily.Gas != 0 && spent.Gas > s.Daily.Gas {
		return fmt.Errorf("%w: it would have sponsored %d gas today (UTC), and may sponsor %d", ErrLimit, spent.Gas, s.Daily.Gas)
	}
	put(&t.state.Spent, s.Caller, spent)
	return nil
}
