package index

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Backlog describes the final transfers that one lane has not delivered.
type Backlog struct {
	// Since is when the oldest of them became final. It is zero if there are none.
	Since time.Time
	// Block is the one that it was sent in, or zero.
	Block uint64
	// First is the amount of the oldest, and Value is the amount of them all.
	First, Value protocol.Amount
	// Diverged means that the inbox has taken entries that the source does not have, so the lane needs a repair.
	Diverged bool
}

// Backlog reads only the entries next to the inbox's cursor, so its cost does not depend on how many are waiting.
func (s *Snapshot) Backlog(source protocol.Side, lane int) (backlog Backlog, err error) {
	tip, history := s.Tips[source], s.histories[source]
	inbox, rule := s.Tips[source.Other()].Totals.Inbox[lane], tip.State.Finality()
	var oldest *Sent
	if backlog.Diverged, oldest, err = s.divergence(source, lane); err != nil {
		return backlog, err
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
	backlog.Block = oldest.Pos.Block()
	sent := cmp.Or(history.At(rule.FinalBlock(lane, tip.Number)), tip).Totals.Outbox[lane].Value
	backlog.Value = sent - min(sent, inbox.Value)
	return backlog, nil
}

// divergence reports whether an inbox has left its source's history. If the inbox used the number of the last entry
// that both have for a different entry, it also returns the displaced one, which is waiting although the cursor is past it.
func (s *Snapshot) divergence(source protocol.Side, lane int) (diverged bool, displaced *Sent, err error) {
	outbox, inbox := s.Tips[source].Totals.Outbox[lane], s.Tips[source.Other()].Totals.Inbox[lane]
	switch {
	case inbox.Count == outbox.Count:
		diverged = inbox.Hash != outbox.Hash
	case inbox.Count < outbox.Count:
		next, err := s.sent(source, lane, inbox.Count+1)
		if next == nil {
			return false, nil, err
		}
		diverged = next.Previous != fingerprint(inbox.Hash)
	default:
		// Until the source is indexed past the time of the delivery, its entries may just be missing from the index.
		last, err := s.consumed(source.Other(), lane, inbox.Count)
		if last == nil {
			return false, nil, err
		}
		diverged = s.IsPast(source, last.Time)
	}
	if !diverged {
		return false, nil, nil
	}
	number := min(inbox.Count, outbox.Count)
	sent, err := s.sent(source, lane, number)
	if sent == nil {
		return true, nil, err
	}
	consumed, err := s.consumed(source.Other(), lane, number)
	if consumed == nil || consumed.Entry == sent.Entry {
		return true, nil, err
	}
	return true, sent, nil
}

// isOutrun reports whether an inbox has taken entries that the source, as indexed, does not have but may yet turn out to.
// That ends once the source is current, more than some seconds past the last delivery, and on the signers' branch.
func (s *Snapshot) isOutrun(source protocol.Side, lane int, seconds uint64) (bool, error) {
	last, known := s.unmatched[source][lane]
	if !known {
		count := s.Tips[source.Other()].Totals.Inbox[lane].Count
		diverged, _, err := s.divergence(source, lane)
		if err == nil && (diverged || count > s.Tips[source].Totals.Outbox[lane].Count) {
			last, err = s.consumed(source.Other(), lane, count)
		}
		if err != nil {
			return false, err
		}
		s.unmatched[source][lane] = last
	}
	return last != nil && (s.Behind[source] || s.Tips[source].Time <= last.Time+seconds || !s.isBorneOut(source, last)), nil
}

// Testimony is what a signer said of a source's head.
type Testimony struct {
	Signer   common.Address // as the feed says
	Head     uint64
	HeadHash common.Hash
	IsHalted bool
	// After is a block of the other ledger that was indexed before the signer was asked.
	After     uint64
	AfterHash common.Hash
}

// isBorneOut reports whether every signer has been on the source's indexed branch since a delivery. Had they signed it on another
// branch, they would be on that. One that has halted keeps naming the head at which it did, which may be older than the delivery.
//
// SECURITY: most would not do, since only one of those that signed need be honest. Nor would all of a list that leaves one out,
// as any may once the signers have changed.
func (s *Snapshot) isBorneOut(source protocol.Side, delivery *Consumed) bool {
	bearsOut := func(said Testimony) bool {
		head := s.histories[source].At(said.Head)
		return said.After >= delivery.Pos.Block() && s.histories[source.Other()].Has(said.After, said.AfterHash) &&
			head != nil && head.Hash == said.HeadHash && (said.IsHalted || head.Time > delivery.Time)
	}
	var heard []common.Address // one for each feed, so that a liar who takes another's name leaves out its own
	for _, witness := range s.Witnesses[source] {
		i := slices.IndexFunc(witness, bearsOut)
		if i < 0 {
			return false
		}
		heard = append(heard, witness[i].Signer)
	}
	inbox := s.Tips[source.Other()].State
	isAnyLeftOut := slices.ContainsFunc(inbox.Signers, func(signer common.Address) bool { return !slices.Contains(heard, signer) })
	return len(heard) == 0 || !isAnyLeftOut && inbox.SignersSince < delivery.Pos.Block()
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
	key := voidWord{inbox, lane, number / 256}
	bits, known := s.voids[key]
	if !known {
		if _, err := s.scan(selectVoids, []any{inbox, lane, int64(key.word), endOf(inbox)}, new(Pos), &bits); err != nil {
			return false, err
		}
		s.voids[key] = bits
	}
	return isMarked(bits, number), nil
}

func isMarked(bits common.Hash, number uint64) bool { return bits.Big().Bit(int(number%256)) == 1 }
