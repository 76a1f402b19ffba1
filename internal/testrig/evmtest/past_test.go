package evmtest_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAnOldBridgesPastLeadsToItsPresent(t *testing.T) {
	alice := common.Address{0xa}
	w := audittest.NewOld(t, alice)
	for _, direction := range protocol.Directions {
		w.Send(direction, alice, alice, protocol.Unit)
		w.Relay()
		for lane, tally := range w.Status(direction.Source()).Outbox {
			end := w.End(direction.Source())
			end.RPC = evmtest.Pruned(w.Source(direction), new(bridgetest.Meter))
			reader, position := end.OutboxLane(lane), protocol.Position{Count: evmtest.OldCounts[lane] - 1_000}
			for position.Count < tally.Count {
				runs, err := bridge.Await(t.Context(), func() ([]bridge.Run, error) {
					return reader.Read(t.Context(), bridge.TallyOf(tally), position.Count, tally.Count)
				})
				w.Must(err)
				position = runs[len(runs)-1].End
			}
			if cursor := w.Status(direction.Destination()).Consumed()[lane]; cursor != position {
				t.Errorf("%s lane %d: the logs end at %v, and the cursor is at %v", direction, lane, position, cursor)
			}
		}
	}
}
