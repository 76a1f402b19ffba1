package treasury_test

import (
	"errors"
	"log/slog"
	"testing"

	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/protocol"
)

// Another process with the same secret sends a link that the database never sealed, as a lost database would have.
func TestALinkOnTheDestinationAloneProvesALoss(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		db := l.OpenStore(t, t.TempDir())
		nodes, _ := l.Connect()
		defer nodes.Close()
		chain, isFinal := nodes.NewChain(gatewaytest.Treasury, protocol.Brindle, [24]byte{}), make(chan struct{})
		must.NoError(t, chain.Add(sending.LinkedBatch{Link: must.Get(db.LinkMaker(t.Context()))(chain.End())}, func([]int) { close(isFinal) }))
		go chain.Run(t.Context())
		<-isFinal
		err := treasury.New(treasury.Config{Client: nodes, Key: gatewaytest.Treasury, Store: db, Log: slog.New(slog.DiscardHandler)}).Check(t.Context())
		if unread := must.Get(db.UnreadLosses(t.Context())); !errors.Is(err, store.ErrStale) || len(unread) != 1 {
			t.Errorf("it got %v, and the unread losses are %q", err, unread)
		}
	})
}
