package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/load"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/record"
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
	*world
	users     *load.Generator
	stopUsers func()
	// orphaned has every transaction that succeeded in a block that a reorg then replaced.
	orphaned sync.Map

	// current is the newest deployment file.
	current protocol.Deployment

	mu          sync.Mutex
	fromWallets [2][]record.Sent // what was sent besides the users' load
}

func startDrill(t *testing.T) *drill { return startDrillWith(t, network.Options{}) }

// startDrillWith sets the scenario and the wallets itself.
func startDrillWith(t *testing.T, options network.Options) *drill {
	s, err := scenario.Parse("drill", []byte(drillScenario))
	must.NoError(t, err)
	options.Scenario, options.Wallets = s, 5
	d := &drill{world: start(t, options), current: deployed}

	d.users, err = load.New(s.Schedule(), d.net.Plan)
	d.must(err)
	d.stopUsers = d.background(func(ctx context.Context) { d.users.Run(ctx, time.Now()) })
	for _, ledger := range protocol.Sides {
		d.background(func(ctx context.Context) {
			var branch []control.Block
			_ = d.net.Ledger(ledger).Follow(ctx, func(p control.Publication) error { // It ends only with ctx.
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

// audit audits the bridge in service.
func (d *drill) audit(args ...string) audit.Report {
	d.t.Helper()
	return d.auditOf(d.current, args...)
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

func (d *drill) awaitTraffic(since audit.Report, entries uint64) {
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
	d.adminFails("not resuming", "resume", "--send")
	return report
}

// rotate is step 3.
func (w *world) rotate(names ...string) {
	args, installs := []string{"rotate", "--send", "--wait"}, []func() error{}
	for _, name := range names {
		fresh, install, err := w.net.Rekey(w.net.Process(name))
		w.must(err)
		args, installs = append(args, "--remove", w.key(name).Address().Hex(), "--add", fresh.Hex()), append(installs, install)
	}
	w.admin("brindle: done", args...)
	for _, install := range installs {
		w.must(install())
	}
}

// keepFees is for the users' load, which never asks what the fees are.
const keepFees = "--keep-fees"

// repairAndResume is steps 4 to 7.
func (d *drill) repairAndResume() {
	d.t.Helper()
	d.admin("Nothing was sent", "repair", keepFees, "--wait")
	d.adminFails("is not scheduled", "repair", keepFees, "--check")
	report := d.audit()
	if report.Shortfall == 0 {
		d.admin("Not executed yet", "repair", keepFees, "--send")
	} else {
		d.adminFails("first send "+report.Shortfall.String(), "repair", keepFees, "--send")
		end, amount := deployed.Ashgrove, fmt.Sprint(uint64(report.Shortfall))
		d.cast(network.IssuerKey, protocol.Ashgrove, end.Token.Hex(), "mint(address,uint256)", end.Custodian.Hex(), amount)
	}
	calls := 2
	if slices.ContainsFunc(report.Faults, func(f audit.Finding) bool { return f.Kind == audit.BadDebt }) {
		calls++
	}
	d.admin(fmt.Sprintf("exactly the %d calls", calls), "repair", keepFees, "--check")
	d.admin("brindle: done", "repair", keepFees, "--send", "--wait")
	d.admin("Nothing to do", "repair", keepFees)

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
	d.startThief()

	incident := d.assess()
	if incident.Shortfall == 0 || !slices.ContainsFunc(incident.Faults, func(f audit.Finding) bool {
		return f.Transfer != nil && f.Transfer.Recipient == d.net.Accounts[network.AttackerKey]
	}) {
		t.Fatalf("the audit does not name the thief:\n%s", &incident)
	}
	d.rotate(stolen...)
	d.repairAndResume()
	if report := d.settle(); len(report.History) == 0 {
		t.Error("the theft is not in the audit's history")
	}
	d.checkEveryTransferEndedOnce(incident)
	progress := filepath.Join(t.TempDir(), "audit.json")
	for range 2 { // The second replay goes on from the first.
		if full := d.audit("--full", "--progress-file", progress); !full.Sound || !full.Full || full.Ashgrove.Unread+full.Brindle.Unread > 0 {
			t.Errorf("the replay should find the bridge sound:\n%s", &full)
		}
	}

	then := d.audit("--ashgrove-blocks", fmt.Sprint(":", incident.Ashgrove.To), "--brindle-blocks", fmt.Sprint(":", incident.Brindle.To))
	if then.Sound || then.Shortfall != incident.Shortfall {
		t.Errorf("an audit of those blocks should still show the theft:\n%s", &then)
	}
}

func TestDrillAfterATooDeepReorgOfAshgrove(t *testing.T) { reorgDrill(t, protocol.Ashgrove) }
func TestDrillAfterATooDeepReorgOfBrindle(t *testing.T)  { reorgDrill(t, protocol.Brindle) }

func reorgDrill(t *testing.T, ledger protocol.Side) {
	const depth = 10
	d := startDrill(t)
	d.awaitAudit(func(r audit.Report) bool { return min(r.Ashgrove.To, r.Brindle.To) > depth })
	_, err := d.net.Ledger(ledger).Reorg(t.Context(), control.Reorg{Depth: depth, DropShare: 0.25})
	d.must(err)

	incident := d.assess()
	for _, signer := range d.net.WithRole(network.Signer) {
		networktest.Eventually(t, func() error {
			page, err := new(feed.Reader).Fetch(t.Context(), signer.URL(), protocol.Directions[ledger], protocol.FeedQuery{}, 0)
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
