package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const aQuote = "/v1/quote?direction=deposits&amount=5"

var (
	firstDeposit = []string{"/v1/transfers?sender=" + alice.Hex(), "/v1/transfers/deposits/0/1"}
	statusPages  = []string{"/v1/status", "/v1/reserves", "/v1/latency", "/v1/caps", "/v1/signers", "/v1/governance", "/v1/deployment"}
)

// asOfAny returns the status of any answer, and its as_of.
func (r *replica) asOfAny(path string) (int, AsOf) {
	var body struct {
		AsOf AsOf `json:"as_of"`
	}
	reply := r.request(path)
	r.Must(json.Unmarshal(reply.Body.Bytes(), &body))
	return reply.Code, body.AsOf
}

func (r *replica) readBothSchedules() {
	for _, side := range protocol.Sides {
		r.readGovernance(r.t.Context(), side)
	}
}

func withMinBlock(path string, least transfer.MinBlock) string {
	if strings.Contains(path, "?") {
		return path + "&min_block=" + least.String()
	}
	return path + "?min_block=" + least.String()
}

// The nodes have gone on, or are all down. Neither changes what is true of the indexed blocks.
func TestEveryAnswerNamesItsBlocksAndWaitsForNoOther(t *testing.T) {
	r := startReplica(t)
	r.blockWait = time.Hour
	r.index()
	r.readBothSchedules()
	ashgrove, brindle := r.Ashgrove.Tip(), r.Brindle.Tip()
	want := AsOf{AsOf: transfer.NewAsOf(
		transfer.Block{Number: ashgrove.Number, Hash: ashgrove.Hash, Time: ashgrove.Time}, transfer.Block{Number: brindle.Number, Hash: brindle.Hash, Time: brindle.Time})}
	tx := "/v1/transactions/" + r.deposit(alice, bob, 5)
	r.refuses(tx, http.StatusNotFound, fmt.Sprintf("up to Ashgrove block %d and Brindle block %d.", ashgrove.Number, brindle.Number))
	for isDown, absent := range map[bool][]string{false: {tx, unknownTx, firstDeposit[1]}, true: {firstDeposit[1]}} { // Only nodes can deny a hash.
		r.nodes[protocol.Ashgrove].isDown.Store(isDown)
		r.nodes[protocol.Brindle].isDown.Store(isDown)
		for status, paths := range map[int][]string{
			http.StatusOK: append([]string{firstDeposit[0], aQuote}, statusPages...), http.StatusNotFound: absent,
		} {
			for _, path := range paths {
				if code, asOf := r.asOfAny(path); code != status || asOf != want {
					t.Errorf("%s gives %d as of %+v, and should give %d as of %+v", path, code, asOf, status, want)
				}
			}
		}
	}
}

func TestACallerThatPassesMinBlockSeesItsOwnPayment(t *testing.T) {
	r := startReplica(t)
	r.index()
	r.readBothSchedules()
	tx := "/v1/transactions/" + r.deposit(alice, bob, 5)
	least := transfer.MinBlockOn(protocol.Ashgrove, r.Ashgrove.Tip().Number)
	paths := append([]string{tx, firstDeposit[0], firstDeposit[1], aQuote}, statusPages...)
	for _, path := range append(paths, "/v1/events", tx+"/events") {
		r.refuses(withMinBlock(path, least), http.StatusServiceUnavailable, "the request needs "+least.String())
	}
	for _, path := range paths {
		r.whileWaiting(func() {
			if code, asOf := r.asOfAny(withMinBlock(path, least)); code != http.StatusOK || !asOf.Reaches(least) {
				t.Errorf("%s gives %d as of %+v", path, code, asOf)
			}
		}, func() {
			r.index()
			r.readBothSchedules()
		})
		r.Ashgrove.Pass(1)
		least[protocol.Ashgrove]++
	}
	r.index()
	r.refuses(withMinBlock("/v1/governance", least), http.StatusServiceUnavailable, "the request needs")
	r.refuses("/v1/transfers?min_block=12", http.StatusUnprocessableEntity, "such as ashgrove:123")
}

// The index has the block when the request comes, and loses it to a shorter branch while the request waits for its cursor's.
func TestNoPageIsAsOfBlocksBelowItsMinBlock(t *testing.T) {
	r := startReplica(t)
	r.index()
	r.Send(protocol.Payouts, alice, bob, protocol.Unit)
	r.Send(protocol.Payouts, alice, bob, protocol.Unit)
	r.Ashgrove.Pass(2)
	r.follow(protocol.Ashgrove)
	ahead := newReplica(t, r.World)
	ahead.index()
	path := "/v1/transfers?cursor=" + fetch[TransferPage](ahead, "/v1/transfers?limit=1").Next
	path = withMinBlock(path, transfer.MinBlockOn(protocol.Ashgrove, r.Ashgrove.Tip().Number))
	r.whileWaiting(func() { r.refuses(path, http.StatusServiceUnavailable, "the request needs") }, func() {
		r.Ashgrove.Shorten(2)
		r.index()
	})
}

