package judge_test

import (
	"math/big"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// The two views always add up to a shortfall. The monitor first saw them at second 100.
func TestAShortfallWaitsOnlyForAViewThatMayLag(t *testing.T) {
	type view struct {
		second       int64
		cures, named uint64
		waiting      bool
	}
	for name, c := range map[string]struct {
		vault, minter view
		want          bool
	}{
		"unequal cures, which both resumes name":  {view{90, 2, 1, false}, view{100, 1, 2, false}, true},
		"the Vault's node lacks a named cure":     {view{90, 1, 0, false}, view{100, 1, 2, false}, false},
		"the Minter's node lacks one":             {view{100, 1, 1, false}, view{90, 0, 0, false}, false},
		"a later block lacks it too":              {view{110, 1, 0, false}, view{100, 1, 2, false}, true},
		"it lags, but nothing was ever cured":     {view{10, 0, 0, false}, view{100, 0, 0, false}, true},
		"version 1 still runs":                    {view{110, 0, 0, true}, view{110, 0, 0, true}, false},
		"the waiting Vault's node may lag":        {view{90, 0, 0, true}, view{100, 0, 0, false}, false},
		"the Vault waits after the Minter opened": {view{110, 0, 0, true}, view{100, 0, 0, false}, true},
	} {
		var heads judge.Pair
		for range 2 {
			for side, v := range []view{c.vault, c.minter} {
				state := judge.State{Block: judge.Block{Number: 1, Time: time.Unix(v.second, 0)}, Cures: v.cures, OtherCures: v.named, Waiting: v.waiting}
				state.Books = &bridge.Books{Booked: big.NewInt(int64(side)), Owed: new(big.Int)}
				for lane := range state.Outbox {
					state.Outbox[lane].Value, state.Cursors[lane].Value = new(big.Int), new(big.Int)
				}
				heads.Observe(protocol.Side(side), state, 0)
			}
			heads.Stamp(time.Unix(100, 0))
		}
		if _, found, _ := heads.Shortfall(); found != c.want {
			t.Errorf("%s: a shortfall was reported: %t", name, found)
		}
	}
}
