package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

func TestManyDoubtsAreListedInAFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, distance = 64, 100 * time.Millisecond
		l, folder := gatewaytest.Run(t, gatewaytest.Treasury.Address()), t.TempDir()
		db := l.OpenStore(t, folder)
		doubted := gatewaytest.Payments("doubted", count, store.Deposits, common.Address{7}, protocol.Unit)
		for i := range doubted {
			doubted[i].Request.LedgerReference = doubted[i].Key
		}
		for _, answer := range must.Get(db.Accept(t.Context(), doubted)) {
			must.NoError(t, db.Review(t.Context(), store.KeyID(answer.Payment), payment.Doubted{Why: payment.LikeLostOrphan}))
		}
		db.Close()
		p := l.StartPayer(t, folder, 0)
		p.Delay(distance)
		began := time.Now()
		if listed, trips := len(p.Doubts()), time.Since(began)/distance; listed != count || trips > count {
			t.Errorf("it listed %d in the time of %d requests", listed, trips)
		}
	})
}
