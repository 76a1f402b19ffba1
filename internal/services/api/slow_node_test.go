package api

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// manner is how a node differs from one that is prompt and honest.
type manner struct {
	before, after time.Duration // how long a request waits before it is served, and its answer afterwards
	lag           time.Duration // how long a block takes to reach the node
	jitter        time.Duration // how much longer every second block takes
	from          time.Duration // when it begins to be late
	hasOldState   bool
	hangs         bool   // when it is asked for a block by number
	overstates    uint64 // what it adds to the number of its head
	postdates     uint64 // what it adds to the time
}

// pacedNode reveals blocks that are already made, one a second.
type pacedNode struct {
	ethrpc.Client
	manner
	blocks []ethrpc.Header
	start  time.Time
}

func (n pacedNode) head() ethrpc.Header {
	age := max(0, time.Since(n.start)-n.lag)
	height := int(age / time.Second)
	if height%2 == 1 && age%time.Second < n.jitter {
		height--
	}
	return n.blocks[min(height, len(n.blocks)-1)]
}

func paced[T any](ctx context.Context, n pacedNode, serve func() (T, error)) (none T, _ error) {
	if time.Since(n.start) < n.from {
		return serve()
	}
	if n.before > 0 && !service.Sleep(ctx, n.before) {
		return none, ctx.Err()
	}
	answer, err := serve()
	if n.after > 0 && !service.Sleep(ctx, n.after) {
		return none, ctx.Err()
	}
	return answer, err
}

func (n pacedNode) Head(ctx context.Context) (ethrpc.Header, error) {
	return paced(ctx, n, func() (ethrpc.Header, error) {
		head := n.head()
		head.Number, head.Time = head.Number+n.overstates, head.Time+n.postdates
		return head, nil
	})
}

func (n pacedNode) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if n.hangs && time.Since(n.start) > 6*time.Second {
		<-ctx.Done()
		return ethrpc.Header{}, ctx.Err()
	}
	return paced(ctx, n, func() (ethrpc.Header, error) {
		if number > n.head().Number {
			return ethrpc.Header{}, ethrpc.ErrNotFound
		}
		return n.Client.HeaderByNumber(ctx, number)
	})
}

func (n pacedNode) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return paced(ctx, n, func() ([]types.Log, error) { return n.Client.Logs(ctx, query) })
}

func (n pacedNode) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if n.hasOldState {
		at = n.blocks[0].Hash
	}
	return paced(ctx, n, func() ([]byte, error) { return n.Client.Call(ctx, call, at) })
}

// Parallel overlaps its tasks, as a node over the network does.
func (pacedNode) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return new(ethrpc.Node).Parallel(ctx, tasks...)
}

// behindBeside has a replica follow Brindle for 20 s of simulated time, through one odd node and two sound ones. Each block has
// a burn. It returns an error if the replica is ever behind, or lacks a block that the sound nodes have had for 2 s.
func behindBeside(t *testing.T, odd, sound manner) (found error) {
	world := newWorld(t)
	world.Send(protocol.Deposits, alice, bob, 100*protocol.Unit)
	world.Ashgrove.Pass(4)
	world.Relay()
	blocks := []ethrpc.Header{world.Brindle.Tip().Header}
	r := newReplica(t, world)
	r.index()
	for range 20 {
		world.Send(protocol.Payouts, bob, alice, protocol.Unit)
		blocks = append(blocks, world.Brindle.Tip().Header)
	}
	if span := blocks[20].Time - blocks[0].Time; span != 20 {
		t.Fatalf("20 blocks took %d s", span)
	}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		honest := pacedNode{world.Brindle, sound, blocks, start}
		nodes := [2]*ethrpc.Quorum{ethrpc.NewQuorum(r.nodes[0]), ethrpc.NewQuorum(pacedNode{world.Brindle, odd, blocks, start}, honest, honest)}
		s := newRouteSet(nil).newServer(r.config, r.route, r.store, nodes, r.log)
		s.now = func() time.Time { return time.Unix(int64(blocks[0].Time), 0).Add(time.Since(start)) }
		ledger := s.ledgers[protocol.Brindle]
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var follower sync.WaitGroup
		defer follower.Wait()
		follower.Go(func() { service.Loop(ctx, r.log, service.NewWake(), 10*time.Millisecond, ledger.follow) })
		earlier := honest
		earlier.lag += 2 * time.Second
		time.Sleep(6*time.Second + 2*time.Microsecond) // A replica starts out behind.
		for found == nil && service.Sleep(ctx, 10*time.Millisecond) {
			if tip := ledger.tip(); ledger.behind() != nil || tip.Number < earlier.head().Number || tip.Hash != world.Brindle.At(tip.Number).Hash {
				found = fmt.Errorf("after %s it has block %d of %d", time.Since(start).Round(time.Millisecond), tip.Number, honest.head().Number)
			}
		}
	})
	return found
}

