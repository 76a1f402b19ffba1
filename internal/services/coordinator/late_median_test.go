package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/knownbug"
)

// lateMedian is three nodes of which two get each block late. Until then, ethrpc.Quorum gives the tip of the block before.
type lateMedian struct {
	*peer
	lag  time.Duration
	tips map[uint64]*big.Int
}

func (n *lateMedian) MedianTip(ctx context.Context, block uint64) (*big.Int, error) {
	tip, err := n.peer.MedianTip(ctx, block)
	if n.tips[block] = tip; n.t.clock%n.t.blockTime >= n.lag {
		return tip, err
	}
	if before := n.tips[block-1]; before != nil {
		return before, err
	}
	return big.NewInt(params.GWei), err
}

// crowdBesideLateNodes has others fill four blocks at 20 gwei.
func crowdBesideLateNodes(t *testing.T, coordinators int, roundTrip, lag time.Duration) *traffic {
	w := roomyFrom(t, coordinators, roundTrip)
	for _, p := range w.peers {
		options := p.relayer.options
		options.Destination = &lateMedian{p, lag, map[uint64]*big.Int{}}
		p.relayer.reset(options, p.relayer.metrics)
	}
	w.space = 5_000
	w.run(3*w.blockTime, nil)
	w.crowdTip = 20 * params.GWei
	w.run(4*w.blockTime, nil)
	return w
}

func TestACrowdIsOutbidAlthoughMostNodesGetItsBlockLate(t *testing.T) {
	t.Parallel()
	for i, lag := range []time.Duration{1500 * time.Millisecond, 7 * time.Second} {
		if err := crowdBesideLateNodes(t, 1+i, 0, lag).lateness(); err != nil {
			t.Errorf("with a lag of %s: %v", lag, err)
		}
	}
}

// tightBesideLateNodes has blocks that hold a quarter more than the traffic. The crowd has yet to come.
func tightBesideLateNodes(t *testing.T, coordinators int, roundTrip time.Duration) *traffic {
	w := roomyFrom(t, coordinators, roundTrip)
	for _, p := range w.peers {
		options := p.relayer.options
		options.Destination = &lateMedian{p, 1500 * time.Millisecond, map[uint64]*big.Int{}}
		p.relayer.reset(options, p.relayer.metrics)
	}
	w.run(3*w.blockTime, nil)
	w.space = 1_500
	return w
}

// The first bump is enough for this crowd, but it wears off.
func TestTheTipStaysAboveACrowdThatMostNodesShowLate(t *testing.T) {
	t.Parallel()
	w := tightBesideLateNodes(t, 1, 0)
	w.crowdTip = params.GWei * 3 / 2
	w.run(7*w.blockTime, nil)
	must.NoError(t, w.lateness())
}

func TestATakeoverOutbidsACrowdThatMostNodesShowLate(t *testing.T) {
	t.Parallel()
	w := tightBesideLateNodes(t, 2, 0)
	w.crowdTip, w.peers[0].busy = 20*params.GWei, w.clock+time.Hour
	w.run(4*w.blockTime, nil)
	must.NoError(t, w.lateness())
}

// loneLiar is three nodes of which two miss one reading of the median tip, so that ethrpc.Quorum gives the third's.
type loneLiar struct {
	*peer
	liesIn int // readings
}

func (n *loneLiar) MedianTip(ctx context.Context, block uint64) (*big.Int, error) {
	if n.liesIn--; n.liesIn == 0 {
		return big.NewInt(1_000 * params.GWei), nil
	}
	return n.peer.MedianTip(ctx, block)
}

// The leader is lost as a crowd comes. The standby's first reading is that of the head.
func TestOneFalseRereadingDoesNotSetTheTip(t *testing.T) {
	t.Parallel()
	for reread := 1; reread <= medianRereads; reread++ {
		w := roomyFrom(t, 2, 0)
		node := &loneLiar{peer: w.peers[1]}
		options := node.relayer.options
		options.Destination = node
		node.relayer.reset(options, node.relayer.metrics)
		w.run(3*w.blockTime, nil)
		w.space, w.crowdTip, w.peers[0].busy, node.liesIn = 1_500, 20*params.GWei, w.clock+time.Hour, 1+reread
		w.run(4*w.blockTime, nil)
		must.NoError(t, w.lateness())
		if node.liesIn > 0 || w.highestTip > 2*w.crowdTip {
			t.Errorf("with a lie in rereading %d, of which %d are to come, the tip rose to %d wei", reread, max(0, node.liesIn), w.highestTip)
		}
	}
}

// badRepeat is a lateMedian with another answer to a reading that follows one at once.
type badRepeat struct {
	lateMedian
	readAt time.Duration
	tip    *big.Int
	err    error
}

func (n *badRepeat) MedianTip(ctx context.Context, block uint64) (*big.Int, error) {
	if n.readAt == n.t.clock {
		return n.tip, n.err
	}
	n.readAt = n.t.clock
	return n.lateMedian.MedianTip(ctx, block)
}

// crowdBesideBadRepeats has a lag that leaves only the last rereading to show the crowd.
func crowdBesideBadRepeats(t *testing.T, tip *big.Int, err error) *traffic {
	w := roomyFrom(t, 1, 0)
	p := w.peers[0]
	options := p.relayer.options
	options.Destination = &badRepeat{lateMedian{p, 7 * time.Second, map[uint64]*big.Int{}}, 0, tip, err}
	p.relayer.reset(options, p.relayer.metrics)
	w.space = 5_000
	w.run(3*w.blockTime, nil)
	w.crowdTip = 20 * params.GWei
	w.run(4*w.blockTime, nil)
	return w
}

func TestALateTipCountsIfItsRepeatFails(t *testing.T) {
	t.Parallel()
	must.NoError(t, crowdBesideBadRepeats(t, nil, errors.New("too many requests")).lateness())
}

func TestALateTipCountsIfALiarAloneAnswersItsRepeat(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "coordinator-93", "a signed transfer waited", crowdBesideBadRepeats(t, new(big.Int), nil).lateness())
}

// With no lag, the tip is an eighth above the crowd's from the fourth block on.
func TestACoordinatorDoesNotOutbidItsOwnTipOfTheBlockBefore(t *testing.T) {
	t.Parallel()
	w := tightBesideLateNodes(t, 1, 0)
	w.crowdTip = 20 * params.GWei
	w.run(3*w.blockTime, nil)
	w.highestTip = 0
	var err error
	if w.run(4*w.blockTime, nil); w.highestTip > 2*w.crowdTip {
		err = fmt.Errorf("the tip rose to %d wei", w.highestTip)
	}
	knownbug.Expect(t, "coordinator-79", "the tip rose", err)
}

// With no lag, the longest wait is 28 s.
func TestADistantCoordinatorKeepsUpWithCrowdsThatMostNodesShowLate(t *testing.T) {
	t.Parallel()
	w := tightBesideLateNodes(t, 1, 5*tick)
	for _, w.crowdTip = range []int64{5e8, 5e8, 2e9, 0, 5e8, 5e8, 20e9, 5e8, 5e9, 5e9} {
		w.run(w.blockTime, nil)
	}
	knownbug.Expect(t, "coordinator-79", "a signed transfer waited", w.lateness())
}

func TestACrowdIsOutbidAlthoughMostNodesAreABlockBehind(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "coordinator-77", "a signed transfer waited", crowdBesideLateNodes(t, 1, 0, 12*time.Second).lateness())
}
