package intake

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/transfer"
)

// statementTimeout is under the server's limit on writing an answer.
const statementTimeout = 50 * time.Second

// missingHeader has each note of a statement's Missing, in the answer that has its lines.
const missingHeader = "Trestle-Missing"

var contentTypes = map[payments.Format]string{payments.CSV: "text/csv", payments.JSON: "application/json"}

type periodInput struct {
	Route string `query:"route" maxLength:"100" doc:"Each route has its own statement. Without a name, it is the network's first."`
	From  string `query:"from" required:"true" maxLength:"100" doc:"The period's first second, as a UTC date or an RFC 3339 time."`
	To    string `query:"to" required:"true" maxLength:"100" doc:"The first second after it."`
}

func (s *Server) parsePeriod(ctx context.Context, input *periodInput) (*Route, transfer.Period, error) {
	period, err := transfer.ParsePeriod(input.From, input.To, time.UTC)
	if err != nil {
		field := "to"
		if _, ofFrom := transfer.ParsePeriod(input.From, "", time.UTC); ofFrom != nil {
			field = "from"
		}
		return nil, period, invalid(field, "%v", err)
	}
	route, refused := s.route(input.Route)
	if refused != nil {
		return nil, period, refused
	}
	return route, period, nil
}

func (s *Server) registerStatements(api huma.API) {
	reads := make(turns, statementsAtOnce)
	sums := operation(api, "getStatement", http.MethodGet, "/v1/statement", "A period's payments, gas and balances, summed")
	handleWithin(s, api, sums, statementTimeout, inTurn(reads, s.statement), Read)

	exports, ownExports := make(turns, exportsAtOnce), make(turns, ownExportsAtOnce)
	exporting := slices.Concat(
		holding(func(c *Caller) turns { return s.turnsOf(holder{like: ownExports, account: c.Account}) }), holding(func(*Caller) turns { return exports }))
	missing := map[string]*huma.Param{missingHeader: {Description: "What the lines lack, in words. Absent if they are whole.", Schema: httpapi.SchemaOf[string](api)}}
	asCSV := operation(api, "exportStatementCSV", http.MethodGet, "/v1/statement/lines.csv", "The payments and transactions that a statement counts, as CSV")
	asCSV.Responses["200"] = &huma.Response{Description: "A header, and a row for each line.", Headers: missing, Content: map[string]*huma.MediaType{
		contentTypes[payments.CSV]: {Schema: httpapi.SchemaOf[string](api)},
	}}
	asCSV.Middlewares = exporting
	handleWithin(s, api, asCSV, statementTimeout, inTurn(reads, s.export(payments.CSV)), Read)

	asJSON := operation(api, "exportStatementJSON", http.MethodGet, "/v1/statement/lines.json", "The payments and transactions that a statement counts")
	asJSON.Responses["200"] = &huma.Response{Description: "All lines.", Headers: missing, Content: httpapi.JSONOf[[]payments.Line](api)}
	asJSON.Middlewares = exporting
	handleWithin(s, api, asJSON, statementTimeout, inTurn(reads, s.export(payments.JSON)), Read)
}

func (s *Server) statement(ctx context.Context, input *periodInput) (payments.Statement, error) {
	route, period, err := s.parsePeriod(ctx, input)
	if err != nil {
		return payments.Statement{}, err
	}
	return route.Books.For(callerOf(ctx).Visible()).Statement(ctx, period)
}

func (s *Server) export(format payments.Format) func(context.Context, *periodInput) (func(huma.Context), error) {
	return func(ctx context.Context, input *periodInput) (func(huma.Context), error) {
		route, period, err := s.parsePeriod(ctx, input)
		if err != nil {
			return nil, err
		}
		lines, err := route.Books.For(callerOf(ctx).Visible()).Export(ctx, period, format)
		return func(reply huma.Context) {
			name := "statement."
			for _, note := range lines.Missing {
				name = "statement-incomplete."
				reply.AppendHeader(missingHeader, note)
			}
			httpapi.Download(name+string(format), contentTypes[format], s.Log, lines.Write)(reply)
		}, err
	}
}
