package payroll

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAnotherPayerIsRefusedUnlessTheFirstIsNamed(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		o.abandon(wages(0, 3))
		original, results := o.Path, ResultsPath(o.Path)
		written(o.t, results, strings.NewReplacer(",", ";", ".", ",", "\n", "\r\n").Replace(string(must.Get(os.ReadFile(results)))))

		o.Payer.Direction = protocol.Payouts
		o.refuses(wages(0, 5), "another payer")
		o.Payer.Direction = protocol.Deposits
		o.useGateway(1_000)
		o.refuses(wages(2, 3), clerk.Address().Hex()+" in a column earlier_payer")
		o.Path = filepath.Join(filepath.Dir(original), "wages (2).csv")
		o.refuses(wages(0, 5), "wages.results.csv shows another payer")

		o.Halt(protocol.Ashgrove, false)
		o.awaitSent(3)
		o.moveToAnotherFolder()
		must.Get(o.plan("ANA,5,wage 0000001\n")) // Another company may use the same references.

		o.Path, o.earlier = original, []common.Address{clerk.Address()}
		must.Get(o.Bridge.Cancel(o.ctx, clerk, protocol.Deposits, client.Text("wage 0000003"), client.Text("wage 0000004")))
		o.pay(wages(0, 5))
		o.expectSent(5)
		o.pay(wages(3, 2))
		o.earlier = nil
		o.refuses(wages(3, 2), "wages.results.csv shows another payer")
		written(o.t, results, "notes")
		o.refuses(wages(3, 2), "cannot be read")
	})
}

func TestARowThatAReorgTakesFromAnEarlierPayerIsNotPaidByTheNext(t *testing.T) {
	inOffice(t, func(o *office) {
		must.Get(o.Bridge.Send(o.ctx, gatewaytest.Treasury, client.Deposit(common.HexToAddress(ana), 5*dollar, "a")))
		o.earlier = []common.Address{gatewaytest.Treasury.Address()}
		finish := o.start("ANA,5,a\n")
		time.Sleep(time.Second)
		o.With(func(w *audittest.World) { w.Ashgrove.Reorg(1, false) })
		finish(Pending)
		o.expectSent(0)
	})
}

func TestAReferenceThatHasChangedSinceTheLastRunIsNoticed(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,5.00,007\nBEN,6,Rent-3\nBEN,7,12345678901234567\n")
		o.refuses("ANA,5.00,7\n", `row 2: the reference "7" was "007"`)
		o.refuses("BEN,6,rent 3\n", `was "Rent-3"`)
		o.refuses("BEN,7,12345678901234500\n", `was "12345678901234567"`)
		o.refuses("ANA,5.00,008\n", "--new-payments")
		o.NewPayments = true
		must.Get(o.plan("BEN,9,Rent-4\n"))
	})
}

func TestARetypedRowIsNoticedLongAfterItLeftTheFile(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,1.25,INV-1001\n")
		o.pay("BEN,6,b\n")
		o.pay("BEN,6,b\n")
		o.Archive = o.t.TempDir()
		o.refuses("ANA,2,inv 1001\n", `was "INV-1001"`)
		o.refuses("ANA,1.25,the first invoice\n", "--new-payments")
		must.Get(o.plan("ANA,2,INV-1002\n"))
		o.pay("ANA,1.25,INV-1001\n")
		o.expectSent(2)
	})
}

func TestResultsAreNotTakenForAPayroll(t *testing.T) {
	inOffice(t, func(o *office) {
		o.abandon("ANA,5,a\nBEN,6,b\n")
		o.abandon("BEN,6,b\n")
		_, err := Load(ResultsPath(o.Path))
		expectRefusal(o.t, err, "the results of a payroll")
	})
}

func TestRunningAPaidFileAgainAddsNothingToTheArchive(t *testing.T) {
	inOffice(t, func(o *office) {
		for range 3 {
			o.pay("ANA,5,a\n")
		}
		if kept := must.Get(resultsIn(o.Archive, filepath.Join(o.Archive, "sent"))); len(kept) != 2 {
			o.t.Errorf("the archive has %v", kept)
		}
	})
}

func TestOneRunAtATimeHasAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wages.csv")
	unlock := must.Get(Lock(path))
	_, err := Lock(path)
	expectRefusal(t, err, "another run")
	unlock()
	must.Get(Lock(path))()
}

func TestARowWhoseCancellationAReorgUndoesIsNotPaidUnasked(t *testing.T) {
	inOffice(t, func(o *office) {
		var record common.Address
		o.With(func(w *audittest.World) { record = w.Status(protocol.Ashgrove).Contracts.References })
		o.call(protocol.Ashgrove, clerk.Address(), record, bridge.References.PackCancel([][32]byte{client.Text("a").Ref()}, common.Hash{}))
		finish := o.start("ANA,5,a\n")
		o.With(func(w *audittest.World) { w.Ashgrove.Reorg(1, false) })
		finish(Pending)
		o.expectSent(0)
	})
}
