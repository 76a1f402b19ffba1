package api

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// expectPages compares all pages of a path with such as "old minted 100 final".
func (r *replica) expectPages(path string, want ...string) {
	r.t.Helper()
	r.index()
	var got []string
	for cursor, more := "", true; more; {
		page := fetch[TransferPage](r, path+"limit=2"+cursor)
		for _, t := range page.Transfers {
			line := fmt.Sprintf("%s %s", t.Stage, t.Amount)
			if t.IsVersion1 {
				line = "old " + line
			}
			if t.Final {
				line += " final"
			}
			got = append(got, line)
		}
		cursor, more = "&cursor="+page.Next, page.Next != ""
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("%s gives %q, and should give %q", path, got, want)
	}
}

// heardOf returns a receiver that has version 1's events of a story.
func heardOf(t *testing.T, story string) *receiver {
	to := newReceiver(t)
	for _, event := range oldEvents(story) {
		to.take(event)
	}
	to.log = nil
	return to
}

// The receiver was down while version 1 drained. The replica is restarted after each of its first requests.
func TestAReceiverMissesNothingAcrossATakeover(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		o, to := newOldBridge(t).begin().drain(), heardOf(t, "begun")
		to.hook.MaxBodyBytes, to.hook.Connections, to.keepsAll = 4000, 1, true
		r := o.replicaOn(o.restore("drained", fresh()))
		for range 4 {
			c := r.call(to)
			_, err := c.step()
			r.Must(err)
			c.save()
			r = r.restart()
			r.index()
		}
		c := r.call(to).tell()
		o.HandOverOld(protocol.Ashgrove)
		r.Relay()
		r.payCarol()
		o.pass(2 * listEvery)
		r.index()
		c.tell().goOn()

		added, wanted := to.standing(), oldEvents("drained")
		for _, want := range wanted {
			i := slices.IndexFunc(added, func(e Event) bool { return e.ID == want.ID })
			if i < 0 {
				t.Fatalf("%q is missing from %q", summary(want), to.log)
			}
			got := *added[i].Transfer
			got.Explanation, got.Debt = want.Transfer.Explanation, want.Transfer.Debt
			for leg := &got; leg != nil; leg = leg.Refund { // Version 1 had none of these fields.
				if leg.IsVersion1, leg.Route, leg.Source.LedgerName = false, "", ""; leg.Destination != nil {
					leg.Destination.LedgerName = ""
				}
			}
			if want.Type == string(index.BecameFinal) && !reflect.DeepEqual(got, *want.Transfer) {
				t.Errorf("%q has %+v, and version 1 would have sent %+v", summary(want), got, *want.Transfer)
			}
			added = slices.Delete(added, i, i+1)
		}
		var got []string
		for _, event := range added {
			if got = append(got, summary(event)); event.Transfer.IsVersion1 != (event.Transfer.Amount != 9*protocol.Unit) {
				t.Errorf("%q is marked as the other bridge's", summary(event))
			}
		}
		if slices.Sort(got); strings.Join(got, ",") != "delivered 3,delivered 4,delivered 9,delivered 9,final 3,final 4,final 9,final 9,sent 9" {
			t.Errorf("the new events are %q", got)
		}
		sent := slices.DeleteFunc(to.log, func(line string) bool { return strings.HasPrefix(line, "blocks") })
		if len(sent) != len(wanted)-len(oldEvents("begun"))+len(added) {
			t.Errorf("some events came again: %q", sent)
		}
	})
}

// The old bridge has events at heights after the new one was deployed.
func TestAnEmptyIndexOfATakeoverVoidsNoOldEvent(t *testing.T) {
	t.Parallel()
	o, to := newOldBridge(t).begin().drain(), heardOf(t, "drained")
	o.pass(2 * listEvery)
	r := o.replicaOn(t.TempDir() + "/index.db")
	c := r.call(to).tell()
	o.HandOverOld(protocol.Ashgrove)
	o.pass(2 * listEvery)
	r.index()
	c.tell().goOn()
	o.replicaOn(t.TempDir() + "/index.db").call(to).tell().goOn()
	if got := len(to.standing()); got != len(oldEvents("drained"))+1 || !slices.ContainsFunc(to.log, func(line string) bool { return strings.HasPrefix(line, "blocks ashgrove") }) {
		t.Errorf("%d events stand after %q", got, to.log)
	}
}

func TestTheOldBridgesTransfersAreFoundAfterATakeover(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		o := newOldBridge(t).begin().drain()
		r := o.replicaOn(o.restore("drained", fresh()))
		r.expectPages("/v1/transactions/"+o.payment.Hex()+"?", "old released 5")
		o.HandOverOld(protocol.Ashgrove)
		r.Relay()
		r.expectPages("/v1/transfers?sender="+alice.Hex()+"&", "owed 9 final", "old released 6 final", "old released 5 final", "old owed 4 final",
			"old owed 3 final", "old refunded 8 final", "old minted 7 final", "old minted 100 final")
		r.expectPages("/v1/transfers?ref=invoice-7&", "old minted 7 final")
		r.expectPages("/v1/transactions/"+o.txs[8].Hex()+"?", "old refunded 8 final")
		delivery := fetch[TransferPage](r, "/v1/transactions/"+o.txs[6].Hex()).Transfers[0].Destination.Hash
		r.expectPages("/v1/transactions/"+delivery.Hex()+"?", "old owed 3 final", "old owed 4 final", "old released 5 final", "old released 6 final", "old refunded 8 final")
		r.expectBurns(owed)

		toCarol := "/v1/transfers?recipient=" + carol.Hex() + "&"
		r.payPart(4)
		r.expectPages(toCarol, "owed 9 final", "old owed 4 final", "old owed 3 final")
		if old := fetch[TransferPage](r, "/v1/transfers?ref=invoice-3").Transfers[0]; old.Debt.Owed != 0 {
			t.Errorf("only the sum of carol's old debts is known, but one is given as %+v", old.Debt)
		}
		fork := r.Ashgrove.Tip().Number
		r.payCarol()
		r.expectPages("/v1/transactions/"+r.Ashgrove.Tip().Hash.Hex()+"?", "old released 3 final", "old released 4 final", "released 9 final")
		r.Ashgrove.Rewind(fork)
		r.strike(5, 6)
		r.payCarol()
		r.payCarol()
		r.expectPages(toCarol, "released 9 final", "old unknown 4", "old unknown 3")

		position, err := r.store.Version1Setting(t.Context(), "webhook payouts")
		r.Must(err)
		r.refuses("/v1/events?after="+strings.Fields(position)[0], http.StatusGone, "took over")
	})
}

