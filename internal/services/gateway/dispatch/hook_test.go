package dispatch_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/dispatch"
)

const secret = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="

func hookOf(t *testing.T, handler http.HandlerFunc) dispatch.Screener {
	server, file := httptest.NewServer(handler), filepath.Join(t.TempDir(), "secret")
	t.Cleanup(server.Close)
	must.NoError(t, os.WriteFile(file, []byte(secret+"\r\n"), 0o600))
	return must.Get(dispatch.NewHook(server.URL, file))
}

func TestTheHookGetsEveryCandidateInSmallSignedRequests(t *testing.T) {
	hook := hookOf(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(io.LimitReader(r.Body, 64<<10))
		candidates, err := payments.VerifyScreening(secret, r.Header, body)
		if err != nil {
			t.Error(err)
		}
		decisions, _ := screenBy(func(payments.Candidate) payments.Action { return payments.Allow })(r.Context(), candidates)
		_ = json.NewEncoder(w).Encode(payments.Decisions{Decisions: decisions})
	})
	candidates := make([]payments.Candidate, 2_000)
	for i := range candidates {
		candidates[i].ID = fmt.Sprint(i)
	}
	decisions, err := hook(t.Context(), candidates)
	if err != nil || len(decisions) != len(candidates) || decisions[1_999].ID != "1999" {
		t.Errorf("it gave %d decisions, and %v", len(decisions), err)
	}
}

func TestAnAnswerThatIsNoListOfDecisionsIsAnError(t *testing.T) {
	for body, status := range map[string]int{"": 200, "OK": 200, "{}": 200, `{"decisions":[{"id":"1","action":"allow"}]}`: 500} {
		hook := hookOf(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) })
		if decisions, err := hook(t.Context(), []payments.Candidate{{ID: "1"}}); err == nil {
			t.Errorf("%d %q gave %v", status, body, decisions)
		}
	}
}
