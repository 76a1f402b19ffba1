package payroll

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

func TestARowThatWaitsInAnotherMachinesMempoolIsPaidOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		const row = "ANA,5,a\n"
		o.approve()
		o.elsewhere(o.Options, func() { o.abandon(row) })
		o.Payer.Address, o.Route = gatewaytest.Treasury.Address(), Direct(o.Bridge, gatewaytest.Treasury)
		run, err := o.plan(row)
		o.Halt(protocol.Ashgrove, false)
		if !errors.Is(err, client.ErrRefused) {
			must.NoError(o.t, err)
			_ = run.Pay(o.ctx) // It may notice the other payer, too late.
		}
		time.Sleep(3 * gatewaytest.AshgroveBlockTime)
		var found error
		if count := len(o.Outbox(o.Payer.Direction)); count != 1 {
			found = fmt.Errorf("the row was paid %d times", count)
		}
		knownbug.Expect(o.t, "wallet-1b", "paid 2 times", found)
	})
}

// strand leaves some rows in a gateway, from a run on another machine that has stopped.
func (o *office) strand(rows string) (release func(), theirs *payments.Client) {
	release = o.hold()
	o.elsewhere(o.Options, func() {
		o.useGateway(1_000)
		o.interrupt(rows)
		theirs = o.caller()
	})
	return release, theirs
}

// awaitReason waits until a reference's one payment has a status and a reason.
func (o *office) awaitReason(gateway *payments.Client, reference string, status payments.Status, reason string) {
	o.t.Helper()
	for began := time.Now(); ; time.Sleep(time.Second) {
		got := must.Get(gateway.List(o.ctx, payments.Filter{Reference: reference})).Payments[0]
		if got.Status == status && got.Reason.Code == reason {
			return
		} else if time.Since(began) > time.Minute {
			o.t.Fatalf("the gateway's payment is %s: %s", got.Status, got.Reason.Code)
		}
	}
}

func TestARowThatWaitsInAnotherMachinesGatewayIsPaidOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		release, theirs := o.strand("ANA,5,a\nBEN,6,b\nBEN,7,c\n")
		o.pay("ANA,5,a\nBEN,1,b\n")
		time.Sleep(3 * time.Minute) // The search must reach back.
		release()
		o.awaitReason(theirs, "a", payments.Failed, payments.PaidElsewhere)
		o.expectSent(4) // The second row has another amount, and so is another payment.
	})
}

func TestARowThatWaitedIsNotSentUntilItsGatewayCanSearch(t *testing.T) {
	inOffice(t, func(o *office) {
		release, theirs := o.strand("ANA,5,a\n")
		o.pay("ANA,5,a\n")
		o.treasury.Link.PruneLogs()
		release()
		o.awaitReason(theirs, "a", payments.Queued, "ledger_unreachable")
		o.expectSent(1)
	})
}

func TestAGatewayMakesAPaymentThatIsNoRowThoughAnotherAccountHasMadeItsLike(t *testing.T) {
	inOffice(t, func(o *office) {
		release := o.hold()
		o.elsewhere(o.Options, func() {
			o.useGateway(1_000)
			o.request("payroll-1", ana, 5, "a")
		})
		o.pay("ANA,5,a\n")
		release()
		o.expectSent(2)
	})
}

func TestARowThatItsGatewayFindsPaidElsewhereHasNotFailed(t *testing.T) {
	inOffice(t, func(o *office) {
		const row = "ANA,5,a\n"
		byKey := o.Options
		o.useGateway(1_000)
		release, run := o.hold(), must.Get(o.plan(row))
		must.NoError(o.t, run.begin(o.ctx))
		must.NoError(o.t, run.Route.offer(o.ctx, run.Payer.Direction, run.Rows))
		o.elsewhere(byKey, func() { o.pay(row) })
		release()
		o.expectSent(1)
		must.NoError(o.t, run.Route.offer(o.ctx, run.Payer.Direction, run.Rows))
		if got := run.Rows[0]; got.Result != Pending || !got.hasEnded() || !strings.Contains(got.Detail, "--earlier-payer "+clerk.Address().Hex()) {
			o.t.Errorf("the row is %s: %s", got.Result, got.Detail)
		}
		o.refuses(row, "shows another payer")
		o.Earlier = []common.Address{clerk.Address()}
		o.pay(row)
		o.expectSent(1)
	})
}

