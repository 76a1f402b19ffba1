package payroll

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/testrig/knownbug"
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

// A node may hold the transaction behind a gap in its nonces, where it does not count as pending.
func TestARowThatAnEarlierPayerSentMustBeCancelledThoughNoNodeShowsIt(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		reorg := o.fork()
		o.sendUntil("ANA,5,a\n", func(row *Row) bool { return row.Result == Sent })
		reorg()
		o.takeOver(gatewaytest.Treasury)
		o.refuses("ANA,5,a\n", "may still pay it")
		o.cancelAs(clerk, protocol.Deposits, "a")
		o.pay("ANA,5,a\n")
		o.expectSent(1)
	})
}

func TestARowWhoseReferenceAndAmountHaveBothChangedIsPaidOnlyByChoice(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,5,a\nBEN,6,rent\n")
		must.Get(o.plan("ANA,5,a\nBEN,6,rent\nBEN,7,bonus\n"))
		o.refuses("BEN,7,rent for May\n", `has a row for its recipient, "rent", that the file has lost`)
		o.moveToAnotherFolder()
		o.refuses("ANA,5,a\nBEN,7,rent for May\n", "if it is another payment, add --new-payments")
		o.NewPayments = true
		o.pay("ANA,5,a\nBEN,7,rent for May\n")
		o.expectSent(3)
	})
}

func TestARowUnderAnotherReferenceIsPaidOnlyByChoice(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,5.00,007\nBEN,6,rent\n")
		o.moveToAnotherFolder()
		o.refuses("ANA,5.00,7\n", `was "007"`)
		o.refuses("ANA,5.00,007\nBEN,6,rent for May\n", "--new-payments")
		o.refuses("ANA,5,June ana\nBEN,6,June ben\n", "--new-since")
		o.usualPeriod = time.Second
		must.Get(o.plan("ANA,5,June ana\nBEN,6,June ben\n")) // Days later, with a new name and only new references, it is another payroll.
		o.usualPeriod = 0

		o.NewPayments = true
		o.abandon("ANA,5.00,007\nBEN,6,rent for May\n")
		o.Halt(protocol.Ashgrove, false)
		o.NewPayments = false
		o.pay("ANA,5.00,007\nBEN,6,rent for May\n")
		o.expectSent(3)
	})
}

func TestTheLedgerShowsAChangedReferenceToAMachineWithNoRecord(t *testing.T) {
	byBothChannels(t, func(o *office) {
		o.elsewhere(o.Options, func() { o.pay("ANA,5,a\nBEN,6,rent\n") })
		o.refuses("ANA,5,a\nBEN,6,rent for May\n", "has a row for its recipient, of 6, that the file has lost")
		must.Get(o.plan("ANA,5,a\nBEN,6,rent\nBEN,7,bonus\n"))
		o.NewPayments = true
		o.pay("ANA,5,a\nBEN,6,rent for May\n")
		o.expectSent(3)
	})
}

// paysAgain returns an error if a file is not refused, and has an unpaid row.
func (o *office) paysAgain(rows string) error {
	if run, err := o.plan(rows); err == nil && slices.ContainsFunc(run.Rows, isPending) {
		return errors.New("a paid row would be paid again")
	}
	return nil
}

func TestAChangedReferenceIsNoticedThoughItsBlockPaidNoOtherRow(t *testing.T) {
	inOffice(t, func(o *office) {
		o.elsewhere(o.Options, func() { o.pay("BEN,6,rent\n") })
		o.elsewhere(o.Options, func() { o.Fast = true; o.pay("ANA,100,wage\n") })
		o.refuses("BEN,6,rent for May\n", "under a reference that the file lacks")
		o.refuses("ANA,100,wage for May\n", "under a reference that the file lacks")
		must.Get(o.plan("BEN,6,rent\nBEN,6,rent for June\nANA,7,bonus\n"))
		o.NewSince = time.Now()
		o.pay("BEN,6,rent for June\n")
	})
}

