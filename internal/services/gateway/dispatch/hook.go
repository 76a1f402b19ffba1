package dispatch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/webhook"
)

const (
	hookTimeout = 5 * time.Second
	// leastPatience is how long any request may take before it counts as hanging.
	leastPatience = 1200 * time.Millisecond
)

// NewHook returns a Screener that posts signed requests to a URL.
func NewHook(url, secretFile string) (Screener, error) {
	receiver, err := webhook.NewReceiver(url, secretFile)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
		return askHook(ctx, receiver, candidates)
	}, nil
}

func askHook(ctx context.Context, receiver *webhook.Receiver, candidates []payments.Candidate) ([]payments.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	body, _ := json.Marshal(payments.Screening{Payments: candidates})
	answer, err := receiver.Ask(ctx, body, time.Now())
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	var fields struct{ Decisions json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(answer, webhook.MostBodyBytes)).Decode(&fields); err != nil {
		return nil, fmt.Errorf("read the hook's answer: %w", err)
	}
	var items []json.RawMessage
	if json.Unmarshal(fields.Decisions, &items) != nil {
		return nil, errors.New(`the hook's answer has no list of "decisions"`)
	}
	decisions := make([]payments.Decision, len(items))
	for i, item := range items {
		if json.Unmarshal(item, &decisions[i]) != nil {
			decisions[i].Action = ""
		}
	}
	return decisions, nil
}

// watchedHook remembers a hook's last answer, to tell payments on which the hook hangs from a hook that is down or swamped.
type watchedHook struct {
	screener Screener
	last     atomic.Pointer[answer]
}

type answer struct {
	sample payments.Candidate
	took   time.Duration
}

// ask is a Screener.
func (h *watchedHook) ask(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
	began := time.Now()
	decisions, err := h.screener(ctx, candidates)
	if err == nil && len(candidates) > 0 {
		h.last.Store(&answer{candidates[0], time.Since(began)})
	}
	return decisions, err
}

// patience is how long a request may take before it counts as hanging.
func (h *watchedHook) patience() time.Duration {
	if last := h.last.Load(); last != nil {
		return max(leastPatience, 2*last.took)
	}
	return leastPatience
}

// hasRoom asks again about the payment that the hook last answered, if there is one, and ignores the decision.
// An empty list would not do, since a hook that hangs on every payment may still answer that.
func (h *watchedHook) hasRoom(ctx context.Context) (hasRoom, isKnown bool) {
	last, began := h.last.Load(), time.Now()
	if last == nil {
		return false, false
	}
	_, err := h.screener(ctx, []payments.Candidate{last.sample})
	return ctx.Err() == nil && (err == nil || time.Since(began) < leastPatience), true // It may refuse a payment that has been sent.
}
