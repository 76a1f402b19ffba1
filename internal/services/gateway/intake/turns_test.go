package intake

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/statement"
)

func TestBatchesWithoutBodiesKeepOutNoOtherAPIKey(t *testing.T) {
	f := newFixture(t)
	var senders sync.WaitGroup
	defer senders.Wait()
	for _, apiKey := range []string{"reader", "payer"} {
		for range 8 {
			body, sender := io.Pipe()
			defer sender.Close()
			request := httptest.NewRequest(http.MethodPost, "/v1/payments/batch", body)
			request.Header.Set("Authorization", "Bearer "+apiKey)
			senders.Go(func() {
				f.handler.ServeHTTP(httptest.NewRecorder(), request)
				_ = body.Close()
			})
			if _, err := sender.Write([]byte("{")); (apiKey == "payer") != (err == nil) {
				t.Fatalf("sending the body of %q gave %v", apiKey, err)
			}
		}
	}
	many := payments.Many{Payments: []payments.Keyed{{IdempotencyKey: "key", Request: toBob(1)}}}
	if answer := f.send("all", "POST /v1/payments/batch", "", textOf(many)); answer.Code != http.StatusOK {
		t.Errorf("another key's batch got %d %s", answer.Code, answer.Body)
	}
}

func TestReadsBeyondTheirShareOfTheDatabaseAreRefused(t *testing.T) {
	f := newFixture(t)
	for range cap(f.lists) {
		f.lists <- struct{}{}
	}
	var readers sync.WaitGroup
	for _, line := range []string{"GET /v1/payments", "GET /v1/events"} {
		readers.Go(func() { f.wantRefusal(line, f.send("reader", line, "", ""), payments.Unavailable, "") })
	}
	if answer := f.send("reader", "GET /v1/account", "", ""); answer.Code != http.StatusOK {
		t.Errorf("a small read got %d", answer.Code)
	}
	readers.Wait()
}

func TestAKeyThatAProxyHasJoinedIsRefused(t *testing.T) {
	f := newFixture(t)
	f.wantRefusal("joined", f.send("all", "POST /v1/payments", "k2, k2", textOf(toBob(1))), payments.InvalidRequest, "idempotency_key")
	f.send("all", "POST /v1/payments", "Smith, John", textOf(toBob(1)))
	f.wantStored(1)
}

func TestOneAPIKeysCancellationsTakeTurns(t *testing.T) {
	var begun atomic.Int64
	f := newFixture(t, func(o *Options) {
		o.Routes[0].Verify = func(ctx context.Context) error {
			if callerOf(ctx).Name == "limited" {
				defer begun.Add(-1)
				if begun.Add(1) > cancelsAtOnce {
					t.Error("too many are under way")
				}
				<-ctx.Done()
			}
			return ctx.Err()
		}
	})
	id := must.Get(f.as("all").Create(t.Context(), "key", toBob(1))).ID
	var flood sync.WaitGroup
	defer flood.Wait()
	for range 2 * cancelsAtOnce {
		flood.Go(func() { f.send("limited", "POST /v1/payments/"+id+"/cancel", "", "") })
	}
	must.Get(f.as("all").Cancel(t.Context(), id))
}

// stalled is a reader that takes no answer until it is released.
type stalled struct {
	*httptest.ResponseRecorder
	begun, released chan struct{}
}

func (s stalled) WriteHeader(int) {
	s.begun <- struct{}{}
	<-s.released
}

func TestAnExportKeepsItsTurnUntilItsAnswerIsWritten(t *testing.T) {
	const path = "/v1/statement/lines.csv?from=2999-01-01&to=2999-01-02"
	f := newFixture(t, func(o *Options) {
		o.Routes[0].Books = &statement.Books{Store: o.Routes[0].Store}
		o.APIKeys = append(o.APIKeys, APIKey{Name: "acme", Account: "acme", SHA256: HashSecret("acme"), Scopes: []Scope{Read}})
	})
	begun, released := make(chan struct{}), make(chan struct{})
	var readers sync.WaitGroup
	for range 4 {
		request := httptest.NewRequest(http.MethodGet, path, nil)
		request.Header.Set("Authorization", "Bearer acme")
		readers.Go(func() { f.handler.ServeHTTP(stalled{httptest.NewRecorder(), begun, released}, request) })
		<-begun
	}
	f.wantRefusal("a fifth", f.send("acme", "GET "+path, "", ""), payments.Unavailable, "")
	f.wantRefusal("another account's", f.send("reader", "GET "+path, "", ""), payments.NotBooked, "")
	close(released)
	readers.Wait()
	f.wantRefusal("a later one", f.send("acme", "GET "+path, "", ""), payments.NotBooked, "")
}
