package index

import (
	"cmp"
	"database/sql"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
)

// A repair names a creditor and a sum, and not the payouts that it voids. This file works them out when it is indexed, and again
// when Brindle's repair is, which may be later. In between, the payouts that Brindle's repair could affect are undecided.

// suspicion says how likely a repair is to have meant a parked payout.
type suspicion int

const (
	forgedRefund    suspicion = iota // It refunds a deposit that the Vault's outbox does not have, or a rewound copy of one.
	rewoundEntry                     // The repair took the inbox back to before it, so it may be forged.
	displacedRefund                  // It refunds a true deposit that was delivered under another number.
	trueDebt                         // Only a wrong repair strikes it.
)

type parked struct {
	Consumed
	suspicion suspicion
}

var (
	selectParked = prepare("SELECT " + consumedColumns + " FROM consumed WHERE recipient = $1 AND pos < $2 AND outcome = 1 AND settled = 0")
	wasRewound   = prepare("SELECT tx FROM rewound WHERE recipient = $1 AND sender = $2 AND amount = $3 AND kind = $4 AND repair > $5")
	settleOne    = prepare("UPDATE consumed SET settled = $2 WHERE pos = $1")

	selectRewoundSkip = prepare("SELECT repair FROM rewound WHERE recipient = $1 AND sender = $2 AND amount = $3 AND kind = 1 AND lane = $4 AND refund = $5 LIMIT 1")
	selectCopyRefunds = prepare("SELECT refund FROM rewound WHERE recipient = $1 AND sender = $2 AND amount = $3 AND kind = 1 AND lane = $4 AND repair > $5 AND repair < $6")

	// The "+ 0" keeps the planner from walking all deposits.
	selectNearVoids = prepare("SELECT " + sentColumns + ` FROM sent s WHERE sender = $1 AND kind <> 3 AND side + 0 = 0
		AND EXISTS (SELECT 1 FROM voids v WHERE v.side = 1 AND v.lane = s.lane AND v.word = s.number / 256)`)
	selectDebtsOf   = prepare("SELECT pos, change, paid, in_part, by_heir, clears FROM debts WHERE creditor = $1 AND (change < 0 OR in_part OR clears) ORDER BY pos")
	selectRestored  = prepare("SELECT DISTINCT creditor FROM debts WHERE pos >= $1 AND pos < $2 AND change + 0 > 0 AND in_part")
	selectSettledBy = prepare("SELECT " + consumedColumns + " FROM consumed WHERE settled > 0 AND settled = $1")
	unsettle        = prepare("UPDATE consumed SET settled = 0 WHERE settled > 0 AND settled = $1")
)

func clears(debt bridge.Debt) bool { return debt.Change < 0 && !debt.Paid && debt.AfterRepair == 0 }

// strike marks as void enough of a creditor's payouts to cover what a repair took off the debt.
// SECURITY: the payouts that remain must add up to no more than the debt, or its payment would show money as paid that was not.
func (t *session) strike(debt Debt) error {
	rows, err := selectAll(t, selectParked, scanConsumed, debt.Creditor[:], debt.Pos)
	payouts := make([]parked, len(rows))
	for i := 0; err == nil && i < len(rows); i++ {
		payouts[i].Consumed = rows[i]
		payouts[i].suspicion, err = t.suspect(rows[i])
	}
	if err == nil && slices.ContainsFunc(payouts, func(p parked) bool { return p.suspicion == forgedRefund }) {
		err = t.clearDisplaced(debt.Creditor, payouts)
	}
	slices.SortFunc(payouts, func(a, b parked) int { return cmp.Or(cmp.Compare(a.suspicion, b.suspicion), cmp.Compare(b.Pos, a.Pos)) })
	for left := protocol.Amount(-debt.Change); err == nil && left > 0 && len(payouts) > 0; {
		// Among equally suspect payouts, one of exactly the sum goes first.
		i := max(0, slices.IndexFunc(payouts, func(p parked) bool { return p.Amount == left && p.suspicion == payouts[0].suspicion }))
		err, left = t.exec(settleOne, payouts[i].Pos, debt.Pos), left-min(left, payouts[i].Amount)
		payouts[i] = payouts[0]
		payouts = payouts[1:]
	}
	for _, payout := range payouts { // Payments in part have covered these, and no payment in full need ever come to end them.
		if err == nil && debt.Clears && payout.suspicion != rewoundEntry {
			err = t.exec(settleOne, payout.Pos, debt.Pos)
		}
	}
	return err
}

