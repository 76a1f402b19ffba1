package index

import (
	"database/sql"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Credit is money for an account that is neither end of its transfers. One ledger's logs show all of it, so a statement adds up
// these rows, and no repair changes them.
type Credit struct {
	Place
	Account common.Address
	Kind    creditKind
	transfer.Total
}

// creditKind is stored.
type creditKind uint8

const (
	repaidCredit   creditKind = iota // minted to a filler
	returnedCredit                   // paid to the refund address of an onward burn that did not go on
	feesCredit                       // paid by the owners of orders
)

var (
	insertCredit  = prepareInsertion("@credits", "pos, time, account, kind, count, amount", "")
	deleteCredits = prepare("DELETE FROM @credits WHERE pos >= $1 AND pos < $2")
	selectCredits = prepare(`SELECT kind, pos >= $4, CAST(SUM(count) AS BIGINT), CAST(SUM(amount) AS BIGINT) FROM @credits
		WHERE account = $1 AND time >= $2 AND time < $3 GROUP BY 1, 2`)
)

func (c *Credit) values() []any {
	return []any{int64(c.Pos), int64(c.Time), c.Account[:], int64(c.Kind), int64(c.Count), int64(c.Amount)}
}

// credit adds a Credit, or adds to the one before if that is like it.
func (f *Facts) credit(at Place, account common.Address, kind creditKind, amount protocol.Amount) {
	if n := len(f.Credits) - 1; n < 0 || f.Credits[n].Tx != at.Tx || f.Credits[n].Account != account || f.Credits[n].Kind != kind {
		f.Credits = append(f.Credits, Credit{Place: at, Account: account, Kind: kind})
	}
	f.Credits[len(f.Credits)-1].Add(transfer.Total{Count: 1, Amount: amount})
}

func (a *accountant) addCredits() error {
	return a.each(selectCredits, []any{a.account[:], int64(a.from), int64(a.to), int64(PosOf(protocol.Brindle, 0))}, func(rows *sql.Rows) error {
		var kind creditKind
		var isOnBrindle bool
		var total transfer.Total
		err := rows.Scan(&kind, &isOnBrindle, &total.Count, &total.Amount)
		book := &a.result.Ashgrove
		if isOnBrindle {
			book = &a.result.Brindle
		}
		switch kind {
		case repaidCredit:
			book.Repaid.Add(total)
		case returnedCredit:
			book.Returned.Add(total)
		case feesCredit:
			book.OrderFeesEarned.Add(total)
		default:
			err = errors.Join(err, errDamaged)
		}
		return err
	})
}
