package dispatch_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestDebtsAreFollowedAfterTheNodesHavePrunedTheirLogs(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.start("a")
		deposit := w.accept(w.signed(alice, client.Deposit(suspect, dollar, "in"), time.Hour))
		w.await(10*time.Second, payments.Sent, "depth", deposit...)
		w.govern(protocol.Brindle, w.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(suspect, true))
		burn := w.accept(w.signed(alice, client.Burn(alice.Address(), dollar, "out"), time.Hour))
		w.await(10*time.Second, payments.Sent, "depth", burn...)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackBlacklist(alice.Address()))
		w.await(time.Minute, payments.Owed, "sender_blocked", deposit...)
		w.await(time.Minute, payments.Owed, "recipient_blocked", burn...)
		time.Sleep(time.Minute)
		first.kill()

		w.start("b").PruneLogs()
		time.Sleep(10 * time.Second)
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Token, audittest.Dollar.PackUnBlacklist(alice.Address()))
		w.govern(protocol.Ashgrove, w.Deployment.Ashgrove.Bridge, bridge.Endpoint.PackPayDebt(alice.Address()))
		w.await(time.Minute, payments.Refunded, "recipient_refused", deposit...)
		w.succeed(burn...)
	})
}
