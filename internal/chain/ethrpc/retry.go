package ethrpc

import (
	"context"
	"math/rand/v2"
	"time"
)

// Six retries span three to six seconds, which outlasts a provider's limit on requests a second.
const (
	maxRetries = 6
	firstRetry = 100 * time.Millisecond
	// maxSeries bounds the wait for a rate limit to about a minute.
	maxSeries = 12
)

// retry repeats an attempt with exponential backoff while it fails with a transient error. Without retries, a job of
// many requests would rarely finish against a provider that fails one in twenty. Every request is idempotent.
func retry[T any](ctx context.Context, n *Node, attempt func() (T, error)) (T, error) {
	for retries := 0; ; retries++ {
		answer, err := attempt()
		mayRetry := IsTransient(err) && retries < maxRetries
		if err == nil {
			n.busySince.Store(nil)
		} else if isPatient(ctx) && IsTransient(err) && isRateLimit(err) {
			mayRetry = n.busyFor() < commandPatience
		}
		if !mayRetry {
			return answer, err
		}
		// The jitter keeps requests that were rate limited together from being retried together.
		half := firstRetry << min(retries, maxRetries-1) / 2
		select {
		case <-ctx.Done():
			return answer, err
		case <-time.After(half + rand.N(half)):
		}
	}
}

// persist is retry for one of many parallel requests. They compete for a provider's rate limit, so one of them can lose every
// retry while the provider works well, or spend its only turn on a passing failure. It therefore starts again if it has met the limit,
// and others have been answered meanwhile.
func persist[T any](ctx context.Context, n *Node, attempt func() (T, error)) (T, error) {
	for series := 1; ; series++ {
		before, wasLimited := n.answered.Load(), false
		answer, err := retry(ctx, n, func() (T, error) {
			answer, err := attempt()
			wasLimited = wasLimited || isRateLimit(err)
			return answer, err
		})
		if err == nil {
			n.answered.Add(1)
		}
		lostItsTurns := isRateLimit(err) || wasLimited && IsTransient(err)
		if !lostItsTurns || ctx.Err() != nil || n.answered.Load() == before || series == maxSeries {
			return answer, err
		}
	}
}

// pause is service.Sleep, which this package may not import.
func pause(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
