package payroll

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// fork returns a function that removes all later blocks of Ashgrove, with their transactions.
func (o *office) fork() (reorg func()) {
	var before uint64
	o.With(func(w *audittest.World) { before = w.Ashgrove.Tip().Number })
	return func() {
		o.With(func(w *audittest.World) { w.Ashgrove.Reorg(int(w.Ashgrove.Tip().Number-before), false) })
	}
}

func (o *office) repair() {
	o.With(func(w *audittest.World) {
		w.Repair()
		w.Resume()
	})
}

// payAndLose pays a row. A reorg then removes its deposit, and the bridge is repaired.
func (o *office) payAndLose(row string) {
	reorg := o.fork()
	o.pay(row)
	o.expectSent(1)
	reorg()
	o.repair()
}

func TestEveryRunRemembersThatARowWasFinal(t *testing.T) {
	for name, meanwhile := range map[string]func(*office){
		"the same file":            func(*office) {},
		"a copy in another folder": func(o *office) { o.Path = filepath.Join(o.t.TempDir(), "copy.csv") },
		"a row that was taken out": func(o *office) {
			o.pay("BEN,1,b\n")
			o.pay("BEN,1,b\n")
			o.Archive = o.t.TempDir()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(o *office) {
				reorg := o.fork()
				o.pay("ANA,5,a\n")
				meanwhile(o)
				reorg()
				o.pay("ANA,5,a\n", Unknown)
				o.repair()
				o.pay("ANA,5,a\n", Unknown)
				o.expectSent(0)
			})
		})
	}
}

func TestARowThatBecameFinalOutsideTheFileIsRemembered(t *testing.T) {
	inOffice(t, func(o *office) {
		reorg := o.fork()
		o.abandon("ANA,5,a\n")
		o.Halt(protocol.Ashgrove, false)
		time.Sleep(2 * time.Minute)
		o.pay("BEN,1,b\n")
		o.expectSent(2)
		reorg()
		o.repair()
		o.pay("ANA,5,a\n", Unknown)
	})
}

func TestARowThatNoRunSawOnTheLedgerIsNotResentAfterARepair(t *testing.T) {
	inOffice(t, func(o *office) {
		reorg := o.fork()
		o.abandon("ANA,5,a\n")
		o.Halt(protocol.Ashgrove, false)
		time.Sleep(2 * time.Minute)
		o.expectSent(1)
		reorg()
		o.repair()
		o.pay("ANA,5,a\nBEN,1,b\n", Unknown, Paid)
	})
}

// forget leaves no record of any run.
func (o *office) forget() {
	o.Archive = o.t.TempDir()
	must.NoError(o.t, os.Remove(ResultsPath(o.Path)))
}

// sayNew gives the user's word that the rows are from after the last repair.
func (o *office) sayNew() {
	o.NewSince = must.Get(o.Bridge.LastRepair(o.ctx, protocol.Deposits)).Add(time.Second)
}

func TestARowWithoutAnyRecordIsNotResentAfterARepair(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "BEN,5,b\nANA,5,a\nANA,6,c\n"
		o.payAndLose("ANA,5,a\n")
		o.forget()
		o.refuses(rows, "nothing was sent:\n  row 3: it may have been paid already")
		byKey := o.Options
		o.useGateway(1_000)
		o.refuses(rows, "row 3: it may have been paid already")
		o.Payer.Direction = protocol.Payouts
		o.refuses(rows, "row 3: it may have been paid already")

		o.Options = byKey
		must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("a")))
		o.pay(rows, Paid, Cancelled)
		o.expectSent(2)
	})
}

func TestARowLikeALostOneIsPaidIfItIsNewerThanTheRepair(t *testing.T) {
	inOffice(t, func(o *office) {
		o.payAndLose("ANA,5,May\n")
		o.forget()
		o.sayNew()
		o.payAndLose("ANA,5,June\n")
		o.forget()
		o.refuses("ANA,5,June\n", "--new-since") // The word says nothing of a later incident.
		o.NewSince = time.Time{}
		o.refuses("ANA,5,June\n", "2 such transfers")
	})
}

