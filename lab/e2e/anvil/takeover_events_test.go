//go:build anvil

package anvil

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/network/networktest"
)

// hookEvent has the fields of a webhook's event that both versions send.
type hookEvent struct {
	ID, Type, Ledger string
	Block, Through   uint64
	BlockHash        common.Hash `json:"block_hash"`
	Hashes           []common.Hash
	Transfer         struct {
		ID, Stage string
		Source    struct{ Hash common.Hash }
	}

	isVoid   bool
	arrivals int
}

// receiver takes webhooks, and keeps to the rules in docs/api.md.
type receiver struct {
	*httptest.Server

	mu     sync.Mutex
	isDown bool
	events map[string]*hookEvent
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{events: map[string]*hookEvent{}}
	r.Server = httptest.NewServer(r)
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) ServeHTTP(reply http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var body struct{ Events []*hookEvent }
	if r.isDown || json.NewDecoder(request.Body).Decode(&body) != nil {
		reply.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for _, event := range body.Events {
		for _, kept := range r.events {
			if event.Hashes != nil && kept.Ledger == event.Ledger && event.Block <= kept.Block && kept.Block <= event.Through {
				kept.isVoid = !slices.Contains(event.Hashes, kept.BlockHash)
			}
		}
		if event.Hashes == nil {
			if r.events[event.ID] == nil {
				r.events[event.ID] = event
			}
			r.events[event.ID].isVoid = false
			r.events[event.ID].arrivals++
		}
	}
}

func (r *receiver) setDown(isDown bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isDown = isDown
}

func (r *receiver) standing(kind string) (events []hookEvent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, event := range r.events {
		if event.Type == kind && !event.isVoid {
			events = append(events, *event)
		}
	}
	return events
}

func (r *receiver) await(t *testing.T, kind string, count int) {
	t.Helper()
	networktest.Eventually(t, func() error {
		if got := r.standing(kind); len(got) != count {
			return fmt.Errorf("the receiver has %d events of the type %s, and should have %d: %v", len(got), kind, count, got)
		}
		return nil
	})
}

func (w *takeover) checkEvents() {
	const debtPayments = 1
	w.hook.await(w.t, "sent", oldTransfers+newTransfers)
	w.hook.await(w.t, "final", oldTransfers+newTransfers+debtPayments)
	transfers := map[string]bool{}
	for _, event := range w.hook.standing("sent") {
		if transfers[event.Transfer.Source.Hash.Hex()+event.Transfer.ID] = true; event.arrivals != 1 {
			w.t.Errorf("the webhook has lost its position, and sent %+v again", event)
		}
	}
	for _, event := range w.hook.standing("final") {
		delete(transfers, event.Transfer.Source.Hash.Hex()+event.Transfer.ID)
	}
	if len(transfers) > 0 {
		w.t.Errorf("these have no final event: %v", transfers)
	}

	page, err := w.get(w.parties["api"].public, "/v1/transactions/"+w.debtTx.Hex())
	if err != nil || !strings.Contains(page, `"stage":"released"`) || !strings.Contains(page, `"version1":true`) {
		w.t.Errorf("the API says of the old debt: %s, %v", page, err)
	}
}
