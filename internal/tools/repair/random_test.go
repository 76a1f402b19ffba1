package repair_test

import (
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var histories = flag.Int("histories", 40, "how many random histories to play")

// user always sends the same amount to the same recipients. So most transfers have equals, and a token event
// alone tells whose transfers it ends, and how many.
type user struct {
	amount protocol.Amount
	// refused means that Brindle skips its deposits, and blocked that the dollar parks its payouts.
	refused, blocked bool
	thief            bool // sends nothing
}

var users = []user{
	{amount: 5 * protocol.Unit},
	{amount: 5 * protocol.Unit, refused: true},
	{amount: 7 * protocol.Unit, refused: true, blocked: true},
	{amount: 2_000 * protocol.Unit},
	{amount: 2_000 * protocol.Unit, refused: true},
	{amount: 30_000 * protocol.Unit, blocked: true},
	{amount: 9 * protocol.Unit, thief: true},
	{amount: 3_000 * protocol.Unit, thief: true, blocked: true},
}

const honestUsers = 6

func sender(user int) common.Address { return common.Address{1, byte(user)} }
func minted(user int) common.Address { return common.Address{2, byte(user)} }
func payee(user int) common.Address  { return common.Address{3, byte(user)} }

// class is one user's deposits, or its burns.
type class struct {
	burn bool
	user byte
}

// play is one random history.
type play struct {
	*audittest.World
	t    *testing.T
	dice *rand.Rand
	// replayed counts the copies that the thief made of transfers that were already consumed.
	replayed map[class]int
}

// TestRandomHistories plays three incidents in a row against the real bytecode. After each repair, by token
// events alone: what had not ended ends exactly once, and what had ended does not end again.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newPlay(t, seed)
			for range 3 {
				p.incident()
			}
		})
	}
}

func newPlay(t *testing.T, seed uint64) *play {
	var funded []common.Address
	for i := range honestUsers {
		funded = append(funded, sender(i))
	}
	p := &play{World: audittest.New(t, funded...), t: t, dice: rand.New(rand.NewPCG(seed, 0))}
	for i, u := range users {
		p.Must(p.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(minted(i), u.refused)))
	}
	return p
}

func (p *play) incident() {
	writtenOff := p.surplus()
	p.replayed = map[class]int{}
	start := map[protocol.Direction]uint64{protocol.Deposits: p.Ashgrove.Tip().Number, protocol.Payouts: p.Brindle.Tip().Number}
	p.traffic(25)
	if report := p.Audit(); !report.Sound {
		p.t.Fatalf("an honest bridge is called unsound:\n%s", report)
	}

	for range 1 + p.dice.IntN(2) {
		if direction := p.direction(); p.dice.IntN(2) == 0 {
			p.steal(direction)
		} else {
			p.reorg(direction, start[direction])
		}
		p.traffic(6)
	}
	if p.dice.IntN(4) == 0 { // A reorg overtakes the first repair, whose marks go stale.
		direction := p.direction()
		p.Repair()
		p.reorg(direction, start[direction])
	}

	p.compareAudits()
	atPause := p.surplus()
	p.Repair()
	if report := p.Audit(); !report.Sound {
		p.t.Fatalf("unsound after the repair:\n%s", report)
	}
	for _, direction := range protocol.Directions {
		if calls := p.Plan().Commands(direction.Destination()); len(calls) > 0 {
			p.t.Fatalf("%s: a second plan still has calls", direction)
		}
	}
	p.Resume()
	p.traffic(6)
	p.drain()

	final := p.surplus()
	for c := range final {
		if least := max(atPause[c], writtenOff[c]); final[c] < least || final[c] > least+p.replayed[c] {
			p.t.Fatalf("%+v ended %d times more than it was sent; it was %d before the incident and %d at the pause, with %d replays",
				c, final[c], writtenOff[c], atPause[c], p.replayed[c])
		}
	}
	if report := p.Audit(); !report.Sound || report.InFlight.Deposits+report.InFlight.Payouts+report.Owed != 0 {
		p.t.Fatalf("not at rest:\n%s", report)
	}
}

// compareAudits checks that the replay changes no fault.
func (p *play) compareAudits() {
	short, full := p.Audit(), p.FullAudit()
	same := func(a, b audit.Finding) bool {
		return a.Kind == b.Kind && a.Place == b.Place && reflect.DeepEqual(a.Transfer, b.Transfer) &&
			(a.Text == b.Text || strings.HasSuffix(a.Text, "no such entry that was due"))
	}
	if short.InFlight != full.InFlight || short.Shortfall != full.Shortfall || !slices.EqualFunc(short.Faults, full.Faults, same) {
		p.t.Fatalf("the default audit finds\n%s\nand the full one\n%s", short, full)
	}
}

func (p *play) direction() protocol.Direction { return protocol.Directions[p.dice.IntN(2)] }

