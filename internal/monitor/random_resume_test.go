package monitor_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
)

var resumeSeeds = flag.Int("resume-seeds", 8, "how many random stories of thefts and resumes to run")

// The oracle goes by what the admin could see when it prepared each resume.
func TestRandomTheftsAndResumes(t *testing.T) { tellStories(t, false) }

func TestRandomLossesInAPausedVault(t *testing.T) { tellStories(t, true) }

func tellStories(t *testing.T, whilePaused bool) {
	for seed := range uint64(*resumeSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{world: start(t), random: rand.New(rand.NewPCG(seed, 16)), loss: protocol.Sides[seed%2]}
			if s.idle, s.quiet, s.whilePaused = true, true, whilePaused; whilePaused {
				s.loss = ashgrove
			}
			if s.loss == brindle {
				// A shortfall would be a finding on the other ledger, so no node may go back to before this gift.
				s.gift(1_000 * unit)
				s.wait(90)
			}
			s.wait(24)
			for range 40 {
				s.act()
			}
			s.endStall()
			s.nodes[ashgrove].Lag, s.nodes[brindle].Lag = 0, 0
			s.skip(s.loss)
			s.wait(60)
			s.wantTheftsPaused()
		})
	}
}

type story struct {
	*world
	random *rand.Rand
	loss   protocol.Side // the ledger that can be robbed without a forgery
	told   []string
	// whilePaused lets the Vault have a loss during a pause too.
	whilePaused bool

	thefts            []theft
	prepared, resumed [2]resume
	paused            [2]bool
}

type theft struct {
	side  protocol.Side
	block uint64
	// latest is the latest time that the monitor may give it.
	latest uint64
	isLoss bool
	paused bool // the ledger was paused already
}

type resume struct {
	txs []evmtest.Tx
	// knew is the height on each ledger up to which a pause had stopped the thefts, when the resume was prepared.
	knew [2]uint64
	// saw is Ashgrove's height then.
	saw  uint64
	time uint64
}

func (r resume) answers(t theft) bool {
	return t.block <= r.knew[t.side] || t.paused && t.block <= r.saw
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
	switch n := s.random.IntN(20); {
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
		s.skip(side)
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

// skip notes that the monitor may have missed a side's blocks. It then dates a loss by the head that shows it (monitor-37).
func (s *story) skip(side protocol.Side) {
	for i, t := range s.thefts {
		if t.isLoss && t.side == side {
			s.thefts[i].latest = uint64(s.now.Unix()) + 1 // the monitor's next step
		}
	}
}

func (s *story) endStall() {
	if s.halted[brindle] {
		s.tell("brindle catches up")
		s.catchUp(brindle, 1)
		s.skip(brindle)
		s.halted[brindle] = false
		s.checkPauses()
	}
}

func (s *story) prepare(side protocol.Side) {
	if s.status(side).Paused {
		s.tell("prepare a resume of %s", side)
		s.prepared[side] = resume{txs: s.signedResume(side), saw: s.ledgers[ashgrove].Tip().Number}
		for _, each := range protocol.Sides {
			s.prepared[side].knew[each] = s.status(each).LastPause.PausedAt
		}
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
		r.time = tip.Time
		s.resumed[side], s.paused[side] = r, false
	}
}

func (s *story) steal(side protocol.Side) {
	ledger, before := s.ledgers[side], s.status(side)
	if before.Paused && (!s.whilePaused || side != ashgrove) {
		return
	}
	isLoss := side == s.loss && (s.random.IntN(2) == 0 || before.Paused)
	s.land(side, ledger.Withhold(func() {
		if isLoss {
			[]func(protocol.Amount){s.drain, s.inflate}[side](unit)
		} else {
			s.deliver(side, [3][]protocol.Entry{{s.loot(side, 900*unit)}})
		}
	}))
	if isLoss || s.status(side).Consumed() != before.Consumed() {
		s.tell("%s is robbed (without a forgery: %t)", side, isLoss)
		s.thefts = append(s.thefts, theft{side, ledger.Tip().Number, ledger.Tip().Time, isLoss, before.Paused})
	}
}

func (s *story) checkPauses() {
	s.checkPause(ashgrove)
	s.checkPause(brindle)
}

// checkPause requires a theft for each pause that was not the admin's. A backdated resume may answer none on the other ledger.
func (s *story) checkPause(side protocol.Side) {
	if s.paused[side] || !s.status(side).Paused {
		return
	}
	s.tell("the monitor has paused %s", side)
	r := s.resumed[side]
	if s.paused[side] = true; !slices.ContainsFunc(s.thefts, func(t theft) bool {
		// The Vault's own resume accepts a loss from its pause only once that is final.
		return !r.answers(t) || t.paused && s.resumed[ashgrove].time >= s.ledgers[ashgrove].Blocks[t.block].Time || t.side != side && r.time <= max(t.latest, s.ledgers[t.side].Blocks[r.knew[t.side]].Time)
	}) {
		s.fail("%s was paused for nothing", side)
	}
}

func (s *story) wantTheftsPaused() {
	for _, t := range s.thefts {
		for _, side := range protocol.Sides {
			if !s.resumed[t.side].answers(t) && !s.resumed[side].answers(t) && !s.status(side).Paused {
				s.fail("%s runs after the theft in block %d of %s", side, t.block, t.side)
			}
		}
	}
}
