// Package networktest starts real networks for end-to-end tests.
package networktest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Patience bounds every wait. It is for a slow, busy machine: no test should come near it.
const Patience = 3 * time.Minute

// Root returns the repository's folder.
func Root(t testing.TB) string {
	t.Helper()
	root, err := findRoot()
	must.NoError(t, err)
	return root
}

var findRoot = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(filepath.Dir(strings.TrimSpace(string(module)))), err
})

// Programs brings the binaries in bin/ up to date, once for each test binary, and returns their paths.
func Programs(t testing.TB) network.Programs {
	t.Helper()
	programs, err := build()
	must.NoError(t, err)
	return programs
}

var build = sync.OnceValues(func() (network.Programs, error) {
	root, err := findRoot()
	if err != nil {
		return network.Programs{}, err
	}
	bin := filepath.Join(root, "bin")
	if err := os.MkdirAll(bin, 0o750); err != nil {
		return network.Programs{}, err
	}
	// Packages are tested side by side. The first builds, and the rest find nothing left to do.
	lock := flock.New(filepath.Join(bin, ".lock"))
	if err := lock.Lock(); err != nil {
		return network.Programs{}, err
	}
	defer lock.Close()
	if output, err := exec.Command("make", "-C", root, "build").CombinedOutput(); err != nil {
		return network.Programs{}, fmt.Errorf("build the programs: %w\n%s", err, output)
	}
	programs := network.Programs{Trestle: filepath.Join(bin, "trestle"), Lab: filepath.Join(bin, "trestle-lab")}
	// go test caches a result until a file that the test looked at changes, and it cannot see what the build read.
	for _, program := range []string{programs.Trestle, programs.Lab} {
		if _, err := os.Stat(program); err != nil {
			return network.Programs{}, err
		}
	}
	return programs, nil
})

// Quick is a scenario without traffic, with one-second blocks and shallow lanes, for a test to adjust.
func Quick() *scenario.Scenario {
	s := scenario.Default()
	s.Name, s.Duration.Duration = "test", time.Second
	for _, ledger := range []*scenario.ChainSettings{&s.Ashgrove, &s.Brindle} {
		ledger.BlockTime.Duration, ledger.Confirmations = time.Second, []uint64{2, 3, 4}
	}
	return s
}

// Start starts a network that stops with the test. The test fails if a process crashes, and if it fails it shows
// the end of every log. Options left out default to Quick, the Light shape and three wallets.
func Start(t testing.TB, options network.Options) *network.Network {
	t.Helper()
	if options.Scenario == nil {
		options.Scenario = Quick()
	}
	if options.Shape == (network.Shape{}) {
		options.Shape = network.Light
	}
	if options.Wallets == 0 {
		options.Wallets = 3
	}
	plan, err := network.Create(t.TempDir(), options)
	must.NoError(t, err)
	return Resume(t, plan, "")
}

// Resume is Start for a plan that exists. host is empty unless the plan has hosts.
func Resume(t testing.TB, plan *network.Plan, host string) *network.Network {
	t.Helper()
	programs := Programs(t)
	ShowLogsOnFailure(t, plan.Dir)
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	n, err := plan.Start(ctx, network.StartOptions{Programs: programs, Host: host, Progress: func(line string) { t.Log(line) }})
	must.NoError(t, err)
	t.Cleanup(func() {
		n.Close()
		for len(n.Crashes) > 0 {
			t.Error(<-n.Crashes)
		}
		for len(n.OptionalCrashes) > 0 {
			t.Error(<-n.OptionalCrashes)
		}
	})
	return n
}

// ShowLogsOnFailure prints the end of each log of the network in dir, if the test fails.
func ShowLogsOnFailure(t testing.TB, dir string) {
	const shownBytes = 2 << 10
	t.Cleanup(func() {
		plan, err := network.Load(dir)
		if err != nil || !t.Failed() {
			return
		}
		for _, m := range plan.Members() {
			log, _ := os.ReadFile(plan.LogFile(m))
			t.Logf("the log of %s ends with:\n%s", m.Name, log[max(0, len(log)-shownBytes):])
		}
	})
}

// ReorgFrom replaces a ledger's blocks from the given one on, and drops their transactions.
func ReorgFrom(t testing.TB, n *network.Network, chain protocol.Side, block uint64) {
	t.Helper()
	ledger := n.Ledger(chain)
	status, err := ledger.Halt(t.Context(), true) // so that the depth is still right when the reorg comes
	if err == nil {
		_, err = ledger.Reorg(t.Context(), control.Reorg{Depth: int(status.Head.Number - block + 1), DropShare: 1})
	}
	if err == nil {
		_, err = ledger.Halt(t.Context(), false)
	}
	must.NoError(t, err)
}

// AwaitPooled waits until that many transactions wait for a block of the ledger.
func AwaitPooled(t testing.TB, n *network.Network, chain protocol.Side, count int) {
	t.Helper()
	Eventually(t, func() error {
		status, err := n.Ledger(chain)[0].Status(t.Context())
		if err == nil && status.Pooled < count {
			err = fmt.Errorf("the pool has %d transactions, not %d", status.Pooled, count)
		}
		return err
	})
}

// Eventually waits until check returns nil, and fails the test with its last error if that takes too long.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", Patience, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}
