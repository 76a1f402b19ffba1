package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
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

// Another command takes the nonce. A reorg then gives it to the call after all, and keeps whatever else has been signed.
func loseNonceAndGetItBack(t *testing.T, isRunAgain bool) (calls int) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		var lost *types.Transaction
		at := pool.Tip().Number
		w.ends[0].list(&shared{pool, func(tx *types.Transaction) *types.Transaction {
			lost = tx
			return rivalOf(tx)
		}})
		if _, err := w.try(w.refuse(remitter), Options{}, time.Minute); !errors.Is(err, ethrpc.ErrCannotTell) {
			w.t.Fatalf("it gave %v", err)
		}
		if isRunAgain {
			run(w.refuse(remitter), false)
		}
		last := pool.Included[len(pool.Included)-1]
		pool.Reorg(int(pool.Tip().Number-at), false)
		pool.pool[last.Nonce()] = last
		pool.pool[lost.Nonce()] = lost
		time.Sleep(3 * time.Second)
		must.Get(pool.Head(w.t.Context()))
		calls = int(pool.nonce() - lost.Nonce())
	})
	return calls
}

func TestACallIsMadeOnceThoughAReorgGivesItsNonceBack(t *testing.T) {
	if calls := loseNonceAndGetItBack(t, false); calls != 1 {
		t.Errorf("the call was made %d times", calls)
	}
}

// Bug clients-87.
func TestACallIsMadeOnceThoughItsCommandIsRunAgainBeforeAReorg(t *testing.T) {
	var found error
	if loseNonceAndGetItBack(t, true) > 1 {
		found = errors.New("the call was made again")
	}
	knownbug.Expect(t, "clients-87", "made again", found)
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
					if blocks == 20 && err != nil || blocks > 20 && !errors.Is(err, ethrpc.ErrCannotTell) || pool.nonce() != first+1 || len(pool.pool) > 0 {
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

// Bug clients-88. The node withholds the pause's receipt, and the admin resumes while the command waits for it.
func TestAPauseWhoseReceiptIsWithheldDoesNotUndoAResume(t *testing.T) {
	var found error
	withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
		at := pool.Tip().Number
		w.ends[0].list(unindexed{&shared{pooled: pool}, 20})
		pool.onBlock = func() {
			if pool.Tip().Number == at+5 {
				w.Must(pool.Mine(evmtest.Tx{From: adminKey.Address(), To: w.ends[0].Bridge, Data: endpoint.PackResume(1, common.Hash{})}))
			}
		}
		if _, _ = w.try(Pause(w.ends), Options{}, time.Minute); w.Status(protocol.Brindle).Paused {
			found = errors.New("the pause was made again")
		}
	})
	knownbug.Expect(t, "clients-88", "made again", found)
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
