package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

func TestAnOwnerHoldsNoOtherRole(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	w.carryOut(theAdmin, SetMonitors(w.ends, []common.Address{relative}, true))
	for _, role := range []Role{Admin, Guardian} {
		owner := []common.Address{[...]common.Address{theAdmin, theGuardian}[role]}
		w.refuses(SetMonitors(w.ends, owner, true), "cannot also be a monitor")
		w.refuses(Rotate(w.ends, Rotation{Add: owner}), "cannot also be a signer")
		w.refuses(Candidate{Role: role.other(), Owner: owner[0]}.Give(w.ends), "cannot also be the")
		w.refuses(Candidate{Role: role, Owner: relative}.Give(w.ends), "none of those")
		w.refuses(Candidate{Role: role, Owner: audittest.Signers[0].Address()}.Give(w.ends), "none of those")
		w.refuses(Candidate{Role: role, Owner: audittest.Admin}.Give(w.ends), "name its owner")
	}

	heir := Candidate{Owner: newcomer}
	w.carryOut(theAdmin, heir.Give(w.ends))
	w.carryOut(theAdmin, Candidate{Role: Guardian, Owner: newcomer}.Give(w.ends))
	w.refuses(heir.Accept(w.ends), "is the guardian")
}

func TestOnlyATrueExecutorOfTheOwnerGetsARole(t *testing.T) {
	w := newWorld(t, audittest.NewDeep(t, [3]uint32{2, 3, 9}))
	w.ends = w.ends[:1]
	p, lookalike := w.replacement(Admin, time.Hour), common.Address{0xfa}
	if _, err := p.Statements(t.Context(), w.ends); !errors.Is(err, ErrTooEarly) {
		t.Errorf("an executor that a reorg could replace gives %v", err)
	}
	genuine := p.Executors[0]
	w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
		world.SetCode(lookalike, append(slices.Clip(world.GetCode(genuine)), 0), 0)
	}}))
	for _, impostor := range []common.Address{lookalike, w.candidate(Admin, relative).Executors[0], newcomer} {
		w.Ashgrove.Pass(9)
		p.Executors[0] = impostor
		_, endorsed := p.Statements(t.Context(), w.ends)
		if _, given := p.Give(w.ends)(t.Context()); !errors.Is(endorsed, deploy.ErrNotOurs) || !errors.Is(given, deploy.ErrNotOurs) {
			t.Errorf("%s gives %v and %v", impostor, endorsed, given)
		}
	}

	// A thief with the admin's key nominates it, for the heir to accept.
	w.Must(w.Execute(protocol.Payouts, governance.PackNominateAdmin(lookalike)))
	w.shows("lacks this build's code")
	w.refuses(Candidate{Owner: newcomer}.Accept(w.ends), "neither nominated nor proposed")
}

func TestALaterRunFindsTheExecutorThatTheFirstCreated(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		first := pool.nonce()
		for _, want := range []string{"Not executed yet", "done in block", "Nothing to do"} {
			if said := run(Candidate{Role: Guardian, Owner: newcomer}.Give(w.ends), false); !strings.Contains(said, want) {
				w.t.Fatalf("want %q, got:\n%s", want, said)
			}
			time.Sleep(2 * time.Second)
		}
		if w.shows("guardian      " + newcomer.Hex() + " (through the executor"); pool.nonce() != first+3 {
			w.t.Errorf("that took %d transactions", pool.nonce()-first)
		}
	})
}

func TestAPlainAccountMayOnlyPauseCancelAndGiveItsRoleToAnExecutor(t *testing.T) {
	w, admin, guardian := newPlainWorld(t, audittest.New(t)), audittest.Admin, evmtest.Key("guardian").Address()
	w.shows(admin.Hex() + " (a plain account")
	if err := w.mine(admin, w.plan(w.refuse(remitter))...); err == nil || !strings.Contains(err.Error(), "give the role to an executor") {
		t.Errorf("an ordinary call gives %v", err)
	}
	w.schedule(admin, Pause(w.ends))
	w.schedule(admin, Candidate{Owner: newcomer}.Give(w.ends))
	w.carryOut(guardian, CancelShown(w.ends))

	w.carryOut(admin, Candidate{Role: Guardian, Owner: guardian}.Give(w.ends))
	w.carryOut(admin, Candidate{Owner: admin}.Give(w.ends))
	w.carryOut(admin, Candidate{Owner: admin}.Accept(w.ends))
	w.shows(guardian.Hex() + " (through the executor")
	w.carryOut(admin, Resume(w.bridge, w.ends, false))
}

// A stolen admin schedules a change in every block. Each cancellation voids whatever else the guardian has signed.
func TestAWatchCancelsInTimeAndLeavesTheGuardianRoomToAct(t *testing.T) {
	const timelock = 40
	w := newWorld(t, audittest.New(t))
	w.ends = w.ends[:1]
	settings := audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	settings.Timelock = timelock
	w.Must(w.Ashgrove.Mine(evmtest.Creation(newcomer, settings.Creation(bridge.GovernancePart, bridge.Layout{}, protocol.Leg{}).Input())))
	roles := w.Status(protocol.Ashgrove).Contracts.Governance
	w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(roles, world.GetCode(crypto.CreateAddress(newcomer, 0)), 0) }}))

	cancellations := 0
	for size := range uint32(2 * timelock) {
		w.Must(w.Govern(protocol.Payouts, governance.PackSchedule(w.ends[0].Inbox, inbox.PackSetCheckpointSize(size))))
		if oldest := w.ends[0].read(t.Context()).roles().Scheduled[0]; oldest.ReadyAt < w.Ashgrove.Tip().Time+timelock*3/4 {
			t.Fatalf("a change is %d s from being ready", oldest.ReadyAt-w.Ashgrove.Tip().Time)
		}
		calls := w.plan(cancelAging(w.ends))
		w.Must(w.mine(theGuardian, calls...))
		cancellations += len(calls)
	}
	if cancellations > 8 {
		t.Errorf("it cancelled %d times in two timelocks", cancellations)
	}
}

func TestAPlainAdminSendsWhatGivesItsRoleToItsOwnExecutor(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		w.Must(w.Execute(protocol.Deposits, governance.PackNominateAdmin(theAdmin)))
		w.Must(pool.Mine(evmtest.Tx{From: theAdmin, To: w.Status(protocol.Brindle).Contracts.Governance, Data: governance.PackAcceptAdmin()}))
		for range 2 {
			run(Candidate{Owner: theAdmin}.Give(w.ends), false)
			time.Sleep(2 * time.Second)
		}
		run(Candidate{Owner: theAdmin}.Accept(w.ends), false)
		if run(w.refuse(remitter), false); pool.runs() != 2 {
			w.t.Errorf("its executor has run %d commands", pool.runs())
		}
	})
}

func TestAStolenAdminCannotBlockItsHeirByMakingItAMonitor(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	p := w.replacement(Admin, time.Hour)
	w.carryOut(theAdmin, SetMonitors(w.ends, []common.Address{p.Owner, p.Executors[0]}, true))
	w.carryOut(theGuardian, p.Propose(w.ends, w.endorse(p, 0, 1, 2)))
	w.finality()
	w.carryOut(p.Owner, p.Accept(w.ends))
	w.carryOut(p.Owner, SetMonitors(w.ends, []common.Address{p.Owner}, false))
}
