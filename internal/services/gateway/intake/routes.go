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
	// maxManyAtOnce bounds the memory that large bodies take. Further ones wait unread.
	maxManyAtOnce = 8
	bodyTimeout   = 10 * time.Second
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
	many.MaxBodyBytes, many.Middlewares = maxManyBytes, huma.Middlewares{inTurns(maxManyAtOnce)}
	handle(s, api, many, s.createMany, Pay, Sponsor)
	api.OpenAPI().Paths[many.Path].Post.RequestBody.Content = httpapi.JSONOf[payments.Many](api)

	handle(s, api, operation(api, "listPayments", http.MethodGet, "/v1/payments", "Payments, newest first"), s.list, Read)
	handle(s, api, operation(api, "getPayment", http.MethodGet, "/v1/payments/{id}", "The payment that has an ID"), s.get, Read)
	handle(s, api, operation(api, "cancelPayment", http.MethodPost, "/v1/payments/{id}/cancel", "Cancel a payment that is still queued"), s.cancel, Cancel)
	handle(s, api, operation(api, "listEvents", http.MethodGet, "/v1/events", "Changes to payments, oldest first"), s.events, Read)
	handle(s, api, operation(api, "getAccount", http.MethodGet, "/v1/account", "The treasury, the queues and the caller's limits"), s.account, Read)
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
	huma.Register(api, op, func(ctx context.Context, input *Input) (*httpapi.Reply[Body], error) {
		if refused := callerOf(ctx).require(scopes...); refused != nil {
			return nil, refused
		}
		// SECURITY: this covers reads too, because an old database would call a paid payment queued, or unknown.
		if err := s.Stale(); err != nil {
			return nil, s.explain(err)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		body, err := answer(ctx, input)
		if err != nil {
			return nil, s.explain(err)
		}
		return &httpapi.Reply[Body]{Body: body}, nil
	})
}

// inTurns returns a middleware that lets a number of requests through at a time.
func inTurns(atOnce int) func(huma.Context, func(huma.Context)) {
	turns := make(chan struct{}, atOnce)
	return func(ctx huma.Context, next func(huma.Context)) {
		turns <- struct{}{} // A turn lasts at most bodyTimeout and answerTimeout, and then the time to write.
		defer func() { <-turns }()
		next(ctx)
	}
}

// addressText is the schema of an address. A request may give it with its checksum.
type addressText string

func (addressText) Schema(huma.Registry) *huma.Schema {
	return httpapi.TextSchema("^0x[0-9a-fA-F]{40}$")
}
