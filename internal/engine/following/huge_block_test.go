package following

import (
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// Each transfer has a log of its own, so the block's logs are over 64 MiB.
func TestScaleATransferInsideAHugeBlockIsFound(t *testing.T) {
	chain := bridgetest.New(protocol.Deposits, [3]uint32{1, 2, 3})
	head := chain.Mine(slices.Repeat([]protocol.Amount{1}, 72_000)...)
	status, provider := must.Get(chain.Bridge().Status(t.Context(), head.Hash)), bridgetest.Hosted(chain, time.Second, new(bridgetest.Meter))
	for _, number := range []uint64{1, 36_000, 72_000} {
		log := reading.LaneLog{Contract: bridge.Bridge{RPC: provider, End: chain.Bridge().End}, Event: bridge.QueuedTopic, Tip: bridge.TallyOf(status.Outbox[0])}
		if run, err := log.Find(t.Context(), number, 0); err != nil || !run.Has(number) || provider.LargestReply > 1<<20 {
			t.Errorf("entry %d: %v, with a reply of %d bytes", number, err, provider.LargestReply)
		}
	}
}
