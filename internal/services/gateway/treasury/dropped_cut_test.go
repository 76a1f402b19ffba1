package treasury_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestTheTreasuryGoesOnAfterAReorgHasDroppedARecoverysCutAndAllLinksBeforeIt(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		var block uint64
		l.With(func(w *audittest.World) { block = w.Ashgrove.Tip().Number + 1 })
		p := l.StartPayer(t, t.TempDir(), 0)
		payOne(p, "first", store.Deposits)
		p.Kill()
		folder, next := t.TempDir(), some("next", 1, store.Deposits, shop, 2*dollar)
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{}))
		dropFrom(l, protocol.Ashgrove, block)
		govern(l, repairAndResume)
		p = l.StartPayer(t, folder, 0)
		p.Accept(next...)
		for deadline := time.Now().Add(5 * time.Minute); must.Get(p.Store.NeedsRecovery(t.Context())) == ""; time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatal("it neither sends nor asks for a recovery")
			}
		}
		must.NoError(t, recoverWith(t, l, folder, recovery.Config{PayQueued: true}))
		p.Await(payments.Succeeded, "", next...)
		p.ExpectHolds(shop, 0, 3*dollar)
	})
}
