package api

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// sendAndStrike has a burn parked for carol, and struck by a call made by hand.
func (r *replica) sendAndStrike(amount protocol.Amount) {
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, amount)
	r.Relay()
	r.strikeByHand(int64(amount))
}

func (r *replica) strikeByHand(amount int64) {
	r.OnBoth(bridge.Endpoint.PackPause())
	wrong := evmtest.EmptyRepair(protocol.Ashgrove, r.Status(protocol.Ashgrove))
	wrong.Basis = r.Plan().Basis
	all := []bindings.IVaultDebt{{Creditor: carol, Amount: big.NewInt(amount)}}
	r.Must(r.Execute(protocol.Payouts, bridge.Endpoint.PackRepair(wrong, all, common.Big0)))
	r.Resume()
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
	for _, event := range slices.Concat(a.live.standing(), streamed) {
		if shown := event.Transfer; shown != nil && (shown.Stage == transfer.Voided || shown.Stage == transfer.Unknown && (shown.Final || shown.Destination != nil)) {
			r.t.Errorf("a %s event shows a true burn as %+v", event.Type, shown)
		}
	}
	return endsOf(a.live.standing(), burns), endsOf(a.shared.standing(), burns), replayed
}

func (a *audience) expect(want ...transfer.Stage) {
	a.t.Helper()
	if live, shared, replayed := a.ends(len(want)); !slices.Equal(live, want) || !slices.Equal(shared, want) || !slices.Equal(replayed, want) {
		a.t.Fatalf("the ends should be %q, and are %q all along, %q from two replicas and %q in a replay", want, live, shared, replayed)
	}
}

var forgery = protocol.Entry{Kind: protocol.Burn, Sender: bob, Recipient: carol, Amount: 10 * protocol.Unit}

// mend carries out the plan. A forged delivery holds up events until the source is past it.
func (a *audience) mend() {
	a.Repair()
	a.Resume()
	a.Brindle.Wait(2 * maxSkew)
	a.settle()
}

// Bug api-102, in the cases of clients-71, api-88, api-87 and api-97.
func TestAnEventDoesNotNameAnEndThatALookUpWithholds(t *testing.T) {
	t.Run("a forgery makes it good, and is paid", func(t *testing.T) {
		a := startReplica(t).listen()
		a.sendAndStrike(10 * protocol.Unit)
		a.expect(transfer.Unknown)
		a.Must(a.Deliver(protocol.Payouts, forgery))
		a.mend()
		a.payCarol()
		a.expect(transfer.Unknown)
		a.expectUnknown("/v1/transfers/payouts/0/1")
	})
	t.Run("a later burn is restored, and paid", func(t *testing.T) {
		a := startReplica(t).listen()
		a.sendAndStrike(10 * protocol.Unit)
		a.settle()
		a.Must(a.Deliver(protocol.Payouts, forgery))
		a.payCarol()
		a.mend()
		a.sendAndStrike(20 * protocol.Unit)
		a.mend()
		a.expect(transfer.Unknown, transfer.Unknown)
		a.payCarol()
		a.expect(transfer.Unknown, transfer.Unknown)
		a.expectUnknown("/v1/transfers/payouts/0/2")
	})
	t.Run("it is restored, and paid", func(t *testing.T) {
		a := startReplica(t).listen()
		a.sendAndStrike(10 * protocol.Unit)
		a.expect(transfer.Unknown)
		a.mend()
		a.payCarol()
		a.expect(transfer.Released)
	})
	t.Run("a successor strikes it", func(t *testing.T) {
		h := handOverDebts(startReplica(t))
		a := h.listen()
		a.expect(transfer.Owed, transfer.Owed)
		h.strike(30)
		a.expect(transfer.Unknown, transfer.Unknown)
		h.expect(transfer.Voided, transfer.Voided)
	})
	t.Run("a successor restores it, and pays", func(t *testing.T) {
		h := handOverDebts(startReplica(t))
		a := h.listen()
		h.strike(10)
		a.expect(transfer.Unknown, transfer.Owed)
		h.pay()
		a.expect(transfer.Unknown, transfer.Released)
		h.strike(-10)
		h.pay()
		a.expect(transfer.Released, transfer.Released)
	})
	t.Run("a successor strikes its own forgery", func(t *testing.T) {
		h := handOverDebts(startReplica(t))
		a := h.listen()
		h.park()
		h.strike(10)
		a.expect(transfer.Owed, transfer.Owed)
		h.pay()
		a.expect(transfer.Released, transfer.Released)
	})
}

// The receivers first hear of a strike while a restoration hides it. Then a reorg takes the restoration away.
func TestAStrikeIsAnnouncedIfItsRestorationIsReorged(t *testing.T) {
	h := handOverDebts(startReplica(t))
	h.strike(10)
	h.Ashgrove.Pass(5)
	fork := h.Ashgrove.Tip().Number
	h.strike(-10)
	a := h.listen()
	a.hear()
	h.Ashgrove.Rewind(fork)
	a.expect(transfer.Unknown, transfer.Owed)
}

// A successor parks, strikes, restores and pays at random, with reorgs. No end may claim more than the creditor got or is owed of the inherited debt.
func TestEventsKeepToASuccessorsAccount(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := handOverDebts(startReplica(t)), rand.New(rand.NewPCG(seed, 98))
			a := h.listen()
			a.settle()
			type account struct{ owed, own, struck, ownStruck, paid int64 }
			books := account{owed: 30}
			for range 8 {
				h.Issue(audittest.Dollar.PackBlacklist(carol))
				fork, before, sum := h.Ashgrove.Tip().Number, books, 5*random.Int64N(4)+5
				switch b, move := &books, random.IntN(7); {
				case move < 2:
					h.park()
					b.own += 10
				case move < 4 && sum <= b.owed+b.own:
					h.strike(sum)
					own := min(sum, b.own)
					b.own, b.ownStruck, b.owed, b.struck = b.own-own, b.ownStruck+own, b.owed-sum+own, b.struck+sum-own
				case move < 6 && sum <= b.struck+b.ownStruck:
					h.strike(-sum)
					inherited := min(sum, b.struck)
					b.own, b.ownStruck, b.owed, b.struck = b.own+sum-inherited, b.ownStruck-sum+inherited, b.owed+inherited, b.struck-inherited
				case move == 6 && b.owed+b.own > 0:
					h.pay()
					b.paid, b.owed, b.own = b.paid+b.owed, 0, 0
				}
				if a.hear(); random.IntN(4) == 0 {
					h.Ashgrove.Rewind(fork)
					h.Ashgrove.Pass(6)
					books = before
				}
				if random.IntN(2) == 0 {
					a.settle()
				}
			}
			live, shared, replayed := a.ends(2)
			lookedUp := []transfer.Stage{h.stageOf(1), h.stageOf(2)}
			for _, ends := range [][]transfer.Stage{live, shared, replayed, lookedUp} {
				sums := map[transfer.Stage]int64{}
				for i, end := range ends {
					sums[end] += 10 * int64(i+1)
					if end != transfer.Unknown && end != lookedUp[i] {
						t.Errorf("the ends are %q, and the look-ups %q", ends, lookedUp)
					}
				}
				// A burn that was paid in part is owed whole.
				if sums[transfer.Released] > books.paid || sums[transfer.Released]+sums[transfer.Owed] > books.paid+books.owed || sums[transfer.Owed] > 0 && books.owed == 0 {
					t.Errorf("the ends are %q, and the account is %+v", ends, books)
				}
			}
		})
	}
}
