package admin

import (
	"errors"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// lab/e2e connects and pauses several routes.

func TestOnwardBurnsOpenOnlyOnceTheVaultsMoveIsFinal(t *testing.T) {
	w := newWorld(t, audittest.NewPrevious(t))
	w.refuses(SetOnward(w.bridge, true), "do not support onward transfers")
	w.refuses(SetDeposits(w.bridge, true), "do not support a switch that closes deposits")
	w.shows("fast deposits; payroll rows")
	w.carryOut(theAdmin, SetConfirmations(w.ends[:1], [3]uint32{2, 3, 9}))
	w.finality()

	m := w.deploySuccessor()
	w.handOverNext(m)
	w.shows("onward burns  closed")
	w.obstacle(SetOnward(w.bridge, true), "the Vault must first move")
	w.carryOut(theAdmin, w.handOver(m, w.ends))
	if proposal, err := propose(t.Context(), SetOnward(w.bridge, true)); err != nil || !errors.Is(proposal.Obstacle, ErrTooEarly) {
		t.Fatalf("just after the Vault's move, the obstacle is %v: %v", proposal.Obstacle, err)
	}
	w.finality()
	if proposal, err := propose(t.Context(), SetOnward(w.bridge, true)); err != nil || proposal.Obstacle != nil {
		t.Fatalf("once that is final, the obstacle is %v: %v", proposal.Obstacle, err)
	}
	w.carryOut(theAdmin, SetOnward(w.bridge, true))
	w.shows("onward burns  open")
	w.carryOut(theAdmin, SetOnward(w.bridge, false))
	w.shows("onward burns  closed")
}

func TestARetiredRouteTakesNoDepositsAndLetsItsHoldersLeave(t *testing.T) {
	w := newWorld(t, audittest.New(t, remitter))
	w.Must(w.mine(theAdmin, w.plan(SetDeposits(w.bridge, true))...))
	w.shows("closed to deposits")
	deposit := evmtest.Tx{From: remitter, To: w.End(protocol.Ashgrove).Bridge, Data: endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: remitter, Amount: big.NewInt(1)})}
	if revert, _ := errors.AsType[bridge.Revert](w.Ashgrove.Mine(deposit)); revert.Name != "DepositsClosed" {
		t.Errorf("a deposit gives %v", revert)
	}
	w.Send(protocol.Payouts, remitter, remitter, protocol.Unit)
	w.Relay()
	w.carryOut(theAdmin, SetDeposits(w.bridge, false))
	w.Must(w.Ashgrove.Mine(deposit))
}

func TestAFurtherRoutesCommandsNameItsOwnLedger(t *testing.T) {
	withSender(t, func(w *world, _ *pooled, run func(Task, bool) string) {
		for _, contract := range w.bridge {
			contract.Route.Name, contract.Route.IsFirst = "cedar", false
			contract.Network = protocol.Network{{Name: "base", IsFirst: true}, contract.Route}
		}
		if said := run(SetCheckpointSize(w.ends, 77), false); !strings.Contains(said, "--min-block cedar:") {
			w.t.Errorf("the block is not said to be cedar's:\n%s", said)
		}
	})
}

func TestTheGuardianPausesThroughItsExecutorUnlessTheEndsAreOlder(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	if w.Must(w.mine(theGuardian, w.plan(Pause(w.ends))...)); !w.Status(protocol.Ashgrove).Paused || !w.Status(protocol.Brindle).Paused {
		t.Error("the guardian has not paused both ends")
	}
	w = newWorld(t, audittest.NewPrevious(t))
	if err := w.mine(theGuardian, w.plan(Pause(w.ends))...); err == nil || !strings.Contains(err.Error(), "NotMonitor("+theGuardian.Hex()) {
		t.Errorf("on older ends, its pause gives %v", err)
	}
}

func TestOneExecutorsCommandsFollowEachOtherAcrossRoutes(t *testing.T) {
	holder := roleHolder{Address: common.Address{1}, History: common.Hash{2}, IsExecutor: true}
	p := packer{choose: func(Call) (roleHolder, error) { return holder, nil }, newID: func(command) common.Hash { return common.Hash{3} }}
	on := func(chainID uint64) Call { return Call{Contract: &Contract{End: protocol.End{ChainID: chainID}}} }
	commands, err := p.pack([]Call{on(1), on(1), on(2)})
	if err != nil || commands[1].previous != crypto.Keccak256Hash(holder.History[:], commands[0].id[:]) || commands[2].previous != holder.History {
		t.Errorf("the commands are %+v: %v", commands, err)
	}
}
