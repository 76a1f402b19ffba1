package repair_test

import (
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// Unlike TestRandomHistories, these histories never come to rest between incidents: void marks, refunds and debts
// are carried from one into the next. Everybody sends the same sum to everybody, themselves included, so that one
// transfer's refund has the parties of another. Every repair is interrupted, and reorgs undo parts of it.

var circle = []common.Address{{0x11}, {0x12}, {0x13}}

// route is all that tells two transfers apart. A refund counts towards the route of its deposit, and a burn has no sender.
type route struct {
	burn     bool
	from, to common.Address
}

func routeOf(e protocol.Entry) route {
	if e.Kind == protocol.Refund {
		return route{false, e.Recipient, e.Sender}
	}
	if e.Kind == protocol.Burn {
		return route{burn: true, to: e.Recipient}
	}
	return route{false, e.Sender, e.Recipient}
}

type restless struct {
	*audittest.World
	t    *testing.T
	dice *rand.Rand
	// standing counts a route's true refunds that were waiting at a repair. They are paid even if a copy was too.
	standing map[route]int
	// least is the most by which a route's endings have exceeded its transfers at a repair. That is written off.
	least map[route]int
}

func TestRestlessHistories(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newRestless(t, seed)
			for range 4 {
				p.incident(seed%3 == 0)
			}
			p.Relay()
			p.payDebts()
			for r, extra := range p.surplus() {
				if least := p.least[r]; extra < least || extra > least+p.standing[r] {
					t.Errorf("%+v ended %d times more than it was sent, want %d to %d", r, extra, least, least+p.standing[r])
				}
			}
			if r := p.Audit(); !r.Sound || r.Owed+r.InFlight.Deposits+r.InFlight.Payouts != 0 || r.Backing != r.Supply {
				t.Errorf("not at rest, or not backed exactly:\n%s", r)
			}
		})
	}
}

// Each history is played twice, and only one of its first repairs is finished. Transfers that equal every forgery follow, and
// then a second repair. Every route must end as often in both.
func TestAnUnfinishedRepairChangesNoEnding(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			play := func(repaired ...protocol.Side) map[route]int {
				p := newRestless(t, seed)
				p.incident(false)
				p.harm(false)
				p.OnBoth(bridge.Endpoint.PackPause())
				plan := p.Plan()
				p.Give(plan.Shortfall)
				for _, side := range repaired {
					p.Must(p.Run(side, plan.Commands(side)[0]))
				}
				p.Resume()
				for range 20 {
					p.Send(p.way(), p.someone(), p.someone(), ten)
				}
				p.repair()
				p.Resume()
				p.Relay()
				p.payDebts()
				if r := p.FullAudit(); !r.Sound || r.Owed+r.InFlight.Deposits+r.InFlight.Payouts != 0 || r.Backing != r.Supply {
					t.Errorf("with a repair of %v, it is not at rest, or not backed exactly:\n%s", repaired, r)
				}
				return p.surplus()
			}
			if want, got := play(protocol.Sides[:]...), play(protocol.Sides[seed%2]); !maps.Equal(got, want) {
				t.Errorf("the routes ended %v times more than they were sent, want %v", got, want)
			}
		})
	}
}

// Only true transfers are shuffled, so each must end exactly once. Wrong repairs then set the void marks at random, and the admin
// may force a resume, after which more equal transfers are sent. Nothing is delivered until two right repairs have followed.
func TestWrongRepairsThatAreCaughtInTimeChangeNoEnding(t *testing.T) { playWrongRepairs(t, false) }

func TestWrongRepairsOfBothEndsWithABlankBasisChangeNoEnding(t *testing.T) { playWrongRepairs(t, true) }

