package payroll

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// hold has screening keep the gateway's payments queued.
func (o *office) hold() (release func()) {
	o.isHeld.Store(true)
	return func() { o.isHeld.Store(false) }
}

func (o *office) screen(_ context.Context, candidates []payments.Candidate) (decisions []payments.Decision, _ error) {
	for _, candidate := range candidates {
		decision := payments.Decision{ID: candidate.ID, Action: payments.Allow}
		if o.isHeld.Load() {
			decision.Action, decision.RetryAfter = payments.Hold, 2
		}
		decisions = append(decisions, decision)
	}
	return decisions, nil
}

func (o *office) caller() *payments.Client { return o.Channel.(*gateway).client }

func (o *office) requests(reference string) []payments.Payment {
	return must.Get(o.caller().List(o.ctx, payments.Filter{Reference: reference})).Payments
}

func (o *office) request(key, to string, amount protocol.Amount, reference string) payments.Payment {
	return must.Get(o.caller().Create(o.ctx, key, payments.Request{
		Direction: protocol.Deposits, Recipient: common.HexToAddress(to), Amount: amount * dollar, Reference: reference, LedgerReference: reference,
	}))
}

func (o *office) cancelInGateway(reference string) {
	must.Get(o.caller().Cancel(o.ctx, o.requests(reference)[0].ID))
}

func TestARowThatIsCancelledInTheGatewayIsPaidByNoLaterRun(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		release := o.hold()
		o.request("another program's", ben, 7, "c")
		o.interrupt("ANA,5,a\nBEN,6,b\nBEN,8,d\n")
		o.cancelInGateway("a")
		o.cancelInGateway("d")
		o.moveToAnotherFolder()
		o.Archive = o.t.TempDir()

		rows := "ANA,5,a\nBEN,6,b\nBEN,7,c\nBEN,9,d\n" // The last was cancelled in order to be corrected.
		finish := o.start(rows)
		time.Sleep(10 * time.Second)
		o.cancelInGateway("b")
		o.cancelInGateway("c")
		time.Sleep(10 * time.Second)
		release()
		finish(Failed, Failed, Failed)
		o.pay(rows, Failed, Failed, Failed)
		o.expectSent(1)
	})
}

func TestARowThatFailedInTheGatewayIsPaidByTheNextRun(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		release := o.hold()
		o.interrupt("ANA,5,a\n")
		o.block(ana, true)
		release()
		if got := must.Get(o.caller().Wait(o.ctx, o.requests("a")[0].ID)); got.Status != payments.Failed {
			o.t.Fatalf("the payment is %s", got.Status)
		}
		o.block(ana, false)
		o.pay("ANA,5,a\n")
		o.expectSent(1)
	})
}

func TestARunOf530cbd75ThatWasStoppedEndsRight(t *testing.T) {
	inOffice(t, func(o *office) {
		to := func(n int) string { return fmt.Sprintf("0x%040x", 0xabc0000000+n) }
		must.Get(o.Bridge.Send(o.ctx, clerk, client.Deposit(common.HexToAddress(to(1)), 900*dollar, "2027-01 ana")))
		o.useGateway(1_000)
		release := o.hold()
		here := strings.NewReplacer(
			"0x9d3Cad94bF06C1e2aAC2524cC097d87AE126Bb8a", clerk.Address().Hex(), "0x7ab2AFc055cd38C7BF64Bf71A79a9d94be486C8e", o.Payer.Address.Hex(),
			"pay_af7a9403c36c71e9ecc84ccec35f0393", o.request("payroll-7KXODDEQIQIOHBNKHUUETMPJ5P-3", to(2), 800, "2027-01 ben").ID,
			"pay_01a81b0cac1b099b7c0b47101a755ca5", o.request("payroll-7KXODDEQIQIOHBNKHUUETMPJ5P-4", to(3), 700, "2027-01 cy").ID)
		for name, path := range map[string]string{"results": ResultsPath(o.Path), "archived": filepath.Join(o.Archive, "run"+resultsSuffix)} {
			written(o.t, path, here.Replace(string(must.Get(os.ReadFile("testdata/530cbd75-"+name+".csv")))))
		}
		rows := fmt.Sprintf("%s,900,2027-01 ana\n%s,800,2027-01 ben\n%s,700,2027-01 cy\n", to(1), to(2), to(3))
		o.refuses(rows, "another payer")
		o.earlier = []common.Address{clerk.Address()}
		o.refuses(rows, "may still pay it")
		must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("2027-01 ben"), client.Text("2027-01 cy")))
		o.refuses(strings.Replace(rows, "-01 cy", "-1 cy", 1), `was "2027-01 cy"`)
		o.cancelInGateway("2027-01 ben")
		finish := o.start(rows)
		release()
		finish(Paid, Failed)
		time.Sleep(30 * time.Second)
		must.NoError(o.t, o.gateway.Routes[0].Store.Prune(o.ctx, time.Second))
		if kept := o.requests("2027-01 ben"); len(kept) > 0 {
			o.t.Fatalf("the gateway still has %v", kept)
		}
		o.pay(rows, Paid, Failed)
		o.expectSent(2)
	})
}

