package sim

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// The ways in which a run can fail.
const (
	moneyAstray     = "money astray"     // P1 and P2
	underBacked     = "books unbalanced" // P3
	overCap         = "over the cap"     // P4
	signedWrongly   = "signed wrongly"   // what is not a final checkpoint, or is not on disk
	contradiction   = "contradiction"    // of a signer by itself
	needlessHalt    = "needless halt"    // of a signer
	badBatch        = "bad batch"        // from an honest coordinator
	falseAlarm      = "false alarm"      // from the monitor
	missedAlarm     = "robbed and open"  // the monitor did not pause
	runaway         = "runaway"          // a step that does not end
	stalled         = "stalled"          // after the faults had ended
	late            = "late"             // P5
	brokenInvariant = "panic"            // anywhere
)

const secondsInADay = 24 * 60 * 60

// oracle knows the truth, and ends the run at the first thing that must never happen.
type oracle struct {
	w *world
	// items are the entries of every branch, by running hash.
	items map[common.Hash]*item
	lots  *protocol.Lots
	// checkpoints are the height checkpoints that there have been, for each source.
	checkpoints        [2][]protocol.Checkpoint
	isHeightCheckpoint [2]map[protocol.Checkpoint]bool
	// statements are what honest signers have published, in order.
	statements []statement
	signatures map[statement]map[common.Address]protocol.Signature
	// plans are those of every transaction that a service has sent, by its hash.
	plans map[common.Hash]plan
	// undermined means that the story has broken an assumption: three keys are stolen, or a reorg was too deep.
	undermined bool
	// undisturbed means that one coordinator has the ledgers to itself, so that no batch may fail.
	undisturbed bool
	// wronged means that the monitor has had cause to pause.
	wronged bool
}

type statement struct {
	folio
	protocol.Checkpoint
}

// published judges a ledger's new blocks, which are those after fork.
func (o *oracle) published(l *ledger, fork uint64) {
	for _, b := range l.chain()[fork+1:] {
		o.w.record(l.ChainID, b.Number, b.Time)
		o.finalize(l, b.Number)
		for _, r := range b.receipts {
			if r.tx.route == o.w.route {
				o.included(l, b, r)
			} else if r.tx.route == byCarrier && o.w.route == 0 {
				o.carried(b, r)
			}
		}
		for _, e := range b.books.endings {
			o.ended(l, b, e)
		}
		if len(b.books.endings) > 0 {
			o.checkCap(l, b)
		}
	}
	for lane := range protocol.Lanes {
		if !o.undermined && l.other().head().books.consumed[lane].Count >= uint64(len(l.finalBlock(l.head().Number, lane).books.outbox[lane])) {
			o.w.reached("delivered entry lost its confirmations")
		}
	}
	if l.Side == protocol.Ashgrove && len(o.w.routes) > 1 {
		o.checkForwarder(l)
	}
	if o.parted() {
		o.wronged = true
	} else if !o.wronged {
		o.checkBacking()
	}
}

// finalize works out a height's checkpoint from its definition.
func (o *oracle) finalize(l *ledger, height uint64) {
	var at protocol.Checkpoint
	for lane := range at {
		items := l.finalBlock(height, lane).books.outbox[lane]
		last := items[len(items)-1]
		at[lane] = last.Position
		for it := last; !it.final; it = it.previous {
			it.final, it.finalAt = true, o.w.ticks
		}
	}
	if at.Total() > 0 && !o.isHeightCheckpoint[l.Side][at] {
		o.isHeightCheckpoint[l.Side][at], o.checkpoints[l.Side] = true, append(o.checkpoints[l.Side], at)
	}
}

// isLaneCheckpoint reports whether c has one lane's final position at a multiple of a checkpoint size that the
// destination has had, and nothing else.
func (o *oracle) isLaneCheckpoint(source *ledger, c protocol.Checkpoint) bool {
	lane := slices.IndexFunc(c[:], func(p protocol.Position) bool { return p != protocol.Position{} })
	if lane < 0 || slices.ContainsFunc(c[lane+1:], func(p protocol.Position) bool { return p != protocol.Position{} }) {
		return false
	}
	it := o.items[c[lane].Hash]
	return it != nil && it.final && it.Position == c[lane] && it.extends(source.chain()[0].books.outbox[lane][0]) &&
		slices.ContainsFunc(source.other().sizes, func(size uint64) bool { return it.Count%size == 0 })
}