func playWrongRepairs(t *testing.T, blank bool) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newRestless(t, seed)
			p.incident(true)
			p.harm(true)
			p.OnBoth(bridge.Endpoint.PackPause())
			ways := []protocol.Direction{protocol.Deposits, protocol.Payouts, p.way()}[p.dice.IntN(2):]
			if blank && !slices.Contains(ways, protocol.Deposits) {
				ways = append(ways, protocol.Deposits)
			}
			for _, way := range ways {
				p.repairWrongly(way, blank)
			}
			for step := range 3 {
				if step > 0 {
					p.Repair()
				} else if seed%4 == 0 {
					continue
				}
				p.Resume()
				for range 10 {
					p.Send(p.way(), p.someone(), p.someone(), ten)
				}
			}
			p.Relay()
			p.payDebts()
			for r, extra := range p.surplus() {
				if extra != 0 {
					t.Errorf("%+v ended %d times more than it was sent", r, extra)
				}
			}
			if r := p.FullAudit(); !r.Sound || r.Backing != r.Supply {
				t.Errorf("not backed exactly:\n%s", r)
			}
		})
	}
}

// Reorgs reach back past earlier repairs, and replace their bases. Whatever a plan then leaves due must stay due.
func TestAResumeChangesNoVerdict(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newRestless(t, seed)
			floor := map[protocol.Direction]uint64{protocol.Deposits: p.Ashgrove.Tip().Number, protocol.Payouts: p.Brindle.Tip().Number}
			for round := range 4 {
				p.traffic(p.dice.IntN(5))
				if round == 0 || p.dice.IntN(3) == 0 {
					p.steal(p.way(), false)
				}
				if round > 0 && p.dice.IntN(3) > 0 {
					way := p.way()
					p.Source(way).Rewind(floor[way] + p.dice.Uint64N(p.Source(way).Tip().Number-floor[way]+1))
					for _, holder := range circle {
						p.Issue(audittest.Dollar.PackUnBlacklist(holder))
					}
					if !p.Status(way.Source()).Paused {
						for range p.dice.IntN(8) {
							p.Send(way, p.someone(), p.someone(), ten)
						}
					}
				}
				p.Repair()
				before := p.Audit()
				p.Resume()
				for _, after := range []*audit.Report{p.Audit(), p.FullAudit()} {
					if !before.Sound || !after.Sound || after.InFlight != before.InFlight {
						t.Fatalf("before the resume:\n%s\nand after it:\n%s", before, after)
					}
				}
			}
		})
	}
}

// repairWrongly makes a call with the plan's cursor and basis, and with a value that agrees with its own marks.
func (p *restless) repairWrongly(way protocol.Direction, triesBlank bool) {
	plan, call, marks := p.Plan(), unchanged(p.World, way.Destination()), new(big.Int)
	cursor := plan.Inbox(way.Destination()).Lanes[0].Cursor
	settled := int64(cursor.Count)
	for number := cursor.Count + 1; number <= p.Status(way.Source()).Outbox[0].Count; number++ {
		if p.dice.IntN(2) == 0 {
			marks, settled = marks.SetBit(marks, int(number-1), 1), settled+1
		}
	}
	call.Voids = []bindings.IInboxVoidWord{{Bits: marks}}
	call.Cursors[0], call.Values[0] = bindings.Position{Count: cursor.Count, Hash: cursor.Hash}, big.NewInt(settled*int64(ten))
	data := bridge.Inbox.PackRepair(call)
	if triesBlank {
		executeAfter(p.World, blank, way.Destination(), data)
	} else {
		p.Must(p.Execute(way, data))
	}
}

func newRestless(t *testing.T, seed uint64) *restless {
	return &restless{World: audittest.New(t, circle...), t: t, dice: rand.New(rand.NewPCG(seed, 1)), standing: map[route]int{}, least: map[route]int{}}
}

func (p *restless) someone() common.Address { return circle[p.dice.IntN(len(circle))] }
func (p *restless) way() protocol.Direction { return protocol.Directions[p.dice.IntN(2)] }

// harm, if gentle, only shuffles true transfers, so that each must end exactly once.
func (p *restless) harm(gentle bool) {
	floor := map[protocol.Direction]uint64{protocol.Deposits: p.Ashgrove.Tip().Number, protocol.Payouts: p.Brindle.Tip().Number}
	for range 3 {
		p.traffic(5)
		if report := p.Audit(); !report.Sound {
			p.t.Fatalf("an honest bridge is called unsound:\n%s", report)
		}
	}
	for range 1 + p.dice.IntN(2) {
		if way := p.way(); gentle || p.dice.IntN(2) == 0 {
			p.steal(way, gentle)
		} else {
			p.reorg(way, floor[way])
		}
		if gentle {
			break // A second thief could not tell what the first had left.
		}
		p.traffic(5)
	}
}

