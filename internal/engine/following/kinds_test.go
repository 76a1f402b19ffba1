package following

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func expectOutcomes(t *testing.T, w *audittest.World, direction protocol.Direction, want ...string) {
	t.Helper()
	w.Ashgrove.Pass(4)
	w.Brindle.Pass(4)
	var got []string
	for i := range want {
		one := statusOf(t, w, direction, w.Status(direction.Source()).Outbox[0].Count-uint64(len(want)-1-i))
		line := fmt.Sprint(one.Amount, " ", one.Stage)
		if one.Void.Outcome != "" {
			line += fmt.Sprint(" as ", one.Void.Outcome)
		}
		if one.Fill != nil {
			line += fmt.Sprint(", fill ", one.Fill.Outcome)
		}
		got = append(got, line)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the last transfers are %q, and should be %q", got, want)
	}
}

func dollars(amount protocol.Amount) protocol.Payment {
	return protocol.Payment{Recipient: common.Address{0xca}, Amount: amount * protocol.Unit}
}

func TestFastDepositsAreRightAfterARepair(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, audittest.Everyone...)
	fork := w.Ashgrove.Tip().Number
	w.Fill(audittest.Filler, w.SendFast(audittest.Sender, 1, dollars(5)))
	w.SendFast(audittest.Sender, 2, dollars(6))
	w.Relay()
	expectOutcomes(t, w, protocol.Deposits, "5 repaid, fill repaid", "6 minted")

	w.Ashgrove.Rewind(fork) // Both return under other numbers.
	w.Fill(audittest.Filler, w.SendFast(audittest.Sender, 3, dollars(7)))
	w.SendFast(audittest.Sender, 1, dollars(5))
	w.SendFast(audittest.Sender, 2, dollars(6))
	expectOutcomes(t, w, protocol.Deposits, "7 held, fill waiting", "5 held, fill waiting", "6 held") // The state forgets a fill at its delivery.
	w.Repair()
	w.Resume()
	w.Relay()
	expectOutcomes(t, w, protocol.Deposits, "7 repaid, fill repaid", "5 voided as paid, fill voided", "6 voided as paid")
}

func TestOnwardTransfersAreRightAfterARepair(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, audittest.Everyone...)
	w.Brindle.Pass(4)
	fork := w.Brindle.Tip().Number
	w.SendOnward(audittest.Sender, audittest.NoChain, dollars(5))
	first := w.RelayParcels()

	w.Brindle.Rewind(fork) // It returns under another number.
	w.SendOnward(audittest.Sender, audittest.NoChain, dollars(6))
	w.SendOnward(audittest.Sender, audittest.NoChain, dollars(5))
	w.Brindle.Pass(4)
	w.Repair()
	w.Resume()
	second := w.RelayParcels()
	expectOutcomes(t, w, protocol.Payouts, "6 forwarding", "5 voided as unknown")
	w.Ashgrove.Wait(3_601)
	w.CallForwarder(bridge.PackGiveBack(first[0], common.Big1))
	expectOutcomes(t, w, protocol.Payouts, "6 refunding", "5 voided as unknown")
	w.CallForwarder(bridge.PackGiveBack(second[0], common.Big1))
	expectOutcomes(t, w, protocol.Payouts, "6 refunded", "5 voided as unknown")
}
