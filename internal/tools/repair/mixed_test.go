package repair_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// mixedPlay mixes calls made by hand with forgeries, reorgs, and deliveries of which the token takes only some entries.
type mixedPlay struct {
	*handPlay
	floor    map[protocol.Direction]uint64
	leaks    bool // Dollars leave the Vault before the last plan.
	reorgs   bool
	sequence protocol.Amount
}

// Where no dollar has left the Vault before the last plan, every creditor ends with exactly its burns and refunds. Otherwise it ends with no
// less, and with no more than that beyond what it had been paid by then.
func TestPlansPayExactlyAfterCallsByHandForgeriesAndReorgs(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := &mixedPlay{handPlay: newHandPlay(t, seed), leaks: seed%2 == 1, reorgs: seed%4 > 1}
			p.floor = map[protocol.Direction]uint64{protocol.Deposits: p.Ashgrove.Tip().Number, protocol.Payouts: p.Brindle.Tip().Number}
			for range 40 {
				p.step()
			}
			p.plan()
			for _, a := range p.accounts {
				a.lost = p.paid(a)
				deposits, _ := p.record(protocol.Deposits)
				for _, entry := range deposits {
					if entry.Sender == a.address {
						a.lost += entry.Amount
					}
				}
			}
			p.Relay()
			sent, _ := p.record(protocol.Payouts)
			for _, a := range p.accounts {
				for _, entry := range sent {
					if entry.Recipient == a.address && entry.Kind == protocol.Burn {
						a.sent += entry.Amount
					}
				}
				p.PayDebt(a.address)
				if paid := p.paid(a); paid < a.sent || paid > a.sent+a.lost {
					t.Errorf("%s got %s of %s, and %s of that before the last plan", a.address, paid, a.sent, a.lost)
				}
			}
			if r := p.FullAudit(); !r.Sound || r.Owed+r.InFlight.Payouts != 0 {
				t.Errorf("not at rest:\n%s", r)
			}
		})
	}
}

// amount is unique under reorgs, since the ledgers cannot always tell equal transfers apart after one.
func (p *mixedPlay) amount() protocol.Amount {
	if p.reorgs {
		p.sequence += 1024
	}
	return p.someAmount() + p.sequence
}

func (p *mixedPlay) step() {
	a := p.someAccount()
	switch step := p.dice.IntN(22) - 4; {
	case step < -2:
		p.Send(protocol.Deposits, a.address, refusedRecipient, p.amount())
	case step < 0:
		waiting := p.Waiting(protocol.Deposits)
		if p.dice.IntN(4) == 0 {
			waiting = append(waiting, protocol.Entry{Kind: protocol.Deposit, Sender: a.address, Recipient: refusedRecipient, Amount: p.amount()})
		}
		if len(waiting) > 0 {
			p.Must(p.Deliver(protocol.Deposits, waiting...))
		}
	case step < 4:
		p.Send(protocol.Payouts, alice, a.address, p.amount())
	case step < 9:
		if waiting := p.Waiting(protocol.Payouts); len(waiting) > 0 {
			p.deliver(waiting[:1+p.dice.IntN(len(waiting))]...)
		}
	case step < 10:
		p.deliver(protocol.Entry{Kind: protocol.Burn, Sender: []common.Address{alice, mallory}[p.dice.IntN(2)], Recipient: a.address, Amount: p.amount()})
	case step < 12 && p.leaks:
		p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, uint64(p.owed(a)>>p.dice.IntN(3))+1)
		_ = p.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(a.address)) // It reverts if nothing is owed.
		p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, 1<<62)
	case step < 15:
		p.callByHand()
	case step < 16 || !p.reorgs:
		p.plan()
	default:
		p.reorg(p.way())
	}
}

func (p *mixedPlay) deliver(entries ...protocol.Entry) {
	most := protocol.Amount(1) // All is parked.
	if p.leaks {
		most = []protocol.Amount{1, 1, ten + ten/2, 4 * ten, 1 << 62}[p.dice.IntN(5)]
	}
	p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, uint64(most))
	p.Must(p.Deliver(protocol.Payouts, entries...))
	p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, 1<<62)
}

func (p *mixedPlay) reorg(way protocol.Direction) {
	ledger := p.Source(way)
	orphans := ledger.Rewind(max(p.floor[way], ledger.Tip().Number-min(ledger.Tip().Number, p.dice.Uint64N(20))))
	p.Ashgrove.LimitTransfers(audittest.Deployment.Ashgrove.Token, 1<<62)
	p.OnBoth(bridge.Endpoint.PackPause())
	p.Resume()
	p.dice.Shuffle(len(orphans), func(i, j int) { orphans[i], orphans[j] = orphans[j], orphans[i] })
	for _, tx := range orphans {
		if tx.From != audittest.Admin && p.dice.IntN(4) > 0 {
			p.Must(ledger.Mine(tx))
		}
	}
}
