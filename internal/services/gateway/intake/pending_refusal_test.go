package intake

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

func TestARefusalIsGivenOnlyOnceItsNoteIsAsDeepAsItsAmountWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		db := must.Get(store.Open(ctx, t.TempDir()+"/gateway.db", protocol.Deployment{}, common.Address{1}))
		defer db.Close()
		db.RequireWitness()
		over := prepared{store.Submission{Payment: store.Payment{Key: "over", Request: payments.Request{Amount: 5}}, Daily: store.Spending{Amount: 1}}, &Route{Store: db}}
		expect := func(code payments.Code, isRepeat bool) {
			t.Helper()
			ctx, stop := context.WithTimeout(ctx, answerTimeout)
			defer stop()
			_, err := over.acceptAlone(ctx)
			if got := new(Server).explain(err); !errors.Is(got, code) || got.Repeat != isRepeat {
				t.Errorf("it gets %+v, and not %s", *got, code)
			}
		}
		expect(payments.RefusalPending, false)
		link := reading.NewLink(reading.LinkHash{})
		must.Get(must.Get(db.Lease(ctx, "leader", time.Hour)).Seal(ctx, []store.Batch{{Queue: store.Instant, Link: link}}, nil))
		ends := reading.ChainEnds{Final: [...]reading.ChainEnd{0: {Hash: link.Hash(), Block: 1}, 2: {}}}
		must.NoError(t, db.ReleaseEnds(ctx, ends))
		expect(payments.RefusalPending, false)

		ends.Limits[0] = 5
		time.AfterFunc(time.Second, func() { must.NoError(t, db.ReleaseEnds(ctx, ends)) })
		expect(payments.LimitExceeded, false)
		expect(payments.LimitExceeded, true)
	})
}
