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

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// returning is a node that is out of reach for a minute after the first transaction, and has the state of only 16 blocks.
type returning struct {
	*pooled
	backAt time.Time
}

func (r *returning) Send(ctx context.Context, tx *types.Transaction) error {
	if r.backAt.IsZero() {
		r.backAt, r.KeepsStates = time.Now().Add(time.Minute), 16
		r.Reorg(1, false)
	}
	return r.pooled.Send(ctx, tx)
}

func (r *returning) Head(ctx context.Context) (ethrpc.Header, error) {
	if time.Now().Before(r.backAt) {
		return ethrpc.Header{}, errDead
	}
	return r.pooled.Head(ctx)
}

// Bugs clients-90 and -92.
func TestACallIsReportedAfterAnOutageThoughItsFirstBlockIsReplacedAndPruned(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
		first := pool.nonce()
		w.ends[0].list(&returning{pooled: pool})
		if said, err := w.try(w.refuse(remitter), Options{}, 2*time.Minute); err != nil || pool.nonce() != first+1 {
			w.t.Errorf("after %d transactions it gave %v, and said:\n%s", pool.nonce()-first, err, said)
		}
	})
}

// Another command takes the call's nonce and the next. A reorg drops its transactions, and gives the first nonce to the call after
// all. Whatever was signed since is then behind a free nonce, which the opposite command takes.
func undoAfterALostNonce(t *testing.T, isRunAgain bool) (found error) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		var lost *types.Transaction
		at, first := pool.Tip().Number, pool.nonce()
		w.ends[0].list(&shared{pool, func(tx *types.Transaction) *types.Transaction {
			lost = tx
			pool.pool[first+1] = rivalOf(types.NewTx(&types.DynamicFeeTx{
				ChainID: tx.ChainId(), Nonce: first + 1, Gas: tx.Gas(), GasFeeCap: tx.GasFeeCap(), GasTipCap: tx.GasTipCap(),
			}))
			return rivalOf(tx)
		}})
		if isRunAgain {
			w.interrupt(w.refuse(remitter))
		}
		run(w.refuse(remitter), false)
		last := pool.Included[len(pool.Included)-1]
		pool.Reorg(int(pool.Tip().Number-at), false)
		if pool.pool[first] = lost; last.Nonce() > first+1 {
			pool.pool[last.Nonce()] = last
		}
		time.Sleep(2 * time.Second)

		admit := SetRefused(w.bridge, []common.Address{remitter}, false)
		if said := run(admit, false); !strings.Contains(said, "done in block") {
			w.t.Fatalf("the call has not got its nonce back:\n%s", said)
		}
		time.Sleep(5 * time.Second)
		if left := w.plan(admit); len(left) > 0 {
			found = errors.New("an old transaction has undone the call to " + left[0].Summary)
		}
	})
	return found
}

func TestACallThatGetsItsNonceBackLeavesNoCopyToUndoALaterCommand(t *testing.T) {
	must.NoError(t, undoAfterALostNonce(t, false))
}

// Bug clients-91.
func TestACommandThatIsRunAgainLeavesNoCopyToUndoALaterOne(t *testing.T) {
	must.NoError(t, undoAfterALostNonce(t, true))
}

// Bug clients-93. The call loses its nonce, and a pause of the same key has the one after the next. A reorg gives the call its
// nonce back, and puts the pause into the mempool. The transaction between them comes back a little later.
func TestACallThatGetsItsNonceBackCancelsNoPause(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		var lost *types.Transaction
		at, first := pool.Tip().Number, pool.nonce()
		executor, pause := w.encode(Pause(w.ends))
		sign := func(nonce uint64, to common.Address, data []byte) *types.Transaction {
			return must.Get(keys.SignTx(adminKey, &types.DynamicFeeTx{
				ChainID: lost.ChainId(), Nonce: nonce, To: &to, Data: data, Gas: 200_000, GasFeeCap: lost.GasFeeCap(), GasTipCap: lost.GasTipCap(),
			}))
		}
		w.ends[0].list(&shared{pool, func(tx *types.Transaction) *types.Transaction {
			lost = tx
			return rivalOf(tx)
		}})
		pool.onBlock = func() {
			if pool.Tip().Number == at+6 {
				pool.Reorg(6, false)
				pool.pool[first], pool.pool[first+2], pool.onBlock = lost, sign(first+2, *executor, pause), nil
			}
		}
		run(w.refuse(remitter), true)

		pool.pool[first+1] = sign(first+1, adminKey.Address(), nil)
		time.Sleep(5 * time.Second)
		if must.Get(pool.Head(w.t.Context())); !w.Status(protocol.Brindle).Paused {
			w.t.Error("the pause has been cancelled")
		}
	})
}

