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
	mutex sync.Mutex
	aside []Kept
	dueAt []time.Time // by place
}

func holds(aside []Kept, subject string) bool {
	return slices.ContainsFunc(aside, func(k Kept) bool { return slices.Contains(k.Subjects, subject) })
}

func (q *keepingQueue) Next(ctx context.Context, most int) (Round, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	round, err := q.queue.Next(ctx, most)
	for i, event := range round.Events {
		round.Events[i].IsBehind = holds(q.aside, event.Subject)
	}
	round.DoneExcept = func(ctx context.Context, aside []Kept) error {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		for _, kept := range aside {
			kept.Place = int64(len(q.dueAt))
			q.aside, q.dueAt = append(q.aside, kept), append(q.dueAt, time.Time{})
		}
		return round.Done(ctx)
	}
	return round, err
}

func (q *keepingQueue) Due(_ context.Context, most int) (due []Kept, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isHeld := map[string]bool{}
	for _, kept := range q.aside {
		if len(due) < most && q.dueAt[kept.Place].Before(time.Now()) && !slices.ContainsFunc(kept.Subjects, func(s string) bool { return isHeld[s] }) {
			due = append(due, kept)
		}
		for _, subject := range kept.Subjects {
			isHeld[subject] = true
		}
	}
	return due, nil
}

func (q *keepingQueue) Tried(_ context.Context, taken, failed []int64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, place := range failed {
		q.dueAt[place] = time.Now().Add(30 * time.Second)
	}
	q.aside = slices.DeleteFunc(q.aside, func(k Kept) bool { return slices.Contains(taken, k.Place) })
	return nil
}

func (q *keepingQueue) Shrink(_ context.Context, rest Kept) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.aside[slices.IndexFunc(q.aside, func(k Kept) bool { return k.Place == rest.Place })] = rest
	return nil
}

func (q *keepingQueue) Hasten(context.Context) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	clear(q.dueAt)
	return nil
}

func TestWhatAnOutageSetAsideFollowsTheFirstRequestThatIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 20 * time.Second
		q, began := new(keepingQueue), time.Now()
		q.add("during", 0)
		q.add("after", 0)
		q.due = func() int { return 1 + int(time.Since(began)/outage) }
		var taken atomic.Int64
		runFor(t, outage+4*asideEvery, Config{}, q, func(w http.ResponseWriter, _ *http.Request, _ []byte) {
			if time.Since(began) < outage {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				taken.Add(1)
			}
		})
		if taken.Load() != 2 {
			t.Errorf("%d of 2 requests have come", taken.Load())
		}
	})
}

// The receiver refuses the first event for an hour. The sender is restarted twice.
func TestARefusedRequestHoldsUpOnlyItsOwnSubjects(t *testing.T) {
	const subjects, each = 500, 4
	for connections, leastMeanwhile := range map[int]int{1: 0, 8: (subjects - 1) * each} {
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
			bodies := min(connections, 2) // It comes with others, and then alone.
			if len(taken) != len(q.events) || len(ids) != bodies || len(q.aside) > 0 {
				t.Errorf("with %d connections, %d events came, the first under %d IDs, and %d requests are aside", connections, len(taken), len(ids), len(q.aside))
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

// Of 600 requests every other one always fails. Later, a good event comes each second.
func TestRequestsThatCrashOrHangTheReceiverHoldUpNoOthersHoweverMany(t *testing.T) {
	const burst, trickle = 600, 120
	for name, fail := range map[string]handler{
		"502":       func(w http.ResponseWriter, _ *http.Request, _ []byte) { w.WriteHeader(http.StatusBadGateway) },
		"500":       func(w http.ResponseWriter, _ *http.Request, _ []byte) { w.WriteHeader(http.StatusInternalServerError) },
		"a timeout": func(_ http.ResponseWriter, r *http.Request, _ []byte) { <-r.Context().Done() },
	} {
		synctest.Test(t, func(t *testing.T) {
			q, later := new(keepingQueue), time.Now().Add(90*time.Minute)
			for i := range burst + trickle {
				q.add(fmt.Sprint(i), 0)
			}
			q.due = func() int { return burst + max(int(time.Since(later)/time.Second), 0) }
			var taken atomic.Int64
			runFor(t, 93*time.Minute, Config{MaxBodyBytes: 1}, q, func(w http.ResponseWriter, r *http.Request, body []byte) {
				if number := numbersIn(t, body)[0]; number < burst && number%2 == 0 {
					fail(w, r, body)
				} else if number < burst || number+2 >= q.due() {
					taken.Add(1)
				}
			})
			if taken.Load() != burst/2+trickle || q.taken != len(q.events) || len(q.aside) != burst/2 {
				t.Errorf("with %s, %d events came in time, the position is %d, and %d requests are aside", name, taken.Load(), q.taken, len(q.aside))
			}
		})
	}
}

func TestAnOutageSetsLittleAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, mendedAt := new(keepingQueue), time.Now().Add(time.Hour)
		for i := range 1_000 {
			q.add(fmt.Sprint(i), 0)
		}
		var refused, taken atomic.Int64
		runFor(t, 63*time.Minute, Config{MaxBodyBytes: 1}, q, func(w http.ResponseWriter, _ *http.Request, body []byte) {
			if time.Now().After(mendedAt) {
				taken.Add(1)
				return
			}
			refused.Store(max(refused.Load(), int64(numbersIn(t, body)[0])))
			w.WriteHeader(http.StatusBadGateway)
		})
		if refused.Load() > 2*mostAsideInARow || taken.Load() != int64(len(q.events)) {
			t.Errorf("%d requests were tried in the outage, and %d taken after it", refused.Load(), taken.Load())
		}
	})
}

func TestWhatASecondOutageSetAsideFollowsAtOnceToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phase = 10 * time.Second // Outages and working times take turns, and each has an event.
		q, began := new(keepingQueue), time.Now()
		for i := range 4 {
			q.add(fmt.Sprint(i), 0)
		}
		q.due = func() int { return 1 + int(time.Since(began)/phase) }
		var taken atomic.Int64
		runFor(t, 3*phase+4*asideEvery, Config{}, q, func(w http.ResponseWriter, _ *http.Request, _ []byte) {
			if time.Since(began)/phase%2 == 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				taken.Add(1)
			}
		})
		if taken.Load() != 4 {
			t.Errorf("%d of 4 requests have come", taken.Load())
		}
	})
}
