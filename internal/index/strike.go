package index

import (
	"cmp"
	"database/sql"
	"slices"

	"trestle.example/trestle/protocol"
)

// A repair names a creditor and a sum, and not the payouts that it voids. This file works them out from Ashgrove's facts alone,
// since Brindle's may not be indexed yet.

// suspicion says how likely a repair is to have meant a parked payout.
type suspicion int

const (
	forgedRefund suspicion = iota // It refunds a deposit that the Vault's outbox does not have.
	rewoundEntry                  // The repair took the inbox back to before it, so it may be forged.
	trueDebt                      // Only a wrong repair strikes it.
)

type parked struct {
	Consumed
	suspicion suspicion
}

var (
	selectParked = prepare("SELECT " + consumedColumns + " FROM consumed WHERE recipient = $1 AND pos < $2 AND outcome = 1 AND settled = 0")
	wasRewound   = prepare("SELECT tx FROM rewound WHERE recipient = $1 AND sender = $2 AND amount = $3 AND kind = $4 AND repair > $5")
	settleOne    = prepare("UPDATE consumed SET settled = $2 WHERE pos = $1")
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
