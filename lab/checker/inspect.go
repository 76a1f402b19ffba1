package checker

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/protocol"
)

const daySeconds = 24 * 60 * 60

// inspection checks one block against its own ledger's history.
type inspection struct {
	*blockTree
	*block
	deliveryTxs []*common.Hash
}

func (l *blockTree) inspect(raw Block, parent *block) (*block, error) {
	in := inspection{blockTree: l, block: &block{
		tally:     parent.tally,
		parent:    parent,
		hash:      raw.Header.Hash(),
		number:    raw.Header.Number.Uint64(),
		timestamp: raw.Header.Time,
		published: raw.Published,
		use:       useOf(raw),
	}}
	in.addCounterfeits()
	for i, receipt := range raw.Receipts {
		if receipt.Status != types.ReceiptStatusSuccessful {
			in.reverted = append(in.reverted, reverted{receipt.TxHash, in.paused})
			if !in.paused && !l.isForeign(raw.Transactions, i) {
				in.gas.Wasted += receipt.GasUsed
			}
			continue
		}
		e, err := l.decode(receipt)
		if err != nil {
			return nil, err
		}
		in.gas.count(e, receipt.GasUsed)
		findings, delivered := len(in.findings), len(in.delivered)
		in.transaction(e)
		if len(e.fills) > 0 {
			in.fillings = append(in.fillings, filling{e.tx, receipt.GasUsed, e.fills, e.moves})
		}
		in.checkCrossing(e, in.findings[findings:], in.delivered[delivered:])
	}
	in.checkCaps()
	if l.takesOneUpdate && len(in.deliveryTxs) > 1 {
		in.report(BrokenRule, fmt.Sprintf("the minter took %d deliveries", len(in.deliveryTxs)), in.deliveryTxs...)
	}
	if raw.Holding != nil && amountOf(raw.Holding) != in.holding {
		in.report(UnexplainedTokens, fmt.Sprintf("the state holds %s, but the token's events add up to %s",
			dollars(amountOf(raw.Holding)), dollars(in.holding)))
	}
	if raw.Booked != nil && amountOf(raw.Booked) != max(in.booked, 0) {
		in.report(UnexplainedTokens, fmt.Sprintf("the books have %s, but the bridge's transfers add up to %s",
			dollars(amountOf(raw.Booked)), dollars(in.booked)))
	}
	// These are kept for the whole run, so give back what append reserved.
	in.queued, in.delivered, in.moves = slices.Clone(in.queued), slices.Clone(in.delivered), slices.Clone(in.moves)
	in.payments = slices.Clone(in.payments)
	return in.block, nil
}

func (in *inspection) report(kind Kind, message string, txs ...*common.Hash) {
	where := fmt.Sprintf("%s block %d: ", in.name, in.number)
	in.findings = append(in.findings, finding{kind, where + message, txs, in.published})
}

// reserve is where bridged tokens go to and come from: the Escrow, or thin air on Brindle.
func (l *blockTree) reserve() common.Address {
	if l.chain == protocol.Ashgrove {
		return l.contracts.Custodian
	}
	return common.Address{}
}

