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
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client/payments"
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
	config Config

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
	f.config = Config{Name: "books", URL: server.URL, SecretFile: filepath.Join(folder, "new"), OldSecretFile: filepath.Join(folder, "old")}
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
		changes := map[int64]payments.Progress{}
		for _, m := range batch.Members {
			changes[m.Seq] = progress
		}
		ok(0, term.Record(ctx, batch.Number, changes))
	}
}

func (f *fixture) start(replica string) (_ *prometheus.Registry, stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	registry := prometheus.NewRegistry()
	n := ok(New(f.store, []Config{f.config}, replica, slog.New(slog.DiscardHandler), registry))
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
	f.await("all events", func() bool { return ok(f.store.WebhookLag(f.Context(), "books")) == 0 })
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
		families := ok(registry.Gather())
		return families[0].Metric[0].Gauge.GetValue() >= 1 && families[1].Metric[0].Gauge.GetValue() >= 1
	})
	close(recovered)
	got := f.delivered()
	if waited := got[1].at.Sub(got[0].at); waited < time.Second || got[0].header.Get("Webhook-Id") != got[1].header.Get("Webhook-Id") {
		t.Errorf("after %v, %v was followed by %v", waited, got[0].header, got[1].header)
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"name of its own": func(c *Config) { c.Name = "a" },
		"https url":       func(c *Config) { c.URL = "pay.example" },
		"max_body_bytes":  func(c *Config) { c.MaxBodyBytes = -1 },
		"connections":     func(c *Config) { c.Connections = 65 },
	} {
		configs := []Config{{Name: "a", URL: "https://pay.example", SecretFile: "a"}, {Name: "b", URL: "https://pay.example", SecretFile: "b"}}
		ok(0, Validate(configs))
		change(&configs[1])
		if err := Validate(configs); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// The receiver takes 50 ms to answer. An operation is 1,000 payments, each with three events.
func BenchmarkBacklog(b *testing.B) {
	for _, connections := range []int{1, defaultConnections} {
		b.Run(fmt.Sprint("connections=", connections), func(b *testing.B) {
			f := newFixture(b, func(http.ResponseWriter, int) { time.Sleep(50 * time.Millisecond) })
			f.config.Connections, f.config.OldSecretFile = connections, ""
			for n := range b.N {
				f.pay(fmt.Sprint(n), 1_000)
			}
			b.ResetTimer()
			f.start("only")
			f.delivered()
			b.ReportMetric(float64(3_000*b.N)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
