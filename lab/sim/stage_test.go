package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// stage is a world with the real block times, depths, checkpoint sizes and caps, five honest signers, two honest
// coordinators with the default settings, and no fault but those that a test makes. Transfers go to one ledger only.
type stage struct {
	*world
	*ledger // the destination
	t       *testing.T
	// beforeBlock runs just before each of the destination's blocks, and afterBlock before any service has seen it.
	beforeBlock, afterBlock func()
	// customer returns the recipient of the next transfer.
	customer func() common.Address
	// waits are the seconds from finality to delivery, of each lane's entries in order.
	waits [protocol.Lanes][]int
}

// onStage plays a test, which the oracle judges as well.
func onStage(t *testing.T, to protocol.Side, adjust func(protocol.Side, *terms), play func(*stage)) {
	if err := playOnStage(t, to, adjust, play); err != nil {
		t.Fatal(err)
	}
}

// playOnStage returns what the oracle has found, if anything.
func playOnStage(t *testing.T, to protocol.Side, adjust func(protocol.Side, *terms), play func(*stage)) error {
	w := newWorld(1, map[bool]io.Writer{true: os.Stdout}[*traceHabits])
	var drawn [2]caps
	w.adjust = func(s protocol.Side, terms *terms) {
		w.isSpreadOut, *terms = false, defaultTerms(s)
		terms.blockTicks, terms.depths, terms.caps = [...]int{12, 1}[s], [...][3]uint64{{8, 16, 32}, {3, 6, 12}}[s], ampleCaps[s]
		if adjust != nil {
			adjust(s, terms)
		}
		drawn[s] = terms.caps
	}
	result := w.play(1, story{t.Name(), func(_ *world, s protocol.Side) caps { return drawn[s] }, func(w *world) {
		s := &stage{world: w, ledger: w.ledgers[to], t: t, beforeBlock: func() {}, afterBlock: func() {}}
		s.customer = func() common.Address { return users[0] }
		for _, h := range w.hosts() {
			h.clockError = 0
			for side, n := range h.nodes {
				n.spareStates, n.dropsOrphans, n.maxCostGwei = 96, false, ether/gwei // geth's default
				h.links[side].Provider = bridgetest.Hosted(n, 0, &h.meter)
				h.links[side].Watched = true
			}
		}
		w.actors = []func(){s.second}
		play(s)
	}})
	if result.Violation != nil {
		return result.Violation
	}
	return nil
}

// second has the ledgers, the signers and the coordinators act, in that order.
func (s *stage) second() {
	if s.ticks%s.blockTicks == 0 {
		s.beforeBlock()
		s.govern(s.ledger)
		s.mine()
		s.afterBlock()
	}
	if s.ticks%s.other().blockTicks == 0 {
		s.other().mine()
	}
	for _, host := range s.signers {
		host.step(s.other().Side)
	}
	for _, c := range s.coordinators {
		c.step(s.other().Side)
	}
}

// send makes that many transfers of one amount, to the given recipient or else to the stage's customers.
func (s *stage) send(count int, dollars protocol.Amount, recipient ...common.Address) {
	for source := s.other(); count > 0; count -= 100 {
		payments := make([]payment, min(count, 100))
		for i := range payments {
			payments[i] = payment{cmp.Or(append(recipient, s.customer())...), dollars * unit}
		}
		source.submit(source.pay(users[s.hashes%len(users)], 0, payments))
	}
}

// serve gives each transfer another recipient, of whom that percentage are new holders. The others have held the token.
func (s *stage) serve(percentNew int) { s.serveAmong(12*peak, percentNew) }

// serveAmong is serve for more traffic than peak. With fewer holders than one block has transfers, some mints are cheaper.
func (s *stage) serveAmong(holders, percentNew int) {
	storage, state := [...]evmtest.TokenStorage{evmtest.DollarStorage, evmtest.BackedStorage}[s.Side], s.head().state
	for n := range holders {
		state.SetState(s.Token, storage.Slot(customerAddress(n)), storage.Word(1-uint64(s.Side))) // The backed supply must not change.
	}
	state.Finalise(s.evm.Rules.Rules(common.Big1, true, s.head().Time))
	served := 0
	s.customer = func() common.Address {
		if served++; served*percentNew%100 < percentNew {
			return customerAddress(holders + served)
		}
		return customerAddress(served % holders)
	}
}

func customerAddress(n int) common.Address {
	return common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, "customer", n)))
}

// run lets seconds pass, in each of which that many remittances are sent.
func (s *stage) run(seconds, remittances int) {
	for range seconds {
		s.send(remittances, 10)
		s.tick()
		for lane, cursor := range s.head().books.consumed {
			for n := uint64(len(s.waits[lane])) + 1; n <= cursor.Count; n++ {
				s.waits[lane] = append(s.waits[lane], s.ticks-s.other().head().books.outbox[lane][n].finalAt)
			}
		}
	}
}

// demandP5 judges a lane's transfers that became final from a tick on. One that is not delivered yet counts with what
// it has waited so far.
func (s *stage) demandP5(lane, from int) {
	s.t.Helper()
	s.demandP99(lane, from, p5)
}

func (s *stage) demandP99(lane, from, limit int) {
	s.t.Helper()
	var waits []int
	for i, it := range s.other().head().books.outbox[lane][1:] {
		switch {
		case !it.final || it.finalAt < from:
		case i < len(s.waits[lane]):
			waits = append(waits, s.waits[lane][i])
		default:
			waits = append(waits, s.ticks-it.finalAt)
		}
	}
	slices.Sort(waits)
	reverts, tip := s.waste()
	p99 := waits[len(waits)*99/100]
	s.t.Logf("lane %d: p99 is %d s, and the longest wait %d s; %d batches reverted, and the last tipped %d gwei", lane, p99, slices.Max(waits), reverts, tip/gwei)
	if p99 >= limit {
		s.t.Errorf("that breaks P5; the coordinators say %q and %q", s.coordinators[0].complaints, s.coordinators[1].complaints)
	}
}

// rivalDelivers has a stranger, who holds no key, send that many of the next signed checkpoints at a tip.
func (s *stage) rivalDelivers(checkpoints int, tip int64) {
	from := s.head().books.consumed
	for _, goal := range s.oracle.checkpoints[s.other().Side] {
		if checkpoints == 0 || goal.Within(from) {
			continue
		}
		if d, _ := s.trueDelivery(from, goal); len(d.signatures) >= threshold {
			tx := d.to(s.ledger, tip)
			tx.gas, tip = params.MaxTxGas, tip-1 // The tips keep them in order.
			s.submit(tx)
			from, checkpoints = goal, checkpoints-1
		}
	}
}

// trueDelivery leads to a checkpoint with the signatures that honest signers have published, and has that value.
func (s *stage) trueDelivery(from, goal protocol.Checkpoint) (d delivery, value protocol.Amount) {
	d.Checkpoint, d.signatures = goal, maps.Clone(s.oracle.signatures[statement{folio{s.other().Side, 0}, goal}])
	for lane, items := range s.other().head().books.outbox {
		for _, it := range items[min(from[lane].Count, goal[lane].Count)+1 : goal[lane].Count+1] {
			d.Entries[lane], value = append(d.Entries[lane], it.Entry), value+it.Amount
		}
	}
	return d, value
}
