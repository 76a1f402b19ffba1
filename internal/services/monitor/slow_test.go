package monitor_test

import (
	"context"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/protocol"
)

// sluggish answers the reads of state at once. While isSlow is set, the requests that a pause can do without time out.
type sluggish struct {
	distantNode
	isSlow *atomic.Bool
	// isLimited makes every call of a contract wait out a rate limit in vain.
	isLimited *atomic.Bool
	sends     *sendFaults
	// callDelay is added to every call of a contract.
	callDelay *atomic.Int64
}

// sendFaults make a node hang on every transaction, or take some and lose them.
type sendFaults struct {
	hang   atomic.Bool
	toLose atomic.Int32
	// So many of the next sends and reads of a nonce hang, and every other send takes that long.
	toHang, noncesToHang atomic.Int32
	delay                time.Duration
}

func hang(ctx context.Context) error {
	service.Sleep(ctx, 15*time.Second)
	return context.DeadlineExceeded
}

func (n sluggish) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	if n.sends.noncesToHang.Add(-1) >= 0 {
		return 0, hang(ctx)
	}
	return n.distantNode.Nonce(ctx, account, at)
}

func (n sluggish) Send(ctx context.Context, tx *types.Transaction) error {
	if n.sends.toLose.Add(-1) >= 0 {
		return nil
	}
	if n.sends.toHang.Add(-1) >= 0 || !service.Sleep(ctx, n.sends.delay) {
		return hang(ctx)
	}
	_, err := unlessSlow(ctx, sluggish{isSlow: &n.sends.hang}, func() (any, error) { return nil, n.distantNode.Send(ctx, tx) })
	return err
}

func (n sluggish) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	service.Sleep(ctx, time.Duration(n.callDelay.Load()))
	return unlessSlow(ctx, sluggish{isSlow: n.isLimited}, func() ([]byte, error) { return n.distantNode.Call(ctx, call, at) })
}

func unlessSlow[T any](ctx context.Context, n sluggish, ask func() (T, error)) (none T, _ error) {
	if n.isSlow.Load() {
		return none, hang(ctx)
	}
	return ask()
}

func (n sluggish) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return unlessSlow(ctx, n, func() ([]types.Log, error) { return n.distantNode.Logs(ctx, query) })
}

func (n sluggish) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return unlessSlow(ctx, n, func() (*big.Int, error) { return n.distantNode.Balance(ctx, account, at) })
}

func (n sluggish) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	return unlessSlow(ctx, n, func() (ethrpc.Header, error) {
		return afar(ctx, n.distantNode, func() (ethrpc.Header, error) { return n.Client.HeaderByTag(ctx, tag) })
	})
}

// overlapped steps a monitor as Run does, on a fake clock. It calls second before each of the world's, until that returns false.
func (w *world) overlapped(isSlow *atomic.Bool, second func(elapsed time.Duration, alerts []monitor.Alert) bool) {
	synctest.Test(w.T, func(t *testing.T) {
		var turn sync.Mutex
		var nodes [2]sluggish
		for side, l := range w.ledgers {
			nodes[side] = sluggish{distantNode{w.nodes[side], 50 * time.Millisecond, &turn, new(atomic.Pointer[ethrpc.Header])}, isSlow, &w.isLimited[side], &w.sends[side], &w.callDelay[side]}
			nodes[side].head.Store(new(l.Tip().Header))
		}
		m, ahead := monitor.New(w.config, w.deployment(), [2]ethrpc.Client{nodes[0], nodes[1]}, pauseKey, monitor.Memory{}), time.Until(w.now)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		m.Overlap(running.Go)
		var alerts []monitor.Alert
		running.Go(func() {
			for service.Sleep(t.Context(), 101*time.Millisecond) {
				_ = m.Step(t.Context(), time.Now().Add(ahead))
				turn.Lock()
				alerts = m.Alerts(w.now)
				turn.Unlock()
			}
		})
		for elapsed, goesOn := time.Duration(0), true; goesOn; elapsed += time.Second {
			time.Sleep(time.Second)
			turn.Lock()
			goesOn = second(elapsed, alerts)
			w.run(time.Second)
			for side, l := range w.ledgers {
				nodes[side].head.Store(new(l.Tip().Header))
			}
			turn.Unlock()
		}
	})
}

func TestSlowQueriesDelayNoPause(t *testing.T) {
	t.Parallel()
	for name, tags := range map[string][2]protocol.FinalityTag{"by confirmations": {}, "by a tag": {brindle: protocol.TagFinalized}} {
		for _, forgeAt := range []time.Duration{122 * time.Second, 130 * time.Second} {
			t.Run(name+" "+forgeAt.String(), func(t *testing.T) {
				t.Parallel()
				w := deployedWith(t, tags)
				w.tagLag = 20
				w.run(36 * time.Second)
				var isSlow atomic.Bool
				var took time.Duration
				w.overlapped(&isSlow, func(elapsed time.Duration, alerts []monitor.Alert) bool {
					if isSlow.Store(elapsed > 90*time.Second); !isSlow.Load() && len(alerts) > 0 {
						t.Errorf("alerts are firing: %+v", alerts)
					}
					if took = elapsed - forgeAt - time.Second; elapsed == forgeAt {
						w.idle = true
						w.hiddenForgery(brindle)
					}
					return !w.status(brindle).Paused && took < time.Minute
				})
				if took <= 0 || took > 16*time.Second { // The pause waits 2 s for the balance.
					t.Errorf("the Minter was paused %s after the forgery", took)
				}
			})
		}
	}
}

