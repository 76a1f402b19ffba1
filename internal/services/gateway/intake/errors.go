package intake

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
)

var statuses = map[payments.Code]int{
	payments.InvalidRequest:      http.StatusBadRequest,
	payments.InvalidSignature:    http.StatusBadRequest,
	payments.OrderExpired:        http.StatusBadRequest,
	payments.FeeTooLow:           http.StatusBadRequest,
	payments.Unauthorized:        http.StatusUnauthorized,
	payments.Forbidden:           http.StatusForbidden,
	payments.LimitExceeded:       http.StatusForbidden,
	payments.NotFound:            http.StatusNotFound,
	payments.IdempotencyConflict: http.StatusConflict,
	payments.ReferenceInUse:      http.StatusConflict,
	payments.NotCancellable:      http.StatusConflict,
	payments.AlreadyDecided:      http.StatusConflict,
	payments.AlreadyExists:       http.StatusConflict,
	payments.ListChanged:         http.StatusConflict,
	payments.NotBooked:           http.StatusConflict,
	payments.EventsPruned:        http.StatusGone,
	payments.PaymentPruned:       http.StatusGone,
	payments.PaymentUnknown:      http.StatusGone,
	payments.PeriodPruned:        http.StatusGone,
	payments.TooLarge:            http.StatusRequestEntityTooLarge,
	payments.QueueFull:           http.StatusTooManyRequests,
	payments.Unavailable:         http.StatusServiceUnavailable,
	payments.RefusalPending:      http.StatusServiceUnavailable,
	payments.NeedsRecovery:       http.StatusServiceUnavailable,
}

// refusal is a payments.Error that huma can send.
type refusal payments.Error

func refuse(code payments.Code, field, format string, args ...any) *refusal {
	return &refusal{Status: statuses[code], Code: code, Field: field, Message: fmt.Sprintf(format, args...)}
}

func invalid(field, format string, args ...any) *refusal {
	return refuse(payments.InvalidRequest, field, format, args...)
}

func (r *refusal) Error() string  { return r.wire().Error() }
func (r *refusal) Unwrap() error  { return r.wire() }
func (r *refusal) GetStatus() int { return r.Status }

func (r *refusal) wire() *payments.Error { return (*payments.Error)(r) }

func (r *refusal) write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(r.Status)
	r.encode(w)
}

func (r *refusal) encode(w io.Writer) {
	_ = json.NewEncoder(w).Encode(payments.Failure{Error: r.wire()}) // This fails only if the client has disconnected.
}

// explain turns any error of an operation into an answer.
func (s *Server) explain(err error) *refusal {
	if refused, is := errors.AsType[*refusal](err); is {
		return refused
	}
	if first, is := errors.AsType[*store.RefusedError](err); is {
		again := refuse(first.Code, first.Field, "%v", first)
		again.Repeat = first.IsRepeat
		return again
	}
	for known, code := range map[error]payments.Code{
		store.ErrConflict: payments.IdempotencyConflict, store.ErrReferenceInUse: payments.ReferenceInUse, store.ErrLimit: payments.LimitExceeded,
		store.ErrNotFound: payments.NotFound, store.ErrNotCancellable: payments.NotCancellable, store.ErrStale: payments.NeedsRecovery,
		store.ErrDecided: payments.AlreadyDecided, store.ErrPruned: payments.EventsPruned, statement.ErrPruned: payments.PeriodPruned, statement.ErrNotBooked: payments.NotBooked,
		store.ErrForgotten: payments.PaymentPruned, store.ErrOtherReplica: payments.Unavailable, store.ErrOldKeysUnread: payments.Unavailable, store.ErrUnindexed: payments.Unavailable, store.ErrLossUnread: payments.Unavailable,
		store.ErrRefusalPending: payments.RefusalPending, store.ErrBehind: payments.QueueFull,
		store.ErrUnknown: payments.PaymentUnknown, store.ErrLost: payments.PaymentUnknown, store.ErrLimitsClosed: payments.Unavailable, store.ErrManyRefusals: payments.QueueFull,
	} {
		if errors.Is(err, known) {
			return refuse(code, "", "%v", err)
		}
	}
	if errors.Is(err, store.ErrCursor) {
		return invalid("cursor", "%v", err)
	}
	if !errors.Is(err, context.Canceled) {
		s.warning.Do(func() { s.Log.Warn("cannot answer requests", "error", err) })
	}
	// The cause could reveal the database's or a node's URL.
	return refuse(payments.Unavailable, "", "the gateway cannot reach its database or its nodes; repeat the same request")
}

// shapeErrors is a huma.Transformer that gives huma's own errors and the operations' one shape.
func shapeErrors(_ huma.Context, _ string, body any) (any, error) {
	switch body := body.(type) {
	case *refusal:
		return payments.Failure{Error: body.wire()}, nil
	case *huma.ErrorModel:
		return payments.Failure{Error: fromHuma(body).wire()}, nil
	}
	return body, nil
}

func fromHuma(problem *huma.ErrorModel) *refusal {
	switch {
	case problem.Status == http.StatusRequestEntityTooLarge:
		return refuse(payments.TooLarge, "", "the body is too large: the limit is %d bytes for one payment, and %d for many", maxOneBytes, maxManyBytes)
	case problem.Status == http.StatusRequestTimeout || problem.Status >= http.StatusInternalServerError:
		return refuse(payments.Unavailable, "", "%s; repeat the same request", problem.Detail)
	case len(problem.Errors) > 0:
		_, field, _ := strings.Cut(problem.Errors[0].Location, ".")
		return invalid(field, "%s", problem.Errors[0].Message)
	}
	return invalid("", "%s", problem.Detail)
}

type humaContext = huma.Context

// shapedContext gives an answer the status and the headers that go with the body from shapeErrors.
type shapedContext struct{ humaContext }

// Unwrap lets a download reach its connection.
func (c shapedContext) Unwrap() huma.Context { return c.humaContext }

func (c shapedContext) SetStatus(status int) {
	switch status {
	case http.StatusUnprocessableEntity:
		status = http.StatusBadRequest
	case http.StatusRequestTimeout, http.StatusInternalServerError:
		status = http.StatusServiceUnavailable
	}
	if status == http.StatusTooManyRequests {
		c.SetHeader("Retry-After", "1")
	}
	c.SetHeader("Content-Type", "application/json")
	c.humaContext.SetStatus(status)
}
