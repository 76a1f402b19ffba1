package intake

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func laterRoute(name string) protocol.Route {
	return protocol.Route{Name: name, Deployment: protocol.Deployment{
		Ashgrove: protocol.End{ChainID: 1, Bridge: common.Address{name[0]}}, Brindle: protocol.End{ChainID: uint64(name[0]), Bridge: deployment.Brindle.Bridge},
	}}
}

// withRoutes serves cedar too, and has dune in its network.
func withRoutes(t *testing.T) *fixture {
	return newFixture(t, func(o *Options) {
		cedar, treasury := laterRoute("cedar"), common.Address{0x78}
		o.Network, o.Routes = append(o.Network, cedar, laterRoute("dune")), append(o.Routes, routeOn(must.Get(o.DB.Route(t.Context(), cedar, treasury)), cedar, treasury))
	})
}

func on(route string, request payments.Request) payments.Request {
	request.Route = route
	return request
}

func TestARequestNamesItsRouteAndAKeyPaysOnOne(t *testing.T) {
	f := withRoutes(t)
	first, made := must.Get(f.as("all").Create(t.Context(), "first", toBob(1))), must.Get(f.as("all").Create(t.Context(), "key", on("Cedar", toBob(1))))
	order := signedBurn(1).Order
	signature := protocol.NewSignature(must.Get(customer.Sign(order.Digest(laterRoute("cedar").Deployment))))
	order.Signature = signature[:]
	signed := must.Get(f.as("all").Create(t.Context(), "order", payments.Request{Order: order}))
	if first.Route != "brindle" || made.Route != "cedar" || signed.Route != "cedar" || must.Get(f.as("all").Create(t.Context(), "first", on("brindle", toBob(1)))).ID != first.ID {
		t.Errorf("the payments are %+v, %+v and %+v", first, made, signed)
	}
	post := func(key string, request payments.Request) *httptest.ResponseRecorder {
		return f.send("all", "POST /v1/payments", key, textOf(request))
	}
	f.wantRefusal("another route", post("key", toBob(1)), payments.IdempotencyConflict, "")
	f.wantRefusal("one that is not served", post("new", on("dune", toBob(1))), payments.Unavailable, "route")
	f.wantRefusal("another route's contract", post("vault", payments.Request{Recipient: laterRoute("dune").Ashgrove.Bridge, Amount: 1}), payments.InvalidRequest, "recipient")
	for answer, code := range map[*httptest.ResponseRecorder]payments.Code{
		post("new", on("elm", toBob(1))): payments.Forbidden, f.send("all", "GET /v1/payments?route=elm", "", ""): payments.InvalidRequest,
		f.send("all", "GET /v1/account?route=elm", "", ""): payments.InvalidRequest,
	} {
		if f.wantRefusal("an unknown route", answer, code, "route"); !strings.Contains(answer.Body.String(), "brindle, cedar, dune") {
			t.Errorf("the known routes are not listed in %s", answer.Body)
		}
	}
	f.wantStored(3)
}

func TestARouteThatIsStartingOrStaleHoldsUpNoOther(t *testing.T) {
	f := withRoutes(t)
	old := must.Get(f.as("all").Create(t.Context(), "old", toBob(1)))
	for code, stop := range map[payments.Code]func(){
		payments.Unavailable: func() { f.backlog.Store(nil) },
		payments.NeedsRecovery: func() {
			must.NoError(t, f.Store.MarkStale(t.Context(), "a test says so"))
			must.NoError(t, f.Refresh(t.Context()))
		},
	} {
		stop()
		many := payments.Many{Payments: []payments.Keyed{{IdempotencyKey: "a", Request: toBob(1)}, {IdempotencyKey: "b", Request: on("cedar", toBob(1))}}}
		if text := f.send("all", "POST /v1/payments/batch", "", textOf(many)).Body.String(); !strings.Contains(text, string(code)) || !strings.Contains(text, `"route":"cedar"`) {
			t.Errorf("with %s, a batch gets %s", code, text)
		}
		for path, status := range map[string]int{
			"/v1/payments?route=cedar": http.StatusOK, "/v1/payments?idempotency_key=b": http.StatusOK, "/v1/payments?idempotency_key=a&route=cedar": http.StatusOK,
			"/v1/events": http.StatusOK, "/v1/account?route=cedar": http.StatusOK, "/v1/payments/" + old.ID: http.StatusServiceUnavailable,
			"/v1/payments": http.StatusServiceUnavailable, "/v1/payments?idempotency_key=a": http.StatusServiceUnavailable,
		} {
			if answer := f.send("all", "GET "+path, "", ""); answer.Code != status {
				t.Errorf("with %s, %s gets %d %s", code, path, answer.Code, answer.Body)
			}
		}
	}
}
