package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// transfer is a deposit, a burn or a refund, followed through every reorg.
type transfer struct {
	entry    *entry    // as it was last queued
	queuedIn *block    // nil while it is orphaned
	included *block    // the first block that held it
	orphaned *block    // the last block that replaced it
	final    *block    // the first block that gave it its depth
	first    *credit   // its first delivery, on any branch
	credits  []*credit // its deliveries on the other ledger's present branch; more than one is a violation

	submitted time.Time // zero if the load did not send it
	// undoneAt is when a reorg last took its delivery away, and redoneIn the longest that the next delivery has taken from such a reorg.
	undoneAt time.Time
	redoneIn Seconds

	refund   *transfer // of a skipped deposit
	refundOf *transfer // of a refund; nil if the deposit was forged
}

// genuine is false for the refund of a deposit that is not on Ashgrove.
func (t *transfer) genuine() bool {
	return t.entry.kind != refund || (t.refundOf != nil && t.refundOf.queuedIn != nil)
}

// ending is the surviving delivery that ended the transfer: for a skipped deposit, that of its refund.
func (t *transfer) ending() *credit {
	if t == nil || len(t.credits) == 0 {
		return nil
	}
	if t.credits[0].outcome == skipped {
		return t.refund.ending()
	}
	return t.credits[0]
}

// tx is what the user knows the transfer by.
func (t *transfer) tx() *common.Hash {
	if t.refundOf != nil {
		return t.refundOf.entry.tx
	}
	return t.entry.tx
}

// credit is a delivery, and the transfer that it carried out.
type credit struct {
	*delivery
	in       *block
	transfer *transfer // nil if nothing matches it
	orphaned bool
}

// origin tells apart the transfers of one transaction.
type origin struct {
	tx  common.Hash
	nth int
}

// holder is a transfer and the entry by which it holds, or once held, a place.
type holder struct {
	*transfer
	as *entry
}

// side is one ledger's present branch, as the replay moves through time.
type side struct {
	*blockTree
	tip       *block
	outbox    [lanes][]*transfer
	finalUpTo [lanes]uint64
	transfers map[origin]*transfer
	formerly  map[place][]holder // who held a place on orphaned branches
	credits   []*credit          // in the order in which the inbox consumed them
	unmatched map[terms][]*credit
	balances  map[common.Address]int64 // less the opening
	lines     map[common.Address]line
	highest   uint64                    // of all its blocks so far
	surviving []*block                  // by number; filled once the replay is over
	stepped   map[*block][]*fastPayment // those that each block of the present branch filled or minted
	departed  map[heldAt][]*common.Hash
	reorgs    int
	orphans   int
	pausedAt  time.Time // when it was first paused
}

// replay follows both ledgers at once.
type replay struct {
	sides     [2]*side
	till      till
	fast      map[lotPlace]*fastPayment
	fastClock fastClock
	inFlight  int64 // queued on one present branch, and not delivered on the other
	shortfall int64 // of the backing, at the present tips

	violations, tolerated Violations
	stolenFrom            time.Time // when a quorum was stolen; zero if never
	mayBreak              bool      // the route has its own table of expectations
	brokenFrom            time.Time // zero unless it may break, and has
	firstForgery          time.Time
}

func newReplay(ledgers [2]*blockTree, tabs till, stolenFrom time.Time) *replay {
	r := &replay{till: tabs, stolenFrom: stolenFrom, violations: Violations{}, tolerated: Violations{}}
	r.fast, r.fastClock.byMinute = map[lotPlace]*fastPayment{}, map[time.Duration][]Seconds{}
	for chain, l := range ledgers {
		s := &side{
			blockTree: l,
			tip:       l.genesis,
			transfers: map[origin]*transfer{},
			formerly:  map[place][]holder{},
			unmatched: map[terms][]*credit{},
			balances:  map[common.Address]int64{},
			stepped:   map[*block][]*fastPayment{},
			departed:  map[heldAt][]*common.Hash{},
			lines:     map[common.Address]line{},
		}
		r.sides[chain] = s
	}
	return r
}

// run plays every block in the order of publication.
func (r *replay) run() {
	next := [2][]*block{r.sides[0].blocks, r.sides[1].blocks}
	for len(next[0])+len(next[1]) > 0 {
		chain := 0
		if len(next[0]) == 0 || (len(next[1]) > 0 && next[1][0].published.Before(next[0][0].published)) {
			chain = 1
		}
		b := next[chain][0]
		next[chain] = next[chain][1:]
		r.noteBreakage(r.sides[chain], b)
		r.switchTo(r.sides[chain], b)
		r.checkBacking(r.sides[chain], b)
	}
	for _, s := range r.sides {
		r.checkSurvivors(s)
	}
}

func (r *replay) report(kind Kind, at time.Time, message string, txs ...*common.Hash) {
	f := finding{kind, message, txs, at}
	if r.isTolerated(f) {
		r.tolerated.add(f)
	} else {
		r.violations.add(f)
	}
}

func (r *replay) other(s *side) *side { return r.sides[s.chain.Other()] }

// switchTo makes head the tip, undoing whatever it orphans.
func (r *replay) switchTo(s *side, head *block) {
	if head.parent != s.tip {
		s.reorgs++
	}
	var branch []*block
	for b := head; b != s.tip; {
		if b.number > s.tip.number {
			branch, b = append(branch, b), b.parent
		} else {
			r.undo(s, head)
		}
	}
	for _, b := range slices.Backward(branch) {
		r.apply(s, b)
	}
}

