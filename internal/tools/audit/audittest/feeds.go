package audittest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// OvertakenFeeds makes a deposit in lane 2, and then delivers later ones in lane 0. It returns the feeds of three signers
// who have signed only the height of the first.
func (w *World) OvertakenFeeds(user common.Address) (urls []string) {
	w.Send(protocol.Deposits, user, user, 100_000*protocol.Unit)
	reached := w.Status(protocol.Ashgrove).Sent()
	for range 3 {
		w.Send(protocol.Deposits, user, user, protocol.Unit)
	}
	w.Ashgrove.Pass(32)
	w.Must(w.Deliver(protocol.Deposits, w.Waiting(protocol.Deposits)[:3]...))
	for _, key := range Signers {
		signature := must.Get(key.Sign(w.Deployment.Leg(protocol.Deposits).Digest(0, reached)))
		server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
			page := protocol.Page{State: protocol.Signing}
			if query, _, _ := feed.ParseQuery(request.URL.Query()); query.After < reached.Total() {
				page.Checkpoints = []protocol.SignedCheckpoint{{Lanes: reached, Signature: protocol.NewSignature(signature)}}
			}
			_ = json.NewEncoder(reply).Encode(page)
		}))
		w.t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return urls
}
