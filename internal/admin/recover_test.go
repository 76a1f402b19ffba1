package admin

import (
	"context"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
)

const remittance = 10 * protocol.Unit

var remitter, relative = common.Address{0xa}, common.Address{0xb}

// ticking makes a block whenever it is asked for its head, as the audit needs to accuse an inbox that is ahead.
type ticking struct{ *evmtest.Node }

func (l ticking) Head(ctx context.Context) (ethrpc.Header, error) {
	l.Pass(1)
	return l.Node.Head(ctx)
}

// newDeepWorld has the default depths of Ashgrove on both ledgers.
func newDeepWorld(t *testing.T) *world {
	w := newWorld(t, audittest.NewDeep(t, [3]uint32{8, 16, 32}, remitter))
	for _, contract := range w.ends {
		contract.RPC = ticking{w.Source(contract.Side.Outbound())}
	}
	return w
}

func (w *world) finality() { w.Ashgrove.Pass(32); w.Brindle.Pass(32) }

func (w *world) send(calls ...Call) {
	w.t.Helper()
	w.Must(w.mine(theAdmin, calls...))
}

// planRepair is steps 1 to 5 of the runbook. It returns the calls of step 6.
func (w *world) planRepair() []Call {
	w.t.Helper()
	w.OnBoth(endpoint.PackPause())
	w.finality()
	w.Issue(audittest.Dollar.PackMint(audittest.Deployment.Ashgrove.Bridge, big.NewInt(int64(w.Plan().Shortfall))))
	return w.schedule(theAdmin, Repair(w.bridge))
}

func (w *world) planResume() []Call {
	w.t.Helper()
	w.finality()
	return w.plan(Resume(w.bridge, w.ends, false))
}

// dropDelivered has a too-deep reorg drop a transfer that was carried out. The runbook writes it off, and says that the
// same transaction after the resume is a new transfer.
func (w *world) dropDelivered(direction protocol.Direction) {
	before := w.Source(direction).Tip().Number
	w.Send(direction, remitter, relative, remittance)
	w.Relay()
	w.Source(direction).Rewind(before)
}

func (w *world) received(direction protocol.Direction) protocol.Amount {
	end := w.End(direction.Destination())
	has, err := bridge.View(w.t.Context(), end.RPC, end.Token, w.Source(direction.Reverse()).Tip().Hash,
		audittest.Dollar.PackBalanceOf(relative), audittest.Dollar.UnpackBalanceOf)
	w.Must(err)
	return protocol.Amount(has.Uint64())
}

// However an incident came to its end, next month's equal remittance is a transfer of its own.
func TestAWrittenOffDeliverySwallowsNoLaterTransfer(t *testing.T) {
	type ending struct {
		recover func(*world, protocol.Direction)
		unsound bool // It may leave the harmed inbox without its repair.
	}
	for name, ending := range map[string]ending{
		"nothing goes wrong": {recover: func(w *world, _ protocol.Direction) {
			w.send(w.planRepair()...)
			w.send(w.planResume()...)
		}},
		"repair is killed between the two ledgers": {recover: func(w *world, _ protocol.Direction) {
			calls := w.planRepair()
			w.send(calls[0])
			w.finality()
			w.refuses(Resume(w.bridge, w.ends, false), "not resuming")
			w.send(calls[1:]...)
			w.send(w.planResume()...)
		}},
		"only the harmed end is repaired, and the resume is forced": {recover: func(w *world, direction protocol.Direction) {
			w.send(w.planRepair()[direction.Destination()])
			w.Resume()
		}},
		"only the other end is repaired, and the resume is forced": {unsound: true, recover: func(w *world, direction protocol.Direction) {
			w.send(w.planRepair()[direction.Source()])
			w.Resume()
		}},
		"resume is killed between the two ledgers": {recover: func(w *world, direction protocol.Direction) {
			w.send(w.planRepair()...)
			w.send(w.planResume()[direction.Source()])
		}},
		"a reorg of six blocks moves the Vault's resume into an earlier block": {recover: func(w *world, _ protocol.Direction) {
			calls := w.planRepair()
			w.send(calls[0])
			w.Ashgrove.Pass(32)
			w.Ashgrove.Wait(600) // The multisig takes ten minutes over the Minter's part.
			w.send(calls[1:]...)
			w.Brindle.Pass(32)
			w.send(w.plan(Resume(w.bridge, w.ends, false))...)
			w.Ashgrove.Tip().Time -= 5 * 12 // A rival branch can keep the old timestamps.
		}},
		"a second incident comes between the two resumes": {recover: func(w *world, direction protocol.Direction) {
			w.send(w.planRepair()...)
			w.send(w.planResume()[direction.Destination()])
			forged := protocol.Entry{Kind: protocol.Burn, Sender: remitter, Recipient: relative, Amount: remittance}
			if direction == protocol.Deposits {
				forged.Kind, forged.Detail = protocol.Deposit, 1<<39
			}
			w.Must(w.Deliver(direction, forged))
			calls := w.planRepair()
			if w.send(calls...); len(calls) != 2 {
				w.t.Errorf("the second repair has %d calls, and each end needs one", len(calls))
			}
			w.send(w.planResume()...)
		}},
	} {
		for _, direction := range protocol.Directions {
			t.Run(name+"/from "+direction.Source().String(), func(t *testing.T) {
				t.Parallel()
				w := newDeepWorld(t)
				w.dropDelivered(direction)
				ending.recover(w, direction)
				w.Ashgrove.Wait(30 * 24 * 60 * 60)
				w.finality()
				if report := w.Audit(); report.Sound == ending.unsound {
					t.Fatalf("after the recovery:\n%s", report)
				}

				before := w.received(direction)
				w.Send(direction, remitter, relative, remittance)
				if report := w.Audit(); report.Sound == ending.unsound || report.InFlight.Deposits+report.InFlight.Payouts != remittance {
					t.Errorf("a month later, with one honest transfer in flight:\n%s", report)
				}
				w.send(w.planRepair()...)
				w.send(w.planResume()...)
				w.Relay()
				if got, report := w.received(direction)-before, w.FullAudit(); got != remittance || !report.Sound || report.Backing != report.Supply {
					t.Errorf("%s was sent and %s paid, and the audit says:\n%s", remittance, got, report)
				}
			})
		}
	}
}
