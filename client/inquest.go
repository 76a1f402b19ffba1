package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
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
	err error
}

// keepUnused returns the valid offers whose references are unused, and judges the others.
func (s *Sponsor) keepUnused(ctx context.Context, at *view, offers []*Offer) ([]*Offer, error) {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o *Offer) bool {
		o.Err = CheckOrder(s.client.deployment, o.order.Order)
		return o.Err != nil
	})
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
	var texts, used, unused []*Offer
	for i, o := range doubtful {
		if o.order.found = claims[i]; !o.isUsed() && claims[i].isText() {
			texts = append(texts, o)
		}
	}
	for i, f := range at.lookUpApart(ctx, claimsOfOffers(texts)) { // A text may have been paid in another spelling, or by version 1.
		if texts[i].order.found = f.claim; f.err != nil {
			texts[i].conclude(f)
		}
	}
	for _, o := range offers {
		if o.isUsed() {
			used = append(used, o)
		} else if o.Err == nil {
			unused = append(unused, o)
		}
	}
	s.inquests.judge(ctx, at, used)
	return unused, nil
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
		return finding{alone[0], err}, nil
	})
	return findings
}

// judge concludes the offers whose findings come in time, and has the others wait.
func (q *inquests) judge(ctx context.Context, at *view, offers []*Offer) {
	isConcluded := func(o *Offer) bool {
		f, isFound := q.findings.LoadAndDelete(o.ID)
		if isFound {
			o.conclude(f.(finding))
		}
		return isFound
	}
	if offers = slices.DeleteFunc(offers, isConcluded); len(offers) > 0 && q.isRunning.CompareAndSwap(false, true) {
		holding, end := context.WithTimeout(context.WithoutCancel(ctx), inquestTimeout)
		go func(offers []*Offer, asked []claim) {
			defer end()
			defer q.isRunning.Store(false)
			for i, f := range at.holdInquest(holding, asked) {
				q.findings.Store(offers[i].ID, f)
			}
		}(slices.Clone(offers), claimsOfOffers(offers))
		sleep(holding, inquestPatience)
	}
	for _, o := range slices.DeleteFunc(offers, isConcluded) {
		o.Err, o.Wait = fmt.Errorf("%w, and its payment is being looked for", ErrUsed), 3*recheckEvery
	}
}

func (v *view) holdInquest(ctx context.Context, asked []claim) []finding {
	findings := v.lookUpApart(ctx, asked)
	for i, f := range findings {
		if one := []claim{f.claim}; f.err == nil {
			err := v.markFinal(ctx, one)
			findings[i] = finding{one[0], err}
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
	}
}
