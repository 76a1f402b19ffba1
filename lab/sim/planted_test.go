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

// planting lets a few bugs be tried at once. Most of each one's time goes on compiling and linking, which keep one core busy.
var planting = make(chan struct{}, 4)

type plantedBug struct {
	name, file, right, wrong string
	foundAs                  string // a pattern for the violation
}

// bugs are planted through the compiler's -overlay, so the programs need no switch that makes them misbehave.
var bugs = []plantedBug{
	{
		"signing one block early", "internal/services/signer/window.go",
		"latest.rule.FinalBlock(lane, height)", "min(latest.rule.FinalBlock(lane, height)+1, height)", "signed wrongly",
	},
	{
		"trusting a signer's reply", "internal/services/coordinator/signaturepool.go",
		"p.route.Verify(p.epoch, p.signers, signed)", "common.Address{byte(feed + 1), signed.Signature[0]}, error(nil)", "bad batch|stalled|late",
	},
	{
		"not resubmitting after a reorg", "internal/services/coordinator/destination.go",
		"before := r.status\n",
		"before := r.status\nif !before.Consumed().Within(status.Consumed()) { status.Cursors = before.Cursors }\n", "bad batch|stalled|late",
	},
	// The next five waste gas and delay nobody, so only the check of each revert's cause can find them.
	{
		"sending to a paused inbox", "internal/services/coordinator/destination.go",
		"return !r.status.Paused && ", "return ", "bad batch",
	},
	{
		"sending the Minter two batches for one block after a repair", "internal/services/coordinator/send.go",
		"return r.maySendEarly(", "return (len(r.pending) == 1 && r.status.Epoch > 0) || r.maySendEarly(", "bad batch",
	},
	{
		"sending a short delivery without the ration", "internal/services/coordinator/plan.go",
		"if !f.ration.allows(b.size()) {", "if false {", "bad batch",
	},
	{
		"paying for every batch that a paused token reverts", "internal/services/coordinator/send.go",
		"if r.simulateNext {\n\t\tif trial", "if false {\nif trial", "bad batch",
	},
	{
		"forgetting the batches in flight after a repair", "internal/services/coordinator/send.go",
		"f = p.behind(f, sent.batch)", "if r.status.Epoch == 0 { f = p.behind(f, sent.batch) }", "bad batch",
	},
	{
		"keeping a nonce that a reorg has freed", "internal/chain/txmgr/txmgr.go",
		"if included < s.included || included > s.next {", "if included = max(included, s.included); included > s.next {", "bad batch|stalled|late",
	},
	{
		"signing without a record", "internal/services/signer/attester.go",
		"if err := a.store.Save(a.epoch.number, record); err != nil {", "if err := a.store.Save(a.epoch.number, record); false {", "signed wrongly",
	},
	{
		"following a node that contradicts the record", "internal/services/signer/attester.go",
		"a.epoch.record.Halt, a.epoch.unsaved = reason, true", "a.epoch.record, a.epoch.heights = Record{}, nil\n_ = reason\nreturn nil", "contradiction",
	},
	{
		"letting a backlog hold up the other lanes", "internal/services/coordinator/plan.go",
		"if goal == f.cursors {", "if goal == f.cursors || (goal[2] == f.cursors[2] && goal[2] < p.last(2)) {", "stalled|late",
	},
	{
		"signing a lane checkpoint before it is final", "internal/services/signer/lanes.go",
		"found && count <= final {", "found {", "signed wrongly",
	},
	{
		"signing a position that a reorg has replaced since it was read", "internal/services/signer/lanes.go",
		"return !needed || (", "return !needed || false && (", "signed wrongly|contradiction",
	},
	{
		"counting lane checkpoints from the cursor", "internal/services/signer/lanes.go",
		"unsigned = append(unsigned, i*size)", "unsigned = append(unsigned, min(i*size+cursor%size, tip))", "signed wrongly",
	},
	{
		"applying new confirmations to earlier entries", "protocol/confirmations.go",
		"if block := under(c.Previous[lane]); block < c.ChangedAt {", "if block := under(c.Current[lane]); true {", "signed wrongly|needless halt|false alarm",
	},
	{
		"signing only the block that has the tag", "internal/services/signer/tagged.go",
		"return a.signSharedBlocks(ctx, final.Number, final.Sent())", "return nil", "stalled|late",
	},
	{
		"going by the confirmations under a tag", "internal/chain/bridge/tagged.go",
		"min(block.Number, t.rule.FinalBlock(0, t.head().Number))", "t.rule.FinalBlock(0, t.head().Number)", "signed wrongly|false alarm",
	},
	{
		"making requests one after another", "internal/services/signer/window.go",
		"err = w.source.RPC.Parallel(ctx, tasks...)", "for _, task := range tasks { if failed := task(ctx); failed != nil { err = failed } }", "stalled|late",
	},
	{
		"repeating a query that the provider has refused", "internal/chain/bridge/lanereader.go",
		"if r.blocks == 1 && r.chunks == 1 {", "if true {", "stalled|late",
	},
	{
		"leaving every other block of the Minter unused", "internal/services/coordinator/send.go",
		"return r.hasRoomInFlight(len(r.pending), costOf(r.pending))\n", "return r.hasRoomInFlight(len(r.pending), costOf(r.pending)) && (!r.status.HasSlot() || r.head.Number%2 == 0)\n", "late",
	},
	{
		"a monitor that does not wait for its node", "internal/services/monitor/judge/claim.go",
		"timestamp.After(c.MadeBy.Add(skew))", "true", "false alarm",
	},
	{
		"a monitor that pauses one ledger only", "internal/services/monitor/judge/incidents.go",
		"f.Side == side || (f.Kind.pausesBothEnds() && f.Cures >= heads.Expected(f.Side))", "f.Side == side", "robbed and open",
	},
	{
		"a monitor that believes the cures that a resume names", "internal/services/monitor/judge/pair.go",
		"} else if other.laterAt == 0 {", "} else if false {", "robbed and open",
	},
}

