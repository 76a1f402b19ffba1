package notify

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestARefusedRequestIsKeptAsideAcrossATakeover(t *testing.T) {
	t.Parallel()
	var f *fixture
	var isMended atomic.Bool
	var taken atomic.Int64
	f = newFixture(t, func(w http.ResponseWriter, number int) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if bytes.Equal(f.requests[number-1].body, f.requests[0].body) && !isMended.Load() {
			w.WriteHeader(http.StatusUnprocessableEntity)
		} else {
			taken.Add(1)
		}
	})
	f.config.MaxBodyBytes = 1 // Each event goes alone.
	f.pay("early", 3)
	_, stop := f.start("first")
	f.await("the other payments' events", func() bool { return taken.Load() == int64(2*len(life)) })
	f.pay("late", 1)
	f.await("a later round", func() bool { return taken.Load() == int64(3*len(life)) })
	stop()
	isMended.Store(true)
	f.start("second")
	bodies := map[string]bool{}
	for _, r := range f.delivered() {
		bodies[string(r.body)] = true
	}
	if len(bodies) != 4*len(life) {
		t.Errorf("%d events came", len(bodies))
	}
}
