package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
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

// Each of the others asks as often as it may, for what needs a node.
func TestAFewClientsCannotTakeAllOfTheNodes(t *testing.T) {
	for _, others := range []int{1, 2, 20} {
		synctest.Test(t, func(t *testing.T) {
			limits := DefaultConfig().Limits
			limiter := newLimiter(limits)
			client := func(ctx context.Context, n int) context.Context {
				return context.WithValue(ctx, quotaKey{}, limiter.quota(&http.Request{RemoteAddr: fmt.Sprintf("192.0.2.%d:1", n)}))
			}
			ctx, stop := context.WithCancel(t.Context())
			var flood sync.WaitGroup
			var admitted atomic.Int64
			for n := range others {
				flood.Go(func() {
					ctx := client(ctx, n)
					for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
						if limiter.admitToNodes(ctx, 1, 0) {
							admitted.Add(1)
						}
					}
				})
			}
			const seconds = 60
			refused := 0
			for range 2 * seconds {
				if time.Sleep(501 * time.Millisecond); !limiter.admitToNodes(client(ctx, 99), 1, 0) {
					refused++
				}
			}
			stop()
			flood.Wait()
			if total := int(admitted.Load()) + 2*seconds - refused; refused > 0 || total < seconds*limits.NodeRate/2 || total > (seconds+3)*limits.NodeRate {
				t.Errorf("beside %d clients, %d of %d lookups were refused, and the nodes got %d in all", others, refused, 2*seconds, total)
			}
		})
	}
}
