package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// headBytes is how far into a file its header is looked for.
const headBytes = 64 << 10

// Table is the text of a CSV file whose header has been found.
type Table struct {
	Separator rune
	Header    Row
	// Columns has the position of each column that was asked for.
	Columns []int

	text []byte
}

// Row is one row. Its Number is the one that a spreadsheet shows, from 1.
type Row struct {
	Number int
	Cells  []string

	text []byte // as the file has it
}

// Spells reports whether the file has some text in this row, with no quotation mark inside it.
func (r Row) Spells(text string) bool { return bytes.Contains(r.text, []byte(text)) }

// Cell returns the cell at a position, which is empty outside the row.
func (r Row) Cell(position int) string {
	if position < 0 || position >= len(r.Cells) {
		return ""
	}
	return r.Cells[position]
}

// IsEmptyFrom reports whether the row has only white space from a position on.
func (r Row) IsEmptyFrom(position int) bool {
	return !slices.ContainsFunc(r.Cells[min(position, len(r.Cells)):], func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// Open finds the first row that has all of some names, in any case and order. That row decides the separator.
// A name such as "a or b" stands for either.
func Open(text []byte, names ...string) (*Table, error) {
	text = bytes.TrimLeft(text, "\ufeff") // A second mark would make a quoted first cell malformed.
	head := text[:min(len(text), headBytes)]
	if bytes.IndexByte(head, 0) >= 0 {
		return nil, errors.New(`it is not a text file in UTF-8; save it as "CSV UTF-8"`)
	}
	if bytes.Count(head, []byte("\r")) > 2*bytes.Count(head, []byte("\n")) { // Excel's "CSV (Macintosh)" ends its lines so.
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	fewest := names
	for _, separator := range ",;\t|" {
		for row, err := range (&Table{Separator: separator, text: text[:len(head)]}).Rows() {
			if err != nil { // A title need not be valid CSV.
				continue
			}
			columns, missing, err := row.find(names)
			if len(missing) == 0 {
				return &Table{separator, row, columns, text}, err
			} else if len(missing) < len(fewest) {
				fewest = missing
			}
		}
	}
	return nil, fmt.Errorf("it has no column named %s; a header row must name the columns %s, with commas, semicolons or tabs between them",
		strings.Join(usual(fewest), " or "), strings.Join(usual(names), ", "))
}

func usual(names []string) (first []string) {
	for _, name := range names {
		name, _, _ = strings.Cut(name, " or ")
		first = append(first, name)
	}
	return first
}

// Optional returns the position of the first column that is Like a name. If there is none, all cells at that position are empty.
func (t *Table) Optional(name string) int { return append(t.Like(name), -1)[0] }

// Like returns the position of every column whose Latin letters spell one of some names.
// SECURITY: nothing says that an optional column was passed over, so no stray byte, mark or number in its name may hide it.
func (t *Table) Like(names ...string) (columns []int) {
	for at, cell := range t.Header.Cells {
		if slices.ContainsFunc(names, func(name string) bool { return lettersOf(cell) == lettersOf(name) }) {
			columns = append(columns, at)
		}
	}
	return columns
}

func lettersOf(name string) string {
	return only(strings.ToLower(norm.NFKC.String(name)), func(r rune) bool { return 'a' <= r && r <= 'z' })
}

// visible returns what a reader sees of a name. Its signs stay, since "amount €" is not "amount".
func visible(name string) string {
	return strings.TrimSpace(only(name, func(r rune) bool {
		return !unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
	}))
}

func only(text string, keep func(rune) bool) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !keep(r) }), "")
}

func (r Row) find(names []string) (columns []int, missing []string, err error) {
	for _, name := range names {
		spellings := strings.Split(name, " or ")
		isNamed := func(cell string) bool { return slices.Contains(spellings, strings.ToLower(visible(cell))) }
		position := slices.IndexFunc(r.Cells, isNamed)
		if columns = append(columns, position); position < 0 {
			missing = append(missing, name)
		} else if slices.ContainsFunc(r.Cells[position+1:], isNamed) {
			err = fmt.Errorf("row %d names two columns %s; rename one", r.Number, name)
		}
	}
	return columns, missing, err
}

// Rows yields each row that is not empty, including the header and any above it. A malformed one comes with an error.
func (t *Table) Rows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		reader := csv.NewReader(bytes.NewReader(t.text))
		reader.Comma, reader.FieldsPerRecord = t.Separator, -1
		for breaks := 0; ; { // Those inside cells do not count as rows.
			start := reader.InputOffset()
			cells, err := reader.Read()
			if errors.Is(err, io.EOF) {
				return
			}
			var line int
			if malformed, is := errors.AsType[*csv.ParseError](err); is {
				line, err = malformed.StartLine, errors.New("a quotation mark is not closed, or is inside a cell that is not in quotation marks")
			} else {
				line, _ = reader.FieldPos(0)
			}
			if row := (Row{line - breaks, cells, t.text[start:reader.InputOffset()]}); (err != nil || !row.IsEmptyFrom(0)) && !yield(row, err) {
				return
			}
			for _, cell := range cells {
				breaks += strings.Count(cell, "\n")
			}
		}
	}
}
