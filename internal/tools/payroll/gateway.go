package payroll

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// gatewayWait is how long a gateway that is full or away is asked, before the run says so.
const gatewayWait = 10 * time.Second

// gateway has a company's treasury pay.
type gateway struct {
	client  *payments.Client
	account payments.Account
	// run begins each idempotency key. A failed payment keeps its key, so a later run needs new ones. The ledger_reference
	// is what pays a row once, and the gateway takes no second payment for it while the first may still be made.
	run string
}

// Gateway returns one run's route through a gateway, and the account that it pays from.
func Gateway(ctx context.Context, client *payments.Client) (_ Route, treasury common.Address, _ error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayWait)
	defer cancel()
	account, err := client.Account(ctx)
	if _, isRefusal := errors.AsType[*payments.Error](err); isRefusal {
		err = refuse("the gateway says: %w", err)
	}
	return &gateway{client, account, rand.Text()}, account.Treasury, err
}

func (g *gateway) reserve(direction protocol.Direction) protocol.Amount {
	if direction == protocol.Payouts {
		return g.account.Float
	}
	return 0
}

func (g *gateway) admit(rows []*Row) error {
	key := g.account.APIKey
	if !slices.Contains(key.Scopes, "pay") {
		return refuse(`the API key %q does not have the scope "pay"`, key.Name)
	}
	if due, _ := Tally(rows); key.DailyAmount != 0 && due.Amount > key.DailyAmount {
		return refuse("the unpaid rows need %s, and the API key %q may pay %s a day", due.Amount, key.Name, key.DailyAmount)
	}
	var problems Problems
	for _, row := range rows {
		if key.MaxAmount != 0 && row.Amount > key.MaxAmount {
			problems = append(problems, Problem{row.Number, fmt.Sprintf("%s is more than the API key %q may pay at once, %s", row.Amount, key.Name, key.MaxAmount)})
		}
	}
	return problems.orNil()
}

func (g *gateway) offer(ctx context.Context, direction protocol.Direction, rows []*Row) error {
	requests := make([]payments.Keyed, len(rows))
	for i, row := range rows {
		requests[i] = payments.Keyed{IdempotencyKey: fmt.Sprintf("payroll-%s-%d", g.run, row.Number), Request: payments.Request{
			Direction: direction, Recipient: row.Recipient, Amount: row.Amount, Reference: row.Reference, LedgerReference: row.Reference,
		}}
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayWait)
	defer cancel()
	results, err := g.client.CreateMany(ctx, requests)
	for i, result := range results {
		switch row, payment := rows[i], result.Payment; {
		case payment != nil:
			row.Detail = strings.TrimSpace(fmt.Sprintf("the gateway's %s is %s. %s", payment.ID, payment.Status, payment.Reason.Message))
			if payment.Status == payments.Failed || payment.Status == payments.Cancelled {
				row.Result = Failed
			}
		case result.Error == nil:
			row.Detail = "the gateway's queue is full, or it is out of reach: " + err.Error()
		case result.Error.Code == payments.ReferenceInUse:
			row.Detail = "an earlier request is on its way: " + result.Error.Error()
		default:
			row.Result, row.Detail = Failed, "the gateway says: "+result.Error.Error()
		}
	}
	if errors.Is(err, payments.ErrUnknown) {
		return nil
	}
	return err
}