func (p *restless) incident(gentle bool) {
	p.harm(gentle)
	p.repair()
	for r, extra := range p.surplus() {
		p.least[r] = max(p.least[r], extra)
	}
	if !gentle {
		p.countStandingRefunds()
	}
	p.Resume()
	if short, full := p.Audit(), p.FullAudit(); !short.Sound || !full.Sound || short.InFlight != full.InFlight {
		p.t.Fatalf("after the resume, the default audit finds\n%s\nand the full one\n%s", short, full)
	}
}

// ending is a delivery, as the logs alone tell it.
type ending struct {
	protocol.Entry
	bridge.Result
	after protocol.Position
	epoch uint64
}

// record returns all that was sent and consumed in one direction.
func (p *restless) record(way protocol.Direction) (sent []bridge.Queued, consumed []ending) {
	events := func(side protocol.Side) []bridge.Event {
		var logs []types.Log
		for _, block := range p.Source(side.Outbound()).Blocks {
			logs = append(logs, block.Logs...)
		}
		events, err := p.End(side).Decode(slices.DeleteFunc(logs, func(log types.Log) bool { return !slices.Contains(p.End(side).Sources(), log.Address) }))
		p.Must(err)
		return events
	}
	for _, event := range events(way.Source()) {
		if queued, ok := event.Value.(bridge.Queued); ok {
			sent = append(sent, queued)
		}
	}
	var epoch uint64
	for _, event := range events(way.Destination()) {
		switch e := event.Value.(type) {
		case bridge.Repair:
			epoch++
		case bridge.Delivery:
			for i, entry := range e.Entries {
				consumed = append(consumed, ending{entry, e.Results[i], e.At(e.First() + uint64(i)).Position, epoch})
			}
		}
	}
	return sent, consumed
}

func (p *restless) countStandingRefunds() {
	sent, consumed := p.record(protocol.Deposits)
	for _, skip := range consumed {
		number := skip.after.Count
		onTrueHistory := number <= uint64(len(sent)) && sent[number-1].Before.Extend(sent[number-1].Entry) == skip.after
		earlier := skip.epoch+1 < p.Status(protocol.Brindle).Epoch
		if skip.Refund > p.Status(protocol.Ashgrove).Cursors[0].Count && (onTrueHistory || earlier) {
			p.standing[routeOf(skip.Entry)]++
		}
	}
}

func (p *restless) traffic(steps int) {
	for range steps {
		switch way := p.way(); p.dice.IntN(8) {
		case 0, 1:
			if waiting := p.Waiting(way); len(waiting) > 0 {
				p.deliver(way, waiting[:1+p.dice.IntN(len(waiting))])
			}
		case 2:
			_ = p.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(p.someone())) // It reverts if nothing is owed.
		default:
			p.Send(way, p.someone(), p.someone(), ten)
		}
	}
}

// deliver has one holder refused or blocked, for this delivery alone.
func (p *restless) deliver(way protocol.Direction, entries []protocol.Entry) {
	unlucky := p.someone()
	bar := func(on bool) {
		if way == protocol.Deposits {
			p.Must(p.Govern(way, bridge.Mint.PackSetRefused(unlucky, on)))
		} else if on {
			p.Issue(audittest.Dollar.PackBlacklist(unlucky))
		} else {
			p.Issue(audittest.Dollar.PackUnBlacklist(unlucky))
		}
	}
	bar(true)
	p.Must(p.Deliver(way, entries...))
	bar(false)
}

