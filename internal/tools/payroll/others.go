package payroll

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/transfer"
)

// A row is sent once across all payers. A run follows the payment of whoever has sent it.

// addOthers gives rows the outcomes of other accounts' payments of them. The contracts name such an account, or the search has found it.
// SECURITY: neither the payer's own cancellation nor anybody's refund may hide a payment.
func (r *Run) addOthers(ctx context.Context, rows []*Row, outcomes []Outcome) error {
	places, recorded := map[Payer][]int{}, make([]Payer, len(rows))
	for i, outcome := range outcomes {
		if outcome.Tx != (common.Hash{}) && outcome.Result != Refunded {
			continue
		}
		if recorded[i] = outcome.other; outcome.other != (Payer{}) && !slices.Contains(rows[i].others, outcome.other) {
			places[outcome.other] = append(places[outcome.other], i)
		}
		for _, other := range rows[i].others {
			places[other] = append(places[other], i)
		}
	}
	for _, other := range slices.SortedFunc(maps.Keys(places), Payer.compare) {
		taken := make([]*Row, len(places[other]))
		for n, i := range places[other] {
			taken[n] = rows[i]
		}
		theirs, _, err := r.outcomesFor(ctx, other, taken)
		if err != nil {
			return err
		}
		for n, i := range places[other] {
			if weightOf(theirs[n]) > weightOf(outcomes[i]) {
				outcomes[i] = asOthers(r.Payer, other, theirs[n])
				outcomes[i].isUnguarded = other != recorded[i]
			}
		}
	}
	return nil
}

// weightOf says which of several accounts' outcomes is a row's.
func weightOf(o Outcome) int {
	switch {
	case o.Tx == common.Hash{} || o.Result == Conflict && o.isReturned:
		return 0
	case o.Result == Refunded:
		return 1
	case o.Result == Conflict:
		return 2
	}
	return 3
}

// asOthers words another account's outcome for the run's own payer.
// SECURITY: it is never Paid. Two companies can owe one person the same amount under the same reference.
func asOthers(own, other Payer, theirs Outcome) Outcome {
	outcome := Outcome{
		Result: theirs.Result, Payer: own, Tx: theirs.Tx, Transfer: theirs.Transfer, PaidOut: theirs.PaidOut,
		Detail: fmt.Sprintf("another account has sent it, %s: %s", other, theirs.Detail), isFinal: theirs.isFinal, isOthers: true,
	}
	if theirs.Result == Paid {
		outcome.Result = PaidByOther
		outcome.Detail = fmt.Sprintf("another account has made this very payment, %s; do not pay it again", other)
	}
	return outcome
}

// retryOf returns the reference under which a refunded row is paid again.
// SECURITY: it is the same for every payer, so the retry is one row too.
func retryOf(reference string) string {
	const suffix = " retry"
	if len(reference)+len(suffix) > maxReferenceBytes {
		sum := fmt.Sprintf(" %.8x", sha256.Sum256([]byte(reference)))
		reference = transfer.CleanReference(strings.ToValidUTF8(reference[:maxReferenceBytes-len(sum)-len(suffix)], "")) + sum
	}
	return reference + suffix
}
