package notify

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

var life = []payments.Status{payments.Sent, payments.Delivered, payments.Succeeded}

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func secret(name string) string {
	return base64.StdEncoding.EncodeToString([]byte(strings.Repeat(name, 11)))
}

// request is what the receiver got.
type request struct {
	header http.Header
	body   []byte
	at     time.Time
}

type fixture struct {
	testing.TB
	store  *store.Store
	config webhook.Config

	mutex    sync.Mutex
	requests []request
}

// newFixture starts a receiver. answer is given the number of each request, from 1.
func newFixture(t testing.TB, answer func(w http.ResponseWriter, number int)) *fixture {
	folder := t.TempDir()
	f := &fixture{TB: t, store: ok(store.Open(t.Context(), filepath.Join(folder, "gateway.db"), protocol.Deployment{}, common.Address{1}))}
	t.Cleanup(f.store.Close)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A part fails its signature.
		f.mutex.Lock()
		f.requests = append(f.requests, request{r.Header, body, time.Now()})
		number := len(f.requests)
		f.mutex.Unlock()
		answer(w, number)
	}))
	t.Cleanup(server.Close)
	for _, name := range []string{"new", "old"} {
		ok(0, os.WriteFile(filepath.Join(folder, name), []byte(secret(name)+"\r\n"), 0o600))
	}
	f.config = webhook.Config{Name: "books", URL: server.URL, SecretFile: filepath.Join(folder, "new"), OldSecretFile: filepath.Join(folder, "old")}
	return f
}

// pay takes some new payments through their life.
func (f *fixture) pay(prefix string, count int) {
	ctx, submissions := f.Context(), make([]store.Submission, count)
	for i := range submissions {
		submissions[i].Key = fmt.Sprint(prefix, "-", i)
	}
	ok(f.store.Accept(ctx, submissions))
	term := ok(f.store.Lease(ctx, "leader", 0))
	var batch store.Batch
	for _, p := range ok(term.Queued(ctx, store.Deposits, count)) {
		batch.Members = append(batch.Members, store.Member{Seq: p.Seq, Ref: common.Hash{1}})
	}
	batch = ok(term.Seal(ctx, []store.Batch{batch}, nil))[0]
	progress := payments.Progress{Source: payments.Tx{Block: 1}, Destination: payments.Tx{Block: 2}}
	progress.AsOf.Brindle = 2
	for _, progress.Status = range life {
		var changes []store.Report
		for _, m := range batch.Members {
			changes = append(changes, store.Report{Seq: m.Seq, Event: payment.Seen{Progress: progress}})
		}
		ok(0, term.Record(ctx, batch.Number, changes))
	}
}

func (f *fixture) start(replica string, adjust ...func(*Notifier)) (_ *prometheus.Registry, stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	registry := prometheus.NewRegistry()
	n := ok(New(f.store.DB, []Config{{Config: f.config}}, replica, slog.New(slog.DiscardHandler), registry))
	for _, change := range adjust {
		change(n)
	}
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	f.Cleanup(stop)
	return registry, stop
}

func (f *fixture) await(what string, holds func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("gave up waiting for", what)
		}
	}
}

// delivered waits until the database says that nothing is left to send.
func (f *fixture) delivered() []request {
	f.await("all events", func() bool {
		lag, isKnown := ok(f.store.WebhookLags(f.Context()))["books"]
		return isKnown && lag == 0
	})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.requests
}

func TestReplicasTakeTurnsAndKeepEachPaymentsEventsInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(http.ResponseWriter, int) {})
	f.config.MaxBodyBytes = 8_000
	f.pay("early", 200)
	_, stopFirst := f.start("first")
	f.delivered()
	f.start("second")
	f.pay("both", 20)
	f.delivered()
	stopFirst()
	f.pay("late", 20)

	told := map[string][]payments.Status{}
	for _, r := range f.delivered() {
		if ok(payments.VerifyWebhook("\ufeff"+secret("old"), r.header, r.body)); len(r.body) > f.config.MaxBodyBytes {
			t.Errorf("a body has %d bytes", len(r.body))
		}
		for _, event := range ok(payments.VerifyWebhook(secret("new"), r.header, r.body)) {
			told[event.Payment.ID] = append(told[event.Payment.ID], event.Payment.Status)
		}
	}
	if len(told) != 240 {
		t.Errorf("the receiver heard of %d payments", len(told))
	}
	for id, statuses := range told {
		if !slices.Equal(statuses, life) {
			t.Fatalf("%s was reported as %v", id, statuses)
		}
	}
}

