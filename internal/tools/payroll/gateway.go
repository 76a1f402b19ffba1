package payroll

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// gatewayWait is how long a gateway that is full or away is asked, before the run says so.
const gatewayWait = 10 * time.Second

// cancelledDetail ends the Detail of a row that no run through that gateway will pay, whichever machine it is on.
const cancelledDetail = " is cancelled; to pay the row after all, give it a new reference"

// gateway has a company's treasury pay.
type gateway struct {
	client  *payments.Client
	account payments.Account
	// attempts counts the idempotency keys of each row that are spent, on a payment that had failed before this run or on a refusal.
	attempts map[*Row]int
	// wasOpen has the rows whose present payment this run has seen on its way.
	wasOpen map[*Row]bool
	// hasOtherSpeed has the rows whose present key an earlier run has used at the other speed.
	hasOtherSpeed map[*Row]bool
}

func newGateway(client *payments.Client, account payments.Account) *gateway {
	return &gateway{client, account, map[*Row]int{}, map[*Row]bool{}, map[*Row]bool{}}
}

// Gateway returns one run's channel through a gateway, given a client of the run's route, and the account that it pays from.
func Gateway(ctx context.Context, client *payments.Client, bridge protocol.Deployment) (_ Channel, treasury common.Address, _ error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayWait)
	defer cancel()
	account, err := client.Account(ctx)
	if _, isRefusal := errors.AsType[*payments.Error](err); isRefusal {
		err = refuse("the gateway says: %w", err)
	}
	if id, token := account.BrindleChainID, account.BackedToken; id != 0 && (id != bridge.Brindle.ChainID || token != bridge.Brindle.Token) {
		err = refuse("the gateway pays over another bridge, whose token is %s on chain %d; the client's file names %s on chain %d",
			token, id, bridge.Brindle.Token, bridge.Brindle.ChainID)
	}
	return newGateway(client, account), account.Treasury, err
}

func (g *gateway) reserve(direction protocol.Direction) protocol.Amount {
	if direction == protocol.Payouts {
		return g.account.Float
	}
	return 0
}

var paymentID = regexp.MustCompile(`pay_[0-9a-f]{16,}`)

// paymentIn returns the ID that a gateway's refusal or a row's detail names, if any.
func paymentIn(text string) string { return paymentID.FindString(text) }

func (*gateway) announce(rows []*Row) {
	for _, row := range rows {
		if row.Detail = "the gateway may have it"; row.request != "" {
			row.Detail += " as " + row.request
		}
	}
}

// refused leaves the row to the gateway, which alone can say that it will not pay it.
func (*gateway) refused(*Row, string) {}

// keyOf begins a row's idempotency keys. Every run has the same, so it meets the payment that an earlier run made, and learns of its cancellation.
// The ledger_reference is what pays a row once, and the gateway takes no second payment for it while the first may still be made.
func keyOf(direction protocol.Direction, row *Row) string {
	return fmt.Sprintf("payroll-%.16x-", sha256.Sum256(fmt.Appendf(nil, "%s %x %d %s", direction, row.Recipient[:], uint64(row.Amount), row.ledgerReference())))
}

func requestOf(direction protocol.Direction, row *Row) payments.Request {
	order := row.order(direction)
	request := payments.Request{Direction: direction, Recipient: row.Recipient, Amount: row.Amount, Reference: row.Reference, LedgerReference: row.ledgerReference(), Row: order.IsRow}
	if order.Fast {
		request.Speed = payments.Fast
	}
	return request
}

func (g *gateway) offer(ctx context.Context, direction protocol.Direction, rows []*Row) error {
	if err := g.follow(ctx, direction, those(rows, func(row *Row) bool { return row.request != "" })); err != nil {
		return err
	}
	creating, cancel := context.WithTimeout(ctx, gatewayWait)
	defer cancel()
	var err error
	for fresh := those(rows, func(row *Row) bool { return row.request == "" && row.Result != Conflict }); len(fresh) > 0 && err == nil; {
		fresh, err = g.create(creating, direction, fresh)
	}
	if err = cmp.Or(g.findCorrections(ctx, direction, rows), err); errors.Is(err, payments.ErrUnknown) {
		return nil
	}
	return err
}

