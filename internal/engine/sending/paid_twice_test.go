package sending

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

// overpaid delivers the deposits of two routes, and returns an error if a recipient then has more than some amount on both together.
func (r *routes) overpaid(recipient common.Address, due protocol.Amount) error {
	var held protocol.Amount
	for _, route := range []*evmtest.Route{r.base, r.cedar} {
		if err := route.Relay(protocol.Deposits); err != nil && !strings.Contains(err.Error(), "NothingDelivered") {
			r.Fatal(err)
		}
		held += must.Get(route.Balance(protocol.Brindle, recipient))
	}
	if held > due {
		return fmt.Errorf("it is paid twice: the recipient has %s of %s", held, due)
	}
	return nil
}

// In these two tests, the fill of a deposit that no block has is what a reorg leaves of a filled deposit.

func TestADroppedDepositThatWasFilledIsNotPaidAgainInAnotherLot(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := fast(Deposit(bob, 100*dollar, "rent"))
		r.fill(order)
		_, _ = must.Get(r.On("cedar")).Send(r.ctx, alice, order)
		must.NoError(t, r.overpaid(bob, order.Amount))
		_, _ = r.SendBatch(r.ctx, alice, []Order{order, fast(Deposit(collector, 100*dollar, "wage"))})
		knownbug.Expect(r.T, "refill-speed-3", "paid twice", r.overpaid(bob, order.Amount))
	})
}

func TestAReferenceThatAFillerHasPaidIsNotCalledCancelled(t *testing.T) {
	goRoutes(t, func(r *routes) {
		r.fill(fast(Deposit(bob, 100*dollar, "rent")))
		var found error
		uses, err := r.Cancel(r.ctx, alice, protocol.Deposits, reading.Text("rent"))
		if held := must.Get(r.base.Balance(protocol.Brindle, bob)); err == nil && uses.Uses[0].State == reading.Cancelled && held > 0 {
			found = fmt.Errorf("it is called cancelled, and its recipient has %s", held)
		}
		knownbug.Expect(r.T, "refill-speed-4", "called cancelled", found)
	})
}
