package payroll

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// history is what is known of earlier runs.
type history struct {
	payers map[Payer]string // with what shows each
	// taken has the rows that each payer's runs have had, whatever became of them.
	taken map[Payer]map[*Row]bool
	// spellings and payments have earlier rows whose references the file lacks. Payments are only those of this payroll, since
	// any month's has the same.
	spellings map[spelling]goneRow
	payments  map[payment]goneRow
}

type spelling struct {
	recipient common.Address
	likeness  string
}

type payment struct {
	recipient common.Address
	amount    protocol.Amount
}

type goneRow struct{ reference, path string }

// recentPayers reads the ledgers' recent transfers, since a copy of the file may have been run on another machine.
func (r *Run) recentPayers(ctx context.Context) (map[Payer]string, error) {
	payers := map[Payer]string{}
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
			payers[Payer{sender, direction}] = "the ledger"
		}
	}
	return payers, nil
}

// readHistory adds to the recent payers the results files in the archive and in the payroll's folder.
func (r *Run) readHistory(recent map[Payer]string) (*history, error) {
	h := &history{recent, map[Payer]map[*Row]bool{}, map[spelling]goneRow{}, map[payment]goneRow{}}
	byReference := make(map[string]*Row, len(r.Rows))
	isDue := map[common.Address]bool{}
	for _, row := range r.Rows {
		byReference[row.Reference], isDue[row.Recipient] = row, true
	}
	for _, folder := range []string{r.Archive, filepath.Dir(r.Path)} {
		files, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, refuse("%w", err)
		}
		for _, file := range files {
			path := filepath.Join(folder, file.Name())
			if !strings.HasSuffix(path, resultsSuffix) || file.IsDir() {
				continue
			}
			isOwn := strings.EqualFold(path, ResultsPath(r.Path)) // Some file systems ignore case.
			if err := h.add(path, isOwn, byReference, isDue); err != nil {
				return nil, refuse("%s records who paid, and cannot be read: %w; restore it, or move it out of the folder", path, err)
			}
		}
	}
	return h, nil
}

// add reads one results file. It is of this payroll if it is its own, or has a row's reference and recipient.
func (h *history) add(path string, isOwn bool, byReference map[string]*Row, isDue map[common.Address]bool) error {
	isThisPayroll, gone := isOwn, map[payment]goneRow{}
	err := readResults(path, isOwn, func(old Row) {
		row := byReference[old.Reference]
		if row == nil && isDue[old.Recipient] {
			was := goneRow{old.Reference, path}
			h.spellings[spelling{old.Recipient, likeness(old.Reference)}], gone[payment{old.Recipient, old.Amount}] = was, was
		}
		if !isOwn && (row == nil || row.Recipient != old.Recipient) {
			return
		}
		isThisPayroll, h.payers[old.Payer] = true, path
		if row != nil {
			if h.taken[old.Payer] == nil {
				h.taken[old.Payer] = map[*Row]bool{}
			}
			h.taken[old.Payer][row] = true
		}
	})
	if isThisPayroll {
		maps.Copy(h.payments, gone)
	}
	return err
}
