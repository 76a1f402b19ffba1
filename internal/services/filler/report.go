package filler

import (
	"cmp"
	"maps"
	"math/big"

	"trestle.example/trestle/protocol"
)

// Totals count what settled blocks have shown since the process started.
type Totals struct {
	Lots uint64
	Paid protocol.Amount
	// Fees are those of the deposits that the Minter has taken. One that it refunds is lost with its fee.
	Fees     protocol.Amount
	GasCoins float64
}

func (t *Totals) add(more Totals) {
	t.Lots, t.Paid, t.Fees = t.Lots+more.Lots, t.Paid+more.Paid, t.Fees+more.Fees
}

// Report is how a filler stands after a step.
type Report struct {
	// Stop says why it fills nothing on the route, or in one lane, or is nil.
	Stop error
	// Lost is the part of AtRisk whose deposits were refunded, were replaced by forged ones, or are not in the Vault's outbox. One that comes back is no longer lost.
	AtRisk, Lost protocol.Amount
	Tokens       protocol.Amount
	Coins        float64
	Totals
	// Passed counts the lots that were minted without a fill, by the filler's last reason.
	Passed map[string]uint64
}

// Report returns a copy of the figures.
func (f *Filler) Report() Report {
	r := Report{Stop: cmp.Or(f.account.sender.OutOfCoin(), f.stop, f.laneStop), AtRisk: f.exposure().total, Lost: f.lost, Tokens: f.dest.tokens, Totals: f.totals, Passed: maps.Clone(f.passed)}
	r.Lost = min(r.Lost, r.AtRisk) // It may be from before the last repayments.
	if f.coin != nil {
		r.Coins = inCoins(f.coin)
	}
	return r
}

// reckonLoss finds the fills whose deposits no longer wait in a lane. It leaves the last figure while it cannot tell.
func (f *Filler) reckonLoss() {
	if !f.book.isWhole() || len(f.lanes()) == 0 {
		return
	}
	lost := f.book.exposure().total
	for _, q := range f.lanes() {
		if q.err != nil {
			return
		}
		for _, l := range q.lots {
			if fill := f.book.fills[l.ID]; fill != nil {
				lost -= fill.owed
			}
		}
	}
	if lost != f.lost {
		f.Log.Warn("the sum of its fills whose deposits were dropped, refunded or forged has changed", "dollars", lost, "before", f.lost)
	}
	f.lost = lost
}

func inCoins(wei *big.Int) float64 {
	value, _ := wei.Float64()
	return value / 1e18
}
