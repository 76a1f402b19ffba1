package repair_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/repair"
	"trestle.example/trestle/protocol"
)

// account is what the test knows of one creditor. It is kept from the transfers and the token's balances, and never from an audit.
type account struct {
	address common.Address
	sent    protocol.Amount // its true burns and refunds
	reached protocol.Amount // those of them that the Vault has got to
	// lost is the most that it had been paid beyond reached while a call made by hand stood. No plan can take that back.
	lost protocol.Amount
}

// handPlay mixes plans with calls made by hand, which void and restore debts, and move the Vault's cursors and marks at will.
type handPlay struct {
	*restless
	places   *rand.Rand // chooses which part of a debt is struck
	accounts []*account
	amounts  []protocol.Amount
	reached  map[[2]uint64]bool // by lane and number
	isWrong  bool               // A call made by hand has not been followed by a plan.
}

// Bugs recovery-61 to -63, -66, -70 and -71. Plans leave nobody short, and add nothing to what calls made by hand have lost.
func TestPlansPayExactlyAfterAnyCallsMadeByHand(t *testing.T) {
	seeds := []uint64{784, 1064} // An entry looks lost unless the older incidents are matched (recovery-72).
	for seed := range uint64(*histories) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newHandPlay(t, seed)
			for range 40 {
				p.step()
			}
			for range 2 {
				p.plan()
				p.Relay()
				for _, a := range p.accounts {
					p.PayDebt(a.address)
					if paid := p.paid(a); paid < a.sent || paid > a.sent+a.lost {
						t.Fatalf("%s got %s of %s, and calls made by hand lost %s", a.address, paid, a.sent, a.lost)
					}
				}
				if r := p.FullAudit(); !r.Sound || !p.Audit().Sound || r.Owed+r.InFlight.Deposits+r.InFlight.Payouts != 0 {
					t.Fatalf("not at rest:\n%s", r)
				}
			}
		})
	}
}

func newHandPlay(t *testing.T, seed uint64) *handPlay {
	creditors := []common.Address{bob, {0xb, 1}, {0xb, 2}}
	p := &handPlay{
		restless: &restless{World: audittest.New(t, append(creditors, alice)...), t: t, dice: rand.New(rand.NewPCG(seed, 71))},
		places:   rand.New(rand.NewPCG(seed, 72)),
		amounts:  [][]protocol.Amount{{ten}, {ten, 2 * ten}, {ten, 3 * ten, 7 * ten, 20_000 * ten}}[seed%3],
		reached:  map[[2]uint64]bool{},
	}
	for _, creditor := range creditors[:1+seed/3%3] {
		p.accounts = append(p.accounts, &account{address: creditor})
	}
	p.Must(p.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refusedRecipient, true)))
	// Without spare dollars, the Vault would refuse many of the wrong payments.
	p.Give(audittest.Opening)
	return p
}

func (p *handPlay) someAccount() *account { return p.accounts[p.dice.IntN(len(p.accounts))] }

func (p *handPlay) someAmount() protocol.Amount { return p.amounts[p.dice.IntN(len(p.amounts))] }

// paid takes the creditor's deposits, which are all refunded, as spent.
func (p *handPlay) paid(a *account) protocol.Amount {
	has, err := bridge.View(p.t.Context(), p.Ashgrove, audittest.Deployment.Ashgrove.Token, p.Ashgrove.Tip().Hash,
		audittest.Dollar.PackBalanceOf(a.address), audittest.Dollar.UnpackBalanceOf)
	p.Must(err)
	return protocol.Amount(has.Uint64()) - audittest.Opening
}

func (p *handPlay) owed(a *account) protocol.Amount {
	record, err := p.End(protocol.Ashgrove).Creditor(p.t.Context(), p.Ashgrove.Tip().Hash, a.address)
	p.Must(err)
	return record.Owed
}

func (p *handPlay) step() {
	a := p.someAccount()
	switch step := p.dice.IntN(16); {
	case step < 3:
		amount := p.someAmount()
		if a.sent += amount; step > 0 {
			p.Send(protocol.Payouts, alice, a.address, amount)
			break
		}
		p.Issue(audittest.Dollar.PackMint(a.address, big.NewInt(int64(amount))))
		p.Send(protocol.Deposits, a.address, refusedRecipient, amount)
		p.Must(p.Deliver(protocol.Deposits, p.Waiting(protocol.Deposits)...))
	case step < 8:
		for range 1 + p.dice.IntN(3) {
			p.deliverNext()
		}
	case step < 10:
		p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, uint64(p.owed(a)>>p.dice.IntN(3))+1)
		_ = p.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(a.address)) // It reverts if nothing is owed.
		p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, 1<<62)
		p.weigh()
	case step < 14:
		p.callByHand()
	case step < 15:
		p.plan()
	default: // The command is killed between the ledgers, and the resume is forced.
		p.OnBoth(bridge.Endpoint.PackPause())
		p.executePlan(p.way())
		p.Resume()
	}
}

