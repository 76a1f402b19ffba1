package ethrpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/rpc"
	jsonv2 "github.com/go-json-experiment/json"
	json "github.com/go-json-experiment/json/v1" // It reads long replies several times as fast as encoding/json.
)

// SECURITY: a node must not be able to exhaust a program's memory. A limit on a message's bytes does not do that alone, since two
// bytes of JSON can take over a hundred once decoded, and go-ethereum's client decodes whatever it is sent.
const (
	maxReplyBytes = 64 << 20
	// maxStateBytes is for a call, an account's code or a transaction. The largest that 16,777,216 gas can buy has 3.4 MB.
	maxStateBytes = 4 << 20
	maxErrorBytes = 1 << 20
	// A result may have freeValues values, and one more for every bytesPerValue of its length. Logs have one for about 45.
	freeValues    = 1 << 14
	bytesPerValue = 24
)

// inOnePass reads as encoding/json does, but stops at the first fault, and so need not check the whole text beforehand.
var inOnePass = jsonv2.JoinOptions(json.DefaultOptionsV1(), json.ReportErrorsWithLegacySemantics(false))

var errTooLong = errors.New("the reply is too large")

// link is one way to a node.
type link interface {
	// exchange sends a request, and returns the reply with its ID. It need not read one beyond the limit.
	exchange(ctx context.Context, id uint64, request []byte, limit int) (*message, error)
	isBroken() bool
	Close()
}

// message is a reply or a notification.
type message struct {
	ID     json.RawMessage `json:"id"`
	Result json.RawMessage `json:"result"`
	Error  json.RawMessage `json:"error"`
	Params struct {
		Result json.RawMessage `json:"result"`
	} `json:"params"`

	// isInferred marks a refusal that did not say which request it is for.
	isInferred bool
}

func isNull(value json.RawMessage) bool { return len(value) == 0 || string(value) == "null" }

func callOver(ctx context.Context, l link, id uint64, result any, method string, args ...any) error {
	request, err := json.Marshal(struct {
		Version string `json:"jsonrpc"`
		ID      uint64 `json:"id"`
		Method  string `json:"method"`
		Params  []any  `json:"params,omitempty"`
	}{"2.0", id, method, args})
	if err != nil {
		return err
	}
	limit := maxReplyBytes
	if method == "eth_call" || method == "eth_getCode" || method == "eth_getTransactionByHash" {
		limit = maxStateBytes
	}
	reply, err := l.exchange(ctx, id, request, limit)
	switch {
	case err != nil:
		return err
	case reply.isInferred && method == "eth_sendRawTransaction" && !saysRateLimit(refusalOf(reply.Error)):
		// SECURITY: a node that sends errors unasked may have taken the transaction, so this must not count as its refusal.
		return errors.New("the node refused a request without saying which: " + refusalOf(reply.Error).Error())
	case !isNull(reply.Error):
		return refusalOf(reply.Error)
	case len(reply.Result) > limit:
		return errTooLong
	case len(reply.Result) == 0:
		return rpc.ErrNoResult
	}
	if err := spend(ctx, l, len(reply.Result)); err != nil {
		return err
	}
	return decodeBounded(reply.Result, result, inOnePass)
}

func decodeBounded(text []byte, into any, options jsonv2.Options) error {
	if bytes.Count(text, []byte(","))+bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) > freeValues+len(text)/bytesPerValue {
		return errors.New("the reply has more values than any true one of its length")
	}
	return jsonv2.Unmarshal(text, into, options)
}

func refusalOf(text []byte) error {
	var refusal struct {
		Code    int
		Message string
		Data    any
	}
	if len(text) > maxErrorBytes {
		return errors.New("the node's error is too large")
	}
	_ = decodeBounded(text, &refusal, json.DefaultOptionsV1()) // Whatever can be read of it counts.
	return restatedError{refusal.Code, cmp.Or(refusal.Message, fmt.Sprintf("json-rpc error %.200s", text)), refusal.Data}
}
