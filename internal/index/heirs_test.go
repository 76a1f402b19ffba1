package index

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// payHalf has the successor pay half of the debt, which is all that the token takes from it just then.
func (h *inheritance) payHalf(ofDollars protocol.Amount) {
	dollar, heir := h.next.Ashgrove.Token, h.next.Ashgrove.Bridge
	h.Ashgrove.SetBalance(dollar, heir, uint64(ofDollars*protocol.Unit/2))
	h.pay()
	h.Ashgrove.SetBalance(dollar, heir, uint64(audittest.Opening))
}

// moveOn has the successor hand over to one of its own.
func (h *inheritance) moveOn() {
	old, settings := h.next.Ashgrove.Bridge, audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	next, creator := h.next, common.Address{0xc1, old[0], old[1]}
	next.Ashgrove.Bridge, settings.Predecessor = crypto.CreateAddress(creator, 0), old
	h.Must(h.Ashgrove.Mine(evmtest.Creation(creator, settings.CreationCode(next.Route(protocol.Deposits)))))
	status, err := bridge.Bridge{RPC: h.Ashgrove, End: h.next.Ashgrove}.Status(h.t.Context(), h.Ashgrove.Tip().Hash)
	h.Must(err)
	closing := bridge.Endpoint.PackClose(next.Ashgrove.Bridge)
	h.call(status.Governance, bridge.Governance.PackSchedule(old, closing))
	h.call(old, closing)
	digest, err := bridge.View(h.t.Context(), h.Ashgrove, old, h.Ashgrove.Tip().Hash, bridge.Endpoint.PackHandoverDigest(), bridge.Endpoint.UnpackHandoverDigest)
	h.Must(err)
	h.call(old, bridge.Endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...)))
	h.next = next
}

func TestADebtIsFollowedThroughPartPaymentsAndSuccessors(t *testing.T) {
	for name, struck := range map[string]protocol.Amount{"paid in full": 0, "struck in part": 10} {
		t.Run(name, func(t *testing.T) {
			each(t, func(_ *testing.T, f *fixture) {
				h, ten := handOverDebts(f), transfer.Released
				h.payHalf(30)
				h.expectBurns(transfer.Owed, transfer.Owed)
				if h.moveOn(); struck > 0 {
					h.strike(int64(struck))
					ten = transfer.Voided
				}
				h.payHalf(15 - struck)
				h.moveOn()
				h.pay()
				h.expectBurns(ten, transfer.Released)
			})
		})
	}
}
