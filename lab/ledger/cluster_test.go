package ledger_test

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
	"trestle.example/trestle/lab/supervisor"
)

// TestMain lets the test binary be a node, so that tests can kill and freeze real processes.
func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := ledger.Run(ctx, os.Args[2])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// cluster is a ledger whose nodes are processes, joined by links that can be cut.
type cluster struct {
	*supervisor.Supervisor
	t       testing.TB
	members []member // the validators, then the followers
	control control.Ledger
}

type member struct {
	*ledgertest.Node
	process *supervisor.Process
}

func startCluster(t testing.TB, options ledgertest.Options) *cluster {
	configs := ledgertest.Configs(t, options)
	c := &cluster{t: t, Supervisor: must.Get(supervisor.New(func(crash supervisor.Crash) { t.Error(crash) }))}
	t.Cleanup(c.Close)
	for _, cfg := range configs {
		for i := range cfg.Validators {
			if v := &cfg.Validators[i]; v.ID != cfg.ID {
				v.Peer, v.Raft = c.link(cfg.ID, v.ID, v.Peer), c.link(cfg.ID, v.ID, v.Raft)
			}
		}
		path := cfg.DataDir + ".toml"
		must.NoError(t, os.WriteFile(path, must.Get(toml.Marshal(cfg)), 0o600))
		m := member{ledgertest.NewNode(t, cfg), must.Get(c.Start(supervisor.Spec{
			Name: cfg.ID, Command: []string{must.Get(os.Executable()), "node", path}, DataDir: cfg.DataDir, LogFile: cfg.DataDir + ".log",
		}))}
		if c.members = append(c.members, m); cfg.IsValidator() {
			c.control = append(c.control, m.Control)
		}
	}
	t.Cleanup(c.showLogsOfFailure)
	for _, m := range c.members {
		m.AwaitReady()
	}
	return c
}

func (c *cluster) link(client, server, target string) string {
	address := ledgertest.FreeAddress(c.t)
	must.NoError(c.t, c.Connect(client, server, address, target))
	return address
}

func (c *cluster) showLogsOfFailure() {
	for _, m := range c.members {
		if log, err := os.ReadFile(m.process.LogFile); err == nil && c.t.Failed() {
			c.t.Logf("%s:\n%s", m.Config.ID, log[max(0, len(log)-6000):])
		}
	}
}

// roles returns the leader, and the other two validators.
func (c *cluster) roles() (leader, second, third member) {
	ctx, cancel := context.WithTimeout(c.t.Context(), ledgertest.Patience)
	defer cancel()
	i, _, err := c.control.Leader(ctx)
	must.NoError(c.t, err)
	return c.members[i], c.members[(i+1)%3], c.members[(i+2)%3]
}

// advance waits until the node has applied n more entries.
func (m member) advance(n uint64) control.Status {
	return m.reach(m.AwaitStatus().Seq + n)
}

func (m member) reach(seq uint64) control.Status {
	return m.Await(fmt.Sprint("to reach entry ", seq), func(s control.Status) bool { return s.Ready && s.Seq >= seq })
}
