package intake

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	maxReferenceBytes = 255
	maxMetadataKeys   = 20
	maxMetadataBytes  = 2_000
	// maxAmount is what a batch has room for. The bridge's own limits are lower, and are checked against the ledger later.
	maxAmount protocol.Amount = 1<<40 - 1
	// maxOrderLife bounds how long an order that cannot be carried out stays open, since until then it might still be.
	maxOrderLife = store.MaxOrderLife
)

// normalize fills in the defaults, so that two bodies that mean the same are equal.
func normalize(r *payments.Request) {
	if r.Order != nil {
		r.Direction = cmp.Or(r.Direction, r.Order.Direction)
		r.Order.Onward = strings.ToLower(r.Order.Onward)
	} else if r.Onward = strings.ToLower(r.Onward); r.Onward != "" {
		r.Direction = cmp.Or(r.Direction, protocol.Payouts)
	}
	if r.Order != nil && r.Order.Fast {
		r.Speed = cmp.Or(r.Speed, payments.Fast)
	} else if r.Order == nil && r.Speed == payments.Fast {
		r.FillFeeBps = cmp.Or(r.FillFeeBps, sending.DefaultFillFeeBps)
	}
	r.Direction, r.Speed = cmp.Or(r.Direction, protocol.Deposits), cmp.Or(r.Speed, payments.Standard)
	if len(r.Metadata) == 0 {
		r.Metadata = nil
	}
}

func queueOf(r payments.Request) store.Queue {
	switch isDeposit := r.Direction == protocol.Deposits; {
	case r.Order != nil && isDeposit:
		return store.SponsoredDeposits
	case r.Order != nil:
		return store.SponsoredBurns
	case r.Speed == payments.Instant:
		return store.Instant
	case isDeposit:
		return store.Deposits
	}
	return store.Burns
}

func scopeOf(r payments.Request) Scope {
	if r.Order != nil {
		return Sponsor
	}
	return Pay
}

// validate refuses a request that no gateway of this bridge could ever have accepted.
func (r *Route) validate(request payments.Request) *refusal {
	switch {
	case request.Direction != protocol.Deposits && request.Direction != protocol.Payouts:
		return invalid("direction", "it must be %q or %q", protocol.Deposits, protocol.Payouts)
	case !slices.Contains([]payments.Speed{payments.Standard, payments.Fast, payments.Instant}, request.Speed):
		return invalid("speed", "it must be %q, %q or %q", payments.Standard, payments.Fast, payments.Instant)
	case request.InstantOnly && request.Speed != payments.Instant:
		return invalid("instant_only", "it applies only to an instant payment")
	case request.Speed == payments.Fast && request.Direction != protocol.Deposits:
		return invalid("speed", "only a deposit can be fast")
	case request.Speed == payments.Instant && (request.Order != nil || request.Direction != protocol.Deposits):
		return invalid("speed", "only a deposit from the treasury can be instant")
	}
	if refused := cmp.Or(checkText("reference", request.Reference, maxReferenceBytes), checkMetadata(request.Metadata)); refused != nil {
		return refused
	}
	if request.Order != nil {
		return r.validateOrder(request)
	}
	return validateOwn(request)
}

func validateOwn(r payments.Request) *refusal {
	switch {
	case r.Recipient == common.Address{}:
		return invalid("recipient", "a recipient other than the zero address is required")
	case r.Amount == 0 || r.Amount > maxAmount:
		return invalid("amount", "an amount above 0 and up to %s is required", maxAmount)
	case r.FillFeeBps != 0 && r.Speed != payments.Fast:
		return invalid("fill_fee_bps", "only a fast payment has a filler's fee")
	case r.FillFeeBps > sending.MaxFillFeeBps:
		return invalid("fill_fee_bps", "it is in ten-thousandths of the amount, and may be at most %d", sending.MaxFillFeeBps)
	case r.Onward != "" && (r.Direction != protocol.Payouts || r.Row):
		return invalid("onward", "only a payout that is no payroll's row goes on to another ledger; send a deposit on that ledger's own route")
	case r.Row && r.LedgerReference == "":
		return invalid("row", "a payroll's row needs a ledger_reference")
	case store.OrderOf(r).Debit() > maxAmount:
		return invalid("amount", "with the filler's fee it is over %s", maxAmount)
	case r.ContractAccount:
		return invalid("contract_account", "it applies only to an order")
	}
	return checkText("ledger_reference", r.LedgerReference, maxReferenceBytes)
}

