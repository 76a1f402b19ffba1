package payments

import (
	"context"
	"net/http"
	"net/url"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// FeeRate is what a gateway charges in the token for sending one order.
type FeeRate struct {
	// Fixed is the dollars charged for each order.
	Fixed protocol.Amount `json:"fixed" toml:"fixed"`
	// ShareBps is a further charge, in ten-thousandths of the amount.
	ShareBps uint16 `json:"share_bps" toml:"share_bps" doc:"Ten-thousandths of the amount, rounded down to a millionth of a dollar."`
}

// Of returns the fee for an amount of up to protocol.MaxAmount.
func (r FeeRate) Of(amount protocol.Amount) protocol.Amount {
	return r.Fixed + amount*protocol.Amount(r.ShareBps)/10_000
}

// FeeSchedule has a rate for each direction. An onward order is a payout.
type FeeSchedule struct {
	Deposits FeeRate `json:"deposits" toml:"deposits"`
	Payouts  FeeRate `json:"payouts" toml:"payouts"`
}

// Rate returns that of one direction.
func (s FeeSchedule) Rate(direction protocol.Direction) FeeRate {
	if direction == protocol.Deposits {
		return s.Deposits
	}
	return s.Payouts
}

// Quote is what a customer's order must offer, for as long as the gateway keeps its schedule.
type Quote struct {
	Route     string             `json:"route"`
	Direction protocol.Direction `json:"direction" enum:"deposits,payouts"`
	Amount    protocol.Amount    `json:"amount" doc:"What the recipient is paid."`
	Fee       protocol.Amount    `json:"fee"`
	FeeTo     common.Address     `json:"fee_to,omitzero" doc:"The treasury. Absent if there is no fee."`
	Total     protocol.Amount    `json:"total" doc:"What the order takes from its sender."`
	Rate      FeeRate            `json:"rate"`
}

// Price returns an order with the quote's fee, for its sender to sign.
func (q Quote) Price(order client.Order) client.Order {
	order.Fee, order.FeeTo = q.Fee, q.FeeTo
	return order
}

// Quote returns the fee for a customer's order on the client's route.
func (c *Client) Quote(ctx context.Context, direction protocol.Direction, amount protocol.Amount) (Quote, error) {
	query := url.Values{"direction": {string(direction)}, "amount": {amount.String()}}
	return call[Quote](ctx, c, outgoing{method: http.MethodGet, path: "/v1/quote" + c.onRoute(query)})
}
