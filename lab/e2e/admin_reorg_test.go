package e2e

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/load"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func (w *world) awaitBlocks(side protocol.Side, blocks uint64) {
	height := w.height(side) + blocks
	networktest.Eventually(w.t, func() error {
		if w.height(side) < height {
			return errors.New("the ledger is not there yet")
		}
		return nil
	})
}

// A wallet pauses, since a stand-in's reorg never drops a transaction of the bridge's own accounts.
func TestAPauseThatWaitsOutlastsAShallowReorg(t *testing.T) {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{8, 16, 32}
	w, wallet := start(t, network.Options{Scenario: s, Shape: ledgersOnly.Shape}), network.WalletKey(1)
	w.admin("done", "add-monitor", w.net.Accounts[wallet].Hex(), "--only", "ashgrove", "--send")
	w.awaitBlocks(protocol.Ashgrove, 3)

	pause := w.startAdmin([]string{"pause", "--only", "ashgrove", "--send", "--keystore", w.net.Keystore(wallet)})
	networktest.Eventually(t, func() error {
		if !w.status(deployed.Ashgrove).Paused {
			return errors.New("the Vault is running")
		}
		return nil
	})
	_, err := w.net.Ledger(protocol.Ashgrove).Reorg(t.Context(), control.Reorg{Depth: 3, DropShare: 1})
	w.must(err)
	pause.Expect(0, "ashgrove: done")
	if status := w.status(deployed.Ashgrove); !status.Paused || w.height(protocol.Ashgrove) < status.LastPause.PausedAt+31 {
		t.Errorf("`pause --send` exited 0, and the pause is not final: %+v", status.LastPause)
	}
}

func TestAPauseNeedNotWaitAndItsBlockCanBeAskedFor(t *testing.T) {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{8, 16, 32}
	w := start(t, network.Options{Scenario: s, Shape: ledgersOnly.Shape})
	said := w.admin("ashgrove: done", "pause", "--only", "ashgrove", "--send", "--wait=false")
	least := regexp.MustCompile(`--min-block (\S+)`).FindStringSubmatch(said)
	if least == nil || strings.Contains(said, "finality") {
		t.Fatalf("it said:\n%s", said)
	}
	w.admin("ashgrove: paused", "status", "--min-block", least[1])
	w.adminFails("cannot tell", "status", "--min-block", "ashgrove:1000000")
	w.startAdmin([]string{"status", "--min-block", "12"}).Expect(64, "not a minimum block")
}

// With blocks of a second, a node is four blocks behind during a reorg of six.
func TestTheAuditOfARunningNetworkAccusesNobodyDuringAReorg(t *testing.T) {
	s, err := scenario.Parse("drill", []byte(drillScenario))
	must.NoError(t, err)
	s.Ashgrove.Confirmations = []uint64{8, 16, 32}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 3, Signers: 3, Coordinators: 1}})
	users, err := load.New(s.Schedule(), w.net.Plan)
	w.must(err)
	w.background(func(ctx context.Context) { users.Run(ctx, time.Now()) })
	w.awaitBlocks(protocol.Ashgrove, 15)

	leader, _, err := w.net.Ledger(protocol.Ashgrove).Leader(t.Context())
	w.must(err)
	behind := w.net.Validators(protocol.Ashgrove)[2-leader/2]
	_, err = w.net.Control(behind).Lag(t.Context(), 4*time.Second)
	w.must(err)
	w.awaitBlocks(protocol.Ashgrove, 6)
	ashgrove, brindle := ethrpc.Dial(deployed.Ashgrove.ChainID, behind.URL()), ethrpc.Dial(deployed.Brindle.ChainID, w.url(protocol.Brindle))
	defer ashgrove.Close()
	defer brindle.Close()
	own := audit.Contracts{{RPC: ashgrove, End: deployed.Ashgrove}, {RPC: brindle, End: deployed.Brindle}}

	_, err = w.net.Ledger(protocol.Ashgrove).Reorg(t.Context(), control.Reorg{Depth: 6})
	w.must(err)
	until := time.Now().Add(8 * time.Second)
	networktest.Eventually(t, func() error {
		snapshot, err := audit.ReadNewest(t.Context(), own, audit.Freshness{})
		if err != nil {
			return err
		}
		if report := audit.Judge(snapshot, 0, 0); !report.Sound {
			t.Fatalf("an honest bridge is accused:\n%s", report)
		}
		if time.Now().Before(until) {
			return errors.New("the node may not have taken the reorg yet")
		}
		return nil
	})
}
