package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Each route has tables of its own, so routes share no lock, no numbers and no dead rows. SQL is written for the tables of
// route 0, which had the database to itself up to schema 12. For route 2, a session renames gateway_pages to gateway2_pages.

var (
	// sharedTables hold what spans routes: their list, the accounts, the keys, the limits, the order of events, and the webhooks.
	sharedTables = regexp.MustCompile(`\bgateway_(routes|losses|spare_keys|refusals|spending|last_events|webhooks|directory|feeds|aside)`)
	ownTable     = regexp.MustCompile(`^gateway\d*_\w+$`)
	anyTable     = regexp.MustCompile(`\bgateway_\w+`)
)

var routesMigration = migration{statements: `
CREATE TABLE gateway_routes (number BIGINT PRIMARY KEY, body BYTEA NOT NULL);
INSERT INTO gateway_routes VALUES (0, CAST('{"IsFirst":true}' AS BYTEA))
`}

// listing is a route's row of gateway_routes, as JSON. It lets a replica show the payments of a route that it does not serve.
type listing struct {
	Name     string
	IsFirst  bool
	Treasury common.Address
	Vault    common.Address
	// Tokens says which route it is, since its name can change. A move of the bridge keeps the tokens.
	Tokens string
	// Ledgers has the names of its two ledgers in files, and Labels those in sentences.
	Ledgers, Labels [len(protocol.Sides)]string
}

// Store is one route's part of a DB. It is safe for concurrent use. Its Close closes the whole database.
type Store struct {
	*DB
	number   int64
	route    listing
	treasury common.Address
	// identity is what the route's state must have, or "" if this process only reads the route.
	identity string
	renamed  sync.Map

	needsWitness bool

	// writing admits one write of this process at a time, in order of arrival.
	writing chan struct{}
	// receipt is that of this process's last durable commit, and wroteAt is when it last had the route's lock.
	receipt atomic.Int64
	wroteAt atomic.Pointer[time.Time]
	// hasMetDamage means that the route's state has yet to record that a page or a row is corrupt.
	hasMetDamage atomic.Bool
	// fault is the last failure that was the database's, until Check finds that it has passed.
	fault atomic.Pointer[fault]
	// ledgerTime is what SetLedgerTime was last given, or 0.
	ledgerTime atomic.Int64
	ownClock   ownClock

	// queuedPages has the last result of that method, by queue.
	queuedPages [len(Queues)]atomic.Pointer[[]*queuedPage]

	calls chan *call
	// hasArrivals means that some which this process has stored or seen may still be pending.
	hasArrivals atomic.Bool
	// day is the one on which this process last accepted.
	day atomic.Int64
}

func (db *DB) view(number int64, route listing) *Store {
	return &Store{DB: db, number: number, route: route, treasury: route.Treasury, writing: make(chan struct{}, 1), calls: make(chan *call)}
}

func tokensOf(route protocol.Route) string {
	return fmt.Sprintf("the tokens %v on chain %d and %v on chain %d", route.Ashgrove.Token, route.Ashgrove.ChainID, route.Brindle.Token, route.Brindle.ChainID)
}

func (db *DB) viewOf(route protocol.Route, treasury common.Address) *Store {
	tokens := tokensOf(route)
	ledgers, labels := [...]string{route.Home, route.Name}, [...]string{route.Deployment.Name(protocol.Ashgrove), route.Deployment.Name(protocol.Brindle)}
	s := db.view(0, listing{route.Name, route.IsFirst, treasury, route.Ashgrove.Bridge, tokens, ledgers, labels})
	s.identity = fmt.Sprintf("the treasury %v, with %s", treasury, tokens)
	return s
}

