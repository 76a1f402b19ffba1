package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// lab/e2e/anvil follows the runbook with the real programs of version 1. These tests have what can go wrong.

const oldDeposit = 1_000 * protocol.Unit

type takeoverWorld struct {
	*world
	old *version1test.World
	Takeover
}

func newTakeoverWorld(t *testing.T) *takeoverWorld {
	t.Parallel()
	old := version1test.New(t, remitter)
	old.SendOld(protocol.Deposits, remitter, version1.Payment{To: remitter, Amount: oldDeposit})
	old.RelayOld()
	return deployHeir(t, old)
}

func deployHeir(t *testing.T, old *version1test.World) *takeoverWorld {
	old.Deploy()
	w := &takeoverWorld{world: newPlainWorld(t, old.World), old: old}
	for _, contract := range w.bridge {
		node := w.ledger(contract.Side)
		contract.Nodes = ethrpc.DialQuorum(contract.ChainID, node.Serve(t, node))
		t.Cleanup(contract.Nodes.Close)
	}
	w.Bridge = w.bridge
	return w
}

func (w *takeoverWorld) oldStatus(side protocol.Side) version1.Status {
	return must.Get(version1.ReadStatus(w.t.Context(), w.End(side), w.ledger(side).Tip().Hash))
}

// auditOld stands in for version 1's audit.
func (w *takeoverWorld) auditOld(faults ...version1.Fault) *version1.Audit {
	audited := func(side protocol.Side) version1.AuditedEnd {
		tip := w.ledger(side).Tip()
		return version1.AuditedEnd{Block: tip.Number, Hash: tip.Hash, Phase: "closed", Delivered: w.oldStatus(side).Cursors[0].Count}
	}
	w.Takeover.Audit = &version1.Audit{Ashgrove: audited(protocol.Ashgrove), Brindle: audited(protocol.Brindle), Faults: faults}
	return w.Takeover.Audit
}

func (w *takeoverWorld) endorseTakeover() (notes string, endorsements []protocol.Signature) {
	w.t.Helper()
	lines, statements, err := w.Statements(w.t.Context(), w.ends)
	w.Must(err)
	for _, statement := range statements {
		endorsements = append(endorsements, w.sign(statement)...)
	}
	return strings.Join(lines, "\n"), endorsements
}

func (w *takeoverWorld) closeAndEndorse() []protocol.Signature {
	w.t.Helper()
	w.carryOut(audittest.Admin, w.Close())
	w.auditOld()
	_, endorsements := w.endorseTakeover()
	return endorsements
}

// finish makes a task's calls until it has no more.
func (w *takeoverWorld) finish(from common.Address, task Task) {
	w.t.Helper()
	for calls := w.plan(task); len(calls) > 0; calls = w.plan(task) {
		w.Must(w.mine(from, calls...))
	}
}

// bothRefuse requires that of the signers and of the admin.
func (w *takeoverWorld) bothRefuse(why string) {
	w.t.Helper()
	w.refuses(w.Takeover.HandOver(w.ends, nil), why)
	if _, statements, err := w.Statements(w.t.Context(), w.ends); err == nil || !strings.Contains(err.Error(), why) || len(statements) > 0 {
		w.t.Errorf("want the signers to refuse with %q, got %v", why, err)
	}
}

func (w *takeoverWorld) wantTakenOver(backing protocol.Amount) {
	w.t.Helper()
	if report := w.World.Audit(); !report.Sound || report.Waiting || report.Backing != backing {
		w.t.Errorf("after the takeover:\n%s", report)
	}
}

func TestATakeoverWaitsUntilTheOldBridgeIsDrainedWithFinality(t *testing.T) {
	w := newTakeoverWorld(t)
	for _, side := range protocol.Sides { // The new ends need only one.
		deeper := endpoint.PackSetConfirmations([3]uint32{2, 3, 9})
		notice := governance.PackSchedule(w.old.Old.End(side).Bridge, deeper)
		w.Must(w.ledger(side).Mine(evmtest.Tx{From: audittest.Admin, To: w.Status(side).Contracts.Governance, Data: notice}))
		w.old.CallOld(side, audittest.Admin, deeper)
	}
	w.old.SendOld(protocol.Deposits, remitter, version1.Payment{To: relative, Amount: remittance})
	closings := w.schedule(audittest.Admin, w.Close())
	w.Must(w.mine(audittest.Admin, closings[protocol.Brindle]))
	w.bothRefuse("the old Vault is not closed")
	w.finality()
	w.Must(w.mine(audittest.Admin, closings[protocol.Ashgrove]))
	w.bothRefuse("1 entries of ashgrove's lane 0 have yet to be delivered")
	w.old.RelayOld()
	w.auditOld()
	for _, side := range protocol.Sides {
		w.ledger(side).Pass(7)
		w.bothRefuse("too early: the old " + side.Contract())
		w.ledger(side).Pass(1)
	}
	w.Ashgrove.Hide = func(types.Log) bool { return true }
	w.bothRefuse("they show 0 of")
	w.Ashgrove.Hide = nil

	notes, endorsements := w.endorseTakeover()
	if _, differences, _ := strings.Cut(notes, "differs in these"); !strings.Contains(differences, "after [2 3 9] confirmations") {
		t.Errorf("the signers are shown:\n%s", notes)
	}
	w.finish(audittest.Admin, w.Takeover.HandOver(w.ends, endorsements))
	w.wantTakenOver(oldDeposit + remittance)
}

