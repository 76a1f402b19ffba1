package dispatch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// approvalLife is how long a payment that was allowed, and then had to wait, may go without being screened again.
	approvalLife    = time.Minute
	hookConnections = 16
	// askFor is how long a round starts new requests. What it has learned is then used before the next one.
	askFor = time.Second
)

var forDeadline = payments.Reason{Code: payment.OrderExpired, Message: "Its valid_before has passed, so the sender must authorize the order again."}

// Screener makes one request to the company's hook.
type Screener func(context.Context, []payments.Candidate) ([]payments.Decision, error)

// approvals has the time at which each of a queue's payments was allowed, by Seq. Storing them would cost every payment a commit.
type approvals map[int64]time.Time

// screen is the screening of one queue. It asks the hook in rounds, beside the goroutine that seals.
type screen struct {
	Screener
	approvals approvals
	running   chan round // or nil
}

// round is what some requests to the hook have brought.
type round struct {
	allowed []int64
	others  []store.Report
	failed  [][]store.Payment // the requests that a working hook has failed
	err     error             // of a request that failed
	isDown  bool              // The hook answers nothing, so that request's payments have no report.
}

// sift returns the payments that may go, in order, those that the hook must be asked about, and those whose last request failed.
func (s *screen) sift(queued []store.Payment) (allowed, unasked, suspects []store.Payment) {
	if s.Screener == nil {
		return queued, nil, nil
	}
	now := time.Now()
	for _, p := range queued {
		if p.Deferral.Code == payment.Allowed {
			s.approvals[p.Seq] = now
		}
		switch isApproved := p.IsRefill || now.Sub(s.approvals[p.Seq]) < approvalLife; {
		case payment.IsWithheld(p.Deferral): // Its carrier only looks for its end.
			allowed = append(allowed, p)
		case !isApproved && p.Request.Order != nil && now.Unix() >= int64(p.Request.Order.ValidBefore): // SECURITY: a ledger's clock may be behind, so it is withheld too.
			if p.IsUnscreened = true; !payment.IsRefused(p.Deferral) {
				p.Deferral = forDeadline
			}
			allowed = append(allowed, p)
		case !isApproved && p.Deferral == forScreening:
			suspects = append(suspects, p)
		case !isApproved:
			unasked = append(unasked, p)
		case len(unasked) == 0:
			allowed = append(allowed, p)
		}
	}
	return allowed, unasked, suspects
}

// collect takes in the round that has ended, if there is one. It reports whether one is still running.
func (s *screen) collect() (ended round, isRunning bool) {
	select {
	case ended = <-s.running:
	default:
		return round{}, s.running != nil
	}
	now := time.Now()
	maps.DeleteFunc(s.approvals, func(_ int64, at time.Time) bool { return now.Sub(at) >= approvalLife })
	for _, seq := range ended.allowed {
		s.approvals[seq] = now
	}
	s.running = nil
	return ended, false
}

// forget drops the approvals of the payments that a plan has sealed.
func (s *screen) forget(plan Plan) {
	for _, b := range plan.Batches {
		for i := range b.Members {
			delete(s.approvals, b.Members[i].Seq)
		}
	}
}

// round asks about the first of some lists of payments, as many as it has time for. It may be called from any goroutine.
func (ask Screener) round(ctx context.Context, route string, lists [][]store.Payment) (all round) {
	var mu sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(hookConnections)
	end := time.Now().Add(askFor)
	for i, list := range lists {
		requests.Go(func() error {
			if i >= hookConnections && time.Now().After(end) {
				return nil
			}
			decisions, err := ask(ctx, candidatesOf(route, list))
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				all.failed = append(all.failed, list)
			} else {
				all.note(list, decisions)
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		all.err = fmt.Errorf("screen payments: %w", err)
		if _, err := ask(ctx, []payments.Candidate{}); err != nil {
			all.isDown, all.failed = true, nil
		}
	}
	return all
}

// note takes in one answer. Decisions that contradict each other count as none.
func (r *round) note(asked []store.Payment, decisions []payments.Decision) {
	byID := make(map[string]payments.Decision, len(asked))
	for _, d := range decisions {
		if earlier, isRepeat := byID[d.ID]; isRepeat && earlier.Action != d.Action {
			d.Action = ""
		}
		byID[d.ID] = d
	}
	now := time.Now()
	for _, p := range asked {
		switch d := byID[p.ShownID().String()]; d.Action {
		case payments.Allow:
			r.allowed = append(r.allowed, p.Seq)
		case payments.Deny, payments.Hold:
			r.others = append(r.others, store.Report{Seq: p.Seq, Event: p.Screened(d, now)})
		default:
			r.others = append(r.others, store.Report{Seq: p.Seq, Event: p.Screened(payments.Decision{}, now)})
		}
	}
}

// splitBySize keeps each request small enough for a web framework's default limit.
func splitBySize(route string, queued []store.Payment) (parts [][]store.Payment) {
	room := 0
	for _, p := range queued {
		text, _ := json.Marshal(candidateOf(route, p)) // A candidate always encodes.
		if len(text) >= room {
			parts, room = append(parts, nil), webhook.DefaultMaxBodyBytes-len(`{"payments":[]}`)
		}
		parts[len(parts)-1], room = append(parts[len(parts)-1], p), room-len(text)-1
	}
	return parts
}

func candidatesOf(route string, queued []store.Payment) []payments.Candidate {
	candidates := make([]payments.Candidate, len(queued))
	for i, p := range queued {
		candidates[i] = candidateOf(route, p)
	}
	return candidates
}

func candidateOf(route string, p store.Payment) payments.Candidate {
	r := p.Request
	c := payments.Candidate{
		ID: p.ShownID().String(), IdempotencyKey: p.Key, Account: p.Account, Route: route, Created: p.Created,
		Direction: p.Queue.Direction(), Speed: cmp.Or(r.Speed, payments.Standard),
		Recipient: r.Recipient, Onward: r.Onward, Amount: r.Amount, Reference: r.Reference, Metadata: r.Metadata,
	}
	if r.Order != nil {
		c.Customer, c.Recipient, c.Amount = r.Order.From, r.Order.To, r.Order.Amount
		c.Onward, c.RefundTo = r.Order.Onward, r.Order.RefundTo
	}
	return c
}
