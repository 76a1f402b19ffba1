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
func Open(text []byte, names ...string) (*Table, error) {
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
		strings.Join(fewest, " or "), strings.Join(names, ", "))
}

// Optional returns the position of a column that may be missing, in which case all of its cells are empty.
func (t *Table) Optional(name string) int {
	columns, _, _ := t.Header.find([]string{name}) // Of two with the name, the first counts.
	return columns[0]
}

func (r Row) find(names []string) (columns []int, missing []string, err error) {
	for _, name := range names {
		isNamed := func(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), name) }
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
