package index

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

// steady has a block for each of 100 seconds. Block 10 has a transfer, another has a delivery, and seenAt says when each was indexed.
func steady(deliveredIn uint64, seenAt func(stamp uint64) uint64) (t History) {
	for n := uint64(1); n <= 100; n++ {
		summary := &Summary{Number: n, Time: n, SeenAt: seenAt(n)}
		summary.Totals.Outbox[0].Count, summary.Totals.Inbox[0].Count = min(n/10, 1), min(n/deliveredIn, 1)
		t = append(t, summary)
	}
	return t
}

func TestLatenciesAreNotMisledByACatchUp(t *testing.T) {
	oneConfirmation := protocol.Confirmations{Current: [protocol.Lanes]uint64{1, 1, 1}}
	promptly, lagging := func(stamp uint64) uint64 { return stamp }, func(stamp uint64) uint64 { return stamp + 40 }
	stalled := func(stamp uint64) uint64 {
		if stamp > 5 {
			return max(stamp, 80)
		}
		return stamp
	}
	for name, c := range map[string]struct {
		source, destination func(uint64) uint64
		deliveredIn, want   uint64
	}{
		"the source stalled":                 {stalled, promptly, 81, 1},
		"the destination stalled":            {promptly, stalled, 6, 70},
		"the replica was down":               {stalled, stalled, 81, 71},
		"the source's nodes were away":       {stalled, promptly, 13, 3},
		"the destination's nodes were away":  {promptly, stalled, 13, 3},
		"the source's nodes keep on lagging": {lagging, promptly, 55, 45},
	} {
		minutes := slices.Collect(maps.Values(Latencies(steady(1_000, c.source), steady(c.deliveredIn, c.destination), oneConfirmation)))
		if len(minutes) != 1 || minutes[0].Percentile(100) != c.want {
			t.Errorf("%s: the waits are %v, and not %d", name, minutes, c.want)
		}
	}
}

// The source made its blocks from the sixth on in second 80, so the delivery in second 81 took one second.
func TestAReplicaThatWasDownDuringACatchUpGivesNoWrongLatency(t *testing.T) {
	returned := func(stamp uint64) uint64 {
		if stamp > 5 {
			return max(stamp, 90)
		}
		return stamp
	}
	var found error
	for _, minute := range Latencies(steady(1_000, returned), steady(81, returned), protocol.Confirmations{Current: [protocol.Lanes]uint64{1, 1, 1}}) {
		if wait := minute.Percentile(100); wait != 1 {
			found = fmt.Errorf("a delivery of 1 s shows as %d s", wait)
		}
	}
	knownbug.Expect(t, "abacus-3b", "shows as 71 s", found)
}
