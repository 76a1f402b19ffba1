package payroll

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/sheet"
	"trestle.example/trestle/protocol"
)

const resultsSuffix = ".results.csv"

// stampLayout begins with a word, so that no spreadsheet rewrites it.
const stampLayout = "at 2006-01-02T15:04:05.000000Z"

// removed marks the line of a row that was pending when the payroll lost it, and whose reference is still unused.
const removed Result = "removed"

// earlierPayment marks a line that only keeps a row's departure on record. Its amount is in its detail, so that it adds to no sum.
const earlierPayment Result = "earlier_payment"

// earlierPayer marks a line that has only a payer.
const earlierPayer Result = "earlier_payer"

const amountDetail = "it was for "

// ResultsPath names a payroll's results file. It is the same for payroll.csv and payroll.txt.
func ResultsPath(path string) string {
	return strings.TrimSuffix(filepath.Clean(path), filepath.Ext(path)) + resultsSuffix
}

func (r *Run) save() error {
	r.archiveDepartures()
	return fsutil.Replace(ResultsPath(r.Path), r.results(), 0o600)
}

func (r *Run) trySave() {
	if err := r.save(); err != nil { // On Windows, a spreadsheet that has the file open causes that.
		r.Say("the results cannot be written now: %v", err)
	}
}

// results is the text of the results file. Each earlier payer gets a line of its own, so that it stays on record without any rows.
func (r *Run) results() []byte {
	lines := newResultLines()
	for _, row := range r.Rows {
		var tx, id string
		if row.Tx != (common.Hash{}) {
			tx = row.Tx.Hex()
		}
		if row.Transfer.Valid() {
			id = row.Transfer.String()
		}
		lines.add(row.Route, row.left, strconv.Itoa(row.Number), sheet.Text(row.Reference), row.Recipient.Hex(), row.Amount.String(), string(row.Result),
			row.Address.Hex(), string(row.Direction), tx, id, sheet.Text(row.Detail))
	}
	for _, row := range r.removed {
		lines.add(row.Route, row.left, "", sheet.Text(row.Reference), row.Recipient.Hex(), row.Amount.String(), string(removed), row.Address.Hex(), string(row.Direction), "", "", sheet.Text(row.Detail))
	}
	for _, payer := range r.earlier {
		lines.add(payer.Route, departure{}, "", "", "", "", string(earlierPayer), payer.Address.Hex(), string(payer.Direction), "", "", "")
	}
	lines.addDepartures(r.departed)
	return lines.bytes()
}

// resultLines builds a results file in a buffer, which takes every write.
type resultLines struct {
	text   bytes.Buffer
	writer *csv.Writer
}

func newResultLines() *resultLines {
	l := &resultLines{}
	l.writer = sheet.NewWriter(&l.text)
	_ = l.writer.Write([]string{"row", "reference", "recipient", "amount", "result", "payer", "direction", "transaction", "transfer", "detail", "left", "final", routeColumn})
	return l
}

func (l *resultLines) add(route string, d departure, cells ...string) {
	left, final := d.cells()
	_ = l.writer.Write(append(cells, left, final, route))
}

func (l *resultLines) addDepartures(rows []*Row) {
	for _, row := range rows {
		if d := row.left; d.isKnown() {
			l.add(d.payer.Route, d, "", sheet.Text(row.Reference), row.Recipient.Hex(), "", string(earlierPayment), d.payer.Address.Hex(), string(d.payer.Direction),
				"", "", amountDetail+row.Amount.String())
		}
	}
}

func (l *resultLines) bytes() []byte {
	l.writer.Flush()
	return l.text.Bytes()
}

// readResults visits the rows of a results file, which a spreadsheet may have saved again. Only their payers must be whole.
// A file that has the name but not the columns is an error only if it is the run's own, which the run would overwrite.
func readResults(path string, isOwn bool, visit func(Row)) error {
	text, err := fsutil.ReadText(path)
	if err != nil {
		return err
	}
	table, err := sheet.Open(text, columnNames...)
	if err != nil && isOwn {
		return err
	} else if err != nil {
		return nil
	}
	result, detail := table.Optional("result"), table.Optional("detail")
	left, final, route := table.Optional("left"), table.Optional("final"), table.Optional(routeColumn)
	for line, err := range table.Rows() {
		if line.Number <= table.Header.Number {
			continue
		}
		cell := func(column int) string { return line.Cell(table.Columns[column]) }
		row := Row{Reference: strings.TrimPrefix(cell(referenceColumn), "'")}
		if err == nil && row.Reference+cell(payerColumn) == "" { // Somebody has added a total.
			continue
		}
		row.Result, row.Detail, row.Route = Result(line.Cell(result)), line.Cell(detail), line.Cell(route)
		row.Recipient, row.Direction = common.HexToAddress(cell(recipientColumn)), protocol.Direction(cell(directionColumn))
		if row.Amount, _ = parseAmount(cell(amountColumn)); row.Amount == 0 { // It was written with three decimals, which a payroll may not have.
			row.Amount, _ = protocol.ParseAmount(strings.Replace(cell(amountColumn), ",", ".", 1))
		}
		if row.Result == earlierPayment {
			row.Amount, _ = protocol.ParseAmount(strings.TrimPrefix(row.Detail, amountDetail))
		}
		if err == nil {
			row.Address, err = protocol.ParseAddress(cell(payerColumn))
		}
		if err == nil && row.Direction != protocol.Deposits && row.Direction != protocol.Payouts {
			err = fmt.Errorf("%q is not a direction", row.Direction)
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", line.Number, err)
		}
		row.left = parseDeparture(row.Outcome, line.Cell(left), line.Cell(final))
		visit(row)
	}
	return nil
}

// resultsIn lists the results files of some folders.
func resultsIn(folders ...string) (paths []string, _ error) {
	for _, folder := range folders {
		files, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, file := range files {
			if strings.HasSuffix(file.Name(), resultsSuffix) && !file.IsDir() {
				paths = append(paths, filepath.Join(folder, file.Name()))
			}
		}
	}
	return paths, nil
}
