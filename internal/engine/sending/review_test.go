package sending

import (
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestAReviewFollowsWhatVersion1Paid(t *testing.T) {
	t.Parallel()
	w, _ := takenOver(t)
	var orders []Order
	for _, text := range []string{"new", "single", "a", "b", "e", "twin"} {
		orders = append(orders, oldOrder(protocol.Deposits, text))
	}
	review := must.Get(dialed(t, w.World, enginetest.Served(t, w.Ashgrove)).Review(t.Context(), enginetest.Alice.Address(), orders))
	if review.Verdicts[0].Err != nil || review.Transfers[0] != nil {
		t.Errorf("a new order gets %v and %v", review.Verdicts[0], review.Transfers[0])
	}
	for i := 1; i < len(orders); i++ {
		if got := review.Transfers[i]; got == nil || got.Stage != transfer.Minted || !got.Final() || got.Source.Hash != review.Verdicts[i].Use.Payment.Tx {
			t.Errorf("%q is %+v", orders[i].Reference, got)
		}
	}
}

func TestConcurrentBatchesShareAnApproval(t *testing.T) {
	goLive(t, audittest.New(t, enginetest.Alice.Address()), func(w *live) {
		w.Settings.Trouble = func(err error) { w.t.Errorf("batches that share an approval report: %v", err) }
		const batches = 1 + bridge.MaxPageChunks*protocol.ChunkSize/MaxBatch
		sent := make(chan error)
		for i := range uint64(batches) {
			go func() {
				orders := make([]Order, MaxBatch)
				for n := range uint64(MaxBatch) {
					orders[n] = NumberedDeposit(enginetest.Creditor, enginetest.Dollar, "s", i*MaxBatch+n)
				}
				_, err := w.SendBatch(w.ctx, enginetest.Alice, orders)
				sent <- err
			}()
		}
		for range batches {
			must.NoError(w.t, <-sent)
		}
	})
}
