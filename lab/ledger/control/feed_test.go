package control

import (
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
