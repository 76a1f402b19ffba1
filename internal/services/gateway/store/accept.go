package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// Spending is what an API key has had accepted in one day, in UTC. A payment counts even if it later fails or is cancelled.
type Spending struct {
	Amount protocol.Amount `json:",omitzero"` // from the treasury
	Gas    uint64          `json:",omitzero"` // for customers' orders
}

// Submission asks for a payment. Accept sets its Seq, ID and Created.
type Submission struct {
	Payment
	// Gas is what sponsoring its order is expected to cost.
	Gas uint64
	// Daily limits its Caller. A field that is zero sets no limit.
	Daily Spending
	// Refusal, if set, is the answer unless the key is known. It is for what must not refuse a retry, such as a full queue.
	Refusal error
}

// Acceptance is the answer to a Submission.
type Acceptance struct {
	Payment  payments.Payment
	IsRepeat bool
	// Err is ErrConflict, ErrReferenceInUse, ErrLimit or the submission's Refusal. Nothing has been stored for it.
	Err error
}

// candidate is a submission, with all that can be worked out before the lock is taken.
type candidate struct {
	Submission
	claim  claim
	body   []byte
	answer Acceptance
}

// Accept returns once the payments are on disk. Concurrent calls share a commit. After an error, any of them may have been stored.
func (s *Store) Accept(ctx context.Context, submissions []Submission) ([]Acceptance, error) {
	call := &arrival{done: make(chan error, 1), candidates: mapped(submissions, func(one Submission) *candidate {
		one.ID, one.HasOwnID = IDOf(one.Key), true
		return &candidate{Submission: one, claim: s.claimOf(one.Payment), body: encode(paymentFormat, &one.Payment)}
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

func (t *session) accept(candidates []*candidate, earlier []Payment) error {
	if err := t.state.checkFresh(); err != nil {
		return err
	}
	known, holders, err := t.sortEarlier(earlier, candidates)
	if err != nil {
		return err
	}
	made, err := lookalikes(t, candidates...)
	if err != nil {
		return err
	}
	var rows []row
	for _, c := range candidates {
		t.recognise(c, made)
		earlier, isKnown := known[c.ID]
		holder, isHeld := holders[c.claim]
		switch {
		case isKnown && isSame(earlier, c.Payment):
			c.Payment, c.answer.IsRepeat = earlier, true
		case isKnown:
			c.answer.Err = ErrConflict
		case c.Refusal != nil:
			c.answer.Err = c.Refusal
		case isHeld && c.claim != claim{}:
			c.answer.Err = fmt.Errorf("%w: %v", ErrReferenceInUse, holder)
		default:
			if c.answer.Err = t.spend(c.Submission); c.answer.Err == nil {
				rows = append(rows, t.enqueue(c))
				known[c.ID], holders[c.claim] = c.Payment, c.ShownID()
			}
		}
	}
	t.insert("gateway_payments", rows, "")
	return nil
}

// queueEarlier asks for the payments that may have the candidates' keys or claims, and for the page that new ones will join.
func (t *session) queueEarlier(earlier *[]Payment, candidates []*candidate) {
	var ids, claims []int64
	for _, c := range candidates {
		if ids = append(ids, short(c.ID[:])); c.claim != (claim{}) {
			claims = append(claims, c.claim.short())
		}
	}
	*earlier = nil
	t.queuePayments(earlier, "id = ANY($1)", ids)
	t.queuePayments(earlier, "claim = ANY($1) AND claim <> 0", claims)
	t.queuePages(new([]*page), "number >= 0 ORDER BY number DESC LIMIT 1")
}

// sortEarlier returns the payments that have the candidates' keys, and those that hold the claims of the other candidates.
func (t *session) sortEarlier(earlier []Payment, candidates []*candidate) (map[ID]Payment, map[claim]ID, error) {
	known, isWanted, holders := make(map[ID]Payment, len(candidates)), map[claim]bool{}, map[claim]ID{}
	for _, p := range earlier {
		known[p.ID] = p
	}
	for _, c := range candidates {
		if _, isKnown := known[c.ID]; !isKnown && c.claim != (claim{}) {
			isWanted[c.claim] = true
		}
	}
	rivals := slices.DeleteFunc(earlier, func(p Payment) bool { return !isWanted[t.store.claimOf(p)] })
	err := t.loadSlots(seqsOf(rivals)...)
	for _, p := range rivals {
		if !t.slot(p.Seq).stage.isUnpaid() {
			holders[t.store.claimOf(p)] = p.ShownID()
		}
	}
	return known, holders, err
}

func (t *session) enqueue(c *candidate) row {
	created := max(t.now, t.state.Newest.Created+1) // Times thus rise with Seqs.
	c.Seq, c.Created = t.state.Newest.Seq+1, timeOf(created)
	t.state.Newest = mark{c.Seq, created}
	t.setSlot(c.Seq, slot{stage: queued, route: c.Route, isRefill: c.IsRefill, amount: c.amount()})
	c.answer.Payment = t.store.present(c.Payment, c.claim.ref, payments.Progress{Status: payments.Queued, Reason: t.state.Routes[c.Route].Waiting})
	return row{[]int64{c.Seq, short(c.ID[:]), c.claim.short(), shortOfText(c.Request.Reference), created}, c.body}
}

func isSame(a, b Payment) bool {
	return a.Route == b.Route && a.IsRefill == b.IsRefill && bytes.Equal(a.canonical(), b.canonical())
}

// canonical is a request as parsed values, with the defaults that it may leave out.
func (p Payment) canonical() []byte {
	p.Request.Direction = cmp.Or(p.Request.Direction, p.Route.direction())
	p.Request.Speed = cmp.Or(p.Request.Speed, payments.Standard)
	return encode(requestFormat, &p.Request)
}

// spend counts a submission against its caller's limits, unless it would pass one.
func (t *session) spend(s Submission) error {
	if today := t.now / (24 * time.Hour).Microseconds(); today > t.state.Day {
		t.state.Day, t.state.Spent = today, nil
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
