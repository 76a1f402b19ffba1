package dispatch_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Five times peak is three batches of orders a second, each of which is found once and then changes about five times.
// Sealing waits for the finding. The leader must do twice that, so that it also clears a backlog.
func TestALeaderFollowsFiveTimesPeakThroughDistantNodes(t *testing.T) {
	inWorld(t, func(w *world) {
		const batches, findsPerSecond, changesPerSecond = 16, 6, 30
		w.lacksTreasury = true
		w.start("a").Delay(80 * time.Millisecond)
		time.Sleep(time.Second)
		w.Halt(protocol.Brindle, true)
		var ids []store.ID
		for range batches {
			var requests []payments.Request
			for _, dollars := range []protocol.Amount{1, 2_000, 30_000} {
				order := client.NumberedBurn(shop, dollars*dollar, transfer.WindowSeries, uint64(len(ids)+len(requests)))
				requests = append(requests, w.signed(alice, order, time.Hour))
			}
			ids = append(ids, w.accept(requests...)...)
			w.await(2*time.Second, payments.Sending, "", ids...)
		}
		w.Halt(protocol.Ashgrove, true)
		w.Halt(protocol.Brindle, false)
		time.Sleep(20 * time.Second)
		w.Halt(protocol.Ashgrove, false)
		w.succeed(ids...)

		times := map[payments.Status][]time.Time{}
		for _, event := range must.Get(w.db.Events(w.Context(), 0, 1_000)) {
			if event.Payment.Amount == dollar {
				times[event.Payment.Status] = append(times[event.Payment.Status], event.Created)
			}
		}
		for status, least := range map[payments.Status]float64{payments.Sent: findsPerSecond, payments.Succeeded: changesPerSecond} {
			took := times[status][batches-1].Sub(times[status][0])
			if w.Logf("%d batches of one block became %s within %s", batches, status, took); took.Seconds() > batches/least {
				w.Fail()
			}
		}
	})
}
