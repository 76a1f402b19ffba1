package payroll

import (
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
)

// ReferenceIn returns the reference that a text names as a cell of a payroll or of its results: without CSV's quotation marks,
// and without an apostrophe in front. It returns the text if that has neither.
func ReferenceIn(text string) string {
	if !strings.HasPrefix(text, `"`) && !strings.HasPrefix(text, "'") {
		return text
	}
	cell := text
	if cells, err := csv.NewReader(strings.NewReader(text)).Read(); err == nil && len(cells) == 1 {
		cell = cells[0]
	}
	if reference, err := parseReference(cell); err == nil {
		return reference
	}
	return text
}

// OtherPayers returns, for each of some references, a payer besides the given one that has had it as a row, by the results
// files in some folders. A cancellation does not stop that payer.
func OtherPayers(references []string, payer Payer, folders ...string) (map[string]Payer, error) {
	isWanted, others := map[string]bool{}, map[string]Payer{}
	for _, reference := range references {
		isWanted[reference] = true
	}
	paths, failure := resultsIn(folders...)
	for _, path := range paths {
		err := readResults(path, false, func(old Row) {
			if isWanted[old.Reference] && old.Payer != payer && old.Result != Cancelled {
				others[old.Reference] = old.Payer
			}
		})
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s: %w", path, err))
		}
	}
	return others, failure
}