func TestAStoppedRunDoubtsAnEarlierPayerThatHasSinceShownToBeAGateway(t *testing.T) {
	inOffice(t, func(o *office) {
		const row = "ANA,5,a\n"
		o.takeOver(gatewaytest.Treasury)
		o.takeOver(clerk)
		must.NoError(o.t, must.Get(o.plan(row)).begin(o.ctx)) // The run is killed before it sends.
		o.hold()
		o.elsewhere(o.Options, func() {
			o.Earlier = nil
			o.useGateway(1_000)
			o.interrupt(row)
		})
		o.refuses(row, "may still pay it from its gateway's queue")
	})
}

func TestAStoppedRunThatTookOverFromAGatewayCarriesOn(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.hold()
		o.interrupt("ANA,5,a\n")
		o.cancelInGateway("a")
		o.pay("ANA,5,a\n", Failed)
		o.copyToAnotherFolder()
		o.Archive = o.t.TempDir()
		o.takeOver(clerk)
		must.NoError(o.t, must.Get(o.plan("ANA,5,a\n")).begin(o.ctx)) // This replaces the results that show the cancellation.
		o.pay("ANA,5,a\n")
		o.expectSent(1)
	})
}

// elsewhere runs something on another machine, which has no record of any run.
func (o *office) elsewhere(options Options, do func()) {
	own := o.Options
	o.Options = options
	o.moveToAnotherFolder()
	o.Archive = o.t.TempDir()
	do()
	o.Options = own
}

func TestAStoppedRunDoubtsAFailedRowThatItsGatewayMayHaveTakenBack(t *testing.T) {
	inOffice(t, func(o *office) {
		const row = "ANA,5,a\n"
		o.useGateway(1_000)
		o.failInGateway(row)
		theirs := o.Options
		o.copyToAnotherFolder()
		o.Archive = o.t.TempDir()
		o.takeOver(clerk)
		must.NoError(o.t, must.Get(o.plan(row)).begin(o.ctx)) // The run is killed before it sends.
		release := o.hold()
		o.elsewhere(theirs, func() { o.interrupt(row) })
		o.refuses(row, "may still pay it from its gateway's queue")

		own := o.Options
		o.Payer, o.Route, o.Earlier = theirs.Payer, theirs.Route, []common.Address{clerk.Address()}
		o.cancelInGateway("a")
		o.pay(row, Failed)
		o.Options = own
		release()
		must.NoError(o.t, must.Get(o.plan(row)).begin(o.ctx))
		o.pay(row)
		o.expectSent(1)
	})
}

func TestARunWithdrawsWhatWaitsInItsGatewayOnceAnotherPayerShows(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,6,b\n"
		byKey := o.Options
		o.useGateway(1_000)
		release, run, ended := o.hold(), must.Get(o.plan(rows)), make(chan error, 1)
		go func() { ended <- run.Pay(o.ctx) }()
		time.Sleep(5 * time.Second)
		o.elsewhere(byKey, func() { o.pay(rows) })
		release()
		if err := <-ended; err == nil || errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "shows another payer") {
			o.t.Errorf("the run gives %v", err)
		}
		o.expectSent(2)

		if row := run.Rows[0]; row.Result != Pending || !strings.Contains(row.Detail, "another account") {
			o.t.Errorf("the row is %s: %s", row.Result, row.Detail)
		}
		o.NewPayments = true
		o.refuses("ANA,5,renamed\n", "shows another payer")
		o.Earlier = []common.Address{clerk.Address()}
		o.pay(rows)
		o.expectSent(2)
	})
}

func TestARunSendsNoMoreOnceAnotherPayerShows(t *testing.T) {
	inOffice(t, func(o *office) {
		run := must.Get(o.plan("ANA,5,a\nBEN,6,b\n"))
		must.NoError(o.t, run.begin(o.ctx))
		must.Get(o.Bridge.Send(o.ctx, gatewaytest.Treasury, run.Rows[0].order(protocol.Deposits)))
		if err := run.settle(o.ctx); err == nil || !strings.Contains(err.Error(), "shows another payer") {
			o.t.Errorf("the run gives %v", err)
		}
		o.expectSent(1)
	})
}

