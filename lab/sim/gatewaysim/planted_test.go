package gatewaysim_test

import (
	"flag"
	"regexp"
	"testing"

	"trestle.example/trestle/lab/sim/gatewaysim"
)

var plant = flag.Bool("plant", false, "build each planted bug, and search for it")

const gateway = "internal/services/gateway/"

// noSecondRecord takes out a later guard, which would turn a forgotten key into a 503.
var noSecondRecord = edit{gateway + "store/accept.go", "t.checkNew(c, d.precedents)", "error(nil)"}

// bugs once paid twice, or paid what they had called unpaid. Each is named after its file in journal/bugs.
var bugs = []struct {
	name    string
	story   uint64
	foundAs string // a pattern for the violation
	edits   []edit
}{
	{
		"guard-1: pruning forgets the key", gatewaysim.Storm, "paid twice|end changed",
		[]edit{{gateway + "store/accept.go", "case isKept:", "case isKept && false:"}, noSecondRecord},
	},
	{
		"world-4: a key in quotes is another key", gatewaysim.Storm, "paid twice|wrong answer",
		[]edit{{gateway + "store/accept.go", "spelling, id := range [...]ID{c.ID, c.twin}", "spelling, id := range [...]ID{c.ID}"}, noSecondRecord},
	},
	{
		"known-1: a recovery reads only part of the chain", gatewaysim.OneLoss, "paid twice|end changed",
		[]edit{{gateway + "recovery/ledger.go", "for _, payment := range link.Payments {", "for _, payment := range link.Payments {\nif link.Block+10 < l.at.Cut.Block { break }"}},
	},
	{
		"ops-4: a cancellation leaves no trace outside the database", gatewaysim.OneLoss, "false failure|end changed",
		[]edit{{gateway + "work.go", "db.RequireWitness()", ""}},
	},
	{
		"guard-3: an order is cancelled while the ledger will still pay it", gatewaysim.Storm, "false failure",
		[]edit{{gateway + "payment/next.go", "if !s.IsOrder {", "if true {"}},
	},
	{
		"yard-1: a payment that was delivered and then dropped is sent again", gatewaysim.DeepReorg, "paid twice",
		[]edit{{gateway + "treasury/orphans.go", "if err != nil || len(orphans.List) == 0 {", "if err != nil || true {"}},
	},
	{
		"porter-4b: a recovery does not read what a repair has let stand", gatewaysim.DeepReorgAndLoss, "paid twice",
		[]edit{{gateway + "recovery/orphans.go", "all = append(all, lost...)", ""}},
	},
}

// Without -plant, this only checks that each bug still fits the code.
func TestPlantedBugsAreFound(t *testing.T) {
	const seeds = 1_000
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			if edited(t, productRoot, bug.edits); !*plant {
				return
			}
			played, others, isIt := 0, 0, regexp.MustCompile("^("+bug.foundAs+") at ")
			for result := range search(t.Context(), build(t, bug.edits...), bug.story+gatewaysim.Stories, seeds, gatewaysim.Stories) {
				if played++; isIt.MatchString(result.Violation) {
					t.Logf("after %d seeds, seed %d: %s", played, result.Seed, result.Violation)
					return
				} else if result.Violation != "" {
					if others++; others == 10 {
						t.Fatalf("it shows in other ways than %q, such as in seed %d: %s", bug.foundAs, result.Seed, result.Violation)
					}
				}
			}
			t.Fatalf("%d seeds did not find it as %q", seeds, bug.foundAs)
		})
	}
}
