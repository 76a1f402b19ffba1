package intake

import (
	"context"
	"errors"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

type idInput struct {
	ID string `path:"id" maxLength:"100"`
}

type listInput struct {
	IdempotencyKey  string             `query:"idempotency_key" maxLength:"255" doc:"Finds the one payment that has this key. It excludes the other filters."`
	Reference       string             `query:"reference"`
	LedgerReference string             `query:"ledger_reference"`
	Status          payments.Status    `query:"status" enum:"queued,sending,sent,delivered,owed,succeeded,refunded,voided,failed,cancelled"`
	Direction       protocol.Direction `query:"direction" enum:"deposits,payouts"`
	From            time.Time          `query:"created_from"`
	Before          time.Time          `query:"created_before"`
	OldestFirst     bool               `query:"oldest_first"`
	Limit           int                `query:"limit" minimum:"1" maximum:"1000" default:"25"`
	Cursor          string             `query:"cursor" maxLength:"100" doc:"The next of the page before. A page may be short or empty and still have one."`
}

type eventsInput struct {
	After int64 `query:"after" minimum:"0" doc:"The number of the last event that you have."`
	Limit int   `query:"limit" minimum:"1" maximum:"1000" default:"25"`
}

func (s *Server) get(ctx context.Context, input *idInput) (payments.Payment, error) {
	id, err := store.ParseID(input.ID)
	if err != nil {
		return payments.Payment{}, err
	}
	payment, err := s.Store.Get(ctx, id)
	return payment, store.OfIssued(err)
}

func (s *Server) list(ctx context.Context, input *listInput) (payments.Page, error) {
	if refused := checkText("reference", input.Reference, maxReferenceBytes); refused != nil {
		return payments.Page{}, refused
	}
	filter := store.Filter{
		Reference: input.Reference, LedgerReference: input.LedgerReference, Status: input.Status, Direction: input.Direction, From: input.From, Before: input.Before,
	}
	if input.IdempotencyKey == "" {
		filter.IsOldestFirst, filter.Limit, filter.Cursor = input.OldestFirst, input.Limit, input.Cursor
		return s.Store.List(ctx, filter)
	}
	if filter != (store.Filter{}) {
		return payments.Page{}, invalid("idempotency_key", "it excludes the other filters")
	}
	payment, err := s.Store.GetByKey(ctx, input.IdempotencyKey)
	if errors.Is(err, store.ErrNotFound) {
		return payments.Page{Payments: []payments.Payment{}}, nil
	}
	return payments.Page{Payments: []payments.Payment{payment}}, err
}

func (s *Server) events(ctx context.Context, input *eventsInput) (payments.Events, error) {
	events, err := s.Store.Events(ctx, input.After, input.Limit)
	return payments.Events{Events: append([]payments.Event{}, events...)}, err
}

func (s *Server) account(ctx context.Context, _ *struct{}) (payments.Account, error) {
	caller := callerOf(ctx)
	account := payments.Account{
		Treasury: s.Treasury, Balances: s.Balances(), Float: s.Float, MaxQueueSeconds: s.MaxQueue.Seconds(), RetentionSeconds: s.Retention.Seconds(),
		APIKey: caller.Limits(), BrindleChainID: s.Deployment.Brindle.ChainID, BackedToken: s.Deployment.Brindle.Token,
	}
	for _, scope := range caller.Scopes {
		account.APIKey.Scopes = append(account.APIKey.Scopes, string(scope))
	}
	spent, err := s.Store.SpentToday(ctx, caller.Name)
	if err != nil {
		return account, err
	}
	account.APIKey.SpentToday = spent.Amount
	backlog, err := s.Store.Backlog(ctx)
	for _, queue := range store.Queues {
		sum := backlog.Queues[queue]
		account.Queues = append(account.Queues, payments.Queue{Name: queue.String(), Count: sum.Queued, Amount: sum.QueuedAmount, Waiting: sum.Waiting})
	}
	return account, err
}
