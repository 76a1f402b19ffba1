package transfer

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Statement is what one account did with the bridge in a period. Each movement counts at the time of the block that made it.
type Statement struct {
	Account  common.Address `json:"account"`
	Route    string         `json:"route"`
	From     time.Time      `json:"from" doc:"The period's first second."`
	To       time.Time      `json:"to" doc:"The first second after the period."`
	Final    bool           `json:"final" doc:"Both ledgers have a final block after the period, and agree. Until then the figures can change."`
	Ashgrove Book           `json:"ashgrove" doc:"The account's dollars, and its deposits."`
	Brindle  Book           `json:"brindle" doc:"The account's backed tokens, and its burns."`
	Notes    []string       `json:"notes,omitempty" nullable:"false" doc:"What the figures leave out, in words."`
	AsOf     AsOf           `json:"as_of"`
}

// Book returns one ledger's part.
func (s *Statement) Book(side protocol.Side) *Book { return [...]*Book{&s.Ashgrove, &s.Brindle}[side] }

// Book is one ledger's part of a Statement. All amounts are at face value.
type Book struct {
	Ledger  string  `json:"ledger_name" example:"cedar" doc:"The ledger's name in the network."`
	Opening Balance `json:"opening" doc:"At the last block before the period."`
	Closing Balance `json:"closing" doc:"At the last block of the period, up to as_of."`
	Flows
	Rewound  Total       `json:"rewound" doc:"Paid to the account by deliveries that a repair has since rewound: forgeries, and copies of voided transfers."`
	Debt     Debts       `json:"debt" doc:"What the Escrow owes the account. It is all zeros on Brindle."`
	Outside  *Difference `json:"outside,omitempty" doc:"The change of balance that the bridge's transfers do not explain, such as instant payments and other token transfers. It is worked out by subtraction, and checks nothing. Absent unless both balances are known."`
	FeesWei  string      `json:"fees_wei" pattern:"^[0-9]+$" doc:"The bridge's fees for sent, in the ledger's native token, whoever paid them. Gas is not included."`
	Unpriced uint64      `json:"unpriced,omitempty" doc:"How many of sent are left out of fees_wei, because the index does not know their fee."`
}

// Flows are the sums of an account's transfers on one ledger. What was in flight before, plus what was sent, equals what was
// delivered, passed on, refunded, owed and voided, plus what is in flight.
type Flows struct {
	Sent            Total           `json:"sent" doc:"Deposited or burned by the account."`
	Received        Total           `json:"received" doc:"Minted or released to the account."`
	Filled          Total           `json:"filled" doc:"Paid to the account by fillers of fast deposits, less their fees. Those deposits are not in received."`
	Repaid          Total           `json:"repaid" doc:"Minted to the account for the fills that it made. What it paid for them counts as outside."`
	Returned        Total           `json:"returned" doc:"Paid to the account as the refund address of onward transfers."`
	OrderFees       Total           `json:"order_fees" doc:"Paid by the account, on top of sent, for having its orders submitted."`
	OrderFeesEarned Total           `json:"order_fees_earned" doc:"Paid to the account as the fees of orders."`
	PassedOn        Total           `json:"passed_on" doc:"The account's onward burns that reached Ashgrove, and its onward deposits that were paid to their refund addresses."`
	Refunded        Total           `json:"refunded" doc:"The account's deposits that were paid back to it."`
	Delivered       Total           `json:"delivered" doc:"The account's transfers from this ledger that reached their recipients, or repaid their fillers."`
	Owed            Total           `json:"owed" doc:"The account's transfers from this ledger that became debts, or whose refunds did."`
	Voided          Total           `json:"voided" doc:"The account's transfers from this ledger that were passed over after a repair."`
	InFlightBefore  Total           `json:"in_flight_before" doc:"The account's transfers from this ledger that were on their way, or on their way back, when the period began."`
	InFlight        Total           `json:"in_flight" doc:"The same when the period ended."`
	Incoming        Total           `json:"incoming" doc:"Transfers to the account on this ledger that were on their way when the period ended."`
	Loss            protocol.Amount `json:"loss" doc:"What a wind-down kept back from the payments to the account."`
}

// Total is a number of transfers and their sum.
type Total struct {
	Count  uint64          `json:"count"`
	Amount protocol.Amount `json:"amount"`
}

// Add adds another total.
func (t *Total) Add(other Total) { t.Count, t.Amount = t.Count+other.Count, t.Amount+other.Amount }

// Debts is the Escrow's account with one creditor.
type Debts struct {
	Opening protocol.Amount `json:"opening"`
	Added   protocol.Amount `json:"added" doc:"Payouts that the dollar refused, and struck debts that were restored."`
	Paid    protocol.Amount `json:"paid"`
	Struck  protocol.Amount `json:"struck"`
	Closing protocol.Amount `json:"closing"`
}

// Balance is an account's tokens at a block.
type Balance struct {
	Block   *uint64          `json:"block,omitempty" doc:"Absent if the nodes could not be asked which block it is."`
	Amount  *protocol.Amount `json:"amount,omitempty" doc:"What the token itself reports. Absent if the nodes could not say."`
	Missing string           `json:"missing,omitempty" doc:"Why amount is absent, in words."`
}

// NodeRateSpent is the one reason for a missing balance that goes away when the statement is asked for again.
const NodeRateSpent = "This replica's node_rate is spent. Ask again in a second."

// PaidIn is what the bridge paid to the account.
func (b *Book) PaidIn() protocol.Amount {
	return b.Received.Amount + b.Refunded.Amount + b.Repaid.Amount + b.Returned.Amount + b.Rewound.Amount + b.Debt.Paid - b.Loss
}

// SetBalances also sets Outside, if both are known.
func (b *Book) SetBalances(opening, closing Balance) {
	b.Opening, b.Closing, b.Outside = opening, closing, nil
	if opening.Amount != nil && closing.Amount != nil {
		b.Outside = new(Difference(*closing.Amount - *opening.Amount + b.Sent.Amount + b.OrderFees.Amount - b.PaidIn() - b.Filled.Amount - b.OrderFeesEarned.Amount))
	}
}

// Difference is an amount that may be negative.
type Difference int64

func (d Difference) String() string {
	if d < 0 {
		return "-" + protocol.Amount(-d).String()
	}
	return protocol.Amount(d).String()
}

// MarshalText implements encoding.TextMarshaler.
func (d Difference) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Difference) UnmarshalText(text []byte) error {
	digits, isNegative := strings.CutPrefix(string(text), "-")
	var size protocol.Amount
	if err := size.UnmarshalText([]byte(digits)); err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a difference of amounts, such as -12.5", text)
	}
	if *d = Difference(size); isNegative {
		*d = -*d
	}
	return nil
}
