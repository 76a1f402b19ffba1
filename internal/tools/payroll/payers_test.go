package payroll

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// takeOver makes a key the payer, in place of the present one.
func (o *office) takeOver(key client.Key) {
	o.earlier = []common.Address{o.Payer.Address}
	o.Payer.Address, o.Channel = key.Address(), Direct(o.Bridge, key)
}

func (o *office) cancelAs(key client.Key, direction protocol.Direction, reference string) {
	must.Get(o.Bridge.Cancel(o.ctx, key, direction, client.Text(reference)))
}

func (o *office) refusesFile(text, phrase string) {
	o.t.Helper()
	_, err := o.planFile(text)
	expectRefusal(o.t, err, phrase)
}

func TestAFileThatNamesNoPayerIsRefusedWhereNoRowsAreRecorded(t *testing.T) {
	withoutRows(t, func(o *office) {
		for _, text := range []string{header + "ANA,5,a\n", "payer," + header + "Acme Ltd,ANA,5,a\n", "direction," + header + "deposits,ANA,5,a\n"} {
			o.refusesFile(text, "does not name its payer")
		}
		written(o.t, ResultsPath(o.Path), string(must.Get(os.ReadFile("testdata/530cbd75-results.csv"))))
		o.refusesFile(header+"ANA,5,a\n", "shows that 0x7ab2AFc055cd38C7BF64Bf71A79a9d94be486C8e (deposits) has run it")
		o.Fast = true
		o.refuses("ANA,5,a\n", "do not support fast deposits")
	})
}

func TestARowThatWaitsInAnotherMachinesMempoolIsPaidOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		const row = "ANA,5,a\n"
		o.approve()
		o.named = new(o.Payer)
		o.elsewhere(o.Options, func() { o.abandon(row) })
		o.Payer.Direction = protocol.Payouts
		o.refuses(row, "the file's rows are deposits")
		o.Payer.Direction = protocol.Deposits
		o.takeOver(gatewaytest.Treasury)
		o.refuses(row, "the file names another payer")
		o.named = nil
		o.refuses(row, "row 2: "+clerk.Address().Hex()+" (deposits) may still pay it")
		o.Halt(protocol.Ashgrove, false)
		o.expectSent(1)
		o.pay(row)
		o.expectSent(1)
	})
}

func TestARowPassesToAnotherPayerOnlyOnceTheLedgerHasCancelledIt(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,6,b\n"
		o.useGateway(1_000)
		o.pay("ANA,5,a\n")
		release := o.hold()
		o.elsewhere(o.Options, func() { o.interrupt(rows) })
		o.takeOver(clerk)
		o.refuses(rows, "row 3: "+gatewaytest.Treasury.Address().Hex()+" (deposits) may still pay it")
		o.cancelAs(gatewaytest.Treasury, protocol.Deposits, "b")
		release()
		o.pay(rows)
		o.expectSent(2)
	})
}

func TestACopyOfAFileThatWasHandedOverPaysNoRowAgainOnAnotherMachine(t *testing.T) {
	withoutRows(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,6,b\n"
		o.pay("ANA,5,a\n")
		o.cancelAs(clerk, protocol.Deposits, "b")
		o.takeOver(gatewaytest.Treasury)
		o.pay(rows)
		copied := written(o.t, filepath.Join(o.t.TempDir(), "copy.csv"), string(must.Get(os.ReadFile(o.Path))))
		options := Options{Bridge: o.Bridge, Path: copied, Rows: must.Get(Load(copied)), Payer: o.Payer, Channel: o.Channel, Archive: o.t.TempDir(), Say: o.Say}
		must.NoError(o.t, must.Get(Plan(o.ctx, options)).Pay(o.ctx))
		o.expectSent(2)

		o.refusesFile(header+rows, fmt.Sprintf("shows that %s has run it. It also needs a column earlier_payer, with %s", o.Payer, clerk.Address()))
	})
}