func TestNodesWithoutARepairsLogsDoNotPassForHavingLostNothing(t *testing.T) {
	inOffice(t, func(o *office) {
		o.payAndLose("ANA,5,a\n")
		o.link.PruneLogs()
		order := client.Deposit(common.HexToAddress(ana), 5*dollar, "a")
		if _, err := o.Bridge.Send(o.ctx, clerk, order); !errors.Is(err, client.ErrCannotTell) {
			o.t.Errorf("it gives %v", err)
		}
		o.expectSent(0)
		o.sayNew()
		order.NewSince = o.NewSince
		must.Get(o.Bridge.Send(o.ctx, clerk, order))
	})
}

// sendUntil takes a run as far as the look at which its one row is as wanted.
func (o *office) sendUntil(row string, isWanted func(*Row) bool) *Run {
	run := must.Get(o.plan(row))
	must.NoError(o.t, run.begin(o.ctx))
	must.NoError(o.t, run.Channel.offer(o.ctx, run.Payer.Direction, run.Rows))
	for !isWanted(run.Rows[0]) {
		time.Sleep(100 * time.Millisecond)
		must.NoError(o.t, run.look(o.ctx, run.Rows))
	}
	must.NoError(o.t, run.save())
	return run
}

func TestARunThatIsGoingDoesNotResendAFinalRow(t *testing.T) {
	inOffice(t, func(o *office) {
		reorg := o.fork()
		run := o.sendUntil("ANA,5,a\n", func(row *Row) bool { return row.Result == Sent && row.isFinal })
		reorg()
		must.NoError(t, run.settle(o.ctx))
		if got := run.Rows[0].Result; got != Unknown {
			t.Errorf("the row is %s", got)
		}
		o.expectSent(0)
	})
}

func TestARowLastSeenBeforeItWasFinalIsResentUnlessARepairFollowed(t *testing.T) {
	for _, want := range []Result{Paid, Unknown} {
		t.Run(string(want), func(t *testing.T) {
			inOffice(t, func(o *office) {
				o.payAndLose("BEN,1,b\n")
				reorg := o.fork()
				o.sendUntil("ANA,5,a\n", func(row *Row) bool { return row.Result == Sent && !row.isFinal })
				if want == Unknown {
					time.Sleep(2 * time.Minute)
				}
				if reorg(); want == Unknown {
					o.repair()
				}
				o.Archive = o.t.TempDir()
				must.NoError(o.t, os.Chtimes(ResultsPath(o.Path), time.Time{}, time.Now().AddDate(100, 0, 0)))
				o.pay("ANA,5,a\n", want)
			})
		})
	}
}

func TestResultsOfAnotherNetworkOrAnOlderReleaseCountOnlyAfterARepair(t *testing.T) {
	for name, edit := range map[string][2]string{
		"another network":  {`(block \d+) \w+`, "$1 0123456789abcdef"},
		"an older release": {`(?m)(,[^,\n]*){4}$`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(o *office) {
				reorg := o.fork()
				o.pay("ANA,5,a\n")
				reorg()
				o.Archive = o.t.TempDir()
				results := string(must.Get(os.ReadFile(ResultsPath(o.Path))))
				written(o.t, ResultsPath(o.Path), regexp.MustCompile(edit[0]).ReplaceAllString(results, edit[1]))
				if got := must.Get(o.plan("ANA,5,a\n")).Rows[0].Result; got != Pending {
					o.t.Errorf("the row is %s", got)
				}
				o.repair()
				o.pay("ANA,5,a\n", Unknown)
			})
		})
	}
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
		o.forget()
		o.sayNew() // It is wrong, and the gateway knows better.
		o.pay("ANA,5,a\n", Unknown)
	})
}

func TestATimeThatIsStillToComeIsNoWordThatAPaymentIsNew(t *testing.T) {
	inOffice(t, func(o *office) {
		order := client.Deposit(common.HexToAddress(ana), 5*dollar, "a")
		o.NewSince = time.Now().Add(time.Hour)
		o.refuses("ANA,5,a\n", "in the future")
		order.NewSince = o.NewSince
		_, err := o.Bridge.Send(o.ctx, clerk, order)
		expectRefusal(o.t, err, "in the future")

		o.NewSince = time.Now().Add(time.Minute) // Another machine's clock may be a little ahead.
		o.payAndLose("ANA,5,a\n")
		o.forget()
		o.NewSince = order.NewSince
		o.refuses("ANA,5,a\n", "in the future")
	})
}
