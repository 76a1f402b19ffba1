package intake

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestAKeyThatAFastClockHasStampedNamesTheCause(t *testing.T) {
	f, request := newFixture(t), toBob(5)
	request.LedgerReference = "invoice 1"
	must.Get(f.as("all").Create(t.Context(), "first", request))
	sendAt := func(sent string) *httptest.ResponseRecorder {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/payments", bytes.NewReader(must.Get(json.Marshal(request))))
		r.Header = http.Header{"Authorization": {"Bearer all"}, "Content-Type": {"application/json"}, "Idempotency-Key": {"second"}, "Trestle-Sent": {sent}}
		answer := httptest.NewRecorder()
		f.handler.ServeHTTP(answer, r)
		return answer
	}
	f.wantRefusal("the fast clock", sendAt("2000"), payments.ReferenceInUse, "")
	request.LedgerReference = "invoice 2"
	if answer := sendAt("1000"); answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), "clock") {
		t.Errorf("a slower clock gets %d %s", answer.Code, answer.Body)
	}
	f.wantStored(1)
	sendAt("2001")
	f.wantStored(2)
}
