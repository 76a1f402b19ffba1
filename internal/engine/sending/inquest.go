package sending

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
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

// keepUnused returns the offers whose references the ledger would still pay, and judges the others.
func (s *Sponsor) keepUnused(ctx context.Context, at *reading.View, offers []*Offer) ([]*Offer, error) {
	if err := readStandings(ctx, at, s.submissionOf(offers).orders); err != nil {
		return nil, err
	}
	doubtful := slices.DeleteFunc(slices.Clone(offers), func(o *Offer) bool {
		return o.order.standing != nil && o.order.standing.isUnused(o.order.Numbered.Number)
	})
	claims := claimsOfOffers(doubtful)
	if err := at.ReadStates(ctx, at.Head.Hash, claims); err != nil {
		return nil, err
	}
	var texts, used []*Offer
	isSpent := map[*Offer]bool{}
	for i, o := range doubtful {
		if o.order.found = claims[i]; o.isUsed() {
			used, isSpent[o] = append(used, o), true
		} else if claims[i].IsText() {
			texts = append(texts, o)
		}
	}
	for i, f := range at.LookUpApart(ctx, claimsOfOffers(texts)) { // A text may have been paid in another spelling, or by version 1.
		if texts[i].order.found = f.Claim; f.Err != nil {
			texts[i].conclude(f)
		}
	}
	s.inquests.judge(ctx, s.client, at, used)
	return slices.DeleteFunc(slices.Clone(offers), func(o *Offer) bool { return isSpent[o] || o.Err != nil }), nil
}

func claimsOfOffers(offers []*Offer) []reading.Claim {
	claims := make([]reading.Claim, len(offers))
	for i, o := range offers {
		claims[i] = reading.ClaimOf(o.order.From, ReferenceOf(o.order.Order))
	}
	return claims
}

// judge concludes the offers whose findings come in time, and has the others wait.
func (q *inquests) judge(ctx context.Context, c *Client, at *reading.View, offers []*Offer) {
	isConcluded := func(o *Offer) bool {
		f, isFound := q.findings.LoadAndDelete(o.ID)
		if isFound {
			o.conclude(f.(reading.Finding))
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
		o.Err, o.Wait = fmt.Errorf("%w, and its payment is being looked for", reading.ErrUsed), 3*reading.RecheckEvery
	}
}

// holdInquest reads only those parts of the offers that never change.
func (c *Client) holdInquest(ctx context.Context, at *reading.View, offers []*Offer) []reading.Finding {
	findings := at.LookUpFinal(ctx, claimsOfOffers(offers))
	for i, o := range offers {
		f, order := &findings[i], o.order.Authorization
		if one := []reading.Claim{f.Claim}; f.Err == nil && f.Final && f.IsCancelledText() {
			f.Err = c.Settle(ctx, at, one)
			f.Claim, f.Final = one[0], true // The order itself can never be paid.
		}
		if f.Err != nil {
			continue
		}
		if isPaid := order.isPaidBy(f.Payment); isPaid && !o.isProved {
			isGenuine, err := c.isGenuine(ctx, at, order, f.Payment.Tx)
			f.IsForged, f.Err = !isGenuine, err
		} else if !isPaid && !f.Final { // A busy window never shows since when a number has been behind it.
			final, err := at.FinalTime(ctx)
			f.Final, f.Err = order.ValidBefore <= final, err
		}
	}
	return findings
}

// conclude judges an offer whose reference is used.
func (o *Offer) conclude(f reading.Finding) {
	o.order.found = f.Claim
	f.Conflict = f.State == reading.Paid && !o.isPaid()
	switch cause := (&reading.UsedError{Uses: []reading.Use{f.Use}}); {
	case f.Err != nil:
		o.Err, o.Wait = fmt.Errorf("%w or may have been, and the nodes do not show how: %w", reading.ErrUsed, f.Err), following.ReviewAfter
	case !f.Final:
		o.Err, o.Wait = fmt.Errorf("%w, %w", cause, reading.ErrNotFinal), 3*reading.RecheckEvery
	case !o.isPaid():
		o.Err = cause
	case f.IsForged:
		o.Err = fmt.Errorf("%w, and this order does not have its sender's signature", cause)
	}
}