func TestAWebhookWhoseEventsWerePrunedSaysSoAndGoesOn(t *testing.T) {
	f := newFixture(t, func(http.ResponseWriter, int) {})
	f.pay("old", 2)
	first := ok(f.store.Events(t.Context(), 0, 1))[0].Number
	ok(0, f.store.Prune(t.Context(), -time.Hour))
	feed := ok(f.store.LeaseFeed(t.Context(), "books", "replica", time.Minute))
	ok(0, feed.Save(t.Context(), first))
	s := source{Feed: feed, events: &stream{read: f.store.DB.Events, reading: make(chan struct{}, 1)}}
	if _, err := s.Next(t.Context(), 10); err == nil || !strings.Contains(err.Error(), "were pruned") {
		t.Errorf("it gives %v", err)
	}
	ok(s.Next(t.Context(), 10))
}

func TestARefusedRequestIsRepeatedWhenTheReceiverSays(t *testing.T) {
	t.Parallel()
	recovered := make(chan struct{})
	f := newFixture(t, func(w http.ResponseWriter, number int) {
		if number == 1 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		select {
		case <-recovered:
		case <-t.Context().Done():
		}
	})
	f.pay("a", 1)
	registry, _ := f.start("only")
	f.await("a lag and a failure in the metrics", func() bool {
		gauges := map[string]float64{}
		for _, family := range ok(registry.Gather()) {
			gauges[family.GetName()] = family.Metric[0].Gauge.GetValue()
		}
		return gauges["trestle_gateway_webhook_failures"] >= 1 && gauges["trestle_gateway_webhook_lag_seconds"] >= 1
	})
	close(recovered)
	got := f.delivered()
	if waited := got[1].at.Sub(got[0].at); waited < time.Second || got[0].header.Get("Webhook-Id") != got[1].header.Get("Webhook-Id") {
		t.Errorf("after %v, %v was followed by %v", waited, got[0].header, got[1].header)
	}
}

func TestAnotherReplicaRepeatsTheSameRequests(t *testing.T) {
	t.Parallel()
	var isUp atomic.Bool
	f := newFixture(t, func(w http.ResponseWriter, number int) {
		if number > 1 && !isUp.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	f.pay("early", 10) // Its second request has room for more.
	_, stop := f.start("first")
	f.await("a refusal", func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return len(f.requests) > 1
	})
	stop()
	f.pay("late", 10)
	isUp.Store(true)
	f.start("second")

	ids := map[int64]string{}
	for _, r := range f.delivered() {
		for _, event := range ok(payments.VerifyWebhook(secret("new"), r.header, r.body)) {
			id := r.header.Get("Webhook-Id")
			if first, isRepeat := ids[event.Number]; isRepeat && first != id {
				t.Fatalf("event %d came in the requests %s and %s", event.Number, first, id)
			}
			ids[event.Number] = id
		}
	}
	if len(ids) != 20*len(life) {
		t.Errorf("the receiver has %d events", len(ids))
	}
}

// The receiver takes 500 ms to answer. An operation is 1,000 payments, each with three events.
func BenchmarkBacklog(b *testing.B) {
	f := newFixture(b, func(http.ResponseWriter, int) { time.Sleep(500 * time.Millisecond) })
	for n := range b.N {
		f.pay(fmt.Sprint(n), 1_000)
	}
	b.ResetTimer()
	f.start("only")
	f.delivered()
	b.ReportMetric(float64(3_000*b.N)/b.Elapsed().Seconds(), "events/s")
}
