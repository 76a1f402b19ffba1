package gateway

import (
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
)

func TestAGatewayWithoutALeaderIsNotReady(t *testing.T) {
	var p progress
	now := time.Now()
	must.NoError(t, p.check(new(store.Backlog), now))
	if p.check(new(store.Backlog), now.Add(time.Minute)) == nil {
		t.Error("it is ready")
	}
	must.NoError(t, p.check(&store.Backlog{Leader: "one"}, now.Add(time.Minute+time.Second)))
}

func TestARouteThatCannotSendIsNotReady(t *testing.T) {
	now := time.Now()
	for name, c := range map[string]struct {
		sum         store.QueueBacklog
		standsStill bool
	}{
		"stalled":             {store.QueueBacklog{Waiting: payments.Reason{Code: payment.CannotSend}}, true},
		"in no block":         {store.QueueBacklog{Waiting: payment.ForStuckBatch}, true},
		"late for no reason":  {store.QueueBacklog{Oldest: now.Add(-time.Minute)}, true},
		"busy":                {store.QueueBacklog{Oldest: now, Waiting: payments.Reason{Code: payment.LedgerBusy}}, false},
		"waiting for a float": {store.QueueBacklog{Oldest: now.Add(-time.Hour), Waiting: payments.Reason{Code: treasury.FloatShort}}, false},
	} {
		var p progress
		must.NoError(t, p.standstill(store.Deposits, store.QueueBacklog{}, now))
		if err := p.standstill(store.Deposits, c.sum, now.Add(time.Minute)); (err != nil) != c.standsStill {
			t.Errorf("%s: %v", name, err)
		}
		must.NoError(t, p.check(&store.Backlog{Leader: "one", Queues: [len(store.Queues)]store.QueueBacklog{c.sum}}, now.Add(time.Minute)))
		must.NoError(t, p.standstill(store.Deposits, store.QueueBacklog{}, now.Add(time.Minute+time.Second)))
	}
}