func (r *Route) validateOrder(request payments.Request) *refusal {
	switch order := request.Order; {
	case request.Recipient != common.Address{} || request.Amount != 0 || request.LedgerReference != "" || request.Onward != "":
		return invalid("order", "an order has its own recipient, amount, reference and last ledger, so leave out recipient, amount, ledger_reference and onward")
	case request.Row || request.FillFeeBps != 0 || order.Fast != (request.Speed == payments.Fast):
		return invalid("order", "an order has its own speed and fee, and is no payroll's row, so leave out speed, fill_fee_bps and row")
	case request.Direction != order.Direction:
		return invalid("order.direction", "it is %q, and the payment's direction is %q", order.Direction, request.Direction)
	case order.From == common.Address{}:
		return invalid("order.from", "the sender is required")
	case order.From == r.Treasury: // SECURITY: it would hold one of the treasury's references without the scope pay, and outside its limits.
		return invalid("order.from", "it is the treasury, whose payments need a recipient and an amount in place of an order")
	case order.Amount == 0 || order.Amount > maxAmount:
		return invalid("order.amount", "an amount above 0 and up to %s is required", maxAmount)
	case order.Bridge == common.Address{}:
		return invalid("order.bridge", "the contract that the order is signed for is required, and this bridge is %s", r.Deployment.End(order.Direction.Source()).Bridge)
	case !order.FitsBatch():
		return invalid("order.signature", "the signatures are too long for a batch")
	}
	return checkText("order.reference", request.Order.Reference, maxReferenceBytes)
}

func checkMetadata(metadata map[string]string) *refusal {
	size := 0
	for name, value := range metadata {
		if refused := cmp.Or(checkText("metadata", name, maxMetadataBytes), checkText("metadata."+name, value, maxMetadataBytes)); refused != nil {
			return refused
		}
		size += len(name) + len(value)
	}
	if len(metadata) > maxMetadataKeys || size > maxMetadataBytes {
		return invalid("metadata", "it has %d keys and %d bytes, and may have %d and %d", len(metadata), size, maxMetadataKeys, maxMetadataBytes)
	}
	return nil
}

func checkText(field, text string, maxBytes int) *refusal {
	switch {
	case len(text) > maxBytes:
		return invalid(field, "it has %d bytes, and may have %d", len(text), maxBytes)
	case strings.ContainsRune(text, 0) || !utf8.ValidString(text):
		return invalid(field, "it must be UTF-8, with no NUL character")
	}
	return nil
}

// admit refuses a valid request for a reason that depends on the time, the configuration or the release. The same request may
// have been accepted before, so the store applies this only to a new key.
func (s *Server) admit(route *Route, caller *Caller, r payments.Request, now time.Time) *refusal {
	if r.Order != nil {
		return cmp.Or(route.checkSigner(r), s.admitOrder(route, *r.Order, now))
	}
	if err := transfer.CheckReference(r.LedgerReference); err != nil {
		return invalid("ledger_reference", "%v", err)
	}
	if err := transfer.CheckRoute(s.Network, route.Name, r.LedgerReference, transfer.Numbered{}); err != nil && r.LedgerReference != "" {
		return invalid("ledger_reference", "%v", err)
	}
	if r.Onward == route.Name {
		return invalid("onward", "the payment's route is %s too; route names the ledger that it leaves, and onward the one that it reaches", route.Name)
	}
	if refused := s.checkFollowed("onward", r.Onward); refused != nil {
		return refused
	}
	switch err, debit := s.checkRecipient(r.Recipient), store.OrderOf(r).Debit(); { // A fast row takes its filler's fee on top.
	case err != nil:
		return invalid("recipient", "%v", err)
	case r.Speed == payments.Instant && r.LedgerReference != "": // SECURITY: Brindle would record the text, and Ashgrove could pay it again.
		return invalid("ledger_reference", "an instant payment cannot have one: leave it out, since the idempotency key pays once for ever, or use the standard speed")
	case r.Speed == payments.Instant && route.Float == 0:
		return invalid("speed", "this gateway keeps no float, so it makes no instant payments")
	case r.Speed == payments.Instant && r.Amount > route.Float: // It would wait for ever, and so would all behind it.
		return invalid("amount", "an instant payment may be at most the float, which is %s", route.Float)
	case caller.MaxAmount != nil && debit > *caller.MaxAmount:
		return refuse(payments.LimitExceeded, "amount", "the API key %q may pay at most %s at once", caller.Name, caller.MaxAmount)
	case caller.accountLimits.MaxAmount != nil && debit > *caller.accountLimits.MaxAmount:
		return refuse(payments.LimitExceeded, "amount", "the account may pay at most %s at once", caller.accountLimits.MaxAmount)
	}
	return caller.checkOwn(route.Name, r.LedgerReference)
}

