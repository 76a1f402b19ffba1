package coordinator

import (
	"errors"
	"math"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var errStuck = errors.New("no delivery moves the lane")

// deliverWhatFits offers each waiting entry to the inbox by itself, as a perfect coordinator would, and fails if any is left.
func deliverWhatFits(w *audittest.World, direction protocol.Direction) (err error) {
	var isStopped [protocol.Lanes]bool
	for _, entry := range w.Waiting(direction) {
		lane := protocol.DefaultLaneLimits.LaneOf(entry.Amount)
		if w.Source(direction.Reverse()).Pass(12); isStopped[lane] || w.Deliver(direction, entry) != nil {
			isStopped[lane], err = true, errStuck
		}
	}
	return err
}

func depositForEver(w *audittest.World, from common.Address, dollars protocol.Amount) {
	call := bridge.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: from, Amount: big.NewInt(int64(dollars * protocol.Unit)), Lifetime: math.MaxUint32})
	_ = w.Ashgrove.Mine(evmtest.Tx{From: from, To: w.InService(protocol.Ashgrove), Data: call}) // A refusal would be a fix.
}

// busyDays sets both daily caps to 1,000,000, and returns a function that plays a day with 680,000 of smaller transfers each way.
func busyDays(w *audittest.World, user common.Address) (day func() [2]error) {
	for _, direction := range protocol.Directions {
		caps := w.Status(direction.Destination()).Allowance.Limits
		caps.Daily, caps.Burst = uint64(1_000_000*protocol.Unit), uint64(500_000*protocol.Unit)
		w.Must(w.Govern(direction, bridge.Inbox.PackLowerCaps(caps)))
	}
	return func() (stuck [2]error) {
		for range 4 {
			w.Ashgrove.Wait(6 * 3600)
			for _, direction := range protocol.Directions {
				for range 10 {
					w.Send(direction, user, user, 17_000*protocol.Unit)
				}
				stuck[direction.Destination()] = deliverWhatFits(w, direction)
			}
		}
		return stuck
	}
}

func TestALongLifetimeHoldsUpNoRefundOnceAnIssuerStopsMints(t *testing.T) {
	t.Parallel()
	w := audittest.NewFiat(t, fiatPayer)
	w.AsIssuer("removeMinter", w.Deployment.Brindle.Custodian)
	depositForEver(w.World, fiatPayer, 1)
	w.Send(protocol.Deposits, fiatPayer, payee(0), 500*protocol.Unit)
	w.Brindle.Wait(365 * 24 * 3600)
	knownbug.Expect(t, "attest-4", errStuck.Error(), deliverWhatFits(w.World, protocol.Deposits))
}

func TestADepositThatWaitsForTheCapHoldsUpNoExpiredOne(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, fiatPayer)
	day := busyDays(w, fiatPayer)
	day()
	depositForEver(w, fiatPayer, 250_000)
	w.Send(protocol.Deposits, fiatPayer, payee(0), 30_000*protocol.Unit)
	day()
	knownbug.Expect(t, "attest-1", errStuck.Error(), day()[protocol.Brindle])
}

func TestALargeRefundFreezesNoBurn(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, fiatPayer)
	day := busyDays(w, fiatPayer)
	day()
	w.Send(protocol.Deposits, fiatPayer, fiatPayer, 250_000*protocol.Unit)
	day()
	w.Send(protocol.Payouts, fiatPayer, payee(0), 30_000*protocol.Unit)
	day()
	knownbug.Expect(t, "attest-2", errStuck.Error(), day()[protocol.Ashgrove])
}
