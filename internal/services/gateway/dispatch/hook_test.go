package dispatch_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const secret = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="

func hookOf(t *testing.T, handler http.HandlerFunc) dispatch.Screener {
	server, file := httptest.NewServer(handler), filepath.Join(t.TempDir(), "secret")
	t.Cleanup(server.Close)
	must.NoError(t, os.WriteFile(file, []byte(secret+"\r\n"), 0o600))
	return must.Get(dispatch.NewHook(server.URL, file))
}

func TestTheHookGetsSignedRequests(t *testing.T) {
	hook := hookOf(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		candidates, err := payments.VerifyScreening(secret, r.Header, body)
		if err != nil {
			t.Error(err)
		}
		decisions, _ := screenBy(func(payments.Candidate) payments.Action { return payments.Allow })(r.Context(), candidates)
		_ = json.NewEncoder(w).Encode(payments.Decisions{Decisions: decisions})
	})
	if decisions, err := hook(t.Context(), []payments.Candidate{{ID: "1"}, {ID: "2"}}); err != nil || len(decisions) != 2 || decisions[1].ID != "2" {
		t.Errorf("it gave %v, and %v", decisions, err)
	}
}

func TestTheHookGetsEveryCandidateInSmallRequests(t *testing.T) {
	inWorld(t, func(w *world) {
		var asked atomic.Int64
		w.screen = func(ctx context.Context, candidates []payments.Candidate) ([]payments.Decision, error) {
			if size := len(must.Get(json.Marshal(payments.Screening{Payments: candidates}))); size > webhook.DefaultMaxBodyBytes {
				w.Errorf("a request has %d bytes", size)
			}
			asked.Add(int64(len(candidates)))
			return slowHook(time.Millisecond)(ctx, candidates)
		}
		ids := w.accept(slices.Repeat([]payments.Request{instant("")}, 2_000)...)
		w.start("a")
		if w.succeed(ids[len(ids)-1]); asked.Load() != int64(len(ids)) {
			w.Errorf("it was asked about %d", asked.Load())
		}
	})
}

func TestTheHookIsToldAPaymentsAccountAndRoute(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = screenBy(func(c payments.Candidate) payments.Action {
			if c.Account != "acme" || c.Route != "brindle" {
				w.Errorf("it was told the account %q and the route %q", c.Account, c.Route)
			}
			return payments.Allow
		})
		partners := store.Payment{Account: "acme", Key: "1", Queue: store.Instant, Request: instant("")}
		must.Get(w.db.Accept(w.Context(), []store.Submission{{Payment: partners}}))
		w.start("a")
		w.succeed(store.IDIn("acme", "1"))
	})
}

func TestAnAnswerCountsThoughItLeavesOutOrGarblesSomeDecisions(t *testing.T) {
	for body, want := range map[string][]payments.Decision{
		`{"decisions":[]}`: nil, `{"decisions":null}`: nil,
		`{"decisions":[{"id":"1","action":"allow","retry_after":0.5},{"id":"2","action":"allow"}]}`: {{ID: "1"}, {ID: "2", Action: payments.Allow}},
	} {
		hook := hookOf(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
		if decisions, err := hook(t.Context(), []payments.Candidate{{ID: "1"}, {ID: "2"}}); err != nil || !slices.Equal(decisions, want) {
			t.Errorf("%s gave %v, and %v", body, decisions, err)
		}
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

func TestTheHookIsToldThatAnInstantPaymentIsADeposit(t *testing.T) {
	inWorld(t, func(w *world) {
		w.screen = screenBy(func(c payments.Candidate) payments.Action {
			if c.Direction != protocol.Deposits {
				w.Errorf("its direction is %s", c.Direction)
			}
			return payments.Allow
		})
		w.start("a")
		w.succeed(w.accept(instant(""))...)
	})
}
