package e2e

import (
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/wallet"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// playChange plays a scene of web/test/changes.ts, with the first wallet.
func (w *world) playChange(scene string, env ...string) {
	w.t.Helper()
	app, err := wallet.Serve(w.t.Context(), w.net.Plan, network.WalletKey(1), 0)
	w.must(err)
	w.playScene(w.t, "web/test/changes.ts", scene, append(env, "APP="+app, "CHROMIUM="+findChromium(w.t))...)
}

func TestTheWebAppShowsWhatABurnPaysInAWindDown(t *testing.T) {
	s := networktest.Quick()
	s.Traffic, s.Users.IdleSupply = nil, 0
	d := &lossDrill{world: start(t, network.Options{Scenario: s, Shape: withPatientAPI()})}
	d.pay(d.alice, client.Deposit(d.alice.Address(), 15_000*dollar, "savings"), transfer.Minted)
	d.awaitBlocks(protocol.Brindle, 1) // A block takes one delivery.
	thief := d.carol.Address()
	d.forge(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: thief, Recipient: thief, Amount: 5_000 * dollar, Detail: 1 << 39})
	d.recoverWithoutRefill()
	d.admin("brindle: done", "wind-down", "--send", "--wait")
	d.playChange("share not fixed")
	d.shareLoss(20_000*dollar, "75.0000%")
	d.playChange("wind-down")
	d.playChange("typed reference after a repair")
}

func TestTheWebAppFollowsAMove(t *testing.T) {
	d := &drill{world: start(t, network.Options{Shape: withPatientAPI(), Wallets: 4}), current: deployed}
	file := d.deploySuccessor()
	d.swapFile(file)
	d.must(d.net.Process("api-1").Restart())
	d.must(d.net.AwaitReady(d.ctx, d.net.WithRole(network.API), func(string) {}))
	successor := "SUCCESSOR=" + d.current.Ashgrove.Bridge.Hex()
	d.playChange("move that is due", successor)
	d.handOver(file, protocol.Brindle)
	d.handOver(file, protocol.Ashgrove)
	d.playChange("move that has ended", successor)
}
