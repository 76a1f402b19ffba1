package ethrpc

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
)

// A signer's start makes a round of 128 requests, and a command fails if any one of its requests does.
func TestParallelRequestsWaitForARateLimit(t *testing.T) {
	for _, perSecond := range []int{0, 5, 10, 25} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			nodes, start, served := Dial(AnyChain, "http://provider"), time.Now(), map[int64]int{}
			request := func() (int, error) {
				time.Sleep(50 * time.Millisecond)
				mu.Lock()
				defer mu.Unlock()
				if served[time.Now().Unix()]++; served[time.Now().Unix()] > perSecond {
					return 0, rpc.HTTPError{StatusCode: http.StatusTooManyRequests}
				}
				return 1, nil
			}
			count, limit := 128, time.Minute
			if perSecond == 0 { // A provider whose quota is spent must not hold a step for long.
				count, limit = MaxParallel, 7*time.Second
			}
			_, err := Each(t.Context(), nodes, count, func(ctx context.Context, _ int) (int, error) { return persist(ctx, nodes, request) })
			if took := time.Since(start); (err == nil) != (perSecond > 0) || took > limit {
				t.Errorf("at %d requests a second, the round took %s and gave %v", perSecond, took, err)
			}
			t.Logf("%d requests a second: %s", perSecond, time.Since(start))
		})
	}
}

func TestACommandWaitsOutALimitOfAMinute(t *testing.T) {
	for lasts, passes := range map[time.Duration]bool{time.Minute: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			node := Dial(AnyChain, "http://provider")
			var err error
			for range 3 { // A command may ask again.
				_, err = persist(Patient(t.Context()), node, func() (int, error) {
					if time.Since(start) < lasts {
						return 0, rpc.HTTPError{StatusCode: http.StatusTooManyRequests}
					}
					return 1, nil
				})
			}
			if took := time.Since(start); (err == nil) != passes || took > 80*time.Second {
				t.Errorf("a limit of %s took %s, and gave %v", lasts, took, err)
			}
		})
	}
}
