package intake

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

var update = flag.Bool("update", false, "rewrite docs/gateway-openapi.json")

func TestCommittedOpenAPIIsCurrent(t *testing.T) {
	const path = "../../../../docs/gateway-openapi.json"
	generated := append(must.Get(json.MarshalIndent(new(Server).register(http.NewServeMux()).OpenAPI(), "", "  ")), '\n')
	if *update {
		must.NoError(t, os.WriteFile(path, generated, 0o600))
	}
	if committed, _ := os.ReadFile(path); !bytes.Equal(committed, generated) {
		t.Error("docs/gateway-openapi.json is stale: run `go test ./internal/services/gateway/intake -run OpenAPI -update`, and `make sdk-types`")
	}
}

func TestOneKeyMakesOnePayment(t *testing.T) {
	f, request := newFixture(t), toBob(5)
	request.Reference, request.Metadata = "<b>café</b> 100%", map[string]string{"a": "1", "b": "😀\n"}
	first := must.Get(f.as("all").Create(t.Context(), "key", request))
	if first.Status != payments.Queued || first.Recipient != bob || first.Amount != 5*protocol.Unit || first.Metadata["b"] != "😀\n" {
		t.Errorf("got %+v", first)
	}
	respelled := "\ufeff" + `{"metadata": {"b": "\ud83d\ude00\n", "a": "1"}, "reference": "<b>café</b> 100%",` + "\r\n" +
		`"amount": "5.00", "speed": "standard", "direction": "deposits", "recipient": "` + bob.Hex() + `"}`
	if answer := f.send("payer", create, "key", respelled); answer.Code != http.StatusOK || !strings.Contains(answer.Body.String(), first.ID) {
		t.Errorf("the same request, spelled otherwise: %s", answer.Body)
	}
	request.Metadata["a"] = "2"
	f.wantRefusal("another body", f.send("all", create, "key", textOf(request)), payments.IdempotencyConflict, "")

	order := signedBurn(1)
	must.Get(f.as("sponsor").Create(t.Context(), "order", order))
	f.wantRefusal("an order under two keys", f.send("all", create, "again", textOf(order)), payments.ReferenceInUse, "")
	f.wantStored(2)
	for _, filter := range []payments.Filter{{Reference: request.Reference}, {IdempotencyKey: "key"}, {Direction: protocol.Deposits}, {OldestFirst: true, Limit: 1}} {
		if page := must.Get(f.as("reader").List(t.Context(), filter)); textOf(page.Payments) != textOf([]payments.Payment{first}) {
			t.Errorf("%+v lists %s", filter, textOf(page))
		}
	}
}

func TestOneBadPaymentOfManyLeavesTheOthers(t *testing.T) {
	f := newFixture(t)
	item := func(key, rest string) string {
		return fmt.Sprintf(`{"idempotency_key": %q, "recipient": %q, %s}`, key, bob, rest)
	}
	answer := f.send("all", create+"/batch", "", `{"payments": [`+strings.Join([]string{
		item("a", `"amount": "1"`), item("b", `"amount": 2`), item("a", `"amount": "1"`), item("a", `"amount": "3"`),
		item("c", "\"amount\": \"4\", \"reference\": \"\xe9\""), item("", `"amount": "5"`), item("d", `"amount": "6"`),
	}, ",")+`]}`)
	var many payments.Results
	must.NoError(t, json.Unmarshal(answer.Body.Bytes(), &many))
	var got []string
	for _, result := range many.Results {
		if result.Error != nil {
			got = append(got, fmt.Sprint(result.Error.Status, result.Error.Field))
		} else {
			got = append(got, result.Payment.Amount.String())
		}
	}
	if want := "[1 400amount 1 409 400reference 400idempotency_key 6]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
	f.wantStored(2)
}

