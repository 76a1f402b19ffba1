package repair_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// creditorPlay pays everything to Bob: Alice's burns, and the refunds of his own deposits. Most of it is parked, and paid in parts.
type creditorPlay struct {
	*restless
	isRobbed, isUnique bool
	isExact            bool // Nothing has happened that could leave Bob with more than he is due.
	amounts            protocol.Amount
}

var refusedRecipient = common.Address{0xc}

// Thefts, part payments, interrupted repairs and reorgs past earlier repairs all meet here. Bob must never end with too little.
func TestACreditorIsPaidInFullWhateverCameBetween(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := &creditorPlay{
				restless: &restless{World: audittest.New(t, alice, bob), t: t, dice: rand.New(rand.NewPCG(seed, 9))},
				isRobbed: seed%2 == 1, isUnique: seed%4 < 2,
			}
			passesRepairs, floor := seed%8 < 4, map[protocol.Direction]uint64{}
			p.isExact = !p.isRobbed && (p.isUnique || !passesRepairs)
			p.Must(p.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refusedRecipient, true)))
			for round := range 5 {
				if round == 0 || !passesRepairs {
					floor[protocol.Deposits], floor[protocol.Payouts] = p.Ashgrove.Tip().Number, p.Brindle.Tip().Number
				}
				p.traffic(4 + p.dice.IntN(10))
				for range 1 + p.dice.IntN(2) {
					if way := p.way(); p.dice.IntN(3) == 0 && p.isRobbed {
						p.forge(way)
					} else {
						p.reorg(way, floor[way])
					}
					if p.isRobbed {
						p.traffic(p.dice.IntN(5))
					}
				}
				p.recover()
			}
			p.Relay()
			p.PayDebt(bob)

			due := audittest.Opening
			sent, _ := p.record(protocol.Payouts)
			for _, entry := range sent {
				if entry.Kind == protocol.Burn {
					due += entry.Amount
				}
			}
			has, err := bridge.View(t.Context(), p.Ashgrove, audittest.Deployment.Ashgrove.Token, p.Ashgrove.Tip().Hash,
				audittest.Dollar.PackBalanceOf(bob), audittest.Dollar.UnpackBalanceOf)
			p.Must(err)
			if got := protocol.Amount(has.Uint64()); got < due || p.isExact && got != due {
				t.Errorf("Bob has %s, and is due %s", got, due)
			}
			if r := p.FullAudit(); !r.Sound || r.Owed+r.InFlight.Deposits+r.InFlight.Payouts != 0 {
				t.Errorf("not at rest:\n%s", r)
			}
		})
	}
}

func (p *creditorPlay) amount() protocol.Amount {
	if p.amounts++; p.isUnique {
		return protocol.Amount(1+p.dice.IntN(8))*64*protocol.Unit + p.amounts*1024
	}
	return protocol.Amount(1+p.dice.IntN(2)) * 64 * protocol.Unit
}

func (p *creditorPlay) limitTransfers(most protocol.Amount) {
	p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, uint64(most))
}

func (p *creditorPlay) traffic(steps int) {
	for range steps {
		switch way, step := p.way(), p.dice.IntN(7); {
		case step < 3:
			if waiting := p.Waiting(way); len(waiting) > 0 {
				p.deliver(way, waiting[:1+p.dice.IntN(len(waiting))]...)
			}
		case step == 3:
			if owed := p.Audit().Owed; owed > 0 && p.dice.IntN(2) == 1 {
				p.limitTransfers(owed >> p.dice.IntN(4))
				_ = p.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)) // It reverts if a reorg has left the Vault paused.
				p.limitTransfers(1 << 62)
			}
		case p.Status(way.Source()).Paused:
		case way == protocol.Deposits:
			p.Send(way, bob, refusedRecipient, p.amount())
		default:
			p.Send(way, alice, bob, p.amount())
		}
	}
}

func (p *creditorPlay) deliver(way protocol.Direction, entries ...protocol.Entry) {
	if p.Status(way.Destination()).Paused {
		return
	}
	if way == protocol.Payouts && p.dice.IntN(4) > 0 {
		p.Issue(audittest.Dollar.PackBlacklist(bob))
	}
	p.Must(p.Deliver(way, entries...))
	p.Issue(audittest.Dollar.PackUnBlacklist(bob))
}

func (p *creditorPlay) forge(way protocol.Direction) {
	entry := protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: refusedRecipient, Amount: p.amount()}
	if way == protocol.Payouts {
		entry.Kind, entry.Sender, entry.Recipient = protocol.Burn, []common.Address{alice, mallory}[p.dice.IntN(2)], bob
		if p.dice.IntN(3) == 0 {
			entry.Kind, entry.Sender = protocol.Refund, refusedRecipient
		}
	}
	p.deliver(way, entry)
}

func (p *creditorPlay) reorg(way protocol.Direction, floor uint64) {
	ledger := p.Source(way)
	orphans := ledger.Rewind(floor + p.dice.Uint64N(ledger.Tip().Number-floor+1))
	p.Issue(audittest.Dollar.PackUnBlacklist(bob))
	p.limitTransfers(1 << 62)
	p.dice.Shuffle(len(orphans), func(i, j int) { orphans[i], orphans[j] = orphans[j], orphans[i] })
	for _, tx := range orphans {
		if tx.From != audittest.Admin && (p.isRobbed && p.dice.IntN(3) == 0 || ledger.Mine(tx) != nil) {
			p.isExact = false
		}
	}
}

func (p *creditorPlay) recover() {
	if p.OnBoth(bridge.Endpoint.PackPause()); p.dice.IntN(3) == 0 { // The command is killed between the ledgers.
		plan, way := p.Plan(), p.way()
		p.Give(plan.Shortfall)
		p.Must(p.Run(way.Destination(), plan.Commands(way.Destination())...))
	}
	p.isExact = p.isExact && len(p.Plan().Doubts) == 0
	p.Repair()
	before := p.Audit()
	p.Resume()
	if short, full := p.Audit(), p.FullAudit(); !before.Sound || !short.Sound || !full.Sound || short.InFlight != before.InFlight || full.InFlight != before.InFlight {
		p.t.Fatalf("before the resume:\n%s\nafter it:\n%s\nand in full:\n%s", before, short, full)
	}
}
