package signer

import (
	"context"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// mute is a node whose calls time out while it is silent.
type mute struct {
	ethrpc.Client
	silent bool
}

func (m *mute) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if m.silent {
		return nil, context.DeadlineExceeded
	}
	return m.Client.Call(ctx, call, at)
}

func TestAStateThatTimedOutLeavesNoGapInTheRecentHeights(t *testing.T) {
	servedAfterGap := func(timesOut bool) []uint64 {
		w := newWorld(t)
		node := &mute{Client: w.source}
		w.attester = NewAttester(testRoute, node, w.destination, testKey, w.disk, maxHeadAge)
		w.source.Idle(10)
		w.run()

		node.silent = timesOut
		w.source.Mine(10)
		w.run()

		node.silent = false
		for range 15 {
			w.source.Mine(10)
		}
		w.run()
		w.run()
		return totalsOf(w.page().Checkpoints)
	}
	if got, want := servedAfterGap(true), servedAfterGap(false); !slices.Equal(got, want) {
		t.Fatalf("the feed has a gap: it serves %v, want %v", got, want)
	}
}

// Blocks come, and every read of state times out for several steps.
func TestAnOutageLeavesNoGapInTheRecentHeights(t *testing.T) {
	w := newWorld(t)
	node := &mute{Client: w.source}
	w.attester = NewAttester(testRoute, node, w.destination, testKey, w.disk, maxHeadAge)
	w.source.Idle(10)
	w.run()
	node.silent = true
	for range 14 {
		w.source.Mine(10)
		w.run()
	}
	node.silent = false
	w.run()
	if got := totalsOf(w.page().Checkpoints); !slices.Equal(got, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}) {
		t.Fatalf("the feed has a gap: it serves %v", got)
	}
}
