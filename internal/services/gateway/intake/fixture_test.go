package intake

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var (
	bob        = common.HexToAddress("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed")
	customer   = client.NewKey(must.Get(crypto.GenerateKey()))
	deployment = protocol.Deployment{
		Ashgrove: protocol.End{ChainID: 1, Bridge: common.Address{0xa1}}, Brindle: protocol.End{ChainID: 2, Bridge: common.Address{0xb1}},
	}
)

// fixture is a server on SQLite, with nothing that sends. Each API key's secret is its name.
type fixture struct {
	*Server
	*Route
	t       testing.TB
	handler http.Handler
	url     string
}

func newFixture(t testing.TB, adjust ...func(*Options)) *fixture {
	treasury := common.Address{0x77}
	db := must.Get(store.Open(t.Context(), filepath.Join(t.TempDir(), "gateway.db"), deployment, treasury))
	t.Cleanup(db.Close)
	route := routeOn(db, protocol.OnlyRoute(deployment), treasury)
	options := Options{
		DB: db.DB, Network: protocol.Network{route.Route}, Routes: []*Route{route}, MaxQueue: time.Hour, SendRate: 2_000,
		Log: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
		APIKeys: []APIKey{
			{Name: "all", Scopes: Scopes}, {Name: "reader", Scopes: []Scope{Read}},
			{Name: "payer", Scopes: []Scope{Pay}}, {Name: "sponsor", Scopes: []Scope{Sponsor}},
			{Name: "limited", Scopes: Scopes, MaxAmount: new(10 * protocol.Unit), DailyAmount: new(50 * protocol.Unit), DailySponsoredGas: new(uint64(50_000))},
		},
	}
	for i, key := range options.APIKeys {
		options.APIKeys[i].SHA256 = HashSecret(key.Name)
	}
	for _, change := range adjust {
		change(&options)
	}
	for _, served := range options.Routes {
		must.NoError(t, served.Refresh(t.Context()))
	}
	f := &fixture{Server: New(options), Route: route, t: t}
	f.handler = f.Handler()
	f.url = serve(t, f.handler)
	return f
}

func routeOn(db *store.Store, route protocol.Route, treasury common.Address) *Route {
	return &Route{
		Route: route, Store: db, Treasury: treasury, Float: 1_000 * protocol.Unit,
		Verify: func(context.Context) error { return nil }, Balances: func() *payments.Balances { return nil },
		CheckUnpaid: func(context.Context, payments.Payment) error { return nil },
	}
}

func serve(t testing.TB, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// as returns a client that tries some other URLs before the fixture's.
func (f *fixture) as(apiKey string, others ...string) *payments.Client {
	c := must.Get(payments.Open(payments.Config{URLs: append(others, f.url), APIKey: apiKey}))
	f.t.Cleanup(c.Close)
	return c
}

// send makes one request, such as "POST /v1/payments".
func (f *fixture) send(apiKey, line, idempotencyKey, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(line, " ")
	request, answer := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+apiKey)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // as from `curl -d`
	if idempotencyKey != "" {
		request.Header.Set(keyHeader, idempotencyKey)
	}
	f.handler.ServeHTTP(answer, request)
	return answer
}

func (f *fixture) wantRefusal(name string, answer *httptest.ResponseRecorder, code payments.Code, field string) {
	f.t.Helper()
	var failure payments.Failure
	err := json.Unmarshal(answer.Body.Bytes(), &failure)
	if got := failure.Error; err != nil || got == nil || got.Code != code || got.Field != field || got.Message == "" ||
		got.Status != answer.Code || answer.Code != statuses[code] || answer.Header().Get("Content-Type") != "application/json" {
		f.t.Errorf("%s: want %s at %q, got %d %v %.300s", name, code, field, answer.Code, answer.Header(), answer.Body)
	}
}

func (f *fixture) wantStored(count int) {
	f.t.Helper()
	if page := must.Get(f.as("reader").List(f.t.Context(), payments.Filter{Limit: 1_000})); len(page.Payments) != count {
		f.t.Errorf("%d payments are stored, want %d", len(page.Payments), count)
	}
}

func toBob(dollars protocol.Amount) payments.Request {
	return payments.Request{Recipient: bob, Amount: dollars * protocol.Unit}
}

// signedBurn returns a customer's order. The changes are made before it is signed.
func signedBurn(number uint64, changes ...func(*client.Authorization)) payments.Request {
	order := &client.Authorization{
		Order: client.NumberedBurn(bob, 5*protocol.Unit, transfer.WindowSeries, number),
		From:  customer.Address(), Bridge: deployment.Brindle.Bridge, ValidBefore: uint64(time.Now().Add(time.Hour).Unix()),
	}
	for _, change := range changes {
		change(order)
	}
	signature := protocol.NewSignature(must.Get(customer.Sign(order.Digest(deployment))))
	order.Signature = signature[:]
	return payments.Request{Order: order}
}

func textOf(value any) string { return string(must.Get(json.Marshal(value))) }