// Route returns a route's part of the database, and creates that if the route is new. A process calls it once for each route that it serves.
func (db *DB) Route(ctx context.Context, route protocol.Route, treasury common.Address) (*Store, error) {
	s := db.viewOf(route, treasury)
	if err := s.prepare(ctx); err != nil {
		return nil, openFailure(err)
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	db.served[s.number] = s
	db.running.Go(func() { s.acceptGroups(db.background) })
	return s, nil
}

// prepare refuses a route that is not whole, and marks one that was loaded from a dump as stale.
func (s *Store) prepare(ctx context.Context) error {
	if err := s.base.locked(ctx, s.enlist); err != nil {
		return err
	}
	if err := s.create(ctx); err != nil {
		return err
	}
	if err := s.read(ctx, (*session).checkEnds); err != nil {
		return err
	}
	return s.checkOrigin(ctx)
}

// enlist gives the route its number, and brings its listing up to date. A new route is listed together with its tables.
func (s *Store) enlist(base *session) error {
	all, err := base.listings()
	if err == nil {
		err = s.findIn(all)
	}
	if listed, isListed := all[s.number]; err != nil || isListed && listed == s.route {
		return err
	}
	return s.list(base.on(s))
}

func (s *Store) list(t *session) error {
	if err := t.migrate(); err != nil {
		return err
	}
	body, _ := json.Marshal(s.route) // A listing always encodes.
	t.insert("gateway_routes", []row{{[]int64{s.number}, body}}, "ON CONFLICT (number) DO UPDATE SET body = excluded.body")
	return nil
}

// findIn sets the route's number. The first route gets 0, whose state says whose it is.
func (s *Store) findIn(all map[int64]listing) error {
	s.number = -1
	for number, listed := range all {
		if listed.Tokens == s.route.Tokens {
			s.number = number
		} else if listed.Name == s.route.Name {
			return fmt.Errorf("%w: its route %s is for %s, but the deployment file is for %s", ErrForeign, listed.Name, listed.Tokens, s.route.Tokens)
		}
	}
	if s.number < 0 {
		if s.number = 0; !s.route.IsFirst {
			s.number = slices.Max(append(slices.Collect(maps.Keys(all)), 0)) + 1
		}
	}
	return nil
}

func (t *session) listings() (map[int64]listing, error) {
	all := map[int64]listing{}
	return all, t.each(func(rows scanner) error {
		var number int64
		var body []byte
		var one listing
		if err := rows.Scan(&number, &body); err != nil {
			return err
		} else if json.Unmarshal(body, &one) != nil {
			return errCorrupt
		}
		all[number] = one
		return nil
	}, "SELECT number, body FROM gateway_routes")
}

// rename gives a statement the route's own tables.
func (s *Store) rename(text string) string {
	if s.number == 0 {
		return text
	}
	if known, isKnown := s.renamed.Load(text); isKnown {
		return known.(string)
	}
	renamed := anyTable.ReplaceAllStringFunc(text, func(name string) string {
		if sharedTables.MatchString(name) {
			return name
		}
		return fmt.Sprint("gateway", s.number, name[len("gateway"):])
	})
	s.renamed.Store(text, renamed)
	return renamed
}

// routes returns a session of the same transaction for each route, from route 0 on. Their states have yet to be loaded.
func (t *session) routes() ([]*session, error) {
	all, err := t.listings()
	if err != nil {
		return nil, err
	}
	if _, hasFirst := all[0]; !hasFirst {
		return nil, errCorrupt
	}
	db := t.store.DB
	db.mu.Lock()
	defer db.mu.Unlock()
	for number := range t.receiptsAtStart {
		if _, isListed := all[number]; !isListed {
			return nil, fmt.Errorf("%w: %s", ErrStale, wentBack)
		}
	}
	return mapped(slices.Sorted(maps.Keys(all)), func(number int64) *session {
		s := cmp.Or(db.served[number], db.others[number])
		if s == nil || s.identity == "" && s.route != all[number] {
			s = db.view(number, all[number])
			db.others[number] = s
		}
		return t.on(s)
	}), nil
}

// across runs queries of any routes on one snapshot.
func across[T any](ctx context.Context, db *DB, do func(routes []*session) (T, error)) (result T, err error) {
	err = db.base.peek(ctx, func(t *session) error {
		routes, err := t.routes()
		if err == nil {
			result, err = do(routes)
		}
		if err != nil || !slices.ContainsFunc(routes, func(t *session) bool { return t.needsConfirming }) {
			return err
		}
		return t.commit(nil)
	})
	if err != nil { // SECURITY: the standby may lack what has been read.
		return *new(T), err
	}
	return result, nil
}

// views returns every route's Store.
func (db *DB) views(ctx context.Context) ([]*Store, error) {
	return across(ctx, db, func(routes []*session) ([]*Store, error) {
		return mapped(routes, func(t *session) *Store { return t.store }), nil
	})
}

// servedRoutes returns those that Route has opened.
func (db *DB) servedRoutes() []*Store {
	db.mu.Lock()
	defer db.mu.Unlock()
	return slices.Collect(maps.Values(db.served))
}

// HasRoute reports whether some replica has served a route, as of this process's last look at all routes. It makes no query.
func (db *DB) HasRoute(name string) bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	return slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Values(db.served)), maps.Values(db.others)), func(s *Store) bool { return s.route.Name == name })
}

// ErrOtherReplica means that a request may be the one which another replica has stored under its key.
var ErrOtherReplica = errors.New("the idempotency key has been used on a route that this replica does not serve; repeat the same request at another")

// usedOn answers a candidate whose key another route has. One that this replica would refuse may be that route's own request.
func (db *DB) usedOn(route int64, c *candidate) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if c.Refusal != nil && db.served[route] == nil {
		return ErrOtherReplica
	}
	return fmt.Errorf("%w, on another route", ErrConflict)
}

// Ledger returns the name that one of the route's ledgers has in the network file.
func (s *Store) Ledger(side protocol.Side) string { return s.route.Ledgers[side] }
