package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/consensus"
	"trestle.example/trestle/lab/ledger/peer"
	"trestle.example/trestle/lab/ledger/replica"
)

// errClosed is why a node stops when nothing is wrong.
var errClosed = errors.New("the node is closed")

// Node is a running validator or follower.
type Node struct {
	cfg       Config
	log       *slog.Logger
	replica   *replica.Replica
	peers     []*peer.Client // the validators, less this node
	relay     *peer.Relay
	validator *consensus.Validator // nil on a follower, as are producer and clock
	producer  *producer
	clock     *clock
	ready     atomic.Bool
	target    atomic.Uint64 // the entry that the node is catching up to
	lag       atomic.Int64
	held      heldEntries

	ctx     context.Context
	stop    context.CancelCauseFunc
	tasks   sync.WaitGroup
	closers []func() error
	// serving is held for reading by every request, so that the disk is not closed under one.
	serving sync.RWMutex
	closed  sync.Once
}

// Start binds the node's ports, opens its folder and returns. The node then catches up in the background.
func Start(cfg Config, log *slog.Logger) (*Node, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, log: log, held: heldEntries{wake: make(chan struct{}, 1)}}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	if err := n.start(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// Done is closed when the node has failed or been closed.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Close stops the node, and returns the failure that had stopped it already, if any.
func (n *Node) Close() (err error) {
	n.closed.Do(func() {
		n.stop(errClosed)
		if cause := context.Cause(n.ctx); !errors.Is(cause, errClosed) {
			err = cause
		}
		n.tasks.Wait()
		n.serving.Lock()
		defer n.serving.Unlock()
		for _, closer := range slices.Backward(n.closers) {
			if failure := closer(); !errors.Is(failure, net.ErrClosed) {
				err = errors.Join(err, failure)
			}
		}
	})
	return err
}

func (n *Node) start() error {
	ports, err := n.bind() // first, so that a port in use leaves the folder untouched
	if err != nil {
		return err
	}
	if err := n.openReplica(); err != nil {
		return err
	}
	for _, v := range n.cfg.Validators {
		if v.ID != n.cfg.ID {
			client := peer.Dial(v.ID, v.Peer, n.replica.Genesis())
			n.peers = append(n.peers, client)
			n.closers = append(n.closers, func() error { client.Close(); return nil })
		}
	}
	n.relay = peer.NewRelay(n.peers, n.replica.Pool)
	rpc, err := n.rpcHandler()
	if err != nil {
		return err
	}
	if n.cfg.IsValidator() {
		if err := n.startValidator(ports); err != nil {
			return err
		}
	} else {
		n.tasks.Go(func() { n.follow(n.ctx) })
	}
	n.tasks.Go(func() {
		if n.catchUp() { // until then its pool may be as old as its disk
			n.tasks.Go(n.watchBranch)
			n.relay.Run(n.ctx)
		}
	})
	n.serve(ports.rpc, rpc)
	n.serve(ports.control, n.controlHandler())
	n.log.Info("started", "validator", n.cfg.IsValidator(), "head", n.replica.Head().Number, "rpc", ports.rpc.Addr())
	return nil
}

type listeners struct{ rpc, control, peer, raft net.Listener }

func (n *Node) bind() (ports listeners, err error) {
	listen := func(key, address string) net.Listener {
		listener, failure := net.Listen("tcp", address)
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("listen.%s: %w", key, failure))
			return nil
		}
		n.own(listener)
		return listener
	}
	ports.rpc, ports.control = listen("rpc", n.cfg.Listen.RPC), listen("control", n.cfg.Listen.Control)
	if n.cfg.IsValidator() {
		ports.peer, ports.raft = listen("peer", n.cfg.Listen.Peer), listen("raft", n.cfg.Listen.Raft)
	}
	return ports, err
}

func (n *Node) openReplica() error {
	c, err := chain.Open(chain.Config{
		DataDir: n.cfg.DataDir, GenesisDir: n.cfg.GenesisDir, CacheMiB: n.cfg.CacheMiB,
		ChainID: n.cfg.Chain.ID, GasLimit: n.cfg.Chain.GasLimit, Fork: n.cfg.Chain.Fork,
		MaxTxBytes: n.cfg.Chain.MaxTxKiB << 10, MaxTxGas: n.cfg.Chain.MaxTxGas, MaxCallGas: max(n.cfg.Chain.MaxTxGas, DefaultMaxTxGas),
	})
	if err != nil {
		return err
	}
	n.own(c)
	n.replica, err = replica.Open(c, n.cfg.PoolSize, n.cfg.IsValidator(), n.log)
	return err
}

func (n *Node) startValidator(ports listeners) (err error) {
	var others []consensus.Peer
	for _, client := range n.peers {
		i := slices.IndexFunc(n.cfg.Validators, func(v Validator) bool { return v.ID == client.ID })
		others = append(others, consensus.Peer{ID: client.ID, Address: n.cfg.Validators[i].Raft, Position: client.Position})
	}
	n.validator, err = consensus.Open(consensus.Config{
		ID: n.cfg.ID, Ledger: n.replica.Genesis(), Dir: filepath.Join(n.cfg.DataDir, "raft"), Listener: ports.raft,
		Peers: others, LogSize: n.cfg.RaftLogSize, Log: n.log,
	})
	if err != nil {
		return err
	}
	n.own(n.validator)
	n.clock = &clock{own: n.cfg.Clock, readings: make([]clockReading, len(n.peers))}
	for i, other := range n.peers {
		n.tasks.Go(func() { n.clock.watch(n.ctx, i, other) })
	}
	n.producer = &producer{cfg: &n.cfg, log: n.log, clock: n.clock, replica: n.replica, validator: n.validator, lags: n.lags, commands: make(chan command)}
	n.run(func() error { return n.validator.Run(n.ctx, agreed{n.replica, n}) })
	n.run(func() error { return n.producer.run(n.ctx) })
	n.tasks.Go(n.applyHeld)
	n.tasks.Go(n.resignWhileLagging)
	n.serve(ports.peer, peer.Validator{
		ID: n.cfg.ID, Genesis: n.replica.Genesis(), Log: n.replica, Clock: n.cfg.Clock,
		Confirm: n.confirm, Position: n.validator.Position, Admit: n.admitFromPeer,
	}.Handler())
	return nil
}

func (n *Node) own(resource io.Closer) { n.closers = append(n.closers, resource.Close) }

// run stops the node if the task fails.
func (n *Node) run(task func() error) {
	n.tasks.Go(func() {
		if err := task(); err != nil {
			n.stop(err)
		}
	})
}

func (n *Node) serve(listener net.Listener, handler http.Handler) {
	server := &http.Server{
		ReadHeaderTimeout: 30 * time.Second,
		BaseContext:       func(net.Listener) context.Context { return n.ctx },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			n.serving.RLock()
			defer n.serving.RUnlock()
			if n.ctx.Err() != nil {
				http.Error(w, errClosed.Error(), http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(w, r)
		}),
	}
	n.run(func() error { return server.Serve(listener) })
	n.run(func() error { <-n.ctx.Done(); return server.Close() })
}
