package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/knownbug"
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
	// standStill lets time pass while the nodes get no block. The signers that can be heard are some blocks past them.
	standStill := func(seconds int64, leads ...int64) func(*replica) {
		return func(r *replica) {
			stuck(10)(r)
			r.clock.Add(seconds)
			for side, tally := range r.tallies {
				for i, lead := range leads {
					tally.feeds[i].height, tally.feeds[i].HeardAt = uint64(int64(r.ledgers[side].tip().Number)+lead), r.now()
				}
			}
			r.index()
		}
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
		}, "degraded stale", 8},
		"the chains have stopped":                                  {standStill(7200, 0, 0, 0, 0, 0), "stalled stale", 7200},
		"they have stopped, and two signers lie":                   {standStill(70, 9, 9, 0, 0, 0), "stalled delivery", 70},
		"it is cut off with its nodes and the signers":             {standStill(7200), "degraded stale", 6},
		"it is cut off with its nodes":                             {standStill(7200, 9, 9, 9, 0, 0), "degraded stale", 6},
		"it has just missed a block":                               {standStill(7, 1, 1, 1, 1, 1), "degraded stale", 6},
		"it is cut off, and hears a signer that lags":              {standStill(70, 9, 9, -5), "degraded stale", 6},
		"it is cut off with its nodes and one signer":              {standStill(70, 0), "degraded stale", 6},
		"it is cut off with its nodes and two signers":             {standStill(70, 0, 0), "degraded stale", 6},
		"they have stopped, and two signers missed the last block": {standStill(70, 0, 0, 0, -1, -1), "stalled delivery", 70},
		"it was frozen": {func(r *replica) {
			standStill(0, 0, 0, 0, 0, 0)(r)
			r.clock.Add(15)
			r.measure(r.t.Context())
		}, "degraded stale", 6},
		"a block is only late":    {standStill(7, 0, 0, 0, 0, 0), "ok ", 13},
		"the index is unreadable": {func(r *replica) { r.store.Close(); r.clock.Add(10); r.measure(r.t.Context()) }, "degraded stale", 0},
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

// A signer that starts beside a halted ledger processes no block, and can only say where its node is.
func TestAHaltIsAStallThoughEverySignerHasRestarted(t *testing.T) {
	r := newSignedReplica(t)
	r.deposit(alice, bob, 5)
	r.wait(10)
	r.clock.Add(70)
	for side, tally := range r.tallies {
		for i, feed := range tally.feeds {
			page := protocol.Page{Signer: feed.address, State: protocol.Abstaining, Head: r.ledgers[side].tip().Number}
			tally.add(i, "", bridge.DirectionStatus{}, page, true, r.now())
		}
	}
	r.index()
	if got := fetch[Status](r, "/v1/status").Health; got.Health != healthStalled {
		t.Errorf("the health is %+v", got)
	}
}

// The replica sees the same as in TestHealth's "it is cut off with its nodes and two signers".
func TestAHaltIsAStallThoughMostSignersAreDown(t *testing.T) {
	r := newSignedReplica(t)
	r.deposit(alice, bob, 5)
	r.wait(10)
	r.clock.Add(70)
	for side, tally := range r.tallies {
		for i := range 2 {
			tally.feeds[i].height, tally.feeds[i].HeardAt = r.ledgers[side].tip().Number, r.now()
		}
	}
	r.index()
	var found error
	if got := fetch[Status](r, "/v1/status").Health; got.Health != healthStalled {
		found = fmt.Errorf("the health is %s %s", got.Health, got.Reason)
	}
	knownbug.Expect(t, "api-38", "degraded stale", found)
}

// standing returns the health of a replica whose nodes have had no block for 70 s, in which a final transfer has waited. Each page
// is a signer's, and its head is a lead over those nodes.
func standing(t *testing.T, pages ...protocol.Page) string {
	r := newSignedReplica(t)
	r.deposit(alice, bob, 5)
	r.wait(10)
	r.clock.Add(70)
	for side, tally := range r.tallies {
		for i, page := range pages {
			tip := r.ledgers[side].tip()
			page.Signer, page.State, page.Head = tally.feeds[i].address, protocol.Signing, tip.Number+page.Head
			if page.Height = page.Head; page.Head == tip.Number {
				page.HeadHash = cmp.Or(page.HeadHash, tip.Hash)
			}
			tally.add(i, "", bridge.DirectionStatus{}, page, true, r.now())
		}
	}
	r.index()
	got := fetch[Status](r, "/v1/status").Health
	return got.Health + " " + got.Reason
}

var (
	atHead, ahead, lagging = protocol.Page{}, protocol.Page{Head: 9}, protocol.Page{Head: math.MaxUint64}
	onOtherBranch          = protocol.Page{HeadHash: common.Hash{1}}
)

func TestOnlySignersAtTheNodesBlockBearOutAStall(t *testing.T) {
	for name, c := range map[string]struct {
		pages []protocol.Page
		want  string
	}{
		"one is cut off with it, and two lag":      {[]protocol.Page{atHead, lagging, lagging}, "degraded stale"},
		"the other two are heard to be ahead":      {[]protocol.Page{atHead, lagging, lagging, ahead, ahead}, "degraded stale"},
		"two are cut off with it, and one lags":    {[]protocol.Page{atHead, atHead, lagging}, "degraded stale"},
		"a reorg has replaced its block":           {slices.Repeat([]protocol.Page{onOtherBranch}, 5), "degraded stale"},
		"it is a halt, and two are down":           {[]protocol.Page{atHead, atHead, atHead}, "stalled delivery"},
		"it is a halt, and two name another block": {[]protocol.Page{atHead, atHead, atHead, onOtherBranch, onOtherBranch}, "stalled delivery"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := standing(t, c.pages...); got != c.want {
				t.Errorf("the health is %s", got)
			}
		})
	}
}