// weigh notes the entries that the Vault has got to, and any payment beyond them.
func (p *handPlay) weigh() {
	for _, a := range p.accounts {
		paid := p.paid(a)
		if p.isWrong {
			a.lost = max(a.lost, paid-min(paid, a.reached))
		} else if paid > a.sent+a.lost {
			p.t.Fatalf("after a plan %s got %s of %s, and calls made by hand lost %s", a.address, paid, a.sent, a.lost)
		}
	}
}

func (p *handPlay) deliverNext() {
	waiting := p.Waiting(protocol.Payouts)
	if len(waiting) == 0 {
		return
	}
	entry, before, isParked := waiting[0], p.Status(protocol.Ashgrove).Consumed(), p.dice.IntN(4) > 0
	for _, a := range p.accounts {
		if a.address != entry.Recipient {
			continue
		}
		had := p.paid(a) + p.owed(a)
		if isParked {
			p.Issue(audittest.Dollar.PackBlacklist(a.address))
		}
		p.Must(p.Deliver(protocol.Payouts, entry))
		p.Issue(audittest.Dollar.PackUnBlacklist(a.address))
		for lane, cursor := range p.Status(protocol.Ashgrove).Consumed() {
			id := [2]uint64{uint64(lane), cursor.Count}
			if cursor != before[lane] && !p.reached[id] && (!p.isWrong || p.paid(a)+p.owed(a) > had) {
				p.reached[id], a.reached = true, a.reached+entry.Amount
			}
		}
	}
	p.weigh()
}

func (p *handPlay) callByHand() {
	p.OnBoth(bridge.Endpoint.PackPause())
	call, snapshot := unchanged(p.World, protocol.Ashgrove), p.Read()
	for lane, record := range snapshot.Payouts.Lanes {
		switch planned := snapshot.Reconciliation.Vault.Lanes[lane]; p.dice.IntN(8) {
		case 0:
			call.Cursors[lane], call.Values[lane] = bindings.Position{Count: planned.Cursor.Count, Hash: planned.Cursor.Hash}, planned.Cursor.Value
			call.Voids = append(call.Voids, planned.Words...)
		case 1, 2:
			to := record.Prefix(record.Outbox.Count - p.dice.Uint64N(min(record.Outbox.Count, 4)+1))
			call.Cursors[lane], call.Values[lane] = bindings.Position{Count: to.Count, Hash: to.Hash}, to.Value
			bits := p.dice.Uint64N(2<<record.Outbox.Count) >> 1 * p.dice.Uint64N(2)
			call.Voids = append(call.Voids, bindings.IInboxVoidWord{Lane: uint8(lane), Bits: new(big.Int).SetUint64(bits)})
		}
	}
	for _, a := range p.accounts {
		for range p.dice.IntN(3) {
			owed := p.owed(a)
			if struck := min(p.someAmount()*protocol.Amount(1+p.dice.IntN(4))/2, owed); p.dice.IntN(2) == 0 {
				p.Restore(a.address, p.someAmount())
			} else {
				p.Strike(a.address, (owed-struck)*protocol.Amount(p.places.IntN(4))/3, struck)
			}
		}
	}
	p.Must(p.Execute(protocol.Payouts, bridge.Inbox.PackRepair(call)))
	if p.isWrong = true; p.dice.IntN(3) == 0 {
		p.Must(p.Execute(protocol.Deposits, bridge.Inbox.PackRepair(unchanged(p.World, protocol.Brindle))))
	}
	p.Resume()
}

// executePlan matches all incidents, as `trestle admin repair` does.
func (p *handPlay) executePlan(way protocol.Direction) {
	snapshot, err := new(audit.Replay).Read(p.t.Context(), p.Ledgers(), audit.Heights{&p.Ashgrove.Tip().Number, &p.Brindle.Tip().Number})
	p.Must(err)
	plan := repair.NewPlan(snapshot.Reconciliation, p.Deployment)
	p.Give(plan.Shortfall)
	p.Must(p.Run(way.Destination(), plan.Commands(way.Destination())...))
	p.isWrong = p.isWrong && way != protocol.Payouts
}

func (p *handPlay) plan() {
	p.OnBoth(bridge.Endpoint.PackPause())
	p.executePlan(protocol.Deposits)
	p.executePlan(protocol.Payouts)
	p.Resume()
	if r := p.FullAudit(); !r.Sound || !p.Audit().Sound {
		p.t.Fatalf("after a plan:\n%s\nand in full:\n%s", p.Audit(), r)
	}
}