func TestARowThatWasPaidInstantlyIsPaid(t *testing.T) {
	byBothChannels(t, func(o *office) {
		group := bindings.Group{Texts: client.Text("a").Ref().Bytes(), Payments: protocol.AppendPayment(nil, common.HexToAddress(ana), 5*dollar)}
		o.call(protocol.Brindle, o.Payer.Address, o.Deployment.Brindle.Bridge, bridge.Minter.PackPayMany(bindings.Batch{Groups: []bindings.Group{group}}))
		o.refuses("ANA,6,a\n", "without crossing the bridge")
		o.pay("ANA,5,a\nBEN,6,b\n")
		o.pay("ANA,5,a\nBEN,6,b\n")
		o.expectSent(1)
	})
}

func TestAnEarlierPayersInstantPaymentCountsOnceThoughItsReferenceIsCancelled(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.Payer.Direction = protocol.Payouts
		o.pay("BEN,1,z\n") // From here on it has a linked batch on Brindle.
		o.moveToAnotherFolder()
		o.Payer.Direction = protocol.Deposits
		group := bindings.Group{Texts: client.Text("a").Ref().Bytes(), Payments: protocol.AppendPayment(nil, common.HexToAddress(ana), 5*dollar)}
		o.call(protocol.Brindle, o.Payer.Address, o.Deployment.Brindle.Bridge, bridge.Minter.PackPayMany(bindings.Batch{Groups: []bindings.Group{group}}))
		var record common.Address
		o.With(func(w *audittest.World) { record = w.Status(protocol.Ashgrove).Contracts.References })
		o.call(protocol.Ashgrove, o.Payer.Address, record, bridge.References.PackCancel([][32]byte{client.Text("a").Ref()}, common.Hash{}))
		o.takeOver(clerk)
		o.pay("ANA,5,a\n")
		o.expectSent(0)
	})
}

func TestAGatewayOfAnotherBridgeIsRefused(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		token, chain := o.Deployment, o.Deployment
		token.Brindle.Token[0]++
		chain.Brindle.ChainID++
		for _, other := range []protocol.Deployment{token, chain} {
			_, _, err := Gateway(o.ctx, o.caller(), other)
			expectRefusal(o.t, err, "another bridge")
		}
	})
}

func TestACancelledRowHasNotFailedWhileItsCorrectionIsQueued(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		release := o.hold()
		o.interrupt("ANA,5,a\n")
		o.cancelInGateway("a")
		o.interrupt("ANA,6,a\n")
		finish := o.start("ANA,5,a\n")
		time.Sleep(10 * time.Second)
		release()
		finish(Conflict)
	})
}

func TestWhatAGatewayHasSpentOrQueuedCountsOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		o.daily = new(20 * dollar)
		o.useGateway(1_000)
		release := o.hold()
		o.request("earlier today", ben, 10, "other")
		o.refuses("ANA,9,a\nBEN,8,b\n", "may pay 20 a day, of which 10 is left")
		o.interrupt("ANA,9,a\n")
		o.refuses("ANA,9,a\nBEN,2,b\n", "of which 1 is left")
		fund := func(amount protocol.Amount) {
			o.With(func(w *audittest.World) {
				w.Ashgrove.SetBalance(o.Deployment.Ashgrove.Token, o.Payer.Address, uint64(amount))
			})
			o.Step(protocol.Ashgrove)
		}
		fund(19 * dollar)
		o.refuses("ANA,9,a\nBEN,1,b\n", "already queued 19 of the 19")
		fund(20 * dollar)
		finish := o.start("ANA,9,a\nBEN,1,b\n")
		release()
		finish()
	})
}

