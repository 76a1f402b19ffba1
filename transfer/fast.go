package transfer

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Offer is what a fast deposit offers to whoever pays its recipient before the mint.
type Offer struct {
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
	FillNotRepaid FillOutcome = "not_repaid" // the deposit was refunded or voided
	FillUnbacked  FillOutcome = "unbacked"   // a reorg removed the deposit, which repays the filler if it is made again
)
