package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
)

// tipsNode is a node of which only tips are asked.
type tipsNode struct {
	ethrpc.Client
	answer func(block uint64) (ethrpc.Tips, error)
}

func (n tipsNode) Tips(_ context.Context, block uint64) (ethrpc.Tips, error) { return n.answer(block) }

func saying(tips ethrpc.Tips, err error) tipsNode {
	return tipsNode{answer: func(uint64) (ethrpc.Tips, error) { return tips, err }}
}

// saidAlone returns what ethrpc.Quorum makes of one node's answer, if the other two fail.
func saidAlone(ctx context.Context, tip *big.Int, err error) (ethrpc.Tips, error) {
	down := saying(ethrpc.Tips{}, errors.New("connection refused"))
	return ethrpc.NewSerialQuorum(saying(ethrpc.EvenTips(tip), err), down, down).Eager().Tips(ctx, 1)
}

// lateMedian is an ethrpc.Quorum of three nodes, of which two get each block late.
type lateMedian struct {
	*peer
	lag  time.Duration
	tips map[uint64]*big.Int
}

func (n *lateMedian) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	return n.beside(ctx, block, saying(n.peer.Tips(ctx, block)))
}

// beside asks those nodes, and as many that lag as make three.
func (n *lateMedian) beside(ctx context.Context, block uint64, nodes ...ethrpc.Client) (ethrpc.Tips, error) {
	tips, err := n.peer.Tips(ctx, block)
	n.tips[block] = tips.Median()
	late := tipsNode{answer: func(asked uint64) (ethrpc.Tips, error) {
		switch {
		case asked < block:
			return ethrpc.EvenTips(cmp.Or(n.tips[asked], big.NewInt(params.GWei))), err
		case n.t.clock%n.t.blockTime < n.lag:
			return ethrpc.Tips{}, ethrpc.ErrNotFound
		}
		return tips, err
	}}
	return ethrpc.NewSerialQuorum(append(nodes, late, late)[:3]...).Eager().Tips(ctx, block)
}

// crowdBesideLateNodes has others fill four blocks at 20 gwei.
func crowdBesideLateNodes(t *testing.T, coordinators int, roundTrip, lag time.Duration) *traffic {
	return tipBesideLateNodes(t, 20*params.GWei, coordinators, roundTrip, lag)
}

func tipBesideLateNodes(t *testing.T, tip int64, coordinators int, roundTrip, lag time.Duration) *traffic {
	w := roomyFrom(t, coordinators, roundTrip)
	for _, p := range w.peers {
		options := p.relayer.options
		options.Destination = &lateMedian{p, lag, map[uint64]*big.Int{}}
		p.relayer.reset(options, p.relayer.metrics)
	}
	w.space = 5_000
	w.run(3*w.blockTime, nil)
	w.crowdTip = tip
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

func (n *loneLiar) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	if n.liesIn--; n.liesIn == 0 {
		return saidAlone(ctx, big.NewInt(1_000*params.GWei), nil)
	}
	return n.peer.Tips(ctx, block)
}

// The leader is lost as a crowd comes.
func TestOneFalseReadingDoesNotSetTheTip(t *testing.T) {
	t.Parallel()
	for reading := 1; reading <= 3; reading++ {
		w := roomyFrom(t, 2, 0)
		node := &loneLiar{peer: w.peers[1]}
		options := node.relayer.options
		options.Destination = node
		node.relayer.reset(options, node.relayer.metrics)
		w.run(3*w.blockTime, nil)
		w.space, w.crowdTip, w.peers[0].busy, node.liesIn = 1_500, 20*params.GWei, w.clock+time.Hour, reading
		w.run(4*w.blockTime, nil)
		must.NoError(t, w.lateness())
		if node.liesIn > 0 || w.highestTip > 2*w.crowdTip {
			t.Errorf("with a lie in reading %d, of which %d are to come, the tip rose to %d wei", reading, max(0, node.liesIn), w.highestTip)
		}
	}
}

// badRepeat is a lateMedian in which one node alone gives another answer to every second reading of a block.
type badRepeat struct {
	lateMedian
	readings int
	tip      *big.Int
	err      error
}

