package monitor_test

import (
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

var resumeSeeds = flag.Int("resume-seeds", 8, "how many random stories of thefts and resumes to run")

// The oracle goes by what the admin could see when it prepared each resume.
func TestRandomTheftsAndResumes(t *testing.T) { tellStories(t, false) }

func TestRandomLossesDuringAPause(t *testing.T) { tellStories(t, true) }

func tellStories(t *testing.T, whilePaused bool) {
	for seed := range uint64(*resumeSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{world: start(t), random: rand.New(rand.NewPCG(seed, 16)), whilePaused: whilePaused}
			s.idle, s.quiet = true, true
			// With dollars booked to spare, a cure of Brindle leaves no shortfall. Every other story has a gift that covers the losses.
			s.asAdmin(ashgrove, vault.PackPause())
			s.refillTo(new(big.Int).Add(s.books(ashgrove).Booked, wide(100_000*unit)))
			s.gift(protocol.Amount(seed%2) * 1_000 * unit)
			s.asAdmin(ashgrove, s.resumption(ashgrove))
			s.wait(90)
			s.wait(24)
			for range 40 {
				s.act()
			}
			s.endStall()
			s.nodes[ashgrove].Lag, s.nodes[brindle].Lag = 0, 0
			s.wait(60 + int(seed%2)*400) // A covered loss that the heads hid shows once it is final.
			s.wantTheftsPaused()
		})
	}
}

type story struct {
	*world
	random *rand.Rand
	told   []string
	// whilePaused lets a ledger have a loss during a pause too.
	whilePaused bool

	thefts            []theft
	prepared, resumed [2]resume
	paused            [2]bool
}

type theft struct {
	side  protocol.Side
	block uint64
	cures uint64 // of its ledger by then
}

type resume struct {
	txs []evmtest.Tx
	// cures are each ledger's when the resume was prepared.
	cures [2]uint64
}

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf("at %d, blocks %d and %d: ", s.now.Unix()%10_000, s.ledgers[ashgrove].Tip().Number,
		s.ledgers[brindle].Tip().Number)+fmt.Sprintf(format, args...))
}

func (s *story) fail(format string, args ...any) {
	s.Fatalf("%s\n%s\n%+v", fmt.Sprintf(format, args...), strings.Join(s.told, "\n"), s.monitor.Memory().Incidents)
}

func (s *story) act() {
	side := protocol.Sides[s.random.IntN(2)]
	switch n := s.random.IntN(24); {
	case n >= 20:
		s.cureIfPaused(side)
	case n < 2:
		s.tell("pause %s", side)
		s.land(side, []evmtest.Tx{{From: admin, To: s.ends[side].Bridge, Data: vault.PackPause()}})
	case n < 4:
		s.prepare(side)
	case n < 7:
		s.sendResume(side)
	case n < 11:
		s.prepare(side)
		s.sendResume(side)
	case n < 13:
		s.steal(side)
	case n < 15 && s.halted[brindle]:
		s.endStall()
	case n < 15:
		s.tell("brindle stalls")
		s.halted[brindle] = true
	case n < 17:
		lag := time.Duration([]int{0, 0, 15, 40, 90}[s.random.IntN(5)]) * time.Second
		s.tell("the %s node is %s behind", side, lag)
		s.nodes[side].SetLag(lag)
	case n < 18:
		s.tell("restart")
		s.restart()
	case n < 19:
		s.tell("wipe")
		s.wipe()
	default:
		s.wait(20)
	}
	s.wait(s.random.IntN(3))
}

func (s *story) wait(seconds int) {
	for range seconds {
		s.run(time.Second)
		s.checkPauses()
	}
}

// land runs until the transactions are in a block. In a stall that block is backdated.
func (s *story) land(side protocol.Side, txs []evmtest.Tx) {
	ledger := s.ledgers[side]
	for _, tx := range txs {
		ledger.Submit(tx)
	}
	s.paused[side] = s.paused[side] || slices.Equal(txs[0].Data, vault.PackPause())
	if s.halted[side] {
		s.run(time.Second)
		ledger.MinePending(ledger.Tip().Time + 1)
		return
	}
	for before := ledger.Tip(); ledger.Tip() == before; {
		if s.run(time.Second); ledger.Tip() == before {
			s.checkPause(side.Other())
		}
	}
}

func (s *story) cureIfPaused(side protocol.Side) {
	if s.status(side).Paused && !s.halted[side] {
		s.tell("cure %s", side)
		s.cure(side)
	}
}

func (s *story) endStall() {
	if s.halted[brindle] {
		s.tell("brindle catches up")
		s.catchUp(brindle, 1)
		s.halted[brindle] = false
		s.checkPauses()
	}
}

func (s *story) prepare(side protocol.Side) {
	if s.status(side).Paused {
		s.tell("prepare a resume of %s", side)
		s.prepared[side] = resume{s.signedResume(side), [2]uint64{s.status(ashgrove).Cures, s.status(brindle).Cures}}
	}
}

func (s *story) sendResume(side protocol.Side) {
	r := s.prepared[side]
	if s.prepared[side].txs = nil; r.txs == nil {
		return
	}
	s.land(side, r.txs)
	if tip := s.ledgers[side].Tip(); s.status(side).LastPause.ResumedAt == tip.Number {
		s.tell("%s is resumed", side)
		s.resumed[side], s.paused[side] = r, false
	}
}

func (s *story) steal(side protocol.Side) {
	ledger, before := s.ledgers[side], s.status(side)
	if before.Paused && !s.whilePaused {
		return
	}
	isLoss := s.random.IntN(2) == 0 || before.Paused
	s.land(side, ledger.Withhold(func() {
		if isLoss {
			[]func(protocol.Amount){s.drain, s.inflate}[side](unit)
		} else {
			s.deliver(side, [3][]protocol.Entry{{s.loot(side, 900*unit)}})
		}
	}))
	if isLoss || s.status(side).Consumed() != before.Consumed() {
		s.tell("%s is robbed (without a forgery: %t)", side, isLoss)
		s.thefts = append(s.thefts, theft{side, ledger.Tip().Number, before.Cures})
	}
}

func (s *story) checkPauses() {
	s.checkPause(ashgrove)
	s.checkPause(brindle)
}

// checkPause requires, for each pause that was not the admin's, a theft that had not been cured when the last resume was prepared.
func (s *story) checkPause(side protocol.Side) {
	if s.paused[side] || !s.status(side).Paused {
		return
	}
	s.tell("the monitor has paused %s", side)
	r := s.resumed[side]
	if s.paused[side] = true; !slices.ContainsFunc(s.thefts, func(t theft) bool {
		return t.cures >= r.cures[t.side]
	}) {
		s.fail("%s was paused for nothing", side)
	}
}

func (s *story) wantTheftsPaused() {
	for _, t := range s.thefts {
		for _, side := range protocol.Sides {
			if t.cures == s.status(t.side).Cures && !s.status(side).Paused {
				s.fail("%s runs after the theft in block %d of %s", side, t.block, t.side)
			}
		}
	}
}
