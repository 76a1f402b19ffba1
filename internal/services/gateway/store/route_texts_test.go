package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

func TestALedgerReferenceIsTakenOnOneRoute(t *testing.T) {
	onBoth(t, func(f *fixture) {
		cedar := replicaOf(f.TB, f.location).route("cedar").lead(time.Minute) // The first replica does not serve it.
		for _, routes := range [][2]*fixture{{f, cedar}, {cedar, f}} {
			own, other := routes[0], routes[1]
			text := fmt.Sprint("invoice ", own.number)
			first := own.accept(invoice(text, Deposits, text))[0].Payment
			pay := func() {
				b := own.seal(Deposits, 1)
				own.record(b, payments.Succeeded, b.Members)
			}
			for n, step := range []func(){func() {}, func() {}, pay} { // It is an arrival, queued, and paid.
				step()
				err := other.accept(invoice(fmt.Sprint(text, " again ", n), Deposits, text))[0].Err
				if f.is(err, ErrReferenceInUse); !strings.Contains(err.Error(), first.ID) {
					f.Errorf("the refusal is: %v", err)
				}
			}
			f.is(other.accept(invoice(text+" back", Burns, text))[0].Err, nil)
		}
	})
}

func TestALedgerReferenceMovesToAnotherRouteOnceItsPaymentHasFailed(t *testing.T) {
	onBoth(t, func(f *fixture) {
		cedar := f.route("cedar")
		f.accept(invoice("first", Deposits, "rent"))
		f.judge(Verdict{Seq: f.queue(Deposits)[0], Reason: payments.Reason{Code: "recipient_refused"}})
		f.is(cedar.accept(invoice("second", Deposits, "rent"))[0].Err, nil)
		f.is(f.accept(invoice("third", Deposits, "rent"))[0].Err, ErrReferenceInUse)
	})
}

func TestALedgerReferenceWithItsRoutesNameMeetsThePlainOneOfAnEarlierRelease(t *testing.T) {
	onBoth(t, func(f *fixture) {
		cedar := f.route("cedar").lead(time.Minute)
		first := cedar.accept(invoice("old", Deposits, "rent"))[0].Payment
		for n := range 2 { // It is an arrival, and then queued.
			err := cedar.accept(invoice(fmt.Sprint("new ", n), Deposits, "cedar:rent"))[0].Err
			if f.is(err, ErrReferenceInUse); !strings.Contains(err.Error(), first.ID) {
				f.Errorf("the refusal is: %v", err)
			}
		}
		f.accept(invoice("plain", Deposits, "wage"))
		f.is(cedar.accept(invoice("tied", Deposits, "cedar:wage"))[0].Err, nil)
	})
}

func TestAReplicaKnowsTheTreasuryOfARouteThatItDoesNotServe(t *testing.T) {
	onBoth(t, func(f *fixture) {
		replicaOf(f.TB, f.location).route("cedar")
		network := protocol.Network{laterRoute("cypress"), laterRoute("dune")} // The first is cedar, renamed.
		f.equal(ok(f.Treasuries(f.Context(), network)), map[string]common.Address{"cypress": {'c'}})
	})
}
