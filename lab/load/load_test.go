package load_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/load"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/run"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// rig is the load on real ledgers with no bridge between them, and a checker to judge it.
type rig struct {
	*testing.T
	*network.Network
	load    *load.Generator
	checker checker.Routes
}

func newRig(t *testing.T, validators, apps int, duration time.Duration, faults ...scenario.Fault) *rig {
	s := networktest.Quick()
	s.Duration.Duration, s.Faults = duration, faults
	s.Users = scenario.Users{Count: 100, Hot: 2, HotShare: 0.6, Apps: apps}
	s.Traffic = []scenario.Phase{{Deposits: 15, Burns: 15, Amounts: scenario.DefaultAmounts(), BatchDeposits: apps > 0, BatchBurns: apps > 0}}
	r := &rig{T: t, Network: networktest.Start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: validators}, Linked: true})}

	schedule := s.Schedule()
	r.load = must.Get(load.New(schedule, r.Plan))
	r.checker = checker.New(schedule, run.CheckerSetups(r.Plan)...)
	return r
}

func (r *rig) start() {
	var running sync.WaitGroup
	r.Cleanup(running.Wait)
	running.Go(func() { r.load.Run(r.Context(), time.Now()) })
	for _, chain := range protocol.Sides {
		running.Go(func() {
			source := checker.Source{Feed: r.Ledger(chain), URLs: network.URLs(r.Validators(chain))}
			if err := r.checker.Collect(r.Context(), chain, source, r.load.Observe); err != nil {
				r.Error(err)
			}
		})
	}
}

// finish waits until every nonce is used, and the checker has seen that.
func (r *rig) finish() (*checker.Report, record.Record) {
	for _, chain := range protocol.Sides {
		networktest.Eventually(r, func() error {
			if count, _ := r.load.Pending(chain); count > 0 {
				return fmt.Errorf("%d are pending on %s", count, chain)
			}
			return nil
		})
		_, leader, err := r.Ledger(chain).Leader(r.Context())
		if err != nil {
			r.Fatal(err)
		}
		r.await(chain, func(f checker.TransferCounts) bool { return f.Height >= leader.Head.Number })
	}
	sent := r.load.Record()
	report := r.checker.Report(sent)
	for _, v := range report.Violations {
		r.Errorf("%s: %s", v.Kind, v.Message)
	}
	return report, sent
}

func (r *rig) await(chain protocol.Side, holds func(checker.TransferCounts) bool) (flow checker.TransferCounts) {
	networktest.Eventually(r, func() error {
		if flow = r.checker[0].Progress()[chain]; !holds(flow) {
			return fmt.Errorf("%s is at %s", chain, flow)
		}
		return nil
	})
	return flow
}

func TestLoadGetsThroughReorgsAndFailingValidators(t *testing.T) {
	r := newRig(t, 3, 0, 10*time.Second, scenario.Fault{Do: scenario.Freeze, Target: []scenario.Target{"ashgrove/validator-1", "brindle/validator-1"}})
	r.start()
	ctx, cancel := context.WithTimeout(t.Context(), networktest.Patience)
	defer cancel()
	for _, chain := range protocol.Sides {
		flow := r.await(chain, func(f checker.TransferCounts) bool { return f.Queued >= 40 })
		must.Get(r.Ledger(chain).Reorg(ctx, control.Reorg{Depth: int(flow.Height) - 1, DropShare: 0.3}))
	}
	// The load starts with the first validator, so these are the ones that it has to leave.
	r.Process("ashgrove/validator-1").Freeze()
	r.Cut("brindle/validator-1")

	report, sent := r.finish()
	for chain, counts := range []checker.Counts{report.Deposits, report.Burns} {
		if counts.Dropped == 0 || counts.Included+counts.Dropped != counts.Scheduled {
			t.Errorf("%s: every transfer should be either included or dropped, and some dropped: %+v", protocol.Side(chain), counts)
		}
	}
	path := filepath.Join(t.TempDir(), "sent.csv")
	must.NoError(t, sent.Write(path, r.Scenario))
	if rows := strings.Count(string(must.Get(os.ReadFile(path))), "\n") - 1; rows != report.Deposits.Scheduled+report.Burns.Scheduled {
		t.Errorf("the record has %d rows", rows)
	}
}

func TestAnAppSendsADroppedBatchAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 2, 4*time.Second, scenario.Fault{Do: scenario.Halt, Target: []scenario.Target{"ashgrove", "brindle"}})
	r.start()
	for _, chain := range protocol.Sides {
		flow := r.await(chain, func(f checker.TransferCounts) bool { return f.Queued >= 20 })
		must.Get(r.Ledger(chain).Reorg(t.Context(), control.Reorg{Depth: int(flow.Height) - 1, DropShare: 1}))
		networktest.Eventually(t, func() error {
			if !slices.ContainsFunc(r.load.Record().Sent[chain], func(s record.Sent) bool { return s.Fillers > 0 }) {
				return errors.New("no batch has been dropped")
			}
			return nil
		})
	}
	if report, _ := r.finish(); report.Deposits.Included != report.Deposits.Scheduled || report.Burns.Included != report.Burns.Scheduled {
		t.Errorf("deposits %+v, burns %+v", report.Deposits, report.Burns)
	}
}

func TestLoadCarriesOnThroughAPauseAndAHalt(t *testing.T) {
	r := newRig(t, 1, 0, 3*time.Second, scenario.Fault{Do: scenario.Halt, Target: []scenario.Target{"brindle"}})
	if err := r.Command(t.Context(), network.AdminKey, protocol.Ashgrove, genesis.Deployment.Ashgrove.Bridge, bindings.NewVault().PackPause()); err != nil {
		t.Fatal(err)
	}
	must.Get(r.Ledger(protocol.Brindle).Halt(t.Context(), true))

	r.start()
	networktest.Eventually(t, func() error {
		if burns := r.load.Record().Sent[protocol.Brindle]; burns[len(burns)-1].AcceptedAt == 0 {
			return errors.New("the halted ledger has not taken the last burn")
		}
		return nil
	})
	must.Get(r.Ledger(protocol.Brindle).Halt(t.Context(), false))

	if report, _ := r.finish(); report.Deposits.Refused != report.Deposits.Scheduled || report.Burns.Included != report.Burns.Scheduled {
		t.Errorf("deposits %+v, burns %+v", report.Deposits, report.Burns)
	}
}