// encode returns the admin's one transaction for a task.
func (w *world) encode(task Task) (to *common.Address, data []byte) {
	return must.Get(packFor(theAdmin, w.plan(task)))[0].encode(1 << 40)
}

// strict is a node that takes a replacement only if it offers a tenth more.
type strict struct{ *pooled }

func (s strict) Send(ctx context.Context, tx *types.Transaction) error {
	if old := s.pool[tx.Nonce()]; old != nil && old.Hash() != tx.Hash() && tx.GasTipCap().Int64()*10 < old.GasTipCap().Int64()*11 {
		return bridgetest.Refusal("replacement transaction underpriced")
	}
	return s.pooled.Send(ctx, tx)
}

// A reorg drops a call that waits for finality, and a pause of the same key takes its nonce. The blocks pass that over for a while.
func TestADroppedCallReplacesThePauseThatHasItsNonceOnlyWithTheFlag(t *testing.T) {
	for _, hasFlag := range []bool{false, true} {
		withSender(t, func(w *world, node *pooled, _ func(Task, bool) string) {
			at := node.Tip().Number
			executor, data := w.encode(Pause(w.ends))
			w.ends[0].list(strict{node})
			node.onBlock = func() {
				if node.Tip().Number != at+3 {
					return
				}
				call := node.Included[len(node.Included)-1]
				node.Reorg(3, false)
				pause := must.Get(keys.SignTx(adminKey, &types.DynamicFeeTx{
					ChainID: call.ChainId(), Nonce: call.Nonce(), To: executor, Data: data,
					Gas: 200_000, GasFeeCap: call.GasFeeCap(), GasTipCap: call.GasTipCap(),
				}))
				node.pool[call.Nonce()], node.onBlock = pause, nil
				node.isStuck = func(tx *types.Transaction) bool { return tx == pause && node.Tip().Number < at+30 }
			}
			said, err := w.try(w.refuse(remitter), Options{UntilFinal: true, ReplacePending: hasFlag}, 2*time.Minute)
			if w.Status(protocol.Brindle).Paused == hasFlag || (err == nil) != hasFlag || !hasFlag && !strings.Contains(said, "--replace-pending") {
				w.t.Errorf("with the flag %t it gave %v, and said:\n%s", hasFlag, err, said)
			}
		})
	}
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
		w.ends[0].list(&mute{pooled: pool})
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
					w.ends[0].list(node, silent, node)
					if said := run(task(w), false); !strings.Contains(said, "done in block") || pool.nonce() != node.nonce+1 {
						w.t.Errorf("it was made %d times, and said:\n%s", pool.nonce()-node.nonce, said)
					}
				})
			})
		}
	}
}

// A reorg drops a call and the pause after it, whose command has not waited. Only the pause returns to the mempool.
func dropBeforeAPause(t *testing.T, mayReplace bool) (found error) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		start := w.Brindle.Tip().Number
		run(w.refuse(remitter), false)
		run(Pause(w.ends), false)
		pause := node.Included[len(node.Included)-1]

		node.dropEarlierAtNextSend(start)
		node.onBlock = func() {
			if node.sends >= node.dropAfterSend {
				node.pool[pause.Nonce()], node.onBlock = pause, nil
			}
		}
		options := Options{ReplacePending: mayReplace, UntilFinal: true}
		w.loses(w.refuse(relative), options)
		if _, found = w.try(w.refuse(relative), options, time.Minute); !w.Status(protocol.Brindle).Paused { // This run fills the gap.
			found = errors.New("the pause has been cancelled")
		}
	})
	return found
}

func TestACallBehindAGapCancelsNoPause(t *testing.T) { must.NoError(t, dropBeforeAPause(t, false)) }

// Bug clients-96.
func TestFillingAGapCancelsNoPauseThatWaitsBehindIt(t *testing.T) {
	must.NoError(t, dropBeforeAPause(t, true))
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
				w.ends[0].list(relaying{pool})
				said, err := w.try(task, Options{}, time.Minute)
				if err != nil { // Only a pause does not rest on what the node has shown.
					if name == "pause" || !errors.Is(err, errHistoryMoved) || strings.Contains(said, "done in block") {
						w.t.Fatalf("it gave %v, and said:\n%s", err, said)
					}
					time.Sleep(5 * time.Second)
					said = run(task, false)
				}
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
	w.ends[0].list(relaying{pool})
	w.ends[0].Fresh.MaxAge = 24 * time.Hour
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
			task, opposite := SetCheckpointSize(w.ends, 77), SetCheckpointSize(w.ends, 76)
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
