package transfer

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Offer is what a fast deposit offers to whoever pays its recipient before the mint.
type Offer struct {
	Lot    common.Hash     `json:"lot" doc:"The ID of the payments that one filler makes together. With place it names the deposit, and no reorg changes the two."`
	Place  uint64          `json:"place" doc:"The deposit's index in its lot."`
	Lane   int             `json:"lane"`
	FeeBps uint16          `json:"fee_bps" doc:"The filler's fee, in hundredths of a percent."`
	Fee    protocol.Amount `json:"fee" doc:"That part of the amount, rounded down. If nobody fills, the recipient pays no fee."`
	FillBy time.Time       `json:"fill_by" doc:"The last time at which a fill is taken."`
}

// Fill is a filler's payment to the recipient of a fast deposit. Only a reorg of the recipient's own ledger can undo it.
type Fill struct {
	Filler   common.Address  `json:"filler"`
	Fee      protocol.Amount `json:"fee"`
	Received protocol.Amount `json:"received"` // the deposit's amount less Fee
	// Tx is on Brindle, and Final means that it has the confirmations which the deposit's lane requires there.
	Tx      Tx          `json:"tx"`
	Final   bool        `json:"final"`
	Outcome FillOutcome `json:"outcome"`
}

// FillOutcome is what has become of a filler's money. The recipient keeps its payment in every case.
type FillOutcome string

// The outcomes.
const (
	FillWaiting   FillOutcome = "waiting"    // the deposit is on its way to the filler
	FillRepaid    FillOutcome = "repaid"     // the deposit was minted to the filler
	FillNotRepaid FillOutcome = "not_repaid" // the deposit goes back to its sender. The recipient has been paid, so do not pay again
	FillVoided    FillOutcome = "voided"     // a repair voided the deposit, and a delivery that it rewound may have repaid the filler
	FillUnbacked  FillOutcome = "unbacked"   // a reorg removed the deposit. Made again with the same `offer.lot`, it repays the filler and does not pay the recipient twice
)

// Filling is the fact that a filler has paid a fast deposit's recipient.
type Filling struct {
	Filler common.Address
	Tx     Tx
}

func offerOf(f *Facts) *Offer {
	lot, _ := f.Entry.Lot()
	return &Offer{lot.ID, f.ID.Number - lot.First, f.ID.Lane, f.Offer.FeeBps, f.Offer.Fee(f.Entry.Amount), clock(f.Offer.FillBy)}
}

// SetFill adds a fill to a fast deposit whose stage is decided.
func (t *Transfer) SetFill(filling Filling) {
	t.Fill = &Fill{filling.Filler, t.Offer.Fee, t.Amount - t.Offer.Fee, filling.Tx, filling.Tx.Confirmations.Reached(), FillWaiting}
	switch {
	case t.Stage == Repaid:
		t.Fill.Outcome = FillRepaid
	case t.Stage == Reorged || t.Stage == Failed:
		t.Fill.Outcome = FillUnbacked
	case t.Refund != nil || t.Stage == Minted:
		t.Fill.Outcome = FillNotRepaid
	case t.Stage == Voided:
		t.Fill.Outcome = FillVoided
	}
}