func (n *badRepeat) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	if n.tips[block] == nil {
		n.readings = 0
	}
	if n.readings++; n.readings%2 == 0 {
		return saidAlone(ctx, n.tip, n.err)
	}
	return n.lateMedian.Tips(ctx, block)
}

// crowdBesideBadRepeats has a lag that leaves only the last few readings to show the crowd.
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
	must.NoError(t, crowdBesideBadRepeats(t, new(big.Int), nil).lateness())
}

// With no lag, the tip is an eighth above the crowd's from the fourth block on.
func TestACoordinatorDoesNotOutbidItsOwnTipOfTheBlockBefore(t *testing.T) {
	t.Parallel()
	w := tightBesideLateNodes(t, 1, 0)
	w.crowdTip = 20 * params.GWei
	w.run(3*w.blockTime, nil)
	w.highestTip = 0
	if w.run(4*w.blockTime, nil); w.highestTip > 2*w.crowdTip {
		t.Errorf("the tip rose to %d wei", w.highestTip)
	}
}

// With no lag, the longest wait is 28 s.
func TestADistantCoordinatorKeepsUpWithCrowdsThatMostNodesShowLate(t *testing.T) {
	t.Parallel()
	w := tightBesideLateNodes(t, 1, 5*tick)
	for _, w.crowdTip = range []int64{5e8, 5e8, 2e9, 0, 5e8, 5e8, 20e9, 5e8, 5e9, 5e9} {
		w.run(w.blockTime, nil)
	}
	must.NoError(t, w.lateness())
}

func TestACrowdIsOutbidAlthoughMostNodesAreABlockBehind(t *testing.T) {
	t.Parallel()
	must.NoError(t, crowdBesideLateNodes(t, 1, 0, 12*time.Second).lateness())
}

func TestADearCrowdIsOutbidAlthoughMostNodesAreABlockBehind(t *testing.T) {
	t.Parallel()
	must.NoError(t, tipBesideLateNodes(t, 160*params.GWei, 1, 0, 7*time.Second).lateness())
}

// One node's word counts only up to a sixteenth of max_fee_gwei, so the first bump is too small.
func TestADearCrowdThatOnlyOneNodeShowsInTimeCostsOneBlockMore(t *testing.T) {
	t.Parallel()
	tipBesideLateNodes(t, 160*params.GWei, 1, 0, 12*time.Second).demandOneBlockLateAtMost()
}

// steadyLiar is a lateMedian with a node that always gives one tip at once. One of the others may be current.
type steadyLiar struct {
	lateMedian
	tip        int64
	hasCurrent bool
}

func (n *steadyLiar) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	nodes := []ethrpc.Client{saying(ethrpc.EvenTips(big.NewInt(n.tip)), nil)}
	if n.hasCurrent {
		nodes = append(nodes, saying(n.peer.Tips(ctx, block)))
	}
	return n.beside(ctx, block, nodes...)
}

// The crowd tips 5 gwei, which without a liar takes the tip to 11.25.
func TestALiarBesideNodesThatLagNeitherSetsTheTipNorHidesACrowd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lag        time.Duration
		lie, most  int64 // in gwei
		hasCurrent bool
	}{
		"too high":                          {7 * time.Second, 1_000, 12, false},
		"too high, and never put right":     {12 * time.Second, 1_000, 71, false},
		"too low":                           {7 * time.Second, 0, 12, false},
		"too low, against one node's word":  {12 * time.Second, 0, 12, true},
		"too high, against one node's word": {12 * time.Second, 1_000, 71, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := roomyFrom(t, 1, 0)
			p := w.peers[0]
			options := p.relayer.options
			options.Destination = &steadyLiar{lateMedian{p, c.lag, map[uint64]*big.Int{}}, c.lie * params.GWei, c.hasCurrent}
			p.relayer.reset(options, p.relayer.metrics)
			w.run(3*w.blockTime, nil)
			w.crowdTip = 5 * params.GWei
			w.run(6*w.blockTime, nil)
			if must.NoError(t, w.lateness()); w.highestTip > c.most*params.GWei {
				t.Errorf("the tip rose to %d wei", w.highestTip)
			}
		})
	}
}
