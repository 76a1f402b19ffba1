package load

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// bench drives a tracker by hand. One hot user has a transfer due every second.
type bench struct {
	*testing.T
	*tracker
	wallet wallet
}

func newBench(t *testing.T, transfers int) bench {
	var schedule []scenario.Transfer
	for i := range transfers {
		schedule = append(schedule, scenario.Transfer{At: time.Duration(i+1) * time.Second, Nonce: uint64(i), Amount: scenario.Unit})
	}
	return bench{t, newTracker(schedule), newWallet(scenario.Default(), protocol.Brindle)}
}

// send checks that the orders are for these nonces, and has a node answer them all with err.
func (b bench) send(orders []order, err error, nonces ...uint64) (txs []*types.Transaction) {
	b.Helper()
	var got []uint64
	for i := range orders {
		var raw []byte
		orders[i].tx, raw = b.wallet.sign(orders[i])
		tx := new(types.Transaction)
		if err := tx.UnmarshalBinary(raw); err != nil {
			b.Fatal(err)
		}
		txs, got = append(txs, tx), append(got, tx.Nonce())
	}
	if !slices.Equal(got, nonces) {
		b.Fatalf("sent nonces %v, want %v", got, nonces)
	}
	b.sending(orders, time.Second)
	b.answered(orders, slices.Repeat([]error{err}, len(orders)), time.Second)
	return txs
}

func (b bench) resend(nonces ...uint64) []*types.Transaction {
	b.Helper()
	return b.send(b.overdue(maxBatch), nil, nonces...)
}

func (b bench) publish(p control.Publication, txs ...*types.Transaction) {
	p.Blocks = []control.Block{{Block: types.NewBlockWithHeader(&types.Header{}).WithBody(types.Body{Transactions: txs})}}
	b.observe(p)
}

func (b bench) mine(txs ...*types.Transaction) { b.publish(control.Publication{}, txs...) }

func (b bench) drop(tx *types.Transaction) {
	b.publish(control.Publication{Replaced: 1, Dropped: []common.Hash{tx.Hash()}})
}

func (b bench) wantPending(want int) {
	b.Helper()
	if got, _ := b.pending(); got != want {
		b.Fatalf("%d pending, want %d", got, want)
	}
}

func TestSendsOnTimeWhateverIsOutstanding(t *testing.T) {
	b := newBench(t, 4)
	if unanswered := b.due(2 * time.Second); len(unanswered) != 2 {
		t.Fatalf("%d are due after two seconds", len(unanswered))
	}
	b.send(b.due(3*time.Second), nil, 2)
	b.resend()
}

func TestResendsWhatReachedNoNodeOrMetAUsedNonce(t *testing.T) {
	b := newBench(t, 3)
	first := b.send(b.due(time.Minute), errors.New("connection refused"), 0, 1, 2)
	again := b.send(b.overdue(maxBatch), errors.New("nonce too low"), 0, 1, 2)
	if first[1].Hash() != again[1].Hash() {
		t.Error("a transfer changed its hash, so it could be told from itself")
	}
	b.mine(again[0])
	b.resend()
	b.mine()
	b.resend(1, 2)
	b.resend()
	b.mine(again[1], again[2])
	b.wantPending(0)
	if sent := b.record()[1]; sent.Tx != first[1].Hash() || sent.Attempts != 3 || sent.LastError != "connection refused" {
		t.Errorf("recorded %+v", sent)
	}
}

func TestNeverResendsWhatWasAccepted(t *testing.T) {
	b := newBench(t, 2)
	txs := b.send(b.due(time.Minute), nil, 0, 1)
	b.mine(txs[0])
	b.publish(control.Publication{Replaced: 1})
	for range 3 * mostPatience {
		b.mine()
		b.resend()
	}
	b.wantPending(2)
}

func TestFillsTheNonceOfADroppedTransfer(t *testing.T) {
	b := newBench(t, 2)
	txs := b.send(b.due(time.Minute), nil, 0, 1)
	b.mine(txs...)
	b.drop(txs[0])
	b.wantPending(2)
	filler := b.resend(0)[0]
	b.mine(filler, txs[1])
	b.wantPending(0)

	b.drop(filler)
	second := b.resend(0)[0]
	if len(filler.Data())+len(second.Data()) > 0 || second.Hash() == filler.Hash() {
		t.Errorf("fillers %v and %v must be empty, and differ", filler, second)
	}
	b.mine(second, txs[1])
	b.wantPending(0)
	if sent := b.record()[0]; sent.Tx != txs[0].Hash() || sent.Fillers != 2 {
		t.Errorf("recorded %+v", sent)
	}
}

func TestADropDuringARequestIsNotForgotten(t *testing.T) {
	b := newBench(t, 1)
	slow := b.due(time.Minute)
	tx := b.send(slow, nil, 0)[0]
	b.take(0)
	b.mine(tx)
	b.drop(tx)
	b.answered(slow, []error{nil}, time.Second)
	b.resend(0)
}

func BenchmarkSign(b *testing.B) {
	w := newWallet(scenario.Default(), protocol.Ashgrove)
	for user := scenario.User(0); b.Loop(); user++ {
		w.sign(order{transaction: transaction{transfers: []scenario.Transfer{{Sender: user, Amount: scenario.Unit}}}})
	}
}
