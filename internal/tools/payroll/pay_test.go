package payroll

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// approve lets the clerk's batches go without an approval before them.
func (o *office) approve() {
	o.call(protocol.Ashgrove, clerk.Address(), o.Deployment.Ashgrove.Token, audittest.Dollar.PackApprove(o.Deployment.Ashgrove.Bridge, big.NewInt(1<<60)))
}

func TestRowsOnTheirWayArePaidOnceAndAsTheyWere(t *testing.T) {
	byBothChannels(t, func(o *office) {
		o.approve()
		o.abandon("ANA,5,a\n" + wages(0, 20))
		finish := o.start("ANA,6,a\n" + wages(10, 20))
		time.Sleep(3 * time.Second)
		o.Halt(protocol.Ashgrove, false)
		finish(Conflict)
		o.expectSent(31)
		o.refuses("BEN,1,b\nANA,6,a\n", `row 3: the reference "a" has already paid 5 to `+ana)
		o.refuses("BEN,5,a\n", "has already paid")
	})
}

func TestRowsThatAReorgDropsAreSentAgain(t *testing.T) {
	byBothChannels(t, func(o *office) {
		finish := o.start(wages(0, 5))
		o.awaitSent(5)
		time.Sleep(3 * time.Second)
		o.With(func(w *audittest.World) { w.Ashgrove.Reorg(1, false) })
		if len(o.Outbox(protocol.Deposits)) != 0 {
			o.t.Error("the reorg dropped nothing")
		}
		o.link.Cut(20 * time.Second)
		finish()
		o.expectSent(5)
	})
}

func TestAFileOfSeveralWindowsAndLanesIsPaid(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay(strings.ReplaceAll(wages(0, window+1), "1.25,", "101.25,"))
		o.expectSent(window + 1)
		o.moveToAnotherFolder()
		o.Archive, o.Payer.Direction = o.t.TempDir(), protocol.Payouts
		o.refuses(wages(1, 1), "the ledger shows another payer")
	})
}

func TestAFullQueueDelaysRowsAndTheRetentionRepeatsNone(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(100)
		o.Halt(protocol.Ashgrove, true)
		finish := o.start(wages(0, 250))
		time.Sleep(30 * time.Second)
		o.Halt(protocol.Ashgrove, false)
		if finish(); !strings.Contains(o.said.String(), "the queue of deposits would take") {
			o.t.Errorf("the run does not say why it waits:\n%s", &o.said)
		}
		time.Sleep(30 * time.Second)
		must.NoError(o.t, o.gateway.Routes[0].Store.Prune(o.ctx, time.Second))
		if kept := o.requests("wage 0000000"); len(kept) > 0 {
			o.t.Fatalf("the gateway has not forgotten the first row: %v", kept)
		}
		o.pay(wages(0, 251))
		o.expectSent(251)
	})
}

func TestARefundedOrCancelledRowIsReportedAndNotPaidAgain(t *testing.T) {
	inOffice(t, func(o *office) {
		must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("b")))
		rows := "ANA,5,a\nBEN,6,b\nBEN,7,=1+1\n"
		finish := o.start(rows)
		o.awaitSent(2)
		o.call(protocol.Brindle, audittest.Admin, o.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(common.HexToAddress(ana), true))
		finish(Refunded, Cancelled)
		o.pay(rows, Refunded, Cancelled)
		o.expectSent(2)
		if results := string(must.Get(os.ReadFile(ResultsPath(o.Path)))); !strings.Contains(results, "\n4,'=1+1,"+ben+",7,paid,"+clerk.Address().Hex()+",deposits,0x") {
			o.t.Errorf("the results are:\n%s", results)
		}
		o.refuses("ANA,5,another\n", "row 2: Brindle refuses to credit")
	})
}

func TestABurnToABlockedRecipientIsOwed(t *testing.T) {
	byBothChannels(t, func(o *office) {
		o.Payer.Direction = protocol.Payouts
		finish := o.start("ANA,5,a\nBEN,6,b\n")
		o.awaitSent(2)
		o.call(protocol.Ashgrove, audittest.Admin, o.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(common.HexToAddress(ana)))
		finish(Owed)
	})
}

