package index

import (
	"cmp"
	"database/sql"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// A repair names a creditor and a sum, and not the payouts that it voids. This file works them out when it is indexed, and again
// when Brindle's repair is, which may be later.

// suspicion says how likely a repair is to have meant a parked payout.
type suspicion int

const (
	forgedRefund    suspicion = iota // It refunds a deposit that the Vault's outbox does not have.
	rewoundEntry                     // The repair took the inbox back to before it, so it may be forged.
	displacedRefund                  // It refunds a true deposit that was delivered under another number. A second copy may look the same.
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

	// The "+ 0" keeps the planner from walking all deposits.
	selectNearVoids = prepare("SELECT " + sentColumns + ` FROM sent s WHERE sender = $1 AND kind <> 3 AND side + 0 = 0
		AND EXISTS (SELECT 1 FROM voids v WHERE v.side = 1 AND v.lane = s.lane AND v.word = s.number / 256)`)
	selectDebtsOf = prepare("SELECT pos, change, paid, in_part FROM debts WHERE creditor = $1 AND change < 0 ORDER BY pos")
	unsettle      = prepare("UPDATE consumed SET settled = 0 WHERE settled > 0 AND settled = $1")
)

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
	deposit, err := selectOne(t, selectByID, scanSent, protocol.Ashgrove, payout.Lane, int64(payout.Detail))
	if deposit == nil || deposit.Sender != payout.Recipient || deposit.Recipient != payout.Sender || deposit.Amount != payout.Amount {
		return forgedRefund, err
	}
	return trueDebt, nil
}

// clearDisplaced finds the refunds that were made for the only copy of one of a creditor's deposits, which Brindle has voided since.
func (t *session) clearDisplaced(creditor common.Address, payouts []parked) error {
	type skip struct {
		tx        common.Hash
		recipient common.Address
		amount    protocol.Amount
	}
	displaced := map[skip]bool{}
	deposits, err := selectAll(t, selectNearVoids, scanSent, creditor[:])
	if err != nil {
		return err
	}
	for _, deposit := range deposits {
		before := endOf(protocol.Brindle)
		consumed, err := selectOne(t, selectConsumed, scanConsumed, protocol.Brindle, deposit.Lane, int64(deposit.Number))
		if err != nil {
			return err
		}
		if consumed != nil && consumed.Outcome == protocol.Voided {
			before = consumed.Pos
		}
		_, copies, err := t.copies(deposit.Lane, deposit.Number, deposit.Entry, before)
		if err != nil {
			return err
		}
		if len(copies) == 1 && copies[0].Outcome.Skipped() {
			displaced[skip{copies[0].Tx, deposit.Recipient, deposit.Amount}] = true
		}
	}
	for i, payout := range payouts {
		if payout.suspicion != forgedRefund || len(displaced) == 0 {
			continue
		}
		refund, err := selectOne(t, selectByID, scanSent, protocol.Brindle, payout.Lane, int64(payout.Number))
		if err != nil {
			return err
		}
		if refund != nil && refund.Entry == payout.Entry && displaced[skip{refund.Tx, payout.Sender, payout.Amount}] {
			payouts[i].suspicion = displacedRefund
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
		debts, err := selectAll(t, selectDebtsOf, func(rows *sql.Rows) (Debt, error) {
			debt := Debt{Creditor: creditor}
			err := rows.Scan(&debt.Pos, &debt.Change, &debt.Paid, &debt.InPart)
			return debt, err
		}, creditor[:])
		if !slices.ContainsFunc(debts, func(debt Debt) bool { return !debt.Paid }) {
			debts = nil
		}
		for i := 0; err == nil && i < len(debts); i++ {
			err = t.exec(unsettle, debts[i].Pos)
		}
		if err == nil {
			err = t.settle(debts)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
