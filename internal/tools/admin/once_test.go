package admin

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func rivalOf(tx *types.Transaction) *types.Transaction {
	return must.Get(keys.SignTx(adminKey, &types.DynamicFeeTx{
		ChainID: tx.ChainId(), Nonce: tx.Nonce(), To: new(adminKey.Address()), Gas: tx.Gas(), GasFeeCap: tx.GasFeeCap(), GasTipCap: tx.GasTipCap(),
	}))
}

var urgentTasks = map[string]func([]*Contract, common.Hash) Task{
	"pause":      func(ends []*Contract, _ common.Hash) Task { return Pause(ends) },
	"cancel":     Cancel,
	"cancel-all": func(ends []*Contract, _ common.Hash) Task { return CancelAll(ends) },
}

// urgent schedules a change, and returns one of urgentTasks for it.
func (w *world) urgent(task func([]*Contract, common.Hash) Task, run func(Task, bool) string) Task {
	change := SetCheckpointSize(w.ends, 77)
	run(change, false)
	return task(w.ends, w.plan(change)[0].ID())
}

func TestAnUrgentCallIsMadeOnceThoughItsReceiptIsLate(t *testing.T) {
	for name, task := range urgentTasks {
		for how, before := range map[string]func(*types.Transaction) *types.Transaction{
			"accepted": nil, "refused": func(tx *types.Transaction) *types.Transaction { return tx },
		} {
			t.Run(name+", "+how, func(t *testing.T) {
				withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
					task, first := w.urgent(task, run), pool.nonce()
					w.ends[0].list(unindexed{&shared{pool, before}, 10})
					if said := run(task, false); !strings.Contains(said, "done in block") || pool.nonce() != first+1 {
						w.t.Errorf("it was made %d times, and said:\n%s", pool.nonce()-first, said)
					}
				})
			})
		}
	}
}

// listing is one of several nodes of a pooled ledger. It may withhold every receipt.
type listing struct {
	unindexed
	mu     *sync.Mutex
	isLiar bool
}

func (l listing) Head(ctx context.Context) (ethrpc.Header, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unindexed.Head(ctx)
}

func (l listing) Send(ctx context.Context, tx *types.Transaction) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unindexed.Send(ctx, tx)
}

func (l listing) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	if l.isLiar {
		return ethrpc.Receipt{}, ethrpc.ErrNotFound
	}
	return l.unindexed.Receipt(ctx, tx)
}

func TestOneNodeOfThreeCannotHaveACallMadeAgain(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		honest := listing{unindexed: unindexed{&shared{pooled: pool}, 10}, mu: new(sync.Mutex)}
		liar := honest
		liar.isLiar = true
		w.ends[0].list(liar, honest, honest)
		first := pool.nonce()
		if run(w.refuse(remitter), false); pool.nonce() != first+1 || len(pool.pool) > 0 {
			w.t.Errorf("it was made %d times", pool.nonce()-first)
		}
	})
}

// A reorg puts the call into a block that is no later than the head at which it was signed.
func TestACallIsFoundBelowTheHeadThatItWasSentAt(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		first, at := pool.nonce(), pool.Tip().Number
		w.ends[0].list(unindexed{&shared{pool, func(tx *types.Transaction) *types.Transaction {
			pool.Rewind(at - 3)
			return tx
		}}, 12})
		if run(SetRefused(w.bridge, []common.Address{remitter}, true), false); pool.nonce() != first+1 {
			w.t.Errorf("the call was made %d times", pool.nonce()-first)
		}
	})
}

// Bug clients-87. Another program takes the nonce. A reorg then gives it to the call after all, and keeps whatever else has been signed.
func TestACallIsMadeOnceThoughItsCommandIsRunAgainBeforeAReorg(t *testing.T) {
	for _, isRunAgain := range []bool{false, true} {
		withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
			var lost *types.Transaction
			at := pool.Tip().Number
			w.ends[0].list(&shared{pool, func(tx *types.Transaction) *types.Transaction {
				lost = tx
				return rivalOf(tx)
			}})
			if isRunAgain {
				w.interrupt(w.refuse(remitter))
			}
			run(w.refuse(remitter), false)
			last := pool.Included[len(pool.Included)-1]
			pool.Reorg(int(pool.Tip().Number-at), false)
			pool.pool[last.Nonce()], pool.pool[lost.Nonce()] = last, lost
			time.Sleep(3 * time.Second)
			if must.Get(pool.Head(w.t.Context())); pool.runs() != 1 || pool.nonce() != lost.Nonce()+2 {
				w.t.Errorf("of %d transactions, %d made the call", pool.nonce()-lost.Nonce(), pool.runs())
			}
		})
	}
}

// interrupt stops a command once it has signed its first transaction.
func (w *world) interrupt(task Task) {
	w.t.Helper()
	if _, err := w.try(task, Options{}, pollEvery); err == nil || !strings.Contains(err.Error(), "unconfirmed") {
		w.t.Fatalf("it gave %v", err)
	}
}

// inventing is a node that gives a receipt in its newest block for any transaction.
type inventing struct{ *pooled }

