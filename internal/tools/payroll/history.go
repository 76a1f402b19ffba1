package payroll

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// history is what is known of earlier runs. It guards against the two things that the ledger would pay twice: a row under
// another payer, and a row under another reference.
type history struct {
	payers map[Payer]string // with what shows each
	// gone has the rows of the file's last run whose references it no longer has, by recipient.
	gone map[common.Address][]Row
}

// readHistory reads the results files in the payroll's folder, since a copy may have been run under another name, and the
// ledgers' recent transfers, since one may have been run elsewhere.
func (r *Run) readHistory(ctx context.Context) (*history, error) {
	h := &history{payers: map[Payer]string{}, gone: map[common.Address][]Row{}}
	byRef := make(map[common.Hash]*Row, len(r.Rows))
	for _, row := range r.Rows {
		byRef[client.Text(row.Reference).Ref()] = row
	}
	for _, direction := range protocol.Directions {
		// Anyone can use any reference, so a stranger counts only by making a row's very payment.
		senders, err := r.Bridge.RecentSenders(ctx, direction, func(ref common.Hash, paid client.Payment) bool {
			row := byRef[ref]
			return row != nil && row.Recipient == paid.To && row.Amount == paid.Amount
		})
		if err != nil {
			return nil, fmt.Errorf("look for other payers of the file: %w", err)
		}
		for sender := range senders {
			h.payers[Payer{sender, direction}] = "the ledger"
		}
	}
	files, err := os.ReadDir(filepath.Dir(r.Path))
	if err != nil {
		return nil, refuse("%w", err)
	}
	for _, file := range files {
		path := filepath.Join(filepath.Dir(r.Path), file.Name())
		if !strings.HasSuffix(path, resultsSuffix) || file.IsDir() {
			continue
		}
		isOwn := strings.EqualFold(path, ResultsPath(r.Path)) // Some file systems ignore case.
		err := readResults(path, isOwn, func(old Row) {
			row := byRef[client.Text(old.Reference).Ref()]
			if isOwn || row != nil && row.Recipient == old.Recipient {
				h.payers[old.Payer] = path
			}
			if isOwn && row == nil && old.Reference != "" {
				h.gone[old.Recipient] = append(h.gone[old.Recipient], old)
			}
		})
		if err != nil {
			return nil, refuse("%s records who paid, and cannot be read: %w; restore it, or move it out of the folder", path, err)
		}
	}
	return h, nil
}

// checkPayers refuses a run unless it looks up the references of every known payer.
func (h *history) checkPayers(current Payer, earlier []Payer) error {
	for _, payer := range slices.SortedFunc(maps.Keys(h.payers), func(a, b Payer) int { return strings.Compare(a.String(), b.String()) }) {
		if payer != current && !slices.Contains(earlier, payer) {
			return refuse("%s shows another payer for this file: %s, and not %s. References are per payer, so rows would be paid twice.\n"+
				"Finish it as that payer. Or, once none of that payer's rows is still on its way, add --earlier-payer %s",
				h.payers[payer], payer, current, payer.Address)
		}
	}
	return nil
}

// renamed finds the unpaid rows that may be rows of the last run under new references. Those whose reference only looks
// altered are problems. The others are counted, since next month's payroll under the same name looks just like them.
func (h *history) renamed(unpaid []*Row) (problems Problems, lookalikes int) {
	type trait struct {
		recipient common.Address
		amount    protocol.Amount
		likeness  string
	}
	had := map[trait]string{}
	for recipient, rows := range h.gone {
		for _, old := range rows {
			had[trait{recipient, 0, likeness(old.Reference)}], had[trait{recipient, old.Amount, ""}] = old.Reference, old.Reference
		}
	}
	for _, row := range unpaid {
		if h.gone[row.Recipient] == nil {
			continue
		}
		if old := had[trait{row.Recipient, 0, likeness(row.Reference)}]; old != "" {
			problems = append(problems, Problem{row.Number, fmt.Sprintf(
				"the reference %q was %q in the last run, so it could be paid twice; restore it, or give a new payment a clearly new one", row.Reference, old)})
		} else if had[trait{row.Recipient, row.Amount, ""}] != "" {
			lookalikes++
		}
	}
	return problems, lookalikes
}
