package sim

import (
	"errors"
	"math/big"
	"slices"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// As in 2000103637, a fault of one route raises the tips on the ledger that all routes share.
func TestEveryRoutesNodesKnowATipThatStaysHigh(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	second := w.addRoute()
	result := w.play(1, story{t.Name(), (*world).defaultCaps, func(w *world) {
		home := w.ledgers[protocol.Ashgrove]
		for home.minTip == 0 {
			second.inflict(lastingFaults[slices.IndexFunc(lastingFaults, func(f fault) bool { return f.name == "tips stay high" })])
		}
		if tip := must.Get(w.coordinators[0].nodes[protocol.Ashgrove].SuggestTip(t.Context())); tip.Cmp(big.NewInt(home.minTip)) < 0 {
			t.Errorf("the first route's node suggests %s, and blocks want %d", tip, home.minTip)
		}
	}})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// As in 2000103166, a flood needs more blocks than P5 has, at the coordinators' limits.
func TestOnlyFullBlocksExcuseAFloodedMinter(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		isFlooded bool
		// The coordinators work in one second of that many, with that part of the gas that the judge thinks they have.
		worksEvery int
		gasPart    uint64
		isLate     bool
	}{
		"every block is full":       {true, 1, 1, false},
		"no route has flooded it":   {false, 1, 1, true},
		"most blocks go unused":     {true, 3, 1, true},
		"the batches are too small": {true, 1, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := playOnStage(t, protocol.Brindle, func(side protocol.Side, terms *terms) {
				terms.blockTicks, terms.depths, terms.checkpointSize, terms.limits.MaxTxGas = 1, [3]uint64{2, 2, 2}, 1, 800_000
			}, func(s *stage) {
				s.run(5, 0)
				s.isFlooded, s.limits.MaxTxGas = c.isFlooded, c.gasPart*s.limits.MaxTxGas
				s.serve(100)
				s.send(300, 10)
				s.runPromptly(60, []int{0}, func() {
					for _, host := range s.coordinators {
						host.off = s.ticks%c.worksEvery != 0
					}
				})
			})
			if violation, _ := errors.AsType[*Violation](err); (err != nil) != c.isLate || (err != nil && violation.Kind != late) {
				t.Errorf("the judge says: %v", err)
			}
		})
	}
}