func TestAReferenceThatIsChangedAfterDaysIsNoticedWithoutAnyRecord(t *testing.T) {
	inOffice(t, func(o *office) {
		o.elsewhere(o.Options, func() { o.pay("BEN,6,rent\n") })
		o.usualPeriod = time.Second
		knownbug.Expect(o.t, "open-8d", "paid again", o.paysAgain("BEN,6,rent for May\n"))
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

func TestARowThatTakesOverAnotherRowsReferenceIsNoticed(t *testing.T) {
	inOffice(t, func(o *office) {
		o.abandon("BEN,8,no. 1\nANA,9,no. 2\n")
		o.refuses("ANA,9,no. 1\n", `row 2: `+ResultsPath(o.Path)+` has its recipient and amount under the reference "no. 2"`)
		o.refuses("BEN,8,no. 1\nBEN,7,no. 2\nANA,9,no. 3\n", `row 4: `+ResultsPath(o.Path))
		o.refuses("BEN,8,no. 1\nANA,7,no. 2\nANA,9,no. 3\n", `row 4: `+ResultsPath(o.Path))
		o.refuses("ANA,9,no. 1\nBEN,8,no. 2\n", "--new-payments")
		must.Get(o.plan("BEN,7,no. 1\nANA,9,no. 2\n"))
	})
}

func TestACopyWhoseRowsHaveAllMovedDownIsNoticed(t *testing.T) {
	inOffice(t, func(o *office) {
		o.abandon("ANA,9,no. 1\nBEN,8,no. 2\n")
		o.moveToAnotherFolder()
		o.refuses("BEN,6,no. 1\nANA,9,no. 2\nBEN,8,no. 3\n", `has its recipient and amount under the reference "no. 2"`)
	})
}

func TestWhichReferencesAreAlike(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"INV-1001", "INV1001"}: true, {"PO0042", "po42"}: true, {"PO 0042", "PO42"}: true, {"INV-2027-001", "INV2027001"}: true,
		{"pay 2027-01", "pay 2027/1"}: true, {"pay 2027-01", "pay20271"}: true, {"O'Brien 7", "obrien #007"}: true, {"Straße 1", "STRASSE−1"}: true,
		{"ＩＮＶ１", "inv 1"}: true, {"inv 7\ufe0f", "inv 7"}: true, {"12345678901234567", "12345678901234500"}: true, {"a 00", "a0"}: true,
		{"week 2027-01-12", "week 2027-11-02"}: false, {"INV-100", "INV-10"}: false, {"INV-101", "INV-11"}: false, {"a 0", "a"}: false,
		{"12345678901234567", "12345678901234568"}: false,
	} {
		for i, reference := range pair {
			known := spellings{}
			known.add(common.Address{}, &goneRow{reference: reference})
			if got := known.find(&Row{Reference: pair[1-i]}) != nil; got != want {
				t.Errorf("%q is like the earlier %q: %t", pair[1-i], reference, got)
			}
		}
	}
}

func TestTheResultsKeepARemovedRowForAsLongAsItMayBePaid(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		o.abandon("ANA,5,a\nBEN,6,b\n")
		o.abandon("BEN,6,b\n")
		first := o.Options
		o.useGateway(1_000)
		o.Archive, o.earlier = o.t.TempDir(), []common.Address{clerk.Address()}
		o.refuses("ANA,5,a\nBEN,6,b\n", "row 2: "+first.Payer.String()+" may still pay it")

		o.Options, o.earlier = first, nil
		o.Halt(protocol.Ashgrove, false)
		o.pay("BEN,6,b\n")
		o.pay("BEN,6,b\n")
		if results := string(must.Get(os.ReadFile(ResultsPath(o.Path)))); strings.Count(results, ana) != 1 || !strings.Contains(results, ana+",,earlier_payment") {
			o.t.Errorf("the results are:\n%s", results)
		}
	})
}

func TestARowThatACopyCorrectsIsStillTheEarlierPayers(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		o.abandon("ANA,5,a\nBEN,6,b\n")
		first := o.Payer
		o.moveToAnotherFolder()
		o.useGateway(1_000)
		must.Get(o.plan("ANA,6,b\n")) // Two payers may number their rows alike.
		o.earlier = []common.Address{first.Address}
		o.refuses("ANA,5,a\nANA,7,b\n", "row 3: "+first.String()+" may still pay it")
	})
}

func TestAPayerThatGetsItsPayrollBackIsNotItsOwnEarlierPayer(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay(wages(0, 1))
		o.takeOver(gatewaytest.Treasury)
		o.cancelAs(clerk, protocol.Deposits, "wage 0000001")
		o.pay(wages(0, 2))
		o.takeOver(clerk)
		o.cancelAs(gatewaytest.Treasury, protocol.Deposits, "wage 0000002")
		o.pay(wages(0, 3))
		o.expectSent(3)
	})
}

func TestARunThatFoundAllPaidCountsAgainstAChangedReference(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows, retyped = "ANA,5,jan ana\nBEN,6,jan ben\n", "ANA,5,jan ana\nBEN,6,january ben\n"
		o.elsewhere(o.Options, func() { o.pay(rows) })
		o.pay(rows)
		o.moveToAnotherFolder()
		o.refuses(retyped, "--new-payments")
		o.usualPeriod = time.Second
		o.pay("ANA,5,feb ana\nBEN,6,feb ben\n") // It shares no reference.
	})
}