func TestAReferenceThatWasPaidUncleanedStaysPaid(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		var group bindings.Group
		for _, raw := range []string{" a\u00a0", "b\r", "c\ufe0f"} {
			group.Texts = append(group.Texts, client.Text(raw).Ref().Bytes()...)
			group.Payments = protocol.AppendPayment(group.Payments, common.HexToAddress(ana), 5*dollar)
		}
		o.call(protocol.Ashgrove, clerk.Address(), o.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}}))
		var record common.Address
		o.With(func(w *audittest.World) { record = w.Status(protocol.Ashgrove).Contracts.References })
		o.call(protocol.Ashgrove, clerk.Address(), record, bridge.References.PackCancel([][32]byte{client.Text("d\ufe0f").Ref()}, common.Hash{}))
		o.expectSent(3)
		o.pay("ANA,5,d\ufe0f\nANA,5, a\u00a0\nANA,5,b\nANA,5, c\ufe0f\n", Cancelled)
		o.expectSent(3)
	})
}

func TestAPauseStopsARunWithoutTheClaimThatNothingWasSent(t *testing.T) {
	inOffice(t, func(o *office) {
		run := must.Get(o.plan("ANA,5,a\n"))
		o.With(func(w *audittest.World) { w.OnBoth(bridge.Endpoint.PackPause()) })
		if err := run.Pay(o.ctx); err == nil || errors.Is(err, client.ErrRefused) || !strings.HasPrefix(err.Error(), "the bridge is paused") {
			o.t.Errorf("the run gives %v", err)
		}
		o.refuses("ANA,5,a\n", "the bridge is paused")
	})
}

func TestARunThatCouldNotFinishIsRefused(t *testing.T) {
	inOffice(t, func(o *office) {
		o.refuses("ANA,9000000,a\n", "row 2: 9000000 is more than the largest transfer")
		o.Payer.Address = common.Address{9}
		o.With(func(w *audittest.World) {
			w.Ashgrove.SetBalance(o.Deployment.Ashgrove.Token, o.Payer.Address, uint64(10*dollar))
		})
		o.refuses("ANA,5,a\nBEN,6,b\n", "has 10 to spend on Ashgrove, and the unpaid rows need 11")
		o.refuses("ANA,5,a\n", "too little coin")

		o.useGateway(1_000)
		limits := &o.Channel.(*gateway).account.APIKey
		limits.MaxAmount, limits.DailyAmount = 5*dollar, 10*dollar
		o.refuses("ANA,6,a\n", "row 2: 6 is more than the API key")
		o.refuses("ANA,5,a\nBEN,5,b\nBEN,1,c\n", "may pay 10 a day")
	})
}

func TestNothingIsSentUnlessThePayerIsOnRecord(t *testing.T) {
	inOffice(t, func(o *office) {
		run := must.Get(o.plan("ANA,5,a\n"))
		must.NoError(o.t, os.Mkdir(ResultsPath(o.Path), 0o700))
		expectRefusal(o.t, run.Pay(o.ctx), "the results cannot be written")
		o.expectSent(0)
	})
}

func TestALookUpThatTheNodesFailIsMadeAgain(t *testing.T) {
	inOffice(t, func(o *office) {
		run := must.Get(o.plan("ANA,5,a\n"))
		o.link.Cut(20 * time.Second)
		if err := run.look(o.ctx, run.Rows); err != nil || !strings.Contains(o.said.String(), "still trying") {
			o.t.Errorf("it gives %v, and says %q", err, &o.said)
		}
	})
}

func TestBatchesThatTogetherOutlastTheCapsAreNotSent(t *testing.T) {
	t.Run("without rows", func(t *testing.T) { withoutRows(t, outlastTheCaps(0)) })
	t.Run("as rows, which live a day longer", func(t *testing.T) { inOffice(t, outlastTheCaps(1_000)) })
}

