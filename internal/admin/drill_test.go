package admin_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/lab/fault"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/load"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// The drills follow docs/runbooks/recovery.md, step by step, while users keep sending.

const drillScenario = `
name     = "drill"
seed     = 5
duration = "10m"

[ashgrove]
block_time    = "1s"
confirmations = [2, 3, 4]

[brindle]
block_time    = "1s"
confirmations = [2, 3, 4]

[caps]
burst = 2_000_000

[users]
count       = 1_000
idle_supply = 100_000_000

[[traffic]]
at            = "0s"
deposits      = 5
burns         = 5
stuck_share   = 0.15
blocked_share = 0.1
amounts = [
  { share = 0.8, min = 10,     max = 1_000 },
  { share = 0.1, min = 1_000,  max = 25_000 },
  { share = 0.1, min = 25_000, max = 50_000 },
]
`

type drill struct {
	operator
	users     *load.Generator
	stopUsers func()
	// orphaned has every transaction that succeeded in a block that a reorg then replaced.
	orphaned sync.Map
}

func startDrill(t *testing.T) *drill {
	t.Parallel()
	s, err := scenario.Parse("drill", []byte(drillScenario))
	must(t, err)
	d := &drill{operator: operator{networktest.Start(t, network.Options{Scenario: s}), t}}

	var ledgers [2]load.Ledger
	for _, ledger := range scenario.Chains {
		ledgers[ledger] = load.Ledger{ChainID: genesis.End(ledger).ChainID, Bridge: genesis.End(ledger).Bridge, URLs: []string{d.url(ledger)}}
	}
	d.users, err = load.New(s.Schedule(), ledgers)
	must(t, err)
	d.stopUsers = d.background(func(ctx context.Context) { d.users.Run(ctx, time.Now()) })
	for _, ledger := range scenario.Chains {
		d.background(func(ctx context.Context) {
			var branch []control.Block
			_ = d.Ledger(ledger).Follow(ctx, func(p control.Publication) error { // It ends only with ctx.
				d.users.Observe(ledger, p)
				kept := len(branch) - p.Replaced
				d.noteOrphans(branch[kept:])
				branch = append(branch[:kept], p.Blocks...)
				return nil
			})
		})
	}
	d.awaitTraffic(audit.Report{}, 40)
	return d
}

func (d *drill) noteOrphans(blocks []control.Block) {
	for _, block := range blocks {
		for _, receipt := range block.Receipts {
			if receipt.Status == types.ReceiptStatusSuccessful {
				d.orphaned.Store(receipt.TxHash, true)
			}
		}
	}
}

func (d *drill) background(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() { cancel(); running.Wait() }
	d.t.Cleanup(stop)
	return stop
}

// awaitAudit audits until the report is as wanted. The bridge must be sound all the while.
func (d *drill) awaitAudit(wanted func(audit.Report) bool) (report audit.Report) {
	d.t.Helper()
	networktest.Eventually(d.t, func() error {
		if report = d.audit(); !report.Sound {
			d.t.Fatalf("unsound:\n%s", &report)
		}
		if !wanted(report) {
			time.Sleep(500 * time.Millisecond) // Nothing changes within a block, and an audit is a process.
			return errors.New(report.String())
		}
		return nil
	})
	return report
}

func (d *drill) awaitTraffic(since audit.Report, entries int) {
	d.t.Helper()
	d.awaitAudit(func(r audit.Report) bool {
		return r.Ashgrove.Delivered >= since.Ashgrove.Delivered+entries && r.Brindle.Delivered >= since.Brindle.Delivered+entries
	})
}

// assess is steps 1 and 2. The monitor must have paused both ends by itself.
func (d *drill) assess() audit.Report {
	d.t.Helper()
	networktest.Eventually(d.t, func() error {
		if status := d.admin("epoch 0", "status"); strings.Contains(status, "running") {
			time.Sleep(500 * time.Millisecond)
			return errors.New(status)
		}
		return nil
	})
	d.admin("done", "pause", "--send")
	report := d.audit()
	if report.Sound {
		d.t.Fatalf("the audit finds nothing:\n%s", &report)
	}
	d.refused("not resuming", "resume", "--send")
	return report
}

// rotate is step 3.
func (d *drill) rotate(names ...string) {
	args, installs := []string{"rotate", "--send", "--wait"}, []func() error{}
	for _, name := range names {
		fresh, install, err := d.Rekey(d.Process(name))
		must(d.t, err)
		args, installs = append(args, "--remove", d.Accounts[name].Hex(), "--add", fresh.Hex()), append(installs, install)
	}
	d.admin("brindle: done", args...)
	for _, install := range installs {
		must(d.t, install())
	}
}