func TestACancelIsConfirmedOnlyByACurrentDatabase(t *testing.T) {
	var verdict atomic.Pointer[error]
	f := newFixture(t, func(o *Options) { o.Routes[0].Verify = func(context.Context) error { return *verdict.Load() } })
	c := f.as("all")
	id := must.Get(c.Create(t.Context(), "key", toBob(5))).ID
	for err, code := range map[error]payments.Code{store.ErrStale: payments.NeedsRecovery, errors.New("wss://secret"): payments.Unavailable} {
		verdict.Store(&err)
		answer := f.send("all", create+"/"+id+"/cancel", "", "")
		f.wantRefusal("cancel", answer, code, "")
		if got := must.Get(c.Get(t.Context(), id)); got.Status != payments.Queued || strings.Contains(answer.Body.String(), "secret") {
			t.Errorf("after %v it is %s, and the answer was %s", err, got.Status, answer.Body)
		}
	}

	verdict.Store(new(error))
	for _, got := range []payments.Payment{
		must.Get(c.Cancel(t.Context(), id)), must.Get(c.Cancel(t.Context(), id)), must.Get(c.Create(t.Context(), "key", toBob(5))),
		must.Get(c.Wait(t.Context(), id)), must.Get(c.Events(t.Context(), 0))[0].Payment,
	} {
		if got.ID != id || got.Status != payments.Cancelled {
			t.Errorf("got %+v", got)
		}
	}

	must.NoError(t, f.Store.MarkStale(t.Context(), "a test says so"))
	must.NoError(t, f.Refresh(t.Context()))
	for _, line := range []string{create, "GET /v1/payments/" + id, "GET /v1/payments"} {
		f.wantRefusal(line, f.send("all", line, "key", textOf(toBob(5))), payments.NeedsRecovery, "")
	}
}

func TestTheClientRepeatsARequestWhoseAnswerWasLost(t *testing.T) {
	f := newFixture(t)
	storing := func(then http.HandlerFunc) string {
		return serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			f.handler.ServeHTTP(httptest.NewRecorder(), r)
			then(w, r)
		}))
	}
	dying := storing(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	torn := storing(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(`{"id": "`)) })
	proxy := storing(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusBadGateway) })
	busy := storing(func(w http.ResponseWriter, _ *http.Request) { refuse(payments.QueueFull, "", "full").write(w) })
	if got, err := f.as("all", dying, torn, proxy, busy).Create(t.Context(), "key", toBob(5)); err != nil || got.IdempotencyKey != "key" {
		t.Errorf("got %+v, %v", got, err)
	}
	f.wantStored(1)

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	last := storing(func(http.ResponseWriter, *http.Request) { giveUp(); panic(http.ErrAbortHandler) })
	_, err := f.as("all", busy, last).Create(ctx, "other", toBob(5))
	if _, isRefusal := errors.AsType[*payments.Error](err); isRefusal || !errors.Is(err, payments.ErrUnknown) {
		t.Errorf("a payment that was stored gave %v", err)
	}
}

func TestTheClientTakesNoStrangersAnswerForTheGateways(t *testing.T) {
	f := newFixture(t)
	// A redirect turns a POST into a GET, whose answer is a list.
	moved := serve(t, http.RedirectHandler(f.url+"/v1/payments", http.StatusMovedPermanently))
	if got, err := must.Get(payments.Open(payments.Config{URLs: []string{moved}, APIKey: "all"})).Create(t.Context(), "key", toBob(5)); err == nil {
		t.Errorf("a redirect gave %+v", got)
	}
	if got, err := f.as("all", moved).Create(t.Context(), "key", toBob(5)); err != nil || got.Status != payments.Queued {
		t.Errorf("the replica after a redirect gave %+v, %v", got, err)
	}
	// The first replica may have known the API key, and stored the payment.
	dying := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	if _, err := f.as("new", dying).Create(t.Context(), "key", toBob(5)); !errors.Is(err, payments.ErrUnknown) {
		t.Errorf("a 401 after a lost answer gave %v", err)
	}
	if _, err := f.as("new").Create(t.Context(), "key", toBob(5)); !errors.Is(err, payments.Unauthorized) {
		t.Errorf("a 401 at once gave %v", err)
	}
}

// BenchmarkAccept includes SQLite's share of the work, and leaves out the network's.
func BenchmarkAccept(b *testing.B) {
	for name, request := range map[string]func(uint64) payments.Request{
		"treasury": func(uint64) payments.Request { return toBob(5) }, "order": func(n uint64) payments.Request { return signedBurn(n) },
	} {
		b.Run(name, func(b *testing.B) {
			f, bodies := newFixture(b), make([]string, b.N)
			for i := range bodies {
				bodies[i] = textOf(request(uint64(i)))
			}
			var next atomic.Int64
			b.SetParallelism(64)
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(turns *testing.PB) {
				for turns.Next() {
					i := next.Add(1) - 1
					if answer := f.send("all", create, fmt.Sprint(i), bodies[i]); answer.Code != http.StatusOK {
						b.Error(answer.Body)
					}
				}
			})
		})
	}
}
