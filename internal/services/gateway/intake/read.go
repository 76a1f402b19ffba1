package intake

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

type idInput struct {
	ID string `path:"id" maxLength:"100"`
}

type routeInput struct {
	Route string `query:"route" maxLength:"100" doc:"The route's name. Without it, the network's first."`
}

type listInput struct {
	Route           string             `query:"route" maxLength:"100" doc:"Without it, all routes are listed."`
	IdempotencyKey  string             `query:"idempotency_key" maxLength:"255" doc:"Finds the one payment that has this key. It excludes all filters but route."`
	Reference       string             `query:"reference"`
	LedgerReference string             `query:"ledger_reference"`
	Recipient       string             `query:"recipient" maxLength:"100" doc:"An address. This filter and the next four search an index, which may lag by a second."`
	Sender          string             `query:"sender" maxLength:"100" doc:"The treasury, or the customer who signed an order."`
	Transaction     string             `query:"transaction" maxLength:"100" doc:"The hash of any transaction that the payment names."`
	Transfer        string             `query:"transfer" maxLength:"100" doc:"A transfer's ID, such as deposits/0/17."`
	Metadata        string             `query:"metadata" maxLength:"2000" doc:"A whole value of the metadata, under any name."`
	Status          payments.Status    `query:"status" enum:"queued,sending,sent,delivered,owed,succeeded,refunded,voided,failed,cancelled"`
	Direction       protocol.Direction `query:"direction" enum:"deposits,payouts"`
	From            time.Time          `query:"created_from"`
	Before          time.Time          `query:"created_before"`
	OldestFirst     bool               `query:"oldest_first"`
	Limit           int                `query:"limit" minimum:"1" maximum:"1000" default:"25"`
	Cursor          string             `query:"cursor" maxLength:"1000" doc:"The next of the page before. A page may be short or empty and still have one."`
}

type eventsInput struct {
	After int64 `query:"after" minimum:"0" doc:"The number of the last event that you have."`
	Limit int   `query:"limit" minimum:"1" maximum:"1000" default:"25"`
}

func (s *Server) get(ctx context.Context, input *idInput) (payments.Payment, error) {
	return s.find(ctx, callerOf(ctx).Visible(), input.ID)
}

// find looks among all accounts if it is given nil.
func (s *Server) find(ctx context.Context, account *string, shownID string) (payments.Payment, error) {
	id, err := store.ParseID(shownID)
	if err != nil {
		return payments.Payment{}, err
	}
	payment, err := s.DB.Find(ctx, account, id)
	return payment, store.OfIssued(cmp.Or(s.checkShown(payment), err))
}

func (s *Server) list(ctx context.Context, input *listInput) (payments.Page, error) {
	if refused := checkText("reference", input.Reference, maxReferenceBytes); refused != nil {
		return payments.Page{}, refused
	}
	filter := store.Filter{
		Reference: input.Reference, LedgerReference: input.LedgerReference, Status: input.Status, Direction: input.Direction, From: input.From, Before: input.Before,
	}
	var refused *refusal
	if filter.Search, refused = s.searchOf(input); refused != nil {
		return payments.Page{}, refused
	}
	if input.IdempotencyKey != "" {
		if filter != (store.Filter{}) {
			return payments.Page{}, invalid("idempotency_key", "it excludes the other filters")
		}
		payment, err := s.getByKey(ctx, input.Route, input.IdempotencyKey)
		if errors.Is(err, store.ErrNotFound) {
			return payments.Page{Payments: []payments.Payment{}}, nil
		}
		return payments.Page{Payments: []payments.Payment{payment}}, err
	}
	if input.Route != "" {
		route, refused := s.route(input.Route)
		if refused != nil {
			return payments.Page{}, refused
		}
		filter.Route = route.Name
	}
	filter.Account, filter.IsOldestFirst, filter.Limit, filter.Cursor = callerOf(ctx).Visible(), input.OldestFirst, input.Limit, input.Cursor
	page, err := s.DB.ListAll(ctx, filter)
	return page, cmp.Or(err, s.checkShown(page.Payments...))
}

func (s *Server) getByKey(ctx context.Context, routeName, key string) (payments.Payment, error) {
	if routeName != "" {
		route, refused := s.route(routeName)
		if refused != nil {
			return payments.Payment{}, refused
		}
		return route.Store.GetByKey(ctx, callerOf(ctx).Account, key)
	}
	payment, err := s.DB.FindByKey(ctx, callerOf(ctx).Account, key)
	if errors.Is(err, store.ErrNotFound) {
		return payment, cmp.Or(s.checkAllOpen(), err)
	}
	return payment, cmp.Or(err, s.checkShown(payment))
}

func (s *Server) events(ctx context.Context, input *eventsInput) (payments.Events, error) {
	read := s.DB.Events
	if account := callerOf(ctx).Visible(); account != nil {
		read = func(ctx context.Context, after int64, limit int) ([]payments.Event, error) {
			return s.DB.EventsOf(ctx, *account, after, limit)
		}
	}
	events, err := read(ctx, input.After, input.Limit)
	return payments.Events{Events: append([]payments.Event{}, events...)}, err
}

func (s *Server) account(ctx context.Context, input *routeInput) (payments.Account, error) {
	route, refused := s.route(input.Route)
	if refused != nil {
		return payments.Account{}, refused
	}
	caller := callerOf(ctx)
	account := payments.Account{
		Route: route.Name, Routes: names(s.Routes), HomeLedger: route.Ledger(protocol.Ashgrove),
		Treasury: route.Treasury, Sponsor: route.Sponsor, Balances: route.Balances(), Float: route.Float, MaxQueueSeconds: s.MaxQueue.Seconds(), RetentionSeconds: s.Retention.Seconds(),
		APIKey: caller.Limits(), BrindleChainID: route.Brindle.ChainID, BackedToken: route.Brindle.Token,
	}
	account.APIKey.Scopes, account.Limits = caller.request().Scopes, caller.accountLimits
	byKey, err := route.Store.SpentToday(ctx, caller.ownAccount, caller.Name)
	byAccount, other := route.Store.SpentToday(ctx, caller.Account, store.WholeAccount)
	if err := cmp.Or(err, other); err != nil {
		return account, err
	}
	account.APIKey.SpentToday, account.SpentToday = byKey.Amount, byAccount.Amount
	if caller.Account != "" { // The rest is the company's own.
		account.Balances, account.Queues = nil, []payments.Queue{}
		return account, nil
	}
	account.Partners = slices.DeleteFunc(caller.all.names(), func(name string) bool { return store.AccountNamed(name) == "" })
	backlog, err := route.Store.Backlog(ctx)
	for _, queue := range store.Queues {
		sum := backlog.Queues[queue]
		account.Queues = append(account.Queues, payments.Queue{Name: queue.String(), Count: sum.Queued, Amount: sum.QueuedAmount, Waiting: sum.Waiting})
	}
	return account, err
}

func names(routes []*Route) (all []string) {
	for _, route := range routes {
		all = append(all, route.Name)
	}
	return all
}
