package index

import (
	"maps"
	"reflect"
	"slices"
	"testing"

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

// A replica sees the same late blocks whether their ledger stalled, its nodes lagged or it was down, so it may give no figure for them.
func TestLatenciesAreNotMisledByACatchUp(t *testing.T) {
	oneConfirmation := protocol.Confirmations{Current: [protocol.Lanes]uint64{1, 1, 1}}
	promptly, lagging := func(stamp uint64) uint64 { return stamp + 2 }, func(stamp uint64) uint64 { return stamp + 40 }
	awayUntil := func(end uint64) func(uint64) uint64 {
		return func(stamp uint64) uint64 {
			if stamp > 5 {
				return max(stamp, end)
			}
			return stamp
		}
	}
	for name, c := range map[string]struct {
		source, destination func(uint64) uint64
		deliveredIn         uint64
		want                Waits
	}{
		"both were watched":                  {promptly, promptly, 81, Waits{71: 1}},
		"the destination was away before it": {promptly, awayUntil(80), 81, Waits{71: 1}},
		"the source stalled":                 {awayUntil(80), promptly, 81, nil},
		"the destination stalled":            {promptly, awayUntil(80), 13, nil},
		"the replica was down":               {awayUntil(90), awayUntil(90), 81, nil},
		"the source's nodes keep on lagging": {lagging, promptly, 55, nil},
	} {
		minutes := slices.Collect(maps.Values(Latencies(steady(1_000, c.source), steady(c.deliveredIn, c.destination), oneConfirmation)))
		if !reflect.DeepEqual(minutes, []Waits{c.want}) {
			t.Errorf("%s: the waits are %v, and not %v", name, minutes, c.want)
		}
	}
}

// A replica that catches up from afar keeps no summary of most blocks.
func TestAMinuteWithDeliveriesThatTheHistorySkipsIsUnwatched(t *testing.T) {
	oneConfirmation := protocol.Confirmations{Current: [protocol.Lanes]uint64{1, 1, 1}}
	whole := func(deliveredIn uint64) History {
		return steady(deliveredIn, func(stamp uint64) uint64 { return stamp })
	}
	for name, c := range map[string]struct {
		source, destination History
		want                map[uint64]Waits
	}{
		"the delivery's block":      {whole(1_000), slices.Delete(whole(81), 50, 90), map[uint64]Waits{0: nil, 60: nil}},
		"all blocks up to that":     {whole(1_000), whole(13)[20:], map[uint64]Waits{0: nil}},
		"the transfer's block":      {slices.Delete(whole(1_000), 5, 15), whole(81), map[uint64]Waits{60: nil}},
		"blocks without a delivery": {whole(1_000), slices.Delete(whole(81), 20, 70), map[uint64]Waits{60: {71: 1}}},
	} {
		if got := Latencies(c.source, c.destination, oneConfirmation); !reflect.DeepEqual(got, c.want) {
			t.Errorf("without %s, the waits are %v, and not %v", name, got, c.want)
		}
	}
}
