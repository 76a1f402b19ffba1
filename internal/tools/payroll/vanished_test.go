package payroll

import (
	"os"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
)

// payAndLose pays a row. A reorg then removes its deposit, and the bridge is repaired.
func (o *office) payAndLose(row string) {
	var before uint64
	o.With(func(w *audittest.World) { before = w.Ashgrove.Tip().Number })
	o.pay(row)
	o.expectSent(1)
	o.With(func(w *audittest.World) {
		w.Ashgrove.Reorg(int(w.Ashgrove.Tip().Number-before), false)
		w.Repair()
		w.Resume()
	})
}

func TestAPaidRowThatARepairedReorgRemovedIsNotPaidAgain(t *testing.T) {
	inOffice(t, func(o *office) {
		o.payAndLose("ANA,5,a\n")
		for range 2 {
			o.Archive = o.t.TempDir()
			o.pay("ANA,5,a\n", Unknown)
		}
		o.expectSent(0)
	})
}

func TestARunEndsIfARepairedReorgRemovedWhatItsGatewayPaid(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.payAndLose("ANA,5,a\n")
		o.Archive = o.t.TempDir()
		must.NoError(o.t, os.Remove(ResultsPath(o.Path)))
		o.pay("ANA,5,a\n", Unknown)
	})
}
