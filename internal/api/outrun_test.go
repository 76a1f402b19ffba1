package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Bug api-100. As in api-96, but the lost branch has a block that is stamped after the delivery.
func TestALateBlockOfALostBranchDoesNotShowAMintedDepositWaiting(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	r.deposit(alice, bob, 5)
	tx := r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(1)
	r.Ashgrove.MinePending(r.Ashgrove.Tip().Time + 12) // A slot later, which is after all that follows.
	r.index()
	r.Ashgrove.Rewind(fork)
	r.deposit(alice, bob, 7)
	r.Ashgrove.Pass(6)
	r.relayUnseen()

	var found error
	if reply := r.request("/v1/transactions/" + tx); reply.Code != http.StatusServiceUnavailable {
		var got TransferPage
		r.Must(json.Unmarshal(reply.Body.Bytes(), &got))
		if stage := got.Transfers[0].Stage; stage != transfer.Minted && got.AsOf.Brindle == r.Brindle.Tip().Number {
			found = fmt.Errorf("it is %s, as of the block that minted it", stage)
		}
	}
	knownbug.Expect(t, "api-100", "it is signing", found)
}

func TestASoundRepairLeavesNoWaitingTransferInDoubt(t *testing.T) {
	forged := protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: protocol.Unit}
	for name, theft := range map[string]func(waiting []protocol.Entry) []protocol.Entry{
		"in a true entry's place": func([]protocol.Entry) []protocol.Entry { return []protocol.Entry{forged} },
		"beyond the outbox":       func(w []protocol.Entry) []protocol.Entry { return append(w, forged, forged) },
		"out of order":            func(w []protocol.Entry) []protocol.Entry { return w[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			burn(r.World, 5)
			burn(r.World, 6)
			r.Must(r.Deliver(protocol.Payouts, theft(r.Waiting(protocol.Payouts))...))
			for _, step := range []func(){r.Repair, r.Resume, func() { burn(r.World, 7); r.Brindle.Pass(3) }, r.Relay} {
				step()
				r.index()
				fetch[TransferPage](r, "/v1/transfers")
				r.Brindle.Pass(1)
				r.announce()
				r.clock.Add(3)
				if !fetch[TransferPage](r, "/v1/transfers").AsOf.Behind {
					t.Fatal("the replica should be behind")
				}
			}
		})
	}
}
