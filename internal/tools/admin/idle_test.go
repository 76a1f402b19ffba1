package admin

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
)

// idling is a node that takes any transaction, and makes a block only for one that tips enough.
type idling struct {
	*pooled
	now      func() time.Time
	leastTip *big.Int
	// isUsurped makes an empty transaction of another command take the place of the next one.
	isUsurped bool
}

func (i *idling) Head(ctx context.Context) (ethrpc.Header, error) { return i.Node.Head(ctx) }

func (i *idling) Send(_ context.Context, tx *types.Transaction) error {
	if i.sends++; tx.GasTipCapIntCmp(i.leastTip) < 0 {
		return nil
	}
	if i.isUsurped {
		i.isUsurped = false
		chain := types.LatestSignerForChainID(tx.ChainId())
		tx = types.NewTx(&types.DynamicFeeTx{ChainID: tx.ChainId(), Nonce: tx.Nonce(), Gas: 21_000, To: new(adminKey.Address()), GasFeeCap: tx.GasFeeCap()})
		signature, err := adminKey.Sign(chain.Hash(tx))
		if err != nil {
			return err
		}
		if tx, err = tx.WithSignature(chain, signature[:]); err != nil {
			return err
		}
	}
	delete(i.pool, tx.Nonce())
	i.Mempool = tx
	i.MinePending(max(uint64(i.now().Unix()), i.Tip().Time+1))
	i.receipts[tx.Hash()] = ethrpc.Receipt{Block: i.Tip().Number, BlockHash: i.Tip().Hash, Succeeded: true}
	return nil
}

// onIdleLedger is withSender for a ledger that makes no empty blocks. A command has five minutes.
func onIdleLedger(t *testing.T, test func(w *world, node *idling, run func(Task) error)) {
	withSender(t, func(w *world, pool *pooled, _ func(Task, bool) string) {
		began, stamped := time.Now(), time.Unix(int64(w.Brindle.Tip().Time), 0)
		node := &idling{pooled: pool, leastTip: new(big.Int), now: func() time.Time { return stamped.Add(time.Minute + time.Since(began)) }}
		w.ends[0].list(node)
		w.ends[0].Fresh = audit.Bounds{MaxAge: time.Hour, Now: node.now}
		test(w, node, func(task Task) error {
			if said, err := w.try(task, Options{ReplacePending: true}, 5*time.Minute); err != nil {
				return fmt.Errorf("%w, after it said:\n%s", err, said)
			}
			return nil
		})
	})
}

func TestAStuckTransactionOnAnIdleLedgerIsSentAgain(t *testing.T) {
	const tipAfterABump = 1_200_000
	t.Run("a pause that tips too little", func(t *testing.T) {
		onIdleLedger(t, func(w *world, node *idling, run func(Task) error) {
			node.leastTip.SetInt64(tipAfterABump)
			if err := run(Pause(w.ends)); err != nil || !w.Status(protocol.Brindle).Paused || node.sends != 2 {
				w.t.Errorf("%d transactions gave %v", node.sends, err)
			}
		})
	})
	t.Run("a pause whose nonce another command takes", func(t *testing.T) {
		onIdleLedger(t, func(w *world, node *idling, run func(Task) error) {
			node.isUsurped = true
			if err := run(Pause(w.ends)); err != nil || !w.Status(protocol.Brindle).Paused || node.sends != 2 {
				w.t.Errorf("%d transactions gave %v", node.sends, err)
			}
		})
	})
	t.Run("the empty transaction that ends a timelock, which tips too little", func(t *testing.T) {
		onIdleLedger(t, func(w *world, node *idling, run func(Task) error) {
			change := SetCheckpointSize(w.ends, 77)
			w.Must(run(change))
			time.Sleep(time.Minute)
			node.leastTip.SetInt64(tipAfterABump)
			node.sends = 0
			if err := run(change); err != nil || len(w.plan(change)) > 0 || node.sends != 4 { // It and the change take one bump each.
				w.t.Errorf("%d transactions gave %v", node.sends, err)
			}
		})
	})
	t.Run("an earlier command's, which is in the way", func(t *testing.T) {
		onIdleLedger(t, func(w *world, node *idling, run func(Task) error) {
			node.pool[node.nonce()] = types.NewTx(&types.DynamicFeeTx{Nonce: node.nonce()})
			began := time.Now()
			if err := run(w.refuse(remitter)); err != nil || len(w.plan(w.refuse(remitter))) > 0 || time.Since(began) > 32*time.Second {
				w.t.Errorf("after %s it gave %v", time.Since(began), err)
			}
		})
	})
}

func TestAnIdleLedgersOldBlockIsNamedAndHoldsUpNoCall(t *testing.T) {
	onIdleLedger(t, func(w *world, node *idling, _ func(Task) error) {
		time.Sleep(30 * time.Minute)
		said, err := w.try(CancelShown(w.ends), Options{}, time.Second)
		if want := fmt.Sprintf("Nothing to do, as of brindle block %d of %s.", node.Tip().Number, formatTime(node.Tip().Time)); err != nil || !strings.Contains(said, want) {
			w.t.Errorf("it gave %v, and said:\n%s", err, said)
		}
		time.Sleep(time.Hour)
		if said, err := w.try(CancelShown(w.ends), Options{}, time.Second); !errors.Is(err, ethrpc.ErrCannotTell) {
			w.t.Errorf("past the limit it gave %v, and said:\n%s", err, said)
		}
		if said, err := w.try(CancelAll(w.ends), Options{}, time.Minute); err != nil || !strings.Contains(said, "brindle: done") {
			w.t.Errorf("a cancellation gave %v, and said:\n%s", err, said)
		}
	})
}

func TestALedgerThatHaltsRaisesNoFee(t *testing.T) {
	withSender(t, func(w *world, node *pooled, _ func(Task, bool) string) {
		node.last = time.Now().Add(10 * time.Minute)
		said, err := w.try(w.refuse(remitter), Options{}, 11*time.Minute)
		if err != nil {
			w.t.Fatalf("%v, after it said:\n%s", err, said)
		}
		if tip := node.Included[len(node.Included)-1].GasTipCap(); tip.Cmp(big.NewInt(params.GWei/1_000)) > 0 {
			w.t.Errorf("it has tipped %s wei", tip)
		}
	})
}