// outlastTheCaps sends payments of which 1,000 fill a daily cap. Their lifetime has room for some more than that.
func outlastTheCaps(more int) func(*office) {
	return func(o *office) {
		const daily = 400_000 * dollar
		o.With(func(w *audittest.World) {
			w.Must(w.Govern(protocol.Deposits, bridge.Inbox.PackLowerCaps(bridge.PackCaps(protocol.CapLimits{Daily: daily, Burst: 1 << 50, Refill: time.Hour}))))
		})
		o.approve()
		rows := func(name string, count int) (text string) {
			for i := range count {
				text += fmt.Sprintf("ANA,%d,%s %d\n", uint64(daily/dollar/1_000), name, i)
			}
			return text
		}
		o.refuses(rows("a", more+1_100), "caps would hold")
		slow := must.Get(o.plan(rows("a", more+700)))
		o.moveToAnotherFolder()
		o.pay(rows("b", 350))
		if err := slow.Pay(o.ctx); err == nil || !strings.Contains(err.Error(), "caps would hold") {
			o.t.Errorf("the run gives %v", err)
		}
		o.expectSent(350)
	}
}

func TestARowOfWhichAWindDownPaysAPartIsNotCalledPaid(t *testing.T) {
	inOffice(t, func(o *office) {
		o.With(func(w *audittest.World) {
			w.Ashgrove.SetBalance(o.Deployment.Ashgrove.Token, o.Deployment.Ashgrove.Custodian, uint64(audittest.Opening))
			w.WindDown()
			w.Ashgrove.Pass(6)
			w.Brindle.Pass(6)
			w.ShareLoss()
			w.Resume()
		})
		o.Payer.Direction = protocol.Payouts
		o.pay("ANA,5,a\n", Reduced)
		arrived := must.Get(o.Bridge.Balance(o.ctx, common.HexToAddress(ana))).Ashgrove.Tokens
		if results := string(must.Get(os.ReadFile(ResultsPath(o.Path)))); !strings.Contains(results, fmt.Sprintf("only %s of 5 arrived", arrived)) {
			o.t.Errorf("%s arrived, and the results are:\n%s", arrived, results)
		}
	})
}

// block has Brindle refuse a recipient, or credit it again.
func (o *office) block(recipient string, isBlocked bool) {
	o.call(protocol.Brindle, audittest.Admin, o.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(common.HexToAddress(recipient), isBlocked))
}

func TestARowInAGatewaysQueueOutlastsAPassingRefusal(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		release, finish := o.hold(), o.start("ANA,5,a\n")
		for _, isBlocked := range []bool{true, false} {
			time.Sleep(15 * time.Second)
			o.block(ana, isBlocked)
		}
		release()
		finish()
	})
}

func TestARefusedRowThatMayBeInAMempoolStaysPending(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		o.abandon("ANA,5,a\n")
		run := must.Get(o.plan("ANA,5,a\n"))
		o.block(ana, true)
		if err := run.Pay(o.ctx); err != nil || run.Rows[0].Result != Pending {
			o.t.Errorf("the run gives %v, and %+v", err, run.Rows[0].Outcome)
		}
		o.Halt(protocol.Ashgrove, false)
		o.expectSent(1)
	})
}

func TestBatchesAreAsSmallAsTheLedgerNeeds(t *testing.T) {
	inOffice(t, func(o *office) {
		o.LimitGas(protocol.Ashgrove, 5_000_000)
		o.pay(wages(0, 700))
		o.expectSent(700)
	})
}

func TestARunIsRefusedUnlessItsCoinCoversWhatItsTransactionsMayCost(t *testing.T) {
	inOffice(t, func(o *office) {
		run := must.Get(o.plan(wages(0, 20)))
		for times, isEnough := range map[int64]bool{2: false, 3: true} {
			run.Held.CoinWei = new(big.Int).Mul(run.Cost.GasWei, big.NewInt(times))
			if err := run.CheckMeans(o.ctx); (err == nil) != isEnough {
				o.t.Errorf("%d times the estimate gives %v", times, err)
			}
		}
	})
}
