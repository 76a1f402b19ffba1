// Package httpapi is what the HTTP APIs have in common: huma's settings, and the schemas of the bridge's values.
package httpapi

import (
	"io"
	"net/http"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Reply is an operation's answer, as huma takes it.
type Reply[T any] struct{ Body T }

// New returns an API that adds its operations to mux, and serves /openapi.json there.
func New(mux *http.ServeMux, title, description string, transformers ...huma.Transformer) huma.API {
	config := huma.DefaultConfig(title, "1")
	config.Info.Description, config.Transformers = description, transformers
	config.CreateHooks, config.DocsPath, config.SchemasPath = nil, "", "" // huma's viewer would load third-party scripts.
	config.RejectUnknownQueryParameters = true                            // A misspelt filter must not match everything.
	format := huma.Format{Marshal: marshal, Unmarshal: huma.DefaultJSONFormat.Unmarshal}
	config.Formats = map[string]huma.Format{"application/json": format, "json": format}
	api := humago.New(mux, config)
	Alias[common.Hash, hashText](api)
	Alias[common.Address, addressText](api)
	Alias[hexutil.Bytes, bytesText](api)
	Alias[protocol.Amount, amountText](api)
	Alias[transfer.Difference, differenceText](api)
	return api
}

// Encoded is a body that may have its JSON already. It returns nil if it has not.
type Encoded interface{ Encoded() []byte }

func marshal(w io.Writer, body any) error {
	if known, mayBeEncoded := body.(Encoded); mayBeEncoded && known.Encoded() != nil {
		_, err := w.Write(known.Encoded())
		return err
	}
	return huma.DefaultJSONFormat.Marshal(w, body)
}

// Alias gives one type the schema of another.
func Alias[Type, Other any](api huma.API) {
	api.OpenAPI().Components.Schemas.RegisterTypeAlias(reflect.TypeFor[Type](), reflect.TypeFor[Other]())
}

// SchemaOf returns a reference to a type's schema.
func SchemaOf[T any](api huma.API) *huma.Schema {
	return api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")
}

// JSONOf describes a body of one type.
func JSONOf[T any](api huma.API) map[string]*huma.MediaType {
	return map[string]*huma.MediaType{"application/json": {Schema: SchemaOf[T](api)}}
}

// DescribeWebhook adds the request with which a service delivers its events.
func DescribeWebhook[Body any](api huma.API) {
	api.OpenAPI().Webhooks = map[string]*huma.PathItem{"events": {Post: &huma.Operation{
		Summary:     "Events, at least once, signed as the Standard Webhooks specification says",
		RequestBody: &huma.RequestBody{Content: JSONOf[Body](api)},
		Responses:   map[string]*huma.Response{"2XX": {Description: "Taken. Any other answer is retried."}},
	}}}
}

// HasSoundQuery reports whether every query parameter will be used. A parameter that was silently dropped would widen a search.
func HasSoundQuery(r *http.Request) bool {
	query := r.URL.Query()
	for _, values := range query {
		if values[0] == "" {
			return false
		}
	}
	return strings.Count(r.URL.RawQuery, "=") == len(query)
}

// These types provide the schemas of values that JSON encodes as strings.
type (
	hashText       string
	addressText    string
	bytesText      string
	amountText     string
	differenceText string
)

// TextSchema describes a string that matches a pattern.
func TextSchema(pattern string) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, Pattern: pattern}
}

func (hashText) Schema(huma.Registry) *huma.Schema    { return TextSchema("^0x[0-9a-f]{64}$") }
func (addressText) Schema(huma.Registry) *huma.Schema { return TextSchema("^0x[0-9a-f]{40}$") }
func (bytesText) Schema(huma.Registry) *huma.Schema   { return TextSchema("^0x([0-9a-fA-F]{2})*$") }
func (amountText) Schema(huma.Registry) *huma.Schema  { return TextSchema(`^[0-9]+(\.[0-9]{1,6})?$`) }
func (differenceText) Schema(huma.Registry) *huma.Schema {
	return TextSchema(`^-?[0-9]+(\.[0-9]{1,6})?$`)
}
