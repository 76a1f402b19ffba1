package lab

import (
	"bufio"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/fault"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/run"
)

// report is what these tests read of report.json.
type report struct {
	OK, Paused      bool
	Violations      []checker.Violation
	Deposits, Burns struct{ Scheduled, Ended, Owed int }
	Payments        checker.Payments
	Refund          struct{ Count int }
	Stolen          struct {
		Minted, Expired float64
		PaidOut         float64 `json:"paid_out"`
	}
	CapSpent          struct{ Mint, Payout float64 } `json:"cap_spent"`
	Ashgrove, Brindle checker.LedgerReport
	Faults            []fault.Record
	Processes         map[string]run.ProcessUsage
}

func (r report) has(kind checker.Kind) bool {
	return slices.ContainsFunc(r.Violations, func(v checker.Violation) bool { return v.Kind == kind })
}

func play(t *testing.T, file string, flags ...string) report {
	t.Helper()
	return playIn(t, t.TempDir(), file, flags...)
}

func playIn(t *testing.T, out, file string, flags ...string) report {
	t.Helper()
	networktest.ShowLogsOnFailure(t, out)
	command := lab(t, append([]string{"run", file, "--out", out}, flags...)...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	return readReport(t, out, command.Run())
}

// readReport also checks that the way in which the run exited agrees with its report.
func readReport(t *testing.T, out string, failure error) (r report) {
	t.Helper()
	must.NoError(t, readJSON(filepath.Join(out, run.ReportFile), &r))
	if r.OK != (failure == nil) {
		t.Fatalf("the report says ok = %t, and the exit code %v", r.OK, failure)
	}
	return r
}

func (r report) mustHaveCarriedTransfers(t *testing.T) {
	t.Helper()
	if !r.OK || r.Deposits.Ended == 0 || r.Burns.Ended == 0 {
		t.Fatalf("ok = %t, with deposits %+v and burns %+v", r.OK, r.Deposits, r.Burns)
	}
}

func TestSmokeScenario(t *testing.T) {
	t.Parallel()
	r := play(t, filepath.Join(networktest.Root(t), "lab", "scenarios", "smoke.toml"))
	r.mustHaveCarriedTransfers(t)
	if r.Deposits.Ended != r.Deposits.Scheduled || r.Burns.Ended != r.Burns.Scheduled || r.Refund.Count == 0 {
		t.Errorf("deposits %+v, burns %+v, %d refunds", r.Deposits, r.Burns, r.Refund.Count)
	}
	if killed := r.Processes["signer-4"]; killed.CPUSeconds == 0 {
		t.Errorf("the usage of a killed process is %+v", killed)
	}
}

func TestBatchesOfUSDCEndWithinEthereumsLimits(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/batches.toml", "--light")
	r.mustHaveCarriedTransfers(t)
	if r.Deposits.Ended != r.Deposits.Scheduled || r.Burns.Ended != r.Burns.Scheduled || r.Refund.Count == 0 || r.Burns.Owed == 0 {
		t.Errorf("deposits %+v, burns %+v, %d refunds", r.Deposits, r.Burns, r.Refund.Count)
	}
}

func TestEveryFaultTakesEffectAndTheBridgeRecovers(t *testing.T) {
	r := play(t, filepath.Join(networktest.Root(t), "lab", "scenarios", "every-fault.toml"))
	r.mustHaveCarriedTransfers(t)
	proofs := map[string]string{
		"kill": "killed_pid", "freeze": "pid", "cut": "streams_held", "slow": "bytes_delayed", "wipe": "bytes_before",
		"rewind": "bytes_after", "lag": "most_blocks_behind", "reorg": "transactions_dropped", "halt": "halted_at_block",
	}
	for verb, key := range proofs {
		proved := false
		for _, record := range r.Faults {
			amount, _ := record.Evidence[0][key].(float64)
			proved = proved || (string(record.Do) == verb && amount > 0)
		}
		if !proved {
			t.Errorf("no %s has evidence of %s", verb, key)
		}
	}
}

func TestTheBridgeCarriesOnThroughUnevenReorgsAndCatchUps(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/uneven-chains.toml", "--light")
	r.mustHaveCarriedTransfers(t)
	for i, want := range []int{1, 4} {
		if added, _ := r.Faults[i].Evidence[0]["added"].([]any); len(added) != want {
			t.Errorf("reorg %d added %v, want %d blocks", i+1, added, want)
		}
	}
	// The second halt outlasts the first, so it is the one that catches up.
	if blocks, _ := r.Faults[3].Evidence[0]["catch_up_blocks"].(float64); blocks < 3 {
		t.Errorf("the evidence of the catch-up is %v", r.Faults[3].Evidence)
	}
}

func TestFloodsEndBehindAProvidersLimits(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/hosted-flood.toml", "--light", "--probe")
	r.mustHaveCarriedTransfers(t)
	if r.Ashgrove.Flood.Ended != 2_000 || r.Brindle.Flood.Ended != 4_000 || r.Ashgrove.GasPerBlock.Max < 16_777_216 {
		t.Errorf("the floods are %+v and %+v, with %+v gas a block", r.Ashgrove.Flood, r.Brindle.Flood, r.Ashgrove.GasPerBlock)
	}
}

// The control: a run that cannot fail would prove nothing.
func TestTooDeepAReorgFailsTheRun(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/too-deep.toml", "--light")
	for _, violation := range r.Violations {
		if violation.Kind == checker.Vanished && len(violation.Transactions) > 0 {
			return
		}
	}
	t.Fatalf("no vanished deposit is named in %+v", r.Violations)
}

// A run in which a process dies unasked, or that is interrupted, is not the run that its file describes.
func TestCrashAndInterruptFailTheRun(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	command := lab(t, "run", "testdata/calm.toml", "--out", out, "--light")
	progress, err := command.StdoutPipe()
	must.NoError(t, err)
	must.NoError(t, command.Start())
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if strings.Contains(lines.Text(), "the clock starts") {
			var manifest network.Manifest
			must.NoError(t, readJSON(filepath.Join(out, "network.json"), &manifest))
			must.NoError(t, syscall.Kill(manifest.Processes[2].PID, syscall.SIGKILL))
		}
		if strings.Contains(lines.Text(), "signer-1 stopped") {
			must.NoError(t, command.Process.Signal(os.Interrupt))
		}
	}
	if r := readReport(t, out, command.Wait()); !r.has(run.ProcessCrashed) || !r.has(run.CutShort) {
		t.Fatalf("the violations are %+v", r.Violations)
	}
}

