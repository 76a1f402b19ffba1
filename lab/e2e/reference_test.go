package e2e

import (
	"math/big"
	"strings"
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// A payroll is run from files that were saved in different ways. An earlier release has paid one line just as it was.
func TestAReferencePaysOnceHoweverItsFileWasSaved(t *testing.T) {
	w, payers := newPayers(t, []way{{"go", "single"}})
	p := payers[0]
	p.choose(protocol.Deposits)
	p.approve()
	goWays := []way{{"go", "single"}, {"go", "gasless"}, {"go", "batch"}, {"cli", "single"}}
	expectRefused := func(reference, cause string) {
		t.Helper()
		p.orders[0].Reference = reference
		for _, way := range goWays {
			if tx, err := p.attempt(t.Context(), way, networktest.Patience); err == nil ||
				!strings.Contains(err.Error(), client.ErrRefused.Error()) || !strings.Contains(err.Error(), cause) {
				t.Errorf("%v of %+q gave %s, %v", way, reference, tx, err)
			}
		}
	}
	expectRefused("\ufeffinvoice", "byte order mark")
	expectRefused("invoice\r", `use "invoice"`)
	expectRefused("Jose\u0301", "NFC")

	p.orders[0].Reference = "invoice "
	raw := bindings.IVaultDeposit{Recipient: p.orders[0].To, Amount: big.NewInt(int64(p.orders[0].Amount)), Ref: p.orders[0].Ref()}
	w.must(p.net.Transact(t.Context(), p.wallet, protocol.Ashgrove, deployed.Ashgrove.Bridge, vault.PackDeposit(raw)))
	p.pay()
	p.retry(goWays...)
	expectRefused("invoice", p.tx.Hex())
	p.expectPaidOnce()
}
