package lab

import (
	"encoding/json"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/tooltest"
	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/postgres"
	"trestle.example/trestle/lab/run"
	"trestle.example/trestle/lab/scenario"
)

func TestOneRouteCarriesOnThroughAForkWhileAnotherCounterfeits(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	r := playIn(t, out, "testdata/routes.toml", "--light", "--probe")
	r.mustHaveCarriedTransfers(t)
	if r.Deposits.Ended != r.Deposits.Scheduled || r.Burns.Ended != r.Burns.Scheduled || r.Paused {
		t.Errorf("Brindle has deposits %+v and burns %+v, and paused is %t", r.Deposits, r.Burns, r.Paused)
	}
	if killed := r.Faults[0].Evidence; len(killed) != 1 || killed[0]["target"] != "signer-1" {
		t.Errorf("killing signer-1 hit %v", killed)
	}

	var routed struct {
		Routes map[string]checker.RouteReport
		Cedar  checker.LedgerReport
		Onward checker.Onward
	}
	var keys map[string]json.RawMessage
	must.NoError(t, readJSON(filepath.Join(out, run.ReportFile), &routed))
	must.NoError(t, readJSON(filepath.Join(out, run.ReportFile), &keys))
	if cedar := routed.Routes["cedar"]; !cedar.Broken || !cedar.Paused || cedar.Deposits.Included == 0 || routed.Routes["brindle"].Broken {
		t.Errorf("the routes are %+v", routed.Routes)
	}
	if routed.Onward.Ended < 20 {
		t.Errorf("the onward transfers are %+v", routed.Onward)
	}
	if r.Ashgrove.StateGasPerBlock.Max == 0 || routed.Cedar.StateGasPerBlock.Max == 0 || r.Brindle.StateGasPerBlock.Max != 0 || r.Brindle.BaseFeeWei.Max == 0 {
		t.Errorf("the blocks are %+v on Ashgrove, %+v on Brindle and %+v on Cedar", r.Ashgrove.BlockUse, r.Brindle.BlockUse, routed.Cedar.BlockUse)
	}
	for key := range keys {
		if key != "cedar" && key != "dunlin" && !slices.Contains(scenario.ReportKeys, key) {
			t.Errorf("a destination could be called %s, which is a key of the report", key)
		}
	}
}

func TestPatroniReplacesAPrimaryAndEveryPaymentOfTwoRoutesEndsOnce(t *testing.T) {
	t.Parallel()
	tooltest.Require(t, "Patroni", postgres.FindPatroni())
	out := t.TempDir()
	r := playIn(t, out, "testdata/patroni.toml", "--light")
	r.mustHaveCarriedTransfers(t)
	var routed struct {
		Routes map[string]checker.RouteReport
		Onward checker.Onward
	}
	must.NoError(t, readJSON(filepath.Join(out, run.ReportFile), &routed))
	if routed.Onward.Count == 0 || routed.Onward.Ended != routed.Onward.Count {
		t.Errorf("the onward payments are %+v", routed.Onward)
	}
	for _, name := range []string{"brindle", "cedar"} {
		if p := routed.Routes[name].Payments; p.Scheduled == 0 || p.Settled != p.Scheduled || p.Retried == 0 || math.IsInf(float64(p.WebhookP99), 0) {
			t.Errorf("the payments to %s are %+v", name, p)
		}
	}
	if machine, _ := r.Faults[0].Evidence[0]["machine"].(string); r.Processes[machine].DiskMiB == 0 || r.Processes["gateway-3"].CPUSeconds == 0 {
		t.Errorf("the evidence is %v", r.Faults[0].Evidence)
	}
}
