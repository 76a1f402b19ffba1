package dispatch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// approvalLife is how long a payment that was allowed, and then had to wait, may go without being screened again.
	approvalLife       = time.Minute
	defaultHoldSeconds = 60
	maxMessageRunes    = 500
	hookConnections    = 16
	// askFor is how long a round starts new requests. What it has learned is then used before the next one.
	askFor = time.Second
)

var forDeadline = payments.Reason{Code: store.OrderExpired, Message: "Its valid_before has passed, so the sender must authorize the order again."}

// Screener makes one request to the company's hook.
type Screener func(context.Context, []payments.Candidate) ([]payments.Decision, error)

// approvals has the time at which each of a queue's payments was allowed, by Seq.
type approvals map[int64]time.Time

// screen is the screening of one queue. It asks the hook in rounds, beside the goroutine that seals.
type screen struct {
	Screener
	approvals approvals
	verdicts  map[int64]store.Verdict // that are yet to be stored, by Seq
	running   chan round              // or nil
}

// round is what some requests to the hook have brought.
type round struct {
	allowed  []int64
	verdicts []store.Verdict
	sample   *payments.Candidate // one of those that are allowed, or nil
	suspects []store.Payment     // of the requests that a working hook has failed
	err      error               // of a request that failed
	isDown   bool                // The hook answers nothing, so that request's payments have no verdict.
}

// sift returns the payments that may go, in order, the verdicts on those that may not, and those that the hook must be asked about,
// together or alone.
func (s *screen) sift(queued []store.Payment) (allowed []store.Payment, verdicts []store.Verdict, unasked, alone []store.Payment) {
	if s.Screener == nil {
		return queued, nil, nil, nil
	}
	now := time.Now()
	for _, p := range queued {
		isApproved := p.IsRefill || now.Sub(s.approvals[p.Seq]) < approvalLife
		switch verdict, isDecided := s.verdicts[p.Seq]; {
		case store.IsWithheld(p.Deferral): // Its carrier only looks for its end.
			allowed = append(allowed, p)
		case isDecided:
			verdicts = append(verdicts, verdict)
		case !isApproved && p.Request.Order != nil && !now.Before(deadlineOf(&p)): // SECURITY: a ledger's clock may be behind, so it is withheld too.
			if p.IsUnscreened = true; !store.IsRefused(p.Deferral) {
				p.Deferral = forDeadline
			}
			allowed = append(allowed, p)
		case !isApproved && isSuspect(&p):
			alone, verdicts = append(alone, p), append(verdicts, putOff(&p))
		case !isApproved:
			unasked = append(unasked, p)
		case len(unasked) == 0:
			allowed = append(allowed, p)
		}
	}
	return allowed, verdicts, unasked, alone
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
	s.keep(ended)
	s.running = nil
	return ended, false
}

// keep holds a round's decisions until they are used.
func (s *screen) keep(ended round) {
	now := time.Now()
	for _, seq := range ended.allowed {
		s.approvals[seq] = now
		delete(s.verdicts, seq)
	}
	for _, v := range ended.verdicts {
		s.verdicts[v.Seq] = v
		delete(s.approvals, v.Seq)
	}
}

// forget drops what it knows of the payments that a stored plan has dealt with. One that is deferred keeps its approval.
func (s *screen) forget(plan Plan) {
	for _, v := range plan.Verdicts {
		delete(s.verdicts, v.Seq)
	}
	for _, b := range plan.Batches {
		for i := range b.Members {
			delete(s.approvals, b.Members[i].Seq)
		}
	}
}

