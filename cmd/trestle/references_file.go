package main

import (
	"encoding/csv"
	"fmt"
	"strings"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

// readReferences reads a file with a text on each line.
// SECURITY: any line can be cancelled as a text, so a table's rows would be called cancelled, and still be paid.
func readReferences(path string) (references []client.Reference, _ error) {
	content, err := fsutil.ReadText(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.FieldsFuncSeq(string(content), func(r rune) bool { return r == '\n' || r == '\r' }) {
		if cells := cellsOf(line); len(cells) > 1 {
			return nil, fmt.Errorf("%s has %+q, which may be one reference, or a row of a table with the cells %+q; "+
				"put the line in quotation marks if all of it is one, or save only the references, one on each line", path, line, cells)
		}
		references = append(references, client.Text(line))
	}
	return references, nil
}

// cellsOf returns the cells into which one of a payroll's separators splits a line, if any does.
func cellsOf(line string) []string {
	for _, separator := range ",;\t|" {
		if !strings.ContainsRune(line, separator) {
			continue
		}
		reader := csv.NewReader(strings.NewReader(line))
		reader.Comma = separator
		if cells, err := reader.Read(); err != nil { // Its quotation marks do not hold it together.
			return strings.Split(line, string(separator))
		} else if len(cells) > 1 {
			return cells
		}
	}
	return nil
}
