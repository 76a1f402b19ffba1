package intake

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	site       = "https://bridge.example"
	postPublic = "POST " + publicPath
)

func withPublicOrders(o *Options) {
	o.Public = &PublicOrders{Origins: []string{site}, Directions: []protocol.Direction{protocol.Payouts}, DailyOrders: 2}
}

// fromPage makes a request as a browser would, with no API key.
func (f *fixture) fromPage(origin, line string, body any) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(line, " ")
	request, answer := httptest.NewRequest(method, path, strings.NewReader(textOf(body))), httptest.NewRecorder()
	request.Header.Set("Origin", origin)
	request.Header.Set(keyHeader, "the company's")
	f.handler.ServeHTTP(answer, request)
	return answer
}

func TestPublicOrdersAreTakenOnceEachUpToTheDailyLimit(t *testing.T) {
	f := newFixture(t, withPublicOrders)
	first, second := signedBurn(1).Order, signedBurn(2).Order
	for _, order := range []*client.Authorization{first, first, second, first} {
		answer := f.fromPage(site, postPublic, order)
		if strings.TrimSpace(answer.Body.String()) != `{"status":"queued"}` || answer.Header().Get("Access-Control-Allow-Origin") != site {
			t.Fatalf("got %d %v %s", answer.Code, answer.Header(), answer.Body)
		}
	}
	f.wantRefusal("a third", f.fromPage(site, postPublic, signedBurn(3).Order), payments.LimitExceeded, "")
	f.wantStored(2)

	// Neither the limit nor the key in the strangers' header touches the company's own orders.
	own := must.Get(f.as("sponsor").Create(t.Context(), "the company's", signedBurn(3)))
	rival := f.fromPage(site, postPublic, signedBurn(3).Order)
	f.wantRefusal("the company's order", rival, payments.ReferenceInUse, "")
	if strings.Contains(rival.Body.String(), own.ID) {
		t.Errorf("a stranger is told the company's ID: %s", rival.Body)
	}
}

func TestAPageCanDoNothingButSubmitItsOwnOrder(t *testing.T) {
	f, order := newFixture(t, withPublicOrders), signedBurn(1)
	for line, body := range map[string]any{
		"POST /v1/payments": order, "POST /v1/payments/batch": nil, postPublic + "/../payments": order,
		"GET /v1/payments": nil, "GET /v1/events": nil, "GET /v1/account": nil,
	} {
		f.wantRefusal(line, f.fromPage(site, line, body), payments.Unauthorized, "")
	}
	for _, origin := range []string{"", "null", site + ".other.example", "http://bridge.example"} {
		f.wantRefusal("from "+origin, f.fromPage(origin, postPublic, order.Order), payments.Forbidden, "")
	}
	f.wantRefusal("without the table", newFixture(t).fromPage(site, postPublic, order.Order), payments.Forbidden, "")
	f.wantRefusal("the treasury's payment", f.fromPage(site, postPublic, toBob(5)), payments.InvalidRequest, "recipient")

	submit := func(change func(*client.Authorization)) *httptest.ResponseRecorder {
		return f.fromPage(site, postPublic, signedBurn(1, change).Order)
	}
	f.wantRefusal("the treasury's order", submit(func(a *client.Authorization) { a.From = f.Treasury }), payments.InvalidRequest, "order.from")
	f.wantRefusal("another's order", submit(func(a *client.Authorization) { a.From = bob }), payments.InvalidSignature, "order.signature")
	f.Public.Directions = []protocol.Direction{protocol.Deposits}
	f.wantRefusal("the other direction", f.fromPage(site, postPublic, order.Order), payments.Forbidden, "order.direction")
	f.wantStored(0)
}

func TestStrangersLeaveHalfOfAQueueToTheCompany(t *testing.T) {
	f := newFixture(t, func(o *Options) {
		withPublicOrders(o)
		o.MaxQueue, o.SendRate = time.Hour, 1
	})
	const cause = "The sponsor has 0.01 coin left."
	fill := func(queued int64) {
		backlog := *f.Backlog()
		queue := backlog.Queues[store.SponsoredBurns]
		queue.Queued, queue.Waiting.Message = queued, cause
		backlog.Queues[store.SponsoredBurns] = queue
		f.backlog.Store(&backlog)
	}
	fill(1_800)
	f.wantRefusal("at half", f.fromPage(site, postPublic, signedBurn(1).Order), payments.QueueFull, "")
	must.Get(f.as("sponsor").Create(t.Context(), "the company's", signedBurn(2)))

	fill(3_600)
	answer := f.fromPage(site, postPublic, signedBurn(3).Order)
	if strings.Contains(answer.Body.String(), cause) {
		t.Errorf("a stranger is told why the queue waits: %s", answer.Body)
	}
	f.wantRefusal("when full", answer, payments.QueueFull, "")
}

func TestAStrangerIsNotToldOfARecovery(t *testing.T) {
	f := newFixture(t, withPublicOrders)
	f.backlog.Store(&store.Backlog{Stale: "the ledger has a batch that the database lacks"})
	f.wantRefusal("the terms", f.fromPage(site, "GET "+publicPath, nil), payments.Unavailable, "")
	f.wantRefusal("an order", f.fromPage(site, postPublic, signedBurn(1).Order), payments.Unavailable, "")
}

func TestAStrangerIsNotToldWhatScreeningDecided(t *testing.T) {
	for code, want := range map[string]string{"screening_denied": "", "insufficient_funds": "insufficient_funds"} {
		failed := payments.Progress{Status: payments.Failed, Reason: payments.Reason{Code: code, Message: "On a list."}}
		got := must.Get(publicProgressOf(store.Acceptance{Payment: payments.Payment{Progress: failed}}))
		if got != (PublicProgress{Status: payments.Failed, Reason: want}) {
			t.Errorf("%s: got %+v", code, got)
		}
	}
}

func TestPublicOrdersNeedEverySetting(t *testing.T) {
	for setting, spoil := range map[string]func(*PublicOrders){
		"origins":      func(p *PublicOrders) { p.Origins = []string{site + "/"} },
		"directions":   func(p *PublicOrders) { p.Directions = nil },
		"daily_orders": func(p *PublicOrders) { p.DailyOrders = 0 },
	} {
		var options Options
		withPublicOrders(&options)
		must.NoError(t, options.Public.Validate())
		spoil(options.Public)
		if err := options.Public.Validate(); err == nil || !strings.Contains(err.Error(), setting) {
			t.Errorf("%s: got %v", setting, err)
		}
	}
}
