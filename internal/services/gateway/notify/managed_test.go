package notify

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

func (f *fixture) manage(name string, change func(*store.Account)) {
	ok(f.store.EditAccount(f.Context(), store.Edit{AccountChange: payments.AccountChange{Account: name}}, func(account *store.Account, _ *payments.AccountChange) error {
		change(account)
		return nil
	}))
}

// failures returns the attempts in a row that have failed, of each webhook that the replica runs, by the start of its name.
func failures(registry *prometheus.Registry) map[string]float64 {
	all := map[string]float64{}
	for _, family := range ok(registry.Gather()) {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "trestle_gateway_webhook_failures" {
				all[strings.Split(metric.GetLabel()[0].GetValue(), "@")[0]] = metric.GetGauge().GetValue()
			}
		}
	}
	return all
}

func TestTheOwnersWebhooksChangeWhileTheGatewayRuns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(http.ResponseWriter, int) {})
	var taken atomic.Int64
	ended := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/takes":
			taken.Add(int64(len(ok(payments.VerifyWebhook(secret("own"), r.Header, ok(io.ReadAll(r.Body)))))))
		case "/hangs":
			<-ended
		case "/redirects":
			http.Redirect(w, r, "/forbidden", http.StatusTemporaryRedirect)
		default:
			t.Errorf("%s was reached", r.URL.Path)
		}
	}))
	defer server.Close()
	defer close(ended)
	hook := func(name, url string, allowsPrivate bool) store.Webhook {
		return store.Webhook{Webhook: payments.Webhook{Name: name, URL: url, AllowPrivate: allowsPrivate, Secret: secret("own")}}
	}
	registry, stop := f.start("first")
	defer stop()
	f.pay("earlier", 2)
	f.manage("acme", func(a *store.Account) { a.Webhooks = []store.Webhook{hook("other", server.URL+"/forbidden", true)} })
	f.manage("main", func(a *store.Account) {
		a.Webhooks = []store.Webhook{
			hook("takes", server.URL+"/takes", true), hook("hangs", server.URL+"/hangs", true), hook("redirects", server.URL+"/redirects", true),
			hook("private", strings.Replace(server.URL, "127.0.0.1", "localhost", 1)+"/forbidden", false),
		}
	})
	f.pay("later", 5)
	f.await("the events, and the refusals", func() bool {
		return taken.Load() >= 15 && failures(registry)["main/private"] > 0 && failures(registry)["main/redirects"] > 0
	})
	if taken.Load() != 15 {
		t.Errorf("it got %d events, and only 15 came after it was set", taken.Load())
	}

	f.manage("main", func(a *store.Account) {
		a.Webhooks = slices.DeleteFunc(a.Webhooks, func(w store.Webhook) bool { return w.Name != "private" && w.Name != "hangs" })
		a.Webhooks[1].URL, a.Webhooks[1].AllowPrivate = server.URL+"/takes", true
	})
	f.await("the events that the mended one had missed", func() bool { return taken.Load() == 30 && len(failures(registry)) == 4 })
}

func TestAWebhookThatIsDownPastTheRetentionLosesNoEventAndKeepsNobodyElses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(http.ResponseWriter, int) {})
	var isUp atomic.Bool
	var mutex sync.Mutex
	lives := map[string][]payments.Status{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isUp.Load() {
			w.WriteHeader(http.StatusTooManyRequests) // This alone sets no request aside.
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, e := range ok(payments.VerifyWebhook(secret("own"), r.Header, ok(io.ReadAll(r.Body)))) {
			if !slices.Contains(lives[e.Payment.ID], e.Payment.Status) {
				lives[e.Payment.ID] = append(lives[e.Payment.ID], e.Payment.Status)
			}
		}
	}))
	defer server.Close()
	f.manage("main", func(a *store.Account) {
		a.Webhooks = []store.Webhook{{Webhook: payments.Webhook{Name: "down", URL: server.URL, AllowPrivate: true, Secret: secret("own")}}}
	})
	isPruned := func() bool {
		ok(0, f.store.Prune(t.Context(), -time.Hour))
		return len(ok(f.store.Events(t.Context(), 0, 1))) == 0
	}
	if f.pay("first", 20); isPruned() {
		t.Fatal("events were pruned that the webhook has neither received nor set aside")
	}
	_, stop := f.start("replica", func(n *Notifier) { n.overdueAfter = 0 })
	defer stop()
	f.pay("second", 20)
	f.await("the pruning of all events", isPruned)

	isUp.Store(true)
	f.pay("third", 1)
	f.await("each payment's events in order", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(lives) == 41 && !slices.ContainsFunc(slices.Collect(maps.Values(lives)), func(got []payments.Status) bool { return !slices.Equal(got, life[:]) })
	})
}
