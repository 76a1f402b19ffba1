package payroll

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Where the contracts record rows, a row is sent once across all payers. A run follows the payment of whoever has sent it.

// addOthers gives the rows that the ledger records for another account the outcomes of that account's payments.
func (r *Run) addOthers(ctx context.Context, rows []*Row, outcomes []Outcome) error {
	places := map[Payer][]int{}
	for i, outcome := range outcomes {
		if outcome.other != (Payer{}) {
			places[outcome.other] = append(places[outcome.other], i)
		}
	}
	for other, indexes := range places {
		taken := make([]*Row, len(indexes))
		for n, i := range indexes {
			taken[n] = rows[i]
		}
		theirs, _, err := r.outcomesFor(ctx, other, taken)
		if err != nil {
			return err
		}
		for n, i := range indexes {
			if theirs[n].Tx != (common.Hash{}) { // Otherwise a reorg came between the two looks, and the next will tell.
				outcomes[i] = asOthers(r.Payer, other, theirs[n])
			}
		}
	}
	return nil
}

// asOthers words another account's outcome for the run's own payer.
// SECURITY: it is never Paid. Two companies can owe one person the same amount under the same reference.
func asOthers(own, other Payer, theirs Outcome) Outcome {
	outcome := Outcome{
		Result: theirs.Result, Payer: own, Tx: theirs.Tx, Transfer: theirs.Transfer, PaidOut: theirs.PaidOut,
		Detail: fmt.Sprintf("another account has sent it, %s: %s", other, theirs.Detail), isFinal: theirs.isFinal,
	}
	if theirs.Result == Paid {
		outcome.Result = PaidByOther
		outcome.Detail = fmt.Sprintf("another account has made this very payment, %s; if that was not on your behalf, give the row a new reference", other)
	}
	return outcome
}
