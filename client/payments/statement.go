package payments

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Statement is what a gateway did in a period. Each movement counts at the time of its block, and only final blocks count.
type Statement struct {
	Route string `json:"route"`
	// AshgroveName and BrindleName are what a sentence calls the route's two ledgers.
	AshgroveName string `json:"ashgrove_name"`
	BrindleName  string `json:"brindle_name"`

	Treasury common.Address `json:"treasury"`
	From     time.Time      `json:"from" doc:"The period's first second."`
	To       time.Time      `json:"to" doc:"The first second after the period."`
	Through  time.Time      `json:"through" doc:"The figures cover the blocks before this time. It is earlier than to until the statement is final."`
	Final    bool           `json:"final" doc:"The gateway has booked the whole period on both ledgers."`
	Missing  []string       `json:"missing,omitempty" nullable:"false" doc:"What the sums lack, in words. Absent if they are whole."`

	Revenue protocol.Amount `json:"revenue,omitzero" doc:"That of all flows together."`

	Deposits          Flow `json:"deposits" doc:"From the treasury to others."`
	Payouts           Flow `json:"payouts" doc:"Burned by the treasury."`
	Instant           Flow `json:"instant" doc:"Paid from the float."`
	Refills           Flow `json:"refills" doc:"The treasury's deposits to itself, which refill the float."`
	SponsoredDeposits Flow `json:"sponsored_deposits" doc:"Customers' orders, which move no money of the treasury's unless they pay it."`
	SponsoredPayouts  Flow `json:"sponsored_payouts"`

	Ashgrove Book `json:"ashgrove" doc:"The treasury's dollars."`
	Brindle  Book `json:"brindle" doc:"The treasury's backed tokens, which are the float."`
}

// Book returns one ledger's part.
func (s *Statement) Book(side protocol.Side) *Book { return [...]*Book{&s.Ashgrove, &s.Brindle}[side] }

// Kind names a Flow, or else a Line that is no payment.
type Kind string

// The kinds.
const (
	Deposit          Kind = "deposit"
	Payout           Kind = "payout"
	InstantPayment   Kind = "instant"
	Refill           Kind = "refill"
	SponsoredDeposit Kind = "sponsored_deposit"
	SponsoredPayout  Kind = "sponsored_payout"
	Transaction      Kind = "transaction"
)

// Kinds lists the kinds of payment.
var Kinds = [...]Kind{Deposit, Payout, InstantPayment, Refill, SponsoredDeposit, SponsoredPayout}

// Flows returns the sums of each kind of payment.
func (s *Statement) Flows() map[Kind]*Flow {
	return map[Kind]*Flow{
		Deposit: &s.Deposits, Payout: &s.Payouts, InstantPayment: &s.Instant, Refill: &s.Refills,
		SponsoredDeposit: &s.SponsoredDeposits, SponsoredPayout: &s.SponsoredPayouts,
	}
}

// Flow sums one kind of payment at face value. What was in flight before, plus what was sent, equals what was delivered, refunded
// and voided, plus what is in flight.
type Flow struct {
	InFlightBefore transfer.Total  `json:"in_flight_before"`
	Sent           transfer.Total  `json:"sent" doc:"Taken from their senders."`
	Delivered      transfer.Total  `json:"delivered" doc:"Paid to their recipients."`
	Refunded       transfer.Total  `json:"refunded" doc:"Paid back to their senders."`
	Voided         transfer.Total  `json:"voided" doc:"Struck by a repair. They count when the gateway saw that."`
	InFlight       transfer.Total  `json:"in_flight" doc:"On their way, on their way back, or kept as debts when the period ended."`
	Owed           transfer.Total  `json:"owed" doc:"The part of in_flight that was debts, and still is. It falls when a debt is paid, even in a final statement."`
	Loss           protocol.Amount `json:"loss,omitzero" doc:"The part of delivered and refunded that a wind-down kept back."`

	Revenue protocol.Amount `json:"revenue,omitzero" doc:"The fees that the sent orders paid to the treasury, beside their amounts."`
	GasWei  string          `json:"gas_wei,omitempty" pattern:"^[0-9]+$" doc:"The sent payments' shares of the gas, on their source ledger. Absent if it is zero."`
	FeesWei string          `json:"fees_wei,omitempty" pattern:"^[0-9]+$" doc:"Their shares of the bridge's fees."`
}

// Book ties the payments to the treasury's tokens on one ledger. A partner's has only what its own payments did, and no balances or gas.
type Book struct {
	Opening  transfer.Balance     `json:"opening" doc:"At the last block before from."`
	Closing  transfer.Balance     `json:"closing" doc:"At the last block before through."`
	Paid     protocol.Amount      `json:"paid" doc:"What the gateway's payments took from the treasury."`
	Received protocol.Amount      `json:"received" doc:"What they paid to it, such as refills, refunds and revenue, less any loss in a wind-down."`
	Outside  *transfer.Difference `json:"outside,omitempty" doc:"The rest of the change of balance, such as a top-up. It is worked out by subtraction. Absent unless both balances are known."`
	Gas      []Gas                `json:"gas" nullable:"false" doc:"For the treasury, and for the sponsor's account."`

	Revenue        protocol.Amount `json:"revenue,omitzero" doc:"The part of received that is fees."`
	UnsharedGasWei string          `json:"unshared_gas_wei,omitempty" pattern:"^[0-9]+$" doc:"The gas that is no payment's share: transactions that carried none, and rounding."`
}

