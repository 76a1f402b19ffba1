package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

// returning is a node that is out of reach for a minute after the first transaction, whose nonce another command takes.
type returning struct {
	*pooled
	// keeps is how many blocks' states it has, and failsEvery how often it fails to list a block. Either may be zero.
	keeps, failsEvery uint64
	// reorg is how many blocks are replaced as it goes out of reach.
	reorg int
	// isRunAgain means that the command must first end without an answer, and without another transaction.
	isRunAgain bool
	backAt     time.Time
	lists      uint64
}

func (r *returning) Send(ctx context.Context, tx *types.Transaction) error {
	if r.backAt.IsZero() {
		r.backAt, tx = time.Now().Add(time.Minute), rivalOf(tx)
		if r.reorg > 0 {
			r.Reorg(r.reorg, false)
		}
	}
	return r.pooled.Send(ctx, tx)
}

func (r *returning) Head(ctx context.Context) (ethrpc.Header, error) {
	if time.Now().Before(r.backAt) {
		return ethrpc.Header{}, errDead
	}
	return r.pooled.Head(ctx)
}

func (r *returning) Contents(ctx context.Context, block common.Hash) (ethrpc.Contents, error) {
	time.Sleep(500 * time.Millisecond)
	if r.lists++; r.failsEvery > 0 && r.lists%r.failsEvery == 0 {
		return ethrpc.Contents{}, errDead
	}
	return r.pooled.Contents(ctx, block)
}

func (r *returning) checkState(ctx context.Context, at common.Hash) error {
	head := must.Get(r.pooled.Head(ctx))
	if block, err := r.HeaderByHash(ctx, at); err == nil && r.keeps > 0 && block.Number+r.keeps < head.Number {
		return errors.New("missing trie node")
	}
	return nil
}

func (r *returning) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	if err := r.checkState(ctx, at); err != nil {
		return 0, err
	}
	return r.pooled.EstimateGas(ctx, call, at)
}

func (r *returning) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	if err := r.checkState(ctx, at); err != nil {
		return 0, err
	}
	return r.pooled.Nonce(ctx, account, at)
}

// refuseAfterOutage returns why a recipient was not refused through such a node, with one call and within five minutes.
func refuseAfterOutage(t *testing.T, node returning) (failure error) {
	withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
		first := pool.nonce()
		node.pooled, w.ends[0].RPC = pool, &node
		ctx, cancel := context.WithTimeout(w.t.Context(), 5*time.Minute)
		defer cancel()
		var said strings.Builder
		task, options := SetRefused(w.bridge, []common.Address{remitter}, true), Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000}
		err := Run(ctx, task, options)
		if node.isRunAgain {
			if !errors.Is(err, ethrpc.ErrCannotTell) || !strings.Contains(err.Error(), "run this again") || pool.nonce() != first+1 {
				w.t.Fatalf("after %d transactions it gave %v, and said:\n%s", pool.nonce()-first, err, &said)
			}
			err = Run(ctx, task, options)
		}
		if err != nil {
			failure = errors.New("it has not been made, and the command said:\n" + said.String())
		} else if pool.nonce() != first+2 {
			w.t.Errorf("with the other command's, there were %d transactions", pool.nonce()-first)
		}
	})
	return failure
}

// Bug clients-90.
func TestASearchOfManyBlocksEnds(t *testing.T) {
	for name, node := range map[string]returning{"the node prunes": {keeps: 16}, "one request in 40 fails": {failsEvery: 40}} {
		t.Run(name, func(t *testing.T) { must.NoError(t, refuseAfterOutage(t, node)) })
	}
}

// Bug clients-92.
func TestASearchEndsThoughItsFirstBlockIsReplacedAndPruned(t *testing.T) {
	must.NoError(t, refuseAfterOutage(t, returning{reorg: 1}))
	must.NoError(t, refuseAfterOutage(t, returning{reorg: 1, keeps: 16, isRunAgain: true}))
}

// Bug clients-91. Another command takes the call's nonce and the next. A reorg drops its transactions, and gives the first nonce to
// the call after all. The second copy is then behind a free nonce, which the opposite command takes.
func TestACallThatGetsItsNonceBackLeavesNoCopyToUndoALaterCommand(t *testing.T) {
	var found error
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		var lost *types.Transaction
		at, first := pool.Tip().Number, pool.nonce()
		w.ends[0].RPC = &shared{pool, func(tx *types.Transaction) *types.Transaction {
			lost = tx
			pool.pool[first+1] = rivalOf(types.NewTx(&types.DynamicFeeTx{
				ChainID: tx.ChainId(), Nonce: first + 1, Gas: tx.Gas(), GasFeeCap: tx.GasFeeCap(), GasTipCap: tx.GasTipCap(),
			}))
			return rivalOf(tx)
		}}
		pool.onBlock = func() {
			if pool.nonce() == first+3 {
				again := pool.Included[len(pool.Included)-1]
				pool.Reorg(int(pool.Tip().Number-at), false)
				pool.pool[first], pool.pool[again.Nonce()], pool.onBlock = lost, again, nil
			}
		}
		if said := run(SetRefused(w.bridge, []common.Address{remitter}, true), false); pool.nonce() != first+1 || !strings.Contains(said, "is a copy") {
			w.t.Fatalf("the key has used %d nonces, and the command said:\n%s", pool.nonce()-first, said)
		}

		admit := SetRefused(w.bridge, []common.Address{remitter}, false)
		run(admit, false)
		time.Sleep(5 * time.Second)
		if left := w.plan(admit); len(left) > 0 {
			found = errors.New("an old transaction has undone the call to " + left[0].Summary)
		}
	})
	knownbug.Expect(t, "clients-91", "has undone", found)
}