// round asks about the first of some payments, as many as it has time for. It may be called from any goroutine.
func (ask Screener) round(ctx context.Context, unasked []store.Payment) (all round) {
	var mu sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(hookConnections)
	isDown := sync.OnceValue(func() bool { _, err := ask(ctx, []payments.Candidate{}); return err != nil })
	parts := splitBySize(unasked)
	end := time.Now().Add(askFor)
	for i, part := range parts {
		requests.Go(func() error {
			if i >= hookConnections && time.Now().After(end) {
				return nil
			}
			decisions, err := ask(ctx, candidatesOf(part))
			isOutage := err != nil && isDown()
			mu.Lock()
			defer mu.Unlock()
			switch {
			case isOutage:
				all.isDown = true
			case err != nil:
				all.suspect(part)
			default:
				all.note(part, decisions)
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		all.err = fmt.Errorf("screen payments: %w", err)
	}
	return all
}

// suspect defers the payments of a request that a working hook has failed.
func (r *round) suspect(asked []store.Payment) {
	for _, p := range asked {
		r.suspects, r.verdicts = append(r.suspects, p), append(r.verdicts, putOff(&p))
	}
}

// putOff defers a suspect until it is to be offered again. An answer recalls it sooner.
func putOff(p *store.Payment) store.Verdict {
	const least, most = 2 * time.Second, 30 * time.Second
	wait := rand.N(min(max(time.Since(p.Created), least), most)) //nolint:gosec // It need not be secret.
	return store.Verdict{Seq: p.Seq, Reason: forScreening, Until: time.Now().Add(wait)}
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
		verdict := store.Verdict{Seq: p.Seq}
		switch d := byID[p.ShownID().String()]; d.Action {
		case payments.Allow:
			r.allowed = append(r.allowed, p.Seq)
			if r.sample == nil {
				r.sample = new(candidateOf(p))
			}
			continue
		case payments.Deny:
			if verdict.Reason = screened(store.Denied, d.Message, "The screening hook denied it."); p.Request.Order != nil {
				verdict.Until = now
			}
		case payments.Hold:
			verdict.Reason = screened("screening_hold", d.Message, "The screening hook holds it.")
			verdict.Until = now.Add(time.Duration(cmp.Or(d.RetryAfter, defaultHoldSeconds)) * time.Second)
		default: // SECURITY: only "allow" lets a payment go.
			verdict.Reason = payments.Reason{Code: forScreening.Code, Message: "The screening hook's answer did not have exactly one of allow, deny or hold for it."}
			verdict.Until = now.Add(defaultHoldSeconds * time.Second)
		}
		if p.Request.Order != nil && verdict.Until.After(deadlineOf(&p)) {
			verdict.Until = deadlineOf(&p)
		}
		r.verdicts = append(r.verdicts, verdict)
	}
}

func deadlineOf(order *store.Payment) time.Time {
	return time.Unix(int64(order.Request.Order.ValidBefore), 0)
}

// splitBySize keeps each request small enough for a web framework's default limit.
func splitBySize(queued []store.Payment) (parts [][]store.Payment) {
	room := 0
	for _, p := range queued {
		text, _ := json.Marshal(candidateOf(p)) // A candidate always encodes.
		if len(text) >= room {
			parts, room = append(parts, nil), webhook.DefaultMaxBodyBytes-len(`{"payments":[]}`)
		}
		parts[len(parts)-1], room = append(parts[len(parts)-1], p), room-len(text)-1
	}
	return parts
}

func candidatesOf(queued []store.Payment) []payments.Candidate {
	candidates := make([]payments.Candidate, len(queued))
	for i, p := range queued {
		candidates[i] = candidateOf(p)
	}
	return candidates
}

func screened(code, message, fallback string) payments.Reason {
	return payments.Reason{Code: code, Message: fmt.Sprintf("%.*s", maxMessageRunes, cmp.Or(message, fallback))}
}

func candidateOf(p store.Payment) payments.Candidate {
	r := p.Request
	c := payments.Candidate{
		ID: p.ShownID().String(), IdempotencyKey: p.Key, Created: p.Created, Direction: p.Queue.Source().Outbound(), Speed: cmp.Or(r.Speed, payments.Standard),
		Recipient: r.Recipient, Amount: r.Amount, Reference: r.Reference, Metadata: r.Metadata,
	}
	if r.Order != nil {
		c.Customer, c.Recipient, c.Amount = r.Order.From, r.Order.To, r.Order.Amount
	}
	return c
}