// ended is P1 and P2. A running hash covers all before it, so an entry that is true is also not a repeat.
func (o *oracle) ended(l *ledger, b *block, e ending) {
	if want := e.rightEffect(b.Time); e.effect != want {
		o.w.fail(moneyAstray, "%s block %d: entry %d of lane %d called for %+v, and got %+v", l.Side, b.Number, e.Count, e.lane, want, e.effect)
	}
	if it := o.items[e.Hash]; it == nil || !it.final {
		if !o.undermined {
			o.w.fail(moneyAstray, "%s block %d: entry %d of lane %d was consumed, and is not final", l.Side, b.Number, e.Count, e.lane)
		}
		o.wronged = true
		o.w.reached("forgery carried out")
	}
	if o.w.reached(e.effect.kind); e.Kind > protocol.Refund {
		o.w.reached(e.Kind.String() + " " + e.effect.kind)
	}
	if e.effect.kind == refunded && e.Recipient != shunned {
		o.w.reached("deadline expired")
	}
}

// checkCap is P4, which holds whoever has the keys. Every entry spends the burst cap, and all but an expired deposit
// spend the daily cap.
func (o *oracle) checkCap(l *ledger, b *block) {
	// The admin only ever raises a cap or its rate, and wishes it before it happens.
	limit := o.w.wishes[l.Side].caps
	var day, ever, burst protocol.Amount
	for _, spent := range slices.Backward(b.books.spends) {
		if ever += spent.daily; spent.time+secondsInADay >= b.Time {
			day += spent.daily
		}
		span := min(b.Time-spent.time, secondsInADay)
		if burst += spent.burst; burst > limit.Burst+limit.Burst*protocol.Amount(span)/protocol.Amount(limit.Refill/time.Second) {
			o.w.fail(overCap, "%s block %d: %s was consumed in %d s, under the caps %+v", l.Side, b.Number, burst, span, limit)
		}
	}
	if day > limit.Daily {
		o.w.fail(overCap, "%s block %d: %s was consumed in 24 hours, under a cap of %s", l.Side, b.Number, day, limit.Daily)
	}
	if ever > limit.Daily {
		o.w.reached("cap spent again on a later day")
	}
}

// parted reports that an inbox has consumed what the other ledger's outbox does not hold.
func (o *oracle) parted() bool {
	for _, l := range o.w.ledgers {
		for lane, cursor := range l.head().books.consumed {
			if !l.other().head().books.holds(lane, cursor) {
				if !o.undermined {
					o.w.fail(moneyAstray, "lane %d of %s has parted from its source", lane, l.Side)
				}
				return true
			}
		}
	}
	return false
}

// checkBacking is P3, by the tokens' own state, at every pair of heads that there has ever been.
func (o *oracle) checkBacking() {
	var inFlight protocol.Amount
	for _, l := range o.w.ledgers {
		for lane, items := range l.head().books.outbox {
			for _, it := range items[l.other().head().books.consumed[lane].Count+1:] {
				inFlight += it.Amount
			}
		}
	}
	a, b := o.w.ledgers[protocol.Ashgrove], o.w.ledgers[protocol.Brindle]
	held := read(a, a.Token, dollar.PackBalanceOf(a.Custodian), dollar.UnpackBalanceOf)
	backing := new(big.Int).Sub(held, read(a, a.Custodian, escrow.PackTotalOwed(), escrow.UnpackTotalOwed))
	supply := read(b, b.Token, dollar.PackTotalSupply(), dollar.UnpackTotalSupply)
	if new(big.Int).Add(supply, wide(inFlight)).Cmp(backing) != 0 {
		o.w.fail(underBacked, "the backing is %s, the supply %s, and %d is in flight", backing, supply, inFlight)
	}
}

