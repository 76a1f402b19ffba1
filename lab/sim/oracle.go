package sim

import (
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/monitor/judge"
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
	// checkpoints are those that have become final, for each source.
	checkpoints [2][]protocol.Checkpoint
	signatures  map[statement]map[common.Address]protocol.Signature
	// undermined means that the story has broken an assumption: three keys are stolen, or a reorg was too deep.
	undermined bool
	// undisturbed means that one coordinator has the ledgers to itself, and so no excuse for a batch that fails.
	undisturbed bool
	// wronged means that the monitor has had cause to pause, and excused that it could not know better.
	wronged, excused bool
	// unconfirmed is, for each source and lane, the last final entry from which a reorg has taken confirmations.
	unconfirmed [2][protocol.Lanes]uint64
}

type statement struct {
	folio
	protocol.Checkpoint
}

// published judges a ledger's new blocks, which are those after fork.
func (o *oracle) published(l *ledger, fork uint64) {
	for _, b := range l.chain()[fork+1:] {
		o.finalize(l, b.Number)
		for _, r := range b.receipts {
			o.included(l, b, r)
		}
		for _, e := range b.books.endings {
			o.ended(l, b, e)
		}
		if len(b.books.endings) > 0 {
			o.checkCap(l, b)
		}
	}
	for lane, items := range l.head().books.outbox {
		for _, it := range items[len(l.finalBlock(l.head().Number, lane).books.outbox[lane]):] {
			if it.final {
				o.unconfirmed[l.side][lane] = max(o.unconfirmed[l.side][lane], it.Count)
			}
		}
	}
	if o.parted() {
		o.wronged = true
	} else if !o.wronged {
		o.checkBacking()
	}
}

// finalize works out a height's checkpoints from their definition.
func (o *oracle) finalize(l *ledger, height uint64) {
	finalAt := func(height uint64, lane int) []*item { return l.finalBlock(height, lane).books.outbox[lane] }
	var at protocol.Checkpoint
	for lane := range at {
		before := finalAt(height-1, lane)
		at[lane] = before[len(before)-1].Position
	}
	var taken uint64
	cut := func() {
		if taken > 0 && !slices.Contains(o.checkpoints[l.side], at) {
			o.checkpoints[l.side] = append(o.checkpoints[l.side], at)
		}
		taken = 0
	}
	for lane := range at {
		for _, it := range finalAt(height, lane)[at[lane].Count+1:] {
			if !it.final {
				it.final, it.finalAt = true, o.w.ticks
			}
			if at[lane], taken = it.Position, taken+1; taken == l.checkpointSize {
				cut()
			}
		}
	}
	cut()
}

// ended is P1 and P2. A running hash covers all before it, so an entry that is true is also not a repeat.
func (o *oracle) ended(l *ledger, b *block, e ending) {
	if want := e.rightEffect(b.Time); e.effect != want {
		o.w.fail(moneyAstray, "%s block %d: entry %d of lane %d called for %+v, and got %+v", l.side, b.Number, e.Count, e.lane, want, e.effect)
	}
	if it := o.items[e.Hash]; it == nil || !it.final {
		if !o.undermined {
			o.w.fail(moneyAstray, "%s block %d: entry %d of lane %d was consumed, and is not final", l.side, b.Number, e.Count, e.lane)
		}
		o.wronged = true
		o.w.reached("forgery carried out")
	}
	o.w.reached(e.effect.kind)
	if e.effect.kind == refunded && e.Recipient != shunned {
		o.w.reached("deadline expired")
	}
}

// checkCap is P4, which holds whoever has the keys.
func (o *oracle) checkCap(l *ledger, b *block) {
	var day, ever protocol.Amount
	for _, spent := range b.books.spends {
		if ever += spent.value; spent.time+secondsInADay >= b.Time {
			day += spent.value
		}
	}
	// The admin only ever raises a cap, and wishes it before it happens.
	limit := o.w.wishes[l.side].daily
	if day > limit {
		o.w.fail(overCap, "%s block %d: %s was consumed in 24 hours, under a cap of %s", l.side, b.Number, day, limit)
	}
	if ever > limit {
		o.w.reached("cap spent again on a later day")
	}
}