// repairAndResume is steps 4 to 7.
func (d *drill) repairAndResume() {
	d.t.Helper()
	d.admin("Nothing was sent", "repair", "--wait")
	d.refused("is not scheduled", "repair", "--check")
	report := d.audit()
	if report.Shortfall == 0 {
		d.admin("Not executed yet", "repair", "--send")
	} else {
		d.refused("first send "+report.Shortfall.String(), "repair", "--send")
		dollar, vault, amount := genesis.Deployment.Ashgrove.Token.Hex(), genesis.Deployment.Ashgrove.Bridge.Hex(), fmt.Sprint(uint64(report.Shortfall))
		d.cast(network.IssuerKey, scenario.Ashgrove, dollar, "mint(address,uint256)", vault, amount)
	}
	d.admin("exactly the 2 calls", "repair", "--check")
	d.admin("brindle: done", "repair", "--send", "--wait")
	d.admin("Nothing to do", "repair")

	report = d.audit()
	if !report.Sound || report.Backing != report.Supply+report.InFlight.Deposits+report.InFlight.Payouts {
		d.t.Fatalf("after the repair it should be backed exactly:\n%s", &report)
	}
	d.admin("brindle: done", "resume", "--send", "--wait")
	d.awaitTraffic(report, 60)
}

// settle stops the users, and lets everything arrive.
func (d *drill) settle() audit.Report {
	d.t.Helper()
	d.stopUsers()
	stopped := d.audit()
	report := d.awaitAudit(func(r audit.Report) bool {
		return r.InFlight == audit.InFlight{} && r.Ashgrove.To > stopped.Ashgrove.To+2 && r.Brindle.To > stopped.Brindle.To+2
	})
	if report.Ashgrove.Paused || report.Brindle.Paused {
		d.t.Fatalf("the monitor paused again:\n%s", &report)
	}
	return report
}

func TestDrillAfterATheft(t *testing.T) {
	d := startDrill(t)
	stolen := []string{"signer-1", "signer-2", "signer-3"}
	thief, err := fault.NewThief(d.Plan)
	must(t, err)
	for _, name := range stolen {
		key, err := d.Key(name)
		must(t, err)
		thief.Give(keys.InMemory(key))
	}
	d.background(thief.Run) // It never gives up.

	incident := d.assess()
	if incident.Shortfall == 0 || !slices.ContainsFunc(incident.Faults, func(f audit.Finding) bool {
		return f.Transfer != nil && f.Transfer.Recipient == d.Accounts[network.AttackerKey]
	}) {
		t.Fatalf("the audit does not name the thief:\n%s", &incident)
	}
	d.rotate(stolen...)
	d.repairAndResume()
	if report := d.settle(); len(report.History) == 0 {
		t.Error("the theft is not in the audit's history")
	}
	d.checkEveryTransferEndedOnce(incident)

	then := d.audit("--ashgrove-blocks", fmt.Sprint(":", incident.Ashgrove.To), "--brindle-blocks", fmt.Sprint(":", incident.Brindle.To))
	if then.Sound || then.Shortfall != incident.Shortfall {
		t.Errorf("an audit of those blocks should still show the theft:\n%s", &then)
	}
}

func TestDrillAfterATooDeepReorgOfAshgrove(t *testing.T) { reorgDrill(t, scenario.Ashgrove) }
func TestDrillAfterATooDeepReorgOfBrindle(t *testing.T)  { reorgDrill(t, scenario.Brindle) }

func reorgDrill(t *testing.T, ledger scenario.Chain) {
	const depth = 10
	d := startDrill(t)
	d.awaitAudit(func(r audit.Report) bool { return min(r.Ashgrove.To, r.Brindle.To) > depth })
	_, err := d.Ledger(ledger).Reorg(t.Context(), control.Reorg{Depth: depth, DropShare: 0.25})
	must(t, err)

	incident := d.assess()
	for _, signer := range d.WithRole(network.Signer) {
		networktest.Eventually(t, func() error {
			page, err := new(feed.Reader).Fetch(t.Context(), signer.URL(), protocol.Directions[ledger], 0, 0)
			if err == nil && page.State != protocol.Halted {
				err = fmt.Errorf("%s is %s", signer.Name, page.State)
			}
			return err
		})
	}
	d.repairAndResume()
	d.settle()
	d.checkEveryTransferEndedOnce(incident)
}
