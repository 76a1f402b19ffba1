package repair

import (
	"cmp"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// content is what a transfer keeps through a reorg, which renumbers it and rewrites its detail.
// Equal transfers are told apart by counting alone: three sent and two carried out leave one due.
type content struct {
	kind              protocol.Kind
	sender, recipient common.Address
	amount            protocol.Amount
}

func contentOf(e protocol.Entry) content { return content{e.Kind, e.Sender, e.Recipient, e.Amount} }

// depositRefundedBy is the deposit that a refund returns. For any other entry it equals no deposit.
func depositRefundedBy(e protocol.Entry) content {
	if e.Kind != protocol.Refund {
		return content{}
	}
	return content{protocol.Deposit, e.Recipient, e.Sender, e.Amount}
}

// fate is what has become of a source entry.
type fate uint8

const (
	due fate = iota
	carriedOut
	forgedRefund // of a skipped deposit that was never made: nobody is due it
)

// book is one lane of one direction, being matched.
type book struct {
	*Lane
	lane    int
	repairs []Applied
	// cancelled are parked payouts whose debt was voided, though they look due.
	cancelled map[*Consumed]bool

	fates    []fate // like Sent
	read     int    // how much of Consumed has been matched
	unbacked []*Consumed
	// closedEpochs is how many epochs ended in a repair that still holds and was resumed from.
	closedEpochs uint64
}

func newBook(flow *Flow, lane int, cancelled map[*Consumed]bool) *book {
	record := &flow.Lanes[lane]
	return &book{Lane: record, lane: lane, repairs: flow.Repairs, cancelled: cancelled, fates: make([]fate, len(record.Sent))}
}

// incident is a stretch of an inbox's life that is matched by itself.
type incident struct {
	endEpoch              uint64
	repairedAt, resumedAt uint64
	// covers holds the source entries that its deliveries can have settled. A forgery that a repair wrote off
	// stays written off: it must not swallow an equal transfer that somebody makes a month later.
	covers func(number uint64) bool
}

var present = incident{endEpoch: math.MaxUint64, covers: func(uint64) bool { return true }}

// incidents lists those that were repaired and resumed from. It leaves out one whose repair is no longer true of
// the source, because a reorg reached back past it: that is matched anew, together with the next.
func (b *book) incidents() (past []incident) {
	for i, applied := range b.repairs {
		if applied.ResumedAt == 0 {
			continue
		}
		cursor, voids := applied.Cursors[b.lane], marksAfter(b.repairs[:i+1], b.lane)
		covers := func(number uint64) bool { return number <= cursor.Count || voids.has(number) }
		if b.isTrue(position(cursor)) && b.valueOf(covers).Cmp(cursor.Value) == 0 {
			past = append(past, incident{uint64(i + 1), applied.Time, applied.ResumedAt, covers})
		}
	}
	return past
}

// match settles one lane in both directions, which refunds tie together.
// An incident is over if both ends were repaired, and only then resumed.
func match(deposits, payouts *book) {
	atVault := payouts.incidents()
	for _, minter := range deposits.incidents() {
		i := slices.IndexFunc(atVault, func(vault incident) bool {
			return max(minter.repairedAt, vault.repairedAt) <= min(minter.resumedAt, vault.resumedAt)
		})
		if i >= 0 {
			matchIncident(deposits, payouts, minter, atVault[i])
			deposits.closedEpochs, payouts.closedEpochs = minter.endEpoch, atVault[i].endEpoch
		}
	}
	matchIncident(deposits, payouts, present, present)
}

func matchIncident(deposits, payouts *book, minter, vault incident) {
	strays := deposits.byContent(deposits.byNumber(minter), minter, contentOf)
	for _, stray := range strays {
		if stray.Outcome == Skipped {
			payouts.fates[stray.Refund-1] = forgedRefund
		}
	}
	deposits.unbacked = append(deposits.unbacked, strays...)

	strays = payouts.byContent(payouts.byNumber(vault), vault, contentOf)
	// A reorg of Brindle can undo a skip whose refund was paid. The deposit looks due again, and is not.
	strays = deposits.byContent(strays, minter, depositRefundedBy)
	payouts.unbacked = append(payouts.unbacked, strays...)
}

// byNumber settles what the incident consumed on the source's true history, and returns the rest.
func (b *book) byNumber(during incident) (strays []*Consumed) {
	for ; b.read < len(b.Consumed) && b.Consumed[b.read].Epoch < during.endEpoch; b.read++ {
		switch consumed := &b.Consumed[b.read]; {
		case consumed.Outcome == Voided || b.cancelled[consumed]: // Nothing was carried out, whatever its content.
		case b.isTrue(consumed.After) && during.covers(consumed.After.Count) && b.fates[consumed.After.Count-1] == due:
			b.fates[consumed.After.Count-1] = carriedOut
		default:
			strays = append(strays, consumed)
		}
	}
	slices.SortStableFunc(strays, func(x, y *Consumed) int { return cmp.Compare(x.Outcome, y.Outcome) })
	return strays
}

// byContent settles, for each stray, the oldest due entry that equals it, and returns the strays that found none.
func (b *book) byContent(strays []*Consumed, during incident, key func(protocol.Entry) content) []*Consumed {
	if len(strays) == 0 {
		return nil
	}
	waiting := map[content][]int{}
	for i, sent := range b.Sent {
		if b.fates[i] == due && during.covers(uint64(i+1)) {
			waiting[contentOf(sent.Entry)] = append(waiting[contentOf(sent.Entry)], i)
		}
	}
	return slices.DeleteFunc(strays, func(stray *Consumed) bool {
		wanted := key(stray.Entry)
		queue := waiting[wanted]
		if len(queue) > 0 {
			b.fates[queue[0]], waiting[wanted] = carriedOut, queue[1:]
		}
		return len(queue) > 0
	})
}
