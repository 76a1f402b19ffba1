package payroll

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/sheet"
	"trestle.example/trestle/protocol"
)

// payers are the accounts that a file names.
//
// SECURITY: they are in the file and in no flag, so that every copy of it meets the same references.
type payers struct {
	Payer
	// earlier are other accounts whose payments of the rows count, in either direction. They must have cancelled all other rows.
	// The payer's own stands for its other direction.
	earlier        []common.Address
	earlierColumns []int
}

// SECURITY: a column that is passed over for its spelling, or for being the second, has its accounts' rows paid again.
var nameOfEarlier = regexp.MustCompile(`(?i)^\s*earlier[\s_-]*payers?[\s\d_.-]*$`)

// namedPayers reads the columns payer, direction, route and earlier_payer. One of the first two counts if any of its cells is an address or a direction, since a file may use the name for something else.
func namedPayers(table *sheet.Table, lines []sheet.Row) (_ *payers, settings []setting) {
	find := func(column string, counts func(string) bool) string {
		at := table.Optional(column)
		for _, line := range lines {
			if text := strings.ToLower(strings.TrimSpace(line.Cell(at))); counts(text) {
				settings = append(settings, setting{column, text, at, line.Number})
				return text
			}
		}
		return ""
	}
	isDirection := func(text string) bool { return slices.Contains(protocol.Directions[:], protocol.Direction(text)) }
	named := &payers{Payer: Payer{
		Address:   common.HexToAddress(find(columnNames[payerColumn], common.IsHexAddress)),
		Direction: cmp.Or(protocol.Direction(find(columnNames[directionColumn], isDirection)), protocol.Deposits),
		Route:     find(routeColumn, func(text string) bool { return text != "" }), // SECURITY: a misspelt name must not mean the first route.
	}}
	for at, name := range table.Header.Cells {
		if nameOfEarlier.MatchString(name) {
			named.earlierColumns = append(named.earlierColumns, at)
		}
	}
	isListed := map[common.Address]bool{{}: true}
	for _, line := range lines {
		addresses, _ := named.earlierIn(line) // parseRow reports the error.
		for _, address := range addresses {
			if !isListed[address] {
				named.earlier, isListed[address] = append(named.earlier, address), true
			}
		}
	}
	return named, settings
}

func (p *payers) earlierIn(line sheet.Row) (addresses []common.Address, _ error) {
	for _, at := range p.earlierColumns {
		if cell := strings.TrimSpace(line.Cell(at)); cell != "" {
			address, err := protocol.ParseAddress(cell)
			if err != nil {
				return nil, fmt.Errorf("its earlier_payer: %w", err)
			}
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// setting is a cell that speaks for the whole file.
type setting struct {
	name, text  string
	column, row int
}

func (s setting) check(line sheet.Row) error {
	if cell := strings.TrimSpace(line.Cell(s.column)); cell != "" && !strings.EqualFold(cell, s.text) {
		return fmt.Errorf("its %s is not that of row %d, and a run has only one; split the file, or rename the column if it means something else", s.name, s.row)
	}
	return nil
}
