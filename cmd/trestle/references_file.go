package main

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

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
		names := func(column string) bool {
			return hasCell(line, 2, func(cell string) bool { return strings.EqualFold(cell, column) })
		}
		isHeader := names("reference") && (len(references) == 0 || names("recipient")) // A payroll may have titles above it.
		if isHeader || hasCell(line, 3, common.IsHexAddress) {
			return nil, fmt.Errorf("%s has %+q, which looks like a row of a table, such as a payroll or its results; "+
				"save only the references, one on each line, or use --ref if that whole line is one", path, line)
		}
		references = append(references, client.Text(line))
	}
	return references, nil
}

// hasCell reports whether one of a payroll's separators splits a line into enough cells, of which one matches.
func hasCell(line string, fewest int, matches func(string) bool) bool {
	for _, separator := range ",;\t|" {
		if !strings.ContainsRune(line, separator) {
			continue
		}
		reader := csv.NewReader(strings.NewReader(line))
		reader.Comma, reader.LazyQuotes = separator, true
		cells, err := reader.Read()
		if err == nil && len(cells) >= fewest && slices.ContainsFunc(cells, func(cell string) bool { return matches(strings.TrimSpace(cell)) }) {
			return true
		}
	}
	return false
}