func TestATakeoverNeedsAnAuditOfTheDrainedBridgeThatFindsNothingToRepair(t *testing.T) {
	w := newTakeoverWorld(t)
	w.auditOld()
	w.carryOut(audittest.Admin, w.Close())
	w.bothRefuse("make it again")
	w.Takeover.Audit = nil
	w.bothRefuse("must be audited first")
	w.auditOld().Brindle.Hash[0]++
	w.bothRefuse("make it again")
	w.auditOld().Brindle.Delivered++
	w.bothRefuse("make it again")
	w.auditOld().Doubts = []string{"burn 0/1 may have been paid"}
	w.bothRefuse("may have been paid")
	for _, kind := range []string{"diverged", "bad_debt"} {
		w.auditOld(version1.Fault{Kind: kind})
		w.bothRefuse("needs a repair")
	}
	w.auditOld(version1.Fault{Kind: "shortfall", Text: "the Vault is 5 short"}, version1.Fault{Kind: "diverged", Text: "in the deployment with the Vault 0x01, lane 0"})
	if notes, _ := w.endorseTakeover(); strings.Count(notes, "WARNING") != 2 {
		t.Errorf("the signers are shown:\n%s", notes)
	}
}

func TestATakeoverByOtherCodeIsRefusedAtEveryStep(t *testing.T) {
	w := newTakeoverWorld(t)
	w.closeAndEndorse()
	for _, contract := range w.bridge {
		ledger := w.ledger(contract.Side)
		for _, address := range []common.Address{contract.End.Bridge, contract.Custodian, contract.Inbox, w.Status(contract.Side).Contracts.References} {
			code := ledger.Tip().State.GetCode(address)
			w.Must(ledger.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(address, append(slices.Clone(code), 0), 0) }}))
			w.refuses(w.Close(), deploy.ErrNotOurs.Error())
			w.bothRefuse(deploy.ErrNotOurs.Error())
			w.Must(ledger.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(address, code, 0) }}))
		}
	}
	w.bridge[protocol.Brindle].CreatedIn = nil
	w.refuses(w.Close(), deploy.ErrNoCreation.Error())
	w.bridge[protocol.Ashgrove].Earlier = []common.Address{newcomer}
	w.refuses(w.Close(), "is not a takeover's")
	w.refuses(Takeover{Bridge: newPlainWorld(t, audittest.New(t)).bridge}.Close(), "is not a takeover's")
}

func TestBothOldEndsGoToTheSameBridge(t *testing.T) {
	first := newTakeoverWorld(t)
	stale := first.closeAndEndorse()
	second := deployHeir(t, first.old)
	second.bothRefuse("as its successor")
	second.closeAndEndorse()

	first.carryOut(audittest.Admin, first.Close())
	first.auditOld()
	first.refuses(first.Takeover.HandOver(first.ends, stale), "the endorsements of 0")
	_, endorsements := first.endorseTakeover()
	first.finish(audittest.Admin, first.Takeover.HandOver(first.ends[protocol.Brindle:], endorsements))
	second.refuses(second.Close(), "the old Minter has handed over to")
}

func TestAHandoverInPiecesIsFinishedByAnyAccountThoughPaused(t *testing.T) {
	w := newTakeoverWorld(t)
	endorsements := w.closeAndEndorse()
	w.Ashgrove.LimitTransfers(w.Deployment.Ashgrove.Token, uint64(oldDeposit/250))
	if proposal := must.Get(w.Takeover.HandOver(w.ends, endorsements)(t.Context())); !proposal.isStep || w.mine(audittest.Admin, proposal.Calls...) != nil {
		t.Fatal("the first calls fail, or are taken for the last")
	}
	if w.Status(protocol.Ashgrove).InPhase() != bridge.Waiting {
		t.Fatal("one call has moved every dollar")
	}
	w.old.CallOld(protocol.Ashgrove, audittest.Admin, endpoint.PackPause())
	w.finish(newcomer, Takeover{Bridge: w.bridge}.HandOver(w.ends, nil))
	if w.wantTakenOver(oldDeposit); !w.Status(protocol.Ashgrove).Paused {
		t.Error("the pause is lost")
	}
}

