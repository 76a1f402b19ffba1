package main

import (
	"io"
	"testing"

	"trestle.example/trestle/internal/tools/payroll"
)

func TestAPayrollThatEndsWithARefundDoesNotAskForAnotherRun(t *testing.T) {
	run := &payroll.Run{HasBegun: true}
	run.Rows = []*payroll.Row{{Outcome: payroll.Outcome{Result: payroll.Refunded}}}
	if err := (&wallet{out: io.Discard}).concludePayroll(run, nil); exitCode(err) != 3 {
		t.Errorf("%v has the exit code %d", err, exitCode(err))
	}
}
