package coordinator

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

func TestNodesThatDisagreeLeaveNoForgottenBatchToRevert(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	var reason error
	w.restart(func(o *Options) {
		o.Misled = func() (err error) { err, reason = reason, nil; return err }
	})
	w.mineSigned(1, small)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]", "1: [1 0 0]")
	reason = errors.New("they are on different branches")
	w.sign(0, 1, 2)
	w.expect("0: [2 0 0]", "1: cancelled")
}

// A node suggests a tip from each block's cheapest transactions, which may be ours.
func TestReleasesOutbidTheCrowdThatAReorgBringsBack(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	usual := w.lastTip()

	w.destination.MarketTip = 5 * usual.Int64()
	w.destination.Rewind(1)
	w.destination.Mine()
	if w.expect("0: [1 0 0]"); w.lastTip().Int64() <= w.destination.MarketTip {
		t.Errorf("after the reorg, the tip is %s wei", w.lastTip())
	}
	w.land(true, 1)
	w.destination.Idle(aftermath - 1)
	w.mineSigned(1, small)
	if w.expect("1: [1 0 0]"); w.lastTip().Cmp(usual) != 0 {
		t.Errorf("once blocks have had room, the tip is %s wei", w.lastTip())
	}
}

// nearlyEmpty is a ledger whose blocks have one transfer each. They have Amsterdam's rules from some block on.
type nearlyEmpty struct {
	ethrpc.Client
	forkAt uint64
}

func (n nearlyEmpty) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := n.Client.Head(ctx)
	head.Gas, head.MaxGas, head.IsAmsterdam = 21_000, 60_000_000, head.Number >= n.forkAt
	return head, err
}

// A bump would keep its gas, which may be less than its data now costs.
func TestABatchThatIsPendingAtAForkIsPlannedAnewAtOnce(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Destination = nearlyEmpty{o.Destination, w.destination.Mine().Number + 1} })
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Mine()
	w.expect("0: [1 0 0]")
}

// One costly transaction is the median of a block that is nearly empty.
func TestOneHighTipAfterAReorgDoesNotSetThePriceOfReleases(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Destination = nearlyEmpty{o.Destination, math.MaxUint64} })
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	usual := w.lastTip().Int64()

	w.destination.MarketTip = 300 * usual
	w.destination.Rewind(1)
	for range aftermath {
		w.destination.Mine()
		if _ = w.step(); w.lastTip().Int64() > 32*usual {
			t.Fatalf("the tip has gone from %d to %s wei", usual, w.lastTip())
		}
	}
}

// Two honest nodes differ for a moment in every reorg, and a liar can make nodes differ in every block.
func TestAStandbyKeepsItsDeadlinesWhenItsNodesDisagree(t *testing.T) {
	for epoch := range uint64(2) {
		w := newWorld(t, protocol.Payouts, true)
		w.destination.Status.Epoch = epoch
		w.destination.Mine()
		var reason error
		w.restart(func(o *Options) {
			o.Misled = func() (err error) { err, reason = reason, nil; return err }
		})
		w.mineSigned(1, small)
		for range 3 {
			_ = w.step()
			reason = errors.New("the nodes are on different branches")
			w.destination.Mine()
			w.sign(0, 1, 2)
		}
		if _ = w.step(); len(w.destination.Sent) == 0 {
			t.Errorf("in epoch %d, it has not taken over after 3 s, with a patience of 2 s", epoch)
		}
	}
}

// oneOfTwo is a list of two nodes, of which one is down.
type oneOfTwo struct{ ethrpc.Client }

func (n oneOfTwo) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	return ethrpc.NewSerialQuorum(n.Client, saying(ethrpc.Tips{}, errors.New("connection refused"))).Eager().Tips(ctx, block)
}

// Nothing says when the block after it will come.
func TestALongerBranchDoesNotWaitForItsTipsToBeConfirmed(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Destination = oneOfTwo{o.Destination} })
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	pushSample(w.relayer.blockTimes[:], 12*time.Second, true)
	w.destination.Rewind(1)
	w.destination.Mine()
	head := w.destination.Mine()
	if err := w.step(); err != nil || w.relayer.head.Hash != head.Hash {
		t.Errorf("it is still at block %d, with error %v", w.relayer.head.Number, err)
	}
}

// The new branch has the same nonce and cursors, so only a simulation shows that the token is paused on it.
func TestNoFeeIsRaisedAfterAReorgThatPausesTheToken(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")

	w.destination.MarketTip = 5 * w.lastTip().Int64()
	w.destination.Revert = errors.New("execution reverted: the token is paused")
	w.destination.Rewind(1)
	w.destination.Mine()
	if err := w.step(); !errors.Is(err, errWouldRevert) || len(w.destination.Sent) != 1 {
		t.Errorf("it has sent %d transactions, and says %v", len(w.destination.Sent), err)
	}
}
