// Package treasury pays from the company's own account, in one chain of linked batches on each ledger. It also keeps up the
// float, and finds out from the ledgers when the database is out of date.
package treasury

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Config is what a Treasury works with.
type Config struct {
	Client *sending.Client
	Key    client.Key
	Store  *store.Store
	// Float is the backed tokens to keep on Brindle for instant payments.
	Float    protocol.Amount
	Log      *slog.Logger
	Registry prometheus.Registerer
}

// Treasury is the company's account, as one replica sees it.
type Treasury struct {
	config  Config
	metrics metrics
}

// New returns a Treasury that does nothing until Carriers or Watch is called.
func New(config Config) *Treasury {
	return &Treasury{config: config, metrics: newMetrics(config.Registry)}
}

// Carriers returns a carrier for each ledger. They send, and the float is refilled, until the term's context ends.
// The room is that of the term's deposits.
func (t *Treasury) Carriers(term context.Context, room *sending.SharedRoom) ([]dispatch.Carrier, error) {
	// A term often begins because the database has failed over. If this cannot look, Watch reports it.
	checking, cancel := context.WithTimeout(term, checkEvery)
	defer cancel()
	if err := t.check(checking, store.Witness); errors.Is(err, store.ErrStale) {
		<-term.Done() // Nothing is sent or followed until a recovery ends the term.
		return nil, err
	}
	newLink, err := t.config.Store.LinkMaker(term)
	if err != nil {
		return nil, err
	}
	var both [len(protocol.Sides)]*carrier
	for _, side := range protocol.Sides {
		end, err := t.config.Store.ChainEnd(term, side)
		if err != nil {
			return nil, err
		}
		both[side] = &carrier{Treasury: t, side: side, newLink: newLink, next: map[seriesFor]transfer.Numbered{}, chain: t.config.Client.NewChain(t.config.Key, side, end)}
	}
	both[protocol.Ashgrove].chain.Share(room)
	for _, c := range both {
		go c.chain.Run(term)
		go c.reportTrouble(term)
		go c.mend(term)
		go c.shutOutDropped(term)
		go t.readOldKeys(term, c.side)
	}
	if t.config.Float > 0 {
		go float{t, both[protocol.Ashgrove].chain, both[protocol.Brindle].chain}.keep(term)
	}
	return []dispatch.Carrier{both[protocol.Ashgrove], both[protocol.Brindle]}, nil
}