func (t *session) suspect(payout Consumed) (suspicion, error) {
	txs, err := selectAll(t, wasRewound, func(rows *sql.Rows) (place Place, err error) {
		err = rows.Scan(&place.Tx)
		return place, err
	}, payout.Recipient[:], payout.Sender[:], int64(payout.Amount), int64(payout.Kind), payout.Pos)
	if err != nil || slices.Contains(txs, Place{Tx: payout.Tx}) {
		return rewoundEntry, err
	}
	if payout.Kind != protocol.Refund {
		return trueDebt, nil
	}
	if rewound, err := t.isSkipRewound(payout); rewound || err != nil {
		return forgedRefund, err
	}
	deposit, err := selectOne(t, selectByID, scanSent, protocol.Ashgrove, payout.Lane, int64(payout.Detail))
	if deposit == nil || deposit.Sender != payout.Recipient || deposit.Recipient != payout.Sender || deposit.Amount != payout.Amount {
		return forgedRefund, err
	}
	return trueDebt, nil
}

// isSkipRewound reports whether a repair took Brindle's inbox back to before the delivery that made a refund.
func (t *session) isSkipRewound(refund Consumed) (bool, error) {
	return t.scan(selectRewoundSkip, []any{refund.Sender[:], refund.Recipient[:], int64(refund.Amount), refund.Lane, int64(refund.Number)}, new(Pos))
}

// equalVoids identifies the deposits of one sender that one repair voided, and that it could not tell apart.
type equalVoids struct {
	lane         int
	recipient    common.Address
	amount       protocol.Amount
	lastDelivery Pos // before the repair
}

// clearDisplaced finds the refunds that were made for copies of a creditor's deposits, which Brindle has voided since.
func (t *session) clearDisplaced(creditor common.Address, payouts []parked) error {
	deposits, err := selectAll(t, selectNearVoids, scanSent, creditor[:])
	if err != nil {
		return err
	}
	groups, repairs := map[equalVoids]int{}, map[Pos]Pos{}
	for _, deposit := range deposits {
		before := endOf(protocol.Brindle)
		consumed, err := selectOne(t, selectConsumed, scanConsumed, protocol.Brindle, deposit.Lane, int64(deposit.Number))
		if err != nil {
			return err
		}
		if consumed != nil && consumed.Outcome == protocol.Voided {
			before = consumed.Pos
		}
		lastDelivery, repair, err := t.voidedBy(deposit.Lane, deposit.Number, before)
		if err != nil {
			return err
		}
		if key := (equalVoids{deposit.Lane, deposit.Recipient, deposit.Amount, lastDelivery}); lastDelivery != 0 {
			groups[key], repairs[lastDelivery] = groups[key]+1, max(repairs[lastDelivery], repair)
		}
	}
	for key, voided := range groups {
		// Each deposit makes one copy true: a minted one, whose refund is zero, or else the oldest.
		refunds, err := selectAll(t, selectCopyRefunds, func(rows *sql.Rows) (refund uint64, err error) {
			err = rows.Scan(&refund)
			return refund, err
		}, key.recipient[:], creditor[:], int64(key.amount), key.lane, key.lastDelivery, repairs[key.lastDelivery])
		if err != nil {
			return err
		}
		slices.Sort(refunds)
		for i, payout := range payouts {
			if payout.suspicion == forgedRefund && payout.Lane == key.lane && slices.Contains(refunds[:min(voided, len(refunds))], payout.Number) {
				payouts[i].suspicion = displacedRefund
			}
		}
	}
	return nil
}

// strikeAgain settles afresh the payouts of everyone whose debt was struck, and whose deposit Brindle has now voided.
func (t *session) strikeAgain(voids []Voids) error {
	senders := map[common.Address]bool{}
	for _, word := range voids {
		deposits, err := selectAll(t, selectBetween, scanSent, protocol.Ashgrove, word.Lane, int64(256*word.Word)-1, int64(256*(word.Word+1)))
		if err != nil {
			return err
		}
		for _, deposit := range deposits {
			if isMarked(word.Bits, deposit.Number) {
				senders[deposit.Sender] = true
			}
		}
	}
	for creditor := range senders {
		if err := t.settleAgain(creditor); err != nil {
			return err
		}
	}
	return nil
}

// settleAgain settles a creditor's payouts afresh, if a repair has struck any.
func (t *session) settleAgain(creditor common.Address) error {
	debts, err := t.debtsOf(creditor)
	if err != nil || !slices.ContainsFunc(debts, func(debt Debt) bool { return !debt.Paid }) {
		return err
	}
	for _, debt := range debts {
		if err := t.exec(unsettle, debt.Pos); err != nil {
			return err
		}
	}
	return t.settle(debts)
}