func TestARefusalFailsOnlyARowThatNoEarlierRequestMayCarry(t *testing.T) {
	inOffice(t, func(o *office) {
		o.daily = new(10 * dollar)
		o.useGateway(1_000)
		must.NoError(o.t, must.Get(o.plan("ANA,5,a\n")).begin(o.ctx)) // The run is killed with its request on the wire.
		run := must.Get(o.plan("ANA,5,a\nBEN,5,b\n"))
		o.request("another program's", ben, 10, "other")
		if err := run.Pay(o.ctx); err != nil || run.Rows[0].Result != Pending || run.Rows[1].Result != Failed {
			o.t.Errorf("the run gives %v, %+v and %+v", err, run.Rows[0].Outcome, run.Rows[1].Outcome)
		}
	})
}

func TestARowThatTheGatewayHasRefusedIsPaidByALaterRun(t *testing.T) {
	inOffice(t, func(o *office) {
		o.daily = new(10 * dollar)
		o.useGateway(1_000)
		run := must.Get(o.plan("ANA,5,a\n"))
		o.request("another program's", ben, 10, "other")
		if err := run.Pay(o.ctx); err != nil || run.Rows[0].Result != Failed {
			o.t.Errorf("the run gives %v and %+v", err, run.Rows[0].Outcome)
		}
		*o.daily, o.Channel.(*gateway).account.APIKey.DailyAmount = 20*dollar, 20*dollar
		o.elsewhere(o.Options, func() { o.pay("ANA,5,a\n") })
		o.pay("ANA,5,a\n")
		o.expectSent(2)
	})
}

// failInGateway has a row fail there, for a cause that then passes.
func (o *office) failInGateway(row string) {
	release, finish := o.hold(), o.start(row)
	time.Sleep(5 * time.Second)
	o.block(ana, true)
	release()
	finish(Failed)
	o.block(ana, false)
}

func TestAFailedRowThatWasPaidUnderANewReferenceIsNoticedWhenItComesBack(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.failInGateway("ANA,5,a\n")
		o.NewPayments = true
		o.pay("ANA,5,second try\n")
		o.NewPayments = false
		o.refuses("ANA,5,a\n", `under the reference "second try"`)
	})
}

func TestARefusalDoesNotFailARowThatThisRunHasQueued(t *testing.T) {
	row := &Row{Outcome: Outcome{Result: Pending}}
	newGateway(nil, payments.Account{}).note(row, &payments.Payment{Progress: payments.Progress{Status: payments.Queued}})
	if row.giveUp("the key lacks the scope pay"); row.Result != Pending {
		t.Errorf("it is %s", row.Result)
	}
}

func TestACancelledRowHasNotFailedWhileARequestByHandHasItsLedgerReference(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		release := o.hold()
		o.interrupt("ANA,5,a\n")
		o.cancelInGateway("a")
		for _, reference := range []string{"a", "b"} {
			must.Get(o.caller().Create(o.ctx, "by hand "+reference, payments.Request{
				Recipient: common.HexToAddress(ana), Amount: 5 * dollar, Reference: "ticket 4711", LedgerReference: reference,
			}))
		}
		for filter, count := range map[payments.Filter]int{{LedgerReference: "a"}: 2, {LedgerReference: "a", Reference: "a"}: 1, {LedgerReference: "c"}: 0} {
			if got := must.Get(o.caller().List(o.ctx, filter)).Payments; len(got) != count {
				o.t.Errorf("%+v lists %d payments", filter, len(got))
			}
		}
		finish := o.start("ANA,5,a\n")
		time.Sleep(10 * time.Second)
		release()
		finish(Paid)
	})
}

// lostRoute is a proxy that has no route to the gateway.
type lostRoute struct{}

func (lostRoute) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
}

