package transfer

import (
	"encoding/json"
	"math/bits"
	"os"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// The SDK's tests read the same cases.
func TestQueueWait(t *testing.T) {
	var file struct {
		DailyCap, BurstCap, Refill, Now int64
		BurstRoom, Limits               [protocol.Lanes]uint64
		Cases                           []struct {
			Name        string
			InFlight    [protocol.Lanes]uint64
			First, Sent [protocol.Lanes]uint64
			Fitting     [protocol.Lanes]uint64
			SpentByAge  map[int]uint64
			DailyRoom   []uint64
			Lane, Wait  int
			Outlasts    bool
			MayFit      bool
		}
	}
	must.NoError(t, json.Unmarshal(must.Get(os.ReadFile("testdata/queues.json")), &file))
	for _, c := range file.Cases {
		q := Queue{
			DailyCap: protocol.Amount(file.DailyCap), BurstCap: protocol.Amount(file.BurstCap),
			Refill: time.Duration(file.Refill) * time.Second, Now: time.Unix(file.Now, 0), DailyRoom: c.DailyRoom,
		}
		for lane := range protocol.Lanes {
			q.First[lane], q.Sent[lane], q.Limits[lane] = protocol.Amount(c.First[lane]), protocol.Amount(c.Sent[lane]), protocol.Amount(file.Limits[lane])
			q.Fitting[lane] = protocol.Amount(c.Fitting[lane])
			q.InFlight[lane], q.BurstRoom[lane] = protocol.Amount(c.InFlight[lane]), protocol.Amount(file.BurstRoom[lane])
		}
		for age, spent := range c.SpentByAge {
			q.Hourly[age] = protocol.Amount(spent)
		}
		q.InFlight[c.Lane] -= 10 // This much of it is the new transfer.
		if got := q.Wait(c.Lane, 10); got != time.Duration(c.Wait)*time.Second || Outlasts(got, 0) != c.Outlasts {
			t.Errorf("%s: it waits %s, and outlasts an hour: %t", c.Name, got, Outlasts(got, 0))
		}
		if mayFit := c.Outlasts && !Outlasts(q.WithLuck().Wait(c.Lane, 10), 0); mayFit != c.MayFit {
			t.Errorf("%s: with luck it fits after all: %t", c.Name, mayFit)
		}
	}
	if endless := (Queue{InFlight: [protocol.Lanes]protocol.Amount{1 << 62}, DailyCap: 1, BurstCap: 1}).Wait(0, 1); !Outlasts(endless, 1<<32*time.Second) {
		t.Errorf("an endless queue waits %s", endless)
	}
}

func TestNoLifetimeOutlastsTheGreatest(t *testing.T) {
	if Outlasts(25*time.Hour, 720*time.Hour) || !Outlasts(27*time.Hour, 720*time.Hour) {
		t.Error("a lifetime of 30 days does not count as 26 hours")
	}
}

// Lanes 1 and 2 may spend 281,250 together, and the large transfer is about to be delivered.
func TestALargerTransferInFlightCountsAgainstTheDailyCap(t *testing.T) {
	const limit = 312_500 * protocol.Unit
	q := Queue{DailyCap: limit, BurstCap: limit, Refill: time.Second, BurstRoom: [protocol.Lanes]protocol.Amount{limit, limit, limit}, Now: time.Unix(0, 0)}
	q.InFlight[2] = 280_000 * protocol.Unit
	if q.Wait(1, 10_000*protocol.Unit) == 0 {
		t.Error("it is said to fit")
	}
}

func TestTheLeastThatALanesFirstTransferCanBe(t *testing.T) {
	for count, want := range []protocol.Amount{0, 250_000 * protocol.Unit, protocol.DefaultLaneLimits[1] + 1} {
		if got := LeastFirst(protocol.DefaultLaneLimits, 2, uint64(count), 250_000*protocol.Unit); got != want {
			t.Errorf("of %d it is %s", count, got)
		}
	}
}

func TestReadAheadFindsWhatFitsWithoutReadingTheBacklog(t *testing.T) {
	const each, count = 30, 1_000_000
	for fit := range uint64(300) {
		q := Queue{DailyRoom: []uint64{0, 0, fit*each + fit%each}}
		q.Sent[2], q.InFlight[2] = each*count, each*count
		reads := 0
		must.NoError(t, q.ReadAhead(2, count, func(n uint64) (protocol.Amount, error) { reads++; return protocol.Amount(n * each), nil }))
		if got := q.moving(2); got != protocol.Amount(fit*each) || reads > 2*bits.Len64(fit)+1 {
			t.Errorf("where %d fit, %d reads find that %d moves", fit, reads, uint64(got))
		}
	}
}
