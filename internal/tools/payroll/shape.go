package payroll

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"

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
// SECURITY: that decides only whether a row is refused, and never what it pays. A cut at the thousands is excused only by references that count up.
type shape struct {
	*sheet.Table
	named *payers
	// settings are the cells that named comes from.
	settings []setting

	isRagged    bool // some row leaves out its last cells
	isNamedText bool // the name of the column after the amount says that it has texts
	hasWords    bool // that column has some
	hasNumbers  bool // it has one that cannot be the rest of an amount
	countsRows  bool // it numbers the rows, as no cents would
	// hasNumber tells which whole numbers up to 1,000 it has.
	hasNumber [1001]bool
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
	s := &shape{Table: table, isNamedText: nameOfTexts.MatchString(table.Header.Cell(at + 1))}
	s.named, s.settings = namedPayers(table, lines)
	for _, line := range lines {
		s.isRagged = s.isRagged || len(line.Cells) < width
		s.hasWords = s.hasWords || strings.ContainsFunc(line.Cell(at+1), unicode.IsLetter)
		if number, err := strconv.ParseUint(strings.TrimSpace(line.Cell(at+1)), 10, 16); err == nil && number <= 1000 {
			s.hasNumber[number] = true
		}
		if !s.hasNumbers && plainNumber.MatchString(strings.TrimSpace(line.Cell(at+1))) {
			joined := s.pairOf(line).joined()
			s.hasNumbers = !splitAtThousands.MatchString(joined) && !splitAtCents.MatchString(joined)
		}
	}
	s.countsRows = countsUp(lines, at+1)
	return s
}

// countsUp reports whether a column goes 1, 2, or has at least three numbers of which each follows the last.
func countsUp(lines []sheet.Row, column int) bool {
	first := 0
	for i, line := range lines {
		number, err := strconv.Atoi(strings.TrimSpace(line.Cell(column)))
		if i == 0 {
			first = number
		}
		if err != nil || number != first+i {
			return false
		}
	}
	return len(lines) > 2 || len(lines) == 2 && first == 1
}

// pair is a row's amount and the cell after it.
type pair struct{ amount, next, nextName string }

func (s *shape) pairOf(line sheet.Row) pair {
	at := s.Columns[amountColumn]
	return pair{line.Cell(at), line.Cell(at + 1), s.Header.Cell(at + 1)}
}

func (p pair) joined() string { return strings.TrimSpace(p.amount) + "," + strings.TrimSpace(p.next) }

// fits reports whether a bridge could carry as many thousands as the first cell says.
func (p pair) fits(largest protocol.Amount) bool {
	thousands, _ := parseAmount(p.amount)
	return 1000*thousands <= largest
}

// doubt names both readings.
func (p pair) doubt() string {
	amount, next := strings.TrimSpace(p.amount), strings.TrimSpace(p.next)
	joined, place := strconv.Quote(p.joined()), "the next cell"
	if splitAtThousands.MatchString(p.joined()) {
		joined = amount + next
	} else if splitAtCents.MatchString(p.joined()) {
		joined = amount + "." + next
	}
	if name := strings.TrimSpace(p.nextName); name != "" {
		place = "the column " + name
	}
	return fmt.Sprintf("%s,%s may be one amount, %s, or the amount %s with %s in %s; write the first without a comma, or the second with a point and its cents, "+
		"and give every row one cell for each name in the header", p.amount, p.next, joined, amount, next, place)
}

// checkCells refuses a row that a separator outside quotation marks may have cut in the wrong place, as in 1,250.00.
// It returns a pair such as 900,101, which can be one amount only on a bridge that carries more than the usual.
func (s *shape) checkCells(line sheet.Row) (large *pair, _ error) {
	p := s.pairOf(line)
	if next := strings.TrimSpace(p.next); s.Separator == ',' && next != "" && '0' <= next[0] && next[0] <= '9' && line.Spells(p.amount+","+p.next) {
		readsBothWays := splitAtThousands.MatchString(p.joined()) && (s.isWholeIfJoined(line) || s.mayLackReference(line))
		if s.looksCut(line) || readsBothWays && (next[0] == '0' || p.fits(protocol.DefaultLaneLimits.Max())) {
			return nil, errors.New(p.doubt())
		} else if readsBothWays {
			large = new(p)
		}
	}
	if !line.IsEmptyFrom(len(s.Header.Cells)) {
		return nil, errors.New("it has more cells than the header; put a cell that holds the separator in quotation marks")
	}
	return large, nil
}

