package intake

import (
	"context"
	"fmt"
	"net/http"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// maxShareBps is a tenth of the amount. More is taken for a mistake.
const maxShareBps = 1_000

// CheckFees refuses a schedule that no order on a route could meet.
func CheckFees(route protocol.Route, schedule payments.FeeSchedule) error {
	for _, direction := range protocol.Directions {
		switch rate, lacks := schedule.Rate(direction), lackOfFees(route, direction); {
		case rate.ShareBps > maxShareBps:
			return fmt.Errorf("the share_bps of %s is in ten-thousandths of the amount, and may be at most %d", direction, maxShareBps)
		case rate.Fixed > maxAmount/2:
			return fmt.Errorf("the fixed fee of %s is in dollars, and may be at most %s", direction, maxAmount/2)
		case rate != payments.FeeRate{} && lacks != nil:
			return fmt.Errorf("%w; until they have moved, give the route an empty table [route.%s.fees]", lacks, route.Name)
		}
	}
	return nil
}

// lackOfFees asks no node. Only the ends that take fees have a record of rows.
func lackOfFees(route protocol.Route, direction protocol.Direction) error {
	if route.End(direction.Source()).Rows == (common.Address{}) {
		return bridge.Features{}.Need(bridge.OrderFees)
	}
	return nil
}

type quoteInput struct {
	Route     string             `query:"route" doc:"The default is the network's first."`
	Direction protocol.Direction `query:"direction" required:"true" enum:"deposits,payouts"`
	Amount    string             `query:"amount" required:"true" doc:"In dollars, such as 12.50."`
}

func (s *Server) registerQuote(api huma.API) {
	handle(s, api, operation(api, "getQuote", http.MethodGet, "/v1/quote", "The fee that a customer's order must offer"), s.quote, Sponsor, Read)
}

func (s *Server) quote(_ context.Context, input *quoteInput) (payments.Quote, error) {
	route, refused := s.route(input.Route)
	if refused != nil {
		return payments.Quote{}, refused
	}
	amount, err := protocol.ParseAmount(input.Amount)
	if err != nil {
		return payments.Quote{}, invalid("amount", "%.300s", err.Error())
	} else if amount == 0 || amount > maxAmount {
		return payments.Quote{}, invalid("amount", "an amount above 0 and up to %s is required", maxAmount)
	}
	quote := payments.Quote{Route: route.Name, Direction: input.Direction, Amount: amount, Rate: route.Fees.Rate(input.Direction)}
	if quote.Fee = quote.Rate.Of(amount); quote.Fee != 0 {
		quote.FeeTo = route.Treasury
	}
	quote.Total = amount + quote.Fee
	return quote, nil
}

// checkFee refuses an order that does not pay the treasury what the schedule asks. It may offer more.
func (r *Route) checkFee(order client.Authorization) *refusal {
	due, hasCollector := r.Fees.Rate(order.Direction).Of(order.Amount), order.FeeTo != common.Address{}
	switch lacks := lackOfFees(r.Route, order.Direction); {
	case hasCollector && lacks != nil:
		return invalid("order.fee", "%v", lacks)
	case hasCollector && order.FeeTo != r.Treasury:
		return invalid("order.fee_to", "it is %s, and this gateway sends only orders whose fee goes to %s", order.FeeTo, r.Treasury)
	case order.Fee < due:
		return refuse(payments.FeeTooLow, "order.fee", "the order offers a fee of %s, and this gateway asks %s for %s", order.Fee, due, order.Amount)
	}
	return nil
}
