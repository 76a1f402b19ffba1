package judge_test

import (
	"math/big"
	"testing"
	"time"

	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

// The two views always add up to a shortfall. A Minter that is running was resumed at second 110.
func TestSolvencyWaitsOnlyForAViewThatMayPredateARepair(t *testing.T) {
	type view struct {
		second int64
		epoch  uint64
		paused bool
	}
	for name, c := range map[string]struct {
		vault, minter view
		want          bool
	}{
		"both running, with unequal epochs":            {view{120, 2, false}, view{130, 1, false}, true},
		"the Vault's node lags behind the resume":      {view{105, 1, true}, view{130, 1, false}, false},
		"it lags behind the repair, in an equal epoch": {view{90, 1, false}, view{100, 1, true}, false},
		"the Vault runs after the Minter's repair":     {view{100, 0, false}, view{100, 1, true}, true},
		"both are paused between two repairs":          {view{100, 0, true}, view{100, 1, true}, false},
		"it lags, but nothing was ever repaired":       {view{10, 0, false}, view{130, 0, false}, true},
	} {
		var states [2]judge.State
		for side, v := range []view{c.vault, c.minter} {
			states[side] = judge.State{Block: judge.Block{Time: time.Unix(v.second, 0)}, Epoch: v.epoch, Paused: v.paused, Reserve: big.NewInt(int64(side))}
			for lane := range states[side].Outbox {
				states[side].Outbox[lane].Value, states[side].Cursors[lane].Value = new(big.Int), new(big.Int)
			}
		}
		resumedBy := [2]time.Time{protocol.Brindle: time.Unix(110, 0)}
		if _, found := new(judge.Solvency).Check(states, resumedBy, nil); found != c.want {
			t.Errorf("%s: a shortfall was reported: %t", name, found)
		}
	}
}
