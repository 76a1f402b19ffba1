package following

import (
	"context"
	"sync"
	"time"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

const (
	// secondRouteWait is how long the nodes of an onward transfer's last ledger can delay an answer by giving none.
	secondRouteWait = 3 * time.Second
	// lastViewLife is how long one look at a last ledger serves all of a Tracker's calls.
	lastViewLife = 500 * time.Millisecond
	// lastLedgerRest is how long a Tracker asks nothing of a last ledger that it has failed to read.
	lastLedgerRest = 5 * time.Second
)

// lastLedgers looks at the ledgers that onward transfers go to. Its zero value remembers nothing yet.
type lastLedgers struct{ byRoute sync.Map }

type lastLedger struct {
	mu    sync.Mutex
	view  *reading.View // nil if the last look failed
	until time.Time
}

// LastLedger returns the view of another route's destination by which the Tracker now follows onward transfers, or nil if it cannot be read.
func (t *Tracker) LastLedger(ctx context.Context, chainID uint64) *reading.View {
	_, view := t.last.reach(ctx, t.client, chainID)
	return view
}

// reach is look for the route that leads to a chain, whose client it also returns.
func (all *lastLedgers) reach(ctx context.Context, from *Follower, chainID uint64) (*Follower, *reading.View) {
	route, isKnown := from.Network.RouteTo(chainID)
	if !isKnown {
		return nil, nil
	}
	client, err := from.on(route)
	if err != nil {
		return nil, nil
	}
	return client, all.look(ctx, client)
}

// look returns a recent block of a route's destination, or nil. However many callers there are, a dead ledger holds them up once in a rest.
func (all *lastLedgers) look(ctx context.Context, route *Follower) *reading.View {
	kept, _ := all.byRoute.LoadOrStore(route.Route.Name, new(lastLedger))
	l := kept.(*lastLedger)
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().Before(l.until) {
		return l.view
	}
	ctx, cancel := context.WithTimeout(ctx, secondRouteWait)
	defer cancel()
	view, err := route.Ledgers[protocol.Brindle].Look(ctx)
	if err == nil {
		_, err = view.State(ctx)
	}
	if l.view, l.until = view, time.Now().Add(lastViewLife); err != nil {
		l.view, l.until = nil, time.Now().Add(lastLedgerRest)
	}
	return l.view
}
