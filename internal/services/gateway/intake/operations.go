package intake

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/transfer"
)

const (
	keyHeader    = "Idempotency-Key"
	maxOneBytes  = 32 << 10
	maxManyBytes = 4 << 20
	bodyTimeout  = 10 * time.Second
)

// register adds every operation to mux.
func (s *Server) register(mux *http.ServeMux) huma.API {
	api := httpapi.New(mux, "Trestle gateway", "Payments across the Trestle bridge, each made once. Amounts are exact decimals of dollars.", shapeErrors)
	httpapi.Alias[transfer.ID, string](api)
	httpapi.Alias[common.Address, addressText](api)
	api.OpenAPI().Components.SecuritySchemes = map[string]*huma.SecurityScheme{"apiKey": {Type: "http", Scheme: "bearer"}}
	api.UseMiddleware(func(ctx huma.Context, next func(huma.Context)) { next(shapedContext{ctx}) })

	one := operation(api, "createPayment", http.MethodPost, "/v1/payments", "Make a payment, once for each idempotency key")
	one.MaxBodyBytes = maxOneBytes
	handle(s, api, one, s.create, Pay, Sponsor)
	api.OpenAPI().Paths[one.Path].Post.RequestBody.Content = httpapi.JSONOf[payments.Request](api)

	many := operation(api, "createPayments", http.MethodPost, "/v1/payments/batch", "Make many payments, each with its own key and result")
	batches := make(turns, manyAtOnce)
	many.MaxBodyBytes, many.Middlewares = maxManyBytes, holding(func(c *Caller) turns { return c.turnsOfKey(batches) })
	handle(s, api, many, s.createMany, Pay, Sponsor)
	api.OpenAPI().Paths[many.Path].Post.RequestBody.Content = httpapi.JSONOf[payments.Many](api)

	gets := make(turns, getsAtOnce)
	handle(s, api, operation(api, "listPayments", http.MethodGet, "/v1/payments", "Payments, newest first"), inTurn(s.lists, s.listSealed), Read)
	handle(s, api, operation(api, "getPayment", http.MethodGet, "/v1/payments/{id}", "The payment that has an ID"), inTurn(gets, s.get), Read)
	handle(s, api, operation(api, "cancelPayment", http.MethodPost, "/v1/payments/{id}/cancel", "Cancel a payment that is still queued"), s.cancel, Cancel)
	s.registerDecision(api)
	handle(s, api, operation(api, "listEvents", http.MethodGet, "/v1/events", "Changes to payments, oldest first"), inTurn(s.lists, s.events), Read)
	handle(s, api, operation(api, "getAccount", http.MethodGet, "/v1/account", "The treasury, the queues and the caller's limits"), inTurn(gets, s.account), Read)
	s.registerQuote(api)
	s.registerManagement(api)
	s.registerPublic(api)
	s.registerStatements(api)
	httpapi.DescribeWebhook[payments.Events](api)
	return api
}

func operation(api huma.API, id, method, path, summary string) huma.Operation {
	return huma.Operation{
		OperationID: id, Method: method, Path: path, Summary: summary, BodyReadTimeout: bodyTimeout,
		SkipValidateBody: true, // decode is stricter, and parses a body once instead of twice.
		Responses: map[string]*huma.Response{
			"4XX": {Description: "The request changed nothing. After a 429, repeat it when Retry-After says.", Content: httpapi.JSONOf[payments.Failure](api)},
			"503": {Description: "The request may or may not have been carried out. Repeat it, at any replica.", Content: httpapi.JSONOf[payments.Failure](api)},
		},
	}
}

// handle adds an operation for callers that have at least one of some scopes.
func handle[Input, Body any](s *Server, api huma.API, op huma.Operation, answer func(context.Context, *Input) (Body, error), scopes ...Scope) {
	handleWithin(s, api, op, answerTimeout, answer, scopes...)
}

func handleWithin[Input, Body any](
	s *Server, api huma.API, op huma.Operation, timeout time.Duration, answer func(context.Context, *Input) (Body, error), scopes ...Scope,
) {
	for _, scope := range scopes {
		op.Security = append(op.Security, map[string][]string{"apiKey": {string(scope)}})
	}
	op.Middlewares = append(huma.Middlewares{before(func(ctx context.Context) *refusal { return callerOf(ctx).require(scopes...) })}, op.Middlewares...)
	huma.Register(api, op, func(ctx context.Context, input *Input) (*httpapi.Reply[Body], error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		caller, refused := s.admitCaller(ctx, scopes[0] == Owner)
		if refused != nil {
			return nil, refused
		}
		body, err := answer(withCaller(ctx, caller), input)
		if err != nil {
			return nil, s.explain(err)
		}
		return &httpapi.Reply[Body]{Body: body}, nil
	})
	if item := api.OpenAPI().Paths[op.Path]; scopes[0] != Owner && op.Path != publicPath && item.Parameters == nil {
		item.Parameters = []*huma.Param{{
			Name: payments.AccountHeader, In: "header", Schema: httpapi.SchemaOf[string](api),
			Description: "With the owner's API key: the account for which the request acts. Without it, the owner reads all accounts.",
		}}
	}
}

// before returns a middleware that can refuse a request whose body has yet to be read.
func before(check func(context.Context) *refusal) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		refused := check(ctx.Context())
		if refused == nil {
			next(ctx)
			return
		}
		ctx.SetHeader("Connection", "close") // The server would otherwise wait for the body.
		ctx.SetStatus(refused.Status)
		refused.encode(ctx.BodyWriter())
	}
}

// holding returns the middlewares with which a request has a turn from before its body is read until its answer is written.
func holding(of func(*Caller) turns) huma.Middlewares {
	return huma.Middlewares{
		before(func(ctx context.Context) *refusal { return of(callerOf(ctx)).take(ctx) }),
		func(ctx huma.Context, next func(huma.Context)) {
			defer of(callerOf(ctx.Context())).end()
			next(ctx)
		},
	}
}

// addressText is the schema of an address. A request may give it with its checksum.
type addressText string

func (addressText) Schema(huma.Registry) *huma.Schema {
	return httpapi.TextSchema("^0x[0-9a-fA-F]{40}$")
}
