package coordinator

import (
	"fmt"
	"math"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func depositForEver(w *audittest.World, from common.Address, dollars protocol.Amount) {
	call := bridge.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: from, Amount: big.NewInt(int64(dollars * protocol.Unit)), Lifetime: math.MaxUint32})
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: from, To: w.InService(protocol.Ashgrove), Data: call}))
}

// busyDays sets both daily caps to 1,000,000, and returns a function that plays a day with 680,000 of smaller transfers each way.
func busyDays(t *testing.T, w *audittest.World) (day func()) {
	relayers := []*realInbox{underDailyCap(t, w, protocol.Deposits, 1_000_000), underDailyCap(t, w, protocol.Payouts, 1_000_000)}
	return func() {
		for range 4 {
			w.Ashgrove.Wait(6 * 3600)
			for _, relayer := range relayers {
				for range 10 {
					w.Send(relayer.route.Direction, fiatPayer, fiatPayer, 17_000*protocol.Unit)
				}
				relayer.deliverExactly(w)
			}
		}
	}
}

func requireLargeOnesConsumed(t *testing.T, w *audittest.World, direction protocol.Direction) {
	if got := w.Status(direction.Destination()).Cursors[2].Count; got != 2 {
		t.Errorf("lane 2 has consumed %d of its 2 entries", got)
	}
}

func TestALongLifetimeHoldsUpNoRefundOnceAnIssuerStopsMints(t *testing.T) {
	t.Parallel()
	w := audittest.NewFiat(t, fiatPayer)
	w.AsIssuer("removeMinter", w.Deployment.Brindle.Custodian)
	depositForEver(w.World, fiatPayer, 1)
	w.Send(protocol.Deposits, fiatPayer, payee(0), 500*protocol.Unit)
	w.Brindle.Wait(26 * 3600)
	w.Must(w.Deliver(protocol.Deposits, w.Waiting(protocol.Deposits)...))
}

// Each comes within the Minter's horizon before the one ahead expires. With a short gap, none holds the lane for ten minutes.
func TestDepositsFromBeforeAMoveCannotHoldALaneInTurn(t *testing.T) {
	for _, gap := range []uint32{24 * 3600, 9 * 60} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) { holdInTurn(t, gap) })
	}
}

func holdInTurn(t *testing.T, gap uint32) {
	t.Parallel()
	const count = 300
	fiat := audittest.NewPreviousFiat(t, fiatPayer)
	for i := range uint32(count) {
		order := bindings.IVaultDeposit{Recipient: payee(0), Amount: big.NewInt(int64(protocol.Unit)), Lifetime: 3600 + i*gap}
		fiat.Must(fiat.Ashgrove.Mine(evmtest.Tx{From: fiatPayer, To: fiat.InService(protocol.Ashgrove), Data: bridge.Endpoint.PackDeposit(order)}))
	}
	fiat.AsIssuer("removeMinter", fiat.Deployment.Brindle.Custodian)
	fiat.Move(protocol.Brindle, protocol.Ashgrove)

	f := newFeeds(fiat.Deployment.Leg(protocol.Deposits), uint64(fiat.Status(protocol.Brindle).CheckpointSize))
	w := fiatInbox{newRealInbox(t, f, fiat.Brindle, fiat.Ashgrove, fiat.Brindle, DefaultConfig().Brindle.LedgerConfig), fiat}
	w.observe(t, fiat.Ashgrove)
	for _, seconds := range []uint64{3600, 540, 540, 540, 540, 31 * 3600} {
		w.node.Wait(seconds)
		for w.node.Pass(12); w.deliverWhileStopped(); w.node.Pass(12) {
		}
	}
	if refunds := len(fiat.Waiting(protocol.Payouts)); refunds != count {
		t.Errorf("%d deposits were refunded", refunds)
	}
}

// deliverWhileStopped is deliver for a relayer that may blame the token.
func (w fiatInbox) deliverWhileStopped() bool {
	return w.deliverDespite(func(err error) bool { return strings.Contains(err.Error(), "the token lets the bridge mint only") })
}

func TestRefusingItsRecipientRefundsADepositThatHoldsALane(t *testing.T) {
	t.Parallel()
	w := audittest.NewFiat(t, fiatPayer)
	w.AsIssuer("removeMinter", w.Deployment.Brindle.Custodian)
	depositForEver(w.World, fiatPayer, 1)
	waiting := w.Waiting(protocol.Deposits)
	if w.Deliver(protocol.Deposits, waiting...) == nil {
		t.Fatal("the deposit does not hold its lane")
	}
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(waiting[0].Recipient, true)))
	w.Must(w.Deliver(protocol.Deposits, waiting...))
	if refunds := w.Waiting(protocol.Payouts); len(refunds) != 1 {
		t.Errorf("the refunds are %v", refunds)
	}
}

func TestADepositThatWaitsForTheCapHoldsUpNoExpiredOne(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, fiatPayer)
	day := busyDays(t, w)
	day()
	depositForEver(w, fiatPayer, 250_000)
	w.Send(protocol.Deposits, fiatPayer, payee(0), 30_000*protocol.Unit)
	day()
	day()
	requireLargeOnesConsumed(t, w, protocol.Deposits)
}

func TestALargeRefundFreezesNoBurn(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, fiatPayer)
	day := busyDays(t, w)
	day()
	w.Send(protocol.Deposits, fiatPayer, fiatPayer, 250_000*protocol.Unit) // It expires before the next delivery.
	day()
	w.Send(protocol.Payouts, fiatPayer, payee(0), 30_000*protocol.Unit)
	if day(); w.Status(protocol.Ashgrove).Cursors[2].Count == 0 {
		t.Error("the refund is first in a lane that is due, and has waited for over 26 hours")
	}
	day()
	requireLargeOnesConsumed(t, w, protocol.Payouts)
}
