package monitor_test

import (
	"context"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// distantNode answers after a round trip. The ledgers stand still while turn is held.
type distantNode struct {
	ethrpc.Client
	roundTrip time.Duration
	turn      *sync.Mutex
	head      *atomic.Pointer[ethrpc.Header]
}

func afar[T any](ctx context.Context, n distantNode, ask func() (T, error)) (none T, _ error) {
	select {
	case <-ctx.Done():
		return none, ctx.Err()
	case <-time.After(n.roundTrip / 2):
	}
	n.turn.Lock()
	answer, err := ask()
	n.turn.Unlock()
	time.Sleep(n.roundTrip / 2)
	return answer, err
}

func (distantNode) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return new(ethrpc.Node).Parallel(ctx, tasks...)
}

// Head answers from memory, as a watched node's does.
func (n distantNode) Head(context.Context) (ethrpc.Header, error) { return *n.head.Load(), nil }

func (n distantNode) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return afar(ctx, n, func() (ethrpc.Header, error) { return n.Client.HeaderByHash(ctx, hash) })
}

func (n distantNode) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return afar(ctx, n, func() (ethrpc.Header, error) { return n.Client.HeaderByNumber(ctx, number) })
}

func (n distantNode) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return afar(ctx, n, func() ([]types.Log, error) { return n.Client.Logs(ctx, query) })
}

func (n distantNode) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return afar(ctx, n, func() ([]byte, error) { return n.Client.Call(ctx, call, at) })
}

func (n distantNode) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	return afar(ctx, n, func() (uint64, error) { return n.Client.EstimateGas(ctx, call, at) })
}

func (n distantNode) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return afar(ctx, n, func() (uint64, error) { return n.Client.Nonce(ctx, account, at) })
}

func (n distantNode) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return afar(ctx, n, func() (*big.Int, error) { return n.Client.Balance(ctx, account, at) })
}

func (n distantNode) Send(ctx context.Context, tx *types.Transaction) error {
	_, err := afar(ctx, n, func() (struct{}, error) { return struct{}{}, n.Client.Send(ctx, tx) })
	return err
}

// timeToPause forges a mint so long after a block of Ashgrove, beside a monitor that steps on a fake clock. Of its three nodes of each ledger
// one hangs, and two are 500 ms away. Of those one is 2 s behind, their estimates differ, and they may refuse five bids in different words.
func timeToPause(t *testing.T, after time.Duration, refuses bool) (took time.Duration) {
	w := deployed(t)
	w.quiet = true
	w.run(24 * time.Second)
	synctest.Test(t, func(t *testing.T) {
		var turn sync.Mutex
		var all []distantNode
		var ledgers [2]ethrpc.Client
		for side, l := range w.ledgers {
			var nodes []ethrpc.Client
			for i, roundTrip := range []time.Duration{time.Second / 2, time.Second / 2, time.Hour} {
				node := &evmtest.Node{Chain: l, Lag: 2 * time.Second * time.Duration(i%2), Refuse: func(tx *types.Transaction) error {
					if refuses && tx.GasTipCap().Cmp(big.NewInt(1e10)) > 0 {
						return bridgetest.Refusal(fmt.Sprint("too dear for node ", i))
					}
					return nil
				}}
				node.Estimate = func(gas uint64, err error) (uint64, error) { return gas + uint64(i), err }
				distant := distantNode{node, roundTrip, &turn, new(atomic.Pointer[ethrpc.Header])}
				distant.head.Store(new(l.Tip().Header))
				nodes, all = append(nodes, distant), append(all, distant)
			}
			ledgers[side] = ethrpc.NewQuorum(nodes...)
		}
		m, ahead := monitor.New(w.config, deployment, ledgers, pauseKey, monitor.Memory{}), time.Until(w.now)
		go func() {
			for time.Sleep(time.Millisecond); t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				_ = m.Step(t.Context(), time.Now().Add(ahead))
			}
		}()
		var forgedAt time.Time
		for waited := time.Duration(0); took == 0; waited += time.Second {
			time.Sleep(time.Second)
			turn.Lock()
			if waited == 12*time.Second+after {
				w.deliver(brindle, [3][]protocol.Entry{{w.loot(brindle, 999*unit)}})
			}
			before := w.ledgers[brindle].Tip().Number
			if w.run(time.Second); forgedAt.IsZero() && waited >= 12*time.Second+after && w.ledgers[brindle].Tip().Number > before {
				forgedAt = w.now
			}
			if (w.status(ashgrove).Paused && w.status(brindle).Paused) || waited > 2*time.Minute {
				took = w.now.Sub(forgedAt)
			}
			for _, n := range all {
				head, _ := n.Client.Head(t.Context())
				time.AfterFunc(n.roundTrip/2, func() { n.head.Store(&head) })
			}
			turn.Unlock()
		}
		t.Cleanup(func() { time.Sleep(time.Minute) })
	})
	return took
}

// The slowest pause is for a forgery that comes just too late for Ashgrove's next block to convict it.
func TestANodeThatHangsLeavesAPauseWithinThirtySeconds(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		for _, after := range []time.Duration{4 * time.Second, 5 * time.Second, 6 * time.Second, 7 * time.Second, 11 * time.Second} {
			t.Run(fmt.Sprint("refuses=", refuses, " ", after), func(t *testing.T) {
				t.Parallel()
				if took := timeToPause(t, after, refuses); took >= 30*time.Second {
					t.Errorf("both ledgers were paused after %s", took)
				}
			})
		}
	}
}
