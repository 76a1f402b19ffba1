package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
)

const (
	// inquestPatience is how long the other orders wait for an inquest, and inquestTimeout how long that may take in all.
	inquestPatience = 500 * time.Millisecond
	inquestTimeout  = 2 * time.Minute
)

// inquests find out what the used references of some offers have paid. That takes old logs, which a node may be slow to give or
// may lack, so it goes on beside Judge.
type inquests struct {
	isRunning atomic.Bool
	findings  sync.Map // a finding by the offer's ID, until Judge takes it
}

type finding struct {
	claim
	err      error
	isForged bool // The order names the payment, which its sender did not sign for.
}

// keepUnused returns the offers whose references the ledger would still pay, and judges the others.
func (s *Sponsor) keepUnused(ctx context.Context, at *view, offers []*Offer) ([]*Offer, error) {
	if err := at.readStandings(ctx, s.submissionOf(offers).orders); err != nil {
		return nil, err
	}
	doubtful := slices.DeleteFunc(slices.Clone(offers), func(o *Offer) bool {
		return o.order.standing != nil && o.order.standing.isUnused(o.order.Numbered.Number)
	})
	claims := claimsOfOffers(doubtful)
	if err := at.readStates(ctx, at.head.Hash, claims); err != nil {
		return nil, err
	}
	var texts, used []*Offer
	isSpent := map[*Offer]bool{}
	for i, o := range doubtful {
		if o.order.found = claims[i]; o.isUsed() {
			used, isSpent[o] = append(used, o), true
		} else if claims[i].isText() {
			texts = append(texts, o)
		}
	}
	for i, f := range at.lookUpApart(ctx, claimsOfOffers(texts)) { // A text may have been paid in another spelling, or by version 1.
		if texts[i].order.found = f.claim; f.err != nil {
			texts[i].conclude(f)
		}
	}
	s.inquests.judge(ctx, s.client, at, used)
	return slices.DeleteFunc(slices.Clone(offers), func(o *Offer) bool { return isSpent[o] || o.Err != nil }), nil
}

func claimsOfOffers(offers []*Offer) []claim {
	claims := make([]claim, len(offers))
	for i, o := range offers {
		claims[i] = claimOf(o.order.From, ReferenceOf(o.order.Order))
	}
	return claims
}

// lookUpApart is lookUpBehind in which a claim that cannot be looked up spoils no other.
func (v *view) lookUpApart(ctx context.Context, asked []claim) []finding {
	together, err := v.lookUpBehind(ctx, asked)
	findings := make([]finding, len(asked))
	if err == nil {
		for i := range together {
			findings[i].claim = together[i]
		}
		return findings
	}
	findings, _ = ethrpc.Each(ctx, v.RPC, len(asked), func(ctx context.Context, i int) (finding, error) {
		alone, err := v.lookUpBehind(ctx, asked[i:i+1])
		if err != nil {
			alone = asked[i:]
		}
		return finding{claim: alone[0], err: err}, nil
	})
	return findings
}

// lookUpFinal is lookUpApart that also sets Final.
func (v *view) lookUpFinal(ctx context.Context, asked []claim) []finding {
	findings := v.lookUpApart(ctx, asked)
	for i, f := range findings {
		if one := []claim{f.claim}; f.err == nil && f.isUsed() {
			err := v.markFinal(ctx, one)
			findings[i] = finding{claim: one[0], err: err}
		}
	}
	return findings
}

// judge concludes the offers whose findings come in time, and has the others wait.
func (q *inquests) judge(ctx context.Context, c *Client, at *view, offers []*Offer) {
	isConcluded := func(o *Offer) bool {
		f, isFound := q.findings.LoadAndDelete(o.ID)
		if isFound {
			o.conclude(f.(finding))
		}
		return isFound
	}
	if offers = slices.DeleteFunc(offers, isConcluded); len(offers) > 0 && q.isRunning.CompareAndSwap(false, true) {
		holding, end := context.WithTimeout(context.WithoutCancel(ctx), inquestTimeout)
		go func(offers []*Offer) {
			defer end()
			defer q.isRunning.Store(false)
			for i, f := range c.holdInquest(holding, at, offers) {
				q.findings.Store(offers[i].ID, f)
			}
		}(slices.Clone(offers))
		service.Sleep(holding, inquestPatience)
	}
	for _, o := range slices.DeleteFunc(offers, isConcluded) {
		o.Err, o.Wait = fmt.Errorf("%w, and its payment is being looked for", ErrUsed), 3*recheckEvery
	}
}

// holdInquest reads only those parts of the offers that never change.
func (c *Client) holdInquest(ctx context.Context, at *view, offers []*Offer) []finding {
	findings := at.lookUpFinal(ctx, claimsOfOffers(offers))
	for i, o := range offers {
		f, order := &findings[i], o.order.Authorization
		if one := []claim{f.claim}; f.err == nil && f.Final && f.isCancelledText() {
			f.err = c.settle(ctx, at, one)
			f.claim, f.Final = one[0], true // The order itself can never be paid.
		}
		if f.err != nil {
			continue
		}
		if isPaid := f.Payment.is(order.To, order.Amount, false); isPaid && !o.isProved {
			isGenuine, err := c.isGenuine(ctx, at, order, f.Payment.Tx)
			f.isForged, f.err = !isGenuine, err
		} else if !isPaid && !f.Final { // A busy window never shows since when a number has been behind it.
			final, err := at.finalTime(ctx)
			f.Final, f.err = order.ValidBefore <= final, err
		}
	}
	return findings
}

// conclude judges an offer whose reference is used.
func (o *Offer) conclude(f finding) {
	o.order.found = f.claim
	f.Conflict = f.State == Paid && !o.isPaid()
	switch cause := (&UsedError{[]Use{f.Use}}); {
	case f.err != nil:
		o.Err, o.Wait = fmt.Errorf("%w or may have been, and the nodes do not show how: %w", ErrUsed, f.err), reviewAfter
	case !f.Final:
		o.Err, o.Wait = fmt.Errorf("%w, %w", cause, errNotFinal), 3*recheckEvery
	case !o.isPaid():
		o.Err = cause
	case f.isForged:
		o.Err = fmt.Errorf("%w, and this order does not have its sender's signature", cause)
	}
}
