// Package ledgertest runs a stand-in ledger inside a test's process.
package ledgertest

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/network"
)

// Patience bounds every wait. It is far more than anything takes, so that a busy machine fails no test.
const Patience = time.Minute

// Options describes a ledger. The zero value is one validator of chain 1337, with 1 s blocks.
type Options struct {
	Validators int
	Followers  int
	ChainID    uint64
	Alloc      types.GenesisAlloc
	// Adjust may change each node's config.
	Adjust func(*ledger.Config)
}

// Configs writes the genesis folder, and returns a config for each validator and then each follower.
func Configs(t testing.TB, options Options) []ledger.Config {
	t.Helper()
	dir := t.TempDir()
	genesis := filepath.Join(dir, "genesis")
	if _, err := statedir.Write(genesis, maps.All(options.Alloc)); err != nil {
		t.Fatal(err)
	}
	validators := make([]ledger.Validator, max(options.Validators, 1))
	for i := range validators {
		validators[i] = ledger.Validator{ID: fmt.Sprint("validator-", i+1), Peer: FreeAddress(t), Raft: FreeAddress(t)}
	}
	configs := make([]ledger.Config, len(validators)+options.Followers)
	for i := range configs {
		self := ledger.Validator{ID: fmt.Sprint("follower-", i+1-len(validators))}
		if i < len(validators) {
			self = validators[i]
		}
		configs[i] = ledger.Config{
			ID: self.ID, DataDir: filepath.Join(dir, self.ID), GenesisDir: genesis, ControlToken: "test",
			Listen:     ledger.Listen{RPC: FreeAddress(t), Control: FreeAddress(t), Peer: self.Peer, Raft: self.Raft},
			Chain:      ledger.Chain{ID: cmp.Or(options.ChainID, 1337), BlockTime: service.Duration{Duration: time.Second}},
			Validators: append([]ledger.Validator(nil), validators...),
		}
		if options.Adjust != nil {
			options.Adjust(&configs[i])
		}
	}
	return configs
}

// claimed is the range of ports that this process is handing out. The guards are held until it exits.
var claimed struct {
	sync.Mutex
	next, end int
	guards    []io.Closer
}

// FreeAddress returns a loopback address that no other test or network on this machine will be given, so it is still
// free when a node restarts.
func FreeAddress(t testing.TB) string {
	t.Helper()
	claimed.Lock()
	defer claimed.Unlock()
	if claimed.next == claimed.end {
		first, guard, err := network.ClaimPorts()
		must.NoError(t, err)
		claimed.next, claimed.end, claimed.guards = first+1, first+network.PortsPerNetwork, append(claimed.guards, guard)
	}
	address := fmt.Sprint("127.0.0.1:", claimed.next)
	claimed.next++
	awaitClosed(t, address)
	return address
}

// AwaitPortsClosed waits until a node that this process has stopped can be started again. Closing a listener is not
// enough: a child that another test is forking just then holds a copy of it until it execs.
func AwaitPortsClosed(t testing.TB, cfg ledger.Config) {
	t.Helper()
	for _, address := range []string{cfg.Listen.RPC, cfg.Listen.Control, cfg.Listen.Peer, cfg.Listen.Raft} {
		awaitClosed(t, address)
	}
}

func awaitClosed(t testing.TB, address string) {
	t.Helper()
	Eventually(t, address+" to close", func() bool {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			_ = conn.Close()
		}
		return err != nil
	})
}

// Cluster is a running ledger.
type Cluster struct {
	Nodes   []*Node // the validators, then the followers
	Control control.Ledger
}

// Node is one node of it.
type Node struct {
	Config   ledger.Config
	HTTP, WS string
	Control  control.Node

	t       testing.TB
	running *ledger.Node
}

// Start returns once every node is ready. The nodes stop with the test.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	l := &Cluster{}
	for _, cfg := range Configs(t, options) {
		node := NewNode(t, cfg)
		node.Start()
		if l.Nodes = append(l.Nodes, node); cfg.IsValidator() {
			l.Control = append(l.Control, node.Control)
		}
	}
	for _, node := range l.Nodes {
		node.AwaitReady()
	}
	return l
}

// NewNode returns a node that is not started.
func NewNode(t testing.TB, cfg ledger.Config) *Node {
	node := &Node{
		t: t, Config: cfg, HTTP: "http://" + cfg.Listen.RPC, WS: "ws://" + cfg.Listen.RPC,
		Control: control.Node{URL: "http://" + cfg.Listen.Control, Token: cfg.ControlToken},
	}
	t.Cleanup(node.Stop)
	return node
}

// Start starts the node on whatever its folder holds.
func (n *Node) Start() {
	n.t.Helper()
	log := slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", n.Config.ID)
	AwaitPortsClosed(n.t, n.Config)
	var err error
	if n.running, err = ledger.Start(n.Config, log); err != nil {
		n.t.Fatal(err)
	}
}

// Stop stops the node, if it runs.
func (n *Node) Stop() {
	if n.running == nil {
		return
	}
	if err := n.running.Close(); err != nil {
		n.t.Errorf("%s failed: %v", n.Config.ID, err)
	}
	n.running = nil
}

// AwaitReady waits until the node has caught up.
func (n *Node) AwaitReady() control.Status {
	n.t.Helper()
	return n.Await("to be ready", func(s control.Status) bool { return s.Ready })
}

// AwaitStatus waits until the node answers, ready or not.
func (n *Node) AwaitStatus() control.Status {
	return n.Await("to answer", func(control.Status) bool { return true })
}

// Await waits until the node's status is as wanted, and returns it.
func (n *Node) Await(what string, wanted func(control.Status) bool) (status control.Status) {
	n.t.Helper()
	Eventually(n.t, n.Config.ID+" "+what, func() bool {
		var err error
		status, err = n.Control.Status(n.t.Context())
		return err == nil && wanted(status)
	})
	return status
}

// Eventually waits until the condition holds.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
