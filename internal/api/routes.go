package api

import (
	"context"
	"net/http"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

// Paging holds the parameters of every list. It is exported because huma ignores unexported embedded fields.
type Paging struct {
	Limit  int    `query:"limit" minimum:"1" maximum:"100" default:"25"`
	Cursor string `query:"cursor" maxLength:"100" doc:"The next of the page before."`
}

type transactionRequest struct {
	Hash string `path:"hash" pattern:"^0x[0-9a-fA-F]{64}$" doc:"The transaction that sent or delivered the transfers, or paid their debt, on either ledger."`
	Paging
}

type transferRequest struct {
	Direction protocol.Direction `path:"direction" enum:"deposits,payouts"`
	Lane      int                `path:"lane" minimum:"0" maximum:"2"`
	Number    int64              `path:"number" minimum:"1"`
}

type listRequest struct {
	Address   string `query:"address" pattern:"^0x[0-9a-fA-F]{40}$" doc:"Sent or received by this account."`
	Sender    string `query:"sender" pattern:"^0x[0-9a-fA-F]{40}$"`
	Recipient string `query:"recipient" pattern:"^0x[0-9a-fA-F]{40}$"`
	Ref       string `query:"ref" maxLength:"256" doc:"The sender's own label: 32 bytes in hex, or the text that the clients make those from."`
	Paging
}

type quoteRequest struct {
	Direction protocol.Direction `query:"direction" enum:"deposits,payouts" required:"true"`
	Amount    string             `query:"amount" pattern:"^[0-9]{1,12}(\\.[0-9]{1,6})?$" required:"true" example:"12.50" doc:"In dollars."`
	Recipient string             `query:"recipient" pattern:"^0x[0-9a-fA-F]{40}$"`
}

type streamRequest struct {
	Address     string `query:"address" pattern:"^0x[0-9a-fA-F]{40}$" doc:"Only transfers sent or received by this account."`
	After       string `query:"after" maxLength:"400" doc:"The id of the last message received, from any replica. Without it the stream starts now."`
	LastEventID string `header:"Last-Event-ID" maxLength:"400" doc:"The same, as a browser sends it. It overrides after."`
}

type reply[T any] struct{ Body T }

// register adds every operation to mux.
func (s *server) register(mux *http.ServeMux) huma.API {
	config := huma.DefaultConfig("Trestle", "1")
	config.Info.Description = "Where a transfer across the Trestle bridge is, and why. Amounts are exact decimals of dollars."
	config.CreateHooks, config.DocsPath, config.SchemasPath = nil, "", "" // huma's viewer would load third-party scripts.
	config.RejectUnknownQueryParameters = true                            // A misspelt filter must not match everything.
	api := humago.New(mux, config)
	schemas := api.OpenAPI().Components.Schemas
	schemas.RegisterTypeAlias(reflect.TypeFor[common.Hash](), reflect.TypeFor[hashText]())
	schemas.RegisterTypeAlias(reflect.TypeFor[common.Address](), reflect.TypeFor[addressText]())
	schemas.RegisterTypeAlias(reflect.TypeFor[protocol.Amount](), reflect.TypeFor[amountText]())

	get(api, "getTransaction", "/v1/transactions/{hash}", "The transfers that a transaction sent or delivered, in its order", s.transaction,
		http.StatusNotFound, http.StatusGone)
	get(api, "getTransfer", "/v1/transfers/{direction}/{lane}/{number}", "The transfer that has an ID", s.transfer, http.StatusNotFound)
	get(api, "listTransfers", "/v1/transfers", "Transfers, newest first: all, or by one filter, or by ref and sender", s.list, http.StatusGone)
	get(api, "getQuote", "/v1/quote", "What a transfer would meet if it were sent now", s.quote)
	get(api, "getStatus", "/v1/status", "Whether transfers are moving and why not, and whether this replica is behind", s.status)
	get(api, "getReserves", "/v1/reserves", "Backing against supply, now and lately", fromTips(s, s.reserves))
	get(api, "getLatency", "/v1/latency", "The time from finality to delivery, minute by minute", fromTips(s, s.latency))
	get(api, "getCaps", "/v1/caps", "What is left under the caps", fromTips(s, s.caps))
	get(api, "getSigners", "/v1/signers", "Each signer's state and lag", s.signers)
	get(api, "getGovernance", "/v1/governance", "Who holds each role, and every change that is waiting for the timelock", s.governance)
	get(api, "getDeployment", "/v1/deployment", "Where the contracts are", fromTips(s, s.deployment))

	huma.Register(api, streamOperation[Event](api, "streamEvents", "/v1/events",
		"Every change, as server-sent events whose data is an Event", http.StatusGone), s.events)
	huma.Register(api, streamOperation[TransferPage](api, "watchTransaction", "/v1/transactions/{hash}/events",
		"The answer of getTransaction, as a server-sent event now and whenever it changes", http.StatusNotFound), s.watch)
	api.OpenAPI().Webhooks = map[string]*huma.PathItem{"events": {Post: &huma.Operation{
		Summary:     "Events, in order and at least once, signed as the Standard Webhooks specification says",
		RequestBody: &huma.RequestBody{Content: map[string]*huma.MediaType{"application/json": {Schema: schemas.Schema(reflect.TypeFor[Delivery](), true, "")}}},
		Responses:   map[string]*huma.Response{"2XX": {Description: "Taken. Any other answer is retried."}},
	}}}
	return api
}

func operation(id, path, summary string, failures ...int) huma.Operation {
	return huma.Operation{
		OperationID: id, Method: http.MethodGet, Path: path, Summary: summary,
		Errors: append(failures, http.StatusTooManyRequests, http.StatusServiceUnavailable),
	}
}

func get[Request, Body any](
	api huma.API, id, path, summary string, answer func(context.Context, *Request) (Body, error), failures ...int,
) {
	timeout := answerTimeout
	if strings.HasPrefix(path, "/v1/transfers") || strings.HasPrefix(path, "/v1/transactions") {
		timeout = lookupTimeout
	}
	huma.Register(api, operation(id, path, summary, failures...), func(ctx context.Context, request *Request) (*reply[Body], error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		body, err := answer(ctx, request)
		return &reply[Body]{body}, err
	})
}

// fromTips adapts an operation that takes no parameters and needs only the newest indexed blocks.
func fromTips[Body any](s *server, answer func(index.Tips) Body) func(context.Context, *struct{}) (Body, error) {
	return func(context.Context, *struct{}) (body Body, err error) {
		tips, err := s.tips()
		if err != nil {
			return body, err
		}
		return answer(tips), nil
	}
}

func streamOperation[Data any](api huma.API, id, path, summary string, failures ...int) huma.Operation {
	op := operation(id, path, summary, failures...)
	data := api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[Data](), true, "")
	op.Responses = map[string]*huma.Response{
		"200": {Description: "The schema is that of each message's data.", Content: map[string]*huma.MediaType{eventStream: {Schema: data}}},
	}
	return op
}

// These types provide the schemas of values that JSON encodes as strings.
type (
	hashText    string
	addressText string
	amountText  string
)

func textSchema(pattern string) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, Pattern: pattern}
}

func (hashText) Schema(huma.Registry) *huma.Schema    { return textSchema("^0x[0-9a-f]{64}$") }
func (addressText) Schema(huma.Registry) *huma.Schema { return textSchema("^0x[0-9a-f]{40}$") }
func (amountText) Schema(huma.Registry) *huma.Schema  { return textSchema(`^[0-9]+(\.[0-9]{1,6})?$`) }