func TestOneNodeThatGivesOldStateOrIsLateLeavesAReplicaCurrentWhileBlocksAreEven(t *testing.T) {
	t.Parallel()
	sound := manner{before: 20 * time.Millisecond, after: 20 * time.Millisecond}
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 850 * time.Millisecond, 3 * time.Second} {
		for _, odd := range []manner{{before: delay, hasOldState: true}, {after: delay}} {
			if err := behindBeside(t, odd, sound); err != nil {
				t.Errorf("beside %+v: %v", odd, err)
			}
		}
	}
}

// The late node gives its head when it has two blocks more than the others had.
func TestOneLateNodeLeavesAReplicaCurrentWhileBlocksAreUneven(t *testing.T) {
	t.Parallel()
	sound := manner{jitter: 300 * time.Millisecond}
	if err := behindBeside(t, sound, sound); err != nil {
		t.Fatalf("with three prompt nodes: %v", err)
	}
	for _, delay := range []time.Duration{750 * time.Millisecond, 850 * time.Millisecond, 950 * time.Millisecond} {
		for _, from := range []time.Duration{6 * time.Second, 7 * time.Second} {
			if err := behindBeside(t, manner{before: delay, from: from, jitter: sound.jitter}, sound); err != nil {
				t.Errorf("beside a node that is %s late from %s on: %v", delay, from, err)
			}
		}
	}
}

func TestOneLateNodeLeavesAReplicaCurrentWhileTheOthersAreFar(t *testing.T) {
	t.Parallel()
	sound := manner{before: 250 * time.Millisecond, after: 250 * time.Millisecond}
	for _, delay := range []time.Duration{0, 600 * time.Millisecond, 1200 * time.Millisecond, 3 * time.Second} {
		if err := behindBeside(t, manner{before: sound.before + delay, after: sound.after}, sound); err != nil {
			t.Errorf("beside a node that is %s late: %v", delay, err)
		}
	}
}

// The node gives its head first, two blocks ahead of the others', and nothing else.
func TestANodeThatIsAheadAndThenHangsLeavesAReplicaCurrent(t *testing.T) {
	t.Parallel()
	sound := manner{before: 20 * time.Millisecond, after: 20 * time.Millisecond}
	if err := behindBeside(t, manner{lag: -2 * time.Second, hangs: true}, sound); err != nil {
		t.Error(err)
	}
}

func TestANodeThatMisstatesItsHeadLeavesAReplicaCurrent(t *testing.T) {
	t.Parallel()
	near := manner{before: 20 * time.Millisecond, after: 20 * time.Millisecond}
	late := near
	late.lag = 1700 * time.Millisecond
	for _, odd := range []manner{{overstates: 1000}, {overstates: 1000, hangs: true}, {overstates: 5, before: 970 * time.Millisecond, hangs: true}, {postdates: 2}} {
		for _, sound := range []manner{near, late} {
			if err := behindBeside(t, odd, sound); err != nil {
				t.Errorf("beside %+v, with others that are %+v: %v", odd, sound, err)
			}
		}
	}
}
