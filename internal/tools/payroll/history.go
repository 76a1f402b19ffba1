package payroll

import (
	"cmp"
	"context"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// history is what is known of earlier runs.
type history struct {
	payers map[Payer]*record
	// spellings has the earlier rows whose reference and recipient no row of the file has. payments has those whose reference,
	// recipient and amount none has, but only of this payroll, since any month's has the same.
	spellings spellings
	payments  map[payment]*goneRow
	// dropped has, by recipient, the rows of this payroll's runs whose references the file no longer has for them.
	dropped map[common.Address]*goneRow
	// removed has those of them that the file's own results last showed on their way.
	removed []*Row
	// departed has the lines of the file's own results that record a departure, and that no row of the file carries on.
	departed []*Row
}

// record is what is known of one payer.
type record struct {
	source string // what shows it
	// isActive means that it has had or paid a row of the file, and has not merely been named as an earlier payer.
	isActive bool
	// rows has those whose references its runs have had, whatever became of them.
	rows map[*Row]trace
}

// trace is what a payer's runs show of a row's reference.
type trace struct {
	isResumed bool   // the file's own results have it as pending, with the row's recipient and amount
	request   string // the ID of a gateway's payment of the row
}

// origin is a results file.
type origin struct {
	path         string
	isOwn        bool
	isDepartures bool // it is in the archive's folder of those
}

type payment struct {
	recipient common.Address
	amount    protocol.Amount
}

// goneRow has a reference if it is from some results, and otherwise an amount.
type goneRow struct {
	reference, path string
	amount          protocol.Amount
}

func (g *goneRow) name() string {
	if g.reference == "" {
		return "of " + g.amount.String()
	}
	return strconv.Quote(g.reference)
}

// of returns a payer's record, which is empty if it is unknown.
func (h *history) of(payer Payer) *record { return cmp.Or(h.payers[payer], &record{}) }

func (h *history) note(payer Payer, source string) *record {
	if h.payers[payer] == nil {
		h.payers[payer] = &record{rows: map[*Row]trace{}}
	}
	h.payers[payer].source = source
	return h.payers[payer]
}

// readHistory reads the results files in the archive and in the payroll's folder, and reminds the rows of their departures.
func (r *Run) readHistory() (*history, error) {
	reader := historyReader{
		history: &history{payers: map[Payer]*record{}, spellings: spellings{}, payments: map[payment]*goneRow{}, dropped: map[common.Address]*goneRow{}},
		payer:   r.Payer, earlier: r.earlier, byReference: make(map[string]*Row, len(r.Rows)), isDue: map[common.Address]bool{},
	}
	for _, row := range r.Rows {
		reader.byReference[row.Reference], reader.isDue[row.Recipient] = row, true
	}
	paths, err := resultsIn(r.Archive, r.departuresFolder(), filepath.Dir(r.Path))
	if err != nil {
		return nil, refuse("%w", err)
	}
	for _, path := range paths {
		from := origin{path: path, isDepartures: filepath.Dir(path) == r.departuresFolder()}
		from.isOwn = strings.EqualFold(path, ResultsPath(r.Path)) // Some file systems ignore case.
		if err := reader.add(from); err != nil {
			return nil, refuse("%s records who paid, and cannot be read: %w; restore it, or move it out of the folder", path, err)
		}
	}
	return reader.history, nil
}

type historyReader struct {
	*history
	payer       Payer
	earlier     []Payer
	byReference map[string]*Row
	isDue       map[common.Address]bool
}

// add reads one results file. Its payers count for the rows whose references they had, if the file is the payroll's own, or has
// a row's reference and recipient. Two companies may number their rows alike.
// SECURITY: an earlier row is a row of the file only if reference, recipient and amount all agree. A reference can pass to another row.
func (h historyReader) add(from origin) error {
	path, isOwn := from.path, from.isOwn
	isThisPayroll, gone, dropped := isOwn, map[payment]*goneRow{}, map[common.Address]*goneRow{}
	var named []Payer
	var changed []Row // They share only their references with the file.
	var sharesReference bool
	err := readResults(path, isOwn, func(old Row) {
		if old.Reference == "" {
			named = append(named, old.Payer)
			return
		}
		row := h.byReference[old.Reference]
		isShared, isSame := row != nil && row.Recipient == old.Recipient, row.pays(old.Recipient, old.Amount)
		if isOwn && isSame {
			row.isInResults = true
		}
		isRemoved := isOwn && !isSame && (old.Result == Pending || old.Result == removed)
		if isShared && (old.Payer == h.payer || slices.Contains(h.earlier, old.Payer)) {
			row.recall(old.left)
			row.isArchivedFinal = row.isArchivedFinal || from.isDepartures && old.left.wasFinal()
		} else if isOwn && !isRemoved && old.left.isKnown() {
			h.departed = append(h.departed, &old)
		}
		if !isSame && h.isDue[old.Recipient] {
			was := &goneRow{reference: old.Reference, path: path}
			if gone[payment{old.Recipient, old.Amount}] = was; !isShared {
				h.spellings.add(old.Recipient, was)
			}
			if !isShared && old.Result != earlierPayment {
				dropped[old.Recipient] = was
			}
		}
		if isRemoved {
			old.spelling = old.Reference
			h.removed = append(h.removed, &old)
		}
		if row == nil {
			return
		}
		sharesReference = true
		if isOwn || isShared {
			isThisPayroll = true
			h.noteLine(row, &old, from)
		} else {
			changed = append(changed, old)
		}
	})
	if isThisPayroll || sharesReference { // Every reference may have passed to another row.
		maps.Copy(h.payments, gone)
	}
	for _, old := range changed {
		if isThisPayroll || slices.Contains(h.earlier, old.Payer) {
			h.noteLine(h.byReference[old.Reference], &old, from)
		}
	}
	if isThisPayroll {
		maps.Copy(h.dropped, dropped)
	}
	for i := 0; isThisPayroll && sharesReference && i < len(named); i++ {
		h.note(named[i], path)
	}
	return err
}

// noteLine notes a line of a results file that has a row's reference.
func (h *history) noteLine(row, old *Row, from origin) {
	if other := otherSenderIn(old.Detail); other != (common.Address{}) {
		h.note(Payer{other, old.Direction, old.Route}, from.path)
	}
	theirs, request := h.note(old.Payer, from.path), paymentIn(old.Detail)
	if theirs.isActive = true; old.Result == earlierPayment {
		return
	}
	known := theirs.rows[row]
	if row.pays(old.Recipient, old.Amount) {
		known.isResumed = known.isResumed || from.isOwn && old.Result == Pending
		if known.request == "" || from.isOwn && request != "" {
			known.request = request
		}
	}
	theirs.rows[row] = known
}

// keepRemoved keeps on record the rows that the file has lost, for as long as they may still be paid, and then their departures.
func (r *Run) keepRemoved(ctx context.Context, rows []*Row) error {
	for len(rows) > 0 {
		payer := rows[0].Payer
		isTheirs := func(row *Row) bool { return row.Payer == payer }
		for part := range slices.Chunk(those(rows, isTheirs), rowsPerReview) {
			outcomes, asOf, err := r.outcomesFor(ctx, payer, part)
			if err != nil {
				return err
			}
			for i, row := range part {
				if !outcomes[i].isFinal {
					r.removed = append(r.removed, row)
				} else {
					row.Outcome, r.departed = outcomes[i], append(r.departed, row)
				}
			}
			r.noteDepartures(part, asOf)
		}
		rows = slices.DeleteFunc(rows, isTheirs)
	}
	return nil
}
