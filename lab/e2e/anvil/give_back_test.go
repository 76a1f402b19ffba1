//go:build anvil

package anvil

import (
	"regexp"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/network/networktest"
)

// The second route retires after the burn. The ledgers' clocks then skip the hour, which every config allows for.
func TestAnOnwardTransferIsGivenBackAfterItsHour(t *testing.T) {
	t.Parallel()
	quick := anvilWith("--block-time 0.2 --hardfork osaka --enable-tx-gas-limit")
	w := twoRoutes{world: newWorld(t, quick)}
	w.cedar, w.contracts = w.startLedger("cedar", 31_339, quick), must.Get(thirdparty.Load(networktest.Root(t)))
	w.makeKeys(nil)
	w.issueUSDC()
	w.deployBoth()
	w.configure()
	ledgerTable := regexp.MustCompile(`(?m)^\[(ashgrove|brindle|route\.\w+)].*\n`)
	for _, name := range append(signers[:3:3], "monitor", "api", "alice") {
		p := w.parties[name]
		config := regexp.MustCompile(`(?m)^max_head_age.*\n`).ReplaceAllString(w.read(p.path("config.toml")), "")
		p.write("config.toml", ledgerTable.ReplaceAllString(config, "${0}max_head_age = '2h'\n"))
	}
	w.launch(append(signers[:3:3], "monitor")...)
	w.launch("coordinator", "api")

	alice := w.parties["alice"]
	alice.expect(0, "minted", "deposit", "100", "--wait")
	thaw := w.processes.Process("coordinator").Freeze()
	alice.expect(0, "", "burn", "30", "--to", "cedar:"+bob.Hex())
	w.parties["admin"].expect(0, "done in block", "admin", "close-deposits", "--route", "cedar", "--send")
	w.must(thaw())
	w.awaitPage("/v1/transfers/payouts/0/1", `"forwarding"`)
	w.ashgrove.awaitBalance(w.ashgrove.Forwarder, 30)
	before := w.ashgrove.balance(alice.account)

	for _, l := range []*ledger{w.ashgrove, w.brindle, w.cedar} {
		l.do("evm_increaseTime", 3_601)
	}
	alice.expect(3, "refunded", "status", "payouts/0/1", "--final")
	w.awaitPage("/v1/transfers/payouts/0/1", `"stage":"refunded"`)
	if got := w.ashgrove.balance(alice.account) - before; got.String() != "30" || w.cedar.balance(bob) != 0 {
		t.Errorf("the sender got back %s, and the recipient has %s", got, w.cedar.balance(bob))
	}
	w.ashgrove.awaitBalance(w.ashgrove.Forwarder, 0)
	alice.expect(0, "2 of 2 routes", "audit", "--full")
	alice.expect(0, "released", "burn", "7", "--to", bob.Hex(), "--wait") // The monitor has paused nothing.
}
