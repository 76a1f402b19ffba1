package webhook

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Each request has a subject that hangs the receiver. The others get an event a second.
func TestSubjectsThatShareARequestWithOneThatHangsGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subjects, each = 100, 30
		q, began := new(keepingQueue), time.Now()
		for i := range subjects * each {
			q.add(fmt.Sprint(i%subjects), 1_000)
		}
		q.due = func() int { return subjects * (1 + int(time.Since(began)/time.Second)) }
		var taken atomic.Int64
		runFor(t, 3*time.Minute, Config{}, q, func(_ http.ResponseWriter, r *http.Request, body []byte) {
			if numbers := numbersIn(t, body); slices.ContainsFunc(numbers, func(n int) bool { return n%10 == 0 }) {
				<-r.Context().Done()
			} else {
				taken.Add(int64(len(numbers)))
			}
		})
		if taken.Load() != subjects*each*9/10 {
			t.Errorf("%d events came", taken.Load())
		}
	})
}

func TestEveryRequestComesAgainSoonAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{10 * time.Second, 50 * time.Second, 3 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			q, began := new(keepingQueue), time.Now()
			for i := range 200 {
				q.add(fmt.Sprint(i/20, i%4), 0)
			}
			q.due = func() int { return 4 * (1 + int(time.Since(began)/time.Second)) }
			var firstIDs sync.Map
			var taken atomic.Int64
			runFor(t, outage+maxBackoff*5/4+2*asideEvery, Config{}, q, func(w http.ResponseWriter, r *http.Request, body []byte) {
				for _, number := range numbersIn(t, body) {
					if id, _ := firstIDs.LoadOrStore(number, r.Header.Get("Webhook-Id")); time.Since(began) < outage {
						w.WriteHeader(http.StatusBadGateway)
					} else if id == r.Header.Get("Webhook-Id") {
						taken.Add(1)
					}
				}
			})
			if taken.Load() != int64(len(q.events)) {
				t.Errorf("after %s, %d events came under their first IDs", outage, taken.Load())
			}
		})
	}
}

func TestAReceiverThatTakesSomeRequestsNeverCountsAsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := new(keepingQueue)
		for i := range 3 * mostAsideInARow {
			q.add(fmt.Sprint(i), 0)
		}
		runFor(t, 3*time.Minute, Config{MaxBodyBytes: 1}, q, func(w http.ResponseWriter, _ *http.Request, body []byte) {
			if numbersIn(t, body)[0]%20 != 0 {
				w.WriteHeader(http.StatusBadGateway)
			}
		})
		if q.taken != len(q.events) {
			t.Error("the refused requests still hold up later events")
		}
	})
}