func TestTheHintNamesTheAccountThatTookAFileOver(t *testing.T) {
	path := written(t, filepath.Join(t.TempDir(), "wages.csv"), header+"ANA,5,a\nBEN,6,b\n")
	written(t, ResultsPath(path), "reference,recipient,amount,result,payer,direction\na,ANA,5,pending,BEN,deposits\nb,BEN,6,paid,ANA,deposits\n,,,earlier_payer,ANA,deposits\n")
	expectRefusal(t, errNoPayer(path), "shows that "+ben+" (deposits) has run it")
}

func TestAFileMayNameSeveralEarlierPayers(t *testing.T) {
	rows := must.Get(load(t, "Earlier Payer,"+header+"BEN,ANA,5,a\n,ANA,5,b\nANA,ANA,5,c\nBEN,ANA,5,d\n"))
	if got := fmt.Sprint(rows[0].named.earlier); got != expand("[BEN ANA]") {
		t.Errorf("it names %s", got)
	}
	_, err := load(t, "earlier_payer,"+header+"1.2E+47,ANA,5,a\n")
	expectRefusal(t, err, "row 2: its earlier_payer")
}

func TestEveryColumnOfEarlierPayersCounts(t *testing.T) {
	for _, names := range []string{"earlier_payer,earlier_payer", "earlier_payers,Earlier Payer", "EarlierPayer,earlier-payer 2", "earlier_payer.1,earlier_payer"} {
		rows := must.Get(load(t, names+","+header+"BEN,ANA,ANA,5,a\n"))
		if got := fmt.Sprint(rows[0].named.earlier); got != expand("[BEN ANA]") {
			t.Errorf("under %s it names %s", names, got)
		}
	}
}

func TestACopyWhosePayerWasChangedFromAGatewaysIsNotPaidAgain(t *testing.T) {
	inOffice(t, func(o *office) {
		own := o.Options
		o.useGateway(1_000)
		o.elsewhere(o.Options, func() { o.pay("ANA,5,a\n") })
		o.Options = own
		must.NoError(o.t, o.paysAgain("ANA,5,a\n"))
	})
}

func TestACopyWhosePayerWasChangedIsNotPaidAgainWhereNoRowsAreRecorded(t *testing.T) {
	withoutRows(t, func(o *office) {
		own := o.Options
		o.useGateway(1_000)
		o.elsewhere(o.Options, func() { o.pay("ANA,5,a\n") })
		o.Options = own
		o.pay("ANA,5,a\n", PaidByOther)
		o.expectSent(1)
	})
}

func TestAStoppedRunThatTookOverFromAnotherPayerCarriesOn(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,6,b\n"
		o.pay("ANA,5,a\n")
		o.cancelAs(clerk, protocol.Deposits, "b")
		o.takeOver(gatewaytest.Treasury)
		must.NoError(o.t, must.Get(o.plan(rows)).begin(o.ctx)) // The run is killed before it sends.
		o.pay(rows)
		o.expectSent(2)
	})
}

func TestAnEarlierPayerMustCancelInTheDirectionThatItUsed(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,6,b\n"
		o.Payer.Direction = protocol.Payouts
		o.elsewhere(o.Options, func() { o.pay("ANA,5,a\n") })
		o.takeOver(gatewaytest.Treasury)
		o.Payer.Direction = protocol.Deposits
		o.cancelAs(clerk, protocol.Deposits, "b")
		o.refuses(rows, "row 3: "+clerk.Address().Hex()+" (payouts) may still pay it")
		o.cancelAs(clerk, protocol.Payouts, "b")
		o.pay(rows)
		o.expectSent(1)
	})
}

func TestAnotherPayerTakesTheNextMonthWithoutAnyCancellation(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.pay("ANA,5,January\n")
		o.takeOver(clerk)
		o.earlier, o.NewPayments = nil, true
		o.pay("ANA,5,February\n")
		o.pay("ANA,5,February\n")
		o.refuses("ANA,5,January\nANA,5,February\n", "shows another payer")
		o.expectSent(2)
	})
}

