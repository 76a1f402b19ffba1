// Package payroll pays the rows of a CSV file, each once. docs/payrolls.md is its manual.
//
// Only the ledger says what is paid: each row's reference is its payer's text reference there, and
// search.go tells how other accounts' payments of it are found. So a run keeps no state that
// a later run needs, except the record of its payer, its rows, and which of them it saw leave.
package payroll

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Result is what has become of a row.
type Result string

// The results.
const (
	Pending     Result = "pending"       // the ledger does not show it, though it may be on its way there
	Sent        Result = "sent"          // it has left the payer, and has not ended for good
	Paid        Result = "paid"          // the recipient has it, in a final block
	PaidByOther Result = "paid_by_other" // an account that the file does not name has made the very same payment
	Reduced     Result = "reduced"       // the recipient has what a wind-down leaves of it
	Refunded    Result = "refunded"      // the payer has it back
	Owed        Result = "owed"          // the Escrow keeps it for a recipient whom the dollar blocks
	Cancelled   Result = "cancelled"     // the payer has cancelled its reference
	Conflict    Result = "conflict"      // its reference has paid something else
	Failed      Result = "failed"        // the bridge or the gateway refuses it
	Unknown     Result = "unknown"       // it has left the payer, and the ledgers do not show who got it
)

// Results lists them all.
var Results = []Result{Paid, PaidByOther, Sent, Pending, Reduced, Refunded, Owed, Cancelled, Conflict, Failed, Unknown}

// Payer is what has references of its own: an account, in one direction of one route.
type Payer struct {
	Address   common.Address     `json:"payer,omitzero"`
	Direction protocol.Direction `json:"direction,omitempty"`
	Route     string             `json:"route,omitempty"` // empty for the first
}

// PayerOn returns an account as a payer on a route.
func PayerOn(route protocol.Route, account common.Address, direction protocol.Direction) Payer {
	if route.IsFirst {
		route.Name = ""
	}
	return Payer{account, direction, route.Name}
}

func (p Payer) String() string {
	return fmt.Sprintf("%s (%s)", p.Address, path.Join(p.Route, string(p.Direction)))
}

func (p Payer) compare(other Payer) int { return strings.Compare(p.String(), other.String()) }

// opposite is the same account in the other direction.
func (p Payer) opposite() Payer { return Payer{p.Address, p.Direction.Reverse(), p.Route} }

// Row is one payment of a file, and what the ledgers last showed of it.
type Row struct {
	Number    int             `json:"row"`
	Reference string          `json:"reference"`
	Recipient common.Address  `json:"recipient"`
	Amount    protocol.Amount `json:"amount"`
	Outcome

	run            *Run    // nil in a line of results
	spelling       string  // the reference as the file has it
	named          *payers // by the file
	request        string  // the ID of a gateway's payment that had its reference before this run
	mayBeSent      bool    // a transaction, or a request that got no answer, may carry it
	isTied         bool    // a gateway has no request of it, and takes one only with the route's name before its reference
	isPaidOpposite bool    // the payer has made this very payment in the other direction

	others      []Payer     // The search has seen them pay its reference to its recipient.
	namesake    *sighting   // another account's payment of its reference to somebody else
	lookalike   common.Hash // a recent transaction in which the payer made this payment under another text
	isInResults bool        // the file's own results have it

	lot             *lot // in which it may have been filled
	left            departure
	landmarks       []landmark         // all that earlier runs gave it, on whichever deployment
	isSeenFinal     bool               // this run has seen its payment final
	isArchivedFinal bool               // so has an earlier one, by the archive
	isOnlyForetold  bool               // this run has recorded its departure, and not yet sent it
	carriedBy       *transfer.MinBlock // the blocks at which a gateway saw its payment end
}

