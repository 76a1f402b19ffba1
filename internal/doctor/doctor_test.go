package doctor

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/service/tlstest"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
)

// Mistakes about keys, contracts, balances and feeds are made in ops/anvil.

func expect(t *testing.T, r Report, grade Grade, text string) {
	t.Helper()
	if !slices.ContainsFunc(r, func(f Finding) bool {
		return f.Grade == grade && strings.Contains(f.Text, text) && (f.Fix == "") == (grade == Fine)
	}) {
		t.Errorf("want %s: %q, in %+v", grade, text, r)
	}
}

// pruned is a node that has the state of its head alone.
type pruned struct {
	chain.Ledger
	head common.Hash
}

func (p pruned) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if at != p.head {
		return nil, errors.New("missing trie node")
	}
	return p.Ledger.Call(ctx, call, at)
}

func TestARunningNetworkIsHealthyAndAPrunedNodeIsNot(t *testing.T) {
	n := networktest.Start(t, network.Options{})
	for role, examine := range map[network.Role]func(context.Context, string) Report{
		network.Signer: Signer, network.Coordinator: Coordinator, network.Monitor: Monitor,
	} {
		report := examine(t.Context(), n.ConfigFile(n.WithRole(role)[0]))
		if !report.Healthy() {
			report.Print(t.Output())
			t.Errorf("a working %s has a fault", role)
		}
		expect(t, report, Warning, "creation cannot be checked")
		expect(t, report, Warning, "rehearsal")
	}

	vault := genesis.Deployment.Ashgrove
	nodes := chain.Dial(vault.ChainID, n.Validators(scenario.Ashgrove)[0].URL())
	defer nodes.Close()
	e := &end{nodes: nodes}
	networktest.Eventually(t, func() (err error) {
		if e.head, err = nodes.Head(t.Context()); err == nil && e.head.Number == 0 {
			err = errors.New("there is no block yet")
		}
		return err
	})
	e.Bridge = chain.Bridge{Ledger: pruned{nodes, e.head.Hash}, End: vault}
	var r Report
	r.checkHistory(t.Context(), e, "state")
	expect(t, r, Fault, "missing trie node")
	r.checkHead(t.Context(), e, "node") // with no age allowed
	expect(t, r, Fault, "old")
}

func TestTheClockIsJudgedByBothLedgers(t *testing.T) {
	for _, c := range []struct {
		ages  [2]time.Duration
		grade Grade
	}{
		{[2]time.Duration{time.Minute, -time.Second}, Fine},
		{[2]time.Duration{time.Second, -3 * time.Second}, Fault},
		{[2]time.Duration{time.Minute, 50 * time.Second}, Warning},
	} {
		var r Report
		allowed := ledger{skew: 2 * time.Second}
		r.checkClock([]*end{{ledger: allowed, age: c.ages[0]}, {ledger: allowed, age: c.ages[1]}})
		expect(t, r, c.grade, "")
	}
}

func TestWhatIsExposedOrExpiringIsPointedOut(t *testing.T) {
	var files service.TLS
	var r Report
	for _, lifetime := range []time.Duration{-time.Hour, time.Hour} {
		files.CertFile, files.KeyFile = tlstest.Issue(t, t.TempDir(), lifetime)
		if err := os.Chmod(files.KeyFile, 0o644); err != nil {
			t.Fatal(err)
		}
		r.checkListeners(&listener{address: ":7400"}, service.Ops{Listen: "0.0.0.0:9400", TLS: files})
	}
	r.checkDataDir(files.CertFile + "/data")
	expect(t, r, Warning, "without TLS")
	expect(t, r, Warning, "open to anyone")
	expect(t, r, Warning, "every user")
	expect(t, r, Warning, "last day")
	expect(t, r, Fault, "last day")
	expect(t, r, Fault, "not a directory")
}
