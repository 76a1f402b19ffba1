package payroll

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/sheet"
)

// The limits of a file.
const (
	MaxRows  = 1_000_000
	MaxBytes = 256 << 20
)

// The columns, as indexes of a table's Columns. A payroll need not have the last.
const (
	recipientColumn = iota
	amountColumn
	referenceColumn
	payerColumn
	directionColumn
)

var columnNames = []string{"recipient", "amount", "reference", "payer", "direction"}

// routeColumn is not among those, which every results file has.
const routeColumn = "route"

// RouteOf returns the name of the route that a file's rows take, as the file has it. It is empty if the file names none.
func RouteOf(rows []*Row) string { return rows[0].named.Route }

// Load reads a whole file, and asks no ledger. Any error matches client.ErrRefused, and is Problems if rows are at fault.
func Load(path string) ([]*Row, error) {
	switch info, err := os.Stat(path); {
	case err != nil:
		return nil, refuse("%w", err)
	case !info.Mode().IsRegular():
		return nil, refuse("%s is not an ordinary file, beside which its results could be kept", path)
	case strings.HasSuffix(strings.ToLower(path), resultsSuffix): // It has a payroll's columns, and the rows that were taken out.
		return nil, refuse("%s is named as the results of a payroll are; run the payroll itself", path)
	case info.Size() > MaxBytes:
		return nil, refuse("%s is over the limit of %d MiB; split it", path, MaxBytes>>20)
	}
	text, err := fsutil.ReadText(path)
	if err != nil {
		return nil, refuse("%w", err)
	}
	return parse(text)
}

func parse(text []byte) ([]*Row, error) {
	table, err := sheet.Open(text, "recipient", "amount or "+plainAmount, "reference")
	if err != nil {
		return nil, refuse("the file cannot be read: %w", err)
	}
	var lines []sheet.Row
	var problems Problems
	for line, err := range table.Rows() {
		switch {
		case hidesRow(line, table.Separator):
			problems = append(problems, Problem{line.Number, `a lone quotation mark ("), such as a ditto mark, makes one cell of the rows that follow it; ` +
				"delete it, or if the cell is a note with an address, put that on one line"})
		case line.Number <= table.Header.Number:
			if common.IsHexAddress(strings.TrimSpace(line.Cell(table.Columns[recipientColumn]))) {
				problems = append(problems, Problem{line.Number, "it has a recipient, but is above the header; move the header to the top"})
			}
		case len(lines)+len(problems) >= MaxRows:
			return nil, refuse("the file is over the limit of %d rows; split it", MaxRows)
		case err != nil:
			problems = append(problems, Problem{line.Number, err.Error()})
		default:
			lines = append(lines, line)
		}
	}
	if len(lines)+len(problems) == 0 {
		return nil, refuse("the file has no rows below its header")
	}
	rows, errs := parseRows(table, lines)
	first := make(map[string]int, len(rows))
	for i, row := range rows {
		if earlier, isRepeat := first[row.Reference]; !isRepeat {
			first[row.Reference] = row.Number
		} else if errs[i] == nil {
			errs[i] = fmt.Errorf("the reference %q is repeated from row %d, and each payment needs its own", row.Reference, earlier)
		}
		if errs[i] != nil {
			problems = append(problems, Problem{row.Number, errs[i].Error()})
		}
	}
	if len(problems) > 0 {
		return nil, problems.orNil()
	}
	return rows, nil
}

// parseRows uses every core, since an address's checksum and an amount's patterns take microseconds.
func parseRows(table *sheet.Table, lines []sheet.Row) ([]*Row, []error) {
	rows, errs := make([]*Row, len(lines)), make([]error, len(lines))
	shape := shapeOf(table, lines)
	var workers sync.WaitGroup
	for start, share := 0, len(lines)/runtime.GOMAXPROCS(0)+1; start < len(lines); start += share {
		workers.Go(func() {
			for i := start; i < min(start+share, len(lines)); i++ {
				rows[i], errs[i] = parseRow(shape, lines[i])
			}
		})
	}
	workers.Wait()
	return rows, errs
}

func parseRow(table *shape, line sheet.Row) (*Row, error) {
	row := &Row{Number: line.Number, named: table.named, spelling: line.Cell(table.Columns[referenceColumn])}
	var ofRecipient, ofAmount, ofReference error
	row.Recipient, ofRecipient = parseRecipient(line.Cell(table.Columns[recipientColumn]))
	row.Amount, ofAmount = parseAmount(line.Cell(table.Columns[amountColumn]))
	row.Reference, ofReference = parseReference(row.spelling)
	_, ofEarlier := table.named.earlierIn(line)
	err := cmp.Or(table.checkCells(line), ofRecipient, ofAmount, ofReference, ofEarlier)
	for _, shared := range table.settings {
		err = cmp.Or(err, shared.check(line))
	}
	return row, err
}
