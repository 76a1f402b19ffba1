package treasury_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAPaymentThatItsLedgerReferenceHasMadeCannotBeCancelled(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		p := l.StartSponsor(t, t.TempDir(), nil)
		invoice := func(key string, queue store.Queue, text string) store.Submission {
			one := some(key, 1, queue, shop, dollar)[0]
			one.Request.LedgerReference = text
			p.Accept(one)
			return one
		}
		group := bindings.Group{Texts: client.Text("instant").Ref().Bytes(), Payments: protocol.AppendPayment(nil, shop, dollar)}
		l.Submit(protocol.Brindle, evmtest.Tx{From: own, To: l.Deployment.Brindle.Bridge, Data: bridge.Minter.PackPayMany(bindings.Batch{Groups: []bindings.Group{group}})})
		time.Sleep(3 * time.Second)
		p.Await(payments.Succeeded, "", invoice("1", store.Deposits, "standard"), invoice("3", store.Burns, "payout"))
		must.NoError(t, p.Store.Prune(t.Context(), -time.Hour))
		l.Submit(protocol.Brindle, evmtest.Tx{From: audittest.Admin, To: l.Deployment.Brindle.Bridge, Data: bridge.Endpoint.PackPause()})
		time.Sleep(3 * time.Second)
		log := slog.New(slog.DiscardHandler)
		payer := treasury.New(treasury.Config{Client: p.Client, Key: gatewaytest.Treasury, Store: p.Store, Log: log, Registry: prometheus.NewRegistry()})
		route := &intake.Route{Route: protocol.OnlyRoute(protocol.Deployment{}), Store: p.Store, Verify: payer.Check, CheckUnpaid: payer.CheckUnpaid}
		must.NoError(t, route.Refresh(t.Context()))
		handler := intake.New(intake.Options{
			DB: p.Store.DB, Network: protocol.Network{route.Route}, Routes: []*intake.Route{route}, Log: log, Registry: prometheus.NewRegistry(),
			APIKeys: []intake.APIKey{{Name: "app", SHA256: intake.HashSecret("app"), Scopes: intake.Scopes}},
		}).Handler()
		for _, repeat := range []struct {
			queue store.Queue
			text  string
			want  int
		}{
			{store.Deposits, "payout", http.StatusOK}, {store.Burns, "standard", http.StatusOK}, {store.Deposits, "new", http.StatusOK},
			{store.Deposits, "standard", http.StatusConflict}, {store.Deposits, "instant", http.StatusConflict}, {store.Burns, "payout", http.StatusConflict},
		} {
			id := store.IDOf(invoice(repeat.queue.String()+repeat.text, repeat.queue, repeat.text).Key)
			request, answer := httptest.NewRequest(http.MethodPost, "/v1/payments/"+id.String()+"/cancel", http.NoBody), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer app")
			if handler.ServeHTTP(answer, request); answer.Code != repeat.want {
				t.Errorf("%+v got %d %s", repeat, answer.Code, answer.Body)
			}
		}
	})
}

func TestACancelledTextStaysCancelledOnceItsAccountIsATreasury(t *testing.T) {
	onLedgers(t, func(t *testing.T, l *gatewaytest.Ledgers) {
		nodes, _ := l.Connect()
		defer nodes.Close()
		text := client.Text("INV-1")
		if use := must.Get(nodes.Cancel(t.Context(), gatewaytest.Treasury, protocol.Deposits, text)).Uses[0]; use.State != client.Cancelled || !use.Final {
			t.Fatal(use)
		}
		p, instant := l.StartPayer(t, t.TempDir(), dollar), some("instant", 1, store.Instant, shop, dollar)
		instant[0].Request.LedgerReference = text.Text
		p.Accept(instant...)
		p.Await(payments.Failed, "invalid_reference", instant...)
		payOne(p, "without a text", store.Instant)
		if use := must.Get(nodes.LookUp(t.Context(), protocol.Deposits, own, text)).Uses[0]; use.State != client.Cancelled || !use.Final {
			t.Error(use)
		}
	})
}
