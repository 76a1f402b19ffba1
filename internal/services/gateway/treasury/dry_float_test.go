package treasury_test

import (
	"errors"
	"math/big"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAnInstantPaymentLeavesADryFloatAsADepositAndIsPaidOnceThroughALoss(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		const float = 100 * dollar
		p := l.StartPayer(t, t.TempDir(), float)
		held := must.Get(p.Client.Balance(t.Context(), gatewaytest.Treasury.Address())).Brindle.Tokens
		l.Submit(protocol.Brindle, evmtest.Tx{
			From: gatewaytest.Treasury.Address(), To: l.Deployment.Brindle.Token, Data: audittest.Dollar.PackTransfer(suspect, new(big.Int).SetUint64(uint64(held))),
		})
		time.Sleep(2 * time.Second)
		hurried, patient := some("hurried", 2, store.Instant, shop, dollar), some("patient", 1, store.Instant, shop, 10*dollar)
		patient[0].Request.InstantOnly = true
		p.Accept(append(patient, hurried...)...)
		if got := p.Await(payments.Queued, "float_short", hurried...); got.AsDeposit {
			t.Error("it does not wait for the float at all")
		}
		first := p.Await(payments.Succeeded, "", hurried...)
		if waited := p.Await(payments.Succeeded, "", patient...); !first.AsDeposit || !first.Transfer.Valid() || waited.AsDeposit || waited.Transfer.Valid() {
			t.Errorf("they were paid as %+v and %+v", first, waited)
		}

		p.Kill()
		folder := t.TempDir()
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
		p = l.StartPayer(t, folder, float)
		if other := must.Get(p.Store.Accept(t.Context(), []store.Submission{{Payment: store.Payment{Key: hurried[0].Key, Queue: store.Deposits, Request: hurried[0].Request}}})); !errors.Is(other[0].Err, store.ErrConflict) {
			t.Errorf("its key at the standard speed gets %v", other[0].Err)
		}
		p.Accept(append(patient, hurried...)...)
		if again := p.Await(payments.Succeeded, "", append(patient, hurried...)...); again.Transfer != first.Transfer || !again.AsDeposit {
			t.Errorf("it is now %+v", again)
		}
		p.ExpectHolds(shop, 0, 12*dollar)
	})
}
