package sending

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// The fee that a fast deposit offers, in ten-thousandths of its amount.
const (
	DefaultFillFeeBps = 5
	MaxFillFeeBps     = 100 // The contracts allow five times as much, which only a mistake would offer.
)

// fillBy is the time until which this package's deposits may be filled. It never comes, so a deposit that is sent again after a reorg
// is the same lot, and repays whoever has filled it. A delivery ends the offer anyway.
const fillBy = math.MaxUint32

// terms are what all the orders of one batch must share.
type terms struct {
	direction protocol.Direction
	offer     protocol.Offer
	isRow     bool
	onward    string
	refundTo  common.Address
}

func (o Order) terms() terms {
	return terms{o.Direction, o.offer(), o.IsRow, strings.ToLower(o.Onward), o.RefundTo}
}

func (o Order) validateTerms() error {
	isDeposit, hasFeeTo := o.Direction == protocol.Deposits, o.FeeTo != common.Address{}
	var problem string
	switch {
	case o.Fast && !isDeposit:
		problem = "only a deposit can be fast"
	case o.FillFeeBps != 0 && !o.Fast:
		problem = "only a fast deposit has a filler's fee"
	case o.FillFeeBps > MaxFillFeeBps:
		problem = fmt.Sprintf("a filler's fee of %d ten-thousandths is over the most that is allowed, %d", o.FillFeeBps, MaxFillFeeBps)
	case (o.Fast || o.IsRow) && o.Lifetime != 0 && o.Lifetime < protocol.MaxLifetime:
		problem = "a fast deposit and a payroll's row have a lifetime of 26 hours; leave the lifetime out"
	case o.IsRow && (ReferenceOf(o).IsNumbered() || o.Onward != ""):
		problem = "a payroll's row needs a text reference, and cannot be an onward transfer"
	case o.Onward != "" && isDeposit:
		problem = "only a burn goes on to another ledger; send a deposit on that ledger's own route"
	case o.RefundTo != common.Address{} && o.Onward == "":
		problem = "only an onward transfer has a refund address"
	case o.Submitter != common.Address{} && isDeposit:
		problem = "only a burn can name its submitter"
	case o.Fee != 0 && !hasFeeTo:
		problem = "the order has a fee, and names nobody to collect it"
	case o.Fee > protocol.MaxAmount:
		problem = fmt.Sprintf("the fee is over %s", protocol.MaxAmount)
	default:
		return nil
	}
	return reading.Refuse("%s", problem)
}

// feature returns what the order needs of its source's end, or "".
func (o Order) feature() bridge.Feature {
	switch {
	case o.Fast:
		return bridge.FastDeposits
	case o.IsRow:
		return bridge.PayrollRows
	case o.Onward != "":
		return bridge.OnwardTransfers
	case o.FeeTo != common.Address{} || o.Submitter != common.Address{}:
		return bridge.OrderFees
	}
	return ""
}

func (o Order) offer() protocol.Offer {
	if !o.Fast {
		return protocol.Offer{}
	}
	return protocol.Offer{FeeBps: cmp.Or(o.FillFeeBps, DefaultFillFeeBps), FillBy: fillBy}
}

// asSent returns the order as the ledger will have it: with its defaults, and a fast row with the filler's fee in its Amount.
// The unexported methods that follow, and all checks against the ledgers, take that form.
func (o Order) asSent() Order {
	if o.FillFeeBps = o.offer().FeeBps; (o.Fast || o.IsRow) && o.Direction == protocol.Deposits {
		o.Lifetime = protocol.MaxLifetime
	}
	if o.IsRow && 0 < o.Amount && o.Amount <= protocol.MaxAmount { // It is the least amount that leaves so much.
		o.Amount += (o.Amount - 1) * protocol.Amount(o.FillFeeBps) / protocol.Amount(10_000-min(o.FillFeeBps, MaxFillFeeBps))
	}
	return o
}

func allAsSent(orders []Order) []Order {
	sent := make([]Order, len(orders))
	for i, order := range orders {
		sent[i] = order.asSent()
	}
	return sent
}

// Debit is what the order takes from its sender: its Amount and its Fee, and for a fast row the filler's fee too.
func (o Order) Debit() protocol.Amount { return o.asSent().taken() }

func (o Order) taken() protocol.Amount { return o.Amount + o.Fee }

// least is what the recipient gets if a filler pays.
func (o Order) least() protocol.Amount { return o.Amount - o.offer().Fee(o.Amount) }

// lastChain returns the chain ID of a valid onward transfer's last ledger, and otherwise zero.
func (c *Client) lastChain(o Order) uint64 {
	if o.Onward == "" {
		return 0
	}
	last, _ := c.Network.Route(o.Onward)
	return last.Brindle.ChainID
}

// Pays reports whether a payment that Review has found is the order's, at any speed.
func (c *Client) Pays(paid *reading.Payment, o Order) bool { return c.pays(paid, o.asSent()) }

func (c *Client) pays(paid *reading.Payment, o Order) bool {
	return paid.Pays(c.due(o)) && !paid.Instant && paid.Spelling == ""
}

// Due returns what an order is to pay.
func (c *Client) Due(o Order) reading.Due { return c.due(o.asSent()) }

func (c *Client) due(o Order) reading.Due {
	if o.IsRow {
		return reading.Due{To: o.To, Amount: o.least(), IsNet: true}
	}
	return reading.Due{To: o.To, Amount: o.Amount, LastChain: c.lastChain(o)}
}
