package coordinator

import (
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// fiatInbox is a relayer that has Circle's FiatToken minted.
type fiatInbox struct {
	*realInbox
	fiat audittest.Fiat
}

var fiatPayer = common.Address{1}

func payee(i int) common.Address { return crypto.CreateAddress(fiatPayer, uint64(i)) }

func newFiatInbox(t *testing.T) fiatInbox {
	t.Parallel()
	fiat := audittest.NewFiat(t, fiatPayer)
	f := newFeeds(fiat.Deployment.Leg(protocol.Deposits), uint64(fiat.Status(protocol.Brindle).CheckpointSize))
	return fiatInbox{newRealInbox(t, f, fiat.Brindle, fiat.Ashgrove, fiat.Brindle, DefaultConfig().Brindle.LedgerConfig), fiat}
}

// pay deposits a dollar for each of the first payees.
func (w fiatInbox) pay(count int) {
	var payments []byte
	for i := range count {
		payments = protocol.AppendPayment(payments, payee(i), protocol.Unit)
	}
	call := bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{{Payments: payments}}})
	w.fiat.Must(w.fiat.Ashgrove.Mine(evmtest.Tx{From: fiatPayer, To: w.fiat.InService(protocol.Ashgrove), Data: call}))
	w.observe(w, w.fiat.Ashgrove)
}

// forEach mines one block with a call of the token for each of the first payees.
func (w fiatInbox) forEach(count int, call func(common.Address) (from common.Address, data []byte)) {
	for i := range count {
		from, data := call(payee(i))
		w.node.Submit(evmtest.Tx{From: from, To: w.route.Destination.Token, Data: data})
	}
	w.node.Pass(1)
}

// drain delivers everything, and returns the size of the largest batch. It fails if any batch reverts.
func (w fiatInbox) drain() (largest uint64) {
	w.Helper()
	for w.node.Pass(12); w.deliver(); w.node.Pass(12) {
		largest = max(largest, w.relayer.pending[0].size())
	}
	if left := w.fiat.Waiting(protocol.Deposits); len(left) > 0 {
		w.Fatalf("%d deposits are left", len(left))
	}
	return largest
}

// expectIdle requires the relayer to send nothing for some blocks, and to blame the token.
func (w fiatInbox) expectIdle() {
	w.Helper()
	var err error
	for i := range 9 {
		w.node.Pass(1)
		err = w.relayer.Step(w.Context(), time.Unix(int64(w.node.Tip().Time), 0))
		must.Get(w.relayer.AddSignatures(i%3, w.page(i%3, 0, w.relayer.Query(i%3))))
	}
	if len(w.sent) > 0 || err == nil || !strings.Contains(err.Error(), "the token lets the bridge mint only") {
		w.Fatalf("it sent %d transactions, and says %v", len(w.sent), err)
	}
}

func TestAnIssuersMintsFillATransactionByTheirRealCost(t *testing.T) {
	const count = 1_200
	w := newFiatInbox(t)
	expect := func(recipients string, least uint64) {
		w.pay(count)
		if largest := w.drain(); largest < least {
			t.Errorf("the largest batch of %s has %d entries, and %d fit", recipients, largest, least)
		}
	}
	expect("new holders", 430)
	expect("holders", 800)
	w.forEach(count, func(to common.Address) (common.Address, []byte) {
		return audittest.FiatIssuer, audittest.Dollar.PackBlacklist(to)
	})
	expect("blacklisted recipients", 690)
	if refunds := len(w.fiat.Waiting(protocol.Payouts)); refunds != count {
		t.Errorf("%d deposits were refunded", refunds)
	}
}

func TestMintsWaitForAnIssuerWithoutSpendingGas(t *testing.T) {
	w := newFiatInbox(t)
	for _, stop := range w.fiat.Stops() {
		stop.Begin()
		w.pay(20)
		w.expectIdle()
		stop.Lift()
		w.drain()
	}
	w.fiat.Allow(protocol.Unit - 1)
	w.pay(20)
	w.expectIdle()
	w.fiat.Allow(20 * protocol.Unit)
	w.drain()

	w.fiat.AsIssuer("pause")
	w.pay(500)
	w.expectIdle()
	w.node.Wait(2 * 3600) // A refund needs nothing of the token.
	w.drain()
	if refunds := len(w.fiat.Waiting(protocol.Payouts)); refunds != 500 {
		t.Errorf("%d deposits were refunded", refunds)
	}
}

func TestABatchHasTheGasForHoldersWhoCashOutAfterItsAppraisal(t *testing.T) {
	const count = 800
	w := newFiatInbox(t)
	w.pay(count)
	w.drain()
	w.pay(count)
	for range 3 {
		must.NoError(t, w.relayer.Step(t.Context(), time.Unix(int64(w.node.Tip().Time), 0)))
	}
	w.forEach(count/20, func(holder common.Address) (common.Address, []byte) {
		return holder, audittest.Dollar.PackTransfer(fiatPayer, big.NewInt(int64(protocol.Unit)))
	})
	if largest := w.drain(); largest != count {
		t.Errorf("the batch has %d entries, so the holders were appraised too late", largest)
	}
}
