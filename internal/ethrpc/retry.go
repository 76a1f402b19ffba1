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
	// quotaWait outlasts a limit on requests a minute.
	quotaWait = 90 * time.Second
)

// retry repeats an attempt with exponential backoff while it fails with a transient error. Without retries, a job of
// many requests would rarely finish against a provider that fails one in twenty. Every request is idempotent.
func retry[T any](ctx context.Context, attempt func() (T, error)) (T, error) {
	for retries := 0; ; retries++ {
		answer, err := attempt()
		if retries == maxRetries || !isTransient(err) {
			return answer, err
		}
		// The jitter keeps requests that were rate limited together from being retried together.
		half := firstRetry << retries / 2
		select {
		case <-ctx.Done():
			return answer, err
		case <-time.After(half + rand.N(half)):
		}
	}
}
