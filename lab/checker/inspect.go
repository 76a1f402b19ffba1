package checker

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/scenario"
)

const (
	daySeconds         = 24 * 60 * 60
	burstRefillSeconds = 40
)

// inspection checks one block against its own ledger's history.
type inspection struct {
	*ledger
	*block
	deliveryTxs []*common.Hash
}

func (l *ledger) inspect(raw Block, parent *block) (*block, error) {
	in := inspection{ledger: l, block: &block{
		tally:     parent.tally,
		parent:    parent,
		hash:      raw.Header.Hash(),
		number:    raw.Header.Number.Uint64(),
		timestamp: raw.Header.Time,
		published: raw.Published,
	}}
	for _, receipt := range raw.Receipts {
		if receipt.Status != types.ReceiptStatusSuccessful {
			in.reverted = append(in.reverted, reverted{receipt.TxHash, in.paused})
			if !in.paused {
				in.gas.Wasted += receipt.GasUsed
			}
			continue
		}
		e, err := l.decode(receipt)
		if err != nil {
			return nil, err
		}
		in.gas.count(e, receipt.GasUsed)
		if err := in.transaction(e); err != nil {
			return nil, fmt.Errorf("transaction %s: %w", e.tx, err)
		}
	}
	in.checkCaps()
	if l.chain == scenario.Brindle && len(in.deliveryTxs) > 1 {
		in.report(BrokenRule, fmt.Sprintf("the minter took %d deliveries", len(in.deliveryTxs)), in.deliveryTxs...)
	}
	if raw.Holding != nil && amountOf(raw.Holding) != in.holding {
		in.report(UnexplainedTokens, fmt.Sprintf("the state holds %s, but the token's events add up to %s",
			dollars(amountOf(raw.Holding)), dollars(in.holding)))
	}
	// These are kept for the whole run, so give back what append reserved.
	in.queued, in.delivered, in.moves = slices.Clone(in.queued), slices.Clone(in.delivered), slices.Clone(in.moves)
	return in.block, nil
}

func (in *inspection) report(kind Kind, message string, txs ...*common.Hash) {
	where := fmt.Sprintf("%s block %d: ", in.chain, in.number)
	in.findings = append(in.findings, finding{kind, where + message, txs, in.published})
}

// reserve is where bridged tokens go to and come from: the vault, or thin air on Brindle.
func (l *ledger) reserve() common.Address {
	if l.chain == scenario.Ashgrove {
		return l.bridge
	}
	return common.Address{}
}

