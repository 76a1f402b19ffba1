package notify

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/client/payments"
)

func TestManyWebhooksReadAndEncodeEachEventOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const all, perSecond = 20_000, 5_000
		start, read, reads := time.Now(), 0, 0
		s := &stream{reading: make(chan struct{}, 1), read: func(_ context.Context, after int64, limit int) (events []payments.Event, _ error) {
			for n := after + 1; n <= min(int64(time.Since(start).Seconds()*perSecond), all) && len(events) < limit; n++ {
				events = append(events, payments.Event{Number: n, Payment: payments.Payment{ID: fmt.Sprint(n)}})
			}
			read, reads = read+len(events), reads+1
			return events, nil
		}}
		var webhooks sync.WaitGroup
		for n := 1; n <= 100; n++ {
			webhooks.Go(func() {
				for position := int64(0); position < all; time.Sleep(time.Duration(n) * 7 * time.Millisecond) {
					events := ok(s.after(t.Context(), position, 50*n, false))
					if slices.ContainsFunc(events, func(e *encoded) bool { position++; return e.number != position }) {
						t.Errorf("webhook %d did not get event %d in its turn", n, position)
						return
					}
				}
			})
		}
		webhooks.Wait()
		if most := int(time.Since(start) / readEvery); read != all || reads > most {
			t.Errorf("%d events were read, in %d queries", read, reads)
		}
	})
}
