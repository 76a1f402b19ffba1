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
			if again, _ := errors.AsType[*payments.Error](create(t.Context(), f.as("all"))); again == nil || again.Code != payments.ReferenceInUse || !again.Repeat {
				t.Errorf("the refused key now gets %+v", again)
			}
			must.Get(f.as("all").Create(t.Context(), "third", request))
			f.wantStored(2)
		})
	}
}

func TestARefusalIsFinalForItsKeyWhateverTheRequestSays(t *testing.T) {
	f, request := newFixture(t), toBob(5)
	request.LedgerReference = "invoice 1"
	first := must.Get(f.as("all").Create(t.Context(), "first", request))
	send := func(key string) *httptest.ResponseRecorder {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/payments", bytes.NewReader(must.Get(json.Marshal(request))))
		r.Header = http.Header{"Authorization": {"Bearer all"}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
		answer := httptest.NewRecorder()
		f.handler.ServeHTTP(answer, r)
		return answer
	}
	f.wantRefusal("the first try", send("second"), payments.ReferenceInUse, "")
	must.Get(f.as("all").Cancel(t.Context(), first.ID))
	f.wantRefusal("the same bytes", send("second"), payments.ReferenceInUse, "")
	f.wantRefusal("the key in quotes", send(`"second"`), payments.ReferenceInUse, "")
	request.LedgerReference = "invoice 2"
	if answer := send("second"); answer.Code != http.StatusConflict || !strings.Contains(answer.Body.String(), "under a new one") {
		t.Errorf("another body gets %d %s", answer.Code, answer.Body)
	}
	request.LedgerReference = "unclean "
	f.wantRefusal("an unclean text", send("third"), payments.InvalidRequest, "ledger_reference")
	request.LedgerReference = "clean"
	f.wantRefusal("its key", send("third"), payments.InvalidRequest, "ledger_reference")
	f.wantStored(1)
}
