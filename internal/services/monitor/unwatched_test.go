package monitor_test

import (
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestThreeUnwatchedKeysTakeAtMostTheSumOfTheDailyCaps(t *testing.T) {
	t.Parallel()
	w := deployed(t)
	w.quiet, w.idle = true, true
	w.gift(2 * settings(ashgrove).Caps.Daily)
	w.nextBlock(ashgrove)
	var taken, most protocol.Amount
	for _, side := range protocol.Sides {
		w.forge(side, 48, w.loot(side, 250_000*unit)) // That is a fifth over the cap.
		balance := must.Get(bridge.View(t.Context(), w.nodes[side], w.ends[side].Token, w.ledgers[side].Tip().Hash, dollar.PackBalanceOf(robber), dollar.UnpackBalanceOf))
		taken, most = taken+protocol.Amount(balance.Uint64()), most+settings(side).Caps.Daily
	}
	if taken <= most/2 || taken > most {
		t.Errorf("three keys took %s under caps that add up to %s", taken, most)
	}
}