func TestTheTotalsOfATakeoverAreCheckedAtEveryStep(t *testing.T) {
	t.Parallel()
	o := newOldBridge(t).begin().drain()
	r := o.replicaOn(t.TempDir() + "/index.db")
	expect := func(books string) {
		t.Helper()
		for _, r := range []*replica{r, newReplica(t, r.World)} {
			r.index()
			if now := fetch[Reserves](r, "/v1/reserves").Now; fmt.Sprint(now.Backing, now.Supply, now.InFlight, now.Owed) != books {
				t.Errorf("the reserves are %+v, and should be %s", now, books)
			}
		}
	}
	catches := func(hidden func(types.Log) bool) {
		t.Helper()
		r.Ashgrove.Hide = hidden
		if err := newReplica(t, r.World).ledgers[protocol.Ashgrove].follow(t.Context()); !errors.Is(err, index.ErrBadLogs) {
			t.Errorf("a hidden log gives %v", err)
		}
		r.Ashgrove.Hide = nil
	}
	r.Ashgrove.LimitTransfers(o.Old.Ashgrove.Token, uint64(protocol.Unit/4))
	calls := 0
	for ; r.Status(protocol.Ashgrove).InPhase() == bridge.Waiting; calls++ {
		expect("89 80 9 7")
		if status := fetch[Status](r, "/v1/status"); status.Ashgrove.Phase != "waiting" || status.Payouts.Reason != "handover" {
			t.Errorf("the status is %+v", status)
		}
		o.HandOverOld(protocol.Ashgrove)
	}
	if expect("89 80 9 7"); calls < 2 {
		t.Error("one call has moved all of the dollars")
	}
	catches(func(log types.Log) bool { return log.Topics[0] == version1.HandedOverTopic })
	r.payPart(7)
	catches(func(log types.Log) bool { return log.Topics[0] == bridge.DebtPaidTopic })
	expect("89 80 9 0")
}

func TestWhatVersion1DidNotIndexIsNotGuessed(t *testing.T) {
	t.Parallel()
	open := func(o *oldBridge, story string) *replica {
		o.pass(4)
		return o.replicaOn(o.restore(story, o.t.TempDir()+"/index.db"))
	}
	t.Run("it stopped early", func(t *testing.T) {
		o := newOldBridge(t).begin().drain()
		o.dropOldLogs()
		r := open(o, "begun")
		r.expectPages("/v1/transactions/"+o.txs[100].Hex()+"?", "old minted 100 final")
		r.expectPages("/v1/transactions/"+o.txs[7].Hex()+"?", "old unknown 7")
		r.expectLack("/v1/transactions/"+o.txs[8].Hex(), "/v1/transfers")
	})
	t.Run("a debt was paid later", func(t *testing.T) {
		o := newOldBridge(t).begin().drain()
		o.Issue(audittest.Dollar.PackUnBlacklist(carol))
		o.CallOld(protocol.Ashgrove, bob, bridge.Endpoint.PackPayDebt(carol))
		open(o, "drained").expectPages("/v1/transfers?ref=invoice-3&", "old unknown 3")
	})
	t.Run("its last block was replaced", func(t *testing.T) {
		o, to := newOldBridge(t).begin().drain(), newReceiver(t)
		o.Ashgrove.Reorg(1, false)
		r := open(o, "drained")
		r.expectPages("/v1/transfers?ref=invoice-5&", "old unknown 5")
		r.expectPages("/v1/transfers?ref=invoice-6&", "old released 6 final")
		r.call(to).tell()
		if ends := endsOf(to.standing(), 4); ends[2] != owed || ends[3] != released {
			t.Errorf("the ends are %q", ends)
		}
	})
	t.Run("it indexed a repair", func(t *testing.T) {
		o := newOldBridge(t).voidSecond()
		o.Close()
		r := open(o, "repaired")
		for dollars, want := range map[protocol.Amount]string{1: "old unknown 1", 2: "old voided 2 final", 3: "old unknown 3"} {
			r.expectPages("/v1/transactions/"+o.txs[dollars].Hex()+"?", want)
		}
	})
}

func TestADatabaseOfVersion1OpensOnlyForItsTakeover(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		o := newOldBridge(t).begin().drain()
		location, other := o.restore("drained", fresh()), o.Deployment
		other.Brindle.Version1[0]++
		for _, file := range []protocol.Deployment{audittest.Deployment, other} {
			if _, err := index.Open(t.Context(), location, protocol.OnlyRoute(file)); !errors.Is(err, index.ErrForeign) {
				t.Errorf("another bridge's file gives %v", err)
			}
		}
		o.replicaOn(location).expectPages("/v1/transfers?ref=invoice-7&", "old minted 7 final")
	})
}
