package payroll

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func (o *office) moveToAnotherFolder() { o.Path = filepath.Join(o.t.TempDir(), "copy.csv") }

func TestACopyWithoutItsResultsIsRefusedThoughTheLedgerShowsNothing(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		o.abandon(wages(0, 3))
		o.moveToAnotherFolder()
		o.useGateway(1_000)
		o.refuses(wages(0, 3), "shows another payer")
	})
}

func TestOfTwoPayersWhoWereBothAskedOnlyTheFirstPays(t *testing.T) {
	inOffice(t, func(o *office) {
		slow := must.Get(o.plan(wages(0, 3)))
		o.moveToAnotherFolder()
		o.useGateway(1_000)
		o.pay(wages(0, 3))
		expectRefusal(o.t, slow.Pay(o.ctx), "shows another payer")
		o.expectSent(3)
	})
}

func TestARowThatAnEarlierPayerHasOnItsWayIsNotPaidByTheNext(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		o.abandon(wages(0, 3))
		o.abandon(wages(1, 2)) // The results file now lacks the first row.
		o.useGateway(1_000)
		o.Earlier = []common.Address{clerk.Address()}
		o.refuses(wages(0, 4), "row 2: "+clerk.Address().Hex()+" (deposits) may still pay it")
		o.EarlierPayerStopped = true
		must.Get(o.plan(wages(0, 4)))
	})
}

func TestAnEarlierPayerOfWhomThereIsNoRecordMustCancelTheUnpaidRows(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,5,a\n")
		o.moveToAnotherFolder()
		o.Archive, o.Earlier = o.t.TempDir(), []common.Address{clerk.Address()}
		o.useGateway(1_000)
		o.refuses("ANA,5,a\nBEN,6,b\n", "may still pay it")
		must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("b")))
		o.pay("ANA,5,a\nBEN,6,b\n")
		o.expectSent(2)
	})
}

func TestARowUnderAnotherReferenceIsPaidOnlyByChoice(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,5,007\nBEN,6,rent\n")
		o.moveToAnotherFolder()
		o.refuses("ANA,5,7\n", `was "007"`)
		o.refuses("ANA,5,007\nBEN,6,rent for May\n", "--new-payments")
		must.Get(o.plan("ANA,5,June ana\nBEN,6,June ben\n")) // With a new name and only new references, it is another payroll.

		o.NewPayments = true
		o.abandon("ANA,5,007\nBEN,6,rent for May\n")
		o.Halt(protocol.Ashgrove, false)
		o.NewPayments = false
		o.pay("ANA,5,007\nBEN,6,rent for May\n")
		o.expectSent(3)
	})
}

func TestResultsThatASpreadsheetHasFormattedStillShowARenamedRow(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,5,a\n")
		results := ResultsPath(o.Path)
		written(o.t, results, strings.Replace(string(must.Get(os.ReadFile(results))), ",5,", ",$5.00 ,", 1))
		o.Archive = o.t.TempDir()
		o.refuses("ANA,5,b\n", "--new-payments")
	})
}

func TestTheArchiveForgetsOnlyOldRuns(t *testing.T) {
	inOffice(t, func(o *office) {
		for name, age := range map[string]time.Duration{"old": archiveAge + time.Hour, "young": archiveAge - time.Hour} {
			must.NoError(o.t, os.Chtimes(written(o.t, filepath.Join(o.Archive, name+resultsSuffix), ""), time.Time{}, time.Now().Add(-age)))
		}
		o.pay("ANA,5,a\n")
		if kept := must.Get(filepath.Glob(filepath.Join(o.Archive, "*"+resultsSuffix))); len(kept) != 2 || !strings.HasPrefix(filepath.Base(kept[0]), "2") ||
			filepath.Base(kept[1]) != "young"+resultsSuffix {
			o.t.Errorf("the archive has %v", kept)
		}
	})
}
