package payments

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestARefusalThatMayPassDoesNotSpeakForAnUnansweredAttempt(t *testing.T) {
	serve := func(handle http.HandlerFunc) *httptest.Server {
		server := httptest.NewServer(handle)
		t.Cleanup(server.Close)
		return server
	}
	for first, mayArrive := range map[int]bool{http.StatusGatewayTimeout: true, http.StatusTooManyRequests: false} {
		for code, mayPass := range map[string]bool{"reference_in_use": true, "limit_exceeded": true, "idempotency_conflict": false} {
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