// isWholeIfJoined reports whether a row would still be a payment if its amount took in the next cell, and the later ones moved up.
// Its width shows nothing, since the cut itself fills up a row that leaves out its last cell.
func (s *shape) isWholeIfJoined(line sheet.Row) bool {
	reference := s.Columns[referenceColumn]
	return !s.isHeldByAddress(line) && (reference < s.Columns[amountColumn] || strings.TrimSpace(line.Cell(reference+1)) != "")
}

// mayLackReference reports whether the reference of a row such as ADDRESS,2,500 may be the rest of its amount. One that comes just
// before or after another row's number is a reference.
func (s *shape) mayLackReference(line sheet.Row) bool {
	at := s.Columns[amountColumn] + 1
	if s.Columns[referenceColumn] != at {
		return false
	}
	number, err := strconv.Atoi(strings.TrimSpace(line.Cell(at)))
	return err != nil || number < 1 || number >= 1000 || !s.hasNumber[number-1] && !s.hasNumber[number+1]
}

// isHeldByAddress reports whether a cut would have moved an address out of its column.
func (s *shape) isHeldByAddress(line sheet.Row) bool {
	return slices.ContainsFunc([]int{s.Columns[recipientColumn], s.Optional(columnNames[payerColumn])}, func(at int) bool {
		return at > s.Columns[amountColumn] && common.IsHexAddress(strings.TrimSpace(line.Cell(at)))
	})
}

// looksCut reports whether the cell after a row's amount could be the rest of it, and does not suit its own column.
func (s *shape) looksCut(line sheet.Row) bool {
	at, isText := s.Columns[amountColumn], s.isNamedText || s.hasWords
	switch joined := s.pairOf(line).joined(); {
	case (s.isRagged || len(line.Cells) > len(s.Header.Cells) || s.Header.Cell(at+1) == "") && twoNumbers.MatchString(line.Cell(at)+","+line.Cell(at+1)):
		return true
	case !s.isWholeIfJoined(line):
		mayBeCents := splitAtCents.MatchString(joined) && (isText || len(strings.TrimSpace(line.Cell(at+1))) > 1 && !s.hasNumbers)
		return s.mayLackReference(line) && (mayBeCents || strings.Contains(joined, ".") && splitAtThousands.MatchString(joined))
	case splitAtCents.MatchString(joined) && s.Columns[referenceColumn] > at: // Under another reference, the mended row would be paid again.
		wouldMisfit := s.Columns[referenceColumn] > at+1 && s.hasNumbers && !isText && strings.ContainsFunc(line.Cell(at+2), unicode.IsLetter)
		return !s.countsRows && !wouldMisfit
	case splitAtCents.MatchString(joined):
		return isText && (s.isNamedText || !s.hasNumbers)
	default:
		return isText && splitAtThousands.MatchString(joined)
	}
}

// checkLargeSplits settles, for unpaid rows, what checkCells could not without the bridge.
func (r *Run) checkLargeSplits(ctx context.Context, pending []*Row) error {
	doubtful := those(pending, func(row *Row) bool { return row.large != nil })
	if len(doubtful) == 0 {
		return nil
	}
	quote, err := r.Bridge.Quote(ctx, r.Payer.Direction, doubtful[0].Amount)
	if err != nil {
		return err
	}
	return splitWithin(doubtful, quote.Maximum).orNil()
}

func splitWithin(rows []*Row, largest protocol.Amount) (problems Problems) {
	for _, row := range rows {
		if row.large != nil && row.large.fits(largest) {
			problems = append(problems, Problem{row.Number, row.large.doubt()})
		}
	}
	return problems
}
