package index

import (
	"cmp"
	"time"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Backlog describes the final transfers that one lane has not delivered.
type Backlog struct {
	// Since is when the oldest of them became final. It is zero if there are none.
	Since time.Time
	// MayBeEarlier means that Since is when the replica saw that, since the block's own stamp may be backdated.
	MayBeEarlier bool
	// Block is the one that it was sent in, or zero.
	Block uint64
	// First is the amount of the oldest, and Value is the amount of them all.
	First, Value protocol.Amount
	// HasExpired means that the oldest is a deposit whose deadline has passed.
	HasExpired bool
	// Diverged means that the inbox has taken entries that the source does not have, so the lane needs a repair.
	// MayLag takes its place while the source's next blocks may still bring them.
	Diverged, MayLag bool
}

// Backlog reads only the entries next to the inbox's cursor, so its cost does not depend on how many are waiting.
func (s *Snapshot) Backlog(source protocol.Side, lane int) (backlog Backlog, err error) {
	tip, history := s.Tips[source], s.histories[source]
	inbox, rule := s.Tips[source.Other()].Totals.Inbox[lane], tip.State.Finality()
	var oldest *Sent
	if backlog.Diverged, oldest, err = s.divergence(source, lane); err != nil {
		return backlog, err
	}
	if backlog.Diverged {
		if lags, err := s.mayLag(source, lane); lags || err != nil {
			return Backlog{MayLag: true}, err
		}
	}
	if oldest == nil {
		number, err := s.nextDue(source.Other(), lane, inbox.Count)
		if err != nil {
			return backlog, err
		}
		if oldest, err = s.sent(source, lane, number); oldest == nil {
			return backlog, err
		}
	}
	if rule.FinalAt(lane, oldest.Pos.Block()) > tip.Number {
		return backlog, nil
	}
	backlog.Since, backlog.First = history.FinalAt(rule, lane, oldest.Pos.Block(), Clock(oldest.Time)), oldest.Amount
	if final := history.madeFinal(rule, lane, oldest.Pos.Block()); final != nil && final.wasSeenLate() && Clock(final.SeenAt).After(backlog.Since) {
		backlog.Since, backlog.MayBeEarlier = Clock(final.SeenAt), true
	}
	backlog.Block, backlog.HasExpired = oldest.Pos.Block(), oldest.Kind.IsDeposit() && oldest.Deadline() < s.Tips[source.Other()].Time
	sent := cmp.Or(history.At(rule.FinalBlock(lane, tip.Number)), tip).Totals.Outbox[lane].Value
	backlog.Value = sent - min(sent, inbox.Value)
	return backlog, nil
}

// RoomFor returns a lane's room under the caps, and what else keeps the inbox from taking an amount.
// An expired deposit mints nothing, and spends only the burst cap.
func (m *Summary) RoomFor(inbox protocol.Side, lane int, amount protocol.Amount, hasExpired bool) (protocol.Amount, transfer.Reason) {
	if hasExpired {
		return protocol.Amount(m.State.Allowance.BurstRoom[lane]), ""
	}
	return m.State.Room(lane), m.Lacks(inbox, amount)
}

// divergence reports whether an inbox has left its source's history. If the inbox used the number of the last entry
// that both have for a different entry, it also returns the displaced one, which is waiting although the cursor is past it.
func (s *Snapshot) divergence(source protocol.Side, lane int) (diverged bool, displaced *Sent, err error) {
	if diverged, err = s.hasDiverged(source, lane); !diverged {
		return false, nil, err
	}
	number := min(s.Tips[source.Other()].Totals.Inbox[lane].Count, s.Tips[source].Totals.Outbox[lane].Count)
	sent, err := s.sent(source, lane, number)
	if sent == nil {
		return true, nil, err
	}
	consumed, err := s.consumed(source.Other(), lane, number)
	if consumed == nil || consumed.Bare() == sent.Bare() {
		return true, nil, err
	}
	return true, sent, nil
}

// nextDue returns the first number after a cursor that no repair has voided.
func (s *Snapshot) nextDue(inbox protocol.Side, lane int, cursor uint64) (uint64, error) {
	for number := cursor + 1; ; number++ {
		if void, err := s.isVoid(inbox, lane, number); !void {
			return number, err
		}
	}
}

// voidWord identifies one 256-bit word of an inbox's bitmap of void entries.
type voidWord struct {
	inbox protocol.Side
	lane  int
	word  uint64
}

// isVoid reports whether a repair has marked a number to be passed over.
func (s *Snapshot) isVoid(inbox protocol.Side, lane int, number uint64) (bool, error) {
	if s.Tips[inbox].Totals.Epoch == 0 {
		return false, nil
	}
	word, bit := s.markOf(number)
	key := voidWord{inbox, lane, word}
	bits, known := s.voids[key]
	if !known {
		if _, err := s.scan(selectVoids, []any{inbox, lane, int64(key.word), endOf(inbox)}, new(Pos), &bits); err != nil {
			return false, err
		}
		s.voids[key] = bits
	}
	return bits.Big().Bit(bit) == 1, nil
}

// markOf returns where the bitmap of void entries has a number. Version 1 left the first bit unused.
func (t *session) markOf(number uint64) (word uint64, bit int) {
	if !t.isVersion1 {
		number--
	}
	return number / protocol.ChunkSize, int(number % protocol.ChunkSize)
}

// ValueBefore returns the value of all of a lane's entries before one, if the index has that entry. Like the inbox's cursor,
// it counts the void entries wherever they are.
func (s *Snapshot) ValueBefore(source protocol.Side, lane int, number uint64) (_ protocol.Amount, isKnown bool, _ error) {
	sent, err := s.sent(source, lane, number)
	if sent == nil {
		return 0, false, err
	}
	value, err := s.valueBefore(sent)
	return value, true, err
}

func (s *Snapshot) valueBefore(sent *Sent) (protocol.Amount, error) {
	source := sent.Pos.Side()
	value, inbox := sent.Ahead, s.Tips[source.Other()].State
	if inbox.Epoch == 0 {
		return value, nil
	}
	voids, err := s.waitingVoids(source, sent.Lane, inbox.Cursors[sent.Lane].Count)
	for _, void := range voids {
		if void.Number >= sent.Number {
			value += void.Amount
		}
	}
	return value, err
}
