package api

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// newSignedReplica has a bridge with five signers, of whom a transfer needs three.
func newSignedReplica(t *testing.T) *replica {
	r := startReplica(t)
	r.index()
	members := append([]common.Address{{1}, {2}}, r.ledgers[protocol.Ashgrove].tip().State.Signers...)
	for _, direction := range protocol.Directions {
		r.amend(direction.Destination(), bridge.Governance.PackSetSigners(members, 3))
		for _, member := range members {
			b := r.tallies[direction.Source()]
			b.feeds = append(b.feeds, feedState{SignerHealth: SignerHealth{State: string(protocol.Signing)}, address: member, height: 1 << 30})
		}
	}
	r.wait(16)
	return r
}

// wait lets at least this many seconds pass, in which both ledgers make blocks and nothing is relayed.
func (r *replica) wait(seconds uint64) {
	for until := max(r.Ashgrove.Tip().Time, r.Brindle.Tip().Time) + seconds; r.Brindle.Tip().Time < until; {
		r.Ashgrove.Pass(1)
		r.Brindle.Pass(1)
	}
	r.clock.Store(int64(r.Brindle.Tip().Time))
	r.index()
}

func TestHealth(t *testing.T) {
	stuck := func(seconds uint64) func(*replica) {
		return func(r *replica) { r.deposit(alice, bob, 5); r.wait(seconds) }
	}
	// standStill lets a transfer wait, and then lets time pass while the nodes get no block.
	standStill := func(waited uint64, seconds int64) func(*replica) {
		return func(r *replica) { stuck(waited)(r); r.clock.Add(seconds); r.index() }
	}
	// capped sends five deposits of 200,000 dollars to an inbox whose burst cap is 300,000.
	capped := func(r *replica, daily protocol.Amount) {
		r.lowerCaps(daily, 300_000)
		for range 5 {
			r.deposit(alice, bob, 200_000)
		}
	}
	forged := protocol.Entry{Kind: protocol.Deposit, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}
	for name, c := range map[string]struct {
		play   func(*replica)
		want   string
		waited float64 // at least
	}{
		"idle":      {func(r *replica) { r.wait(100) }, "ok ", 0},
		"on time":   {stuck(20), "ok ", 15},
		"late":      {stuck(40), "degraded delivery", 35},
		"stuck":     {stuck(70), "stalled delivery", 65},
		"recovered": {func(r *replica) { stuck(70)(r); r.Relay(); r.wait(2) }, "ok ", 0},
		"paused":    {func(r *replica) { stuck(70)(r); r.OnBoth(bridge.Endpoint.PackPause()); r.wait(2) }, "paused pause", 65},
		"one signer is out, and one lags": {func(r *replica) {
			r.wait(40)
			feeds := r.tallies[protocol.Brindle].feeds
			feeds[0].State, feeds[1].height = unreachable, 1
		}, "degraded signers", 0},
		"three feeds are of one signer": {func(r *replica) {
			feeds := r.tallies[protocol.Ashgrove].feeds
			feeds[1], feeds[2] = feeds[0], feeds[0]
		}, "degraded signers", 0},
		"no quorum": {func(r *replica) { clear(r.tallies[protocol.Ashgrove].feeds[:3]); stuck(70)(r) }, "stalled quorum", 65},
		"the dollar is paused": {func(r *replica) {
			r.Issue(audittest.Dollar.PackPause())
			r.Send(protocol.Payouts, alice, bob, protocol.Unit)
			r.wait(70)
		}, "stalled token", 65},
		"the daily cap is spent": {func(r *replica) { capped(r, 312_500); r.Relay(); r.wait(100) }, "degraded cap", 90},
		"the burst cap sets the pace": {func(r *replica) {
			capped(r, 9_000_000)
			r.wait(70)
			r.Relay()
			r.wait(2)
		}, "degraded cap", 60},
		"another lane keeps the bucket half spent": {func(r *replica) {
			r.lowerCaps(900_000_000, 600_000)
			r.deposit(alice, bob, 5)
			r.deposit(alice, bob, 200_000)
			r.deposit(alice, bob, 200_000)
			r.wait(70)
			r.Must(r.Deliver(protocol.Deposits, r.Waiting(protocol.Deposits)[1:]...))
			r.wait(1)
		}, "stalled delivery", 65},
		"more than the cap waits, but nobody relays": {func(r *replica) { capped(r, 9_000_000); r.wait(80) }, "stalled delivery", 65},
		"a forgery took a transfer's number": {func(r *replica) {
			r.Must(r.Deliver(protocol.Deposits, forged))
			stuck(70)(r)
		}, "stalled repair", 65},
		"only void entries are left": {func(r *replica) {
			r.deposit(alice, bob, 5)
			r.Must(r.Deliver(protocol.Deposits, forged, r.Waiting(protocol.Deposits)[0]))
			r.Repair()
			r.Resume()
			r.wait(70)
		}, "ok ", 0},
		"the replica is cut off": {func(r *replica) {
			stuck(10)(r)
			r.clock.Add(7200)
			r.measure(r.t.Context())
		}, "degraded stale", 7200},
		"a block is only late":                  {standStill(10, 7), "ok ", 13},
		"it is late only by the clock":          {standStill(10, 25), "degraded delivery", 30},
		"it is stuck only by the clock":         {standStill(10, 70), "degraded delivery", 75},
		"the blocks show a stall":               {standStill(70, 8), "stalled delivery", 70},
		"the blocks show a stall, and stop":     {standStill(70, 7200), "stalled stale", 7200},
		"the chains have stopped, or its nodes": {standStill(10, 7200), "degraded stale", 7200},
		"the index is unreadable":               {func(r *replica) { r.store.Close(); r.clock.Add(10); r.measure(r.t.Context()) }, "degraded stale", 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSignedReplica(t)
			c.play(r)
			got := fetch[Status](r, "/v1/status").Health
			if got.Health+" "+got.Reason != c.want || got.OldestWaitingSeconds < c.waited || got.OldestWaitingSeconds > 1.5*c.waited {
				t.Errorf("the health is %+v, and should be %q after about %v s", got, c.want, c.waited)
			}
		})
	}
}

