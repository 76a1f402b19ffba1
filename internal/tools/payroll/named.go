package payroll

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/sheet"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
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

// likeDirection matches what is meant as a direction, even if it is misspelt.
var likeDirection = regexp.MustCompile(`^\PL*(?:deposit|payout|burn)`)

// namedPayers reads the columns payer, direction, route and earlier_payer, and each further column of such a name. One of the first two
// counts if any of its cells looks like an address or a direction, since a file may use the name for something else.
func namedPayers(table *sheet.Table, lines []sheet.Row) (_ *payers, settings []setting) {
	find := func(name string, counts func(string) bool, validate func(string) error) string {
		first := setting{name: name, validate: validate}
		for _, at := range table.Like(name) {
			if i := slices.IndexFunc(lines, func(line sheet.Row) bool { return counts(settingIn(line, at)) }); i >= 0 {
				first.text, first.row, first.column = cmp.Or(first.text, settingIn(lines[i], at)), cmp.Or(first.row, lines[i].Number), at
				settings = append(settings, first)
			}
		}
		return first.text
	}
	named := &payers{earlierColumns: table.Like("earlier_payer", "earlier_payers"), Payer: Payer{
		Address:   common.HexToAddress(find(columnNames[payerColumn], likeAddress.MatchString, checkAddress)),
		Direction: cmp.Or(protocol.Direction(find(columnNames[directionColumn], likeDirection.MatchString, checkDirection)), protocol.Deposits),
		// SECURITY: a misspelt name must not mean the first route. Plan refuses it.
		Route: find(routeColumn, func(text string) bool { return text != "" }, func(string) error { return nil }),
	}}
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
	validate    func(string) error
}

// settingIn returns what a reader sees of a cell, in lower case.
func settingIn(line sheet.Row, column int) string {
	return strings.ToLower(transfer.CleanReference(line.Cell(column)))
}

func (s setting) check(line sheet.Row) error {
	if line.Number == s.row {
		if err := s.validate(s.text); err != nil {
			return fmt.Errorf("its %s %q %w; correct it, or rename the column if it means something else", s.name, s.text, err)
		}
	}
	if cell := line.Cell(s.column); cell == "" || strings.EqualFold(cell, s.text) {
		return nil
	} else if cell = settingIn(line, s.column); cell != "" && cell != s.text {
		return fmt.Errorf("its %s is not that of row %d, and a run has only one; split the file, or rename the column if it means something else", s.name, s.row)
	}
	return nil
}

func checkAddress(text string) error {
	if !common.IsHexAddress(text) {
		return errors.New("is not an address")
	}
	return nil
}

func checkDirection(text string) error {
	if !slices.Contains(protocol.Directions[:], protocol.Direction(text)) {
		return errors.New("is neither deposits nor payouts")
	}
	return nil
}
