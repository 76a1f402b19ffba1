package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/protocol"
)

// quorumCanCause lists what three stolen keys can bring about with the contracts working as designed.
var quorumCanCause = []Kind{Forged, WrongRecipient, Premature, DeliveredTwice, MintedAndRefunded, Vanished, Renumbered, SupplyAboveBacking}

// isTolerated tells whether a finding is beyond what the route promises. The caps, and the books of every Escrow, always hold.
func (r *replay) isTolerated(f finding) bool {
	since := func(moment time.Time) bool { return !moment.IsZero() && !f.at.Before(moment) }
	switch f.kind {
	case Counterfeited:
		return since(r.brokenFrom)
	case PaymentLost, Misreported: // These are found at the end, and a too-deep reorg can undo a payment of any age.
		return !r.brokenFrom.IsZero()
	}
	return slices.Contains(quorumCanCause, f.kind) && (since(r.stolenFrom) || since(r.brokenFrom))
}

// noteBreakage starts to treat the route as broken, if its scenario allows for that and its destination's new block
// counterfeits or undoes one that had a lane's depth.
func (r *replay) noteBreakage(s *side, b *block) {
	isTooDeep := s.highest >= b.parent.number+s.confirmations[0] && b.parent != s.tip
	if s.highest = max(s.highest, b.number); b.isCounterfeit {
		r.noteForgery(b.published)
	}
	if r.mayBreak && r.brokenFrom.IsZero() && s.chain == protocol.Brindle && (isTooDeep || b.isCounterfeit) {
		r.brokenFrom = b.published
	}
}

// ObserveCounterfeit takes the announcement that a destination's blocks with some number make tokens from nothing.
func (c *Checker) ObserveCounterfeit(counterfeit control.Counterfeit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	destination := c.ledgers[protocol.Brindle]
	destination.counterfeits = append(destination.counterfeits, counterfeit)
}

// addCounterfeits counts the tokens as the ledger's state does, though no event shows them.
func (in *inspection) addCounterfeits() {
	for _, counterfeit := range in.counterfeits {
		if counterfeit.Block == in.number {
			in.isCounterfeit = true
			in.addMove(move{common.Address{}, counterfeit.Holder, int64(counterfeit.Amount)})
			in.report(Counterfeited, fmt.Sprintf("the ledger gave %s %s from nothing", counterfeit.Holder, dollars(int64(counterfeit.Amount))))
		}
	}
}

// isCounterfeited tells whether an entry of this ledger burns the tokens of an account that was given some from nothing.
func (l *blockTree) isCounterfeited(e *entry) bool {
	return e.kind == burn && slices.ContainsFunc(l.counterfeits, func(c control.Counterfeit) bool { return c.Holder == e.owner })
}
