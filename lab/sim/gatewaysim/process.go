package gatewaysim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

var errKilled = errors.New("the process has been killed")

// process is a replica, or one run of an operator's command. It freezes and dies at its edges: its goroutines run on, but
// nothing that they do gets out.
type process struct {
	w      *world
	name   string
	server *server
	nodes  [][2][]*node // by route and side
	// distance is the time that a message takes to or from a node.
	distance time.Duration

	api  http.Handler
	life context.Context
	stop context.CancelFunc

	isDead, lacksDatabase bool
	frozenUntil           time.Time
	// sentAt is when it last sent a transaction, which tells the leader from the others.
	sentAt time.Time
	ambush ambush
}

// ambush is a fault that waits for a process to pass an edge.
type ambush struct {
	at edge
	do func(*process)
}

type edge int

const (
	atOnce edge = iota
	beforeCommit
	afterCommit
	beforeSend
	afterSend
)

func (w *world) newProcess(name string) *process {
	w.starts++
	p := &process{w: w, name: fmt.Sprint(name, "#", w.starts), server: w.server, distance: w.seconds(0.0005, w.farthest)}
	p.server.users++
	p.life, p.stop = context.WithCancel(context.WithValue(context.Background(), time.Duration(0), w.leastInterval)) // See slowLoops.
	for _, r := range w.routes {
		p.nodes = append(p.nodes, [...][]*node{p.newNodes(r.ledgers[0]), p.newNodes(r.ledgers[1])})
	}
	w.logf("%s starts", p.name)
	return p
}

func (p *process) newNodes(l *ledger) (nodes []*node) {
	for w := p.w; len(nodes) < w.nodesEach; {
		n := &node{ledger: l, process: p, dropsOrphans: w.chance(0.3)}
		if w.chance(w.lateStarts) {
			w.reached("started on a node that lags")
			w.during(w.seconds(5, 30), set(&n.lag, w.seconds(2, 30)))
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// travel takes a message into or out of the process.
func (p *process) travel(ctx context.Context, distance time.Duration) error {
	if !p.isDead {
		time.Sleep(distance)
	}
	for !p.isDead && time.Now().Before(p.frozenUntil) {
		service.Sleep(p.life, time.Until(p.frozenUntil))
	}
	if p.isDead {
		time.Sleep(time.Millisecond) // A loop that ignores its context still lets time pass.
		return errKilled
	}
	return ctx.Err()
}

func (p *process) pass(e edge) {
	if waiting := p.ambush; waiting.do != nil && waiting.at == e {
		p.ambush = ambush{}
		waiting.do(p)
	}
}

func (p *process) kill() {
	if !p.isDead {
		p.w.logf("%s is killed", p.name)
	}
	p.isDead = true
	p.server.cut(p)
	p.stop()
}

func (p *process) quorum(r *route, side protocol.Side) *ethrpc.Quorum {
	var nodes []ethrpc.Client
	for _, n := range p.nodes[r.index][side] {
		nodes = append(nodes, n)
	}
	return ethrpc.NewQuorum(nodes...)
}

func (p *process) openClient(r *route) *sending.Client {
	config := client.Config{Deployment: r.Deployment}
	if r.sharesHome {
		config.Network, config.Brindle.URLs = protocol.Network{r.routes[0].Route, r.routes[1].Route}, []string{"simulated"}
		config.Routes = map[string]client.NodeConfig{r.other().Name: config.Brindle}
	}
	return must.Get(sending.Over(reading.OpenWith(config, func(chainID uint64, _ ...string) *ethrpc.Quorum {
		switch chainID {
		case r.Ashgrove.ChainID:
			return p.quorum(r, protocol.Ashgrove)
		case r.Brindle.ChainID:
			return p.quorum(r, protocol.Brindle)
		}
		return p.quorum(r.other(), protocol.Brindle)
	})))
}

func (p *process) openStore(ctx context.Context) (*store.Store, error) {
	first := p.w.routes[0]
	return store.OpenThrough(ctx, p.server.path, first.Route, first.treasuryKey.Address(), func(db *database.DB) { p.server.connect(p, db) })
}

// Write takes the process's output into the trace.
func (p *process) Write(line []byte) (int, error) {
	if !p.isDead {
		p.w.logf("%s: %s", p.name, strings.TrimSpace(string(line)))
	}
	return len(line), nil
}

func (p *process) log() *slog.Logger {
	timeless := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{ReplaceAttr: timeless}))
}

// startReplica is `trestle gateway`.
func (w *world) startReplica(index int) {
	p := w.newProcess(fmt.Sprint("replica ", index))
	config := gateway.DefaultConfig()
	config.Listen, config.Retention.Duration = p.name, w.retention
	for _, a := range w.accounts {
		config.APIKeys = append(config.APIKeys,
			intake.APIKey{Name: "all" + a.name, Account: a.name, SHA256: intake.HashSecret(a.secret()), Scopes: intake.Scopes},
			intake.APIKey{Name: "little" + a.name, Account: a.name, SHA256: intake.HashSecret(a.smallSecret()), Scopes: intake.Scopes, MaxAmount: new(smallLimit)})
	}
	if len(w.replicas) > 1 {
		config.Database = "postgres://shared"
	}
	around := gateway.Surroundings{OpenStore: p.openStore, Log: p.log(), Metrics: prometheus.NewRegistry()}
	for _, r := range w.routes {
		around.Network, around.Routes = append(around.Network, r.Route), append(around.Routes, p.newWorker(r))
	}
	if w.hasHook {
		around.Screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if err := p.travel(ctx, p.distance); err != nil {
				return nil, err
			}
			decisions, err := w.screen(candidates)
			return decisions, errors.Join(err, p.travel(ctx, p.distance))
		}
	}
	replica := gateway.NewReplica(config, around)
	p.api, w.replicas[index] = replica, p
	go func() {
		defer func() { p.server.users-- }()
		for _, worker := range around.Routes {
			defer worker.Bridge.Close()
		}
		if err := replica.Work(p.life); !p.isDead {
			w.fail(crashed, "%s has stopped: %v", p.name, err)
		}
	}()
}

