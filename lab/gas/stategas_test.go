package main

import (
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

// An empty Forwarder is a new holder, and a refund address that has dollars is not.
func TestNoChoiceOfGasTurnsAnOnwardBurnBack(t *testing.T) {
	for _, s := range []setting{{amsterdam: true}, {amsterdam: true, usdc: thirdparty.ForTest(t)}} {
		e := s.newEnd(protocol.Payouts)
		e.timelocked(e.Custodian, bridge.Escrow.PackSetPayoutRules(bindings.IEscrowPayoutRules{Gas: 100_000, Probe: true}))
		entries := []protocol.Entry{{Kind: protocol.OnwardBurn, Sender: holder(0), Detail: cedarID, Recipient: holder(1), Amount: protocol.Unit}}
		e.as(issuer, tokenABI.PackMint(holder(0), big.NewInt(1)))
		delivery := evmtest.Deliver(e.route, 0, e.cursors, e.keys[:threshold], entries...)
		must.NoError(t, e.err)

		var delivered int
		for stateGas := uint64(0); stateGas < 1_500_000; stateGas += 50_000 {
			attempt := *e
			attempt.Chain, attempt.txGas = e.Clone(new(time.Unix(1_800_000_000, 0))), params.MaxTxGas+stateGas
			if attempt.call(e.Bridge, delivery); attempt.err != nil {
				if !strings.Contains(bridge.Explain(attempt.err).Error(), "PayoutNeedsStateGas") {
					t.Fatalf("%s, with %d of state gas: %v", s, stateGas, bridge.Explain(attempt.err))
				}
				continue
			}
			delivered++
			if attempt.expect(e.Forwarder, protocol.Unit); attempt.err != nil {
				t.Fatalf("%s, with %d of state gas: %v", s, stateGas, attempt.err)
			}
		}
		if delivered == 0 {
			t.Errorf("%s: no delivery succeeded", s)
		}
	}
}

// A token that refuses a recipient has not run out of gas, so the lane must not wait for a submitter with state gas.
func TestARefusedRecipientNeedsNoStateGas(t *testing.T) {
	e := setting{amsterdam: true, usdc: thirdparty.ForTest(t)}.newEnd(protocol.Payouts)
	entries := e.entries(1)
	e.refuse(entries[0].Recipient)
	e.txGas = params.MaxTxGas
	e.deliver(entries, threshold)
	e.expect(entries[0].Recipient, 0)
	must.NoError(t, e.err)
}

// twoSlots is a token whose transfer fills two slots, of which one is at the recipient's address. All hold plenty of it.
func twoSlots() []byte {
	answer := func(p *program.Program, value any) *program.Program {
		return p.Push(value).Push(0).Op(vm.MSTORE).Return(0, 32)
	}
	balance := answer(program.New(), uint64(1)<<62).Bytes()
	const transferSize, branchSize = 68, 7
	p := program.New().Push(transferSize).Op(vm.CALLDATASIZE, vm.EQ).Push(branchSize + len(balance)).Op(vm.JUMPI).Append(balance)
	p.Op(vm.JUMPDEST).Push(1).Push(4).Op(vm.CALLDATALOAD, vm.SSTORE).Push(1).Push(4).Op(vm.CALLDATALOAD, vm.NOT, vm.SSTORE)
	return answer(p, 1).Bytes()
}

// With most of one slot's state gas left, a slot takes as much of the other gas as it did before Amsterdam.
func TestAPartOfASlotsStateGasDoesNotPassForOsaka(t *testing.T) {
	e := setting{amsterdam: true}.newEnd(protocol.Payouts)
	e.timelocked(e.Custodian, bridge.Escrow.PackSetPayoutRules(bindings.IEscrowPayoutRules{Gas: 100_000, Probe: false}))
	e.Tip().State.SetCode(e.Token, twoSlots(), 0)
	entries := e.entries(1)
	must.NoError(t, e.err)

	var delivered int
	for stateGas := uint64(0); stateGas < 1_200_000; stateGas += 5_000 {
		attempt := *e
		attempt.Chain, attempt.txGas = e.Clone(new(time.Unix(1_800_000_000, 0))), params.MaxTxGas+stateGas
		if attempt.deliver(entries, threshold); attempt.err != nil {
			continue
		}
		delivered++
		if attempt.Tip().State.GetState(e.Token, common.BytesToHash(entries[0].Recipient[:])) == (common.Hash{}) {
			t.Errorf("with %d of state gas, the payout became a debt", stateGas)
		}
	}
	if delivered == 0 {
		t.Error("no delivery succeeded")
	}
}
