package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/tools/payroll"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// payrollReport is what pay prints with --json.
type payrollReport struct {
	payroll.Payer
	Total   payroll.Sum                    `json:"total"`
	Results map[payroll.Result]payroll.Sum `json:"results,omitempty"`
	Cost    *client.Estimate               `json:"cost,omitempty"`
	AsOf    transfer.AsOf                  `json:"as_of,omitzero"`
	Rows    []*payroll.Row                 `json:"rows"`
}

func reportOf(run *payroll.Run) payrollReport {
	total, results := payroll.Tally(run.Rows)
	return payrollReport{run.Payer, total, results, run.Cost, run.AsOf, run.Rows}
}

func (w *wallet) checkPayroll(path string) error {
	rows, err := payroll.Load(path)
	if err != nil {
		return err
	}
	total, _ := payroll.Tally(rows)
	return w.result(payrollReport{Total: total, Rows: rows},
		fmt.Sprintf("The file has %d rows, for %s in all. No ledger was asked: --dry-run says what is paid.\n", total.Rows, total.Amount))
}

// listProblems prints the rows that an error is about, if JSON was asked for. It returns the error.
func (w *wallet) listProblems(err error) error {
	if problems, is := errors.AsType[payroll.Problems](err); is {
		return errors.Join(err, w.result(map[string]payroll.Problems{"problems": problems}, ""))
	}
	return err
}

// describeSums has a line for all rows and one for each result, under any other name that it is given.
func describeSums(run *payroll.Run, names map[payroll.Result]string) string {
	var text strings.Builder
	line := func(name string, sum payroll.Sum) {
		fmt.Fprintf(&text, "  %-13s %7d rows  %s\n", name, sum.Rows, sum.Amount)
	}
	total, sums := payroll.Tally(run.Rows)
	line("total", total)
	for _, result := range payroll.Results {
		if name, isNamed := names[result]; isNamed {
			line(name, sums[result])
		} else if sums[result].Rows > 0 {
			line(string(result), sums[result])
		}
	}
	return text.String()
}

func describePlan(d protocol.Deployment, run *payroll.Run) string {
	source := run.Payer.Direction.Source()
	text := fmt.Sprintf("%s pays from %s to %s.\n", run.Payer.Address, d.Name(source), d.Name(source.Other())) +
		describeSums(run, map[payroll.Result]string{payroll.Paid: "already paid", payroll.Pending: "unpaid"})
	if cost := run.Cost; cost != nil {
		text += fmt.Sprintf("The fees are %s coin, and gas is about %s coin. The payer has %s %s and %s coin.\n",
			coins(cost.FeeWei), coins(cost.GasWei), run.Held.Tokens, d.TokenName(source), coins(run.Held.CoinWei))
		if fees := run.FillersFees(); fees > 0 {
			text += fmt.Sprintf("The payer adds %s to the unpaid rows for the fillers' fees.\n", fees)
		}
		if cost.CapWaitSeconds > 0 {
			text += fmt.Sprintf("The bridge's caps may hold the last rows for about %s.\n", time.Duration(cost.CapWaitSeconds)*time.Second)
		}
		if cost.PaidOut != nil {
			text += fmt.Sprintf("The bridge is winding down, so the unpaid rows would pay out only %s.\n", *cost.PaidOut)
		}
	}
	return text + fmt.Sprintf("As of %s.\n", run.AsOf.Blocks(d))
}

// concludePayroll reports a run that has ended with an error or without.
func (w *wallet) concludePayroll(run *payroll.Run, stopped error) error {
	if !run.HasBegun {
		return stopped
	}
	err := w.result(reportOf(run), describeSums(run, nil)+fmt.Sprintf("Each row's result is in %s.\n", payroll.ResultsPath(run.Path)))
	if stopped != nil {
		return fmt.Errorf("%w\nRun the same command again to carry on. It will not pay twice", stopped)
	}
	if unpaid := slices.DeleteFunc(slices.Clone(run.Rows), func(row *payroll.Row) bool { return row.Result == payroll.Paid }); len(unpaid) > 0 {
		return fmt.Errorf("%w in %d of the rows. The first is row %d, %s: %s", errOtherResults, len(unpaid), unpaid[0].Number, unpaid[0].Result, unpaid[0].Detail)
	}
	return err
}

var errOtherResults = errors.New(`the result is other than "paid"`)
