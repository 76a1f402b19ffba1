package control

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"trestle.example/trestle/lab/ledger/entry"
)

func TestInboxKeepsTheEarliestTimeAndOutwaitsASilentValidator(t *testing.T) {
	b := &inbox{validators: 3, next: 1, waiting: map[uint64]*arrival{}, changed: make(chan struct{})}
	for _, sent := range []struct {
		from      string
		seq, time uint64
	}{{"thawed", 1, 90}, {"thawed", 2, 91}, {"leader", 1, 10}, {"other", 1, 11}, {"other", 2, 20}} {
		if err := b.put(t.Context(), sent.from, entry.Record{Seq: sent.seq, PublishedNs: sent.time}); err != nil {
			t.Fatal(err)
		}
	}
	for _, want := range []uint64{10, 20} {
		if record, err := b.take(t.Context()); err != nil || record.PublishedNs != want {
			t.Errorf("got %+v, %v; want time %d", record, err, want)
		}
	}
}

func TestCommandIsRepeatedIfTheLeaderChangesUnderIt(t *testing.T) {
	var keys []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reorg Reorg
		if _ = json.NewDecoder(r.Body).Decode(&reorg); r.URL.Path == "/reorg" {
			if keys = append(keys, reorg.Key); len(keys) == 1 {
				w.WriteHeader(http.StatusBadGateway)
			}
		}
		_ = json.NewEncoder(w).Encode(Status{Leader: true})
	}))
	defer server.Close()
	if _, err := (Ledger{{URL: server.URL}}).Reorg(t.Context(), Reorg{Depth: 1}); err != nil || len(keys) != 2 || keys[0] == "" || keys[0] != keys[1] {
		t.Errorf("it sent the keys %q, and returned %v", keys, err)
	}
}
