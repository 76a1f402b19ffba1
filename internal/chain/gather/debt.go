package gather

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Settlement is what one payment, strike or restoration did to a parked payout.
type Settlement struct {
	Kind   bridge.DebtKind
	Amount protocol.Amount
	// Tx counts toward the confirmations of the payout's lane, and Deep is the same toward the last lane's.
	Tx, Deep transfer.Tx
	Ratio    bridge.Ratio // at which a payment was made
}

// AddDebt adds up the settlements of a parked payout, whose facts have their Delivery.
func AddDebt(f *transfer.Facts, settlements []Settlement) {
	d := f.Delivery
	var sent protocol.Amount
	for _, one := range settlements {
		d.IsFateRecent = !one.Tx.Confirmations.Reached()
		switch one.Kind {
		case bridge.DebtPaid:
			if d.Fate.Paid += one.Amount; d.Fate.Paid == f.Entry.Amount {
				d.DebtPayment = new(one.Tx)
			}
			if sent += ShareOf(one.Ratio, one.Amount); one.Ratio.IsShared() {
				d.PaidOut = new(sent)
			}
		case bridge.DebtStruck:
			d.Fate.Struck, f.Repair = d.Fate.Struck+one.Amount, one.Deep
		default:
			d.Fate.Struck -= one.Amount
		}
	}
	d.Fate.Owed = f.Entry.Amount - d.Fate.Paid - d.Fate.Struck
}

// ShareOf returns what the Escrow sends for a claim.
func ShareOf(ratio bridge.Ratio, claim protocol.Amount) protocol.Amount {
	if !ratio.IsShared() {
		return claim
	}
	return protocol.Amount(ratio.Of(new(big.Int).SetUint64(uint64(claim))).Uint64())
}

// Payee is who gets a payout, or is owed it, if the Escrow pays it straight to an account.
func Payee(e protocol.Entry) common.Address {
	if e.Kind == protocol.OnwardBurn {
		return e.RefundTo()
	}
	return e.Recipient
}
