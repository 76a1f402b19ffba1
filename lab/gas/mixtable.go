package main

import (
	"errors"
	"fmt"
	"sync"

	"trestle.example/trestle/internal/testrig/thirdparty"
)

// mixSteps are the rows of the table of ends with every part. A target is for Osaka and the stand-in, and zero is none.
var mixSteps = []struct {
	step
	target uint64
}{
	{stepOf("Mint and signed burn, on a bridge that has moved", "moved_mint", "moved_burn"), 23_000},
	{stepOf("The same on a new bridge", "new_mint", "new_burn"), 21_500},
	{stepOf("Deposit and release, with no tags on Ashgrove", "deposit", "release"), 1_500},
	{stepOf("A batched fill and its repayment", "fill", "repayment"), 10_500},
	{stepOf("What fills add to other mints", "added_to_mint"), 20},
	{stepOf("The same among 100 separate deposits", "added_to_single_mint"), 20},
	{stepOf("An onward transfer on Ashgrove, among 1,500 with their own refund addresses", "onward"), 6_000},
	{stepOf("The same among 100", "onward_few"), 0},
	{stepOf("The same alone", "onward_alone"), 0},
	{stepOf("Fast deposit, among 1,500", "deposit_fast"), 0},
	{stepOf("Signed burn with a fee, among 500", "burn_with_fee"), 0},
	{stepOf("Signed onward burn, among 500", "burn_onward"), 0},
	{stepOf("Signed burn, among 100 of one owner", "burn_busy"), 0},
	{stepOf("Signed deposit with a fee, among 100", "deposit_with_fee"), 0},
	{stepOf("A payroll's row as a deposit, among 200", "deposit_row"), 0},
	{stepOf("A payroll's row as a burn, among 200", "burn_row"), 0},
}

// measureMixes returns the figures of each setting, by its name.
func measureMixes(usdc *thirdparty.Contracts) (map[string]figures, error) {
	all := settings(usdc)
	columns, failures := make([]figures, len(all)), make([]error, len(all))
	var measuring sync.WaitGroup
	for i, s := range all {
		measuring.Go(func() {
			if columns[i], failures[i] = s.measureMix(); failures[i] != nil {
				failures[i] = fmt.Errorf("%s: %w", s, failures[i])
			}
		})
	}
	measuring.Wait()
	named := map[string]figures{}
	for i, s := range all {
		named[s.String()] = columns[i]
	}
	return named, errors.Join(failures...)
}

func (p *page) compareMixes(usdc *thirdparty.Contracts) error {
	columns, err := measureMixes(usdc)
	if err != nil {
		return err
	}
	names := []string{"Gas for one transfer", "Target"}
	for _, s := range settings(usdc) {
		names = append(names, s.String())
	}
	p.heading(names...)
	for _, row := range mixSteps {
		cells := []string{row.name, ""}
		if row.target != 0 {
			cells[1] = commas(row.target)
		}
		for _, name := range names[2:] {
			cells = append(cells, commas(columns[name].sum(row.step)))
		}
		p.row(cells...)
	}
	return nil
}
