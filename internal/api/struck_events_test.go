package api

import (
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// sendAndStrike has a burn parked for carol, and struck by a call made by hand.
func (r *replica) sendAndStrike(amount protocol.Amount) {
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, amount)
	r.Relay()
	r.OnBoth(bridge.Endpoint.PackPause())
	wrong := evmtest.EmptyRepair(protocol.Ashgrove, r.Status(protocol.Ashgrove))
	wrong.Basis = r.Plan().Basis
	all := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(int64(amount))}}
	r.Must(r.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(wrong, all, common.Big0)))
	r.Resume()
}

func (r *replica) payCarol() {
	r.Issue(audittest.Dollar.PackUnBlacklist(carol))
	r.Must(r.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)))
}

// announcedEnds returns each burn's stage in its last final event, as a new webhook hears it. A stream must have the same.
func (r *replica) announcedEnds(burns int) []transfer.Stage {
	r.Ashgrove.Pass(5)
	r.Brindle.Pass(5)
	r.index()
	ends := func(events []Event) []transfer.Stage {
		stages := make([]transfer.Stage, burns)
		for _, event := range events {
			for i := range stages {
				if event.Type == string(index.BecameFinal) && event.Transfer.ID == fmt.Sprint("payouts/0/", i+1) {
					stages[i] = event.Transfer.Stage
				}
			}
		}
		return stages
	}
	hook := newReceiver(r.t.(*testing.T))
	r.call(hook).tell()
	var streamed []Event
	for cursor, more := index.Beginning(r.contracts), true; more; {
		messages, next, err := r.readEvents(r.t.Context(), cursor, nil)
		r.Must(err)
		for _, m := range messages {
			streamed = append(streamed, m.Event)
		}
		cursor, more = next, next != cursor
	}
	told := ends(hook.standing())
	if !slices.Equal(told, ends(streamed)) {
		r.t.Fatalf("the webhook has %q, and the stream %q", told, ends(streamed))
	}
	return told
}

// Bug api-102. In the cases of clients-71, api-88, api-87 and api-97, a look-up is a 503.
func TestAnEventDoesNotNameAnEndThatALookUpWithholds(t *testing.T) {
	expect := func(r *replica, burns, burn int, wrong transfer.Stage) {
		ends := r.announcedEnds(burns)
		r.refuses(fmt.Sprint("/v1/transfers/payouts/0/", burn), http.StatusServiceUnavailable, "cannot tell")
		var found error
		if ends[burn-1] == wrong {
			found = fmt.Errorf("burn %d ends as %s, of %q", burn, wrong, ends)
		}
		knownbug.Expect(r.t, "api-102", "ends as "+string(wrong), found)
	}
	forgery := protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 10 * protocol.Unit}
	// A forged delivery holds up events until the source is past it.
	repair := func(r *replica) {
		r.Repair()
		r.Resume()
		r.Brindle.Wait(2 * maxSkew)
	}
	t.Run("a forgery makes it good, and is paid", func(t *testing.T) {
		r := startReplica(t)
		r.sendAndStrike(10 * protocol.Unit)
		r.Must(r.Deliver(protocol.Payouts, forgery))
		repair(r)
		r.payCarol()
		expect(r, 1, 1, transfer.Voided)
	})
	t.Run("a receiver listens all along", func(t *testing.T) {
		r := startReplica(t)
		hook := newReceiver(t)
		caller := r.call(hook)
		listen := func() {
			r.Ashgrove.Pass(5)
			r.Brindle.Pass(5)
			r.index()
			caller.tell()
		}
		r.sendAndStrike(10 * protocol.Unit)
		listen()
		r.Must(r.Deliver(protocol.Payouts, forgery))
		repair(r)
		r.payCarol()
		listen()
		var found error
		for _, event := range hook.standing() {
			if event.Type == string(index.BecameFinal) && event.Transfer.ID == "payouts/0/1" {
				if found = nil; event.Transfer.Stage != transfer.Released {
					found = fmt.Errorf("the paid burn ends as %s", event.Transfer.Stage)
				}
			}
		}
		knownbug.Expect(t, "api-102", "ends as voided", found)
	})
	t.Run("a later burn is restored, and paid", func(t *testing.T) {
		r := startReplica(t)
		r.sendAndStrike(10 * protocol.Unit)
		r.Must(r.Deliver(protocol.Payouts, forgery))
		r.payCarol()
		repair(r)
		r.sendAndStrike(20 * protocol.Unit)
		repair(r)
		r.payCarol()
		expect(r, 2, 2, transfer.Voided)
	})
	t.Run("a successor strikes it", func(t *testing.T) {
		h := handOverDebts(startReplica(t))
		h.strike(30)
		expect(h.replica, 2, 1, transfer.Owed)
	})
	t.Run("a successor restores it, and pays", func(t *testing.T) {
		h := handOverDebts(startReplica(t))
		h.strike(10)
		h.pay()
		h.strike(-10)
		h.pay()
		expect(h.replica, 2, 1, transfer.Voided)
	})
}
