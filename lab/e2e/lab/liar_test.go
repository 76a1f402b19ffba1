package lab

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/network/networktest"
)

func TestEveryLieIsToldAndDoesNoHarm(t *testing.T) {
	r := play(t, "testdata/lies.toml")
	r.mustHaveCarriedTransfers(t)
	proofs := map[string]string{
		"forge": "forged_signatures_served", "equivocate": "conflicting_signatures_served", "eager": "early_signatures_served",
		"garbage": "malformed_replies", "stall": "requests_held",
		"replay": "%_reverted", "reorder": "%_reverted", "tamper": "%_reverted", "censor": "%_entries_withheld",
		"trickle": "%_accepted", "collude": "%_accepted", "dawdle": "%_entries_sent",
	}
	for _, record := range r.Faults {
		evidence := record.Evidence[0]
		mode, _ := evidence["mode"].(string)
		for _, ledger := range []string{"ashgrove", "brindle"} {
			key := strings.Replace(proofs[mode], "%", ledger, 1)
			if count, _ := evidence[key].(float64); count == 0 {
				t.Errorf("%s has no evidence of %s: %v", mode, key, evidence)
			}
		}
	}
}

// The controls: with a third key, the same liars do the harm that they try to.
func TestAQuorumOfLiarsFailsTheRun(t *testing.T) {
	for mode, harm := range map[string]checker.Kind{"forge": checker.Forged, "eager": checker.Premature} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			if r := play(t, "testdata/three-"+mode+".toml", "--light"); !r.has(harm) {
				t.Fatalf("the violations are %+v", r.Violations)
			}
		})
	}
}

// The control for scenarios in which a standby must step in for a dawdler.
func TestADawdlerDeliversItsPaceAndNoMore(t *testing.T) {
	t.Parallel()
	r := play(t, "testdata/dawdle.toml", "--light")
	r.mustHaveCarriedTransfers(t)
	for ledger, delivered := range map[string]int{"brindle": r.Deposits.Ended, "ashgrove": r.Burns.Ended} {
		signed, _ := r.Faults[0].Evidence[0][ledger+"_entries_signed"].(float64)
		if share := float64(delivered) / signed; share < 0.25 || share > 0.5 {
			t.Errorf("it delivered %d of the %.0f entries that were signed for %s", delivered, signed, ledger)
		}
	}
}

// A signer halts only if its node contradicts what it signed, so the alarm shows that it was fooled.
func TestPoisonFoolsASignerButNotTheBridge(t *testing.T) {
	out := t.TempDir()
	playIn(t, out, "testdata/poison.toml").mustHaveCarriedTransfers(t)
	log, err := os.ReadFile(filepath.Join(out, "processes", "signer-1", "log"))
	must.NoError(t, err)
	if alarms := strings.Count(string(log), "ALARM"); alarms != 2 {
		t.Errorf("the signer raised %d alarms, and not one for each direction", alarms)
	}
}

func TestTooShallowALaneNamesTheVanishedDepositsAndPauses(t *testing.T) {
	t.Parallel()
	r := play(t, filepath.Join(networktest.Root(t), "lab", "scenarios", "too-shallow.toml"), "--light")
	named := slices.ContainsFunc(r.Violations, func(v checker.Violation) bool { return v.Kind == checker.Vanished && len(v.Transactions) > 0 })
	if !named || !r.Paused {
		t.Fatalf("paused = %t, with the violations %+v", r.Paused, r.Violations)
	}
}
