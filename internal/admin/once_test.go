package admin

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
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

func TestAnUrgentCallIsMadeOnceThoughItsReceiptIsLate(t *testing.T) {
	for name, task := range map[string]func(*world, common.Hash) Task{
		"pause":      func(w *world, _ common.Hash) Task { return Pause(w.ends) },
		"cancel":     func(w *world, id common.Hash) Task { return Cancel(w.ends, id) },
		"cancel-all": func(w *world, _ common.Hash) Task { return CancelAll(w.ends) },
	} {
		for how, before := range map[string]func(*types.Transaction) *types.Transaction{
			"accepted": nil, "refused": func(tx *types.Transaction) *types.Transaction { return tx },
		} {
			t.Run(name+", "+how, func(t *testing.T) {
				withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
					change := SetCheckpointSize(w.ends, 77)
					run(change, false)
					task, first := task(w, w.plan(change)[0].ID()), pool.nonce()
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

// Bug clients-88. The node gives each receipt twenty blocks late.
func TestAPauseIsMadeOnceThoughItsReceiptIsWithheld(t *testing.T) {
	var found error
	withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
		first := pool.nonce()
		w.ends[0].list(unindexed{&shared{pooled: pool}, 20})
		if _, _ = w.try(Pause(w.ends), Options{}, 30*time.Second); pool.nonce() > first+1 {
			found = errors.New("the pause was made again")
		}
	})
	knownbug.Expect(t, "clients-88", "made again", found)
}