func (in *inspection) transaction(e *events) error {
	for _, entry := range slices.Concat(e.queued, e.delivered) {
		if entry.lane >= lanes || entry.number == 0 {
			return fmt.Errorf("there is no entry %s", entry.place)
		}
	}
	in.administer(e)
	if in.paused && len(e.queued)+len(e.delivered)+len(e.paidDebts) > 0 {
		in.report(BrokenRule, "money moved while the bridge was paused", e.tx)
	}

	// Each bridge event must claim one token event, and no token may leave the reserve unclaimed.
	unclaimed := multiset[move]{}
	for _, m := range e.moves {
		unclaimed[m]++
		in.addMove(m)
	}
	refunds := in.addQueued(e)
	in.addDelivered(e, unclaimed, refunds)
	for _, d := range e.paidDebts {
		in.addDebt(d.creditor, -d.amount)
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
	return nil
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
	for _, d := range e.voidDebts {
		in.addDebt(d.creditor, -d.amount)
	}
	if e.repaired != nil {
		for lane, count := range e.repaired {
			in.moveCursor(lane, count)
		}
	}
}

func (in *inspection) addMove(m move) {
	in.moves = append(in.moves, m)
	inward := m.amount
	if in.chain == scenario.Brindle {
		inward = -inward // what goes into thin air leaves the supply
	}
	if m.to == in.reserve() {
		in.holding += inward
	}
	if m.from == in.reserve() {
		in.holding -= inward
	}
}

func (in *inspection) addDebt(creditor common.Address, amount int64) {
	in.debts = append(in.debts, debt{creditor, amount})
	in.owed += amount
}

// refundOrder is a refund as the skip that causes it determines it.
type refundOrder struct {
	deposit   place
	depositor common.Address
	amount    int64
}

// addQueued checks that each new entry was paid for. It returns the refunds, which only a skip pays for.
func (in *inspection) addQueued(e *events) multiset[refundOrder] {
	refunds := multiset[refundOrder]{}
	received := int64(0)
	for _, m := range e.moves {
		if m.to == in.reserve() && m.from != m.to {
			received += m.amount
		}
	}
	for _, q := range e.queued {
		in.queuedCount[q.lane]++
		if q.number != in.queuedCount[q.lane] || q.lane != laneOf(q.amount) {
			in.report(BrokenRule, fmt.Sprintf("a %s was queued out of place, as %s", q.terms, q.place), e.tx)
			q.number = in.queuedCount[q.lane]
		}
		in.queued = append(in.queued, q)
		if q.kind == refund {
			refunds[refundOrder{place{q.lane, q.detail}, q.recipient, q.amount}]++
		} else if received -= q.amount; received < 0 { // a sum, since one token transfer may pay for many
			in.report(UnexplainedTokens, fmt.Sprintf("a %s was queued, but not paid for", q.terms), e.tx)
		}
	}
	return refunds
}

func (in *inspection) addDelivered(e *events, unclaimed multiset[move], refunds multiset[refundOrder]) {
	if len(e.delivered) > 0 {
		in.deliveryTxs = append(in.deliveryTxs, e.tx)
	}
	for _, entry := range e.delivered {
		d := delivery{entry, e.outcomes[entry.place]}
		in.moveCursor(d.lane, d.number-1)
		in.cursor[d.lane] = d.number
		if d.outcome != voided {
			in.spent += d.amount
		}
		expired := d.kind == deposit && in.timestamp > d.detail
		if (d.outcome == skipped || d.outcome == parked) && !expired && !in.refusable[d.recipient] {
			in.report(BrokenRule, fmt.Sprintf("a %s was %s, though nothing refuses that recipient", d.terms, d.outcome), e.tx)
		}
		switch {
		case d.outcome == credited && !unclaimed.take(move{in.reserve(), d.recipient, d.amount}):
			d.outcome = lost
		case d.outcome == skipped && !refunds.take(refundOrder{d.place, d.sender, d.amount}):
			d.outcome = lost
		case d.outcome == parked:
			in.addDebt(d.recipient, d.amount)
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

// checkCaps holds the inbox to the promise rather than to the contract's
// arithmetic: the daily cap in any 24 hours, and a bucket that refills evenly.
func (in *inspection) checkCaps() {
	before := in.parent
	limit := caps{max(in.caps.daily, before.caps.daily), max(in.caps.burst, before.caps.burst)}
	refilled := float64(in.timestamp-before.timestamp) * float64(limit.burst) / burstRefillSeconds
	in.burstSpent = max(0, before.burstSpent-refilled) + float64(in.spent-before.spent)
	if in.spent == before.spent {
		return
	}
	if in.burstSpent > float64(limit.burst)+1 { // one base unit, for rounding
		in.report(CapExceeded, fmt.Sprintf("%s is gone from a burst bucket of %s", dollars(int64(in.burstSpent)), dollars(limit.burst)), in.deliveryTxs...)
	}
	if in.spent > limit.daily && in.spentInLastDay() > limit.daily {
		in.report(CapExceeded, fmt.Sprintf("%s was consumed in 24 hours, and the cap is %s", dollars(in.spentInLastDay()), dollars(limit.daily)), in.deliveryTxs...)
	}
}

func (b *block) spentInLastDay() int64 {
	dayBefore := b
	for dayBefore.parent != nil && b.timestamp-dayBefore.timestamp < daySeconds {
		dayBefore = dayBefore.parent
	}
	return b.spent - dayBefore.spent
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