func (i inventing) Receipt(context.Context, common.Hash) (ethrpc.Receipt, error) {
	return ethrpc.Receipt{Block: i.Tip().Number, BlockHash: i.Tip().Hash, Succeeded: true}, nil
}

// Another transaction has taken the pause's nonce.
func TestOneNodeOfThreeCannotHoldUpAPauseWithAReceipt(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		honest := &shared{pool, rivalOf}
		w.ends[0].Nodes = ethrpc.NewSerialQuorum(honest, honest, inventing{pool})
		if run(Pause(w.ends), false); !w.Status(protocol.Brindle).Paused {
			w.t.Error("the Minter runs")
		}
	})
}

func TestAnUrgentCallIsMadeOnceThoughItsReceiptIsWithheld(t *testing.T) {
	for name, task := range urgentTasks {
		for _, blocks := range []uint64{20, 1000} {
			t.Run(fmt.Sprint(name, " for ", blocks), func(t *testing.T) {
				withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
					task, first := w.urgent(task, run), pool.nonce()
					w.ends[0].list(unindexed{&shared{pooled: pool}, blocks})
					said, err := w.try(task, Options{}, time.Minute)
					if err != nil || pool.nonce() != first+1 || len(pool.pool) > 0 {
						w.t.Errorf("after %d transactions it gave %v, and said:\n%s", pool.nonce()-first, err, said)
					}
				})
			})
		}
	}
}

// The only node is 40 blocks behind. It shows an earlier command's pause at the same nonce for a long time, and only then the resume.
func TestAnEarlierPauseThatALaggingNodeShowsDoesNotEndThisOne(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		run(Pause(w.ends), false)
		time.Sleep(35 * time.Second)
		run(Resume(w.bridge, w.ends, true), false)
		pool.SetLag(40 * time.Second)
		w.ends[0].list(relaying{pool})
		said, err := w.try(Pause(w.ends), Options{}, 2*time.Minute)
		if pool.SetLag(0); err != nil || !w.Status(protocol.Brindle).Paused {
			w.t.Errorf("it gave %v, and said:\n%s", err, said)
		}
	})
}

// Bug clients-88. The node withholds the pause's receipt, and the admin resumes while the command waits for finality.
func TestAPauseWhoseReceiptIsWithheldDoesNotUndoAResume(t *testing.T) {
	for _, isMonitor := range []bool{false, true} {
		withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
			if isMonitor {
				w.makeKeyAMonitor()
			}
			w.ends[0].list(unindexed{&shared{pooled: pool}, 20})
			pool.onBlock = func() {
				if status := w.Status(protocol.Brindle); status.Paused {
					w.Must(w.Govern(protocol.Deposits, endpoint.PackResume(status.LastPause.Id, 0)))
					pool.onBlock = nil
				}
			}
			said, err := w.try(Pause(w.ends), Options{UntilFinal: true}, time.Minute)
			if status := w.Status(protocol.Brindle); status.Paused || status.LastPause.Id != 1 || (err != nil) != isMonitor {
				w.t.Errorf("after %d pauses it gave %v, and said:\n%s", status.LastPause.Id, err, said)
			}
		})
	}
}

// makeKeyAMonitor takes away the executor of the key that sends.
func (w *world) makeKeyAMonitor() {
	w.Must(w.Brindle.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(audittest.Admin, nil, 0) }}))
	w.Must(w.Govern(protocol.Deposits, governance.PackSetMonitor(adminKey.Address(), true)))
}

func TestAMonitorsPauseOutlastsALostNonceAndAReorg(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		w.makeKeyAMonitor()
		w.ends[0].list(&shared{pool, rivalOf})
		pool.dropAt(6, 5)
		said := run(Pause(w.ends), true)
		if w.Brindle.Reorg(31, false); !w.Status(protocol.Brindle).Paused || !strings.Contains(said, "is gone") {
			w.t.Errorf("the Minter runs, and the command said:\n%s", said)
		}
	})
}

func TestAnInterruptedPauseExpires(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
		first := pool.nonce()
		w.interrupt(Pause(w.ends))
		pool.Wait(lifetimeSecs)
		time.Sleep(2 * time.Second)
		if must.Get(pool.Head(w.t.Context())); w.Status(protocol.Brindle).Paused || pool.nonce() != first+1 {
			w.t.Error("its transaction should be in a block, and do nothing")
		}
	})
}

// faltering is a node that cannot suggest a tip for five seconds after the first transaction.
type faltering struct {
	*shared
	until time.Time
}

func (f *faltering) Send(ctx context.Context, tx *types.Transaction) error {
	f.until = cmp.Or(f.until, time.Now().Add(5*time.Second))
	return f.shared.Send(ctx, tx)
}

func (f *faltering) SuggestTip(ctx context.Context) (*big.Int, error) {
	if time.Now().Before(f.until) {
		return nil, errDead
	}
	return f.shared.SuggestTip(ctx)
}

func TestAPauseThatHasLostItsNonceOutlastsANodeThatFails(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		w.ends[0].list(&faltering{shared: &shared{pool, rivalOf}})
		run(Pause(w.ends), false)
	})
}
