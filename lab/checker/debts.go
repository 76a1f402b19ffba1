package checker

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// change is what happened to a part of a creditor's line.
type change uint8

const (
	added change = iota // by a parked payout, or at the end of the line for a restored debt
	paid
	struck
	restored // The part stays struck, and is added again.
)

// span is a part of a creditor's line.
type span struct{ position, amount int64 }

func (s span) end() int64 { return s.position + s.amount }

// debt is a change in what the Escrow owes.
type debt struct {
	change
	span
	creditor common.Address
	tx       *common.Hash
}

// owed is what the change adds to the Escrow's debts.
func (d debt) owed() int64 {
	return [...]int64{added: 1, paid: -1, struck: -1, restored: 0}[d.change] * d.amount
}

// line is one creditor's debts, laid end to end.
type line struct {
	length  int64
	settled []debt // every change but the additions, in order
}

// objection says what is wrong with a change, if anything.
func (l line) objection(d debt) (Kind, string) {
	var below int64
	var overlaps []debt
	for _, earlier := range l.settled {
		if earlier.position < d.end() && d.position < earlier.end() {
			overlaps = append(overlaps, earlier)
		} else if earlier.position < d.position {
			below -= earlier.owed()
		}
	}
	switch {
	case d.change == added && d.position != l.length:
		return BrokenRule, "was not put at the end of its line"
	case d.change == restored && (len(overlaps) != 1 || overlaps[0].change != struck || overlaps[0].span != d.span):
		return UnexplainedTokens, "was restored, though it did not stand struck"
	case d.owed() < 0 && (d.end() > l.length || len(overlaps) > 0):
		return UnexplainedTokens, "was paid or struck, though it was not owed"
	case d.change == paid && below != d.position:
		return BrokenRule, "was paid ahead of an older one"
	}
	return "", ""
}

func (r *replay) applyDebts(s *side, b *block) {
	for _, d := range b.debts {
		l := s.lines[d.creditor]
		if kind, objection := l.objection(d); objection != "" {
			r.report(kind, b.published, fmt.Sprintf("%s block %d: a debt of %s to %s, at position %s, %s",
				s.name, b.number, dollars(d.amount), d.creditor, dollars(d.position), objection), d.tx)
		}
		if d.change == added {
			l.length += d.amount
		} else {
			l.settled = append(l.settled, d)
		}
		s.lines[d.creditor] = l
	}
}

func (s *side) undoDebts(b *block) {
	for _, d := range slices.Backward(b.debts) {
		l := s.lines[d.creditor]
		if d.change == added {
			l.length -= d.amount
		} else {
			l.settled = l.settled[:len(l.settled)-1]
		}
		s.lines[d.creditor] = l
	}
}
