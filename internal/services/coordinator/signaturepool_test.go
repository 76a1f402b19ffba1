package coordinator

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// Signers 0 and 1 are current, and each request to them is waiting before the next block is made, as a long poll is. They
// serve only their last 100 heights. The block with the large burn reaches signer 2 that many seconds late.
func TestAQuorumFormsHoweverFarItsLastSignerLags(t *testing.T) {
	for _, lag := range []int{15, 40, 300} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			w := newWorld(t, protocol.Payouts, false)
			w.mine(1, large)
			late := w.reply(2, 2)
			for range lag {
				waiting := []protocol.FeedQuery{w.relayer.Query(0), w.relayer.Query(1)}
				w.mine(1, small)
				w.destination.Mine()
				w.expect()
				for feed, query := range waiting {
					must.Get(w.relayer.AddSignatures(feed, w.page(feed, 0, query)))
				}
			}
			must.Get(w.relayer.AddSignatures(2, late))
			w.expect("0: [0 0 1]")
		})
	}
}

// Signer 3 publishes only its lane checkpoints, which take lane 0 far past the one height that signer 2 has reached.
func TestAHeightThatOneLaneHasPassedStillDeliversAnother(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, protocol.Payouts, false)
		w.mine(1, small, large)
		reached := w.heights[0]
		w.mine(7, small)
		w.sign(0, 1)
		withheld := w.reply(3, 3)
		withheld.Checkpoints = nil
		must.Get(w.relayer.AddSignatures(3, withheld))
		w.expect("0: [8 0 0]")

		consumed := w.route.Origin()
		consumed[0] = w.heights[len(w.heights)-1][0]
		w.destination.Consume(consumed)
		w.destination.AccountNonce++
		if w.destination.Mine(); restarts {
			w.restart(func(*Options) {})
		}
		w.sign(0, 1)
		late := w.reply(2, 2)
		late.Checkpoints = slices.DeleteFunc(late.Checkpoints, func(s protocol.SignedCheckpoint) bool { return s.Lanes != reached })
		must.Get(w.relayer.AddSignatures(2, late))
		w.expect("1: [0 0 1]")
	}
}

// A signer of a ledger with a finality tag publishes the blocks that it shares with slower ones after its newest.
func TestACheckpointThatIsPublishedOutOfOrderIsFoundUnderSteadyTraffic(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mine(1, large)
	w.sign(1, 2)
	w.mine(1, small)
	newest := w.reply(0, 0)
	newest.Checkpoints = newest.Checkpoints[1:]
	must.Get(w.relayer.AddSignatures(0, newest))
	for range 12 {
		waiting := w.relayer.Query(0)
		w.mine(1, small)
		w.destination.Mine()
		w.expect()
		if must.Get(w.relayer.AddSignatures(0, w.page(0, 0, waiting))) > 0 {
			break
		}
	}
	w.expect("0: [0 0 1]")
}

// lagging is a source whose node is that many blocks behind.
type lagging struct {
	ethrpc.Client
	blocks uint64
}

func (l lagging) Head(ctx context.Context) (ethrpc.Header, error) {
	head := must.Get(l.Client.Head(ctx))
	return l.HeaderByNumber(ctx, head.Number-min(l.blocks, head.Number))
}

func TestAQuorumIsKeptUntilALaggingSourceNodeReachesIt(t *testing.T) {
	for _, lag := range []uint64{8, maxHeld + 20} {
		w := newWorld(t, protocol.Payouts, false)
		w.size, w.destination.Status.CheckpointSize, w.source.StateKept = 1_000, 1_000, 1_000
		w.destination.Mine()
		w.restart(func(o *Options) { o.Source = lagging{w.source, lag} })
		w.expect()
		for range lag + 1 {
			w.heights = nil // A request that is already waiting gets only the newest.
			w.mineSigned(1, small)
			w.destination.Mine()
		}
		if _ = w.step(); len(w.destination.Sent) == 0 {
			t.Errorf("%d blocks behind, it has sent nothing", lag)
		}
	}
}
