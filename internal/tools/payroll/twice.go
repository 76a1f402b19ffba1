package payroll

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The ledger would pay a row twice under another payer or under another reference. These checks stand in the way of both.

// checkPayers refuses a run unless it looks up the references of every known payer.
func (r *Run) checkPayers(h *history) error {
	for _, payer := range slices.SortedFunc(maps.Keys(h.payers), func(a, b Payer) int { return strings.Compare(a.String(), b.String()) }) {
		if payer != r.Payer && !slices.Contains(r.earlier, payer) {
			return refuse("%s shows another payer for this file: %s, and not %s. References are per payer, so rows would be paid twice.\n"+
				"Finish it as that payer, or add --earlier-payer %s", h.payers[payer], payer, r.Payer, payer.Address)
		}
	}
	return nil
}

// doubts finds the unpaid rows that have been paid in another way, or still may be.
func (r *Run) doubts(ctx context.Context, h *history, unpaid []*Row) (Problems, error) {
	problems := r.renamed(h, unpaid)
	if r.EarlierPayerStopped {
		return problems, nil
	}
	for _, payer := range r.earlier {
		isKnown := func(p Payer) bool { return p.Address == payer.Address && h.payers[p] != "" }
		if !isKnown(payer) && slices.ContainsFunc(r.earlier, isKnown) { // The account paid in the other direction.
			continue
		}
		more, err := r.stillOpenTo(ctx, payer, h.taken[payer], unpaid)
		if err != nil {
			return nil, err
		}
		problems = append(problems, more...)
	}
	return problems, nil
}

// renamed finds the unpaid rows that may be earlier rows under new references.
func (r *Run) renamed(h *history, unpaid []*Row) (problems Problems) {
	if len(h.spellings) == 0 {
		return nil
	}
	for _, row := range unpaid {
		if h.taken[r.Payer][row] { // A run has already been allowed to pay it.
			continue
		}
		if old, is := h.spellings[spelling{row.Recipient, likeness(row.Reference)}]; is {
			problems = append(problems, Problem{row.Number, fmt.Sprintf(
				"the reference %q was %q in %s, so it could be paid twice; restore it, or give a new payment a clearly new one", row.Reference, old.reference, old.path)})
		} else if old, is := h.payments[payment{row.Recipient, row.Amount}]; is && !r.NewPayments {
			problems = append(problems, Problem{row.Number, fmt.Sprintf(
				"%s has its recipient and amount under the reference %q; restore that, or add --new-payments if this is another payment", old.path, old.reference)})
		}
	}
	return problems
}

// stillOpenTo finds the unpaid rows that an earlier payer may have in a mempool or a gateway's queue, where they never expire.
// Those are the rows that it has taken, or all if there is no record of that, unless it has cancelled them for good.
func (r *Run) stillOpenTo(ctx context.Context, payer Payer, taken map[*Row]bool, unpaid []*Row) (problems Problems, _ error) {
	for part := range slices.Chunk(those(unpaid, func(row *Row) bool { return taken == nil || taken[row] }), rowsPerReview) {
		outcomes, _, err := r.outcomesFor(ctx, payer, part)
		if err != nil {
			return nil, err
		}
		for i, row := range part {
			if !outcomes[i].isFinal {
				problems = append(problems, Problem{row.Number, fmt.Sprintf(
					"%s may still pay it; have that account pay or cancel it, or add --earlier-payer-stopped if it has nothing in a mempool or a queue", payer)})
			}
		}
	}
	return problems, nil
}
