package api

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestAFewClientsCannotTakeEveryStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultConfig().Limits
		limiter := newLimiter(limits)
		ctx, hangUp := context.WithCancel(t.Context())
		// greedy is a new client that opens streams until it is refused.
		greedy := func(ctx context.Context) (opened int) {
			for ctx = context.WithValue(ctx, quotaKey{}, new(quota)); limiter.admitStream(ctx) == nil; {
				opened++
			}
			return opened
		}
		var shares []int
		total := 0
		for opened := greedy(ctx); opened > 0; opened = greedy(ctx) {
			shares, total = append(shares, opened), total+opened
		}
		if shares[0] != limits.Streams/8 || len(shares) < limits.Streams/4 || total != limits.Streams {
			t.Errorf("clients in turn took %v of %d places", shares, limits.Streams)
		}

		hangUp()
		synctest.Wait()
		if opened := greedy(t.Context()); opened != shares[0] {
			t.Errorf("after all had hung up, a client got %d places", opened)
		}
	})
}