// gauges returns the replica's metrics, under names such as "health deposits ok".
func (r *replica) gauges() map[string]float64 {
	registry, values := prometheus.NewRegistry(), map[string]float64{}
	r.registerGauges(registry)
	families, err := registry.Gather()
	r.Must(err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name := strings.TrimPrefix(family.GetName(), "trestle_api_")
			for _, label := range metric.GetLabel() {
				name += " " + label.GetValue()
			}
			values[name] = metric.GetGauge().GetValue()
		}
	}
	return values
}

// Brindle's nodes get no block for 70 s, in which a final transfer waits. The ledger may have halted, or it may have delivered
// the transfer out of their sight. The replica reports what is true of both, whatever the signers say.
func TestAHaltAndACutAreReportedByTheSameTwoFacts(t *testing.T) {
	for name, leads := range map[string][]int{
		"no signer is heard": nil, "two are at its block": {0, 0}, "one is at its block, and two lag": {0, -1, -1},
		"three are at its block": {0, 0, 0}, "two more are past it": {0, 0, 0, 9, 9}, "all are at its block": {0, 0, 0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSignedReplica(t)
			r.ledgers[protocol.Brindle].maxHeadAge = DefaultConfig().Brindle.MaxHeadAge.Duration
			r.deposit(alice, bob, 5)
			r.wait(10)
			waited := fetch[Status](r, "/v1/status").OldestWaitingSeconds
			r.clock.Add(70)
			tally := r.tallies[protocol.Brindle]
			for i, feed := range tally.feeds {
				page := protocol.Page{Signer: feed.address, State: protocol.Signing}
				if i < len(leads) {
					page.Height = uint64(int(r.Brindle.Tip().Number) + leads[i])
				}
				tally.add(i, "", bridge.DirectionStatus{}, page, i < len(leads), r.now())
			}
			r.index()
			got, gauges := fetch[Status](r, "/v1/status"), r.gauges()
			if got.Health.Health != healthDegraded || got.Reason != "stale" || got.Brindle.AgeSeconds != 70 || got.OldestWaitingSeconds != waited+70 {
				t.Errorf("the status is %+v", got)
			}
			if gauges["block_age_seconds brindle"] != 70 || gauges["behind brindle"] != 1 || gauges["unexplained_waiting_seconds deposits"] != waited+70 {
				t.Errorf("the metrics are %v", gauges)
			}
		})
	}
}

