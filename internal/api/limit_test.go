package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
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

// Nine clients ask for unknown hashes at under half of node_rate. All of a slot's denials go on when its block comes.
func TestDenialsThatGoOnTogetherLeaveTheNodesToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(DefaultConfig().Limits)
		client := func(n int) context.Context {
			return context.WithValue(t.Context(), quotaKey{}, limiter.quota(&http.Request{RemoteAddr: fmt.Sprintf("192.0.2.%d:1", n)}))
		}
		var denials sync.WaitGroup
		for n := range 9 * 30 {
			denials.Go(func() {
				ctx, cancel := context.WithTimeout(context.WithValue(client(n%9), patientKey{}, true), lookupTimeout-12*time.Second)
				defer cancel()
				if err := limiter.admitToNodes(ctx); err != nil {
					t.Error("a denial was refused after its wait")
				}
			})
		}
		refused := 0
		for range 100 {
			if time.Sleep(100 * time.Millisecond); limiter.admitToNodes(client(9)) != nil {
				refused++
			}
		}
		if denials.Wait(); refused > 0 {
			t.Errorf("%d of 100 lookups of pending transactions were refused", refused)
		}
	})
}
