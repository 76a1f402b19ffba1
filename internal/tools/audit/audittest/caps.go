package audittest

import (
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// StallLargeDeposits leaves a tenth of the daily cap, and two deposits in lane 2, which is due. Neither fits. Any others go before them.
func (w *World) StallLargeDeposits(user common.Address, ahead ...protocol.Amount) {
	limits := w.Status(protocol.Brindle).Allowance.Limits
	limits.Daily = uint64(1_000_000 * protocol.Unit)
	limits.Burst = limits.Daily
	w.Must(w.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(limits)))
	for range 36 {
		w.Send(protocol.Deposits, user, user, 25_000*protocol.Unit)
	}
	w.Relay()
	for _, amount := range append(ahead, 150_000*protocol.Unit, 150_000*protocol.Unit) {
		w.Send(protocol.Deposits, user, user, amount)
	}
}
