package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// approvalLife is how long a payment that was allowed, and then had to wait, may go without being screened again.
	approvalLife       = time.Minute
	defaultHoldSeconds = 60
	maxMessageRunes    = 500
)

// Screener decides which payments may be sent. After an error they all wait.
type Screener func(context.Context, []payments.Candidate) ([]payments.Decision, error)

// screen is the screening of one queue.
type screen struct {
	Screener
	allowedAt map[int64]time.Time // by Seq, for the payments of the last call
}

// sift returns the payments that may go, in order, and verdicts on the others.
func (s *screen) sift(ctx context.Context, queued []store.Payment) (allowed []store.Payment, verdicts []store.Verdict, _ error) {
	if s.Screener == nil {
		return queued, nil, nil
	}
	var asked []payments.Candidate
	now, allowedAt := time.Now(), make(map[int64]time.Time, len(queued))
	for _, p := range queued {
		if at := s.allowedAt[p.Seq]; p.IsRefill || now.Sub(at) < approvalLife {
			allowedAt[p.Seq] = at
		} else {
			asked = append(asked, candidateOf(p))
		}
	}
	decisions, err := s.ask(ctx, asked)
	if err != nil {
		return nil, nil, fmt.Errorf("screen payments: %w", err)
	}
	for _, p := range queued {
		if _, isAllowed := allowedAt[p.Seq]; isAllowed {
			allowed = append(allowed, p)
			continue
		}
		switch d := decisions[p.ShownID().String()]; d.Action {
		case payments.Allow:
			allowed, allowedAt[p.Seq] = append(allowed, p), now
		case payments.Deny:
			verdicts = append(verdicts, store.Verdict{Seq: p.Seq, Reason: screened("screening_denied", d.Message, "The screening hook denied it.")})
		case payments.Hold:
			until := now.Add(time.Duration(cmp.Or(d.RetryAfter, defaultHoldSeconds)) * time.Second)
			verdicts = append(verdicts, store.Verdict{Seq: p.Seq, Reason: screened("screening_hold", d.Message, "The screening hook holds it."), Until: until})
		default: // SECURITY: only "allow" lets a payment go.
			reason := payments.Reason{Code: forScreening.Code, Message: "The screening hook's answer did not have exactly one of allow, deny or hold for it."}
			verdicts = append(verdicts, store.Verdict{Seq: p.Seq, Reason: reason, Until: now.Add(defaultHoldSeconds * time.Second)})
		}
	}
	s.allowedAt = allowedAt
	return allowed, verdicts, nil
}

// ask returns the decisions by ID. Those that contradict each other count as none.
func (s *screen) ask(ctx context.Context, asked []payments.Candidate) (map[string]payments.Decision, error) {
	byID := make(map[string]payments.Decision, len(asked))
	if len(asked) == 0 {
		return byID, nil
	}
	decisions, err := s.Screener(ctx, asked)
	for _, d := range decisions {
		if earlier, isRepeat := byID[d.ID]; isRepeat && earlier.Action != d.Action {
			d.Action = ""
		}
		byID[d.ID] = d
	}
	return byID, err
}

func screened(code, message, fallback string) payments.Reason {
	return payments.Reason{Code: code, Message: fmt.Sprintf("%.*s", maxMessageRunes, cmp.Or(message, fallback))}
}

func candidateOf(p store.Payment) payments.Candidate {
	r := p.Request
	c := payments.Candidate{
		ID: p.ShownID().String(), IdempotencyKey: p.Key, Created: p.Created, Direction: p.Route.Source().Outbound(), Speed: cmp.Or(r.Speed, payments.Standard),
		Recipient: r.Recipient, Amount: r.Amount, Reference: r.Reference, Metadata: r.Metadata,
	}
	if r.Order != nil {
		c.Customer, c.Recipient, c.Amount = r.Order.From, r.Order.To, r.Order.Amount
	}
	return c
}
