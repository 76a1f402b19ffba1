package signer

import (
	"strings"
	"testing"

	"trestle.example/trestle/protocol"
)

// A signature that was made during the stall could be delivered in a backdated block, which a monitor takes for a theft.
func TestNoDepositIsSignedAheadOfAStalledDestination(t *testing.T) {
	w := newWorld(t)
	w.resize(1)
	w.source.Idle(20)
	w.destination.Idle(18)
	w.destinationIsOld = true
	for range protocol.MaxLead + 5 {
		w.source.Mine(10)
	}
	want := w.finalByEntry(21 + protocol.MaxLead).Total()
	for _, restarts := range []bool{false, true} {
		if restarts {
			w.restart()
		}
		w.run()
		if height, lane := w.newest(); height.Total() != want || lane != want || w.page().State != protocol.Abstaining {
			t.Fatalf("it is %s, and has signed %s and a lane checkpoint at %d, want %d", w.page().State, height, lane, want)
		}
	}

	w.source.Idle(recentHeights)
	w.run()
	if height, _ := w.newest(); height.Total() != want || !strings.Contains(w.page().Reason, "stalled") {
		t.Fatalf("it has signed %s, and says %q", height, w.page().Reason)
	}
	w.destinationIsOld = false
	w.run()
	if height, _ := w.newest(); height.Total() != protocol.MaxLead+5 || w.page().State != protocol.Signing {
		t.Fatalf("after the catch-up it has signed %s, and is %s", height, w.page().State)
	}
}
