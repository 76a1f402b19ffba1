package sending

import (
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestABusySendersBatchesAreFoundWithOneReadOfEachBlock(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		var sent []Sent
		for number := range uint64(20) {
			order := w.signBlindly(enginetest.Alice, NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, 10*number)) // The first ones expire.
			result := w.SubmitBatch(w.ctx, sponsor, []Authorization{order})[0]
			must.NoError(w.t, result.Err)
			sent = append(sent, result.Sent)
		}
		var served atomic.Int64
		w.Brindle.Alter = func(*types.Log) { served.Add(1) }
		for i, payment := range sent {
			at := must.Get(w.Client.Ledgers[protocol.Brindle].Look(w.ctx))
			asked := []reading.Claim{reading.ClaimOf(enginetest.Alice.Address(), reading.Number(transfer.WindowSeries, 10*uint64(i)))}
			found := must.Get(at.LookUpSince(w.ctx, asked, payment.MinBlock[protocol.Brindle]-1))
			if found[0].State != reading.Paid || found[0].Payment.Tx != payment.Tx {
				w.t.Errorf("order %d: %s", i, found[0].Use)
			}
		}
		if served.Load() != int64(len(sent)) {
			w.t.Errorf("the node served %d logs for %d batches", served.Load(), len(sent))
		}
	})
}

func TestAnExpiredNumberIsFoundAgainAfterTooDeepAReorgHasMovedIt(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		w.Brindle.Pass(3)
		first := w.Brindle.Tip().Number
		for _, number := range []uint64{1, 60, 120} {
			must.NoError(w.t, w.SubmitBatch(w.ctx, sponsor, []Authorization{w.signBlindly(enginetest.Alice, NumberedBurn(enginetest.Creditor, enginetest.Dollar, transfer.WindowSeries, number))})[0].Err)
		}
		paidIn := func() uint64 {
			at := must.Get(w.Client.Ledgers[protocol.Brindle].Look(w.ctx))
			return must.Get(at.LookUpBehind(w.ctx, []reading.Claim{reading.ClaimOf(enginetest.Alice.Address(), reading.Number(transfer.WindowSeries, 1))}))[0].Payment.Block
		}
		before, contents := paidIn(), make([][]evmtest.Tx, w.Brindle.Tip().Number-first+1)
		for _, block := range w.Brindle.Blocks[first:] {
			contents[0] = append(contents[0], block.Txs...)
		}
		w.Brindle.Rebuild(contents...)
		if after := paidIn(); after != first || before == first {
			w.t.Errorf("it was in block %d and has moved to block %d, and was found in block %d", before, first, after)
		}
	})
}
