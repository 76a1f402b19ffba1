package api

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// cunning is a late node that gives a true head, and then invents heads until the others have that one.
type cunning struct {
	pacedNode
	others pacedNode
	store  *index.Store
	cover  *uint64
}

func (n cunning) Head(ctx context.Context) (ethrpc.Header, error) {
	return paced(ctx, n.pacedNode, func() (ethrpc.Header, error) {
		head := n.head()
		if n.store.History(protocol.Brindle).Tip().Number >= *n.cover {
			*n.cover = head.Number
			return head, nil
		}
		if n.others.head().Number >= *n.cover {
			return head, nil
		}
		return ethrpc.Header{Number: head.Number + 5, Hash: common.Hash{9, byte(head.Number)}, Time: head.Time + 5}, nil
	})
}

func (cunning) HeaderByNumber(ctx context.Context, _ uint64) (ethrpc.Header, error) {
	<-ctx.Done()
	return ethrpc.Header{}, ctx.Err()
}

// postdating is a node that waits for the next block, and gives it with a later time.
type postdating struct{ pacedNode }

func (n postdating) Head(ctx context.Context) (ethrpc.Header, error) {
	if !service.Sleep(ctx, time.Second-time.Since(n.start)%time.Second) {
		return ethrpc.Header{}, ctx.Err()
	}
	head := n.head()
	head.Time += 2
	return head, nil
}

type besideLiar struct {
	pacedGroup
	liar ethrpc.Client
}

func (g besideLiar) Members() []ethrpc.Client { return []ethrpc.Client{g.liar, g.sound, g.sound} }

func TestANodeThatMixesTrueHeadsWithFalseOnesIsDistrusted(t *testing.T) {
	t.Parallel()
	sound := manner{before: 20 * time.Millisecond, after: 20 * time.Millisecond, lag: 1700 * time.Millisecond}
	expectCurrentBeside(t, sound, func(node pacedNode, store *index.Store) ethrpc.Client {
		late := node
		late.manner = manner{before: 970 * time.Millisecond}
		return cunning{late, node, store, new(uint64)}
	})
}

func TestANodeThatPostdatesTrueBlocksIsDistrusted(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		expectCurrentBeside(t, manner{before: delay, after: delay}, func(node pacedNode, _ *index.Store) ethrpc.Client {
			node.manner = manner{}
			return postdating{node}
		})
	}
}

// expectCurrentBeside has a replica follow Brindle for a minute, through a liar and two sound nodes. It may be behind for half of that.
func expectCurrentBeside(t *testing.T, others manner, liar func(pacedNode, *index.Store) ethrpc.Client) {
	const seconds = 60
	world := newWorld(t)
	blocks := []ethrpc.Header{world.Brindle.Tip().Header}
	r := newReplica(t, world)
	r.index()
	for range seconds + 2 {
		world.Brindle.Pass(1)
		blocks = append(blocks, world.Brindle.Tip().Header)
	}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		sound := pacedNode{world.Brindle, others, blocks, start}
		group := besideLiar{pacedGroup{world.Brindle, sound, sound}, liar(sound, r.store)}
		s := newServer(r.config, audittest.Deployment, r.store, [2]nodeClient{r.nodes[0], group}, r.log)
		s.now = func() time.Time { return time.Unix(int64(blocks[0].Time), 0).Add(time.Since(start)) }
		ledger := s.ledgers[protocol.Brindle]
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		var follower sync.WaitGroup
		defer follower.Wait()
		defer cancel()
		wake := service.NewWake()
		follower.Go(func() { service.Loop(ctx, r.log, wake, retryEvery, ledger.follow) })
		for time.Sleep(time.Microsecond); service.Sleep(ctx, 10*time.Millisecond); wake.Poke() {
			if err := ledger.behind(); err != nil && time.Since(start) > seconds*time.Second/2 {
				t.Fatalf("after %s: %v", time.Since(start).Round(time.Second), err)
			}
		}
	})
}
