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

var likeAddress = regexp.MustCompile(`^[^\pL\pN]*(?:0[xX])?[[:xdigit:]]{36,}[^\pL\pN]*$`)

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
	named *Payer

	isRagged       bool    // some row leaves out its last cells
	isPadded       bool    // some row ends with an empty cell
	isLastOptional bool    // a row is whole without its last cell
	isNamedText    bool    // the name of the column after the amount says that it has texts
	hasWords       [2]bool // that column, and the next, have some
	// The rest is what the column after the amount has in rows that are unlikely to be cut.
	hasNumbers   bool
	hasTriples   bool // numbers of just three digits
	hasThousands bool // a number beside an amount of 1000 or more
}

var (
	twoNumbers       = regexp.MustCompile(`^[\s$]*[\d.]+,[\d.]+[\s$]*$`)
	splitAtThousands = regexp.MustCompile(`^[\s$]*[1-9]\d{0,2},\s*\d{3}(?:\.\d*)?[\s$]*(?i:USD\w?\s*)?$`)
	splitAtCents     = regexp.MustCompile(`^[\s$]*\d[\d\pZ'’]*,\d\d?[\s$]*$`)
	plainNumber      = regexp.MustCompile(`^\d+(?:\.\d+)?$`)
	nameOfTexts      = regexp.MustCompile(`(?i)note|memo|comment|remark|description|name`)
)

func shapeOf(table *sheet.Table, lines []sheet.Row) *shape {
	at, width := table.Columns[amountColumn], len(table.Header.Cells)
	s := &shape{
		Table: table, named: namedPayer(table, lines),
		isLastOptional: !slices.Contains(table.Columns, width-1), isNamedText: nameOfTexts.MatchString(table.Header.Cell(at + 1)),
	}
	for _, line := range lines {
		s.isRagged = s.isRagged || len(line.Cells) < width
		s.isPadded = s.isPadded || len(line.Cells) >= width && line.IsEmptyFrom(width-1)
		for i := range s.hasWords {
			s.hasWords[i] = s.hasWords[i] || strings.ContainsFunc(line.Cell(at+1+i), unicode.IsLetter)
		}
		next := strings.TrimSpace(line.Cell(at + 1))
		if s.hasTriples && s.hasThousands || !isNumber(next) {
			continue
		}
		if joined := line.Cell(at) + "," + next; !isLikelyCut(line.Cell(at), next) && !splitAtCents.MatchString(joined) {
			amount, _ := parseAmount(line.Cell(at))
			s.hasNumbers, s.hasTriples, s.hasThousands = true, s.hasTriples || len(next) == 3, s.hasThousands || amount >= 1000*protocol.Unit
		}
	}
	return s
}

func beginsWithDigit(cell string) bool { return cell != "" && '0' <= cell[0] && cell[0] <= '9' }

func isNumber(cell string) bool { return beginsWithDigit(cell) && plainNumber.MatchString(cell) }

// isLikelyCut reports whether two cells look like the halves of one amount. 900 and 101 do not, since no usual bridge carries so much.
func isLikelyCut(amount, next string) bool {
	if !splitAtThousands.MatchString(amount + "," + next) {
		return false
	}
	thousands, _ := parseAmount(amount)
	return 1000*thousands <= protocol.DefaultLaneLimits.Max() || next[0] == '0'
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
	next := strings.TrimSpace(line.Cell(at + 1))
	if s.Separator != ',' || !beginsWithDigit(next) {
		return false
	}
	switch joined := line.Cell(at) + "," + line.Cell(at+1); {
	case (s.isRagged || len(line.Cells) > len(s.Header.Cells) || s.Header.Cell(at+1) == "") && twoNumbers.MatchString(joined):
		return true
	case s.Columns[recipientColumn] > at: // A cut would have moved the address out of its column.
		return false
	case !s.isLastOptional: // A cut row would have left out its reference.
		return s.Columns[referenceColumn] == at+1 && strings.Contains(next, ".") && splitAtThousands.MatchString(joined)
	case splitAtCents.MatchString(joined):
		return !s.isPadded && (s.isNamedText || s.hasWords[0] && !s.hasNumbers)
	case s.isNamedText || s.hasWords[0]:
		return splitAtThousands.MatchString(joined)
	case !isLikelyCut(line.Cell(at), next):
		return false
	case s.hasWords[1] && isNumber(line.Cell(at+2)): // A number has been pushed among texts.
		return true
	case strings.Contains(next, "."):
		return !s.hasThousands
	}
	return !s.hasTriples
}
