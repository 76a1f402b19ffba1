package gatewaysim_test

import (
	"flag"
	"regexp"
	"testing"

	"trestle.example/trestle/lab/sim/gatewaysim"
)

var plant = flag.Bool("plant", false, "build each planted bug, and search for it")

const gateway = "internal/services/gateway/"

// bugs once paid twice, or paid what they had called unpaid. Each is named after its file in journal/bugs. One program has them all, behind isPlanted.
var bugs = []struct {
	name, what string
	foundAs    string // a pattern for the violation
	// seed last showed it. Any change of the gateway can end that, and the search then goes on in the same story.
	seed uint64
	edit edit
}{
	{
		"guard-1", "pruning forgets the key", "paid twice|end changed", 12,
		edit{gateway + "store/accept.go", "case isKept:", `case isKept && !isPlanted("guard-1"):`},
	},
	{
		"world-4", "a key in quotes is another key", "paid twice|wrong answer", 18,
		edit{gateway + "store/accept.go", "spelling, id := range [...]ID{c.ID, c.twin} {", `spelling, id := range [...]ID{c.ID, c.twin} { if spelling == 1 && isPlanted("world-4") { break }`},
	},
	{
		"known-1", "a recovery reads only part of the chain", "paid twice|end changed", 55,
		edit{gateway + "recovery/ledger.go", "for _, payment := range link.Payments {", `for _, payment := range link.Payments { if link.Block+10 < l.at.Cut.Block && isPlanted("known-1") { break }`},
	},
	{
		"ops-4", "a cancellation leaves no trace outside the database", "false failure|end changed at .* had ended", 55,
		edit{gateway + "work.go", "db.RequireWitness()", `if !isPlanted("ops-4") { db.RequireWitness() }`},
	},
	{
		"open-5c", "a refusal is given before a block has logged it", "end changed at .* had been refused", 133,
		edit{gateway + "store/refusals.go", "untold; t.store.needsWitness {", `untold; t.store.needsWitness && !isPlanted("open-5c") {`},
	},
	{
		"guard-3", "an order is cancelled while the ledger will still pay it", "false failure", 6,
		edit{gateway + "payment/next.go", "if !s.IsOrder {", `if !s.IsOrder || isPlanted("guard-3") {`},
	},
	{
		"yard-1", "a payment that was delivered and then dropped is sent again", "paid twice", 33,
		edit{gateway + "treasury/orphans.go", "if err != nil || len(orphans.List) == 0 {", `if err != nil || len(orphans.List) == 0 || isPlanted("yard-1") {`},
	},
	{
		"porter-4b", "a recovery does not read what a repair has let stand", "paid twice", 316,
		edit{gateway + "recovery/orphans.go", "all = append(all, lost...)", `if !isPlanted("porter-4b") { all = append(all, lost...) }`},
	},
	{
		"tally-1", "a batch goes again with a part of a lot", "paid twice", 6,
		edit{"internal/engine/sending/lots.go", "return count[o.lot] < o.size", `return count[o.lot] < o.size && !isPlanted("tally-1")`},
	},
	{
		"tally-9", "a payment goes back to its queue before the destination is asked", "paid twice", 42,
		edit{gateway + "fills/fills.go", "} else if batch.FillFeeBps != 0 {", `} else if batch.FillFeeBps != 0 && !isPlanted("tally-9") {`},
	},
	{
		"tally-2", "an order fails before the destination is asked", "false failure", 78,
		edit{gateway + "fills/fills.go", "p.Order != nil && p.Order.Fast {", `p.Order != nil && p.Order.Fast && !isPlanted("tally-2") {`},
	},
}

// noSecondRecord takes out a later guard, which would turn a forgotten key into a 503.
var noSecondRecord = edit{
	gateway + "store/accept.go", "t.checkNew(c, d.precedents); err",
	`func() error { if isPlanted("guard-1") || isPlanted("world-4") { return nil }; return t.checkNew(c, d.precedents) }(); err`,
}

// noWaitForFunds takes out the wait of a filled lot, which came with those fixes.
var noWaitForFunds = edit{
	"internal/engine/sending/chain_batch.go", "if b.FillFeeBps == 0 || len(orders) == 0 {",
	`if b.FillFeeBps == 0 || len(orders) == 0 || isPlanted("tally-1") || isPlanted("tally-9") {`,
}

// Without -plant, this only checks that each bug still fits the code.
func TestPlantedBugsAreFound(t *testing.T) {
	const seeds = 1_000
	edits := []edit{noSecondRecord, noWaitForFunds}
	for _, bug := range bugs {
		edits = append(edits, bug.edit)
	}
	if edited(t, productRoot, edits); !*plant {
		return
	}
	program := build(t, edits...).program
	for _, bug := range bugs {
		t.Run(bug.name+": "+bug.what, func(t *testing.T) {
			played, others, isIt := 0, 0, regexp.MustCompile("^("+bug.foundAs+")")
			for result := range search(t.Context(), player{program, bug.name}, bug.seed, seeds, gatewaysim.Stories) {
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
