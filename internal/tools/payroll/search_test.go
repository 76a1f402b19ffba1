package payroll

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// unnamed makes the next files name no payer.
func (o *office) unnamed() { o.named = &Payer{Direction: protocol.Deposits} }

func (o *office) byHand(key client.Key, to string, dollars protocol.Amount, reference string) {
	must.Get(o.Bridge.Send(o.ctx, key, client.Deposit(common.HexToAddress(to), dollars*dollar, reference)))
}

func (o *office) expectNoAdviceToPayAgain() {
	o.t.Helper()
	if results := string(must.Get(os.ReadFile(ResultsPath(o.Path)))); strings.Contains(results, " new ") || strings.Contains(results, "to pay it") {
		o.t.Errorf("the results are:\n%s", results)
	}
}

// bury puts a row's payment beyond the search.
func (o *office) bury() {
	time.Sleep(20 * gatewaytest.AshgroveBlockTime)
	o.byHand(gatewaytest.Treasury, ben, 1, "something else")
	o.mostSearched = 1
}

func TestACorrectedAmountIsStillTheRowThatAnotherAccountPaid(t *testing.T) {
	inOffice(t, func(o *office) {
		o.unnamed()
		first := o.Options
		o.useGateway(1_000)
		o.elsewhere(first, func() { o.pay("ANA,9,a\n") })
		o.pay("ANA,9.50,a\nBEN,7,b\n", Conflict)
		o.expectNoAdviceToPayAgain()
		o.elsewhere(first, func() { o.pay("BEN,8,b\n", Conflict) })
		o.expectSent(2)
	})
}

func TestACorrectedRecipientIsRefusedUnlessTheFileNamesItsPayer(t *testing.T) {
	inOffice(t, func(o *office) {
		o.unnamed()
		o.elsewhere(o.stranger(), func() { o.pay("ANA,9,a\n") })
		o.refuses("BEN,9,a\n", "has paid its reference to another recipient")
		o.named = nil
		o.pay("BEN,9,a\n")
	})
}

func TestARowThatWasPaidByHandIsNotPaidByAnotherKey(t *testing.T) {
	inOffice(t, func(o *office) {
		o.unnamed()
		o.byHand(gatewaytest.Treasury, ana, 9, "a")
		run := must.Get(o.plan("ANA,9,a\nBEN,7,b\n"))
		o.byHand(gatewaytest.Treasury, ben, 7, "b") // while the run waits for a yes
		must.NoError(o.t, run.Pay(o.ctx))
		if got := run.Rows[0].Result + " " + run.Rows[1].Result; got != "paid_by_other paid_by_other" {
			o.t.Errorf("the rows are %s", got)
		}
		o.expectNoAdviceToPayAgain()
		o.expectSent(2)
	})
}

func TestARowWhosePaymentByHandAReorgDropsIsNotPaidUnasked(t *testing.T) {
	inOffice(t, func(o *office) {
		o.byHand(gatewaytest.Treasury, ben, 1, "the allowance")
		reorg := o.fork()
		o.byHand(gatewaytest.Treasury, ana, 9, "a")
		finish := o.start("ANA,9,a\n")
		reorg()
		finish(Pending)
		o.expectSent(1)
	})
}

func TestACancellationHidesNoPayment(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,6,b\nBEN,7,c\nANA,8,d\n"
		o.unnamed()
		must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("a"), client.Text("b"), client.Text("c"), client.Text("d")))
		o.byHand(gatewaytest.Treasury, ben, 7, "c")
		o.elsewhere(o.stranger(), func() { o.pay("ANA,5,a\nBEN,6.50,b\n") })
		o.pay(rows, PaidByOther, Conflict, PaidByOther, Cancelled)
		o.expectNoAdviceToPayAgain()
	})
}

func TestAFileMustNameItsPayerWhereTheSearchCannotReach(t *testing.T) {
	inOffice(t, func(o *office) {
		o.unnamed()
		o.elsewhere(o.stranger(), func() { o.pay("ANA,9,a\n") })
		since := time.Now()
		o.bury()
		o.refuses("ANA,9.50,a\n", "more transfers than a run can search")
		o.NewSince = since
		must.Get(o.plan("ANA,9,b\n"))
		o.NewSince, o.named = time.Time{}, nil
		o.pay("ANA,9,b\n")
	})
}

// Release 0.4.0 needed no column payer, and its results have the same form.
func TestAFileThatWasBegunWithoutAPayerIsFinishedWhereTheSearchCannotReach(t *testing.T) {
	inOffice(t, func(o *office) {
		o.byHand(clerk, ana, 5, "a")
		o.bury()
		o.unnamed()
		written(o.t, ResultsPath(o.Path), fmt.Sprintf("\ufeffrow,reference,recipient,amount,result,payer,direction,transaction,transfer,detail,left,final,route\n"+
			"2,a,ANA,5,pending,%s,deposits,,,,,,\n3,b,BEN,6,pending,%[1]s,deposits,,,,,,\n", clerk.Address()))
		o.refuses("ANA,5,a\nBEN,6,b\nBEN,7,c\n", "shows that "+o.Payer.String()+" has run it")
		o.pay("ANA,5,a\nBEN,6,b\n")
		o.expectSent(3)
	})
}

