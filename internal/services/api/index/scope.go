package index

import (
	"slices"
	"time"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// No stage is stored. A list by stage describes the transfers in the few places where that stage can be.

// LateAfter is the time within which 99% of final transfers should be delivered.
const LateAfter = 30 * time.Second

// Stages are those that a list can select.
var Stages = []transfer.Stage{
	transfer.Reorged, transfer.Confirming, transfer.Signing, transfer.Ready, transfer.Held, transfer.Forwarding, transfer.Refunding,
	transfer.Minted, transfer.Released, transfer.Repaid, transfer.Arrived, transfer.Refunded, transfer.Owed, transfer.Voided, Unknown,
}

var (
	lateStages     = []transfer.Stage{transfer.Signing, transfer.Ready, transfer.Held, transfer.Forwarding, transfer.Refunding}
	prunedStages   = []transfer.Stage{transfer.Minted, transfer.Released, transfer.Repaid, transfer.Arrived, transfer.Refunded, transfer.Voided}
	version1Stages = append([]transfer.Stage{transfer.Reorged, transfer.Owed, Unknown}, prunedStages...)
)

// allows reports whether the query can select any of some stages.
func (q Query) allows(stages ...transfer.Stage) bool {
	return slices.ContainsFunc(stages, func(stage transfer.Stage) bool {
		return (len(q.Stages) == 0 || slices.Contains(q.Stages, stage)) && (!q.IsLate || slices.Contains(lateStages, stage))
	})
}

func (q Query) allowsVersion1() bool { return !q.SkipsVersion1 && q.allows(version1Stages...) }

// MayHide reports whether a query may select transfers that have been pruned.
func (h Horizon) MayHide(q Query) bool {
	return periodOf(q.Period).from < h.Time && q.allows(prunedStages...)
}

// isLate reports whether an entry that waits for its delivery has been final for too long.
func (s *Snapshot) isLate(sent *Sent) bool {
	source := sent.Pos.Side()
	return s.isConfirmed(sent) && s.isLateSince(s.histories[source].FinalAt(s.Tips[source].State.Finality(), sent.Lane, sent.Pos.Block(), Clock(sent.Time)))
}

// isLateSince reports whether a wait has lasted too long, by the newer of the two ledgers' blocks.
func (s *Snapshot) isLateSince(began time.Time) bool {
	return Clock(max(s.Tips[protocol.Ashgrove].Time, s.Tips[protocol.Brindle].Time)).Sub(began) > LateAfter
}

// scope is the entries from a time on that lie before each side's key.
type scope struct {
	since  uint64
	before [2]Pos
}

func (s scope) covers(at mark) bool { return at.time >= s.since && at.pos < s.before[at.pos.Side()] }

// widen adds a side's entries from a time on, up to a key.
func (s *scope) widen(since uint64, before Pos) {
	s.since, s.before[before.Side()] = min(s.since, since), max(s.before[before.Side()], before)
}

// search is one listing, within a scope of one bridge's tables.
type search struct {
	listing
	scope
	in *Snapshot
}

// plan returns searches that between them find all that a query selects.
func (s *Snapshot) plan(q Query) (searches []search, err error) {
	all := scope{before: [2]Pos{endOf(protocol.Ashgrove), endOf(protocol.Brindle)}}
	add := func(list listing, within scope, in *Snapshot) {
		if within.since = max(within.since, periodOf(q.Period).from); q.Direction != "" {
			within.before[q.Direction.Destination()] = 0
		}
		if within.before != [2]Pos{} {
			searches = append(searches, search{list, within, in})
		}
	}
	likely, isByStage := all, len(q.Stages) > 0 || q.IsLate
	if isByStage {
		if likely, err = s.scopeOf(q); err != nil {
			return nil, err
		}
	}
	hasHeldRefunds := false // Their deliveries may have been tallied.
	if isByStage && q.allows(transfer.Refunding) {
		hasHeldRefunds, err = s.mayHold(protocol.Brindle)
	}
	for _, list := range q.Filter {
		if s.Version1 != nil && list.version1 != [2]statement{} && q.allowsVersion1() {
			add(list, all, s.Version1)
		}
		if !isByStage || list.account == nil { // A reference has few transfers anyway.
			add(list, all, s)
			continue
		}
		add(list, likely, s)
		for by, stages := range rareStages {
			if list.key = rareKey(by, *list.account); q.allows(stages...) && (!q.IsLate || by == byOnward) || (by == bySkipped && hasHeldRefunds) {
				add(list, all, s)
			}
		}
	}
	return searches, err
}

// scopeOf returns where a query's stages can be, apart from the transfers that have postings for a rare stage.
func (s *Snapshot) scopeOf(q Query) (scope, error) {
	within := scope{since: maxTime}
	tallied, err := s.lastSheet()
	if err != nil {
		return within, err
	}
	for _, side := range protocol.Sides {
		tip := s.Tips[side]
		confirmed := PosOf(side, tip.finalBlock(0)+1)
		if q.allows([...][]transfer.Stage{{transfer.Minted, transfer.Repaid}, {transfer.Released}}[side]...) {
			within.widen(0, confirmed)
		}
		if q.allows(transfer.Owed, transfer.Voided) || (side == protocol.Ashgrove && q.allows(transfer.Refunded)) {
			within.widen(tallied.last.time, confirmed)
		}
		open := mark{time: maxTime}
		isOpen, err := s.scan(selectRunMarks, []any{PosOf(side, s.Tips.Now()[side].FirstOpen()), endOf(side), 1}, &open.time, &open.pos)
		if err != nil {
			return within, err
		}
		if isOpen && q.allows(transfer.Confirming) {
			within.widen(open.time, endOf(side))
		}
		isHeld, err := s.mayHold(side)
		if err != nil {
			return within, err
		}
		if isHeld && q.allows(transfer.Held) {
			within.widen(min(tallied.last.time, open.time), endOf(side))
		}
		oldest, err := s.oldestWaiting(side, q.IsLate)
		if err != nil {
			return within, err
		}
		if oldest != nil && q.allows(transfer.Signing, transfer.Ready) {
			within.widen(oldest.Time, confirmed)
		}
		if side == protocol.Brindle && (oldest != nil || isHeld) && q.allows(transfer.Refunding) {
			within.widen(tallied.last.time, endOf(protocol.Ashgrove))
		}
	}
	return within, nil
}

// oldestWaiting returns the oldest entry that is next in its lane, or the oldest of those that are late, or nil.
func (s *Snapshot) oldestWaiting(source protocol.Side, mustBeLate bool) (oldest *Sent, _ error) {
	for lane, cursor := range s.Tips[source.Other()].Totals.Inbox {
		next, err := s.sent(source, lane, cursor.Count+1)
		if err != nil {
			return nil, err
		}
		if next != nil && (!mustBeLate || s.isLate(next)) && (oldest == nil || next.Time < oldest.Time) {
			oldest = next
		}
	}
	return oldest, nil
}

// mayHold reports whether any lane of a source can have transfers that are held.
func (s *Snapshot) mayHold(source protocol.Side) (bool, error) {
	for lane, cursor := range s.Tips[source.Other()].Totals.Inbox {
		if fits, err := s.isConfirmedPrefix(source, lane, cursor.Position); !fits || err != nil {
			return true, err
		}
	}
	return false, nil
}
