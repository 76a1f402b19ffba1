package audittest

import (
	"github.com/ethereum/go-ethereum/common"
	"slices"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// StallLargeDeposits leaves a tenth of the daily cap, and two deposits in lane 2, which is due. Neither fits. Any others go before them.
func (w *World) StallLargeDeposits(user common.Address, ahead ...protocol.Amount) {
	w.spendNineTenths(user, 1_000_000*protocol.Unit)
	for _, amount := range append(ahead, 150_000*protocol.Unit, 150_000*protocol.Unit) {
		w.Send(protocol.Deposits, user, user, amount)
	}
}

// StallTheTenthLargeDeposit leaves a daily room of 400,000. Nine deposits that wait would take 234,000 of it, and the tenth cannot move.
func (w *World) StallTheTenthLargeDeposit(user common.Address) {
	w.spendNineTenths(user, 4_000_000*protocol.Unit)
	for _, dollars := range append(slices.Repeat([]protocol.Amount{26_000}, 9), 250_000) {
		w.Send(protocol.Deposits, user, user, dollars*protocol.Unit)
	}
}

// StallBeforeAVoidDeposit leaves a daily room of 170,000. A deposit of 200,000 cannot move, and a repair has voided one of 30,000 behind it.
func (w *World) StallBeforeAVoidDeposit(user common.Address) {
	w.spendNineTenths(user, 2_000_000*protocol.Unit)
	w.Send(protocol.Deposits, user, user, 200_000*protocol.Unit)
	w.Send(protocol.Deposits, user, user, 30_000*protocol.Unit)
	w.Must(w.Deliver(protocol.Deposits, w.Waiting(protocol.Deposits)[1]))
	w.Repair()
	w.Resume()
}

func (w *World) spendNineTenths(user common.Address, dailyCap protocol.Amount) {
	const each = 25_000 * protocol.Unit
	limits := w.Status(protocol.Brindle).Allowance.Limits
	limits.Daily, limits.Burst = uint64(dailyCap), uint64(dailyCap)
	w.Must(w.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(limits)))
	for range dailyCap / 10 * 9 / each {
		w.Send(protocol.Deposits, user, user, each)
	}
	w.Relay()
}
