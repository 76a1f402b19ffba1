package api

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// slowLogs stands for all that makes a large block slow to index.
type slowLogs struct {
	ethrpc.Client
	takes time.Duration
}

func (n slowLogs) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if !service.Sleep(ctx, n.takes) {
		return nil, ctx.Err()
	}
	return n.Client.Logs(ctx, query)
}

// timeBehind returns for how long a replica is behind over a block of Ashgrove whose logs take that long.
func timeBehind(t *testing.T, logs time.Duration, odd, sound manner) (total time.Duration) {
	const step = 10 * time.Millisecond
	world := newWorld(t)
	world.Ashgrove.Pass(4)
	first := world.Ashgrove.Tip().Header
	r := newReplica(t, world)
	r.index()
	world.Send(protocol.Deposits, alice, bob, protocol.Unit)
	blocks := append(slices.Repeat([]ethrpc.Header{first}, 12), world.Ashgrove.Tip().Header)
	synctest.Test(t, func(t *testing.T) {
		start, node := time.Now(), slowLogs{world.Ashgrove, logs}
		group := pacedGroup{world.Ashgrove, pacedNode{node, odd, blocks, start}, pacedNode{node, sound, blocks, start}}
		s := newServer(r.config, audittest.Deployment, r.store, [2]nodeClient{group, r.nodes[1]}, r.log)
		s.now = func() time.Time { return time.Unix(int64(blocks[12].Time)-12, 0).Add(time.Since(start)) }
		ledger := s.ledgers[protocol.Ashgrove]
		ctx, cancel := context.WithTimeout(t.Context(), 23*time.Second)
		defer cancel()
		var follower sync.WaitGroup
		defer follower.Wait()
		wake := service.NewWake()
		follower.Go(func() { service.Loop(ctx, r.log, wake, retryEvery, ledger.follow) })
		time.Sleep(10*time.Second + time.Microsecond) // A replica starts out behind.
		for last := [2]common.Hash{first.Hash, first.Hash}; service.Sleep(ctx, step); {
			if ledger.behind() != nil {
				total += step
			}
			if heads := [2]common.Hash{group.odd.announced().Hash, group.sound.announced().Hash}; heads != last {
				last = heads
				wake.Poke()
			}
		}
		if ledger.tip().Hash != blocks[12].Hash {
			t.Error("the block was not indexed")
		}
	})
	return total
}

// The manual allows a replica to be behind once a block has waited 2 s. The wait for a late node must not add to that.
func TestALargeBlockPutsAReplicaBehindOnlyIfItIsSlowToIndex(t *testing.T) {
	t.Parallel()
	sound := manner{before: 20 * time.Millisecond}
	for _, odd := range []manner{sound, {before: 820 * time.Millisecond}, {before: 1520 * time.Millisecond}} {
		if total := timeBehind(t, 1300*time.Millisecond, odd, sound); total > 0 {
			t.Errorf("beside %+v, a block that takes 1.3 s put it behind for %s", odd, total)
		}
		if total := timeBehind(t, 4*time.Second, odd, sound); total < 2*time.Second || total > 3*time.Second {
			t.Errorf("beside %+v, a block that takes 4 s put it behind for %s", odd, total)
		}
	}
}