func TestOneClientsWaitsLeaveRoomForOthers(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Limits.ClientHeader = "X-Forwarded-For" })
	r.index()
	r.blockWait = time.Hour
	const flood = 300
	path := withMinBlock(firstDeposit[1], transfer.MinBlockOn(protocol.Ashgrove, r.Ashgrove.Tip().Number+1))
	stranger, other := make(chan int, flood), make(chan int, 1)
	ask := func(client string, codes chan<- int) {
		request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("X-Forwarded-For", client)
		r.handler.ServeHTTP(reply, request)
		codes <- reply.Code
	}
	for range flood {
		go ask("192.0.2.1", stranger)
	}
	for r.waiting()+len(stranger) < flood {
		time.Sleep(time.Millisecond)
	}
	held := r.waiting()
	go ask("192.0.2.2", other)
	for r.waiting()+len(other) == held {
		time.Sleep(time.Millisecond)
	}
	r.deposit(alice, bob, 5)
	r.index()
	if code := <-other; held > maxWaiting/8 || code != http.StatusOK {
		t.Errorf("one client had %d requests waiting, and another got %d", held, code)
	}
	codes := map[int]int{}
	for range flood {
		codes[<-stranger]++
	}
	if left := r.waiting(); left != 0 || codes[http.StatusOK] != held || codes[http.StatusServiceUnavailable] != flood-held {
		t.Errorf("the flood got %v, and %d slots were not given back", codes, left)
	}
}

func TestAReplicaThatIsBehindGivesOnlyFinalTransfersAndStatusPages(t *testing.T) {
	r := startReplica(t)
	final := "/v1/transactions/" + r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(1)
	r.Relay()
	r.Brindle.Pass(1)
	waiting := "/v1/transactions/" + r.deposit(bob, carol, 7)
	r.index()
	r.readBothSchedules()
	r.clock.Add(7200)
	for _, path := range append([]string{final, firstDeposit[1]}, statusPages...) {
		if code, asOf := r.asOfAny(path); code != http.StatusOK || !asOf.Behind {
			t.Errorf("%s gives %d as of %+v", path, code, asOf)
		}
	}
	for _, path := range []string{
		waiting, waiting + "/events", unknownTx, "/v1/transfers/payouts/0/1", firstDeposit[0], "/v1/transfers?sender=" + carol.Hex(), aQuote, "/v1/events",
	} {
		r.refuses(path, http.StatusServiceUnavailable, "its nodes lag")
	}
	if status := fetch[Status](r, "/v1/status"); !status.Behind || status.Brindle.AgeSeconds < 7100 || status.Reason != "stale" {
		t.Errorf("%+v", status)
	}
}

func TestAReplicaAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	for name, isWiped := range map[string]bool{"an old disk": false, "an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			old := startReplica(t)
			path := "/v1/transactions/" + old.deposit(alice, bob, 5)
			old.index()
			old.Ashgrove.Pass(1)
			old.Relay()

			r := old.restart()
			if isWiped {
				r = newReplica(t, old.World)
			}
			for _, side := range protocol.Sides {
				for _, path := range append([]string{path, unknownTx, firstDeposit[0], aQuote, "/v1/events"}, statusPages[1:]...) {
					r.refuses(path, http.StatusServiceUnavailable, "catching up")
				}
				if status := fetch[Status](r, "/v1/status"); !status.Behind || status.AsOf != nil {
					t.Errorf("%+v", status)
				}
				r.follow(side)
			}
			if got := fetch[TransferPage](r, path).Transfers[0]; got.Stage != transfer.Minted {
				t.Errorf("it is %s", got.Stage)
			}
		})
	}
}

// The replica is down for less time than its nodes lag, and that is within max_head_age.
func TestAReplicaThatStartsBesideLaggingNodesAnswersNothingFromBeforeItsStart(t *testing.T) {
	for name, blocksCome := range map[string]bool{"the missing blocks come": true, "the ledger has skipped them": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newWorld(t)
			for range 12 {
				world.Ashgrove.Pass(1)
				world.Brindle.Pass(1)
			}
			r := newReplica(t, world, defaultAges)
			r.see(protocol.Ashgrove)
			pace := world.Ashgrove.Tip().Time - world.Ashgrove.At(world.Ashgrove.Tip().Number-1).Time
			pass := func(seconds uint64) {
				for until := world.Brindle.Tip().Time + seconds; world.Brindle.Tip().Time < until; {
					world.Brindle.Pass(1)
				}
				r.setClock()
				r.index()
			}
			if blocksCome {
				world.Ashgrove.Pass(1)
			}
			pass(pace + 1)
			r.refuses("/v1/transfers", http.StatusServiceUnavailable, "catching up with Ashgrove")

			if blocksCome {
				world.Ashgrove.Pass(1)
				r.see(protocol.Ashgrove)
				pass(0)
			} else {
				pass(uint64(maxCatchUpWait.Seconds()))
			}
			if got := fetch[TransferPage](r, "/v1/transfers").AsOf; got.Ashgrove != world.Ashgrove.Tip().Number || got.Behind {
				t.Errorf("it answers as of %+v", got)
			}
		})
	}
}

func TestAReplicaThatStartsBesideCurrentNodesWaitsForNoBlock(t *testing.T) {
	t.Parallel()
	world := newWorld(t)
	for range 20 {
		world.Ashgrove.MinePending(world.Ashgrove.Tip().Time + 12)
	}
	for range 10 {
		world.Brindle.MinePending(max(world.Brindle.Tip().Time, world.Ashgrove.Tip().Time) + 1)
	}
	r := newReplica(t, world, defaultAges)
	r.index()
	if got := fetch[TransferPage](r, "/v1/transfers").AsOf; got.AshgroveTime != index.Clock(world.Brindle.Tip().Time-10) {
		t.Errorf("it answers as of %+v", got)
	}
}
