package chain

import (
	"context"
	"math/rand/v2"
	"time"
)

// Six retries span three to six seconds, which outlasts a provider's limit on requests a second.
const (
	maxRetries = 6
	firstRetry = 100 * time.Millisecond
)

// persist repeats an attempt for as long as it fails in a way that passes. Without it, work of many requests would
// hardly ever get through a provider that fails one in twenty. Every request is safe to repeat.
func persist[T any](ctx context.Context, attempt func() (T, error)) (T, error) {
	for retry := 0; ; retry++ {
		answer, err := attempt()
		if retry == maxRetries || !isPassing(err) {
			return answer, err
		}
		// Requests that were refused together must not come back together.
		half := firstRetry << retry / 2
		select {
		case <-ctx.Done():
			return answer, err
		case <-time.After(half + rand.N(half)):
		}
	}
}