// Each host has its own copy of the folder, under another path, and knows the other by name.
func TestRunAttachesToANetworkOverHosts(t *testing.T) {
	t.Parallel()
	basePort, guard, err := network.ClaimPorts()
	must.NoError(t, err)
	defer guard.Close()
	planned, file := t.TempDir(), "testdata/calm.toml"
	plan := lab(t, "plan", "--dir", planned, "--hosts", "localhost,127.0.0.1", "--base-port", strconv.Itoa(basePort), "--scenario", file, "--light")
	must.NoError(t, plan.Run())

	var shares []*upProcess
	for _, host := range []string{"localhost", "127.0.0.1"} {
		dir := filepath.Join(t.TempDir(), "copy")
		must.NoError(t, os.CopyFS(dir, os.DirFS(planned)))
		shares = append(shares, startUp(t, dir, "--host", host))
	}
	for _, share := range shares {
		share.awaitReady(t)
	}
	refused(t, []string{"run", "testdata/too-deep.toml", "--out", t.TempDir(), "--attach", planned}, "made for other")
	play(t, file, "--attach", planned).mustHaveCarriedTransfers(t)
}

func TestRotatingASignerStrandsNothing(t *testing.T) {
	t.Parallel()
	r := play(t, filepath.Join("testdata", "rotation.toml"), "--light")
	r.mustHaveCarriedTransfers(t)
	if r.Deposits.Ended != r.Deposits.Scheduled || r.Burns.Ended != r.Burns.Scheduled || r.Faults[0].Evidence[0]["executed_s"] == nil {
		t.Errorf("deposits %+v, burns %+v, rotation %+v", r.Deposits, r.Burns, r.Faults[0])
	}
}