// parted reports that an inbox has consumed what the other ledger's outbox does not hold.
func (o *oracle) parted() bool {
	for _, l := range o.w.ledgers {
		for lane, cursor := range l.head().books.consumed {
			if !l.other().head().books.holds(lane, cursor) {
				if !o.undermined {
					o.w.fail(moneyAstray, "lane %d of %s has parted from its source", lane, l.side)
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
	a, b := o.w.ledgers[ashgrove], o.w.ledgers[brindle]
	backing, supply := read(a, a.Bridge, vault.PackBacking(), vault.UnpackBacking), read(b, b.Token, dollar.PackTotalSupply(), dollar.UnpackTotalSupply)
	if new(big.Int).Add(supply, wide(inFlight)).Cmp(backing) != 0 {
		o.w.fail(underBacked, "the backing is %s, the supply %s, and %d is in flight", backing, supply, inFlight)
	}
}

// signed judges what an honest signer is serving.
func (o *oracle) signed(s *signerHost, at folio, page []protocol.SignedCheckpoint) {
	for _, signed := range page {
		checkpoint := signed.Lanes
		o.checkConsistent(s, at, checkpoint)
		if !s.gullible && !slices.Contains(o.checkpoints[at.source], checkpoint) {
			o.w.fail(signedWrongly, "%s signed %s, which is not a final checkpoint of %s", s.name, checkpoint, at.source)
		}
		if !checkpoint.Within(s.disk.records[at].Signed) {
			o.w.fail(signedWrongly, "%s published %s, and its disk has only %s", s.name, checkpoint, s.disk.records[at].Signed)
		}

		said := statement{at, checkpoint}
		if o.signatures[said] == nil {
			o.signatures[said] = map[common.Address]protocol.Signature{}
		}
		o.signatures[said][s.key.Address()] = signed.Signature
	}
}

// checkConsistent wants one of any two things that a signer has said of a lane to be a prefix of the other.
// It lets off a statement whose number the destination has consumed: no delivery can use that any more,
// and a signer does not read back past it.
func (o *oracle) checkConsistent(s *signerHost, at folio, checkpoint protocol.Checkpoint) {
	if s.said[at] == nil {
		s.said[at] = new([protocol.Lanes]*item)
	}
	for lane, position := range checkpoint {
		earlier, now := s.said[at][lane], o.items[position.Hash]
		if now == nil {
			continue // The lane is empty.
		}
		if earlier != nil && !now.extends(earlier) && !earlier.extends(now) &&
			earlier.Count >= o.w.ledgers[1-at.source].head().books.consumed[lane].Count {
			o.w.fail(contradiction, "%s signed %s after entry %d of another lane %d", s.name, checkpoint, earlier.Count, lane)
		}
		if earlier == nil || now.Count > earlier.Count {
			s.said[at][lane] = now
		}
	}
}

func (it *item) extends(prefix *item) bool {
	for it.Count > prefix.Count {
		it = it.previous
	}
	return it == prefix
}

func (o *oracle) halted(s *signerHost, why error) {
	o.w.reached("signer halted")
	if !s.gullible && !o.undermined {
		o.w.fail(needlessHalt, "%s: %v", s.name, why)
	}
}

// accused judges a finding of the monitor's. Once a shorter branch has taken a final entry's confirmations, its
// delivery looks on that branch exactly like an early one. That is the only excuse for pausing an honest bridge.
func (o *oracle) accused(finding judge.Finding) {
	switch {
	case o.wronged:
	case o.w.monitor.misled():
		o.excused = true
	case finding.Kind == judge.Premature && o.consumedAt(finding) <= o.unconfirmed[finding.Side.Other()][finding.Lane]:
		o.w.reached("pause over a shorter branch")
		o.excused = true
	default:
		o.w.fail(falseAlarm, "%s", finding.Summary)
	}
}

// consumedAt is the last entry of the finding's lane that its inbox had consumed, in the block that it names.
func (o *oracle) consumedAt(finding judge.Finding) uint64 {
	return o.w.ledgers[finding.Side].blocks[finding.Block.Hash].books.consumed[finding.Lane].Count
}

// sent judges a service's transaction on its way into the pool.
func (o *oracle) sent(l *ledger, tx *transaction, size uint64) {
	o.w.digest.Write(tx.hash[:])
	tx.sentAt = l.head().Number
	beyond := tx.gas > l.limits.MaxTxGas || size > l.limits.MaxTxBytes || uint64(tx.feeCap) > l.limits.MaxFeeGwei*gwei
	if beyond && tx.from != monitorKey.Address() {
		o.w.fail(badBatch, "%d gas, %d bytes and a fee of %d are beyond %+v", tx.gas, size, tx.feeCap, l.limits)
	}
}

// included holds an honest coordinator to batches that fail only because the ledger has moved on.
func (o *oracle) included(l *ledger, b *block, r receipt) {
	o.w.digest.Write(r.tx.hash[:])
	if o.w.trace != nil {
		o.w.logf("%s block %d: %x from %x, nonce %d: %v; outbox %s, inbox %s",
			l.side, b.Number, r.tx.hash[:4], r.tx.from[:2], r.tx.nonce, chain.Explain(r.err), b.books.tip(), b.books.consumed)
	}
	switch {
	case r.tx.from == monitorKey.Address():
		if !o.wronged && !o.excused {
			o.w.fail(falseAlarm, "the monitor paused %s without a finding", l.side)
		}
	case r.tx.from == attacker && r.err == nil:
		o.w.reached("attacker's delivery accepted")
	case r.tx.from == attacker:
		o.w.reached("attacker's delivery refused")
	case r.tx.from == coordinatorKeys[1].Address() && r.err == nil:
		o.w.reached("standby delivered")
	case r.tx.signed && r.err != nil:
		name := errorName(r.err)
		o.w.reached("batch reverted: " + name)
		// NotASigner is also what a signature of the last epoch gives.
		excuses := []string{
			"AlreadyDeliveredInThisBlock", "NothingDelivered", "MissingEntries", "LaneLeftShort",
			"BridgePaused", "VaultCannotPay", "NotASigner", "SignersNotAscending",
		}
		if o.undisturbed {
			excuses = nil
			if name == "LaneLeftShort" && passesWithoutRefill(l, b, r.tx) {
				o.w.reached("batch overtaken by a refill")
				excuses = []string{name}
			}
		}
		sender := o.w.coordinators[slices.IndexFunc(coordinatorKeys, func(key keys.Key) bool { return key.Address() == r.tx.from })]
		if !slices.Contains(excuses, name) && !o.undermined && !sender.misled() {
			o.w.fail(badBatch, "%s block %d: %v", l.side, b.Number, chain.Explain(r.err))
		}
	}
}

// passesWithoutRefill replays the blocks since a batch was sent with the clock stopped, so that no cap refills.
// A batch may count on a cap to stop a lane, and cannot know how long it will wait for its block.
func passesWithoutRefill(l *ledger, in *block, batch *transaction) bool {
	sent := l.chain()[min(batch.sentAt, in.Number-1)]
	world := sent.state.Copy()
	for _, b := range l.chain()[sent.Number+1 : in.Number+1] {
		stopped := b.Header
		stopped.Time = sent.Time
		for _, r := range b.receipts {
			if replayed := l.machine.apply(stopped, world, r.tx); r.tx == batch {
				return replayed.err == nil
			}
		}
	}
	return false
}

// errorName is the name of the contract's error, or else the EVM's own words.
func errorName(err error) string {
	text := strings.TrimPrefix(chain.Explain(err).Error(), vm.ErrExecutionReverted.Error()+": ")
	name, _, _ := strings.Cut(text, "(")
	return name
}
