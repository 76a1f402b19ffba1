package intake

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// SECURITY: encoding/json would take the last of two amounts, match "AMOUNT", and replace invalid UTF-8. A proxy that
// checked the request could then have read another payment than the gateway does. This package refuses all three.
var strictly = json.JoinOptions(json.RejectUnknownMembers(true), json.WithUnmarshalers(json.JoinUnmarshalers(
	fromText(protocol.ParseAddress, `"0x…"`),
	fromText(protocol.ParseAmount, `"12.50"`),
	json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, nanoseconds *time.Duration) error {
		return json.UnmarshalDecode(decoder, (*int64)(nanoseconds))
	}),
)))

// asEnvelope reads a list of raw values, and leaves their faults to be found one by one.
var asEnvelope = json.JoinOptions(json.RejectUnknownMembers(true), jsontext.AllowInvalidUTF8(true),
	json.WithUnmarshalers(json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, raw *jsontext.Value) error {
		if _, count := decoder.StackIndex(decoder.StackDepth()); count >= payments.MaxMany {
			return fmt.Errorf("a request may have %d payments", payments.MaxMany)
		}
		value, err := decoder.ReadValue()
		*raw = value.Clone()
		return err
	})))

func fromText[T any](parse func(string) (T, error), example string) *json.Unmarshalers {
	return json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, into *T) error {
		token, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		if token.Kind() != '"' {
			return fmt.Errorf("it must be a string, such as %s", example)
		}
		*into, err = parse(token.String())
		return err
	})
}

// decode parses a body. It allows a byte order mark, which some editors save.
func decode(body []byte, into any, options json.Options) *refusal {
	err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), into, options)
	if malformed, is := errors.AsType[*jsontext.SyntacticError](err); is {
		return invalid(fieldOf(malformed.JSONPointer), "the body is not valid JSON in UTF-8: %v, at byte %d", malformed.Err, malformed.ByteOffset)
	}
	wrong, is := errors.AsType[*json.SemanticError](err)
	switch {
	case err == nil:
		return nil
	case !is:
		return invalid("", "the body is not valid JSON: %v", err)
	case errors.Is(err, json.ErrUnknownName):
		return invalid(fieldOf(wrong.JSONPointer), "there is no such field")
	case wrong.Err != nil:
		return invalid(fieldOf(wrong.JSONPointer), "%.300s", wrong.Err.Error())
	}
	return invalid(fieldOf(wrong.JSONPointer), "it must be %s", kindOf(wrong.GoType))
}

func fieldOf(pointer jsontext.Pointer) string {
	return strings.Join(slices.Collect(pointer.Tokens()), ".")
}

func kindOf(wanted reflect.Type) string {
	switch wanted.Kind() {
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Slice:
		return "a list"
	case reflect.Bool:
		return "true or false"
	case reflect.Int64, reflect.Uint64:
		return "a whole number"
	default:
		return "a string"
	}
}
