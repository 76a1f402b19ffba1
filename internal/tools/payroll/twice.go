package payroll

import (
	"context"
	"fmt"
	"slices"
)

// doubts finds the unpaid rows that have been paid in another way, or still may be.
func (r *Run) doubts(ctx context.Context, h *history, unpaid []*Row) (Problems, error) {
	r.notePayments(h)
	if err := r.checkPayers(h); err != nil {
		return nil, err
	}
	lost, err := r.likeLost(ctx, unpaid)
	if err != nil {
		return nil, err
	}
	open, err := r.stillOpen(ctx, h, unpaid)
	return slices.Concat(lost, r.renamed(h, unpaid), open), err
}

// renamed finds the unpaid rows that may be earlier rows under new references, which the ledger would pay again.
func (r *Run) renamed(h *history, unpaid []*Row) (problems Problems) {
	if len(h.spellings)+len(h.payments) == 0 {
		return nil
	}
	own := h.of(r.Payer)
	for _, row := range unpaid {
		if own.rows[row].isResumed { // The last run was allowed to pay it.
			continue
		}
		var doubt string
		if old := h.spellings.find(row); old != nil {
			doubt = fmt.Sprintf("the reference %q was %q in %s, so it could be paid twice; restore it, or give a new payment a clearly new one", row.Reference, old.reference, old.path)
		} else if r.NewPayments {
			continue
		} else if old := h.payments[payment{row.Recipient, row.Amount}]; old != nil {
			doubt = fmt.Sprintf("%s has its recipient and amount under the reference %q; restore that, or add --new-payments if this is another payment", old.path, old.reference)
		} else if old := h.dropped[row.Recipient]; old != nil {
			doubt = fmt.Sprintf("%s has a row for its recipient, %q, that the file has lost; if this row corrects that one, restore the reference, "+
				"and if it is another payment, add --new-payments", old.path, old.reference)
		}
		if doubt != "" {
			problems = append(problems, Problem{row.Number, doubt})
		}
	}
	return problems
}
