package intake

import (
	"net/http"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
)

func TestAnInstantPaymentWithATextIsRefusedUnlessItsKeyIsStored(t *testing.T) {
	f, request := newFixture(t), toBob(5)
	request.Speed, request.LedgerReference = payments.Instant, "invoice 1"
	f.wantRefusal("a new key", f.send("all", create, "new", textOf(request)), payments.InvalidRequest, "ledger_reference")
	normalize(&request)
	must.Get(f.Store.Accept(t.Context(), []store.Submission{{Payment: store.Payment{Key: "old", Queue: store.Instant, Request: request}}}))
	if answer := f.send("all", create, "old", textOf(request)); answer.Code != http.StatusOK {
		t.Errorf("a repeat gets %s", answer.Body)
	}
	f.wantStored(1)
}
