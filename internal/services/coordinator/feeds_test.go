package coordinator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// FeedDown, and so QuorumAtRisk, stay silent for as long as a feed's replies are counted as accepted.
func TestOnlyASignerThatIsSigningCountsAsUp(t *testing.T) {
	for state, want := range map[protocol.SignerState]string{protocol.Abstaining: "out", protocol.Halted: "out", protocol.Signing: "accepted"} {
		ctx, cancel := context.WithCancel(t.Context())
		var asked atomic.Int32
		signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) == 3 {
				cancel()
			}
			_ = json.NewEncoder(w).Encode(protocol.Page{State: state, Checkpoints: []protocol.SignedCheckpoint{}})
		}))
		w, registry := newWorld(t, protocol.Payouts, false), prometheus.NewRegistry()
		w.mine(3, small)
		options := w.relayer.options
		options.Metrics = daemon.Labelled(registry, "direction", "payouts")
		driver := NewDriver(feed.Reader{}, []string{signer.URL}, options)
		must.NoError(t, driver.step(t.Context()))
		driver.follow(ctx, 0)
		cancel()
		signer.Close()

		results := map[string]bool{}
		for _, family := range must.Get(registry.Gather()) {
			for _, metric := range family.GetMetric() {
				for _, label := range metric.GetLabel() {
					if family.GetName() == "trestle_coordinator_signer_replies_total" && label.GetName() == "result" {
						results[label.GetValue()] = true
					}
				}
			}
		}
		if !results[want] || results["accepted"] != (want == "accepted") {
			t.Errorf("the replies of a signer that says %q count as %v", state, results)
		}
	}
}

func TestACoordinatorWithTooFewFeedsIsNotReady(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	var states [4]atomic.Value
	var urls []string
	for i := range states {
		states[i].Store([]protocol.SignerState{protocol.Signing, protocol.Abstaining, protocol.Halted, ""}[i])
		signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			state := states[i].Load().(protocol.SignerState)
			if state == "" {
				w.WriteHeader(http.StatusBadGateway)
			}
			_ = json.NewEncoder(w).Encode(protocol.Page{State: state})
		}))
		defer signer.Close()
		urls = append(urls, signer.URL)
	}
	driver := NewDriver(feed.Reader{}, urls, w.relayer.options)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { driver.Run(ctx) })
	await := func(want string) {
		t.Helper()
		for fmt.Sprint(driver.Err()) != want {
			if !service.Sleep(ctx, time.Millisecond) {
				t.Fatalf("its trouble is %v, want %s", driver.Err(), want)
			}
		}
	}
	await("payouts: 2 of 4 signers' feeds work, and a quorum takes 3\n" + urls[2] + ": the signer has halted\n" + urls[3] + ": the signer answered with status 502")
	states[3].Store(protocol.Signing)
	await("<nil>")
}