// Outcome is the part of a row that changes.
type Outcome struct {
	Result Result `json:"result,omitempty"`
	Payer
	Tx       common.Hash `json:"transaction,omitzero"`
	Transfer transfer.ID `json:"transfer,omitzero"`
	Detail   string      `json:"detail,omitempty"`
	// PaidOut is what arrived of a row that is Reduced, or came back of one that a wind-down has Refunded.
	PaidOut *protocol.Amount `json:"paid_out,omitempty"`

	other       Payer  // the ledger records the row for it
	block       uint64 // that of Tx
	isFinal     bool   // no reorg is expected to free its reference
	isSetAside  bool   // it is pending, and this run neither offers it nor waits for it
	isInstant   bool   // it was paid on Brindle, without crossing the bridge
	isReturned  bool   // what its reference paid was refunded
	isOthers    bool   // Tx is of an account that the file does not name
	isUnguarded bool   // the contracts would take the row beside that Tx
}

// hasEnded reports whether a run has nothing more to wait for.
func (o Outcome) hasEnded() bool {
	return o.Result == Failed || o.isSetAside || o.isFinal && o.Result != Sent
}

func (r *Row) order(direction protocol.Direction) client.Order {
	order := client.Order{Direction: direction, To: r.Recipient, Amount: r.Amount, Reference: r.Reference}
	if r.run != nil {
		order.NewSince, order.IsRow = r.run.NewSince, r.run.hasRows[direction.Source()]
		order.Fast = r.run.Fast && direction == protocol.Deposits
	}
	return order
}

// debit is what a row takes from its payer, which includes any filler's fee.
func (r *Row) debit() protocol.Amount { return r.order(r.run.Payer.Direction).Debit() }

func debitOf(rows []*Row) (sum protocol.Amount) {
	for _, row := range rows {
		sum += row.debit()
	}
	return sum
}

func (o *Outcome) setAside(why string) {
	*o = Outcome{Result: Pending, Payer: o.Payer, Detail: why, isSetAside: true}
}

// giveUp ends the run's attempts at a row. It has failed only if nothing that was sent can still pay it.
func (r *Row) giveUp(why string) {
	if r.mayBeSent {
		r.setAside(why + "; an earlier attempt may still pay it")
	} else {
		r.Result, r.Detail = Failed, why
	}
}

func ordersOf(rows []*Row, direction protocol.Direction) []client.Order {
	orders := make([]client.Order, len(rows))
	for i, row := range rows {
		orders[i] = row.order(direction)
	}
	return orders
}

func (r *Row) pays(to common.Address, amount protocol.Amount) bool {
	return r != nil && r.Recipient == to && r.Amount == amount
}

// Sum counts some rows.
type Sum struct {
	Rows   int             `json:"rows"`
	Amount protocol.Amount `json:"amount"`
}

// Tally sums all rows, and those of each result.
func Tally(rows []*Row) (total Sum, byResult map[Result]Sum) {
	byResult = map[Result]Sum{}
	for _, row := range rows {
		total = Sum{total.Rows + 1, total.Amount + row.Amount}
		if sum := byResult[row.Result]; row.Result != "" {
			byResult[row.Result] = Sum{sum.Rows + 1, sum.Amount + row.Amount}
		}
	}
	return total, byResult
}

func those(rows []*Row, keep func(*Row) bool) (kept []*Row) {
	for _, row := range rows {
		if keep(row) {
			kept = append(kept, row)
		}
	}
	return kept
}

// Problem is why one row cannot be paid.
type Problem struct {
	Row   int    `json:"row"`
	Cause string `json:"cause"`
}

// Problems refuses a file. It matches client.ErrRefused.
type Problems []Problem

func (p Problems) Error() string {
	const mostShown = 20
	var text strings.Builder
	text.WriteString(client.ErrRefused.Error() + ":")
	for _, problem := range p[:min(len(p), mostShown)] {
		fmt.Fprintf(&text, "\n  row %d: %.500s", problem.Row, problem.Cause)
	}
	if len(p) > mostShown {
		fmt.Fprintf(&text, "\n  and %d more, which --json lists", len(p)-mostShown)
	}
	return text.String()
}

// Unwrap returns client.ErrRefused.
func (Problems) Unwrap() error { return client.ErrRefused }

func (p Problems) orNil() error {
	if len(p) == 0 {
		return nil
	}
	slices.SortStableFunc(p, func(a, b Problem) int { return cmp.Compare(a.Row, b.Row) })
	return p
}

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", client.ErrRefused, fmt.Errorf(format, args...))
}
