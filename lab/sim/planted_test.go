package sim_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "build each planted bug, and run the sample against it")

// bugs are planted through the compiler's -overlay, so the programs need no switch that makes them misbehave.
var bugs = []struct {
	name, file, right, wrong string
	foundAs                  string // a pattern for the violation
}{
	{
		"signing one block early", "internal/outbox/mirror.go",
		"mirror := &Mirror{rules: rules,", "rules.Depths[0]--\nmirror := &Mirror{rules: rules,", "signed wrongly",
	},
	{
		"trusting a signer's reply", "internal/coordinator/ballot.go",
		"signed.Signature.Recover(b.route.Digest(b.epoch, signed.Lanes))", "page.Signer, error(nil)", "bad batch|stalled|late",
	},
	{
		"not resubmitting after a reorg", "internal/coordinator/courier.go",
		"c.head, c.status = head, status",
		"if !c.status.Consumed().Within(status.Consumed()) { status.Cursors = c.status.Cursors }\n" +
			"c.head, c.status = head, status", "stalled|late",
	},
	{
		"keeping a nonce that a reorg has freed", "internal/txmgr/txmgr.go",
		"if included < s.included || included > s.next {", "if included = max(included, s.included); included > s.next {", "stalled|late",
	},
	{
		"signing without a record", "internal/signer/attester.go",
		"if err := a.store.Save(a.epoch.number, record); err != nil {", "if err := a.store.Save(a.epoch.number, record); false {", "signed wrongly",
	},
	{
		"following a node that contradicts the record", "internal/signer/attester.go",
		"a.epoch.record.Halt, a.epoch.unsaved = reason, true", "a.epoch.record, a.epoch.signed = Record{}, nil\nreturn nil", "contradiction",
	},
	{
		"letting a backlog hold up the other lanes", "internal/coordinator/plan.go",
		"return p.choose(f, proofs)", "return nil, err", "stalled|late",
	},
	{
		"a monitor that does not wait for its node", "internal/monitor/judge/claim.go",
		"notFinalAt.Time.After(c.MadeBy.Add(skew))", "true", "false alarm",
	},
	{
		"a monitor that pauses one ledger only", "internal/monitor/judge/docket.go",
		"f.Side == side || !d.Resumed[side].Time.After(f.Since)", "f.Side == side", "robbed and open",
	},
}

// Without -plant, this only checks that each bug still fits the code.
func TestPlantedBugsAreFound(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			original, _ := filepath.Abs(filepath.Join("../..", bug.file))
			source, err := os.ReadFile(original)
			if err != nil || strings.Count(string(source), bug.right) != 1 {
				t.Fatalf("%s should have this once (%v), or else the bug must be planted anew: %s", bug.file, err, bug.right)
			}
			if !*plant {
				return
			}

			planted, overlay := filepath.Join(t.TempDir(), "planted.go"), filepath.Join(t.TempDir(), "overlay.json")
			replacement, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: planted}})
			for path, content := range map[string]string{planted: strings.Replace(string(source), bug.right, bug.wrong, 1), overlay: string(replacement)} {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-run", "^TestSample$", ".", "-seeds", "1000").CombinedOutput()
			finding := regexp.MustCompile(`seed \d+: (` + bug.foundAs + `) at tick.*`).Find(output)
			if finding == nil {
				t.Fatalf("it was not found as %q:\n%s", bug.foundAs, output)
			}
			t.Logf("%s", finding)
		})
	}
}