// debtsOf returns what payments and repairs have done to a creditor's debt.
func (t *session) debtsOf(creditor common.Address) ([]Debt, error) {
	return selectAll(t, selectDebtsOf, func(rows *sql.Rows) (Debt, error) {
		debt := Debt{Creditor: creditor}
		err := rows.Scan(&debt.Pos, &debt.Change, &debt.Paid, &debt.InPart, &debt.ByHeir, &debt.Clears)
		return debt, err
	}, creditor[:])
}

// restore reopens the least suspect of a creditor's struck payouts, as far as the others still cover the sum that stays voided.
func (t *session) restore(restoration Debt) error {
	debts, err := t.debtsOf(restoration.Creditor)
	var struck []parked
	var spare int64
	excess := map[Pos]int64{} // what each repair adds to spare
	for _, debt := range debts {
		if debt.Paid || debt.Pos > restoration.Pos || debt.ByHeir != restoration.ByHeir {
			continue
		}
		before := spare
		spare += debt.Change
		payouts, err := selectAll(t, selectSettledBy, scanConsumed, debt.Pos)
		for i := 0; err == nil && i < len(payouts); i++ {
			payout := parked{Consumed: payouts[i]}
			payout.suspicion, err = t.suspect(payouts[i])
			struck, spare = append(struck, payout), spare+int64(payout.Amount)
		}
		if err != nil {
			return err
		}
		excess[debt.Pos] = spare - before
	}
	if err == nil {
		err = t.clearDisplaced(restoration.Creditor, struck)
	}
	slices.SortFunc(struck, func(a, b parked) int { return cmp.Or(cmp.Compare(b.suspicion, a.suspicion), cmp.Compare(a.Pos, b.Pos)) })
	for i, payout := range struck {
		var older, spent int64 // what is of debts from before this payout was parked, and of those that a strike ended
		for _, debt := range debts {
			if debt.Pos < payout.Pos {
				older += excess[debt.Pos]
				if debt.Clears {
					spent += max(0, excess[debt.Pos])
				}
			}
		}
		left := spare - max(older, spent, paidBefore(payout.Pos, struck, debts))
		// The slack in a forgery that was paid in part must not reopen another.
		if err == nil && int64(payout.Amount) <= left && payout.suspicion != forgedRefund {
			err, spare = t.exec(settleOne, payout.Pos, 0), spare-int64(payout.Amount)
			excess[payout.Settled] -= int64(payout.Amount)
			struck[i].Settled = 0
		}
	}
	return err
}

// paidBefore returns how much part payments before a key may have paid of the payouts that were struck after it, and still are.
func paidBefore(key Pos, payouts []parked, debts []Debt) int64 {
	var paid, sum int64
	for _, debt := range debts {
		if debt.Paid && debt.Pos < key && slices.ContainsFunc(payouts, func(p parked) bool { return p.Pos < debt.Pos && key < p.Settled }) {
			paid -= debt.Change
		}
	}
	for _, payout := range payouts {
		if payout.Pos < key && key < payout.Settled {
			sum += int64(payout.Amount)
		}
	}
	return min(paid, sum)
}

var (
	selectRewoundDebt  = prepare("SELECT repair FROM rewound WHERE recipient = $1 AND outcome = 1 AND repair + 0 > $2 LIMIT 1")
	selectRefundsSince = prepare("SELECT " + consumedColumns + " FROM consumed WHERE recipient = $1 AND pos > $2 AND outcome = 1 AND kind = 3")
)

// isTrue reports whether a parked payout is one that only a wrong repair strikes.
func (t *session) isTrue(payout Consumed) (_ bool, err error) {
	own := []parked{{Consumed: payout}}
	if own[0].suspicion, err = t.suspect(payout); err == nil && own[0].suspicion == forgedRefund {
		err = t.clearDisplaced(payout.Recipient, own)
	}
	return err == nil && own[0].suspicion >= displacedRefund, err
}

// mayBeMadeGood reports whether a true payout was struck, and another debt to its creditor has turned out since a key to be suspect.
//
// SECURITY: a plan restores only what the creditor still lacks. A forgery counts towards that, and no log says so.
func (t *session) mayBeMadeGood(struck Consumed, since Pos) (bool, error) {
	if isTrue, err := t.isTrue(struck); !isTrue {
		return false, err
	}
	if found, err := t.scan(selectRewoundDebt, []any{struck.Recipient[:], since}, new(Pos)); found || err != nil {
		return found, err
	}
	refunds, err := selectAll(t, selectRefundsSince, scanConsumed, struck.Recipient[:], since)
	for _, refund := range refunds {
		if suspicion, err := t.suspect(refund); suspicion != trueDebt || err != nil {
			return true, err
		}
	}
	return false, err
}

