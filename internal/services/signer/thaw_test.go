package signer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// subscribed gives the head that its subscription read last, as ethrpc.Node does. Every request reaches the node.
type subscribed struct {
	ethrpc.Client
	head ethrpc.Header
}

func (s *subscribed) Head(context.Context) (ethrpc.Header, error) { return s.head, nil }

// After a freeze, a step can run before the subscription has read the heads that wait in its socket.
func TestAThawedSignerDoesNotTakeAnOldHeadForThePresent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := worldWithOneSigned(t)
		node := &subscribed{w.source, must.Get(w.source.Head(t.Context()))}
		w.attester = NewAttester(testRoute, node, w.destination, testKey, w.disk, maxHeadAge)
		w.attester.Feed().expectSteps()
		w.expect(protocol.Signing, 1)

		frozenAt := w.source.Now()
		for w.source.Now().Sub(frozenAt) < 40*time.Second {
			w.source.Idle(1)
		}
		time.Sleep(w.source.Now().Sub(frozenAt))
		w.run()
		if page, head := w.page(), must.Get(w.source.Head(t.Context())); page.State == protocol.Signing && page.Height < head.Number {
			t.Fatalf("it says that it has caught up at block %d of %d", page.Height, head.Number)
		}

		present := must.Get(w.source.Head(t.Context()))
		node.head = must.Get(w.source.HeaderByNumber(t.Context(), present.Number-1))
		w.expect(protocol.Abstaining, 1)
		w.source.Idle(2) // On a fast ledger, the subscription is always a little behind.
		node.head = present
		w.expect(protocol.Signing, 1)
	})
}