func TestOnlyAWaitThatNothingExplainsIsGivenToTheAlertRule(t *testing.T) {
	const name = "unexplained_waiting_seconds deposits"
	r := newSignedReplica(t)
	r.deposit(alice, bob, 5)
	if r.wait(70); r.gauges()[name] < 65 {
		t.Errorf("while nobody relays it is %v", r.gauges()[name])
	}
	r.OnBoth(bridge.Endpoint.PackPause())
	if r.wait(2); r.gauges()[name] != 0 {
		t.Errorf("during a pause it is %v", r.gauges()[name])
	}
	if got := r.restart().gauges()[name]; !math.IsNaN(got) {
		t.Errorf("while the replica catches up it is %v", got)
	}
}

func TestNothingIsPromisedWhileTransfersAreStuck(t *testing.T) {
	r := newSignedReplica(t)
	path := "/v1/transactions/" + r.deposit(alice, bob, 5)
	expectedAt := func() time.Time { return fetch[TransferPage](r, path).Transfers[0].ExpectedAt }
	quote := func(direction string) Quote { return fetch[Quote](r, "/v1/quote?amount=5&direction="+direction) }
	r.wait(2)
	promised, usual := expectedAt(), quote("deposits").WaitSeconds
	r.wait(20)
	if again := expectedAt(); promised.IsZero() || !again.Equal(promised) {
		t.Errorf("it was expected at %s, and then at %s", promised, again)
	}
	if late := quote("deposits").WaitSeconds; usual == nil || late == nil || *late < *usual+10 {
		t.Error("the quote ignores that deliveries are 20 s behind")
	}
	r.wait(130)
	if at, q := expectedAt(), quote("deposits"); !at.IsZero() || q.WaitSeconds != nil || q.Health.Health != healthStalled {
		t.Errorf("it is expected at %s, and the quote is %+v", at, q)
	}
	if q := quote("payouts"); q.WaitSeconds == nil || q.Health.Health != healthOK {
		t.Errorf("the other direction's quote is %+v", q)
	}

	var set []string
	for name, value := range r.gauges() {
		if state, isHealth := strings.CutPrefix(name, "health "); isHealth && value == 1 {
			set = append(set, state)
		}
	}
	slices.Sort(set)
	if got := strings.Join(set, ", "); got != "deposits stalled, payouts ok" {
		t.Errorf("the metrics say %s", got)
	}
}

func TestASignerWithAFastClockKeepsUpIfItsHeightDoes(t *testing.T) {
	members, tally := []common.Address{{1}, {2}, {3}}, signatureTally{}
	late := SignerHealth{State: string(protocol.Abstaining), Reason: protocol.LateAlike}
	tally.feeds = []feedState{
		{SignerHealth: late, address: members[0], height: 1_000},
		{SignerHealth: late, address: members[1], height: 700},
		{SignerHealth: SignerHealth{State: string(protocol.Abstaining)}, address: members[2], height: 1_000},
	}
	if count := tally.keepingUp(members, 1_000, time.Second); count != 1 {
		t.Fatalf("%d signers keep up", count)
	}
}

func TestAMildReasonOfOneDirectionHidesNoWorseOneOfTheOther(t *testing.T) {
	for _, pair := range [][2]string{{"cap", "token"}, {"closed", "backing"}, {"cap", "quorum"}, {"signers", "closed"}} {
		mild, grave := Health{Health: healthDegraded, Reason: pair[0]}, Health{Health: healthDegraded, Reason: pair[1]}
		if worse(mild, grave) != grave || worse(grave, mild) != grave {
			t.Errorf("%s hides %s", pair[0], pair[1])
		}
	}
}
