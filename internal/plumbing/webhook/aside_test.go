package webhook

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// keepingQueue is a queue that can keep requests aside.
type keepingQueue struct {
	queue
	aside []byte
}

func (q *keepingQueue) Next(ctx context.Context, most int) (Round, error) {
	round, err := q.queue.Next(ctx, most)
	round.Aside, round.DoneExcept = q.aside, func(ctx context.Context, aside []byte) error {
		q.aside = aside
		return round.Done(ctx)
	}
	return round, err
}

// The receiver refuses the first event for an hour. The sender is restarted twice.
func TestARefusedRequestHoldsUpOnlyItsOwnSubjects(t *testing.T) {
	const subjects, each = 500, 4
	for connections, leastMeanwhile := range map[int]int{1: 0, 8: (subjects - 20) * each} {
		synctest.Test(t, func(t *testing.T) {
			q := new(keepingQueue)
			for i := range subjects * each {
				q.add(fmt.Sprint(i%subjects), 1_000)
			}
			var mutex sync.Mutex
			var taken []int
			ids, mendedAt := map[string]bool{}, time.Now().Add(time.Hour)
			receive := func(w http.ResponseWriter, r *http.Request, body []byte) {
				mutex.Lock()
				defer mutex.Unlock()
				numbers := numbersIn(t, body)
				if slices.Contains(numbers, 0) {
					if ids[r.Header.Get("Webhook-Id")] = true; time.Now().Before(mendedAt) {
						w.WriteHeader(http.StatusInternalServerError)
						return
					}
				}
				for _, number := range numbers {
					if taken = append(taken, number); number >= subjects && !slices.Contains(taken, number-subjects) {
						t.Errorf("event %d came before an earlier one of its subject", number)
					}
				}
			}
			for range 2 {
				runFor(t, 25*time.Minute, Config{Connections: connections}, q, receive)
			}
			if len(taken) < leastMeanwhile || (connections == 1) != (len(taken) == 0) || (connections == 1) == (q.taken == len(q.events)) {
				t.Errorf("with %d connections, %d events have come meanwhile, and the position is %d", connections, len(taken), q.taken)
			}
			runFor(t, 12*time.Minute, Config{Connections: connections}, q, receive)
			if len(taken) != len(q.events) || len(ids) != 1 || q.aside != nil {
				t.Errorf("with %d connections, %d events came, the first under %d IDs, and %d bytes are aside", connections, len(taken), len(ids), len(q.aside))
			}
		})
	}
}

func TestManyRefusedRequestsGoAsideQuicklyAndFitALowerLimitLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := new(keepingQueue)
		for i := range 400 {
			q.add(fmt.Sprint(i), 1_000)
		}
		var taken atomic.Int64
		receive := func(w http.ResponseWriter, _ *http.Request, body []byte) {
			if len(body) > 8_000 {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			} else {
				taken.Add(int64(len(numbersIn(t, body))))
			}
		}
		if runFor(t, 20*time.Second, Config{}, q, receive); q.taken != len(q.events) {
			t.Error("the refused requests still hold up later events")
		}
		runFor(t, 2*time.Minute, Config{}, q, receive)
		if runFor(t, time.Minute, Config{MaxBodyBytes: 8_000}, q, receive); taken.Load() != int64(len(q.events)) {
			t.Errorf("%d events came under the lower limit", taken.Load())
		}
	})
}
