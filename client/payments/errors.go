package payments

import (
	"errors"
	"strings"
)

// Code says what kind of Error a gateway answered. It is an error too, so errors.Is(err, payments.LimitExceeded) works.
type Code string

// The codes, with their HTTP statuses. A Client repeats a request that gets 429 or 503.
const (
	InvalidRequest      Code = "invalid_request"      // 400: the request is malformed, and `field` names what is wrong
	InvalidSignature    Code = "invalid_signature"    // 400: an order's signature does not hold
	OrderExpired        Code = "order_expired"        // 400: an order's `valid_before` has passed, so its sender must sign it again
	FeeTooLow           Code = "fee_too_low"          // 400: an order offers less than the gateway's quote
	Unauthorized        Code = "unauthorized"         // 401: the API key is missing, unknown or revoked
	Forbidden           Code = "forbidden"            // 403: the API key lacks the scope, its account is suspended, or the request names an account or a route that this replica does not know
	LimitExceeded       Code = "limit_exceeded"       // 403: the API key or its account would go over a limit
	NotFound            Code = "not_found"            // 404: the path has no operation, or names nothing that exists
	IdempotencyConflict Code = "idempotency_conflict" // 409: the idempotency key was used with another body. Look that payment up by its key
	ReferenceInUse      Code = "reference_in_use"     // 409: another payment has this order or `ledger_reference`
	NotCancellable      Code = "not_cancellable"      // 409: the payment is no longer queued, or its `ledger_reference` has been paid
	AlreadyDecided      Code = "already_decided"      // 409: a screening decision comes after the payment has gone the other way
	AlreadyExists       Code = "already_exists"       // 409: an account has that name
	ListChanged         Code = "list_changed"         // 409: the accounts have changed since the list that the owner confirms
	NotBooked           Code = "not_booked"           // 409: the statement's period has no final block yet
	PeriodPruned        Code = "period_pruned"        // 410: the statement's period begins before what is kept. The message names the first time that works
	PaymentPruned       Code = "payment_pruned"       // 410: the payment ended longer ago than the `retention`. The message has its status
	PaymentUnknown      Code = "payment_unknown"      // 410: the gateway never issued the ID, or a restore has lost the payment. If you were given the ID, repeat the request with its key
	EventsPruned        Code = "events_pruned"        // 410: some events above `after` are past the `retention`. Start again from 0
	TooLarge            Code = "too_large"            // 413: the body is over its limit
	QueueFull           Code = "queue_full"           // 429: the queue is longer than `max_queue`, or a burst has yet to be queued, so wait for `Retry-After`. After an API key's 100,000th refusal of a day, this replaces any other
	Unavailable         Code = "unavailable"          // 503: the replica is starting, or cannot reach its database or nodes. The request may have been stored, so repeat it
	RefusalPending      Code = "refusal_pending"      // 503: a repeat will be refused, for the cause in the message, once the refusal is safely recorded
	NeedsRecovery       Code = "needs_recovery"       // 503: the database has lost data, and an operator must recover it or the owner confirm the accounts
)

func (c Code) Error() string { return string(c) }

// ErrUnknown means that no replica gave a definite answer, usually before the context ended. The request may have been carried out,
// so repeat it with the same idempotency key.
var ErrUnknown = errors.New("no replica of the gateway gave a definite answer")

// Error is a gateway's refusal.
type Error struct {
	Status  int    `json:"status"` // the HTTP status
	Code    Code   `json:"code" enum:"invalid_request,invalid_signature,order_expired,fee_too_low,unauthorized,forbidden,limit_exceeded,not_found,idempotency_conflict,reference_in_use,not_cancellable,already_decided,already_exists,list_changed,not_booked,period_pruned,payment_pruned,payment_unknown,events_pruned,too_large,queue_full,unavailable,refusal_pending,needs_recovery"`
	Message string `json:"message"`
	Field   string `json:"field,omitempty"` // the part of the request that is wrong, such as "order.signature"
	Repeat  bool   `json:"repeat,omitempty" doc:"The idempotency key had been refused before, and this is that refusal again. Its cause may have passed, so try a new key."`
}

func (e *Error) Error() string {
	if e.Field != "" {
		return e.Field + ": " + e.Message
	}
	return e.Message
}

// PrunedStatus returns the status with which a PaymentPruned ends its message. It is empty for any other error.
func (e *Error) PrunedStatus() Status {
	if status := Status(e.Message[strings.LastIndex(e.Message, " ")+1:]); e.Code == PaymentPruned && status.Ended() {
		return status
	}
	return ""
}

// Unwrap returns the Code.
func (e *Error) Unwrap() error { return e.Code }

// Failure is the body of every answer that is not a success.
type Failure struct {
	Error *Error `json:"error"`
}