var selectSlack = prepare(`SELECT d.pos, CAST(d.change + COALESCE((SELECT SUM(amount) FROM consumed WHERE settled > 0 AND settled = d.pos), 0) AS BIGINT)
	FROM debts d WHERE d.creditor = $1 AND NOT d.paid AND (d.change < 0 OR d.in_part OR d.clears)`)

// slack is by how much a creditor's struck payouts exceed the sums that were struck.
type slack struct {
	byStrike map[Pos]int64
	total    int64
}

// mayBeSpared reports whether the other struck payouts account for what was struck, so that this one may be paid or owed in full.
func (s *Snapshot) mayBeSpared(struck Consumed) (bool, error) {
	left, known := s.slack[struck.Recipient]
	if !known {
		left.byStrike = map[Pos]int64{}
		_, err := selectAll(s.session, selectSlack, func(rows *sql.Rows) (strike Pos, err error) {
			var sum int64
			err = rows.Scan(&strike, &sum)
			left.byStrike[strike], left.total = sum, left.total+sum
			return strike, err
		}, struck.Recipient[:])
		if err != nil {
			return false, err
		}
		s.slack[struck.Recipient] = left
	}
	// The strike of an inherited debt has no payouts here, and so lowers the total.
	return max(left.total, left.byStrike[struck.Settled]) >= int64(struck.Amount), nil
}

var selectNextStrike = prepare("SELECT pos FROM debts WHERE creditor = $1 AND pos > $2 AND change < 0 AND NOT paid ORDER BY pos LIMIT 1")

// mayBeRestoredAmiss reports whether a restoration may have reopened a parked payout in place of another, or another in place of it.
//
// SECURITY: restore does not know which payouts a forgery has made good. That matters if the debt was paid in between,
// or if it has left a true one struck.
func (s *Snapshot) mayBeRestoredAmiss(payout Consumed) (bool, error) {
	var strike Pos
	if found, err := s.scan(selectNextStrike, []any{payout.Recipient[:], payout.Pos}, &strike); !found || err != nil {
		return false, err
	}
	debts, err := s.debtsOf(payout.Recipient)
	if err != nil {
		return false, err
	}
	var restoration Pos // the last that the payout was not paid before
	for _, debt := range debts {
		if debt.Paid && debt.Pos == payout.Settled {
			break
		}
		if debt.Change > 0 {
			restoration = debt.Pos
		}
	}
	if restoration < strike {
		return false, nil
	}
	if slices.ContainsFunc(debts, func(debt Debt) bool { return debt.Paid && !debt.InPart && strike < debt.Pos && debt.Pos < restoration }) {
		if doubt, err := s.mayBeMadeGood(payout, strike); doubt || err != nil {
			return doubt, err
		}
	}
	doubt, known := s.madeGood[payout.Recipient]
	if !known {
		if doubt, err = s.mayAnyBeMadeGood(debts); err == nil {
			s.madeGood[payout.Recipient] = doubt
		}
	}
	return doubt, err
}

// mayAnyBeMadeGood reports whether a forgery may have made good any payout that a creditor's debts leave struck.
func (t *session) mayAnyBeMadeGood(debts []Debt) (bool, error) {
	strikes := slices.DeleteFunc(debts, func(debt Debt) bool { return debt.Paid || debt.Change > 0 })
	for _, debt := range strikes {
		struck, err := selectAll(t, selectSettledBy, scanConsumed, debt.Pos)
		if err != nil {
			return false, err
		}
		for _, other := range struck {
			if doubt, err := t.mayBeMadeGood(other, strikes[0].Pos); doubt || err != nil {
				return doubt, err
			}
		}
	}
	return false, nil
}

func scanAddress(rows *sql.Rows) (address common.Address, err error) {
	err = rows.Scan(&address)
	return address, err
}

var (
	selectLastStrike    = prepare("SELECT pos, time FROM debts WHERE creditor = $1 AND pos > $2 AND pos <= $3 AND change < 0 AND NOT paid ORDER BY pos DESC LIMIT 1")
	selectCreditors     = prepare("SELECT DISTINCT creditor FROM debts WHERE pos > $1 AND pos < $2 AND change + 0 < 0")
	selectSentDuring    = prepare("SELECT " + sentColumns + " FROM sent WHERE sender = $1 AND kind <> 3 AND time >= $2 AND time <= $3")
	selectRefundsOwedAt = prepare("SELECT " + consumedColumns + ` FROM consumed
		WHERE recipient = $1 AND pos < $2 AND outcome = 1 AND kind = 3 AND (settled + 0 = 0 OR settled + 0 >= $2)`)
)