func (in *inspection) transaction(e *events) {
	for _, objection := range e.objections {
		in.report(BrokenRule, objection, e.tx)
	}
	in.administer(e)
	paidDebts := slices.DeleteFunc(slices.Clone(e.debts), func(d debt) bool { return d.change != paid })
	if in.paused && len(e.queued)+len(e.delivered)+len(e.payments)+len(e.fills)+len(paidDebts) > 0 {
		in.report(BrokenRule, "money moved while the bridge was paused", e.tx)
	}

	// Each bridge event must claim one token event, and no token may leave the reserve unclaimed.
	unclaimed := multiset[move]{}
	for _, m := range e.moves {
		unclaimed[m]++
		in.addMove(m)
	}
	if in.chain == protocol.Ashgrove {
		in.splitPayouts(e, unclaimed)
	}
	in.splitRepayments(e, unclaimed)
	in.addPayments(e, unclaimed)
	refunds := in.addQueued(e)
	before := len(in.delivered)
	in.addDelivered(e, unclaimed, refunds)
	if in.chain == protocol.Ashgrove {
		in.holdParcels(e, in.delivered[before:])
		in.sendParcels(e, unclaimed)
	}
	for _, d := range e.debts {
		in.debts, in.owed = append(in.debts, d), in.owed+d.owed()
	}
	for _, d := range paidDebts {
		in.spent, in.booked = in.spent+d.amount, in.booked-d.amount
		if !unclaimed.take(move{in.reserve(), d.creditor, d.amount}) {
			in.report(Missing, fmt.Sprintf("a debt of %s to %s was struck off unpaid", dollars(d.amount), d.creditor), e.tx)
		}
	}
	for _, m := range e.moves {
		if m.from == in.reserve() && m.to != m.from && m.amount > 0 && unclaimed.take(m) {
			in.report(UnexplainedTokens, fmt.Sprintf("%s got %s from the bridge, and no entry says so", m.to, dollars(m.amount)), e.tx)
		}
	}
	if len(refunds) > 0 {
		in.report(UnexplainedTokens, "a refund was queued, and no skipped deposit matches it", e.tx)
	}
}

// splitPayouts replaces a payment that is exactly the sum of a recipient's credited entries by one payment for each.
func (in *inspection) splitPayouts(e *events, unclaimed multiset[move]) {
	parts, sums := map[common.Address][]move{}, map[common.Address]int64{}
	for _, d := range e.delivered {
		if d.outcome == credited {
			parts[d.payee] = append(parts[d.payee], move{in.reserve(), d.payee, d.amount})
			sums[d.payee] += d.amount
		}
	}
	for recipient, sum := range sums {
		if unclaimed.take(move{in.reserve(), recipient, sum}) {
			for _, part := range parts[recipient] {
				unclaimed[part]++
			}
		}
	}
}

func (in *inspection) administer(e *events) {
	for _, address := range e.refused {
		in.refusable[address] = true
	}
	if e.paused != nil {
		in.paused = *e.paused
	}
	if e.caps != nil {
		in.caps = *e.caps
	}
	if e.booked != nil {
		in.booked = *e.booked
	}
	if e.repaired != nil {
		for lane, count := range e.repaired {
			in.moveCursor(lane, count)
		}
	}
}

// inward is what an amount that goes into the reserve adds to the holding. What goes into thin air leaves the supply.
func (l *blockTree) inward(amount int64) int64 {
	if l.chain == protocol.Brindle {
		return -amount
	}
	return amount
}

func (in *inspection) addMove(m move) {
	in.moves = append(in.moves, m)
	if m.to == in.reserve() {
		in.holding += in.inward(m.amount)
	}
	if m.from == in.reserve() {
		in.holding -= in.inward(m.amount)
	}
}

// refundOrder is a refund as the skip that causes it determines it.
type refundOrder struct {
	deposit   place
	depositor common.Address
	amount    int64
}

// addQueued checks that each new entry was paid for by its owner. It returns the refunds, which only a skip pays for.
func (in *inspection) addQueued(e *events) multiset[refundOrder] {
	refunds := multiset[refundOrder]{}
	received := map[common.Address]int64{}
	for _, m := range e.moves {
		if m.to == in.reserve() && m.from != m.to {
			received[m.from] += m.amount
		}
	}
	for _, q := range e.queued {
		in.queuedCount[q.lane]++
		if q.number != in.queuedCount[q.lane] || q.lane != laneOf(q.amount) {
			in.report(BrokenRule, fmt.Sprintf("a %s was queued out of place, as %s", q.terms, q.place), e.tx)
			q.number = in.queuedCount[q.lane]
		}
		in.queued = append(in.queued, q)
		if q.isFlood() {
			in.flooded++
		}
		if q.kind == refund {
			refunds[refundOrder{place{q.lane, q.detail}, q.recipient, q.amount}]++
			continue
		}
		in.booked += in.inward(q.amount)
		if received[q.owner] -= q.amount; received[q.owner] < 0 { // a sum, since one token transfer may pay for many
			in.report(UnexplainedTokens, fmt.Sprintf("a %s was queued, but not paid for by %s", q.terms, q.owner), e.tx)
		}
	}
	return refunds
}

