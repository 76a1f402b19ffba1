package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestMain(m *testing.M) { databasetest.Main(m) }

var alice, bob, carol = common.Address{0xa1}, common.Address{0xb0}, common.Address{0xca}

// node shows a ledger in memory to a replica, and learns of new blocks only when the test says.
type node struct {
	*evmtest.Node
	announced atomic.Pointer[ethrpc.Header]
	isDown    atomic.Bool
	outcomes  sync.Map     // of transactions that sent nothing; nil for one in the pool
	lookUps   atomic.Int64 // the requests about those, and for headers
}

var errDown = errors.New("dial tcp: secret.example")

func (n *node) Head(context.Context) (ethrpc.Header, error) {
	if n.isDown.Load() {
		return ethrpc.Header{}, errDown
	}
	return *n.announced.Load(), nil
}

func (n *node) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	n.lookUps.Add(1)
	return n.Node.HeaderByNumber(ctx, number)
}

func (n *node) outcome(tx common.Hash) (any, error) {
	n.lookUps.Add(1)
	switch outcome, known := n.outcomes.Load(tx); {
	case n.isDown.Load():
		return nil, errDown
	case !known:
		return nil, ethrpc.ErrNotFound
	default:
		return outcome, nil
	}
}

func (n *node) Transaction(_ context.Context, tx common.Hash) (*types.Transaction, error) {
	_, err := n.outcome(tx)
	return new(types.Transaction), err
}

func (n *node) Receipt(_ context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	outcome, err := n.outcome(tx)
	if outcome == nil {
		return ethrpc.Receipt{}, cmp.Or(err, ethrpc.ErrNotFound)
	}
	return outcome.(ethrpc.Receipt), nil
}

// replica is a server on the real contracts, which indexes when the test says.
type replica struct {
	*audittest.World
	*server
	t          testing.TB
	nodes      [2]*node
	clock      atomic.Int64
	handler    http.Handler
	url        string
	usualHold  [2]time.Duration
	stopFanOut func()
}

func newWorld(t testing.TB) *audittest.World {
	world := audittest.NewDeep(t, [3]uint32{2, 3, 4}, alice, bob)
	world.Brindle.Pass(1)
	return world
}

// startReplica gives a parallel test a bridge and a replica of its own.
func startReplica(t *testing.T, adjust ...func(*Config)) *replica {
	t.Parallel()
	return newReplica(t, newWorld(t), adjust...)
}

// eachDatabase runs a test with a replica on SQLite, and with one on PostgreSQL.
func eachDatabase(t *testing.T, test func(*testing.T, *replica)) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		test(t, newReplica(t, newWorld(t), func(config *Config) { config.Database = fresh() }))
	})
}

func testConfig(t testing.TB, adjust ...func(*Config)) Config {
	config := DefaultConfig()
	config.Limits.Rate, config.Limits.NodeRate, config.DataDir = 1e6, 1e6, t.TempDir()
	config.Ashgrove.MaxHeadAge.Duration, config.Brindle.MaxHeadAge.Duration = time.Hour, time.Hour
	for _, change := range adjust {
		change(&config)
	}
	return config
}

func newReplica(t testing.TB, world *audittest.World, adjust ...func(*Config)) *replica {
	route := protocol.OnlyRoute(world.Deployment)
	r := newRouteReplica(t, world, testConfig(t, adjust...), route, newRouteSet(protocol.Network{route}))
	r.serve()
	return r
}

// newRouteReplica adds a route to a replica, which takes no requests until serve.
func newRouteReplica(t testing.TB, world *audittest.World, config Config, route protocol.Route, routes *routeSet) *replica {
	store, err := index.Open(t.Context(), config.indexLocation(route), route)
	must.NoError(t, err)
	t.Cleanup(store.Close)

	r := &replica{World: world, t: t, nodes: [2]*node{{Node: world.Ashgrove}, {Node: world.Brindle}}}
	r.server = routes.newServer(config, route, store, r.quorums(), slog.New(slog.DiscardHandler))
	r.clock.Store(int64(world.Brindle.Tip().Time)) // It stands still unless a test moves it.
	r.now = func() time.Time { return time.Unix(r.clock.Load(), 0) }
	r.blockWait = 100 * time.Millisecond                   // No block comes unless a test makes it.
	r.nodeWait, r.neighbourWait = time.Minute, time.Minute // A busy machine must not pass for nodes that hang.
	for side, ledger := range r.ledgers {                  // Most tests want a forgery indexed at once.
		r.usualHold[side], ledger.holdFor = ledger.holdFor, 0
	}
	ctx, cancel := context.WithCancel(t.Context())
	var fanning sync.WaitGroup
	fanning.Go(func() { r.fanOutEvents(ctx) })
	r.stopFanOut = func() { cancel(); fanning.Wait() }
	t.Cleanup(r.stopFanOut)
	r.mount(prometheus.NewRegistry())
	r.announce()
	return r
}

// Must also works where the World has only its ledgers.
func (r *replica) Must(err error) {
	r.t.Helper()
	must.NoError(r.t, err)
}