// isUndecided reports whether a repair struck a creditor's debt between two keys, and it takes more of Brindle's repair to tell
// which payouts it meant.
func (s *Snapshot) isUndecided(creditor common.Address, after, through Pos) (undecided bool, err error) {
	if s.Tips[protocol.Ashgrove].Totals.Epoch == 0 {
		return false, nil
	}
	var strike Place
	if found, err := s.scan(selectLastStrike, []any{creditor[:], after, through}, &strike.Pos, &strike.Time); !found {
		return false, err
	}
	undecided, known := s.undecided[strike.Pos]
	if !known {
		undecided, err = s.awaitsBrindle(creditor, strike)
		s.undecided[strike.Pos] = undecided
	}
	return undecided, err
}

// awaitsBrindle reports whether a strike had a refund to choose from that Brindle's repair may yet show to be true, or forged.
func (s *Snapshot) awaitsBrindle(creditor common.Address, strike Place) (bool, error) {
	var astray [protocol.Lanes]bool
	brindle := s.Tips[protocol.Brindle]
	for lane := range astray {
		var err error
		if astray[lane], err = s.hasDiverged(protocol.Ashgrove, lane); err != nil {
			return false, err
		}
	}
	marksMayCome, err := s.mayYetBeVoided(creditor, strike)
	if err != nil || (!marksMayCome && !slices.Contains(astray[:], true) && brindle.Time > strike.Time+s.Skew) {
		return false, err
	}
	refunds, err := selectAll(s.session, selectRefundsOwedAt, scanConsumed, creditor[:], strike.Pos)
	for _, refund := range refunds {
		rewound, err := s.isSkipRewound(refund)
		isUnseen := refund.Number > brindle.Totals.Outbox[refund.Lane].Count && brindle.Time <= refund.Time+s.Skew
		if err != nil || isUnseen || (rewound && marksMayCome) || (!rewound && astray[refund.Lane]) {
			return true, err
		}
	}
	return false, err
}

// mayYetBeVoided reports whether a further call of Brindle's repair could mark a deposit that an account sent before a strike.
func (s *Snapshot) mayYetBeVoided(sender common.Address, strike Place) (bool, error) {
	inbox := s.Tips[protocol.Brindle].State
	for lane := 0; inbox.Paused && lane < protocol.Lanes; lane++ {
		front, err := s.sent(protocol.Ashgrove, lane, inbox.Cursors[lane].Count+1)
		if err != nil {
			return false, err
		}
		if front == nil {
			continue
		}
		deposits, err := selectAll(s.session, selectSentDuring, scanSent, sender[:], int64(front.Time), int64(strike.Time))
		if err != nil {
			return false, err
		}
		for _, deposit := range deposits {
			if deposit.Kind != protocol.Deposit || deposit.Lane != lane || deposit.Number < front.Number {
				continue
			}
			if void, err := s.isVoid(protocol.Brindle, lane, deposit.Number); !void {
				return true, err
			}
		}
	}
	return false, nil
}

var selectRestorationAfter = prepare("SELECT pos FROM debts WHERE creditor = $1 AND pos > $2 AND change > 0 AND in_part LIMIT 1")

// hasUndecided reports whether the payouts that a block of Ashgrove settled may yet turn out to be others.
func (s *Snapshot) hasUndecided(block uint64) (undecided bool, err error) {
	tip := s.Tips[protocol.Ashgrove]
	if tip.Totals.Epoch == 0 && !tip.State.HeirRepaired {
		return false, nil
	}
	final := PosOf(protocol.Ashgrove, max(block, tip.State.Finality().FinalBlock(protocol.Lanes-1, tip.Number))+1)
	end := PosOf(protocol.Ashgrove, block+1)
	creditors, err := selectAll(s.session, selectCreditors, scanAddress, PosOf(protocol.Ashgrove, block), end)
	for i := 0; err == nil && !undecided && i < len(creditors); i++ {
		// A restoration hides the strike that it undoes, and a reorg of it would bring that back behind the reader.
		if undecided, err = s.isUndecided(creditors[i], 0, end); err == nil && !undecided {
			undecided, err = s.scan(selectRestorationAfter, []any{creditors[i][:], final}, new(Pos))
		}
	}
	return undecided, err
}
