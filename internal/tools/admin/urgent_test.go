package admin

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// wantEffectOf checks one of urgentTasks.
func (w *world) wantEffectOf(name, said string) {
	w.t.Helper()
	status := w.Status(protocol.Brindle)
	roles, err := w.End(protocol.Brindle).Roles(w.t.Context(), status.Contracts.Governance, w.Brindle.Tip().Hash)
	if w.Must(err); name == "pause" && !status.Paused || name != "pause" && len(roles.Scheduled) > 0 || strings.Count(said, "done in block") != 1 {
		w.t.Errorf("paused is %t, %d changes are scheduled, and %s said:\n%s", status.Paused, len(roles.Scheduled), name, said)
	}
}

func TestAnUrgentCallFollowsAMoveThatItsFileLacks(t *testing.T) {
	for name, task := range urgentTasks {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, _ *pooled, run func(Task, bool) string) {
				task := w.urgent(task, run)
				w.Move()
				w.HandOver(protocol.Brindle)
				w.wantEffectOf(name, run(task, true))
				w.refuses(w.refuse(remitter), "the bridge has moved")
			})
		})
	}
}

// misnaming is a node that names a decoy in place of one contract.
type misnaming struct {
	*pooled
	genuine, decoy common.Address
}

func (m misnaming) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if *call.To == m.decoy {
		call.To = &m.genuine
	}
	output, err := m.pooled.Call(ctx, call, at)
	return bytes.ReplaceAll(output, common.LeftPadBytes(m.genuine[:], common.HashLength), common.LeftPadBytes(m.decoy[:], common.HashLength)), err
}

func (m misnaming) Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error) {
	if account == m.decoy {
		account = m.genuine
	}
	return m.pooled.Code(ctx, account, at)
}

// decoyOf is the code of a contract that takes every call, names that owner, and has run every command.
func decoyOf(owner common.Address) []byte {
	ownerOrOne := program.New().Push(4).Op(vm.CALLDATASIZE, vm.EQ).Push(owner).Op(vm.EXP)
	return ownerOrOne.Push0().Op(vm.MSTORE).Return(0, common.HashLength).Bytes()
}

// Only the liar answers while the call is planned.
func TestOneNodeCannotDivertAnUrgentCall(t *testing.T) {
	for _, c := range []struct{ task, contract string }{{"pause", "executor"}, {"pause", "end"}, {"cancel-all", "executor"}, {"cancel-all", "Governance"}} {
		t.Run(c.task+" to a false "+c.contract, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				task, contracts := w.urgent(urgentTasks[c.task], run), w.Status(protocol.Brindle).Contracts
				genuine := map[string]common.Address{"executor": audittest.Admin, "end": contracts.Endpoint, "Governance": contracts.Governance}
				liar := misnaming{pool, genuine[c.contract], common.Address{0xde, 0xc0}}
				w.Must(pool.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(liar.decoy, decoyOf(theAdmin), 0) }}))
				w.ends[0].list(liar, dead{}, dead{})
				w.wantEffectOf(c.task, run(apart(w.ends, func(ctx context.Context, contract *Contract) (Proposal, error) {
					defer contract.list(pool)
					return propose(ctx, task)
				}), false))
			})
		})
	}
}

// A successor that is still waiting takes a pause too.
func TestAPauseOutlastsAReorgThatUndoesAHandover(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		w.deploySuccessor()
		before := pool.Tip().Number
		w.HandOver(protocol.Brindle)
		pool.onBlock = func() {
			if w.Status(protocol.Brindle).Paused {
				pool.Reorg(int(pool.Tip().Number-before), false)
				pool.onBlock = nil
			}
		}
		if said := run(Pause(w.ends), true); !w.Status(protocol.Brindle).Paused {
			w.t.Errorf("the old Minter runs, and the command said:\n%s", said)
		}
	})
}

// A thief can give a plain account any code by delegation, and a Safe any answers by a fallback handler.
func TestAStolenPlainAdminCannotPassForAnExecutor(t *testing.T) {
	guardian, handler := evmtest.Key("guardian").Address(), common.Address{0xde, 0xc0}
	for name, code := range map[string][]byte{"the guardian's": decoyOf(guardian), "the heir's": decoyOf(newcomer), "unreadable": {byte(vm.INVALID)}} {
		t.Run(name, func(t *testing.T) {
			w := newPlainWorld(t, audittest.New(t))
			w.ends = w.ends[:1]
			w.Must(w.Govern(protocol.Payouts, governance.PackSchedule(handler, nil)))
			w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
				world.SetCode(handler, code, 0)
				world.SetCode(audittest.Admin, types.AddressToDelegation(handler), 0)
			}}))
			w.carryOut(guardian, CancelShown(w.ends))
			p := w.replacement(Admin, time.Hour)
			w.carryOut(guardian, p.Propose(w.ends, w.endorse(p, 0, 1, 2)))
			w.finality()
			w.carryOut(newcomer, Candidate{Owner: newcomer}.Accept(w.ends))
		})
	}
}

// sleeper is a node that is out of reach until a time.
type sleeper struct {
	*pooled
	wakes time.Time
}

func (s sleeper) Head(ctx context.Context) (ethrpc.Header, error) {
	if time.Now().Before(s.wakes) {
		return ethrpc.Header{}, errDead
	}
	return s.pooled.Head(ctx)
}

func TestAnUrgentCallThatWaitsOutlastsADeadLedger(t *testing.T) {
	for name, task := range urgentTasks {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				task := w.urgent(task, run)
				w.ends[0].list(sleeper{pool, time.Now().Add(10 * time.Second)})
				if _, err := w.try(task, Options{}, time.Second); err == nil || errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("without waiting, it gave %v", err)
				}
				said := run(task, true)
				if w.wantEffectOf(name, said); strings.Count(said, "Still trying") != 1 {
					t.Errorf("it said:\n%s", said)
				}
			})
		})
	}
}
