package history

import (
	"fmt"
	"slices"
	"sync"

	"trestle.example/trestle/protocol"
)

// Doubt is a transfer that an equal delivery carried out if it was sent before a repair, and did not otherwise, where the ledgers
// cannot tell which. A false basis and a reorg that reached past a true one leave the same record.
type Doubt struct {
	Sent
	Lane  int
	Epoch uint64 // that the repair ended
	IsDue bool   // what the plan assumes
	// Unlisted counts the lane's further doubts, if this is the last that is listed.
	Unlisted int
}

func (d Doubt) String() string {
	assumed := "passes over it as carried out"
	if d.IsDue {
		assumed = "carries it out, perhaps for the second time"
	}
	if d.Unlisted > 0 {
		assumed += fmt.Sprintf(". Up to %d more in this lane are not listed, and it may carry out or pass over each", d.Unlisted)
	}
	return fmt.Sprintf("cannot tell whether %s %d/%d of %s to %s has been carried out. An equal one was delivered before the repair that ended epoch %d, "+
		"and the other end has not confirmed what that repair took to have been sent. The plan %s", d.Kind, d.Lane, d.After.Count, d.Amount, d.Recipient, d.Epoch, assumed)
}

// doubts finds the entries whose fate rests on a basis that only its own inbox has checked. A later repair of both ends decides them.
// others are the unbacked deliveries of the other direction, which may be refunds of these entries.
//
// SECURITY: an inbox cannot check what a basis says of its source. If that is false, a plan would pay twice or void a transfer.
func (m *laneMatcher) doubts(other *Channel, others []*Consumed) (doubts []Doubt) {
	for epoch, applied := range slices.Backward(m.repairs) {
		if other.endOf(applied.Basis) != 0 {
			break
		}
		if epoch+1 < len(m.repairs) && m.repairs[epoch+1].Basis == applied.Basis {
			continue
		}
		stated := positionOf(applied.Basis[m.source].Sent[m.lane])
		if !m.isTrue(stated) {
			stated = protocol.Position{}
		}
		unbacked, strays := map[content]bool{}, map[content]bool{}
		for _, delivery := range m.unbacked {
			if delivery.Epoch <= uint64(epoch) {
				unbacked[delivery.content().plain()] = true
			}
		}
		for _, delivery := range others {
			if delivery.Kind == protocol.Refund {
				unbacked[refundClaim(delivery).plain] = true
			}
		}
		var open numbers
		if len(unbacked) > 0 {
			open = m.due.minus(between(0, stated.Count))
		}
		if stated == (protocol.Position{}) {
			open = open.plus(m.settledByStrays.minus(marksAfter(m.repairs[:epoch+1], m.lane).numbers()))
			for _, d := range m.epochs {
				for _, stray := range d.strays {
					if d.epoch <= uint64(epoch) {
						strays[stray.content().plain()] = true
					}
				}
			}
		}
		repairedAt := sync.OnceValue(func() uint64 { return other.Lanes[m.lane].Stamp(applied.Block) })
		for sent := range m.sent(open) {
			found, isDue := sent.content().plain(), m.due.has(sent.After.Count)
			if isDue && !unbacked[found] || !isDue && !strays[found] {
				continue
			}
			// An outbox that the basis states truly was all there, unless an entry after it may be older than the repair.
			if stated != (protocol.Position{}) && m.Stamp(sent.Block) >= repairedAt()+mostSkew {
				break
			}
			switch {
			case slices.ContainsFunc(doubts, func(d Doubt) bool { return d.After == sent.After }):
			case len(doubts) < mostDoubts:
				doubts = append(doubts, Doubt{Sent: sent, Lane: m.lane, Epoch: uint64(epoch), IsDue: isDue})
			default:
				doubts[mostDoubts-1].Unlisted++
			}
		}
	}
	return doubts
}

const (
	// mostDoubts limits those that are listed for one lane.
	mostDoubts = 1000
	// mostSkew is how far apart, in seconds, the two ledgers can stamp one moment. Arbitrum lets a stamp be a day early or an hour late.
	mostSkew = 25 * 60 * 60
)