// signed judges what an honest signer is serving.
func (o *oracle) signed(s *signerHost, said statement, signature protocol.Signature) {
	at, checkpoint := said.folio, said.Checkpoint
	o.w.record(signature[:])
	o.checkConsistent(s, at, checkpoint)
	switch source := o.w.ledgers[at.source]; {
	case o.isHeightCheckpoint[at.source][checkpoint]:
	case o.isLaneCheckpoint(source, checkpoint):
		o.w.reached("lane checkpoint signed")
		if checkpoint.Total()%source.other().checkpointSize != 0 {
			o.w.reached("lane checkpoint of a new size")
		}
	case !s.gullible:
		o.w.fail(signedWrongly, "%s signed %s, which is not a final checkpoint of %s", s.name, checkpoint, at.source)
	}
	if !checkpoint.Within(s.disk.records[at].Signed) {
		o.w.fail(signedWrongly, "%s published %s, and its disk has only %s", s.name, checkpoint, s.disk.records[at].Signed)
	}

	if o.signatures[said] == nil {
		o.signatures[said], o.statements = map[common.Address]protocol.Signature{}, append(o.statements, said)
	}
	o.signatures[said][s.key.Address()] = signature
}

// checkConsistent wants one of any two things that a signer has said of a lane to be a prefix of the other.
func (o *oracle) checkConsistent(s *signerHost, at folio, checkpoint protocol.Checkpoint) {
	if s.said[at] == nil {
		s.said[at] = new([protocol.Lanes]*item)
	}
	for lane, position := range checkpoint {
		earlier, now := s.said[at][lane], o.items[position.Hash]
		if now == nil {
			continue // The lane is empty.
		}
		if earlier != nil && !now.extends(earlier) && !earlier.extends(now) {
			o.w.fail(contradiction, "%s signed %s after entry %d of another lane %d", s.name, checkpoint, earlier.Count, lane)
		}
		if earlier == nil || now.Count > earlier.Count {
			s.said[at][lane] = now
		}
	}
}

func (o *oracle) halted(s *signerHost, why error) {
	o.w.reached("signer halted")
	if !s.gullible && !o.undermined {
		o.w.fail(needlessHalt, "%s: %v", s.name, why)
	}
}

// accused judges a finding of the monitor's. Nothing excuses one against an honest bridge.
func (o *oracle) accused(finding judge.Finding) {
	if o.wronged = o.wronged || o.isLostToADeepReorg(finding); !o.wronged {
		o.w.fail(falseAlarm, "%s", finding.Summary)
	}
}

// isLostToADeepReorg reports whether a finding is about an entry that was final, and that too deep a reorg has taken from its
// source. That is cause for a pause even if the two heads agree: the delivery may have been orphaned too, or the entry may
// have been sent again and have yet to become final.
func (o *oracle) isLostToADeepReorg(finding judge.Finding) bool {
	inbox := o.w.ledgers[finding.Side]
	b, source := inbox.blocks[finding.Block.Hash], inbox.other()
	if !o.undermined || b == nil {
		return false
	}
	consumed := b.books.consumed[finding.Lane]
	if finding.Kind == judge.Premature {
		return !source.finalBlock(source.head().Number, finding.Lane).books.holds(finding.Lane, consumed)
	}
	return finding.Kind == judge.DeepReorg && !source.head().books.holds(finding.Lane, consumed)
}