func (in *inspection) addDelivered(e *events, unclaimed multiset[move], refunds multiset[refundOrder]) {
	if len(e.delivered) > 0 {
		in.deliveryTxs = append(in.deliveryTxs, e.tx)
	}
	// Only a theft or a counterfeit empties an Escrow, and each of those is a finding of its own.
	var unpaid int64
	for _, d := range e.parked {
		unpaid += d.amount
	}
	for _, d := range e.delivered {
		in.moveCursor(d.lane, d.number-1)
		in.cursor[d.lane] = d.number
		if d.outcome != voided {
			in.spent += d.amount
		}
		expired := in.chain == protocol.Brindle && d.expiredAt(in.timestamp)
		if expired && d.outcome == skipped {
			in.expired += d.amount
		} else if expired && d.outcome != voided {
			in.report(BrokenRule, fmt.Sprintf("a %s was %s after its deadline", d.terms, d.outcome), e.tx)
		}
		if (d.outcome == skipped || d.outcome == parked && unpaid <= in.holding) && !expired && !in.refusable[d.payee] {
			in.report(BrokenRule, fmt.Sprintf("a %s was %s, though nothing refuses that recipient", d.terms, d.outcome), e.tx)
		}
		switch {
		case d.outcome == credited && !unclaimed.take(move{in.reserve(), d.payee, d.amount}):
			d.outcome = lost
		case d.outcome == skipped && !refunds.take(refundOrder{d.place, d.sender, d.amount}):
			d.outcome = lost
		case d.outcome == parked && (e.parked[d.place].creditor != d.payee || e.parked[d.place].amount != d.amount):
			d.outcome = lost
		case d.outcome == credited:
			in.booked -= in.inward(d.amount)
		}
		in.delivered = append(in.delivered, d)
	}
}

func (in *inspection) moveCursor(lane int, to uint64) {
	if to > in.cursor[lane] {
		in.gaps = append(in.gaps, gap{lane, in.cursor[lane] + 1, to})
	}
	in.cursor[lane] = to
}

// checkCaps holds the inbox to P4 rather than to the contract's arithmetic. All that it consumes, void entries aside,
// and every debt that it pays, comes out of a bucket that refills evenly. All of that except the deposits that it refunds because they have expired
// stays within the daily cap in any 24 hours.
func (in *inspection) checkCaps() {
	before := in.parent
	daily, burst := max(in.caps.Daily, before.caps.Daily), max(in.caps.Burst, before.caps.Burst)
	// A change of the caps takes effect within its block, so the time up to this block refilled at the old rate.
	refilled := float64(in.timestamp-before.timestamp) * float64(before.caps.Burst) / float64(before.caps.RefillSeconds)
	in.burstSpent = max(0, min(before.burstSpent, float64(before.caps.Burst))-refilled) + float64(in.spent-before.spent)
	if in.spent > before.spent && in.burstSpent > float64(burst)+1 { // one base unit, for rounding
		in.report(CapExceeded, fmt.Sprintf("%s is gone from a burst bucket of %s", dollars(int64(in.burstSpent)), dollars(burst)), in.deliveryTxs...)
	}
	if in.dailySpending() > max(before.dailySpending(), daily) && in.spentInLastDay() > daily {
		in.report(CapExceeded, fmt.Sprintf("%s was consumed in 24 hours, and the cap is %s", dollars(in.spentInLastDay()), dollars(daily)), in.deliveryTxs...)
	}
}

// dailySpending is all that has ever counted toward the daily cap.
func (t *tally) dailySpending() int64 { return t.spent - t.expired }

func (b *block) spentInLastDay() int64 {
	dayBefore := b
	for dayBefore.parent != nil && b.timestamp-dayBefore.timestamp < daySeconds {
		dayBefore = dayBefore.parent
	}
	return b.dailySpending() - dayBefore.dailySpending()
}

type multiset[T comparable] map[T]int

func (m multiset[T]) take(item T) bool {
	if m[item] == 0 {
		return false
	}
	if m[item]--; m[item] == 0 {
		delete(m, item)
	}
	return true
}