// The reason is as 0.3.0 stored it.
func TestARowThatAGatewayOnceFoundPaidElsewhereIsNotTriedAgain(t *testing.T) {
	withoutRows(t, func(o *office) {
		const row = "ANA,5,a\n"
		o.elsewhere(o.Options, func() { o.pay(row) })
		o.NewSince = time.Now()
		o.bury() // Otherwise the search finds it, and the gateway is not asked.
		folder, request := o.t.TempDir(), requestOf(protocol.Deposits, &Row{Recipient: common.HexToAddress(ana), Amount: 5 * dollar, Reference: "a"})
		db, key := o.OpenStore(o.t, folder), keyOf(protocol.Deposits, &Row{Recipient: request.Recipient, Amount: request.Amount, Reference: "a"})+"0"
		must.Get(db.Accept(o.ctx, []store.Submission{{Payment: store.Payment{Key: key, Queue: store.Deposits, Request: request}}}))
		message := fmt.Sprintf("%s has sent the same payment in transaction %s, which may not be final. "+
			"To learn whether the row is paid, run the payroll again with --earlier-payer %[1]s", clerk.Address(), common.Hash{1})
		verdict := store.Verdict{Seq: 1, Reason: payments.Reason{Code: "paid_elsewhere", Message: message}}
		must.Get(must.Get(db.Lease(o.ctx, "old", time.Second)).Seal(o.ctx, nil, []store.Verdict{verdict}))
		db.Close()
		o.useGatewayIn(folder, 1_000)
		if got := must.Get(o.caller().Wait(o.ctx, o.requests("a")[0].ID)); got.Status != payments.Failed || got.Reason != verdict.Reason {
			o.t.Fatalf("the payment reads %+v", got.Progress)
		}

		o.pay(row, Pending)
		o.refuses(row, clerk.Address().Hex()+" in a column earlier_payer")
		o.earlier = []common.Address{clerk.Address()}
		o.pay(row)
		o.expectSent(2)
	})
}

// That release was killed with the first row paid, and two pending. Of those, one has reached the ledger.
func TestARunOf47ddc915ThatWasStoppedEndsRight(t *testing.T) {
	inOffice(t, func(o *office) {
		results := string(must.Get(os.ReadFile("testdata/47ddc915-results.csv")))
		var rows string
		var old []Row
		must.NoError(o.t, readResults("testdata/47ddc915-results.csv", true, func(line Row) {
			old, rows = append(old, line), rows+fmt.Sprintf("%s,%s,%s\n", line.Recipient, line.Amount, line.Reference)
		}))
		for _, line := range old[:2] {
			must.Get(o.Bridge.Send(o.ctx, clerk, line.order(protocol.Deposits)))
		}
		written(o.t, ResultsPath(o.Path), strings.ReplaceAll(results, old[0].Address.Hex(), clerk.Address().Hex()))
		byKey := o.Options
		o.useGateway(1_000)
		o.refuses(rows, "shows another payer")
		o.Options = byKey
		o.pay(rows)
		o.expectSent(3)
	})
}

func TestAFileStaysOnTheRouteThatItNames(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,a\n"
		// One bridge stands for both routes, since every refusal comes before a ledger is asked.
		base, cedar := o.Bridge.Route, o.Bridge.Route
		base.Name, cedar.Name, cedar.IsFirst = "base", "cedar", false
		o.Bridge.Network, o.Bridge.Route = protocol.Network{base, cedar}, base
		name := func(route string) { o.named = &Payer{clerk.Address(), protocol.Deposits, route} }

		name("cedr")
		o.refuses(rows, `there is no route "cedr"; the routes are base, cedar`)
		name("Cedar")
		o.refuses(rows, "the file's rows take the route cedar, and this run would take base")
		name("base")
		o.abandon(rows)

		o.Bridge.Route, o.Payer.Route = cedar, "cedar"
		name("")
		o.refuses(rows, "the file's rows take the route base, and this run would take cedar")
		name("cedar")
		o.refuses(rows, "shows this file on another route")
	})
}