// traffic sends transfers, and now and then delivers part of what is waiting.
func (p *play) traffic(steps int) {
	for range steps {
		direction, i := p.direction(), p.dice.IntN(honestUsers)
		if p.dice.IntN(3) == 0 {
			if waiting := p.Waiting(direction); len(waiting) > 0 {
				p.deliver(direction, waiting[:1+p.dice.IntN(len(waiting))])
			}
		} else if direction == protocol.Deposits {
			p.Send(direction, sender(i), minted(i), users[i].amount)
		} else {
			p.Send(direction, sender(i), payee(i), users[i].amount)
		}
	}
}

// deliver blocks the blocked users for just this delivery, since they could not deposit otherwise.
func (p *play) deliver(direction protocol.Direction, entries []protocol.Entry) {
	p.forBlocked(direction, audittest.Dollar.PackBlacklist)
	p.Must(p.Deliver(direction, entries...))
	p.forBlocked(direction, audittest.Dollar.PackUnBlacklist)
}

func (p *play) forBlocked(direction protocol.Direction, pack func(common.Address) []byte) {
	for i, u := range users {
		if u.blocked && direction == protocol.Payouts {
			p.Issue(pack(sender(i)))
			p.Issue(pack(payee(i)))
		}
	}
}

// steal delivers a mixed batch: true entries out of order, some with a false deadline, among inventions and replays.
func (p *play) steal(direction protocol.Direction) {
	var batch []protocol.Entry
	for _, entry := range p.Waiting(direction) {
		if entry.Kind == protocol.Deposit && p.dice.IntN(3) == 0 {
			entry.Detail = 1
		}
		if p.dice.IntN(3) > 0 {
			batch = append(batch, entry)
		}
	}
	for n := range 1 + p.dice.IntN(4) {
		i := honestUsers + p.dice.IntN(len(users)-honestUsers)
		if n == 3 {
			i = p.dice.IntN(honestUsers)
		}
		entry := protocol.Entry{Kind: protocol.Deposit, Sender: sender(i), Recipient: minted(i), Amount: users[i].amount, Detail: uint64(p.dice.IntN(2)) << 39}
		if direction == protocol.Payouts && p.dice.IntN(2) == 0 {
			entry.Kind, entry.Recipient = protocol.Burn, payee(i)
		} else if direction == protocol.Payouts {
			entry.Kind, entry.Sender, entry.Recipient = protocol.Refund, minted(i), sender(i)
		}
		if !users[i].thief {
			p.replayed[class{entry.Kind == protocol.Burn, byte(i)}]++
		}
		batch = append(batch, entry)
	}
	p.dice.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	p.deliver(direction, batch)
	if p.dice.IntN(3) == 0 {
		p.payDebts()
	}
}

// reorg replaces the source's blocks from some point after floor. Most users' transfers return, in another order.
func (p *play) reorg(direction protocol.Direction, floor uint64) {
	ledger := p.Source(direction)
	orphans := ledger.Rewind(floor + p.dice.Uint64N(ledger.Tip().Number-floor+1))
	p.forBlocked(direction.Reverse(), audittest.Dollar.PackUnBlacklist)
	p.dice.Shuffle(len(orphans), func(i, j int) { orphans[i], orphans[j] = orphans[j], orphans[i] })
	for _, tx := range orphans {
		if tx.From != audittest.Admin && p.dice.IntN(5) > 0 {
			_ = ledger.Mine(tx) // It reverts if the bridge is paused there, and then it is dropped too.
		}
	}
}

func (p *play) payDebts() {
	for i := range users {
		for _, creditor := range []common.Address{sender(i), payee(i)} {
			p.PayDebt(creditor)
		}
	}
}

func (p *play) drain() {
	p.Relay()
	p.payDebts()
}

// surplus counts, from token events alone, how often each class has ended, less how often it was sent.
func (p *play) surplus() map[class]int {
	counts := map[class]int{}
	for _, direction := range protocol.Directions {
		end, pool := audittest.Deployment.Leg(direction).Source, common.Address{}
		if direction == protocol.Deposits {
			pool = end.Custodian
		}
		for _, block := range p.Source(direction).Blocks {
			for _, log := range block.Logs {
				event, err := audittest.Dollar.UnpackTransferEvent(&log)
				switch {
				case err != nil || log.Address != end.Token || event.From == event.To:
				case event.To == pool && event.From != (common.Address{}):
					counts[class{direction == protocol.Payouts, event.From[1]}]--
				case event.From == pool:
					transfers := new(big.Int).Div(event.Value, big.NewInt(int64(users[event.To[1]].amount)))
					counts[class{event.To == payee(int(event.To[1])), event.To[1]}] += int(transfers.Int64())
				}
			}
		}
	}
	return counts
}
