package payroll

import (
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/protocol"
)

func (o *office) moveToAnotherMachineAndAccount() {
	o.moveToAnotherFolder()
	o.Archive, o.Payer.Address, o.Route = o.t.TempDir(), gatewaytest.Treasury.Address(), Direct(o.Bridge, gatewaytest.Treasury)
}

func TestAnotherPayerIsFoundBehindTheRecentTransfers(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		o.pay("ANA,5,a\n")
		o.Halt(protocol.Brindle, true)
		for first := uint64(0); first < 66_000; first += 3_000 {
			group := bindings.Group{FirstRef: client.Number("flood", first).Ref()}
			for range 3_000 {
				group.Payments = protocol.AppendPayment(group.Payments, common.HexToAddress(ben), dollar)
			}
			o.call(protocol.Ashgrove, clerk.Address(), o.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}}))
		}
		isRow := func(ref common.Hash, _ client.Payment) bool { return ref == client.Text("a").Ref() }
		if len(must.Get(o.Bridge.RecentSenders(o.ctx, protocol.Deposits, isRow))) > 0 {
			o.t.Fatal("the row is still recent")
		}
		o.moveToAnotherMachineAndAccount()
		o.refuses("ANA,5,a\n", "the ledger shows another payer")
		must.Get(o.plan("ANA,5,b\n"))
		o.header, o.NoOtherPayer = "payer,"+header, true
		o.refuses(o.Payer.Address.Hex()+",ANA,5,a\n", "the ledger shows another payer")
	})
}

func TestAFileThatAnotherAccountMayHavePaidIsRefusedUntilThatIsSettled(t *testing.T) {
	inOffice(t, func(o *office) {
		o.pay("ANA,5,a\n")
		o.link.HideLogsBefore(must.Get(o.Bridge.Balance(o.ctx, clerk.Address())).AsOf.Ashgrove)
		o.moveToAnotherMachineAndAccount()
		o.refuses("ANA,5,a\n", "it is not known whether another account has paid")

		o.Index = func(_ context.Context, ref common.Hash, visit func(Payer, common.Address, protocol.Amount)) error {
			if ref == client.Text("c").Ref() {
				return errors.New("pruned")
			}
			visit(Payer{clerk.Address(), protocol.Deposits}, common.HexToAddress(ana), 5*dollar)
			return nil
		}
		o.refuses("ANA,5,a\n", "the API shows another payer")
		o.refuses("ANA,7,c\n", "(pruned)")
		must.Get(o.plan("ANA,6,b\n"))

		o.Index = nil
		o.header = "recipient,amount,reference,payer,direction\n"
		o.refuses("ANA,6,b,Acme Ltd,out\n", "it is not known")
		o.refuses("ANA,6,b,"+clerk.Address().Hex()+",\n", "the column payer or direction")
		o.refuses("ANA,6,b,"+o.Payer.Address.Hex()+",payouts\n", "another payer")
		must.Get(o.plan("ANA,6,b," + o.Payer.Address.Hex() + ",\n"))

		o.header, o.NoOtherPayer = header, true
		o.abandon("ANA,6,b\n")
		o.NoOtherPayer = false
		must.Get(o.plan("ANA,6,b\n"))
	})
}
