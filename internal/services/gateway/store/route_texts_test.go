package store

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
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

func TestACommitFailsIfAnotherRouteHasTakenItsLedgerReference(t *testing.T) {
	onBoth(t, func(f *fixture) {
		other := replicaOf(f.TB, f.location)
		cedar := other.route("cedar")
		for text, meanwhile := range map[string]func(Submission){
			"an arrival's":       func(one Submission) { cedar.accept(one) },
			"a queued payment's": func(one Submission) { cedar.accept(one); f.is(cedar.catchUp(f.Context()), nil) },
			"a new route's":      func(one Submission) { other.route("dune").accept(one) },
		} {
			rival := invoice("rival of "+text, Deposits, text).by("other")
			rival.Account = "other" // It then shares no row of spending.
			if err := f.overtaken(invoice(text, Deposits, text), func() { meanwhile(rival) }); !database.IsRace(err) {
				f.Errorf("after %s, the commit gives %v", text, err)
			}
		}
	})
}

func TestRoutesThatRaceTakeEachLedgerReferenceOnce(t *testing.T) {
	onBoth(t, func(f *fixture) {
		routes := []*fixture{f, replicaOf(f.TB, f.location).route("cedar"), f.route("dune")}
		var accepted [30]atomic.Int64
		var calls sync.WaitGroup
		for n := range accepted {
			for _, route := range routes {
				calls.Go(func() {
					one := []Submission{invoice(fmt.Sprint(n, " on ", route.number), Deposits, fmt.Sprint(n))}
					answers, err := route.Accept(f.Context(), one)
					for err != nil { // It is ambiguous.
						answers, err = route.Accept(f.Context(), one)
					}
					if answers[0].Err == nil {
						accepted[n].Add(1)
					}
				})
			}
		}
		calls.Wait()
		for n := range accepted {
			f.equal(accepted[n].Load(), int64(1))
		}
	})
}

func TestAReplicaKnowsTheTreasuryOfARouteThatItDoesNotServe(t *testing.T) {
	onBoth(t, func(f *fixture) {
		replicaOf(f.TB, f.location).route("cedar")
		network := protocol.Network{laterRoute("cypress"), laterRoute("dune")} // The first is cedar, renamed.
		f.equal(ok(f.Treasuries(f.Context(), network)), map[string]common.Address{"cypress": {'c'}})
	})
}
