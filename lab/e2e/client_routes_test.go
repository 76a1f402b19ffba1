package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// It follows "Fast deposits" and "Several ledgers" in docs/client.md.
func TestTheCommandsSendFastAndOnwardAndPayATextOnOneRoute(t *testing.T) {
	s := networktest.Quick()
	s.Ashgrove.Confirmations, s.Fillers = []uint64{8, 8, 8}, scenario.Fillers{Count: 1, Inventory: 1_000}
	s.Destinations = []scenario.Destination{{Name: "cedar", ChainSettings: s.Brindle}}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	friend := w.stranger().Address().Hex()

	w.trestle("deposit", "100", "--fast", "--to", "cedar:"+friend, "--ref", "cedar:rent", "--spendable").Expect(0, "on Cedar", "keeps 0.05", "cedar/deposits/")
	w.trestle("balance", friend).Expect(0, "Cedar     99.95 ")
	w.trestle("deposit", "100", "--fast", "--route", "cedar", "--quote").Expect(0, "the recipient gets 99.95", "paid 1 of the last 1")
	w.trestle("deposit", "100", "--to", friend, "--ref", "cedar:rent").Expect(2, "belongs to the route cedar")
	w.trestle("deposit", "100", "--to", "cedar:"+friend, "--ref", "wage").Expect(2, "belongs to the route brindle")
	w.trestle("references", "deposit", "--ref", "cedar:rent").Expect(2, "trestle references --route cedar")
	w.trestle("references", "deposit", "--ref", "cedar:rent", "--route", "cedar").Expect(0, "paid")
	w.trestle("deposit", "5", "--number", "7").Expect(2, "name the route")
	w.trestle("deposit", "5", "--number", "7", "--route", "brindle").Expect(0)
	w.trestle("deposit", "100", "--to", "elm").Expect(64, "the routes are brindle, cedar")

	w.trestle("deposit", "20", "--to", "cedar", "--wait").Expect(0)
	w.trestle("burn", "7", "--route", "cedar", "--to", "brindle:"+friend, "--wait").Expect(0, "arrived", "from Ashgrove to Brindle as", " on Brindle.", "onward to  Brindle")
	w.trestle("balance", friend, "--route", "brindle").Expect(0, "Brindle   7 ")

	thaw := w.net.Process(w.net.Validators(protocol.Brindle)[0].Name).Freeze()
	w.trestle("balance", friend).Expect(1, "Cedar     99.95 ", "Brindle: cannot tell")
	must.NoError(t, thaw())
	thaw = w.net.Process(w.net.On(1).Validators(protocol.Brindle)[0].Name).Freeze()
	defer func() { must.NoError(t, thaw()) }()
	w.trestle("deposit", "5", "--ref", "while cedar is down", "--wait").Expect(0)
	payroll := filepath.Join(t.TempDir(), "wages.csv")
	must.NoError(t, os.WriteFile(payroll, []byte("recipient,amount,reference\n"+friend+",1.50,wage\n"), 0o600))
	w.trestle("pay", payroll, "--dry-run").Expect(0, "unpaid")
	w.trestle("burn", "5", "--ref", "while cedar is down").Expect(0)
	w.trestle("balance", friend).Expect(0, "Brindle   7 ", "Cedar     unknown")
}
