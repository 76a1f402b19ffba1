package payroll

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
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
	if err := r.addLedgersRows(ctx, h, unpaid); err != nil {
		return nil, err
	}
	namesakes, err := r.checkSearch(h, unpaid)
	if err != nil {
		return nil, err
	}
	open, err := r.stillOpen(ctx, h, unpaid)
	return slices.Concat(lost, namesakes, r.renamed(h, unpaid), open), err
}

// addLedgersRows stands in for the results of runs that this machine does not know. A block that paid some rows shows
// what else those runs paid, though only with the hashes of the references.
func (r *Run) addLedgersRows(ctx context.Context, h *history, unpaid []*Row) error {
	if r.NewPayments || len(unpaid) == 0 {
		return nil
	}
	type place struct {
		Payer
		block uint64
	}
	places := map[place]bool{}
	for _, row := range r.Rows {
		if _, isKnown := h.of(row.Payer).rows[row]; !isKnown && row.block != 0 && !row.isInstant {
			places[place{row.Payer, row.block}] = true
		}
	}
	if len(places) == 0 {
		return nil
	}
	isRow := make(map[common.Hash]bool, len(r.Rows))
	for _, row := range r.Rows {
		for _, hash := range r.textsOf(row) {
			isRow[hash] = true
		}
	}
	var mu sync.Mutex
	return forEach(ctx, slices.Collect(maps.Keys(places)), func(ctx context.Context, at place) error {
		return r.patiently(ctx, func() error {
			paid, err := r.Bridge.TextsPaidIn(ctx, at.Direction, at.Address, at.block)
			mu.Lock()
			defer mu.Unlock()
			for ref, p := range paid {
				if !isRow[ref] && h.dropped[p.To] == nil {
					h.dropped[p.To] = &goneRow{path: "transaction " + p.Tx.Hex(), amount: p.Amount}
				}
			}
			return err
		})
	})
}

// renamed finds the unpaid rows that may be earlier rows under new references, which the ledger would pay again.
func (r *Run) renamed(h *history, unpaid []*Row) (problems Problems) {
	if len(h.spellings)+len(h.payments)+len(h.dropped) == 0 && !slices.ContainsFunc(unpaid, hasLookalike) {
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
			doubt = fmt.Sprintf("%s has a row for its recipient, %s, that the file has lost; if this row corrects that one, restore the reference, "+
				"and if it is another payment, add --new-payments", old.path, old.name())
		} else if hasLookalike(row) {
			doubt = fmt.Sprintf("the payer has lately paid its recipient this amount under a reference that the file lacks, in transaction %s; if that was this row, "+
				"restore the reference, and if it is another payment, pass --new-since with a later time, or --new-payments", row.lookalike)
		}
		if doubt != "" {
			problems = append(problems, Problem{row.Number, doubt})
		}
	}
	return problems
}

func hasLookalike(row *Row) bool { return row.lookalike != common.Hash{} }
