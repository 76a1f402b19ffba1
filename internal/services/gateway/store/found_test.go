package store

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

func TestAFoundPaymentOutlastsTheRetentionWhileItsRequestWaits(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 1)
		made := ok(f.term.Queued(f.Context(), Deposits, 1))[0]
		f.judge(Verdict{Seq: made.Seq, Reason: payments.Reason{Code: "screening_denied"}})
		isFound := func() bool {
			return ok(f.Findings(f.Context(), []payments.Payment{{IdempotencyKey: "1"}}))[IDOf("1")] == Made
		}

		read := Recovery{Cut: reads.ChainEnd{Hash: reads.LinkHash{1}, Block: 9}}
		f.is(f.MarkStale(f.Context(), "it was restored"), nil)
		f.is(f.SaveRecovery(f.Context(), protocol.Ashgrove, Recovery{}, read, []Found{{made.likeness(), common.Hash{1}, 5}}, nil), nil)
		f.is(f.CancelRecovered(f.Context(), made.ID), ErrChanged)
		f.is(f.SaveRecovery(f.Context(), protocol.Brindle, Recovery{}, read, nil, nil), nil)
		f.is(f.Review(f.Context(), made.ID, payment.FoundPaid{}), nil)
		f.is(f.CancelRecovered(f.Context(), made.ID), ErrNotCancellable)
		f.is(f.EndRecovery(f.Context(), [...]Recovery{read, read}), nil)

		f.is(f.Prune(f.Context(), 0), nil)
		f.equal(isFound(), true)
		f.lead(time.Minute).judge(Verdict{Seq: made.Seq, Until: time.Now().Add(time.Hour)})
		f.is(f.Prune(f.Context(), 0), nil)
		f.equal(isFound(), true)
	})
}

func TestATagWithoutATailPaysForNothingAfterTheRetention(t *testing.T) {
	onBoth(t, func(f *fixture) {
		found := mapped([]string{"soon", "late"}, func(key string) Found {
			p := deposit(key).Payment
			p.ID = IDOf(key)
			return Found{p.likeness().tagOnly(), common.Hash{key[0]}, 5}
		})
		read := Recovery{Cut: reads.ChainEnd{Hash: reads.LinkHash{1}, Block: 9}}
		f.is(f.MarkStale(f.Context(), "it was restored"), nil)
		f.is(f.SaveRecovery(f.Context(), protocol.Ashgrove, Recovery{}, read, found, nil), nil)
		f.is(f.EndRecovery(f.Context(), [...]Recovery{read, {}}), nil)

		other := deposit("soon")
		other.Request.Amount++
		f.is(f.accept(other)[0].Err, ErrConflict)
		f.equal(f.accept(deposit("soon"))[0].Payment.ID, IDOf("soon").String())
		f.is(f.Prune(f.Context(), 0), nil)
		f.is(f.accept(deposit("late"))[0].Err, ErrConflict)
		term := f.lead(time.Minute).term
		adopted, _, err := term.Adopt(f.Context(), ok(term.Queued(f.Context(), Deposits, 5)))
		f.is(err, nil)
		f.equal(adopted[0].Members[0].Ref, found[0].Ref)
	})
}

func TestADeferredPaymentThatWasFoundMadeIsNoLongerDue(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 2)
		f.judge(Verdict{Seq: 1, Until: time.Unix(1, 0)}, Verdict{Seq: 2, Until: time.Unix(2, 0)})
		due := func() []Payment { return ok(f.term.Due(f.Context(), Deposits, 1)) }
		made := Found{Likeness: due()[0].likeness(), Block: 5}
		f.is(f.write(f.Context(), func(t *session) error {
			t.state.FoundAt = t.now
			t.addFound("gateway_found", []Found{made})
			return nil
		}), nil)
		_, _, err := f.term.Adopt(f.Context(), due())
		f.is(err, nil)
		f.equal(seqsOf(due()), []int64{2})
	})
}
