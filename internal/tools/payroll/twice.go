package payroll

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"trestle.example/trestle/protocol"
)

// The ledger would pay a row twice under another payer or under another reference. These checks stand in the way of both.

// checkPayers refuses a run unless it looks up the references of every known payer.
func (r *Run) checkPayers(h *history) error {
	for _, payer := range slices.SortedFunc(maps.Keys(h.payers), func(a, b Payer) int { return strings.Compare(a.String(), b.String()) }) {
		// Results name an earlier payer in both directions, whichever it used.
		isSelf := payer == r.Payer || payer == r.Payer.opposite() && !h.payers[payer].isActive
		if !isSelf && !slices.Contains(r.earlier, payer) {
			return refuse("%s shows another payer for this file: %s, and not %s. References are per payer, so rows would be paid twice.\n"+
				"Finish it as that payer, or add --earlier-payer %s", h.payers[payer].source, payer, r.Payer, payer.Address)
		}
	}
	return nil
}

// doubts finds the unpaid rows that have been paid in another way, or still may be.
func (r *Run) doubts(ctx context.Context, h *history, unpaid []*Row) (Problems, error) {
	problems, err := r.likeLost(ctx, unpaid)
	if err != nil {
		return nil, err
	}
	problems = append(problems, r.renamed(h, unpaid)...)
	for _, row := range unpaid {
		row.takenFrom = ""
	}
	for _, payer := range r.earlier {
		theirs := h.of(payer)
		if !theirs.isActive && payer.opposite() != r.Payer && h.of(payer.opposite()).isActive { // The account paid in the other direction.
			continue
		}
		more, err := r.stillOpenTo(ctx, h, payer, unpaid)
		if err != nil {
			return nil, err
		}
		problems = append(problems, more...)
	}
	return problems, nil
}

// renamed finds the unpaid rows that may be earlier rows under new references.
func (r *Run) renamed(h *history, unpaid []*Row) (problems Problems) {
	if len(h.spellings)+len(h.payments) == 0 {
		return nil
	}
	own := h.of(r.Payer)
	for _, row := range unpaid {
		if own.rows[row].isResumed { // The last run was allowed to pay it.
			continue
		}
		if old := h.spellings.find(row); old != nil {
			problems = append(problems, Problem{row.Number, fmt.Sprintf(
				"the reference %q was %q in %s, so it could be paid twice; restore it, or give a new payment a clearly new one", row.Reference, old.reference, old.path)})
		} else if old := h.payments[payment{row.Recipient, row.Amount}]; old != nil && !r.NewPayments {
			problems = append(problems, Problem{row.Number, fmt.Sprintf(
				"%s has its recipient and amount under the reference %q; restore that, or add --new-payments if this is another payment", old.path, old.reference)})
		}
	}
	return problems
}

// stillOpenTo finds the unpaid rows that an earlier payer may have in a mempool or a gateway's queue, where they never expire.
// Those are the rows that it has taken, or all if there is no record of that, unless it has cancelled them for good.
// SECURITY: the user's word that it has stopped does not count against a transaction that is pending or on record, or for a queue that nobody has seen.
func (r *Run) stillOpenTo(ctx context.Context, h *history, payer Payer, unpaid []*Row) (problems Problems, _ error) {
	theirs, signs := h.of(payer), r.signs[payer]
	signs.isGateway = signs.isGateway || theirs.isGateway
	r.signs[payer] = signs
	// The file's results show a gateway's runs, such as last month's, and none of them had the row.
	isAfterItsTime := func(row *Row) bool {
		return signs.isGateway && h.hasRun[payer.Address] && len(theirs.rows) == 0 && !theirs.reliefs[row].isOnWord && payer.opposite() != r.Payer
	}
	var doubted []*Row
	for _, row := range unpaid {
		known, isTaken := theirs.rows[row]
		isRelieved, isOnWord := theirs.isRelieved(row), theirs.reliefs[row].isOnWord
		if !isTaken && !isOnWord && len(theirs.rows) > 0 {
			continue
		}
		// It may have taken a row back on another machine, whose results this one lacks. No node shows that of a gateway.
		// Refusing a row that the present payer has sent would stop nothing.
		if signs.hasPending || !isRelieved || isOnWord && signs.isGateway && !h.hasSent(r.Payer, row) {
			doubted = append(doubted, row)
		}
		if (isOnWord || !isRelieved) && (!known.isCancelled || !known.hasFailed()) && !isAfterItsTime(row) {
			row.takenFrom = strings.TrimSpace(row.takenFrom + " " + payer.String())
		}
	}
	advice := "; have that account pay or cancel it, or add --earlier-payer-stopped if it has nothing in a mempool or a queue"
	switch {
	case signs.hasPending:
		advice = ", since it has a transaction that waits for a block; run the file again once that is in one, " +
			"and if it stays behind a missing nonce, first send anything from that account; without its key, pay the rows that it never had from a file of another name"
	case !r.EarlierPayerStopped:
	case signs.isGateway:
		advice = " from its gateway's queue; cancel it in that gateway and run the file through it once more, which records that, " +
			"or cancel it on the ledger with that account's key"
		doubted = those(doubted, func(row *Row) bool { return !theirs.rows[row].hasFailed() && !isAfterItsTime(row) })
	default:
		advice = ", since it has sent it, or was about to, and a node may keep that transaction; have that account pay it or cancel its reference"
		doubted = those(doubted, func(row *Row) bool { return h.hasSent(payer, row) })
	}
	open, err := r.openTo(ctx, payer, doubted)
	for _, row := range open {
		problems = append(problems, Problem{row.Number, payer.String() + " may still pay it" + advice})
	}
	return problems, err
}

// openTo returns the rows whose references a payer has not used for good.
func (r *Run) openTo(ctx context.Context, payer Payer, rows []*Row) (open []*Row, _ error) {
	for part := range slices.Chunk(rows, rowsPerReview) {
		outcomes, _, err := r.outcomesFor(ctx, payer, part)
		if err != nil {
			return nil, err
		}
		for i, row := range part {
			if !outcomes[i].isFinal {
				open = append(open, row)
			}
		}
	}
	return open, nil
}

// signsOfLife are what the nodes show against the word that a payer has stopped.
type signsOfLife struct {
	hasPending bool
	isGateway  bool // it sends linked batches, or its runs went through a gateway
}

// readSigns must come before the look at the rows. A transaction could otherwise leave the mempool between the two, and be seen by neither.
func (r *Run) readSigns(ctx context.Context) error {
	r.signs = map[Payer]signsOfLife{}
	for _, payer := range r.earlier {
		hasPending, err := r.Bridge.HasPending(ctx, payer.Direction.Source(), payer.Address)
		if err != nil {
			return err
		}
		signs := signsOfLife{hasPending: hasPending}
		for _, side := range protocol.Sides {
			last, err := r.Bridge.LastLink(ctx, side, payer.Address)
			if err != nil {
				return err
			}
			signs.isGateway = signs.isGateway || last.Block != 0
		}
		r.signs[payer] = signs
	}
	return nil
}