// The replica sees the same as in a halt with two signers down.
func TestACutWithThreeSignersIsNoStall(t *testing.T) {
	var found error
	if got := standing(t, atHead, atHead, atHead); got != "degraded stale" {
		found = fmt.Errorf("the health is %s", got)
	}
	knownbug.Expect(t, "api-38", "stalled delivery", found)
}

// The ledgers have made a block every ten minutes, as they do if they make no empty ones. Then the nodes get no more.
func TestACutFromALedgerThatIdlesIsNoStall(t *testing.T) {
	for name, c := range map[string]struct {
		leads []uint64
		want  string
	}{
		"the signers have later blocks": {[]uint64{1, 1, 1, 1, 1}, "degraded stale"},
		"no signer is heard":            {nil, "degraded stale"},
		"there is no later block":       {[]uint64{0, 0, 0}, "stalled delivery"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSignedReplica(t)
			for range 16 {
				r.Ashgrove.Wait(600)
				r.Brindle.Wait(600)
				r.wait(1)
			}
			r.deposit(alice, bob, 5)
			r.wait(2)
			r.clock.Add(70)
			for side, tally := range r.tallies {
				for i, lead := range c.leads {
					tally.feeds[i].height, tally.feeds[i].HeardAt = r.ledgers[side].tip().Number+lead, r.now()
				}
			}
			r.index()
			if got := fetch[Status](r, "/v1/status"); got.Health.Health+" "+got.Reason != c.want || got.Behind != (got.Reason == "stale") {
				t.Errorf("the health is %+v, and behind is %t", got.Health, got.Behind)
			}
		})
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

	registry := prometheus.NewRegistry()
	r.registerGauges(registry)
	families, err := registry.Gather()
	r.Must(err)
	var set []string
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "trestle_api_health" && metric.GetGauge().GetValue() == 1 {
				set = append(set, fmt.Sprint(metric.GetLabel()[0].GetValue(), " ", metric.GetLabel()[1].GetValue()))
			}
		}
	}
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

// Each block is 8 s old when it comes, as it is to a replica whose clock is fast. The feeds were last read just before it.
func TestABlockThatTheFeedsHaveYetToNameLeavesNoReplicaBehind(t *testing.T) {
	r := newSignedReplica(t)
	hear := func(numbers [2]uint64) {
		for side, tally := range r.tallies {
			for i := range tally.feeds {
				tally.feeds[i].height, tally.feeds[i].HeardAt = numbers[side], r.now()
			}
		}
	}
	var before [2]uint64
	for range 3 {
		before = [2]uint64{r.Ashgrove.Tip().Number, r.Brindle.Tip().Number}
		r.Ashgrove.Pass(1)
		r.Brindle.Pass(1)
		r.clock.Store(int64(r.Brindle.Tip().Time) + 8)
		hear(before)
		r.index()
		if got := fetch[Status](r, "/v1/status"); got.Behind {
			t.Fatalf("the health is %+v", got.Health)
		}
	}
	r.clock.Add(4)
	hear(before)
	r.index()
	if got := fetch[Status](r, "/v1/status"); !got.Behind {
		t.Errorf("with no signer at its block after 4 s, the health is %+v", got.Health)
	}
}

// The replica sees the same as in TestOnlySignersAtTheNodesBlockBearOutAStall's "one is cut off with it, and two lag".
func TestAHaltIsAStallThoughTwoSignersAreDownAndTwoLag(t *testing.T) {
	var found error
	if got := standing(t, atHead, lagging, lagging); got != "stalled delivery" {
		found = fmt.Errorf("the health is %s", got)
	}
	knownbug.Expect(t, "api-38", "degraded stale", found)
}

// The nodes keep getting blocks, which are late. Three signers lag by a block more, and the ledger may have delivered the transfer.
func TestSignersThatAreABlockBehindLateBlocksBearOutNoWait(t *testing.T) {
	for name, c := range map[string]struct {
		waited uint64
		late   int64
		want   string
	}{
		"it is on time by the clock":     {10, 8, "ok "},
		"it is late only by the clock":   {10, 25, "degraded stale"},
		"it is stuck only by the clock":  {10, 70, "degraded stale"},
		"the blocks show that it's late": {40, 25, "degraded delivery"},
		"the blocks show a stall":        {70, 8, "stalled delivery"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSignedReplica(t)
			r.deposit(alice, bob, 5)
			r.wait(c.waited)
			for range 3 {
				r.Ashgrove.Pass(1)
				r.Brindle.Pass(1)
				r.clock.Store(int64(r.Brindle.Tip().Time) + c.late)
				for side, tally := range r.tallies {
					for i := range 3 {
						tally.feeds[i].height, tally.feeds[i].HeardAt = r.ledgers[side].tip().Number, r.now()
					}
				}
				r.index()
				if got := fetch[Status](r, "/v1/status"); got.Health.Health+" "+got.Reason != c.want || got.Behind {
					t.Fatalf("the health is %+v, and behind is %t", got.Health, got.Behind)
				}
			}
		})
	}
}
