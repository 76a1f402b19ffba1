package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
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
		w.ends[0].RPC, w.ends[0].Fresh = node, ethrpc.Freshness{MaxAge: time.Hour, Now: node.now}
		test(w, node, func(task Task) error {
			ctx, cancel := context.WithTimeout(w.t.Context(), 5*time.Minute)
			defer cancel()
			var said strings.Builder
			options := Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000}
			options.NudgeIdle(w.ends)
			if err := Run(ctx, task, options); err != nil {
				return fmt.Errorf("%w, after it said:\n%s", err, &said)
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
	t.Run("an empty transaction that tips too little", func(t *testing.T) {
		onIdleLedger(t, func(w *world, node *idling, run func(Task) error) {
			node.leastTip.SetInt64(tipAfterABump)
			if err := run(CancelAll(w.ends)); err != nil || node.sends != 2 {
				w.t.Errorf("%d transactions gave %v", node.sends, err)
			}
		})
	})
	t.Run("an earlier command's, which is in the way", func(t *testing.T) {
		var looks atomic.Int64 // Each takes five seconds of the command's clock.
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request struct {
				ID     json.RawMessage
				Method string
			}
			if _ = json.NewDecoder(r.Body).Decode(&request); request.Method == "eth_getTransactionCount" {
				looks.Add(1)
			}
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":"0x1"}`, request.ID)
		}))
		defer server.Close()
		w := newWorld(t, audittest.New(t))
		contract, stamped := w.bridge[protocol.Brindle], time.Unix(int64(w.Brindle.Tip().Time), 0)
		contract.nodes = ethrpc.Dial(1, server.URL)
		contract.Fresh = ethrpc.Freshness{MaxAge: 6 * time.Minute, Now: func() time.Time { return stamped.Add(time.Duration(looks.Load()) * 5 * time.Second) }}
		if contract.awaitIdleKey(t.Context(), evmtest.Key("unused").Address()); looks.Load() > 3 {
			t.Errorf("it waited for %d s", 5*looks.Load())
		}
	})
}
