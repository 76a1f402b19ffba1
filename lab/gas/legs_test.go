package main

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

// Each burn is to another ledger, and so is a parcel of its own. If the Forwarder is refused, each becomes a new creditor's debt.
func TestTheCostliestCheckpointOfOnwardBurnsFitsOneTransaction(t *testing.T) {
	for _, s := range settings(thirdparty.ForTest(t)) {
		for _, isRefused := range []bool{false, true} {
			t.Run(fmt.Sprint(s, ", refused: ", isRefused), func(t *testing.T) {
				t.Parallel()
				e := s.newEnd(protocol.Payouts)
				entries, held := make([]protocol.Entry, protocol.DefaultPayoutCheckpointSize), protocol.DefaultPayoutCheckpointSize*remittance
				for i := range entries {
					entries[i] = protocol.Entry{Kind: protocol.OnwardBurn, Sender: holder(i), Detail: uint64(1 + i), Recipient: user, Amount: remittance}
					if isRefused {
						e.refuse(holder(i))
					}
				}
				if isRefused {
					e.refuse(e.Forwarder)
					held = 0
				}

				t.Log(e.deliver(entries, threshold), "gas")
				e.expect(e.Forwarder, held)
				must.NoError(t, e.err)
			})
		}
	}
}

// Each deposit is a lot of its own, whose filler has spent its last token on it.
func TestTheCostliestCheckpointOfFilledDepositsFitsOneTransaction(t *testing.T) {
	const fee = remittance * 5 / 10_000
	for _, s := range append(tokenSettings(thirdparty.ForTest(t)), setting{amsterdam: true}) {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			e := s.newEnd(protocol.Deposits)
			entries := make([]protocol.Entry, protocol.DefaultDepositCheckpointSize)
			e.mint(len(entries), len(entries), func(i int) (common.Address, protocol.Amount) { return holder(i), remittance - fee })
			for i := range entries {
				first := e.cursors[0].Count + 1 + uint64(i)
				deposit := fastDeposit(first, protocol.Payment{Recipient: user, Amount: remittance})
				entries[i] = deposit.Entries(first, validBefore.Uint64())[0]
				e.as(holder(i), tokenABI.PackApprove(e.Custodian, math.MaxBig256))
				must.NoError(t, e.Mine(deposit.Fill(holder(i), e.Bridge, first)))
			}

			t.Log(e.deliver(entries, threshold), "gas")
			e.expect(holder(len(entries)-1), remittance)
			must.NoError(t, e.err)
		})
	}
}