func (p *restless) steal(way protocol.Direction, gentle bool) {
	end, waiting := p.End(way.Destination()), p.Waiting(way)
	for i := range waiting { // What an earlier repair has marked void was carried out already.
		number := p.Status(way.Destination()).Cursors[0].Count + uint64(i) + 1
		word, err := bridge.View(p.t.Context(), end.RPC, end.Inbox, p.Source(way.Reverse()).Tip().Hash,
			bridge.Inbox.PackVoids(0, (number-1)/256), bridge.Inbox.UnpackVoids)
		p.Must(err)
		if word.Bit(int((number-1)%256)) == 1 {
			waiting[i].Amount = 0
		}
	}
	batch := slices.DeleteFunc(waiting, func(e protocol.Entry) bool { return e.Amount == 0 || p.dice.IntN(3) == 0 })
	for range p.dice.IntN(4) {
		entry := protocol.Entry{Kind: protocol.Deposit, Sender: p.someone(), Recipient: p.someone(), Amount: ten, Detail: uint64(p.dice.IntN(2)) << 39}
		if way == protocol.Payouts {
			entry.Kind = []protocol.Kind{protocol.Burn, protocol.Refund}[p.dice.IntN(2)]
		}
		if !gentle {
			batch = append(batch, entry)
		}
	}
	p.dice.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	if len(batch) > 0 {
		p.deliver(way, batch)
	}
}

func (p *restless) reorg(way protocol.Direction, floor uint64) {
	ledger := p.Source(way)
	orphans := ledger.Rewind(floor + p.dice.Uint64N(ledger.Tip().Number-floor+1))
	for _, holder := range circle {
		p.Issue(audittest.Dollar.PackUnBlacklist(holder))
	}
	p.dice.Shuffle(len(orphans), func(i, j int) { orphans[i], orphans[j] = orphans[j], orphans[i] })
	for _, tx := range orphans {
		if tx.From != audittest.Admin && p.dice.IntN(4) > 0 {
			p.Must(ledger.Mine(tx))
		}
	}
}

// repair makes one call at a time, plans anew after each, and now and then has a reorg undo what it has done.
func (p *restless) repair() {
	p.OnBoth(bridge.Endpoint.PackPause())
	p.Give(p.Plan().Shortfall)
	paused := map[protocol.Direction]uint64{protocol.Deposits: p.Brindle.Tip().Number, protocol.Payouts: p.Ashgrove.Tip().Number}
	first := p.Plan()
	for done := false; !done; {
		plan := p.Plan()
		done = true
		for _, way := range slices.Backward(protocol.Directions[:]) {
			calls, scheduled := plan.Commands(way.Destination()), first.Commands(way.Destination())
			if !slices.EqualFunc(calls, scheduled[len(scheduled)-len(calls):], isSameCommand) || plan.Shortfall != 0 {
				p.t.Fatalf("%s: the plan has changed half way", way)
			}
			if len(calls) > 0 && done {
				done = false
				p.Must(p.Run(way.Destination(), calls[0]))
			}
		}
		if way := p.way(); !done && p.dice.IntN(4) == 0 {
			p.Source(way.Reverse()).Rewind(paused[way])
		}
	}
	if report := p.Audit(); !report.Sound {
		p.t.Fatalf("unsound after the repair:\n%s", report)
	}
}

func (p *restless) payDebts() {
	for _, creditor := range circle {
		p.PayDebt(creditor)
	}
}

// surplus counts each route's endings, less its transfers. A debt counts as an ending unless the Escrow says that it was struck.
func (p *restless) surplus() map[route]int {
	counts := map[route]int{}
	for _, way := range protocol.Directions {
		queued, endings := p.record(way)
		for _, sent := range queued {
			if sent.Kind != protocol.Refund {
				counts[routeOf(sent.Entry)]--
			}
		}
		for _, consumed := range endings {
			if consumed.Outcome == protocol.Credited || consumed.Outcome == protocol.Parked && !p.isStruck(consumed) {
				counts[routeOf(consumed.Entry)]++
			}
		}
	}
	return counts
}

func (p *restless) isStruck(parked ending) bool {
	debt := bridge.Range{Creditor: parked.Recipient, Position: parked.Position, Amount: parked.Amount}
	fate, err := p.End(protocol.Ashgrove).Fate(p.t.Context(), p.Ashgrove.Tip().Hash, debt)
	if p.Must(err); fate.Struck%parked.Amount != 0 {
		p.t.Fatalf("only %s of %+v is struck", fate.Struck, debt)
	}
	return fate.Struck > 0
}