// Bug clients-93. As above, but a pause of the same key has replaced the second copy, and has been reported. The reorg puts it back
// into the mempool, and the transaction before it comes back a little later.
func TestACallThatGetsItsNonceBackCancelsNoPause(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		var lost, between *types.Transaction
		at, first := pool.Tip().Number, pool.nonce()
		sign := func(nonce uint64, to common.Address, data []byte) *types.Transaction {
			return must.Get(keys.SignTx(adminKey, &types.DynamicFeeTx{
				ChainID: lost.ChainId(), Nonce: nonce, To: &to, Data: data, Gas: 200_000, GasFeeCap: lost.GasFeeCap(), GasTipCap: lost.GasTipCap(),
			}))
		}
		w.ends[0].RPC = &shared{pool, func(tx *types.Transaction) *types.Transaction {
			lost = tx
			between = sign(first+1, adminKey.Address(), nil)
			pool.pool[first+1] = between
			return rivalOf(tx)
		}}
		pool.onBlock = func() {
			if pool.nonce() == first+3 {
				pool.Reorg(int(pool.Tip().Number-at), false)
				pool.pool[first], pool.pool[first+2], pool.onBlock = lost, sign(first+2, w.ends[0].End.Bridge, endpoint.PackPause()), nil
			}
		}
		run(SetRefused(w.bridge, []common.Address{remitter}, true), false)

		pool.pool[first+1] = between
		time.Sleep(5 * time.Second)
		if must.Get(pool.Head(w.t.Context())); !w.Status(protocol.Brindle).Paused {
			w.t.Error("the pause has been cancelled")
		}
	})
}

// mute is a node that loses the first transaction. It takes the second, but its reply is lost.
type mute struct {
	*pooled
	offers int
}

func (m *mute) Send(ctx context.Context, tx *types.Transaction) error {
	if m.offers++; m.offers == 1 {
		return nil
	}
	err := m.pooled.Send(ctx, tx)
	if m.offers == 2 {
		return errDead
	}
	return err
}

// Bug clients-94.
func TestACallIsMadeOnceThoughTheReplyToItsBumpIsLost(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		first := pool.nonce()
		w.ends[0].RPC = &mute{pooled: pool}
		if run(SetRefused(w.bridge, []common.Address{remitter}, true), false); pool.nonce() != first+1 {
			w.t.Errorf("the call was made %d times", pool.nonce()-first)
		}
	})
}

// screening is one of three nodes. Unless it is the silent one, it refuses the call's nth transaction. That one takes it, and gives no
// reply. All accept any other that has the same nonce, and lose it.
type screening struct {
	listing
	offers   *[]common.Hash
	nth      int
	nonce    uint64
	isSilent bool
}

func (s screening) Send(ctx context.Context, tx *types.Transaction) error {
	if !s.isSilent {
		time.Sleep(time.Millisecond)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(*s.offers, tx.Hash()) {
		*s.offers = append(*s.offers, tx.Hash())
	}
	switch isNth := slices.Index(*s.offers, tx.Hash())+1 == s.nth; {
	case isNth && s.isSilent:
		return errors.Join(s.pooled.Send(ctx, tx), errDead)
	case isNth:
		return rpc.HTTPError{StatusCode: http.StatusBadRequest, Body: []byte("transaction underpriced")}
	case tx.Nonce() == s.nonce:
		return nil
	}
	return s.pooled.Send(ctx, tx)
}

// Bug clients-95.
func TestACallIsMadeOnceThoughOneNodeTookWhatTheOthersRefused(t *testing.T) {
	for name, task := range map[string]func(*world) Task{
		"refuse": func(w *world) Task { return SetRefused(w.bridge, []common.Address{remitter}, true) },
		"pause":  func(w *world) Task { return Pause(w.ends) },
	} {
		for nth := 1; nth <= 2; nth++ {
			t.Run(fmt.Sprint(name, nth), func(t *testing.T) {
				withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
					node := screening{listing{unindexed: unindexed{&shared{pooled: pool}, 0}, mu: new(sync.Mutex)}, new([]common.Hash), nth, pool.nonce(), false}
					silent := node
					silent.isSilent = true
					w.ends[0].RPC = evmtest.Listed{Client: node, Others: []ethrpc.Client{silent, node}}
					if said := run(task(w), false); !strings.Contains(said, "done in block") || pool.nonce() != node.nonce+1 {
						w.t.Errorf("it was made %d times, and said:\n%s", pool.nonce()-node.nonce, said)
					}
				})
			})
		}
	}
}