func TestAProxysNotFoundDoesNotFreeARowFromItsPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := must.Get(payments.Open(payments.Config{URLs: []string{"http://gateway.test"}, APIKey: "secret", HTTP: &http.Client{Transport: lostRoute{}}}))
		row := &Row{request: "pay_0123456789abcdef"}
		if err := newGateway(caller, payments.Account{}).follow(t.Context(), protocol.Deposits, []*Row{row}); row.request == "" {
			t.Errorf("the row has let go of its payment: %v", err)
		}
	})
}

// lostRival is a gateway whose database has lost the payment that has a row's reference.
type lostRival struct{}

func (lostRival) RoundTrip(*http.Request) (*http.Response, error) {
	const body = `{"results":[{"error":{"status":409,"code":"reference_in_use","message":"the database has lost that payment"}}]}`
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestARowWhoseRivalCannotBeFollowedSpendsOneKey(t *testing.T) {
	caller := must.Get(payments.Open(payments.Config{URLs: []string{"http://gateway.test"}, APIKey: "secret", HTTP: &http.Client{Transport: lostRival{}}}))
	row := &Row{Outcome: Outcome{Result: Pending}}
	if err := newGateway(caller, payments.Account{}).offer(t.Context(), protocol.Deposits, []*Row{row}); err != nil || row.Result != Pending || !row.hasEnded() {
		t.Errorf("the row is %+v: %v", row.Outcome, err)
	}
}

func TestAFileThatIsOverTheLimitsOfTheKeysAccountIsRefusedWhole(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.request("earlier today", ben, 10, "other")
		must.Get(o.owner().UpdateAccount(o.ctx, payments.MainAccount, payments.AccountUpdate{Limits: &payments.Limits{MaxAmount: new(9 * dollar), DailyAmount: new(20 * dollar)}}))
		o.Channel.(*gateway).account = must.Get(o.caller().Account(o.ctx))
		o.refuses("ANA,9,a\nBEN,8,b\n", "the account may pay 20 a day, of which 10 is left")
		o.refuses("ANA,10,a\n", "more than the account may pay at once")
	})
}

func (o *office) owner() *payments.Client {
	return must.Get(payments.Open(payments.Config{URLs: []string{"http://gateway.test"}, APIKey: "owner", HTTP: &http.Client{Transport: o.wire}}))
}

func TestAGatewaysLimitsCountTheFillersFees(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		must.Get(o.owner().UpdateAccount(o.ctx, payments.MainAccount, payments.AccountUpdate{Limits: &payments.Limits{MaxAmount: new(15 * dollar), DailyAmount: new(20 * dollar)}}))
		o.Channel.(*gateway).account = must.Get(o.caller().Account(o.ctx))
		must.Get(o.plan("ANA,15,a\nBEN,5,b\n"))
		o.Fast = true
		o.refuses("ANA,10,a\nBEN,10,b\n", "the unpaid rows need 20.01")
		o.refuses("ANA,15,a\n", "more than the account may pay at once")
	})
}

func TestAFileWithAnotherAccountsReferenceIsRefusedWhole(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		must.Get(o.owner().CreateAccount(o.ctx, payments.AccountRequest{Name: "acme"}))
		channel := o.Channel.(*gateway)
		channel.account = must.Get(o.caller().Account(o.ctx))
		o.refuses("ANA,5,a\nBEN,6,acme/b\n", `row 3: the reference begins with "acme/"`)
		must.Get(o.plan("ANA,5,main/a\nBEN,6,zenith/b\n"))

		channel.account.Route, channel.account.APIKey.Account = "cedar", "acme"
		must.NoError(o.t, channel.checkOwn("cedar:acme/b"))
		if channel.checkOwn("cedar:b") == nil {
			o.t.Error("a partner may pay the company's reference")
		}
	})
}

func TestWaitingForAPrunedPaymentGivesItsStatus(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.pay("ANA,5,a\n")
		id := must.Get(o.caller().Wait(o.ctx, o.requests("a")[0].ID)).ID
		time.Sleep(30 * time.Second)
		must.NoError(o.t, o.gateway.Routes[0].Store.Prune(o.ctx, time.Second))
		if got, err := o.caller().Wait(o.ctx, id); err != nil || got.ID != id || got.Status != payments.Succeeded || got.Reason.Code != "pruned" {
			o.t.Errorf("it gives %+v, %v", got, err)
		}
	})
}
