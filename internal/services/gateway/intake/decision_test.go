package intake

import (
	"net/http"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
)

func TestAPostedDecisionMayBeRepeatedButADenialIsFinal(t *testing.T) {
	f := newFixture(t)
	for request, denied := range map[*payments.Request]payments.Status{new(toBob(1)): payments.Failed, new(signedBurn(1)): payments.Queued} {
		id := must.Get(f.as("all").Create(t.Context(), string(denied), *request)).ID
		line := "POST /v1/payments/" + id + "/decision"
		f.wantRefusal("without the scope", f.send("payer", line, "", `{"action":"allow"}`), payments.Forbidden, "")
		f.wantRefusal("a hold", f.send("all", line, "", `{"action":"hold"}`), payments.InvalidRequest, "action")
		for range 2 {
			if got := must.Get(f.as("all").Decide(t.Context(), id, payments.Ruling{Action: payments.Allow})); got.Reason.Code != "screening_allowed" {
				t.Errorf("once it is allowed, it is %s %+v", got.Status, got.Reason)
			}
		}
		for range 2 {
			got := must.Get(f.as("all").Decide(t.Context(), id, payments.Ruling{Action: payments.Deny, Message: "Listed."}))
			if got.Status != denied || got.Reason != (payments.Reason{Code: "screening_denied", Message: "Listed."}) {
				t.Errorf("once it is denied, it is %s %+v", got.Status, got.Reason)
			}
		}
		f.wantRefusal("after a denial", f.send("all", line, "", `{"action":"allow"}`), payments.AlreadyDecided, "")
	}
	if answer := f.send("all", "POST /v1/payments/pay_00000000000000000000000000000000/decision", "", `{"action":"allow"}`); answer.Code != http.StatusGone {
		t.Errorf("an unknown ID gets %d", answer.Code)
	}
}
