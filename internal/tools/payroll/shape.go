package payroll

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"trestle.example/trestle/internal/plumbing/sheet"
	"trestle.example/trestle/protocol"
)

// A file that is typed, or printed by a script, can be good CSV and still fall into other cells than its writer meant.

var likeAddress = regexp.MustCompile(`^\s*(?:0[xX])?[[:xdigit:]]{36,}\s*$`)

// hidesRow reports whether a cell runs over the end of its line, and holds what would otherwise be another row's recipient.
func hidesRow(line sheet.Row, separator rune) bool {
	return slices.ContainsFunc(line.Cells, func(cell string) bool {
		return strings.Contains(cell, "\n") && strings.Count(cell, string(separator)) >= 2 &&
			slices.ContainsFunc(strings.FieldsFunc(cell, func(r rune) bool { return r == '\n' || r == separator }), likeAddress.MatchString)
	})
}

// shape is a table, with what its rows together show about the cell after the amount.
// SECURITY: that decides only whether a row is refused, and never what it pays.
type shape struct {
	*sheet.Table
	payer, direction int // the positions of the optional columns

	isRagged       bool // some row leaves out its last cells
	isPadded       bool // some row ends with an empty cell
	isLastOptional bool // a row is whole without its last cell
	hasWords       bool // the column after the amount is one of texts
	hasNumbers     bool // it has a number that cannot be the rest of an amount
	hasThousands   bool // some amount of 1000 or more is in one cell
}

var (
	twoNumbers       = regexp.MustCompile(`^[\s$]*[\d.]+,[\d.]+[\s$]*$`)
	splitAtThousands = regexp.MustCompile(`^[\s$]*[1-9]\d{0,2},\d{3}(?:\.\d*)?[\s$]*(?i:USD\w?\s*)?$`)
	splitAtCents     = regexp.MustCompile(`^[\s$]*\d[\d\pZ'’]*,\d\d?[\s$]*$`)
	nameOfTexts      = regexp.MustCompile(`(?i)note|memo|comment|remark|description|name`)
)

func shapeOf(table *sheet.Table, lines []sheet.Row) *shape {
	at, width := table.Columns[amountColumn], len(table.Header.Cells)
	s := &shape{
		Table: table, payer: table.Optional(columnNames[payerColumn]), direction: table.Optional(columnNames[directionColumn]),
		isLastOptional: !slices.Contains(table.Columns, width-1), hasWords: nameOfTexts.MatchString(table.Header.Cell(at + 1)),
	}
	for _, line := range lines {
		s.isRagged = s.isRagged || len(line.Cells) < width
		s.isPadded = s.isPadded || len(line.Cells) >= width && line.IsEmptyFrom(width-1)
		switch next := line.Cell(at + 1); {
		case strings.ContainsFunc(next, unicode.IsLetter):
			s.hasWords = true
		case (!s.hasNumbers || !s.hasThousands) && strings.ContainsFunc(next, unicode.IsDigit):
			joined := line.Cell(at) + "," + next
			amount, _ := parseAmount(line.Cell(at))
			s.hasNumbers = s.hasNumbers || !splitAtThousands.MatchString(joined) && !splitAtCents.MatchString(joined)
			s.hasThousands = s.hasThousands || amount >= 1000*protocol.Unit
		}
	}
	return s
}

// checkCells refuses a row that a separator outside quotation marks may have cut in the wrong place, as in 1,250.00.
func (s *shape) checkCells(line sheet.Row) error {
	if at := s.Columns[amountColumn]; s.maySplitAmount(line) {
		return fmt.Errorf("%s,%s may be one amount; if so, write it without a comma, and if not, write the amount with a point and its cents, "+
			"and give every row one cell for each name in the header", line.Cell(at), line.Cell(at+1))
	}
	if !line.IsEmptyFrom(len(s.Header.Cells)) {
		return errors.New("it has more cells than the header; put a cell that holds the separator in quotation marks")
	}
	return nil
}

// maySplitAmount doubts even a row that is as wide as the header, since the cut itself fills up a row that leaves out its last cell.
func (s *shape) maySplitAmount(line sheet.Row) bool {
	at := s.Columns[amountColumn]
	next := line.Cell(at + 1)
	if s.Separator != ',' || next == "" || next[0] < '0' || next[0] > '9' {
		return false
	}
	switch joined := line.Cell(at) + "," + next; {
	case (s.isRagged || len(line.Cells) > len(s.Header.Cells) || s.Header.Cell(at+1) == "") && twoNumbers.MatchString(joined):
		return true
	case s.Columns[recipientColumn] > at: // A cut would have moved the address out of its column.
		return false
	case !splitAtThousands.MatchString(joined):
		return s.isLastOptional && s.hasWords && !s.hasNumbers && !s.isPadded && splitAtCents.MatchString(joined)
	case strings.Contains(next, "."):
		return !s.hasNumbers || !s.hasThousands
	}
	return s.isLastOptional && !s.hasNumbers
}
