package api

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func (r *replica) parkBurn(dollars protocol.Amount) {
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, dollars*protocol.Unit)
	r.Brindle.Pass(4)
	r.Relay()
}

// parkForgedRefund has Brindle skip a forged deposit of carol's, and the Escrow park its refund.
func (r *replica) parkForgedRefund(dollars protocol.Amount) {
	refused := common.Address{0xc}
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Must(r.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	r.Must(r.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: carol, Recipient: refused, Amount: dollars * protocol.Unit}))
	r.Brindle.Pass(4)
	r.Relay()
}

func (r *replica) parkForgery(dollars protocol.Amount) {
	r.Must(r.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: dollars * protocol.Unit}))
}

// between is a part of carol's line, in dollars.
func between(low, high protocol.Amount) []bindings.IEscrowRange {
	return []bindings.IEscrowRange{bridge.Range{Creditor: carol, Position: low * protocol.Unit, Amount: (high - low) * protocol.Unit}.Pack()}
}

func (r *replica) correctByHand(restored, struck []bindings.IEscrowRange) error {
	r.OnBoth(bridge.Endpoint.PackPause())
	defer r.Resume()
	return r.Execute(protocol.Payouts, bridge.Escrow.PackCorrectDebts(restored, struck))
}

func (r *replica) strike(low, high protocol.Amount) { r.Must(r.correctByHand(nil, between(low, high))) }

func (r *replica) restore(low, high protocol.Amount) {
	r.Must(r.correctByHand(between(low, high), nil))
}

// payPart has the dollar take only so much in one transfer, which must be the debt halved.
func (r *replica) payPart(dollars protocol.Amount) {
	r.Ashgrove.LimitTransfers(r.contracts.Ashgrove.Token, uint64(dollars*protocol.Unit))
	r.payCarol()
	r.Ashgrove.LimitTransfers(r.contracts.Ashgrove.Token, math.MaxUint64)
}

func (r *replica) dollarsOf(account common.Address) protocol.Amount {
	balance, err := bridge.View(r.t.Context(), r.Ashgrove, r.contracts.Ashgrove.Token, r.Ashgrove.Tip().Hash, dollar.PackBalanceOf(account), dollar.UnpackBalanceOf)
	r.Must(err)
	return protocol.Amount(balance.Uint64())
}

// fateOf asks the Escrow about the payout that was last parked under a number.
func (r *replica) fateOf(number uint64) transfer.Fate {
	var parked bridge.Range
	for _, block := range r.Ashgrove.Blocks {
		for _, log := range block.Logs {
			if debt, err := bridge.ParseDebt(&log); err == nil && debt.Number == number {
				parked = debt.Range
			}
		}
	}
	fate, err := r.End(protocol.Ashgrove).Fate(r.t.Context(), r.Ashgrove.Tip().Hash, parked)
	r.Must(err)
	return transfer.Fate(fate)
}

// burns returns the stages of the first payouts, having checked their debts with the Escrow and with a list.
func (r *replica) burns(count int) (stages []transfer.Stage) {
	r.t.Helper()
	r.index()
	listed := fetch[TransferPage](r, "/v1/transfers").Transfers
	for number := uint64(1); number <= uint64(count); number++ {
		got := fetch[OneTransfer](r, fmt.Sprint("/v1/transfers/payouts/0/", number)).Transfer
		if want := r.fateOf(number); got.Debt != want {
			r.t.Errorf("the debt of %s is %+v, and the Escrow says %+v", got.ID, got.Debt, want)
		}
		if slices.ContainsFunc(listed, func(t Transfer) bool { return t.ID == got.ID && t.Stage != got.Stage }) {
			r.t.Errorf("%s is %s, and is listed otherwise", got.ID, got.Stage)
		}
		stages = append(stages, got.Stage)
	}
	return stages
}

func (r *replica) expectBurns(want ...transfer.Stage) {
	r.t.Helper()
	if got := r.burns(len(want)); !slices.Equal(got, want) {
		r.t.Fatalf("the payouts are %q, and should be %q", got, want)
	}
}

func (r *replica) payCarol() {
	r.Issue(audittest.Dollar.PackUnBlacklist(carol))
	r.Must(r.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)))
}

