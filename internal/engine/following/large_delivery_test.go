package following

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestTheLogsThatAStatusComparesDoNotGrowWithADeliverysRecipients(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, enginetest.Sender)
	compared := func(recipients int) int {
		for i := range recipients {
			w.Send(protocol.Payouts, enginetest.Sender, common.Address{9, byte(i)}, protocol.Unit)
		}
		w.Relay()
		at := must.Get(dialed(t, w, enginetest.Served(t, w.Ashgrove)).Ledgers[protocol.Ashgrove].Look(t.Context()))
		return len(must.Get(receiptOf(t.Context(), at, enginetest.LastTx(w.Ashgrove))).Logs)
	}
	if few, many := compared(2), compared(40); few == 0 || many != few {
		t.Errorf("it compares %d logs for 2 recipients, and %d for 40", few, many)
	}
}

// statusAcrossReorg asks about a release that is two blocks old. Some blocks are replaced once its receipt has been read.
func statusAcrossReorg(t *testing.T, depth int) (_ []transfer.Transfer, receipts int32, _ error) {
	w := audittest.New(t, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Relay()
	tx, block := enginetest.LastTx(w.Ashgrove), w.Ashgrove.Tip().Number
	w.Ashgrove.Pass(2)
	before := enginetest.Served(t, w.Ashgrove)
	w.Ashgrove.Reorg(depth, false)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Ashgrove.Pass(depth)
	after := enginetest.Served(t, w.Ashgrove)
	var count atomic.Int32
	var isReplaced atomic.Bool
	got, err := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
		if r.Method == "eth_getTransactionReceipt" {
			count.Add(1)
		}
		if isReplaced.CompareAndSwap(false, r.IsFor(block)); isReplaced.Load() {
			return after
		}
		return before
	})+ethrpc.OneNode).Status(t.Context(), tx)
	if err == nil && got[0].AsOf.AshgroveHash != w.Ashgrove.Tip().Hash {
		t.Errorf("the answer is not as of the new branch: %+v", got[0].AsOf)
	}
	return got, count.Load(), err
}

func TestAStatusReadsItsReceiptAgainOnlyIfAReorgReplacesItsBlock(t *testing.T) {
	t.Parallel()
	if got, receipts, err := statusAcrossReorg(t, 1); err != nil || got[0].Stage != transfer.Released || receipts != 1 {
		t.Errorf("above its block, a reorg led to %d receipts: %v", receipts, err)
	}
	if got, _, err := statusAcrossReorg(t, 3); !errors.Is(err, reading.ErrUnknown) {
		t.Errorf("a reorg of its block gave %+v: %v", got, err)
	}
}