func TestAnEarlierPayerThatSendsDuringTheQuestionIsNoticed(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		first := o.Options
		o.takeOver(gatewaytest.Treasury)
		asked := must.Get(o.plan("ANA,5,a\n"))
		o.elsewhere(first, func() { o.abandon("ANA,5,a\n") })
		expectRefusal(o.t, asked.begin(o.ctx), "it has a transaction that waits for a block")
	})
}

func TestARowThatWasTakenFromAGatewayAndSentIsItsNewPayersToFinish(t *testing.T) {
	inOffice(t, func(o *office) {
		const row = "ANA,5,a\n"
		o.approve()
		o.useGateway(1_000)
		o.failInGateway(row)
		o.takeOver(clerk)
		reorg := o.fork()
		o.sendUntil(row, func(row *Row) bool { return row.Result == Sent })
		reorg()
		o.pay(row)
		o.expectSent(1)
	})
}

func TestAnotherPayerTakesTheMonthsAfterAGatewaysLast(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.pay("ANA,5,January\n")
		o.takeOver(clerk)
		o.EarlierPayerStopped = false
		o.refuses("ANA,6,February\n", "--earlier-payer-stopped")
		o.EarlierPayerStopped = true
		must.NoError(o.t, must.Get(o.plan("ANA,6,February\n")).begin(o.ctx)) // The run is killed before it sends.
		o.pay("ANA,6,February\n")
		o.pay("ANA,7,March\n")
		o.expectSent(3)
	})
}

func TestARowWhoseRequestReachesItsGatewayLateIsPaidOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		byKey := o.Options
		o.useGateway(1_000)
		request := requestOf(protocol.Deposits, must.Get(o.plan("ANA,5,a\n")).Rows[0])
		frozen := thawing{o.wire, func() {
			o.elsewhere(byKey, func() { o.pay("ANA,5,a\n") })
			time.Sleep(4 * time.Minute)
		}}
		caller := must.Get(payments.Open(payments.Config{
			URLs: []string{"http://gateway.test"}, APIKey: "secret", AttemptTimeout: time.Hour, HTTP: &http.Client{Transport: frozen},
		}))
		must.Get(caller.Create(o.ctx, request.PayrollKey()+"0", request))
		o.awaitReason(o.caller(), "a", payments.Failed, payments.PaidElsewhere)
		o.expectSent(1)
	})
}

// thawing is a gateway that reads a request only after something else has happened.
type thawing struct {
	wire
	meanwhile func()
}

func (g thawing) RoundTrip(request *http.Request) (*http.Response, error) {
	g.meanwhile()
	return g.wire.RoundTrip(request)
}

func TestASlowSearchForARowHoldsUpNoOtherPaymentAndEnds(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.pay("BEN,1,earlier\n")
		release := o.hold()
		o.interrupt("ANA,5,a\n")
		time.Sleep(time.Minute)
		o.treasury.DelayLogs(time.Minute)
		release()
		time.Sleep(2 * gatewaytest.AshgroveBlockTime)
		o.request("other", ben, 7, "other")
		o.expectSent(2)
		o.awaitReason(o.caller(), "a", payments.Queued, "ledger_busy")
		o.awaitSent(3)
	})
}

func TestAGatewayNeitherSendsNorCallsPaidARowThatAnotherAccountHasInARecentBlock(t *testing.T) {
	inOffice(t, func(o *office) {
		const row = "ANA,5,a\n"
		o.approve()
		release, theirs := o.strand(row)
		time.Sleep(15 * time.Second) // A younger row rests on its own run's look.
		reorg := o.fork()
		o.sendUntil(row, func(row *Row) bool { return row.Result == Sent })
		o.Halt(protocol.Ashgrove, true)
		release()
		o.awaitReason(theirs, "a", payments.Failed, payments.PaidElsewhere)
		if said := must.Get(theirs.List(o.ctx, payments.Filter{Reference: "a"})).Payments[0].Reason.Message; !strings.Contains(said, "may not be final") {
			o.t.Errorf("the gateway says: %s", said)
		}
		reorg()
		o.Halt(protocol.Ashgrove, false)
		o.pay(row) // The other account's run sends its own again.
		o.expectSent(1)
	})
}
