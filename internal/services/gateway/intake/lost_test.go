package intake

import (
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
)

// A copy that was made before a payment came has no trace of it.
func TestAnIDThatWasIssuedIsNeverDenied(t *testing.T) {
	live, restored := newFixture(t), newFixture(t)
	id := must.Get(live.as("all").Create(t.Context(), "key", toBob(5))).ID
	for _, line := range []string{"GET /v1/payments/" + id, "POST /v1/payments/" + id + "/cancel"} {
		restored.wantRefusal(line, restored.send("all", line, "", ""), payments.PaymentUnknown, "")
	}
	if again := must.Get(restored.as("all").Create(t.Context(), "key", toBob(5))); again.ID != id {
		t.Errorf("the repeat has the ID %s, and not %s", again.ID, id)
	}
}
