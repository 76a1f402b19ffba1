package api

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// awaitFanOut returns the cursor after all changes, once the fan-out has got there.
func (r *replica) awaitFanOut() (now index.Cursor) {
	r.Must(r.read(r.t.Context(), func(snapshot *index.Snapshot) (err error) {
		now, err = snapshot.Now()
		return err
	}))
	for ; ; time.Sleep(time.Millisecond) {
		if r.isShared(now) {
			return now
		}
	}
}

// No stream gets a turn at the index here, and each must still get what it would have read there.
func TestStreamsThatAreUpToDateShareOneRead(t *testing.T) {
	r := startReplica(t)
	r.Must(r.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(carol, true)))
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.index()
	defer r.fanOut.join()()
	start := r.awaitFanOut()
	r.streamReads <- struct{}{}
	streams, cursors := map[*common.Address]*listener{}, map[*common.Address]index.Cursor{}
	for query, account := range map[string]*common.Address{"": nil, "?address=" + alice.Hex(): &alice, "?address=" + bob.Hex(): &bob, "?address=" + carol.Hex(): &carol} {
		streams[account], cursors[account] = listen(t, r.url+"/v1/events"+query, ""), start
	}
	for step, act := range []func(){
		func() {
			r.depositMany(300, common.Hash{})
			r.deposit(alice, carol, 1)
			r.deposit(bob, bob, 2)
			r.Send(protocol.Payouts, bob, carol, 3*protocol.Unit)
			r.Ashgrove.Pass(1)
			r.Brindle.Pass(1)
		},
		func() { r.Must(r.Deliver(protocol.Deposits, r.Waiting(protocol.Deposits)...)); r.Brindle.Pass(4) },
		func() { r.Must(r.Deliver(protocol.Payouts, r.Waiting(protocol.Payouts)...)); r.Ashgrove.Pass(4) },
		func() { r.deposit(alice, bob, 4); r.deposit(alice, carol, 5) },
		func() {
			<-r.streamReads // One that has yet to pass a replaced block needs a turn.
			r.Ashgrove.Rewind(r.Ashgrove.Tip().Number - 2)
			r.Ashgrove.Pass(3)
		},
	} {
		act()
		r.index()
		for account, stream := range streams {
			want, count := map[string][]string{}, 0
			for more := true; more; {
				messages, after, err := r.readEvents(t.Context(), cursors[account], account)
				r.Must(err)
				for _, m := range messages {
					want[m.Ledger], count = append(want[m.Ledger], m.ID), count+1
				}
				more, cursors[account] = after != cursors[account], after
			}
			if count == 0 {
				t.Fatalf("step %d has no event for %v", step, account)
			}
			for range count {
				got := next[Event](stream)
				if len(want[got.Ledger]) == 0 || want[got.Ledger][0] != got.ID {
					t.Fatalf("at step %d, %v got %q out of turn", step, account, summary(got))
				}
				want[got.Ledger] = want[got.Ledger][1:]
			}
		}
	}
}

func TestAStreamResumesInTheMiddleOfASharedBlock(t *testing.T) {
	r := startReplica(t)
	r.index()
	defer r.fanOut.join()()
	r.awaitFanOut()
	r.streamReads <- struct{}{}
	first := listen(t, r.url+"/v1/events", "")
	r.depositMany(3, common.Hash{})
	r.index()
	expectEvent(first, "sent 1")
	for _, query := range []string{"", "?address=" + bob.Hex()} {
		expectEvent(listen(t, r.url+"/v1/events"+query, first.id), "sent 2")
	}
}

func TestAForgeryHoldsUpNoOtherAccountsStream(t *testing.T) {
	r := startReplica(t)
	r.index()
	stream := listen(t, r.url+"/v1/events?address="+alice.Hex(), "")
	r.awaitFanOut()
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: bob, Amount: protocol.Unit, Detail: 1 << 39}))
	r.Send(protocol.Payouts, alice, bob, 2*protocol.Unit)
	r.index()
	expectEvent(stream, "sent 2")
}

// The stream passed the fill on another replica, which lacked the deposit. This one's fan-out starts after it.
// The deposit's offer ends after the year 9999, which must not spoil the JSON.
func TestASharedStreamGetsAFillThatItPassedElsewhere(t *testing.T) {
	t.Parallel()
	r := newReplica(t, newWorld(t))
	r.serve()
	r.Fill(bob, r.SendFast(alice, 1, protocol.Payment{Recipient: carol, Amount: 5 * protocol.Unit}))
	filledAt := r.Brindle.Tip().Number
	r.Ashgrove.Pass(4)
	r.Brindle.Pass(4)
	r.index()
	defer r.fanOut.join()()
	cursor := r.awaitFanOut()
	cursor[protocol.Brindle].Unmatched = filledAt
	stream := listen(t, r.url+"/v1/events", cursor.String())
	r.isShared(cursor)
	r.Brindle.Pass(1)
	r.index()
	r.Relay()
	r.index()
	for _, want := range []string{"filled 5", "fill_final 5", "delivered 5"} {
		expectEvent(stream, want)
	}
}