// Bug clients-96. A reorg drops a call and the pause after it, and only the pause returns to the mempool.
func TestFillingAGapCancelsNoPauseThatWaitsBehindIt(t *testing.T) {
	var found error
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		start := w.Brindle.Tip().Number
		run(SetRefused(w.bridge, []common.Address{remitter}, true), false)
		run(Pause(w.ends), false)
		pause := node.Included[len(node.Included)-1]

		node.dropEarlierAtNextSend(start)
		node.onBlock = func() {
			if node.sends >= node.dropAfterSend {
				node.pool[pause.Nonce()], node.onBlock = pause, nil
			}
		}
		ctx, cancel := context.WithTimeout(w.t.Context(), 20*time.Second)
		defer cancel()
		var said strings.Builder
		err := Run(ctx, SetRefused(w.bridge, []common.Address{relative}, true), Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000})
		if !w.Status(protocol.Brindle).Paused && node.nonce() > pause.Nonce() {
			found = errors.New("the pause has been cancelled")
			if !strings.Contains(said.String(), "may be a pause") {
				w.t.Errorf("it gave %v, and did not warn:\n%s", err, &said)
			}
		}
	})
	knownbug.Expect(t, "clients-96", "has been cancelled", found)
}

// Bug clients-97. The only node is some seconds behind. It has yet to see the same call of an earlier command, and the opposite one.
func TestAnEarlierCommandsTransactionDoesNotPassForThisOnes(t *testing.T) {
	for name, tasks := range map[string]func(*world) (Task, Task){
		"pause": func(w *world) (Task, Task) { return Pause(w.ends), Resume(w.bridge, w.ends, true) },
		"refuse": func(w *world) (Task, Task) {
			return SetRefused(w.bridge, []common.Address{remitter}, true), SetRefused(w.bridge, []common.Address{remitter}, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				task, opposite := tasks(w)
				run(task, false)
				run(opposite, false)
				pool.SetLag(3 * time.Second)
				w.ends[0].RPC = relaying{pool}
				said := run(task, false)
				pool.SetLag(0)
				if _, opposite := tasks(w); len(w.plan(opposite)) == 0 {
					w.t.Errorf("it has not been made, and the command said:\n%s", said)
				}
			})
		})
	}
}

// relaying is a node that lags. So it accepts a transaction whose nonce is used, and gives no receipt from a block that it lacks.
type relaying struct{ *pooled }

func (r relaying) Send(ctx context.Context, tx *types.Transaction) error {
	_ = r.pooled.Send(ctx, tx)
	return nil
}

func (r relaying) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	receipt, err := r.pooled.Receipt(ctx, tx)
	if head, _ := r.Node.Head(ctx); receipt.Block > head.Number {
		return ethrpc.Receipt{}, ethrpc.ErrNotFound
	}
	return receipt, err
}

// repeatAfter runs a task and its opposite, and then the first again through a node that has seen neither, where that lag is allowed.
func repeatAfter(w *world, pool *pooled, run func(Task, bool) string, lag time.Duration, task, opposite Task) error {
	first := time.Now()
	run(task, false)
	run(opposite, false)
	time.Sleep(lag - time.Since(first))
	must.Get(pool.Head(w.t.Context()))
	pool.SetLag(lag + time.Second)
	w.ends[0].RPC, w.ends[0].Fresh.MaxAge = relaying{pool}, 24*time.Hour
	ctx, cancel := context.WithTimeout(w.t.Context(), 20*time.Second)
	defer cancel()
	var said strings.Builder
	err := Run(ctx, task, Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000})
	if pool.SetLag(0); err == nil && len(w.plan(task)) > 0 {
		return fmt.Errorf("it has not been made, and the command said:\n%s", &said)
	}
	return nil
}

// Bug clients-98.
func TestAnEarlierCommandsTransactionDoesNotPassWhateverTheClockSays(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		refused := []common.Address{remitter}
		if err := repeatAfter(w, pool, run, 4096*time.Second, SetRefused(w.bridge, refused, true), SetRefused(w.bridge, refused, false)); err != nil {
			w.t.Error(err)
		}
	})
}

// Bug clients-99.
func TestAnEarlierExecutionOfATimelockedCallDoesNotPassForThisOne(t *testing.T) {
	repeat := func(lag time.Duration) (found error) {
		withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
			task, opposite := SetGuardian(w.ends, remitter), SetGuardian(w.ends, relative)
			run(task, false)
			run(opposite, false)
			time.Sleep(10 * time.Second)
			found = repeatAfter(w, pool, run, lag, task, opposite)
		})
		return found
	}
	if err := repeat(4095 * time.Second); err != nil {
		t.Error(err)
	}
	if err := repeat(4096 * time.Second); err != nil {
		t.Error(err)
	}
}
