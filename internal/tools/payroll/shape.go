package payroll

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"trestle.example/trestle/internal/plumbing/sheet"
)

// A file that is typed, or printed by a script, can be good CSV and still fall into other cells than its writer meant.

var likeAddress = regexp.MustCompile(`^[^\pL\pN]*(?:0[xX])?[[:xdigit:]]{36,}[^\pL\pN]*$`)

// hidesRow reports whether a cell runs over the end of its line, and holds what would otherwise be another row's recipient.
func hidesRow(line sheet.Row, separator rune) bool {
	return slices.ContainsFunc(line.Cells, func(cell string) bool {
		return strings.Contains(cell, "\n") && strings.Count(cell, string(separator)) >= 2 &&
			slices.ContainsFunc(strings.FieldsFunc(cell, func(r rune) bool { return r == '\n' || r == separator }), likeAddress.MatchString)
	})
}

// plainAmount is the name that a file gives its column of amounts to say that none of them has a comma.
const plainAmount = "plain_amount"

var (
	twoNumbers       = regexp.MustCompile(`^[\s$]*[\d.]+,[\d.]+[\s$]*$`)
	splitAtThousands = regexp.MustCompile(`^[\s$]*[1-9]\d{0,2},\d{3}(?:\.\d*)?[\s$]*(?i:USD\w?\s*)?$`)
	splitAtCents     = regexp.MustCompile(`^[\s$]*\d(?:[\d\pZ'’]*|\d{0,2}(?:\.\d{3})+),\d{1,3}[\s$]*(?i:USD\w?\s*)?$`)
)

// shape is a table, with what its header and its rows say of the whole file.
type shape struct {
	*sheet.Table
	named *payers
	// settings are the cells that named comes from.
	settings []setting
	// mayBeCut means that a comma in an amount would end its cell.
	mayBeCut bool
}

func shapeOf(table *sheet.Table, lines []sheet.Row) *shape {
	s := &shape{Table: table, mayBeCut: table.Separator == ',' && !slices.Contains(table.Like(plainAmount), table.Columns[amountColumn])}
	s.named, s.settings = namedPayers(table, lines)
	return s
}

// checkCells refuses a row that a separator outside quotation marks may have cut in the wrong place, as in 1,250.00.
// SECURITY: it takes no hint from other rows, and a row's width excuses nothing, since the cut fills up a row that lacks a cell.
func (s *shape) checkCells(line sheet.Row) error {
	at := s.Columns[amountColumn]
	amount, next := strings.TrimSpace(line.Cell(at)), strings.TrimSpace(line.Cell(at+1))
	if s.mayBeCut && next != "" && '0' <= next[0] && next[0] <= '9' && line.Spells(line.Cell(at)+","+line.Cell(at+1)) {
		name := strings.TrimSpace(s.Header.Cell(at + 1))
		var whole string
		switch joined := amount + "," + next; {
		case splitAtThousands.MatchString(joined):
			whole = amount + next
		case splitAtCents.MatchString(joined):
			whole = strings.ReplaceAll(amount, ".", "") + "." + next
		case (name == "" || len(line.Cells) != len(s.Header.Cells)) && twoNumbers.MatchString(line.Cell(at)+","+line.Cell(at+1)):
			whole = strconv.Quote(joined)
		}
		place := "the next cell"
		if name != "" {
			place = "the column " + name
		}
		if whole != "" {
			return fmt.Errorf("%s,%s may be one amount, %s, or the amount %s with %s in %s; write the first without a comma. For the second, "+
				"write the amount with a point and its cents, or if no amount has a comma, rename the column amount to %s",
				line.Cell(at), line.Cell(at+1), whole, amount, next, place, plainAmount)
		}
	}
	if !line.IsEmptyFrom(len(s.Header.Cells)) {
		return errors.New("it has more cells than the header; put a cell that holds the separator in quotation marks")
	}
	return nil
}
