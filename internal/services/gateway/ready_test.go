package gateway

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
)

func TestAGatewayThatCannotSendIsNotReady(t *testing.T) {
	stalled, now := store.Backlog{Leader: "one"}, time.Now()
	stalled.Queues[store.Deposits].Waiting.Code = treasury.CannotSend
	for name, backlog := range map[string]*store.Backlog{
		"stalled": &stalled, "leaderless": {},
	} {
		var p progress
		must.NoError(t, p.check(new(store.Backlog), now))
		if p.check(backlog, now.Add(time.Minute)) == nil {
			t.Errorf("a gateway that is %s is ready", name)
		}
		must.NoError(t, p.check(&store.Backlog{Leader: "one"}, now.Add(time.Minute+time.Second)))
		must.NoError(t, p.check(&store.Backlog{Leader: "one"}, now.Add(2*time.Minute)))
	}
}
