package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/protocol"
)

const unknownWords = bridgetest.Refusal("E4711")

// refusing has the destination refuse some transactions in words that nobody knows, and records all that it is offered.
func (w *world) refusing(isRefused func(*types.Transaction) bool) *[]*types.Transaction {
	var offered []*types.Transaction
	w.destination.Refuse = func(tx *types.Transaction) error {
		if offered = append(offered, tx); tx.GasTipCap().Cmp(offered[0].GasTipCap()) != 0 {
			w.Errorf("the tip went from %s to %s wei", offered[0].GasTipCap(), tx.GasTipCap())
		}
		if isRefused(tx) {
			return unknownWords
		}
		return nil
	}
	return &offered
}

func TestABatchThatIsRefusedInUnknownWordsGoesInParts(t *testing.T) {
	for _, direction := range []protocol.Direction{protocol.Deposits, protocol.Payouts} {
		w := newWorld(t, direction, false)
		w.restart(func(o *Options) { o.Limits.MaxTxGas = gasOf(direction, o.Limits, 200) })
		w.refusing(func(tx *types.Transaction) bool { return tx.Gas() > gasOf(direction, DefaultConfig().Ashgrove, 30) })
		w.mineSigned(1, slices.Repeat([]protocol.Amount{small}, 200)...)
		if err := w.step(); err != nil || len(w.destination.Sent) == 0 {
			t.Errorf("%s: %d batches were taken: %v", direction, len(w.destination.Sent), err)
		}
	}
}

// A node that is busy with a reorg can refuse anything for a moment.
func TestARefusalThatPassesLeavesOnlyOneBatchSmall(t *testing.T) {
	w, refusals := newWorld(t, protocol.Payouts, false), 0
	w.restart(func(o *Options) { o.Limits.MaxTxGas = gasOf(protocol.Payouts, o.Limits, 200) })
	w.refusing(func(*types.Transaction) bool { refusals++; return refusals <= 2 })
	w.mineSigned(1, slices.Repeat([]protocol.Amount{small}, 200)...)
	if err := w.step(); err != nil || len(w.destination.Sent) != 2 {
		t.Errorf("the releases went in %d batches: %v", len(w.destination.Sent), err)
	}
}

func TestARefusalOfEverySizeCostsLittleAndEndsWithItsCause(t *testing.T) {
	w, isDown := newWorld(t, protocol.Payouts, false), true
	offered := w.refusing(func(*types.Transaction) bool { return isDown })
	w.mineSigned(8, small)
	for range 20 {
		*offered = slices.Clip((*offered)[:min(len(*offered), 1)])
		w.destination.Mine()
		if err := w.step(); err == nil || !strings.Contains(err.Error(), string(unknownWords)) || strings.Contains(err.Error(), "too large") {
			t.Fatalf("the step's error is %v", err)
		}
		if len(*offered) > 8 {
			t.Fatalf("%d offers for one block", len(*offered))
		}
	}
	isDown = false
	w.destination.Mine()
	w.expect("0: [8 0 0]")
}

// Reth holds 16 transactions of an account, and Besu 200.
func TestAMempoolThatHoldsFewTransactionsOnlyDelaysTheRest(t *testing.T) {
	const held = 16
	w := newWorld(t, protocol.Payouts, false)
	w.refusing(func(tx *types.Transaction) bool { return tx.Nonce() >= w.destination.AccountNonce+held })
	w.mineSigned(3*held, slices.Repeat([]protocol.Amount{small}, 8)...)
	for round := range 3 {
		for range 8 {
			w.sign(0, 1, 2)
		}
		if err := w.step(); round < 2 && (err == nil || !strings.Contains(err.Error(), "behind 16 pending")) {
			t.Errorf("in round %d, the step's error is %v", round, err)
		}
		if len(w.destination.Sent) != (round+1)*held {
			t.Fatalf("in round %d, %d batches have been taken", round, len(w.destination.Sent))
		}
		w.land(true, uint64(round+1)*held)
	}
	for _, tx := range w.destination.Sent {
		if _, runs := decode(tx); runs[0].Limit != 8 {
			t.Errorf("the batch with nonce %d was made smaller", tx.Nonce())
		}
	}
}