func TestALaneThatARetiredEndLeftBehindDoesNotLockTheDollarsIn(t *testing.T) {
	w := newTakeoverWorld(t)
	w.old.SendOld(protocol.Deposits, remitter, version1.Payment{To: relative, Amount: remittance})
	w.carryOut(audittest.Admin, w.Close())
	if _, err := w.Drained()(t.Context()); !errors.Is(err, ErrTooEarly) {
		t.Fatalf("with a deposit under way: %v", err)
	}
	w.old.HandOverOld(protocol.Brindle)
	notes, endorsements := w.endorseTakeover()
	if !strings.Contains(notes, "WARNING: the old Minter is retired") || len(endorsements) != len(audittest.Signers) {
		t.Errorf("the signers sign %d times, and are shown:\n%s", len(endorsements), notes)
	}
	w.finish(audittest.Admin, w.Takeover.HandOver(w.ends, endorsements))
	w.wantTakenOver(oldDeposit + remittance)
}

func TestATheftAfterTheFirstHandoverDoesNotStopTheSecond(t *testing.T) {
	for _, first := range protocol.Sides {
		t.Run(first.String(), func(t *testing.T) {
			w := newTakeoverWorld(t)
			w.finish(audittest.Admin, w.Takeover.HandOver(w.ends[first:first+1], w.closeAndEndorse()))
			w.old.ForgeOld(first.Outbound(), version1.Payment{To: newcomer, Amount: remittance})
			notes, endorsements := w.endorseTakeover()
			w.finish(audittest.Admin, w.Takeover.HandOver(w.ends, endorsements))
			if report := w.World.Audit(); !strings.Contains(notes, "WARNING") || report.Waiting || report.Shortfall != remittance {
				t.Fatalf("the signers are shown:\n%s\nand the audit says:\n%s", notes, report)
			}

			w.schedule(audittest.Admin, Pause(w.ends))
			w.carryOut(audittest.Admin, Candidate{Owner: theAdmin}.Give(w.ends))
			w.carryOut(theAdmin, Candidate{Owner: theAdmin}.Accept(w.ends))
			w.Give(remittance)
			w.carryOut(theAdmin, Refill(w.bridge, false))
			w.send(w.planResume()...)
			w.wantTakenOver(w.World.Audit().Supply)
		})
	}
}

// The new Minter is open and robbed, while a true burn and a forged refund wait for the new Vault.
func TestAForgedRefundToAWaitingVaultIsNotPaid(t *testing.T) {
	w := newTakeoverWorld(t)
	endorsements := w.closeAndEndorse()
	w.finish(audittest.Admin, w.Takeover.HandOver(w.ends[protocol.Brindle:], endorsements))
	w.Send(protocol.Payouts, remitter, relative, remittance)
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: newcomer, Recipient: newcomer, Amount: 2 * remittance, Detail: 1}))
	w.schedule(audittest.Admin, Pause(w.ends))
	w.refuses(w.Takeover.HandOver(w.ends, endorsements), "a paused end cannot hand over")
	resumeOld := append(crypto.Keccak256([]byte("resume(uint64,bytes32)"))[:4], endpoint.PackResume(1, 0)[4:]...)
	w.old.CallOld(protocol.Ashgrove, audittest.Admin, resumeOld)
	w.finish(audittest.Admin, w.Takeover.HandOver(w.ends, endorsements))

	w.carryOut(audittest.Admin, Candidate{Owner: theAdmin}.Give(w.ends))
	w.carryOut(theAdmin, Candidate{Owner: theAdmin}.Accept(w.ends))
	w.refuses(Resume(w.bridge, w.ends, true), "not resuming")
	w.carryOut(theAdmin, Repair{Bridge: w.bridge}.Task())
	w.send(w.planResume()...)
	w.Relay()
	if w.wantTakenOver(oldDeposit - remittance); w.received(protocol.Payouts) != remittance {
		t.Errorf("the true burn was paid %s", w.received(protocol.Payouts))
	}
}

func TestAPauseDuringATakeoverStopsBothVersions(t *testing.T) {
	w := newTakeoverWorld(t)
	w.shows("waiting for its predecessor")
	w.schedule(audittest.Admin, Pause(w.ends))
	for _, side := range protocol.Sides {
		if !w.oldStatus(side).Paused || !w.Status(side).Paused {
			t.Errorf("a %s still runs", side.Contract())
		}
	}
}

// Only version 1's program can resume or repair an old end, and it knows of no executor.
func TestTheAdminStaysAPlainAccountUntilVersion1HasHandedOver(t *testing.T) {
	w, admin := newTakeoverWorld(t), Candidate{Owner: audittest.Admin}
	w.carryOut(audittest.Admin, admin.Give(w.ends))
	w.refuses(admin.Accept(w.ends), "version 1 is still in service")
	w.finish(audittest.Admin, w.Takeover.HandOver(w.ends, w.closeAndEndorse()))
	w.carryOut(audittest.Admin, admin.Accept(w.ends))
}
