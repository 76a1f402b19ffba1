package main

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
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
				e.moveToWhole()
				entries, held := make([]protocol.Entry, protocol.DefaultPayoutCheckpointSize), protocol.DefaultPayoutCheckpointSize*remittance
				var segments []byte
				for i := range entries {
					entries[i] = protocol.Entry{Kind: onwardBurn, Sender: holder(i), Detail: uint64(1 + i), Recipient: user, Amount: remittance}
					if segments = append(segments, onwardSegment(entries[i:i+1])...); isRefused {
						e.refuse(holder(i))
					}
				}
				if isRefused {
					e.refuse(e.parts.Forwarder)
					held = 0
				}

				attestations, runs := e.attest(entries, segments)
				t.Log(e.call(e.Bridge, vaultABI.PackDeliver(attestations, runs, make([]byte, common.AddressLength))), "gas")
				e.expect(e.parts.Forwarder, held)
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
			e.moveToWhole()
			entries := make([]protocol.Entry, protocol.DefaultDepositCheckpointSize)
			e.mint(len(entries), len(entries), func(i int) (common.Address, protocol.Amount) { return holder(i), remittance - fee })
			var table []byte
			for i := range entries {
				entries[i] = protocol.Entry{Recipient: user, Amount: remittance}
				lot, row := lotOf(e.cursors[0].Count+1+uint64(i), entries[i:i+1])
				table = append(table, row...)
				e.as(holder(i), tokenABI.PackApprove(e.Custodian, math.MaxBig256))
				must.NoError(t, e.Mine(evmtest.Tx{From: holder(i), To: e.Bridge, Data: minterABI.PackFill(0, []bindings.IFillingLot{lot})}))
			}

			attestations, runs := e.attest(entries, protocol.AppendSegments(nil, entries, nil))
			t.Log(e.call(e.Bridge, minterABI.PackDeliverLots(attestations, runs, table)), "gas")
			e.expect(holder(len(entries)-1), remittance)
			must.NoError(t, e.err)
		})
	}
}