// findCorrections keeps a cancelled row pending if another payment has taken its reference since, as a correction of the row does.
func (g *gateway) findCorrections(ctx context.Context, direction protocol.Direction, rows []*Row) error {
	cancelled := those(rows, func(row *Row) bool { return row.Result == Failed && strings.HasSuffix(row.Detail, cancelledDetail) })
	for _, row := range cancelled {
		row.Result = Pending
	}
	return forEach(ctx, cancelled, func(ctx context.Context, row *Row) error {
		ctx, cancel := context.WithTimeout(ctx, gatewayWait)
		defer cancel()
		page, err := g.client.List(ctx, payments.Filter{LedgerReference: row.ledgerReference(), Direction: direction})
		isOpen := func(p payments.Payment) bool {
			return p.LedgerReference == row.ledgerReference() && !isUnpaid(p.Status)
		}
		if i := slices.IndexFunc(page.Payments, isOpen); i >= 0 {
			row.request, row.Detail = page.Payments[i].ID, "a later request is on its way: "+page.Payments[i].ID
		} else if err == nil {
			row.Result = Failed
		}
		return err
	})
}

// create asks for each row's payment, and returns the rows that need their next key.
func (g *gateway) create(ctx context.Context, direction protocol.Direction, rows []*Row) (again []*Row, _ error) {
	requests := make([]payments.Keyed, len(rows))
	for i, row := range rows {
		requests[i] = payments.Keyed{IdempotencyKey: fmt.Sprint(keyOf(direction, row), g.attempts[row]), Request: requestOf(direction, row)}
		if request := &requests[i].Request; g.hasOtherSpeed[row] && request.Speed == payments.Fast {
			request.Speed = payments.Standard
		} else if g.hasOtherSpeed[row] {
			request.Speed = payments.Fast
		}
	}
	results, err := g.client.CreateMany(ctx, requests)
	for i, result := range results {
		switch row, payment := rows[i], result.Payment; {
		case result.Error != nil && row.needsTying(result.Error):
			row.isTied, g.attempts[row], g.hasOtherSpeed[row] = true, 0, false
			again = append(again, row)
		case payment != nil && g.failedBefore(row, payment), result.Error != nil && result.Error.Repeat:
			g.attempts[row], g.hasOtherSpeed[row] = g.attempts[row]+1, false
			again = append(again, row)
		case payment != nil:
			g.note(row, payment)
		case result.Error == nil:
			row.mayBeSent, row.Detail = true, "the gateway has not taken it yet: "+err.Error()
		case result.Error.Code == payments.IdempotencyConflict && direction == protocol.Deposits && !g.hasOtherSpeed[row]:
			g.hasOtherSpeed[row], again = true, append(again, row)
		case result.Error.Code == payments.ReferenceInUse && paymentIn(result.Error.Message) == "": // Each further try would spend a key.
			row.setAside("the gateway says: " + result.Error.Error())
		case result.Error.Code == payments.ReferenceInUse:
			row.request, g.wasOpen[row], row.mayBeSent = paymentIn(result.Error.Message), true, true
			row.Detail = "an earlier request is on its way: " + result.Error.Error()
		default:
			row.giveUp("the gateway says: " + result.Error.Error())
		}
	}
	return again, err
}