// Gas is what one account's transactions cost, in the ledger's native token.
type Gas struct {
	Account      common.Address `json:"account"`
	Transactions uint64         `json:"transactions"`
	Reverted     uint64         `json:"reverted" doc:"How many of them failed. They cost gas too."`
	GasWei       string         `json:"gas_wei" pattern:"^[0-9]+$" doc:"Including an OP Stack chain's fee for data."`
	FeesWei      string         `json:"fees_wei" pattern:"^[0-9]+$" doc:"Sent with the transactions as the bridge's fees. The fee of an order that was passed over comes back, and is in outside_wei."`
	OpeningWei   string         `json:"opening_wei,omitempty" pattern:"^[0-9]+$"`
	ClosingWei   string         `json:"closing_wei,omitempty" pattern:"^[0-9]+$"`
	OutsideWei   string         `json:"outside_wei,omitempty" pattern:"^-?[0-9]+$" doc:"The rest of the change of balance, by subtraction. Absent unless both balances are known."`
}

// Outcome is how far a Line had come when the period ended.
type Outcome string

// The outcomes. The last two are those of a Transaction.
const (
	InFlight     Outcome = "in_flight"
	StillOwed    Outcome = "owed"
	WasDelivered Outcome = "delivered"
	WasRefunded  Outcome = "refunded"
	WasVoided    Outcome = "voided"
	Ran          Outcome = "ran"
	Reverted     Outcome = "reverted"
)

// Line is a payment or a transaction that a Statement counts.
type Line struct {
	Kind    Kind           `json:"kind" enum:"deposit,payout,instant,refill,sponsored_deposit,sponsored_payout,transaction"`
	Outcome Outcome        `json:"outcome" enum:"in_flight,owed,delivered,refunded,voided,ran,reverted" doc:"When the period ended."`
	Ledger  string         `json:"ledger" doc:"That of source, by its name in the network file."`
	Sender  common.Address `json:"sender"`
	Source  Tx             `json:"source"`

	Account         string            `json:"account,omitempty"`
	ID              string            `json:"id,omitempty"`
	IdempotencyKey  string            `json:"idempotency_key,omitempty"`
	Reference       string            `json:"reference,omitempty"`
	LedgerReference string            `json:"ledger_reference,omitempty"`
	Metadata        map[string]string `json:"metadata,omitempty"`
	Recipient       common.Address    `json:"recipient,omitzero"`
	Amount          protocol.Amount   `json:"amount,omitzero"`
	SentEarlier     bool              `json:"sent_earlier,omitempty" doc:"It counts in in_flight_before, and not in sent."`
	Transfer        transfer.ID       `json:"transfer,omitzero"`
	Onward          string            `json:"onward,omitempty" doc:"The route on whose destination an onward payment is delivered."`
	Destination     Tx                `json:"destination,omitzero" doc:"Only if it was delivered or refunded."`
	PaidOut         *protocol.Amount  `json:"paid_out,omitempty" doc:"What was really delivered or refunded, in a wind-down."`
	Fill            Fill              `json:"fill,omitzero" doc:"What a filler paid the recipient. It is there once the outcome is not in_flight."`

	Revenue      protocol.Amount `json:"revenue,omitzero" doc:"The fee that it paid to the treasury. It and the shares are absent if it was sent earlier."`
	GasShareWei  string          `json:"gas_share_wei,omitempty" doc:"Its source transaction's gas, divided by the payments in that, and rounded down."`
	FeesShareWei string          `json:"fees_share_wei,omitempty" doc:"The same for the bridge's fees."`

	GasWei  string `json:"gas_wei,omitempty"`
	FeesWei string `json:"fees_wei,omitempty"`
}

// Format is a form in which a statement's lines are exported.
type Format string

// The formats.
const (
	CSV  Format = "csv"
	JSON Format = "json" // a list of Line
)

// statementTimeout is longer than a gateway works on a statement.
const statementTimeout = time.Minute

// Statement returns the sums of a period, both of whose ends are required.
func (c *Client) Statement(ctx context.Context, period transfer.Period) (Statement, error) {
	return call[Statement](ctx, c, c.statementRequest("", period))
}

// StatementLines starts to download a statement's lines. The caller closes the result. Reading it fails if it is cut short.
func (c *Client) StatementLines(ctx context.Context, period transfer.Period, format Format) (io.ReadCloser, error) {
	return call[io.ReadCloser](ctx, c, c.statementRequest("/lines."+url.PathEscape(string(format)), period))
}

func (c *Client) statementRequest(part string, period transfer.Period) outgoing {
	query := url.Values{"from": {period.From.Format(time.RFC3339Nano)}, "to": {period.To.Format(time.RFC3339Nano)}}
	return outgoing{method: http.MethodGet, path: "/v1/statement" + part + c.onRoute(query), leastTimeout: statementTimeout}
}
