package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
)

// A key belongs to one route, and only that route's ledgers show a key that the database has lost. So while one route's loss is
// unread, no route takes a new key. The home ledger tells every route of a loss, whichever destinations are down.

// lossesMigration adds a row for each route that has lost data and has yet to be recovered.
var lossesMigration = migration{statements: "CREATE TABLE gateway_losses (route BIGINT PRIMARY KEY)"}

// ErrLossUnread leaves its request's key free.
var ErrLossUnread = fmt.Errorf("%w: the database has lost data of another route, which may have paid this key; "+
	"repeat the request once the operator has run `trestle gateway recover`", payments.Unavailable)

// markLost makes the route stale, on evidence that no destination can make up at will.
func (t *session) markLost(why string) {
	t.state.Stale, t.state.AwaitsProof = cmp.Or(t.state.Stale, why), false
	t.exec("INSERT INTO gateway_losses VALUES ($1) ON CONFLICT DO NOTHING", t.store.number)
}

// queueLosses asks for the routes that markLost has marked.
func (t *session) queueLosses(into map[int64]bool) {
	t.queueSet(into, "SELECT route FROM gateway_losses")
}

// UnreadLosses names the routes for whose sake no route takes a new key.
func (db *DB) UnreadLosses(ctx context.Context) ([]string, error) {
	return across(ctx, db, func(routes []*session) (names []string, _ error) {
		isLost := map[int64]bool{}
		routes[0].queueLosses(isLost)
		err := routes[0].flush()
		for _, t := range routes {
			if isLost[t.store.number] {
				names = append(names, t.store.route.Name)
			}
		}
		return names, err
	})
}

// OverlookLosses lets the routes that are not stale take new keys, on an operator's word that no key comes again for another route.
func (s *Store) OverlookLosses(ctx context.Context) error {
	return s.write(ctx, func(t *session) error {
		t.exec("DELETE FROM gateway_losses")
		return nil
	})
}

// Neighbour is a route of the database, as far as the home ledger shows it.
type Neighbour struct {
	*Store
	Name            string
	Treasury, Vault common.Address
	// IsServed means that this process has opened it.
	IsServed bool
}

// Neighbours returns the routes that have ever been served.
func (db *DB) Neighbours(ctx context.Context) ([]Neighbour, error) {
	views, err := db.views(ctx)
	views = slices.DeleteFunc(views, func(s *Store) bool { return s.route.Vault == common.Address{} })
	return mapped(views, func(s *Store) Neighbour {
		return Neighbour{s, s.route.Name, s.route.Treasury, s.route.Vault, s.identity != ""}
	}), err
}

// UnlinkedAtHome returns the age of the first commit that no link on the home ledger follows, or 0 if no other route needs one.
func (s *Store) UnlinkedAtHome(ctx context.Context) (time.Duration, error) {
	return reading(ctx, s, func(t *session) (time.Duration, error) { return t.unlinkedAtHome(0) })
}

// unlinkedAtHome returns 0 for an age that is not above some least one.
func (t *session) unlinkedAtHome(least time.Duration) (time.Duration, error) {
	age := t.ageOf(t.state.Unwitnessed.AtHome)
	if age <= least {
		return 0, nil
	}
	if all, err := t.listings(); len(all) < 2 {
		return 0, err
	}
	return age, nil
}
