package intake

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/services/gateway/store"
)

type decisionInput struct {
	ID      string `path:"id" maxLength:"100"`
	RawBody []byte
}

func (s *Server) registerDecision(api huma.API) {
	op := operation(api, "decidePayment", http.MethodPost, "/v1/payments/{id}/decision", "Allow or deny a payment that screening holds")
	op.MaxBodyBytes = maxOneBytes
	handle(s, api, op, inTurn(make(turns, getsAtOnce), s.decide), Screen)
	api.OpenAPI().Paths[op.Path].Post.RequestBody.Content = httpapi.JSONOf[payments.Ruling](api)
}

func (s *Server) decide(ctx context.Context, input *decisionInput) (none payments.Payment, _ error) {
	var ruling payments.Ruling
	if refused := decode(input.RawBody, &ruling, strictly); refused != nil {
		return none, refused
	}
	if ruling.Action != payments.Allow && ruling.Action != payments.Deny {
		return none, invalid("action", "it must be %q or %q", payments.Allow, payments.Deny)
	}
	shown, err := s.find(ctx, nil, input.ID) // The company screens every account's payments.
	if err != nil {
		return none, err
	}
	route, refused := s.route(shown.Route)
	if refused != nil {
		return none, refused
	}
	shown, err = route.Store.Decide(ctx, store.KeyID(shown), payments.Decision{Action: ruling.Action, Message: ruling.Message})
	return shown, store.OfIssued(err)
}
