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

// Each of the others asks as often as it may, for what needs a node at once or after a block.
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
					if n%3 == 2 {
						ctx = context.WithValue(ctx, patientKey{}, true)
					}
					for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
						if limiter.admitToNodes(ctx) == nil {
							admitted.Add(1)
						}
					}
				})
			}
			const seconds = 60
			refused := 0
			for range 2 * seconds {
				if time.Sleep(501 * time.Millisecond); limiter.admitToNodes(client(ctx, 99)) != nil {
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

// Ten clients have asked for unknown hashes at under node_rate for a slot, and another for one. Then the block comes.
func TestAFewClientsCannotTakeEveryDenial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(DefaultConfig().Limits)
		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), patientKey{}, true), lookupTimeout-12*time.Second)
		defer cancel()
		deny := func(n int) error {
			return limiter.admitToNodes(context.WithValue(ctx, quotaKey{}, limiter.quota(&http.Request{RemoteAddr: fmt.Sprintf("192.0.2.%d:1", n)})))
		}
		var others sync.WaitGroup
		for n := range 10 * 45 {
			others.Go(func() { _ = deny(n % 10) })
		}
		synctest.Wait()
		if err := deny(99); err != nil {
			t.Error(err)
		}
		others.Wait()
	})
}

// Each of the others asks as often as it may for unknown hashes, whose denials go on at each block, or for what needs a node at once.
func TestAModestClientGetsItsDenialsInAFlood(t *testing.T) {
	const slot = 12 * time.Second
	for _, c := range []struct{ others, deniers int }{{2, 2}, {6, 3}} {
		synctest.Test(t, func(t *testing.T) {
			limiter, start := newLimiter(DefaultConfig().Limits), time.Now()
			client := func(n int) context.Context {
				return context.WithValue(t.Context(), quotaKey{}, limiter.quota(&http.Request{RemoteAddr: fmt.Sprintf("192.0.2.%d:1", n)}))
			}
			deny := func(ctx context.Context, delay time.Duration) error {
				ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
				defer cancel()
				if err := limiter.admitToNodes(ctx); err != nil {
					return err
				}
				release, err := limiter.admitWait(ctx)
				if err != nil {
					return err
				}
				time.Sleep(slot - time.Since(start)%slot + delay)
				release()
				return limiter.admitToNodes(context.WithValue(ctx, patientKey{}, true))
			}
			var all sync.WaitGroup
			for n := range c.others {
				all.Go(func() {
					for ctx := client(n); time.Since(start) < 6*slot; time.Sleep(time.Duration(11+n) * time.Millisecond) {
						if n < c.deniers {
							all.Go(func() { _ = deny(ctx, 0) })
						} else {
							_ = limiter.admitToNodes(ctx)
						}
					}
				})
			}
			var refused atomic.Int64
			for range 40 {
				time.Sleep(1501 * time.Millisecond)
				all.Go(func() {
					if deny(client(99), time.Millisecond) != nil {
						refused.Add(1)
					}
				})
			}
			if all.Wait(); refused.Load() > 0 {
				t.Errorf("beside %+v, %d of 40 denials were refused", c, refused.Load())
			}
		})
	}
}
