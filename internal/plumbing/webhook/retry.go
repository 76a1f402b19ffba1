package webhook

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

const (
	firstBackoff = 250 * time.Millisecond
	maxBackoff   = time.Minute
)

// Retrier repeats what fails. It is safe for concurrent use.
type Retrier struct {
	Log *slog.Logger
	// MaxRetryAfter is the longest wait that a receiver can ask for.
	MaxRetryAfter time.Duration
	// Failures counts the failed attempts of the calls that have not yet succeeded.
	Failures atomic.Int64
}

// Retry calls try with exponential backoff until it succeeds. It returns false if ctx ends first.
func (r *Retrier) Retry(ctx context.Context, try func() error) bool {
	var failures int64
	defer func() { r.Failures.Add(-failures) }()
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		failures++
		r.Log.Warn("a webhook failed; will retry", "failures", r.Failures.Add(1), "error", err)
		refused, _ := errors.AsType[refusal](err)
		if !service.Sleep(ctx, max(backoff, min(refused.retryAfter, r.MaxRetryAfter))) {
			return false
		}
	}
}
