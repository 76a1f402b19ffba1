package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// depositMany sends deposits of 1, 2 and more dollars in one transaction.
func (r *replica) depositMany(count int, firstRef common.Hash) {
	group := bindings.Group{FirstRef: firstRef}
	for i := range count {
		group.Payments = protocol.AppendPayment(group.Payments, bob, protocol.Amount(i+1)*protocol.Unit)
	}
	call := bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}})
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: audittest.Deployment.Ashgrove.Bridge, Data: call}))
}

// The sender is restarted in the middle of the block.
func TestALargeBlockReachesAReceiverThatLimitsBodies(t *testing.T) {
	for name, c := range map[string]struct{ setting, limit int }{
		"the specification's limit": {0, 20_000}, "a lower limit": {4000, 4000}, "one that no event fits": {1, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			const count = 200
			r, to := startReplica(t), newReceiver(t)
			to.hook.Connections, to.hook.MaxBodyBytes, to.maxBytes = 2, c.setting, int64(c.limit)
			r.depositMany(count, r.numbered("payroll", 1))
			r.Ashgrove.Pass(1)
			r.Relay()
			r.Brindle.Pass(listEvery + 4)
			r.index()
			first := r.call(to)
			_, err := first.step()
			r.Must(err)
			first.save()
			r = r.restart()
			r.index()
			r.call(to).tell()

			var want []string
			for i := range count {
				want = append(want, fmt.Sprint("sent ", i+1), fmt.Sprint("delivered ", i+1), fmt.Sprint("final ", i+1))
			}
			to.expect(want...)
			if repeats := slices.DeleteFunc(slices.Clone(to.log), func(line string) bool { return line != "sent 1" }); len(repeats) != 1 {
				t.Errorf("the first event came %d times", len(repeats))
			}
		})
	}
}

// A receiver that was down for long is due the hashes of thousands of blocks, of both ledgers.
func TestListsOfBlocksStayWithinTheLimitOnBodies(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	to.hook.Address, to.maxBytes = &carol, webhook.DefaultMaxBodyBytes
	for range index.MaxHashes + 10 {
		r.deposit(alice, bob, 1)
		r.Send(protocol.Payouts, alice, bob, protocol.Unit)
	}
	r.index()
	c := r.call(to).tell()
	c.goOn()
	for side, ledger := range r.ledgers {
		if c.told.Load().unconfirmed[side] < index.MaxHashes {
			t.Errorf("%s is listed twice only up to block %d", ledger.name, c.told.Load().unconfirmed[side])
		}
	}
}

// The text is as the first release stored it.
func TestAStoredPositionOfAWebhookIsKept(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	r.deposit(alice, bob, 1)
	point := func(block *evmtest.Block) string {
		return fmt.Sprintf("%[1]d.10.0.%[1]d.%[1]d.%[1]d.0.0.0.%[2]x", block.Number, block.Hash[:])
	}
	r.index()
	r.Must(r.store.SaveSetting(t.Context(), "webhook payouts", point(r.Ashgrove.Tip())+"-"+point(r.Brindle.Tip())+" 1 1 1 1"))
	r.deposit(alice, bob, 2)
	r = r.restart()
	r.index()
	r.call(to).tell()
	to.expect("sent 2")
}

// The receiver has a backlog, so every request is full.
func TestFullRequestsDoNotKeepTheListsOfBlocksBack(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	to.hook.Connections, to.hook.MaxBodyBytes = 1, 4000
	for range 5 * listEvery {
		r.depositMany(4, common.Hash{})
	}
	r.index()
	c, tip := r.call(to), r.Ashgrove.Tip().Number
	for c.told.Load() == nil || c.told.Load().cursor[protocol.Ashgrove].Block < tip-1 {
		_, err := c.step()
		r.Must(err)
		if final, unlisted := c.told.Load().cursor[protocol.Ashgrove].FirstOpen(), c.told.Load().unlisted[protocol.Ashgrove]; final > unlisted+2*listEvery {
			t.Fatalf("the receiver has the final events up to block %d, and the hashes up to block %d", final, unlisted)
		}
	}
}