func (r *replay) apply(s *side, b *block) {
	s.tip = b
	for _, f := range b.findings {
		r.report(f.kind, f.at, f.message, f.txs...)
	}
	if b.paused && s.pausedAt.IsZero() {
		s.pausedAt = b.published
	}
	r.moveTokens(s, b, 1)
	r.applyDebts(s, b)
	r.applyPayments(s, b)
	r.applyDepartures(s, b)
	for _, g := range b.gaps {
		r.passOver(s, b, g)
	}
	// Where one block has both, the fill came first or its filler gave a false number, and either way two credits show.
	for _, f := range b.fillings {
		r.applyFills(s, b, f)
	}
	skips := map[place]*transfer{}
	for i := range b.delivered {
		if c := r.deliver(s, b, &b.delivered[i]); c != nil && c.outcome == skipped {
			skips[c.place] = c.transfer
		}
	}
	r.queue(s, b, skips)
	for lane := range lanes {
		count := s.finalCount(b, lane)
		for _, t := range s.outbox[lane][min(s.finalUpTo[lane], count):count] {
			if t.final == nil {
				t.final = b
			}
		}
		s.finalUpTo[lane] = count
	}
}

func (r *replay) queue(s *side, b *block, skips map[place]*transfer) {
	nth := 0
	for i := range b.queued {
		e := &b.queued[i]
		if nth++; i == 0 || e.tx != b.queued[i-1].tx {
			nth = 0
		}
		t := &transfer{included: b}
		if e.kind != refund {
			if known := s.transfers[origin{*e.tx, nth}]; known != nil {
				t = known
			}
			s.transfers[origin{*e.tx, nth}] = t
		} else if skipped := skips[place{e.lane, e.detail}]; skipped != nil {
			// After a reorg another transaction may make the skip, so a refund is known by its deposit.
			if skipped.refund != nil && skipped.refund.queuedIn == nil {
				t = skipped.refund
			}
			t.refundOf, skipped.refund = skipped, t
		}
		r.update(t, func() { t.entry, t.queuedIn = e, b })
		s.outbox[e.lane] = append(s.outbox[e.lane], t)
		if e.lot != nil {
			r.offerFast(t)
		}
	}
}

// undo takes the tip off, because replacement has been published.
func (r *replay) undo(s *side, replacement *block) {
	b := s.tip
	s.tip = b.parent
	s.orphans++
	r.moveTokens(s, b, -1)
	s.undoDebts(b)
	s.undoFills(b)
	s.undoDepartures(b)
	r.till.undo(b)
	for lane, kept := range b.parent.queuedCount {
		for _, t := range s.outbox[lane][kept:] {
			s.formerly[t.entry.place] = append(s.formerly[t.entry.place], holder{t, t.entry})
			r.update(t, func() { t.queuedIn, t.orphaned = nil, replacement })
		}
		s.outbox[lane] = s.outbox[lane][:kept]
		s.finalUpTo[lane] = min(s.finalUpTo[lane], kept)
	}
	for len(s.credits) > 0 && s.credits[len(s.credits)-1].in == b {
		c := s.credits[len(s.credits)-1]
		s.credits, c.orphaned = s.credits[:len(s.credits)-1], true
		if t := c.transfer; t != nil {
			t.undoneAt = replacement.published
			r.update(t, func() { t.credits = slices.DeleteFunc(t.credits, func(other *credit) bool { return other == c }) })
		}
	}
}

// update changes a transfer and keeps the sum in flight true.
func (r *replay) update(t *transfer, change func()) {
	flying := func() int64 {
		if t.queuedIn == nil || len(t.credits) > 0 {
			return 0
		}
		return t.entry.amount
	}
	r.inFlight -= flying()
	change()
	r.inFlight += flying()
}

// moveTokens replays a block's balances, forwards (1) or backwards (-1).
func (r *replay) moveTokens(s *side, b *block, direction int64) {
	for _, m := range b.moves {
		s.balances[m.from] -= direction * m.amount
		s.balances[m.to] += direction * m.amount
		if direction > 0 && m.from != (common.Address{}) && int64(s.opening[m.from])+s.balances[m.from] < 0 {
			r.report(UnexplainedTokens, b.published, fmt.Sprintf("%s block %d: %s spent tokens that it was never given", s.name, b.number, m.from))
		}
	}
}

// checkBacking is P3 at the two present tips. In an honest history they always
// form a cut. Every other cut has the same surplus but for gifts, because inspect
// has matched each token that left the reserve to an entry.
func (r *replay) checkBacking(s *side, b *block) {
	before := r.shortfall
	r.shortfall = max(0, r.supply()+r.inFlight-r.backing())
	// A shortfall lasts, and the blocks that merely inherit it are not to blame.
	if r.shortfall <= before {
		return
	}
	var txs []*common.Hash
	for _, d := range b.delivered {
		txs = append(txs, d.tx)
	}
	r.report(SupplyAboveBacking, b.published, fmt.Sprintf("after %s block %d, a supply of %s and %s in flight exceed the backing of %s",
		s.name, b.number, dollars(r.supply()), dollars(r.inFlight), dollars(r.backing())), slices.Compact(txs)...)
}

func (r *replay) supply() int64 { return r.sides[protocol.Brindle].tip.holding }

func (r *replay) backing() int64 {
	tip := r.sides[protocol.Ashgrove].tip
	return tip.holding - tip.owed
}
