package sending

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// A reorg removes two delivered transfers, of 5 and of 6. The second is included again before the pause, so the repair voids it.
func TestAnOrderLikeALostTransferIsRefusedUnlessItIsNew(t *testing.T) {
	for _, direction := range protocol.Directions {
		to, stranger := common.Address{7}, common.Address{8}
		w := audittest.New(t, enginetest.Sender, stranger)
		source := w.Source(direction)
		fork := source.Tip().Number
		w.Send(direction, enginetest.Sender, to, 5*protocol.Unit)
		w.Send(direction, enginetest.Sender, to, 6*protocol.Unit)
		w.Relay()
		source.Reorg(int(source.Tip().Number-fork), false)
		w.Send(direction, enginetest.Sender, to, 6*protocol.Unit)
		w.Repair()
		w.Resume()

		c := inMemory(w)
		repaired := must.Get(c.LastRepair(t.Context(), direction))
		for name, tried := range map[string]struct {
			from      common.Address
			amount    protocol.Amount
			newSince  time.Time
			isSigned  bool
			isRefused bool
		}{
			"the lost one":                {from: enginetest.Sender, amount: 5, isRefused: true},
			"one from before the repair":  {from: enginetest.Sender, amount: 5, newSince: repaired, isRefused: true},
			"one from after it":           {from: enginetest.Sender, amount: 5, newSince: repaired.Add(time.Second)},
			"one that its sender signed":  {from: enginetest.Sender, amount: 5, isSigned: true},
			"one like what has come back": {from: enginetest.Sender, amount: 6},
			"another sender's":            {from: stranger, amount: 5, isRefused: direction == protocol.Payouts}, // A burn names no sender.
		} {
			order := Order{Direction: direction, To: to, Amount: tried.amount * protocol.Unit, Reference: "r", NewSince: tried.newSince}
			at := must.Get(c.Source(direction).Look(t.Context()))
			err := c.preflight(t.Context(), at, &payment{from: tried.from, orders: []Order{order}, isSigned: tried.isSigned})
			if (err != nil) != tried.isRefused || err != nil && (!errors.Is(err, reading.ErrRefused) || !errors.Is(err, following.ErrMayHaveArrived)) {
				t.Errorf("in %s, %s gives %v", direction, name, err)
			}
			quote := must.Get(c.QuoteOrder(t.Context(), tried.from, order))
			if !tried.isSigned && (quote.Fits == tried.isRefused || err != nil && !strings.Contains(err.Error(), ": "+quote.Refusal+" (as of ")) {
				t.Errorf("in %s, %s has the quote %+v", direction, name, quote)
			}
			if order.Reference = ""; !must.Get(c.QuoteOrder(t.Context(), tried.from, order)).Fits {
				t.Errorf("in %s, %s does not fit under a new reference", direction, name)
			}
		}
	}
}
