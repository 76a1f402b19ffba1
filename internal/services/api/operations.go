package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Since holds the parameter of every request. It is exported because huma ignores unexported embedded fields.
type Since struct {
	MinBlock string `query:"min_block" maxLength:"200" example:"ashgrove:123,brindle:456" doc:"The least heights that as_of may have, by the ledgers' names. Pass what sending returned, to see that payment. The replica waits up to 5 s for them, and then answers 503."`
}

// request is any type that embeds Since.
type request interface {
	least(*server) (transfer.MinBlock, error)
}

// Paging holds the parameters of every list.
type Paging struct {
	Limit  int    `query:"limit" minimum:"1" maximum:"100" default:"25"`
	Cursor string `query:"cursor" maxLength:"100" doc:"The next of the page before."`
}

type transactionRequest struct {
	Hash string `path:"hash" pattern:"^0x[0-9a-fA-F]{64}$" doc:"The transaction that sent or delivered the transfers, or paid their debt, on either ledger."`
	Paging
	Since
}

type transferRequest struct {
	Direction protocol.Direction `path:"direction" enum:"deposits,payouts"`
	Lane      int                `path:"lane" minimum:"0" maximum:"2"`
	Number    int64              `path:"number" minimum:"1"`
	Since
}

// Label holds the parameters that name a reference.
type Label struct {
	Ref    string `query:"ref" maxLength:"256" doc:"The sender's own label: 32 bytes in hex, or the text that the clients make those from. The exact text and its clean form are both searched for."`
	Number string `query:"number" pattern:"^[0-9]{1,15}$" example:"17" doc:"A numbered reference, in place of ref."`
	Series string `query:"series" maxLength:"38" example:"payroll" doc:"The series of number. Without it, that is the series named default."`
}

type referenceRequest struct {
	Direction protocol.Direction `query:"direction" enum:"deposits,payouts" required:"true"`
	Sender    string             `query:"sender" pattern:"^0x[0-9a-fA-F]{40}$" required:"true"`
	Label
	Since
}

// Selection holds the parameters that select transfers.
type Selection struct {
	Address   string `query:"address" pattern:"^0x[0-9a-fA-F]{40}$" doc:"Sent or received by this account."`
	Sender    string `query:"sender" pattern:"^0x[0-9a-fA-F]{40}$"`
	Recipient string `query:"recipient" pattern:"^0x[0-9a-fA-F]{40}$"`
	Label
	From      string             `query:"from" maxLength:"40" example:"2027-01-31" doc:"Sent at this time or later. It is in RFC 3339's form, or is a date, which stands for its first second in UTC."`
	To        string             `query:"to" maxLength:"40" example:"2027-02-01T09:00:00Z" doc:"Sent before this time."`
	Direction protocol.Direction `query:"direction" enum:"deposits,payouts"`
	Stage     string             `query:"stage" maxLength:"200" example:"refunded,owed" doc:"In one of these stages, joined by commas. No list has pending or failed transactions."`
	IsLate    bool               `query:"late" doc:"If true, only the transfers that are late."`
}

type listRequest struct {
	Selection
	Paging
	Since
}

type exportRequest struct {
	Selection
	Since
}

type transactionExportRequest struct {
	Hash string `path:"hash" pattern:"^0x[0-9a-fA-F]{64}$"`
	Since
}

type statementRequest struct {
	Address string `query:"address" pattern:"^0x[0-9a-fA-F]{40}$" required:"true"`
	From    string `query:"from" maxLength:"40" required:"true" example:"2027-01-31" doc:"The period's first second. It is in RFC 3339's form, or is a date, which stands for its first second in UTC."`
	To      string `query:"to" maxLength:"40" required:"true" example:"2027-02-01" doc:"The first second after the period."`
	Since
}

type quoteRequest struct {
	Direction protocol.Direction `query:"direction" enum:"deposits,payouts" required:"true"`
	Amount    string             `query:"amount" pattern:"^[0-9]{1,12}(\\.[0-9]{1,6})?$" required:"true" example:"12.50" doc:"In dollars."`
	Recipient string             `query:"recipient" pattern:"^0x[0-9a-fA-F]{40}$"`
	Lifetime  uint32             `query:"lifetime" minimum:"900" doc:"The seconds after which the deposit would be refunded. The default is an hour, and over 26 hours counts as 26."`
	Onward    string             `query:"onward" maxLength:"32" example:"cedar" doc:"The ledger to which a burn would go on. The quote is still its first leg's, so ask that route for the deposit's."`
	Since
}

type streamRequest struct {
	Address     string `query:"address" pattern:"^0x[0-9a-fA-F]{40}$" doc:"Only transfers sent or received by this account."`
	After       string `query:"after" maxLength:"400" doc:"The id of the last message received, from any replica. Without it the stream starts now."`
	LastEventID string `header:"Last-Event-ID" maxLength:"400" doc:"The same, as a browser sends it. It overrides after."`
	Since
}

const problemJSON = "application/problem+json"

