package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

func TestOneClientsStreamsStarveNoOther(t *testing.T) {
	t.Parallel()
	t.Run("each client gets a turn", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := &server{limiter: newLimiter(DefaultConfig().Limits), streamReads: newTurn()}
			var order []string
			ask := func(client string) {
				request := httptest.NewRequest(http.MethodGet, "/", nil)
				request.RemoteAddr = client + ":1"
				ctx := context.WithValue(t.Context(), quotaKey{}, s.limiter.quota(request))
				go func() { _ = s.inTurn(ctx, s.streamReads, func() error { order = append(order, client); return nil }) }()
				synctest.Wait()
			}
			s.streamReads <- struct{}{}
			for range 32 {
				ask("192.0.2.66")
			}
			ask("192.0.2.1")
			<-s.streamReads
			time.Sleep(time.Second)
			if synctest.Wait(); len(order) != 33 || order[1] != "192.0.2.1" {
				t.Errorf("the turns went to %v", order)
			}
		})
	})
	t.Run("a stream that falls behind is ended", func(t *testing.T) {
		r := startReplica(t)
		r.stopFanOut()
		r.Brindle.Pass(16)
		r.index()
		stream := listen(t, r.url+"/v1/events", "")
		r.Send(protocol.Payouts, alice, bob, protocol.Unit)
		r.index()
		expectEvent(stream, "sent 1")

		r.streamReads <- struct{}{} // Others have every turn for a minute.
		for range 60 {
			r.Send(protocol.Payouts, alice, bob, 2*protocol.Unit)
			r.index()
		}
		<-r.streamReads
		for lines := stream.lines; lines.Scan(); {
			if cursor, _ := index.ParseCursor(lines.Text()[min(4, len(lines.Text())):]); cursor[protocol.Brindle].Block == r.Brindle.Tip().Number {
				t.Fatal("the stream went on, a minute behind")
			}
		}
	})
}
