package sending

import (
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestTwoOrdersThatAreSignedAtOnceGetTwoNumbers(t *testing.T) {
	goRoutes(t, func(r *routes) {
		sign := func() Authorization {
			return r.sign(NumberedBurn(bob, 20*dollar, transfer.WindowSeries, must.Get(r.NextInWindow(r.ctx, alice.Address()))))
		}
		for _, signed := range []Authorization{sign(), sign()} {
			must.Get(r.Submit(r.ctx, sponsor, signed))
		}
		must.NoError(t, r.base.Relay(protocol.Payouts))
		r.expectBalance(r.base, protocol.Ashgrove, bob, 40*dollar)
	})
}

func TestANumberThatPaidBeforeItsOrderWasNewIsNoRepeat(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := NumberedDeposit(bob, 20*dollar, "invoices", 7)
		first := must.Get(r.send(order))
		order.NewSince = time.Unix(int64(r.nodes[1].Tip().Time), 0).Add(time.Minute) // Its clock is a little ahead.
		if again := must.Get(r.send(order)); again.Tx != first.Tx {
			r.Errorf("a retry gave %+v", again)
		}
		order.NewSince = order.NewSince.Add(time.Hour)
		if _, err := r.send(order); !errors.Is(err, reading.ErrConflict) {
			r.Errorf("a new order with the old number gave %v", err)
		}
	})
}

func TestAnEmojiPaysOnceWithOrWithoutItsSelector(t *testing.T) {
	goRoutes(t, func(r *routes) {
		for _, texts := range [][2]string{{"rent \u2764", "rent \u2764\ufe0f"}, {"\u2600\ufe0f \U0001f389", "\u2600 \U0001f389"}} {
			must.Get(r.send(Deposit(bob, dollar, texts[0])))
			_, err := r.send(Deposit(bob, dollar, texts[1]))
			r.expectRefusal(err, "has already paid")
		}
	})
}