// endsOf returns the stage in each burn's final event of the latest block.
func endsOf(events []Event, burns int) []transfer.Stage {
	stages, blocks := make([]transfer.Stage, burns), make([]uint64, burns)
	for _, event := range events {
		for i := range stages {
			if event.Type == string(index.BecameFinal) && event.Transfer.ID == fmt.Sprint("payouts/0/", i+1) && event.Block > blocks[i] {
				stages[i], blocks[i] = event.Transfer.Stage, event.Block
			}
		}
	}
	return stages
}

// audience has a receiver that one replica tells all along, and another that a second replica tells too.
type audience struct {
	*replica
	live, shared *receiver
	callers      []*caller
}

func (r *replica) listen() *audience {
	a := &audience{replica: r, live: newReceiver(r.t.(*testing.T)), shared: newReceiver(r.t.(*testing.T))}
	a.shared.hook.Name = "shared"
	a.callers = []*caller{r.call(a.live), r.call(a.shared)}
	return a
}

func (a *audience) hear() {
	a.index()
	for _, caller := range a.callers {
		caller.tell()
	}
}

// settle makes everything final, and tells it.
func (a *audience) settle() {
	a.Ashgrove.Pass(5)
	a.Brindle.Pass(5)
	a.hear()
}

// ends returns the burns' ends for both receivers, and for a new one that a replica with an empty disk tells. That one's stream must agree.
func (a *audience) ends(burns int) (live, shared, replayed []transfer.Stage) {
	a.settle()
	r, hook := newReplica(a.t, a.World), newReceiver(a.t.(*testing.T))
	r.index()
	a.Brindle.Wait(maxSkew) // It has only now seen any forgery.
	a.Brindle.Pass(1)
	r.setClock()
	r.index()
	r.call(hook).tell()
	r.call(a.shared).tell()
	var streamed []Event
	for cursor, more := index.Beginning(r.contracts), true; more; {
		messages, next, err := r.readEvents(r.t.Context(), cursor, nil)
		r.Must(err)
		for _, m := range messages {
			streamed = append(streamed, m.Event)
		}
		cursor, more = next, next != cursor
	}
	if replayed = endsOf(hook.standing(), burns); !slices.Equal(replayed, endsOf(streamed, burns)) {
		r.t.Fatalf("the webhook has %q, and the stream %q", replayed, endsOf(streamed, burns))
	}
	return endsOf(a.live.standing(), burns), endsOf(a.shared.standing(), burns), replayed
}

func (a *audience) expect(want ...transfer.Stage) {
	a.t.Helper()
	if live, shared, replayed := a.ends(len(want)); !slices.Equal(live, want) || !slices.Equal(shared, want) || !slices.Equal(replayed, want) {
		a.t.Fatalf("the ends should be %q, and are %q all along, %q from two replicas and %q in a replay", want, live, shared, replayed)
	}
	a.expectBurns(want...)
}

// mend carries out the plan. A forged delivery holds up events until the source is past it.
func (a *audience) mend() {
	a.Repair()
	a.Resume()
	a.Brindle.Wait(2 * maxSkew)
	a.settle()
}

const owed, released, voided = transfer.Owed, transfer.Released, transfer.Voided

