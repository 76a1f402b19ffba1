package monitor_test

import (
	"fmt"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

func TestExpectedFailureThreeUnwatchedKeysTakeOneDailyCapAtMost(t *testing.T) {
	t.Parallel()
	w := deployed(t)
	daily := settings(ashgrove).Caps.Daily
	w.quiet, w.idle = true, true
	w.gift(daily)
	w.nextBlock(ashgrove)
	var taken protocol.Amount
	for _, side := range protocol.Sides {
		w.forge(side, 32, w.loot(side, 250_000*unit))
		balance := must.Get(bridge.View(t.Context(), w.nodes[side], w.ends[side].Token, w.ledgers[side].Tip().Hash, dollar.PackBalanceOf(robber), dollar.UnpackBalanceOf))
		taken += protocol.Amount(balance.Uint64())
	}
	var found error
	if taken > daily {
		found = fmt.Errorf("three keys took %s, which is more than the daily cap of %s", taken, daily)
	}
	knownbug.Expect(t, "attest-6", "more than the daily cap", found)
}
