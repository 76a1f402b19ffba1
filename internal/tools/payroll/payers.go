package payroll

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
)

// References are per payer, so where the contracts record no rows, two payers would each pay a row. A file there names its one
// payer, and every copy of it meets the same references. A row passes to another payer only once the ledger has cancelled it for the first.

// errNoPayer says what to add to a file, and who has run it, if its results show that.
func errNoPayer(path string) error {
	earlier := "If it has been run before, on any machine, that must be the account that ran it, or rows would be paid twice"
	var runners []Payer
	var before []string
	_ = readResults(ResultsPath(path), false, func(old Row) { // They only add a hint.
		if old.Result == earlierPayer && !slices.Contains(before, old.Address.Hex()) {
			before = append(before, old.Address.Hex())
		} else if old.Reference != "" && old.Result != earlierPayment && !slices.Contains(runners, old.Payer) {
			runners = append(runners, old.Payer)
		}
	})
	if i := slices.IndexFunc(runners, func(p Payer) bool { return !slices.Contains(before, p.Address.Hex()) }); i >= 0 {
		earlier = fmt.Sprintf("%s shows that %s has run it", ResultsPath(path), runners[i])
	}
	if len(before) > 0 {
		earlier += ". It also needs a column earlier_payer, with " + strings.Join(before, " and ")
	}
	return refuse("the file does not name its payer. Add a column payer with the address of the one account that pays it, "+
		"which through a gateway is the treasury. For burns, also add a column direction with the word payouts.\n%s", earlier)
}

// checkNamed refuses a run by any payer but the file's.
func (r *Run) checkNamed() error {
	named := *r.Rows[0].named
	route, err := r.Bridge.Network.Route(named.Route)
	switch {
	case err != nil:
		return refuse("the file's column route: %w. Rename the column if it means something else", err)
	case route.Name != r.Bridge.Route.Name:
		return refuse("the file's rows take the route %s, and this run would take %s. Each route has its own references, so a file names its route in a column route",
			route.Name, r.Bridge.Route.Name)
	case named.Address == common.Address{} && !r.hasRows[r.Payer.Direction.Source()]:
		return errNoPayer(r.Path)
	case named.Address != common.Address{} && named.Address != r.Payer.Address:
		return refuse("the file names another payer: %s, and not %s. It may have rows on their way, which could be paid twice.\n"+
			"Run it as that payer. To hand it over, cancel its unpaid rows with that account's key, change the column payer, and put %[1]s in a column earlier_payer",
			named.Address, r.Payer.Address)
	case named.Direction != r.Payer.Direction:
		return refuse("the file's rows are %s, and this run would make %s. Burns need both --burn and a column direction with the word payouts",
			named.Direction, r.Payer.Direction)
	}
	return nil
}

// checkPayers refuses a run unless it looks up the references of every payer that is known to have had its rows.
func (r *Run) checkPayers(h *history) error {
	for _, payer := range slices.SortedFunc(maps.Keys(h.payers), Payer.compare) {
		if payer.Route != r.Payer.Route {
			return refuse("%s shows this file on another route, as paid by %s. Each route has its own references, so rows would be paid twice.\n"+
				"Finish it there, or cancel its unpaid rows there and give them new references in a new file", h.payers[payer].source, payer)
		}
		// Results name an earlier payer in both directions, whichever it used.
		isSelf := payer == r.Payer || payer == r.Payer.opposite() && !h.payers[payer].isActive
		if !isSelf && !slices.Contains(r.earlier, payer) {
			return refuse("%s shows another payer for this file: %s, and not %s. References are per payer, so rows would be paid twice.\n"+
				"Finish it as that payer, or put %s in a column earlier_payer", h.payers[payer].source, payer, r.Payer, payer.Address)
		}
	}
	return nil
}

// notePayments adds to a history the payers that the look-up of the rows' references has shown.
func (r *Run) notePayments(h *history) {
	for _, row := range r.Rows {
		if row.isPaidOpposite {
			h.note(r.Payer.opposite(), "the ledger").isActive = true
		} else if row.Payer != r.Payer && row.Tx != (common.Hash{}) && !row.isInstant {
			h.note(row.Payer, "the ledger").isActive = true
		}
	}
}

// stillOpen finds the unpaid rows that an earlier payer has not cancelled for good.
// SECURITY: a row may wait for ever in a mempool or a gateway's queue, where no node shows it.
func (r *Run) stillOpen(ctx context.Context, h *history, unpaid []*Row) (problems Problems, _ error) {
	for _, payer := range r.earlier {
		// An account has paid in this run's direction, unless it is known to have used only the other.
		isDefault := payer.Direction == r.Payer.Direction && !h.of(payer.opposite()).isActive
		if !isDefault && !h.of(payer).isActive && payer != r.Payer.opposite() {
			continue
		}
		for part := range slices.Chunk(unpaid, rowsPerReview) {
			outcomes, _, err := r.outcomesFor(ctx, payer, part)
			if err != nil {
				return nil, err
			}
			for i, row := range part {
				if !outcomes[i].isFinal {
					problems = append(problems, Problem{row.Number, fmt.Sprintf(
						"%s may still pay it; let that account pay it, or cancel the reference %q with its key, by `trestle cancel`", payer, row.Reference)})
				}
			}
		}
	}
	return problems, nil
}