// Each story begins with burns of 10 and 20 owed to carol.
func TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*audience){
		"a part pays the older": func(a *audience) {
			a.payPart(15)
			a.expect(released, owed)
			a.strike(15, 30)
			a.expect(released, voided)
			a.restore(15, 30)
			a.expect(released, owed)
			a.payCarol()
			a.expect(released, released)
		},
		"one strike covers a part of each": func(a *audience) {
			a.strike(5, 15)
			a.expect(owed, owed)
			a.payCarol()
			a.payCarol()
			a.expect(voided, voided)
			a.restore(5, 15)
			a.strike(37, 38)
			a.payCarol()
			a.payCarol()
			a.expect(released, voided)
		},
		"a plan undoes a wrong strike": func(a *audience) {
			a.strike(0, 10)
			a.payCarol()
			a.expect(voided, released)
			a.mend()
			a.payCarol()
			a.expect(released, released)
		},
		"a plan strikes a forgery": func(a *audience) {
			a.parkForgery(10)
			a.mend()
			a.expect(owed, owed)
			a.payCarol()
			a.expect(released, released)
		},
		"the payment of a forgery releases no struck burn": func(a *audience) {
			a.strike(0, 10)
			a.parkForgery(10)
			a.payCarol()
			a.Brindle.Wait(2 * maxSkew)
			a.expect(voided, released)
		},
		"a plan strikes what is left of forged refunds": func(a *audience) {
			a.payCarol()
			a.parkForgedRefund(10)
			a.parkForgedRefund(10)
			a.payPart(10)
			a.mend()
			a.expect(released, released, released, voided)
		},
		"a restoration is reorged": func(a *audience) {
			a.strike(0, 10)
			a.Ashgrove.Pass(5)
			fork := a.Ashgrove.Tip().Number
			a.Must(a.Govern(protocol.Payouts, bridge.Endpoint.PackPause()))
			a.Must(a.Execute(protocol.Payouts, bridge.Escrow.PackCorrectDebts(between(0, 10), nil)))
			a.hear()
			a.expectBurns(owed, owed)
			a.Ashgrove.Rewind(fork)
			a.Ashgrove.Pass(5)
			a.expect(voided, owed)
			a.parkBurn(5)
			a.payCarol()
			a.expect(voided, released, released)
		},
		"the bridge moves in between": func(a *audience) {
			a.payPart(15)
			a = a.move(protocol.Brindle, protocol.Ashgrove).listen()
			a.strike(15, 30)
			a.parkBurn(15)
			a.expect(released, voided, owed)
			a = a.move(protocol.Brindle, protocol.Ashgrove).listen()
			a.payCarol()
			a.expect(released, voided, released)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachDatabase(t, func(_ *testing.T, r *replica) {
				a := r.listen()
				a.parkBurn(10)
				a.parkBurn(20)
				story(a)
			})
		})
	}
}

// A burn is parked under another number, and voided. A reorg then renumbers it, so it is parked again. Half of the debt is paid,
// which is the first copy, and the plan strikes the second.
func TestAPlanThatStrikesASecondCopyLeavesTheBurnAnEnd(t *testing.T) {
	r := startReplica(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	fork := r.Brindle.Tip().Number
	r.Send(protocol.Payouts, alice, bob, 7*protocol.Unit)
	r.Send(protocol.Payouts, alice, carol, 10*protocol.Unit)
	r.Must(r.Deliver(protocol.Payouts, r.Waiting(protocol.Payouts)[1]))
	r.Repair()
	r.Resume()
	r.Brindle.Rewind(fork)
	r.parkBurn(10)
	r.payPart(10)
	a := r.listen()
	a.mend()
	a.expect(voided)
	got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/1").Transfer
	if paid := r.dollarsOf(carol); !got.Final || got.Debt != (transfer.Fate{Struck: 10 * protocol.Unit}) || paid != 10*protocol.Unit {
		t.Errorf("carol has %s, and the burn is %+v", paid, got)
	}
}

// The Escrow parks, strikes, restores and pays at random, with reorgs.
func TestDebtsAreFollowedThroughAnyHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			eachDatabase(t, func(t *testing.T, r *replica) {
				const burns = 6
				a, random := r.listen(), rand.New(rand.NewPCG(seed, 98))
				a.live.mayLoseFinal, a.shared.mayLoseFinal = true, true
				for range burns {
					a.parkBurn(protocol.Amount(5 + random.IntN(20)))
				}
				var struck [][]bindings.IEscrowRange
				for range 16 {
					fork := a.Ashgrove.Tip().Number
					line, err := a.End(protocol.Ashgrove).Creditor(t.Context(), a.Ashgrove.Tip().Hash, carol)
					a.Must(err)
					low := protocol.Amount(random.Uint64N(uint64(line.Length / protocol.Unit)))
					switch move, part := random.IntN(4), between(low, low+protocol.Amount(1+random.IntN(20))); {
					case move == 0 && line.Owed > 0:
						a.payPart(protocol.Amount(5 + random.IntN(30)))
					case move == 1 && len(struck) > 0:
						_ = a.correctByHand(struck[random.IntN(len(struck))], nil) // It may be restored already, or reorged.
					case a.correctByHand(nil, part) == nil:
						struck = append(struck, part)
					}
					a.burns(burns)
					if a.hear(); random.IntN(4) == 0 {
						a.Ashgrove.Rewind(fork)
						a.Ashgrove.Pass(6)
					}
				}
				for a.Issue(audittest.Dollar.PackUnBlacklist(carol)); a.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)) == nil; {
					a.hear()
				}
				a.expect(a.burns(burns)...)
			})
		})
	}
}