func (r *replica) serve() {
	r.handler = r.routes.handler()
	listener := httptest.NewServer(r.handler)
	r.t.Cleanup(listener.Close)
	r.url = listener.URL
}

func defaultAges(c *Config) {
	c.Ashgrove, c.Brindle = DefaultConfig().Ashgrove, DefaultConfig().Brindle
}

func (r *replica) quorums() [2]*ethrpc.Quorum {
	return [2]*ethrpc.Quorum{ethrpc.NewQuorum(r.nodes[0]), ethrpc.NewQuorum(r.nodes[1])}
}

// listNodes replaces the replica's nodes of a ledger.
func (r *replica) listNodes(side protocol.Side, nodes ...ethrpc.Client) {
	ledger := r.ledgers[side]
	ledger.nodes = ethrpc.NewQuorum(nodes...)
	ledger.indexer = index.NewIndexer(r.store, r.contracts, side, ledger.nodes)
}

// peer returns another node of Ashgrove, which has the ledger as it is now and its own future.
func (r *replica) peer() *node {
	peer := &node{Node: &evmtest.Node{Chain: r.Ashgrove.Clone(new(index.Clock(r.Ashgrove.Tip().Time)))}}
	peer.announce()
	return peer
}

// rotate makes these keys Brindle's signers.
func (r *replica) rotate(keys ...int) {
	var members []common.Address
	for _, key := range keys {
		members = append(members, evmtest.Key(key).Address())
	}
	slices.SortFunc(members, common.Address.Cmp)
	r.amend(protocol.Brindle, bridge.Governance.PackSetSigners(members, 3))
}

// whileWaiting makes a request, and calls act if that waits for new blocks.
func (r *replica) whileWaiting(request, act func()) {
	usual, answered := r.blockWait, make(chan struct{})
	r.blockWait = time.Minute
	defer func() { r.blockWait = usual }()
	go func() {
		defer close(answered)
		request()
	}()
	for r.waiting() == 0 {
		select {
		case <-answered:
			return
		case <-time.After(time.Millisecond):
		}
	}
	act()
	<-answered
}

func (r *replica) waiting() int {
	r.limiter.slotsMu.Lock()
	defer r.limiter.slotsMu.Unlock()
	return r.limiter.waiting
}

func (r *replica) announce() {
	for _, node := range r.nodes {
		node.announce()
	}
}

func (n *node) announce() {
	n.announced.Store(new(n.Tip().Header))
}

func (r *replica) index() {
	r.t.Helper()
	r.announce()
	for _, ledger := range r.ledgers {
		r.Must(ledger.follow(r.t.Context()))
	}
	r.measure(r.t.Context())
}

// try is index for a replica that may fail.
func (r *replica) try() {
	r.announce()
	for _, ledger := range r.ledgers {
		_ = ledger.follow(context.Background()) // A fuzz target may not ask for the test's.
	}
}

func (r *replica) deposit(from, to common.Address, dollars protocol.Amount) string {
	r.Send(protocol.Deposits, from, to, dollars*protocol.Unit)
	return r.Ashgrove.Tip().Hash.Hex()
}

func (r *replica) request(path string) *httptest.ResponseRecorder {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute) // A stream that was not refused would never end.
	defer cancel()
	recorder := httptest.NewRecorder()
	r.handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
	return recorder
}

func fetch[Body any](r *replica, path string) (body Body) {
	r.t.Helper()
	reply := r.request(path)
	if reply.Code != http.StatusOK {
		r.t.Fatalf("%s: %d %s", path, reply.Code, reply.Body)
	}
	r.Must(json.Unmarshal(reply.Body.Bytes(), &body))
	return body
}

// refuses checks that a request gets an RFC 9457 problem.
func (r *replica) refuses(path string, status int, detail string) {
	r.t.Helper()
	reply := r.request(path)
	var problem huma.ErrorModel
	_ = json.Unmarshal(reply.Body.Bytes(), &problem)
	if reply.Code != status || problem.Status != status || !strings.Contains(problem.Detail, detail) ||
		reply.Header().Get("Content-Type") != "application/problem+json" ||
		(reply.Header().Get("Retry-After") != "") != (status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable) {
		r.t.Errorf("%s gives %d %v %s, and should give %d and %q", path, reply.Code, reply.Header(), reply.Body, status, detail)
	}
}

// listener reads server-sent events.
type listener struct {
	t     testing.TB
	body  io.Closer
	lines *bufio.Scanner
	id    string
}

func listen(t testing.TB, url, after string) *listener {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Header.Set("Last-Event-ID", after)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The test's context closes it.
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatal(response, err)
	}
	return &listener{t: t, body: response.Body, lines: bufio.NewScanner(response.Body)}
}

func next[Data any](l *listener) (data Data) {
	l.t.Helper()
	for l.lines.Scan() {
		switch field, value, _ := strings.Cut(l.lines.Text(), ": "); field {
		case "id":
			l.id = value
		case "data":
			if err := json.Unmarshal([]byte(value), &data); err != nil {
				l.t.Fatal(err)
			}
			return data
		}
	}
	l.t.Fatal("the stream ended: ", l.lines.Err())
	return data
}
