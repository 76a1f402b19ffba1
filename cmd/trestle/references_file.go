package main

import (
	"encoding/csv"
	"fmt"
	"regexp"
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
		if isRow(line, len(references) == 0) {
			return nil, fmt.Errorf("%s has %+q, which looks like a row of a table, such as a payroll or its results; "+
				"save only the references, one on each line, or put that line in quotation marks if all of it is one", path, line)
		}
		references = append(references, client.Text(line))
	}
	return references, nil
}

// isRow reports whether one of a payroll's separators splits a line into cells that look like a table's.
func isRow(line string, isFirst bool) bool {
	for _, separator := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(line))
		reader.Comma, reader.LazyQuotes = separator, true
		cells, err := reader.Read()
		if err != nil || len(cells) < 2 {
			continue
		}
		has := func(matches func(string) bool) bool {
			return slices.ContainsFunc(cells, func(cell string) bool { return matches(strings.TrimSpace(cell)) })
		}
		names := func(column string) bool {
			return has(func(cell string) bool { return strings.EqualFold(cell, column) })
		}
		isHeader := names("reference") && (isFirst || names("recipient")) // A payroll may have titles above it.
		hasClearedColumn := cells[0] == "" || cells[len(cells)-1] == ""
		figures := len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !isFigure(cell) }))
		isMixed := separator != '|' && figures > 0 && figures < len(cells) // a reference beside its recipient or amount
		if isHeader || hasClearedColumn || isMixed || len(cells) > 2 && has(common.IsHexAddress) {
			return true
		}
	}
	return false
}

// likeAmount takes a dollar sign, and any way to group digits.
var likeAmount = regexp.MustCompile(`^(\$\p{Zs}?)?\d[\d.,'’\p{Zs}]*\$?$`)

func isFigure(cell string) bool { return common.IsHexAddress(cell) || likeAmount.MatchString(cell) }