func TestARateLimitOnOneLedgerDelaysNoPauseOfTheOther(t *testing.T) {
	t.Parallel()
	for _, stealAt := range []time.Duration{25 * time.Second, 38 * time.Second} {
		t.Run(stealAt.String(), func(t *testing.T) {
			t.Parallel()
			w := deployed(t)
			w.run(36 * time.Second)
			var took time.Duration
			w.overlapped(new(atomic.Bool), func(elapsed time.Duration, _ []monitor.Alert) bool {
				isPaused := w.status(brindle).Paused
				if w.isLimited[ashgrove].Store(elapsed > 20*time.Second && !isPaused); elapsed == stealAt {
					w.inflate(unit)
				}
				if !isPaused {
					took = elapsed - stealAt
				}
				return !w.status(ashgrove).Paused && elapsed < 2*time.Minute
			})
			if took > 5*time.Second || !w.status(ashgrove).Paused {
				t.Errorf("the Minter was paused %s after the theft, and the Vault has paused=%t", took, w.status(ashgrove).Paused)
			}
		})
	}
}

func TestASendThatHangsOnOneLedgerDelaysNoRetryOnTheOther(t *testing.T) {
	t.Parallel()
	const stealAt = 25 * time.Second
	w := deployed(t)
	w.run(36 * time.Second)
	var took time.Duration
	w.overlapped(new(atomic.Bool), func(elapsed time.Duration, _ []monitor.Alert) bool {
		isPaused := w.status(brindle).Paused
		if w.sends[ashgrove].hang.Store(!isPaused); elapsed == stealAt {
			w.sends[brindle].toLose.Store(2)
			w.inflate(unit)
		}
		if !isPaused {
			took = elapsed - stealAt
		}
		return !w.status(ashgrove).Paused && elapsed < 2*time.Minute
	})
	if took > 5*time.Second || !w.status(ashgrove).Paused {
		t.Errorf("the Minter was paused %s after the theft, and the Vault has paused=%t", took, w.status(ashgrove).Paused)
	}
}

func TestARequestThatHangsDelaysNoRetryOfItsPause(t *testing.T) {
	t.Parallel()
	const stealAt = 25 * time.Second
	for name, c := range map[string]struct {
		sends, nonces int32
		delay, within time.Duration
	}{
		"a send":                      {sends: 1, within: 4 * time.Second},
		"a read of the nonce":         {nonces: 1, within: 4 * time.Second},
		"three sends":                 {sends: 3, within: 6 * time.Second},
		"a send, and others are slow": {sends: 1, delay: 4 * time.Second, within: 8 * time.Second},
		"none, and all are slow":      {delay: 4 * time.Second, within: 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := deployed(t)
			w.run(36 * time.Second)
			w.sends[brindle].delay = c.delay
			var took time.Duration
			w.overlapped(new(atomic.Bool), func(elapsed time.Duration, _ []monitor.Alert) bool {
				if took = elapsed - stealAt; took == 0 {
					w.sends[brindle].toHang.Store(c.sends)
					w.sends[brindle].noncesToHang.Store(c.nonces)
					w.inflate(unit)
				}
				return !w.status(brindle).Paused && elapsed < time.Minute
			})
			if took <= 0 || took > c.within {
				t.Errorf("the Minter was paused %s after the theft", took)
			}
		})
	}
}

func TestSlowReadsOfAHeadRaiseAnAlert(t *testing.T) {
	t.Parallel()
	for delay, want := range map[time.Duration]bool{4 * time.Second: false, 6 * time.Second: true, 9 * time.Second: true} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			w := deployed(t)
			w.run(36 * time.Second)
			var last []monitor.Alert
			w.overlapped(new(atomic.Bool), func(elapsed time.Duration, alerts []monitor.Alert) bool {
				if last = alerts; elapsed == 10*time.Second {
					w.callDelay[ashgrove].Store(int64(delay))
				}
				return elapsed < 50*time.Second
			})
			if got := len(last) == 1 && last[0].ID == "falling_behind-ashgrove"; got != want || len(last) > 1 {
				t.Errorf("the alerts are %+v", last)
			}
		})
	}
}

func TestErrandsThatOverlapTheStepsFindAHiddenLoss(t *testing.T) {
	t.Parallel()
	w := deployed(t)
	w.run(time.Minute)
	w.gift(1_000 * unit)
	w.drain(10 * unit)
	w.run(9 * time.Minute)
	w.overlapped(new(atomic.Bool), func(elapsed time.Duration, _ []monitor.Alert) bool {
		return !w.status(brindle).Paused && elapsed < time.Minute
	})
	if !w.status(brindle).Paused {
		t.Error("the Minter runs")
	}
}