// follow looks at the payments that hold some rows' references under other keys, and lets go of those that no longer stand for their rows.
// SECURITY: until then the row is not offered, or a cancellation would free its reference only for the run to take it.
func (g *gateway) follow(ctx context.Context, direction protocol.Direction, rows []*Row) error {
	var mu sync.Mutex
	err := forEach(ctx, rows, func(ctx context.Context, row *Row) error {
		ctx, cancel := context.WithTimeout(ctx, gatewayWait)
		defer cancel()
		payment, err := g.client.Get(ctx, row.request)
		mu.Lock()
		defer mu.Unlock()
		refusal, _ := errors.AsType[*payments.Error](err)
		isForgotten := errors.Is(err, payments.NotFound) || errors.Is(err, payments.PaymentUnknown) || errors.Is(err, payments.PaymentPruned) // A proxy's 404 is none of them.
		switch {
		case err != nil && !isForgotten:
			row.Detail = fmt.Sprintf("the gateway does not say what has become of %s: %v", row.request, err)
			return err
		case isForgotten && refusal.PrunedStatus() == payments.Cancelled:
			g.note(row, &payments.Payment{ID: row.request, Progress: payments.Progress{Status: payments.Cancelled}})
		case !isForgotten && payment.Route != g.account.Route && !isUnpaid(payment.Status):
			row.Result, row.isFinal, row.request = Conflict, true, ""
			row.Detail = fmt.Sprintf("its reference belongs to the gateway's %s, of %s to %s on the route %s; restore or delete the row", payment.ID, payment.Amount, payment.Recipient, payment.Route)
		case isForgotten, strings.HasPrefix(payment.IdempotencyKey, keyOf(direction, row)), g.failedBefore(row, &payment),
			isUnpaid(payment.Status) && !row.pays(payment.Recipient, payment.Amount):
			row.request, g.wasOpen[row] = "", false
		default:
			g.note(row, &payment)
		}
		return nil
	})
	if errors.Is(err, payments.ErrUnknown) {
		return nil
	}
	return err
}

// requestsAtOnce bounds what is asked one by one.
const requestsAtOnce = 4

func forEach[T any](ctx context.Context, all []T, ask func(context.Context, T) error) error {
	requests, asking := errgroup.WithContext(ctx)
	requests.SetLimit(requestsAtOnce)
	for i := 0; i < len(all) && asking.Err() == nil; i++ {
		requests.Go(func() error { return ask(asking, all[i]) })
	}
	return cmp.Or(requests.Wait(), ctx.Err())
}

func isUnpaid(status payments.Status) bool {
	return status == payments.Failed || status == payments.Cancelled
}

func (g *gateway) failedBefore(row *Row, payment *payments.Payment) bool {
	return payment.Status == payments.Failed && !g.wasOpen[row] && !isAnothersRow(row, payment)
}

// Until 0.3.0, a gateway failed a row as paid_elsewhere if another account had sent it, and named that account so.
var otherSender = regexp.MustCompile(`run the payroll again with --earlier-payer (0x[[:xdigit:]]{40})`)

// otherSenderIn returns the account that such a reason names, or the zero address.
func otherSenderIn(text string) common.Address {
	if found := otherSender.FindStringSubmatch(text); found != nil {
		return common.HexToAddress(found[1])
	}
	return common.Address{}
}

// isAnothersRow reports whether a payment has failed because of an account whose references the run does not look up.
func isAnothersRow(row *Row, payment *payments.Payment) bool {
	return payment.Reason.Code == "paid_elsewhere" && !slices.Contains(row.named.earlier, otherSenderIn(payment.Reason.Message))
}

func (g *gateway) note(row *Row, payment *payments.Payment) {
	g.wasOpen[row], row.mayBeSent = true, true
	row.Detail = strings.TrimSpace(fmt.Sprintf("the gateway's %s is %s. %s", payment.ID, payment.Status, payment.Reason.Message))
	if payment.Status == payments.Cancelled {
		row.Detail = "the gateway's " + payment.ID + cancelledDetail
	}
	if isAnothersRow(row, payment) { // SECURITY: the row has not failed, and must not be paid another way.
		row.setAside(row.Detail + ". In place of that flag, put the address in a column earlier_payer")
	} else if payment.Reason.Code == string(sending.RowPaid) { // The run's next look at the ledger finds who has paid it.
		return
	} else if isUnpaid(payment.Status) {
		row.Result = Failed
	} else if payment.Status.Ended() || payment.Status == payments.Owed {
		row.carriedBy = &transfer.MinBlock{payment.AsOf.Ashgrove, payment.AsOf.Brindle}
	}
}
