package sending

import (
	"fmt"
	"slices"

	"trestle.example/trestle/internal/engine/reading"
)

// Obstacle is the kind of thing that keeps an order from being paid.
type Obstacle string

// The obstacles.
const (
	RecipientRefused Obstacle = "recipient_refused"
	AmountOutOfRange Obstacle = "amount_out_of_range"
	InvalidReference Obstacle = "invalid_reference"
	OtherRoute       Obstacle = "other_route" // Its reference belongs to another route, or needs its route to be named.
	ReferenceUsed    Obstacle = "reference_used"
	Unreadable       Obstacle = "ledger_unreachable" // The nodes do not say whether its text is used.
	WindingDown      Obstacle = "winding_down"
	Retired          Obstacle = "route_retired"
	Unsupported      Obstacle = "unsupported"   // The route's contracts lack a feature that the order needs.
	CannotGoOn       Obstacle = "cannot_go_on"  // The route that an onward transfer names would not take it.
	OnwardPaused     Obstacle = "onward_paused" // That route is paused, or not open yet.
	RowPaid          Obstacle = "row_paid"
	MayHaveArrived   Obstacle = "may_have_arrived" // A transfer like it was delivered, and a deep reorg erased its reference.
	FundsShort       Obstacle = "insufficient_funds"
	CapsFull         Obstacle = "caps_full" // The deposit would wait so long that it would be refunded, or an issuer's token has no room for it.
)

// Verdict says why an order cannot be paid. It is zero if it can.
type Verdict struct {
	Obstacle Obstacle
	Err      error
	Use      *reading.Use // with ReferenceUsed or Unreadable. It has no State if the nodes cannot tell.
	Payer    RowPayer     // with RowPaid
}

// IsDoubtful reports whether the nodes do not show what has become of the order's reference.
func (v Verdict) IsDoubtful() bool { return v.Use != nil && v.Use.State == "" }

func usedVerdict(use reading.Use) Verdict {
	return Verdict{Obstacle: ReferenceUsed, Err: &reading.UsedError{Uses: []reading.Use{use}}, Use: &use}
}

func doubtfulVerdict(text reading.Claim, cause error) Verdict {
	if text.State == "" || text.State == reading.Unused {
		return Verdict{Obstacle: Unreadable, Err: fmt.Errorf("the nodes do not show whether %s is used: %w", text.Reference, cause), Use: &reading.Use{Reference: text.Reference}}
	}
	return Verdict{Obstacle: ReferenceUsed, Err: fmt.Errorf("%s is used, and the nodes do not show how: %w", text.Reference, cause), Use: &reading.Use{Reference: text.Reference}}
}

// ofWhole has the obstacles that no one order of a batch is to blame for.
var ofWhole = []Obstacle{WindingDown, Retired, FundsShort, CapsFull}

// refusalOf returns the first reason not to send some orders together.
func refusalOf(orders []Order, verdicts []Verdict) error {
	i := slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Err != nil })
	if i < 0 {
		return nil
	} else if slices.Contains(ofWhole, verdicts[i].Obstacle) {
		return verdicts[i].Err
	}
	return blame(orders, i, verdicts[i].Err)
}