// register adds every operation to mux.
func (s *server) register(mux *http.ServeMux) huma.API {
	api := httpapi.New(mux, "Trestle", "Where a transfer across the Trestle bridge is, and why. Amounts are exact decimals of dollars. "+
		"Each operation is served for a route under /routes/NAME, and for the first route without that. A ledger is ashgrove if it is the home ledger, "+
		"and brindle if it is the route's destination.")

	get(s, api, "getTransaction", "/v1/transactions/{hash}", "The transfers that a transaction sent or delivered, in its order", s.transaction,
		http.StatusNotFound, http.StatusGone)
	get(s, api, "getTransfer", "/v1/transfers/{direction}/{lane}/{number}", "The transfer that has an ID", s.transfer, http.StatusNotFound, http.StatusGone)
	get(s, api, "listTransfers", "/v1/transfers", "Transfers, newest first. A page that has a next can be short or empty", s.list, http.StatusGone)
	get(s, api, "getStatement", "/v1/statement", "What an account sent and received in a period, with its balances", s.statement, http.StatusGone)
	get(s, api, "getReference", "/v1/references", "Whether a sender has paid or cancelled a reference", s.reference)
	get(s, api, "getInstantPayments", "/v1/instant-payments", "Which of a sender's texts have paid on Brindle, in place of a deposit", s.instantPayments)
	get(s, api, "getDeadEnds", "/v1/dead-ends", "Which of some recipients could never spend what they got", s.deadEnds)
	get(s, api, "getQuote", "/v1/quote", "What a transfer would meet if it were sent now", s.quote)
	get(s, api, "getStatus", "/v1/status", "Whether transfers are moving and why not, and whether this replica is behind", s.status)
	get(s, api, "getReserves", "/v1/reserves", "Backing against supply, now and lately", fromTips(s, s.reserves))
	get(s, api, "getLatency", "/v1/latency", "The time from finality to delivery, minute by minute", fromTips(s, s.latency))
	get(s, api, "getCaps", "/v1/caps", "What is left under the caps", fromTips(s, s.caps))
	get(s, api, "getSigners", "/v1/signers", "Each signer's state and lag", s.signers)
	get(s, api, "getGovernance", "/v1/governance", "Who holds each role, and every change that is waiting for the timelock", s.governance)
	get(s, api, "getDeployment", "/v1/deployment", "Where the contracts are", fromTips(s, s.deployment))

	huma.Register(api, operation(api, "listRoutes", "/v1/routes", "The routes, with their ledgers' names, contracts and health"),
		func(context.Context, *struct{}) (*httpapi.Reply[Routes], error) {
			return &httpapi.Reply[Routes]{Body: s.listRoutes()}, nil
		})
	describeRouteTransfer(api)

	huma.Register(api, exportOperation(api, "exportTransfers", "/v1/transfers.csv", "Every page of listTransfers, as CSV"), s.exportList)
	huma.Register(api, exportOperation(api, "exportTransaction", "/v1/transactions/{hash}/transfers.csv", "Every page of getTransaction, as CSV", http.StatusNotFound),
		s.exportTransaction)
	huma.Register(api, streamOperation[Event](api, "streamEvents", "/v1/events",
		"Every change, as server-sent events whose data is an Event", http.StatusGone), s.events)
	huma.Register(api, streamOperation[TransferPage](api, "watchTransaction", "/v1/transactions/{hash}/events",
		"The answer of getTransaction, as a server-sent event now and whenever it changes", http.StatusNotFound), s.watch)
	httpapi.DescribeWebhook[Delivery](api)
	return api
}

// describeRouteTransfer documents a path that routeSet.handler turns into that of getTransfer.
func describeRouteTransfer(api huma.API) {
	op := *api.OpenAPI().Paths["/v1/transfers/{direction}/{lane}/{number}"].Get
	op.OperationID, op.Path, op.Summary = "getRouteTransfer", "/v1/transfers/{route}/{direction}/{lane}/{number}", "The transfer that has an ID with a route"
	op.Parameters = append([]*huma.Param{{Name: "route", In: "path", Required: true, Schema: &huma.Schema{Type: huma.TypeString}}}, op.Parameters...)
	api.OpenAPI().AddOperation(&op)
}

func operation(api huma.API, id, path, summary string, failures ...int) huma.Operation {
	op := huma.Operation{OperationID: id, Method: http.MethodGet, Path: path, Summary: summary, Responses: map[string]*huma.Response{}}
	for _, status := range append(failures, http.StatusTooManyRequests, http.StatusServiceUnavailable) {
		if status != http.StatusNotFound {
			op.Errors = append(op.Errors, status)
			continue
		}
		op.Responses["404"] = &huma.Response{
			Description: "There is none up to the blocks in as_of.",
			Content:     map[string]*huma.MediaType{problemJSON: {Schema: httpapi.SchemaOf[NotFound](api)}},
		}
	}
	return op
}

func get[Request request, Body any](
	s *server, api huma.API, id, path, summary string, answer func(context.Context, *Request) (Body, error), failures ...int,
) {
	huma.Register(api, operation(api, id, path, summary, failures...), func(ctx context.Context, request *Request) (*httpapi.Reply[Body], error) {
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		if err := s.catchUpTo(ctx, *request); err != nil {
			return nil, err
		}
		body, err := answer(ctx, request)
		return &httpapi.Reply[Body]{Body: body}, err
	})
}

// fromTips adapts an operation that takes no parameters and needs only the newest indexed blocks.
func fromTips[Body any](s *server, answer func(index.Tips) Body) func(context.Context, *Since) (Body, error) {
	return func(context.Context, *Since) (body Body, err error) {
		tips, err := s.tips()
		if err != nil {
			return body, err
		}
		return answer(tips), nil
	}
}

func streamOperation[Data any](api huma.API, id, path, summary string, failures ...int) huma.Operation {
	op := operation(api, id, path, summary, failures...)
	op.Responses["200"] = &huma.Response{
		Description: "The schema is that of each message's data.", Content: map[string]*huma.MediaType{eventStream: {Schema: httpapi.SchemaOf[Data](api)}},
	}
	return op
}
