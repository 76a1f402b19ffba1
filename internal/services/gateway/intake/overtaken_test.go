package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
)

func TestARequestThatAProxyHeldIsNotPaidAfterALaterCallWasRefused(t *testing.T) {
	request := toBob(5)
	request.LedgerReference = "invoice 1"
	for name, create := range map[string]func(context.Context, *payments.Client) error{
		"one": func(ctx context.Context, c *payments.Client) error {
			_, err := c.Create(ctx, "second", request)
			return err
		},
		"many": func(ctx context.Context, c *payments.Client) error {
			results, err := c.CreateMany(ctx, []payments.Keyed{{IdempotencyKey: "second", Request: request}})
			if results[0].Error != nil {
				return results[0].Error
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, held := newFixture(t), make(chan *http.Request, 1)
			first := must.Get(f.as("all").Create(t.Context(), "first", request))
			impatient, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			proxy := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				late := r.Clone(t.Context())
				late.Body = io.NopCloser(bytes.NewReader(must.Get(io.ReadAll(r.Body))))
				held <- late
				giveUp()
				w.WriteHeader(http.StatusGatewayTimeout)
			}))
			if lost, later := create(impatient, f.as("all", proxy)), create(t.Context(), f.as("all")); !errors.Is(lost, payments.ErrUnknown) || !errors.Is(later, payments.ReferenceInUse) {
				t.Fatalf("the calls give %v and %v", lost, later)
			}
			must.Get(f.as("all").Cancel(t.Context(), first.ID))
			f.handler.ServeHTTP(httptest.NewRecorder(), <-held)
			f.wantStored(1)
			must.NoError(t, create(t.Context(), f.as("all")))
			f.wantStored(2)
		})
	}
}