// sent judges a service's transaction on its way into the pool.
func (o *oracle) sent(n *node, tx *transaction, size uint64, beside group) {
	l := n.ledger
	o.w.record(tx.hash[:])
	beyond := (tx.gas > l.limits.MaxTxGas && !l.repriced) || size > l.limits.MaxTxBytes || uint64(tx.feeCap) > l.limits.MaxFeeGwei*gwei
	if beyond && tx.from != o.w.monitorKey.Address() {
		o.w.fail(badBatch, "%d gas, %d bytes and a fee of %d are beyond %+v", tx.gas, size, tx.feeCap, l.limits)
	}
	if tx.from == o.w.monitorKey.Address() || tx.route == byCarrier {
		return
	}
	if n.host.misled() {
		o.plans[tx.hash] = plan{isMisled: true}
		return
	}
	p := plan{view: n.plannedOn, isDistant: n.host.wasDistant, process: o.coordinatorOf(tx).starts}
	p.unsimulated, p.reassuredAt = n.unsimulatedAt == p.view, n.reassuredAt
	// Repeating a transaction that is still in the mempool risks no more gas than its first sending did.
	if i := l.rivalOf(tx); i >= 0 && l.pool[i].hash == tx.hash && o.plans[tx.hash].unsimulated {
		p.unsimulated = true
	}
	for nonce := p.view.state.GetNonce(tx.from); nonce < tx.nonce; nonce++ {
		// A sender cannot know yet that a request of the same group is lost. Once it does, it must close the gap before
		// it sends anything behind it, except to cancel what is already there.
		if ahead := cmp.Or(n.offered[nonce], beside[nonce]); ahead == unknownToSender {
			continue // It is judged like a rival's.
		} else if ahead != nil {
			p.ahead = append(p.ahead, ahead)
		} else if isCancellation := n.offered[tx.nonce] != nil && tx.to == tx.from && len(tx.data) == 0; !isCancellation {
			o.w.fail(badBatch, "nonce %d was sent to %s, and nonce %d never was", tx.nonce, l.Side, nonce)
		}
	}
	p.isByClock = p.view.Number < o.coordinatorOf(tx).byClockUntil && l.isOverdue(p) && len(slices.Compact(slices.Clone(n.intervals))) == 1
	for _, checkpoint := range o.checkpoints[l.other().Side] {
		p.final = max(p.final, checkpoint.Total())
	}
	o.plans[tx.hash] = p
}

func (o *oracle) coordinatorOf(tx *transaction) *coordinatorHost {
	return o.w.coordinators[slices.IndexFunc(o.w.coordinatorKeys, func(key keys.Key) bool { return key.Address() == tx.from })]
}

// included holds an honest coordinator to batches that fail only because the ledger has moved on.
func (o *oracle) included(l *ledger, b *block, r receipt) {
	if o.w.record(r.tx.hash[:], r.tx.data, r.Err == nil); r.delivered(l) {
		l.mistimed = nil
		o.noteLateBatch(l, b, r.tx)
	}
	if _, isPlanned := o.plans[r.tx.hash]; isPlanned {
		delete(o.coordinatorOf(r.tx).nodes[l.Side].remembered, r.tx.nonce)
	}
	if o.w.trace != nil {
		o.w.logf("%s block %d: %x from %x, nonce %d: %v; outbox %s, inbox %s",
			l.Side, b.Number, r.tx.hash[:4], r.tx.from[:2], r.tx.nonce, bridge.Explain(r.Err), b.books.tip(), b.books.consumed)
	}
	switch {
	case r.tx.from == o.w.monitorKey.Address() && r.tx.to == r.tx.from: // It asked for a block.
	case r.tx.from == o.w.monitorKey.Address():
		if !o.wronged {
			o.w.fail(falseAlarm, "the monitor paused %s without a finding", l.Side)
		}
	case r.tx.from == attacker && r.Err == nil:
		o.w.reached("attacker's delivery accepted")
	case r.tx.from == attacker:
		o.w.reached("attacker's delivery refused")
		o.w.reached("attacker's delivery refused: " + errorName(r.Err))
	case r.tx.isClaim() && r.Err == nil:
		o.w.reached("room claimed")
	case r.tx.isReservation() && r.Err == nil:
		o.w.reached("turn reserved")
	case r.tx.from == o.w.coordinatorKeys[1].Address() && r.Err == nil:
		o.w.reached("standby delivered")
	case r.tx.signed && r.Err != nil:
		o.w.reached("batch reverted: " + errorName(r.Err))
		if !l.isUnderfunded(r.Err) && !o.plans[r.tx.hash].isMisled {
			o.checkRevert(l, b, r)
		}
	}
}