func TestAFileWithoutAnyRecordNeedsItsAuthorsWordWhereNoRowsAreRecorded(t *testing.T) {
	withoutRows(t, func(o *office) {
		o.elsewhere(o.stranger(), func() { o.pay("ANA,9,a\n") })
		o.bury()
		o.refuses("ANA,9,a\n", "If the file has never been run")
		o.NewSince = time.Now()
		o.pay("ANA,9,b\n")
		o.NewSince = time.Time{}
		o.pay("ANA,9,b\nBEN,6,c\n")
	})
}

func TestACorrectedRowIsNotPaidWhileAnotherAccountsPaymentOfItWaits(t *testing.T) {
	inOffice(t, func(o *office) {
		o.unnamed()
		own := o.Options
		o.useGateway(1_000)
		release := o.hold()
		defer release()
		o.elsewhere(o.Options, func() { o.interrupt("ANA,9,a\n") })
		o.Options = own
		knownbug.Expect(o.t, "known-101b", "paid again", o.paysAgain("ANA,9.50,a\n"))
	})
}

func TestACorrectedRowIsNotPaidWhenTheFilesPayerIsChangedBeyondTheSearch(t *testing.T) {
	inOffice(t, func(o *office) {
		o.elsewhere(o.stranger(), func() { o.pay("ANA,9,a\n") })
		o.bury()
		knownbug.Expect(o.t, "known-101b", "paid again", o.paysAgain("ANA,9.50,a\n"))
	})
}

func TestNextMonthsFileWithLastMonthsReferencesIsRefused(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,wage\n"
		january := time.Now()
		o.pay(rows)
		time.Sleep(2 * blockLag)
		o.usualPeriod = time.Second
		o.pay(rows)
		o.moveToAnotherFolder()
		o.refuses(rows, "row 2: its reference was paid before")
		o.usualPeriod, o.NewSince = 0, time.Now()
		o.refuses(rows, "such as next month's")
		o.NewSince = january
		o.pay(rows)
		o.expectSent(1)
	})
}

func TestAllPayersRetryARefundedRowUnderOneReference(t *testing.T) {
	inOffice(t, func(o *office) {
		refuse := func(isRefused bool) {
			o.call(protocol.Brindle, audittest.Admin, o.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(common.HexToAddress(ana), isRefused))
		}
		payRefunded := func(rows string) {
			finish := o.start(rows)
			o.awaitSent(2)
			refuse(true)
			finish(Refunded, Refunded)
			refuse(false)
		}
		o.unnamed()
		o.elsewhere(o.stranger(), func() { payRefunded("ANA,5,a\nANA,1,b\n") })
		o.pay("ANA,5,a\nANA,6,b\n", Refunded, Paid)
		if results := string(must.Get(os.ReadFile(ResultsPath(o.Path)))); !strings.Contains(results, `change its reference to ""a retry""`) {
			o.t.Errorf("the results are:\n%s", results)
		}
		o.elsewhere(o.stranger(), func() { o.pay("ANA,1,b\n", Conflict) })
		o.NewPayments = true
		o.elsewhere(o.stranger(), func() { o.pay("ANA,5,a retry\n") })
		o.pay("ANA,5,a retry\n", PaidByOther)
		o.expectSent(4)
	})
}

func TestTheSearchReachesPastARepairAndAMove(t *testing.T) {
	withoutRows(t, func(o *office) {
		o.elsewhere(o.stranger(), func() { o.pay("ANA,9,a\n") })
		reorg := o.fork()
		o.elsewhere(o.stranger(), func() { o.pay("BEN,1,lost\n") })
		reorg()
		o.repair()
		o.With(func(w *audittest.World) {
			w.Move(protocol.Brindle, protocol.Ashgrove)
			o.Deployment = w.Deployment
		})
		o.Bridge, _ = o.Connect()
		defer o.Bridge.Close()
		o.Channel = Direct(o.Bridge, clerk)
		o.unnamed()
		o.byHand(gatewaytest.Treasury, ben, 6, "b")
		o.pay("ANA,9,a\nBEN,6,b\nBEN,7,c\n", PaidByOther, PaidByOther)
	})
}

func TestTheRetryOfEveryReferenceIsAReference(t *testing.T) {
	long := strings.Repeat("é", 127)
	seen := map[string]bool{}
	for _, reference := range []string{"a", "a retry", long, long + "a", long + "b", retryOf(long)} {
		retry := retryOf(reference)
		if parsed, err := parseReference(retry); parsed != retry || transfer.CheckReference(retry) != nil || seen[retry] {
			t.Errorf("%q is followed by %q, %v", reference, retry, err)
		}
		seen[retry] = true
	}
}