func (p *process) newWorker(r *route) *gateway.Worker {
	worker := &gateway.Worker{
		OpenRoute: gateway.OpenRoute{Route: r.Route, Float: r.float, Key: r.treasuryKey, SponsorKey: r.treasuryKey, Bridge: p.openClient(r)},
		Log:       p.log().With("route", r.Name), Metrics: prometheus.NewRegistry(),
	}
	if r.hasSponsorKey {
		worker.SponsorKey = r.sponsorKey
	}
	for side, nodes := range p.nodes[r.index] {
		worker.BookLedgers[side] = statement.Ledger{Nodes: p.quorum(r, protocol.Side(side)), Token: nodes[0].contract.End.Token, Transactions: nodes[0].costs}
	}
	return worker
}

// costs reads a block for the statements.
func (n *node) costs(ctx context.Context, number uint64, accounts []common.Address) ([]statement.Transaction, error) {
	return ask(ctx, n, func(blocks []*block) (own []statement.Transaction, _ error) {
		if number >= uint64(len(blocks)) {
			return nil, ethrpc.ErrNotFound
		}
		for _, r := range blocks[number].receipts {
			if r.signed != nil && slices.Contains(accounts, r.From) {
				cost := store.Cost{Block: number, Account: r.From, Hash: r.Hash, Gas: new(big.Int).SetUint64(r.GasUsed), Value: r.signed.Value(), HasReverted: r.Err != nil}
				own = append(own, statement.Transaction{Cost: cost, Nonce: r.signed.Nonce()})
			}
		}
		return own, nil
	})
}

// command runs one of the operator's commands.
func (p *process) command(run func([]recovery.Config) error) error {
	defer func() { p.server.users-- }()
	db, err := p.openStore(p.life)
	if err != nil {
		return err
	}
	defer db.Close()
	var routes []recovery.Config
	for _, r := range p.w.routes {
		config := recovery.Config{Client: p.openClient(r), Key: r.treasuryKey, Store: db, Out: p}
		defer config.Client.Close()
		if !r.IsFirst {
			if config.Store, err = db.Route(p.life, r.Route, r.treasuryKey.Address()); err != nil {
				return err
			}
		}
		routes = append(routes, config)
	}
	return run(routes)
}

// recover is `trestle gateway recover --pay-queued --cancel`.
func (p *process) recover(cancel []string) error {
	return p.command(func(routes []recovery.Config) error {
		for i := range routes {
			routes[i].Cancel, routes[i].PayQueued = cancel, true
		}
		return recovery.Run(p.life, routes...)
	})
}

// settleDoubts is `trestle gateway doubts`, and then `trestle gateway settle`.
func (p *process) settleDoubts(decide func(payments.Payment) (decision string)) error {
	return p.command(func(routes []recovery.Config) error {
		decisions := map[string]recovery.Decision{}
		for _, route := range routes {
			if err := recovery.Doubts(p.life, route, func(d *recovery.Doubt) error {
				decisions[d.ID] = recovery.Decision(decide(d.Payment))
				fmt.Fprintf(p, "%s (%s) is %s, and in doubt: %s. The decision is %s", d.IdempotencyKey, d.ID, d.Status, d.Evidence(), decisions[d.ID])
				return nil
			}); err != nil {
				return err
			}
		}
		return recovery.Settle(p.life, decisions, routes...)
	})
}
