package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

func TestAKeyNamesOneRequest(t *testing.T) {
	onBoth(t, func(f *fixture) {
		first := deposit("a")
		first.Request.Metadata = map[string]string{"note": "caf\u00e9\x00", "x": ""}
		spelledOut, other := first, first
		spelledOut.Request.Speed, spelledOut.Request.Direction, spelledOut.Caller = payments.Standard, protocol.Deposits, "rotated"
		other.Request.Amount++

		together := f.accept(first, spelledOut, other)
		f.equal(together[0], Acceptance{Payment: f.get("a")})
		f.equal(f.get("a").Metadata, first.Request.Metadata)
		for _, answers := range [][]Acceptance{together[1:], f.accept(spelledOut, other)} {
			f.equal(answers[0], Acceptance{Payment: f.get("a"), IsRepeat: true})
			f.is(answers[1].Err, ErrConflict)
		}
		f.equal(f.queue(Deposits), []int64{1})
		f.equal(ok(f.Get(f.Context(), ok(ParseID(f.get("a").ID)))), f.get("a"))
		f.is(errOf(ParseID("pay_00")), ErrNotFound)
	})
}

func TestNothingRefusesARetry(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.accept(deposit("old"))
		full := errors.New("full")
		retry, fresh := deposit("old"), deposit("new")
		retry.Refusal, retry.Daily.Amount, fresh.Refusal = full, 1, full
		answers := f.accept(retry, fresh)
		f.equal(answers[0].IsRepeat, true)
		f.is(answers[1].Err, full)
		f.is(errOf(f.Get(f.Context(), IDOf("new"))), ErrNotFound)
	})
}

func TestAnOrderOrLedgerReferenceBelongsToOnePaymentAtATime(t *testing.T) {
	onBoth(t, func(f *fixture) {
		referenced := deposit("")
		referenced.Request.LedgerReference = "invoice 1"
		for _, s := range []Submission{order(""), referenced} {
			as := func(key string) Submission {
				if s.Key = key + s.Queue.String(); s.Request.Order != nil { // Its sender signs it anew.
					s.Request.Order = new(*s.Request.Order)
					s.Request.Order.ValidBefore++
				}
				return s
			}
			f.is(f.accept(as("a"), as("b"))[1].Err, ErrReferenceInUse)
			f.is(f.accept(as("b2"))[0].Err, ErrReferenceInUse)

			ok(f.Cancel(f.Context(), IDOf(as("a").Key)))
			f.is(f.accept(as("b3"))[0].Err, nil)
			f.judge(Verdict{Seq: f.queue(s.Queue)[0]})
			f.is(f.accept(as("c"))[0].Err, nil)

			b := f.seal(s.Queue, 1)
			f.record(b, payments.Succeeded, b.Members)
			f.is(f.accept(as("d"))[0].Err, ErrReferenceInUse)
		}
	})
}

func TestReplicasThatRaceAcceptEachKeyOnceAndShareLimits(t *testing.T) {
	onBoth(t, func(f *fixture) {
		var accepted atomic.Int64
		var calls sync.WaitGroup
		replicas := []*fixture{f, replicaOf(f.TB, f.location)}
		for n := range 200 {
			for _, s := range []Submission{deposit(fmt.Sprint("d", n)), order(fmt.Sprint("o", n))} {
				s.Daily = Spending{Amount: 1_500 * protocol.Unit, Gas: 1_200_000}
				for _, replica := range replicas {
					calls.Go(func() {
						// An error is ambiguous, and what it stored is counted from the queues.
						answers, err := replica.Accept(f.Context(), []Submission{s})
						for err != nil {
							answers, err = replica.Accept(f.Context(), []Submission{s})
						}
						if answers[0].Err == nil && !answers[0].IsRepeat {
							accepted.Add(1)
						}
					})
				}
			}
		}
		calls.Wait()
		f.equal([]any{len(f.queue(Deposits)), len(f.queue(SponsoredBurns)), accepted.Load() <= 270}, []any{150, 120, true})

		over, elsewhere := deposit("over"), deposit("elsewhere")
		over.Daily.Amount, elsewhere.Daily.Amount, elsewhere.Caller = 1_500*protocol.Unit, 1_500*protocol.Unit, "other"
		answers := f.accept(over, elsewhere)
		f.is(answers[0].Err, ErrLimit)
		f.is(answers[1].Err, nil)
		ok(f.db.Writer.Exec("UPDATE gateway_spending SET day = day - 1"))
		over.Key = "the next day"
		f.is(f.accept(over)[0].Err, nil)
	})
}

func TestADatabaseOfAnotherTreasuryIsRefused(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.is(errOf(Open(f.Context(), f.location, protocol.Deployment{}, common.Address{1})), ErrForeign)
	})
}

func TestADatabaseOfALaterReleaseIsNeitherOpenedNorWritten(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.is(f.write(f.Context(), func(t *session) error {
			t.state.Schema++
			return nil
		}), nil)
		f.is(f.tryDeposit("1")(), ErrForeign)
		f.is(errOf(Open(f.Context(), f.location, protocol.Deployment{}, testTreasury)), ErrForeign)
	})
}