// stagedBugs need a state that few seeds reach, so the oracle must find them in the test that stages it.
var stagedBugs = map[string][]plantedBug{
	"TestSampleOfSeveralRoutes": {
		{
			"giving a parcel back before its hour is over", "internal/services/coordinator/onward/plan.go",
			"return head.Time > p.ForwardBy }", "return head.Time+3590 > p.ForwardBy }", "stalled|late",
		},
		{
			"forwarding without the second Vault's fee", "internal/services/coordinator/onward/round.go",
			"t.input, t.gas, t.fee)", "t.input, t.gas, nil)", "bad batch|stalled|late",
		},
		{
			"offering what a Vault has passed over in every block", "internal/services/coordinator/onward/trial.go",
			"case !isWanted:", "case !isWanted && false:", "bad batch|runaway",
		},
		{
			"following the Forwarder by its new logs alone", "internal/services/coordinator/onward/shelf.go",
			"	s.unexplained = rest\n", "", "stalled|late",
		},
		{
			"letting one refused refund address hold up its parcel", "internal/services/coordinator/onward/setback.go",
			"first.refuse(t.unpayable, now)", "first.refuse(t.back, now)", "stalled",
		},
	},
	"TestAGapInTheNoncesIsClosedBeforeMoreIsSent": {
		{
			"skipping a nonce in a group", "internal/chain/txmgr/group.go",
			"g.Replace(g.sender.next, to", "g.Replace(g.sender.next+uint64(len(g.txs)%2), to", "bad batch",
		},
		{
			"not repeating the lost request of a group", "internal/chain/txmgr/group.go",
			"if failures[i] != nil && !isTooLarge {", "if false {", "bad batch",
		},
		{
			"going on behind a group's request that was lost twice", "internal/chain/txmgr/group.go",
			"s.next = max(g.next, tx.Nonce())\n", "", "bad batch",
		},
		{
			"going on behind a single request that was lost", "internal/chain/txmgr/txmgr.go",
			"case !ethrpc.IsUnderpriced(err):\n", "case !ethrpc.IsUnderpriced(err):\ns.next++\n", "bad batch",
		},
	},
	"TestALoneStandbySeesThroughARivalThatDeliversInEveryBlock": {
		{
			"a standby that any progress satisfies", "internal/services/coordinator/destination.go",
			"wasRepaired || hasGoneBack {", "wasRepaired || before.Consumed() != status.Consumed() {", "late",
		},
	},
	"TestAStandbyReleasesInTimeAfterASignerIsLateForAnEpoch": {
		{
			"entering an epoch a block late", "internal/services/signer/attester.go",
			"head.Number+1-newest.Finality()", "head.Number+2-newest.Finality()", "stalled",
		},
		{
			"a standby that waits 10 s longer after a repair", "internal/services/coordinator/standby.go",
			"slack := 2 * min(r.roundTrip(), time.Second)", "slack := 2*min(r.roundTrip(), time.Second) + time.Duration(r.status.Epoch)*10*time.Second", "stalled",
		},
	},
}

// Without -plant, this only checks that each bug still fits the code.
func TestPlantedBugsAreFound(t *testing.T) {
	plantAll(t, ".", "TestSample", bugs)
	plantAll(t, "./fillersim", "TestSample", fillerBugs)
	plantAll(t, "./fillersim", "Test(FillsFromBefore|ALateFill).*", stagedFillerBugs)
	for test, staged := range stagedBugs {
		plantAll(t, ".", test, staged)
	}
}

func plantAll(t *testing.T, folder, test string, bugs []plantedBug) {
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
			t.Parallel()
			planting <- struct{}{}
			defer func() { <-planting }()

			planted, overlay := filepath.Join(t.TempDir(), "planted.go"), filepath.Join(t.TempDir(), "overlay.json")
			replacement, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: planted}})
			for path, content := range map[string]string{planted: strings.Replace(string(source), bug.right, bug.wrong, 1), overlay: string(replacement)} {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-run", "^"+test+"$", folder, "-seeds", "1000").CombinedOutput()
			finding := regexp.MustCompile(`(seed \d+|stage_test.go:\d+): (` + bug.foundAs + `) at tick.*`).Find(output)
			if finding == nil {
				t.Fatalf("it was not found as %q:\n%s", bug.foundAs, output)
			}
			t.Logf("%s", finding)
		})
	}
}