// checkOwn refuses a ledger reference that is not the caller's account's. The company has all that begin with no partner's name.
//
// SECURITY: the ledger pays each of the treasury's references once, so an account could use up, or probe, another's.
func (c *Caller) checkOwn(route, reference string) *refusal {
	if plain, isTied := transfer.CutRoute(route, reference); isTied && plain != "" {
		return c.checkOwn(route, plain)
	}
	switch name, _, hasName := strings.Cut(reference, "/"); {
	case reference == "", hasName && store.AccountNamed(name) == c.Account && name != "":
	case c.Account != "":
		return invalid("ledger_reference", "all accounts pay from one treasury, so it must begin with %q, after any route's name", c.Account+"/")
	case hasName && c.all.account(name) != nil:
		return invalid("ledger_reference", "it begins with %q, so only that account may pay it", name+"/")
	}
	return nil
}

// checkSigner depends on the replica's file, since an order that names no route may be signed for one which that lacks.
func (r *Route) checkSigner(request payments.Request) *refusal {
	if order := request.Order; !request.ContractAccount && !order.IsSignedByKey(r.Deployment) {
		return refuse(payments.InvalidSignature, "order.signature",
			"the key of %s did not sign this order; if that account is a contract, set contract_account", order.From)
	}
	return nil
}

func (s *Server) admitOrder(route *Route, order client.Authorization, now time.Time) *refusal {
	if err := transfer.CheckReference(order.Reference); err != nil {
		return invalid("order.reference", "%v", err)
	}
	if err := transfer.CheckRoute(s.Network, route.Name, order.Reference, order.Numbered); err != nil {
		return invalid("order.reference", "%v", err)
	}
	if err := s.checkRecipient(order.To); err != nil {
		return invalid("order.to", "%v", err)
	}
	if err := sending.CheckSigned(s.Network, route.Route, order); err != nil {
		return invalid("order", "%v", err)
	}
	switch end := route.Deployment.End(order.Direction.Source()); {
	case !slices.Contains(end.Ends(), order.Bridge):
		return invalid("order.bridge", "the order is signed for %s, and this bridge is %s", order.Bridge, end.Bridge)
	case order.Submitter != common.Address{} && order.Submitter != route.Sponsor:
		return invalid("order.submitter", "this gateway submits orders from %s", route.Sponsor)
	case order.ValidBefore <= uint64(now.Unix()):
		return refuse(payments.OrderExpired, "order.valid_before", "its time is up, so the sender must sign the order again")
	case order.ValidBefore > uint64(now.Add(maxOrderLife).Unix()):
		return invalid("order.valid_before", "it is in Unix seconds, and may be at most %.0f hours ahead", maxOrderLife.Hours())
	}
	return cmp.Or(s.checkFollowed("order.onward", order.Onward), route.checkFee(order))
}

// lastChainOf returns the chain ID of the ledger to which the treasury's own payment goes on, or zero.
func (s *Server) lastChainOf(r payments.Request) uint64 {
	if last, err := s.Network.Route(r.Onward); err == nil && r.Onward != "" {
		return last.Brindle.ChainID
	}
	return 0
}

// checkFollowed refuses an onward payment whose end the gateway could not see. A last ledger that is only down refuses none.
func (s *Server) checkFollowed(field, onward string) *refusal {
	switch _, err := s.Network.Route(onward); {
	case onward == "", slices.Contains(names(s.Routes), onward):
		return nil
	case s.DB.HasRoute(onward):
		return notServed(field, onward)
	case err != nil:
		return invalid(field, "%v", err)
	}
	return invalid(field, "this gateway has no [route.%s], so it could not follow the payment to that ledger", onward)
}

// checkRecipient refuses the contracts of every route, since they share a home ledger.
func (s *Server) checkRecipient(to common.Address) (err error) {
	for _, route := range s.Network {
		err = cmp.Or(err, client.CheckRecipient(route.Deployment, to))
	}
	return err
}
