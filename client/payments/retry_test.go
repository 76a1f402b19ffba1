package payments

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestARefusalThatMayPassDoesNotSpeakForAnUnansweredAttempt(t *testing.T) {
	serve := func(handle http.HandlerFunc) *httptest.Server {
		server := httptest.NewServer(handle)
		t.Cleanup(server.Close)
		return server
	}
	for first, mayArrive := range map[int]bool{http.StatusGatewayTimeout: true, http.StatusTooManyRequests: false} {
		for code, mayPass := range map[string]bool{"forbidden": true, "unauthorized": true, "reference_in_use": false, "limit_exceeded": false, "idempotency_conflict": false} {
			refusal := fmt.Sprintf(`{"error":{"status":409,"code":%q}}`, code)
			config := Config{APIKey: "k", URLs: []string{
				serve(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(first) }).URL,
				serve(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasSuffix(r.URL.Path, "batch") {
						fmt.Fprintf(w, `{"results":[%s]}`, refusal)
					} else {
						http.Error(w, refusal, http.StatusConflict)
					}
				}).URL,
			}}
			_, one := must.Get(Open(config)).Create(t.Context(), "key", Request{})
			results, many := must.Get(Open(config)).CreateMany(t.Context(), make([]Keyed, 1))
			if want := mayArrive && mayPass; errors.Is(one, ErrUnknown) != want || errors.Is(many, ErrUnknown) != want || (results[0].Error == nil) != want {
				t.Errorf("after %d and %s, Create gives %v, and CreateMany %+v, %v", first, code, one, results, many)
			}
		}
	}
}

// replicas serve a client in memory, each at the host of its name.
type replicas map[string]http.HandlerFunc

func (all replicas) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	all[r.URL.Host](answer, r)
	return answer.Result(), nil
}

func between(first, second http.HandlerFunc) *Client {
	transport := replicas{"first": first, "second": second}
	return must.Get(Open(Config{APIKey: "k", URLs: []string{"http://first", "http://second"}, HTTP: &http.Client{Transport: transport}}))
}

func answering(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) }
}

func TestOnlyTheGatewaysOwnAnswerIsADenial(t *testing.T) {
	var (
		found     = answering(http.StatusOK, `{"id":"pay_1"}`)
		denied    = answering(http.StatusNotFound, `{"error":{"status":404,"code":"not_found"}}`)
		unscoped  = answering(http.StatusForbidden, `{"error":{"status":403,"code":"forbidden"}}`)
		unrouted  = answering(http.StatusNotFound, "404 page not found")
		forbidden = answering(http.StatusForbidden, "<html>")
	)
	for name, c := range map[string]struct {
		first, second http.HandlerFunc
		want          error
	}{
		"a proxy's 404":                   {unrouted, found, nil},
		"a proxy's 404 in JSON":           {answering(http.StatusNotFound, `{"error":{"code":"NO_ROUTE"}}`), found, nil},
		"a proxy's 403":                   {forbidden, found, nil},
		"the gateway's 404":               {denied, found, NotFound},
		"the gateway's 404 after another": {unrouted, denied, NotFound},
		"only proxies' 404s":              {unrouted, unrouted, ErrUnknown},
		"only proxies' 403s":              {forbidden, forbidden, Code("")},
		"a proxy's 403 and an outage":     {answering(http.StatusBadGateway, ""), forbidden, ErrUnknown},
		"a 403 after a 404 that may lie":  {unrouted, unscoped, ErrUnknown},
		"a 403 after a proxy's 403":       {forbidden, unscoped, Forbidden},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if _, err := between(c.first, c.second).Cancel(ctx, "pay_1"); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestOneReplicasRetryAfterDoesNotKeepACallFromTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		restarting := func(w http.ResponseWriter, _ *http.Request) {
			if time.Since(start) < time.Second {
				w.WriteHeader(http.StatusBadGateway)
			}
			fmt.Fprint(w, `{"id":"pay_1"}`)
		}
		inMaintenance := func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "3600")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, err := between(restarting, inMaintenance).Create(t.Context(), "key", Request{})
		if took := time.Since(start); err != nil || took > 2*time.Second {
			t.Errorf("after %v, Create gives %v", took, err)
		}
	})
}

func TestACallThatEndsWhileARefusalIsPendingNamesItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pending := func(w http.ResponseWriter, _ *http.Request) {
			refusal := &Error{Status: http.StatusServiceUnavailable, Code: RefusalPending, Message: "over the limit"}
			must.NoError(t, json.NewEncoder(w).Encode(Results{Results: []Result{{Error: refusal}}}))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		if _, err := between(pending, nil).CreateMany(ctx, make([]Keyed, 1)); !errors.Is(err, ErrUnknown) || !strings.Contains(err.Error(), "over the limit") {
			t.Errorf("it gives %v", err)
		}
	})
}

func TestPendingRefusalsHoldUpNoLaterPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		refuseFirstRows := func(w http.ResponseWriter, r *http.Request) {
			var many Many
			must.NoError(t, json.NewDecoder(r.Body).Decode(&many))
			results := make([]Result, len(many.Payments))
			for i := range results {
				if results[i].Payment = new(Payment); many.Payments[i].IdempotencyKey == "over" {
					results[i] = Result{Error: &Error{Status: http.StatusServiceUnavailable, Code: RefusalPending}}
					if time.Since(began) >= 3*time.Second {
						results[i].Error = &Error{Status: http.StatusForbidden, Code: LimitExceeded}
					}
				}
			}
			must.NoError(t, json.NewEncoder(w).Encode(Results{Results: results}))
		}
		requests := make([]Keyed, 10*partSize)
		for i := 0; i < len(requests); i += partSize {
			requests[i].IdempotencyKey = "over"
		}
		for i, result := range must.Get(between(refuseFirstRows, nil).CreateMany(t.Context(), requests)) {
			if isOver := i%partSize == 0; isOver != (result.Payment == nil) || isOver && result.Error.Code != LimitExceeded {
				t.Errorf("row %d gets %+v", i, result)
			}
		}
		if took := time.Since(began); took != 3*time.Second {
			t.Errorf("it took %s", took)
		}
	})
}