// A receiver may rely on that, for example by adding to a balance without a lock.
func TestRequestsGoOneAtATimeUnlessTheFileAsksForMore(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	var open, requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		defer open.Add(-1)
		if requests.Add(1); open.Add(1) > 1 {
			t.Error("a request came before the last was answered")
		}
		time.Sleep(10 * time.Millisecond)
	}))
	defer server.Close()
	to.hook.URL, to.hook.Connections = server.URL, 0
	r.depositMany(100, r.numbered("payroll", 1))
	r.index()
	if r.call(to).tell(); requests.Load() < 4 {
		t.Errorf("there were only %d requests", requests.Load())
	}
}

// The transfers move on while the receiver is down, so reading them again would give another body.
func TestARequestKeepsItsIDThroughRetriesAndRestarts(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	to.isSlow = true
	r.deposit(alice, bob, 1)
	r.index()
	c := r.call(to)
	for attempt := range 3 {
		if attempt == 2 {
			r = r.restart()
			r.index()
			c = r.call(to)
		}
		if _, err := c.sender.Step(t.Context(), c.webhookSource); err == nil {
			t.Fatal("the request did not fail")
		}
		r.Ashgrove.Pass(1)
		r.Relay()
		r.index()
	}
	if len(to.late) != 3 || slices.ContainsFunc(to.late, func(request lateRequest) bool {
		return request.id != to.late[0].id || !reflect.DeepEqual(request.Delivery, to.late[0].Delivery)
	}) {
		t.Errorf("the attempts were %+v", to.late)
	}
	r.Brindle.Pass(4)
	r.index()
	to.isSlow = false
	c.tell()
	to.expect("sent 1", "delivered 1", "final 1")
}

func TestARetryNeverSendsWhatAReorgHasUndone(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	r.index()
	c, fork := r.call(to).tell(), r.Ashgrove.Tip().Number
	r.deposit(alice, bob, 50_000)
	r.index()
	to.slowly(c)
	to.takeLate(r.Ashgrove.Tip().Time) // The sender does not learn that.

	r.Ashgrove.Rewind(fork)
	r.deposit(alice, bob, 60_000)
	r.index()
	c.tell()
	to.expect("sent 60000")
	if first := slices.Index(to.log, "sent 50000"); slices.Contains(to.log[first+1:], "sent 50000") {
		t.Errorf("it was sent %q", to.log)
	}
}

func TestAWebhooksLagIsTheAgeOfItsOldestEvent(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	r.index()
	c := r.call(to).tell()
	r.deposit(alice, bob, 1)
	sentAt := index.Clock(r.Ashgrove.Tip().Time)
	r.Ashgrove.Pass(30)
	r.clock.Store(int64(r.Ashgrove.Tip().Time))
	r.index()
	if lag, err := c.lag(t.Context()); err != nil || lag == 0 || lag != r.now().Sub(sentAt) {
		t.Errorf("the lag is %v (%v), and the event is %v old", lag, err, r.now().Sub(sentAt))
	}
	if lag, err := c.tell().lag(t.Context()); err != nil || lag != 0 {
		t.Errorf("the lag is %v (%v) with nothing left to send", lag, err)
	}
}

// A damaged record must be refused or read as it was, and never give other events.
func FuzzStoredRound(f *testing.F) {
	f.Add("deposits/0/1", "a reference <&>", uint(30), byte('A'))
	f.Fuzz(func(t *testing.T, subject, text string, at uint, damage byte) {
		round := storedRound{Salt: "salt", Events: []webhook.Event{webhook.NewEvent(strings.ToValidUTF8(subject, ""), text)}, Bases: [2]basis{{1, 1<<64 - 1}}}
		stored := []byte(round.String())
		if read, err := parseRound(string(stored)); err != nil || !reflect.DeepEqual(read, round) {
			t.Fatalf("%+v was read as %+v: %v", round, read, err)
		}
		stored[at%uint(len(stored))] = damage
		if read, err := parseRound(string(stored)); err == nil && !reflect.DeepEqual(read, round) {
			t.Fatalf("%+v was damaged, and read as %+v", round, read)
		}
	})
}
