package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/plumbing/service"
)

// ProviderPath is where a node answers within the limits of Config.Provider. Any other path has no limits.
const ProviderPath = "/provider"

// Provider holds the limits of a hosted node. Zero means no limit.
type Provider struct {
	MaxReplyMiB float64 `toml:"max_reply_mib,omitempty"`
	MaxLogs     int     `toml:"max_logs,omitempty"`    // in one reply
	MaxRange    uint64  `toml:"max_range,omitempty"`   // blocks in one log query
	LogScanMS   uint64  `toml:"log_scan_ms,omitempty"` // how long a log query takes for each block of its range
	FeeCap      float64 `toml:"fee_cap,omitempty"`     // as geth's --rpc.txfeecap
	KeepStates  uint64  `toml:"keep_states,omitempty"` // how many of the newest blocks' states can be read
}

// The codes and the words of the refusals are those of geth and of the large providers.
const (
	codeServerError   = -32000
	codeLimitExceeded = -32005
	codeInvalidParams = -32602
)

type refusal struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (r *refusal) Error() string  { return r.Message }
func (r *refusal) ErrorCode() int { return r.Code }

// blockParameter gives, for each method that reads state, the position of the parameter that names the block.
var blockParameter = map[string]int{
	"eth_call": 1, "eth_estimateGas": 1, "eth_createAccessList": 1, "eth_getBalance": 1, "eth_getCode": 1,
	"eth_getTransactionCount": 1, "eth_getStorageAt": 2, "eth_getProof": 2,
}

// provider applies the limits to each message on its way to and from the node's RPC server. It refuses a request by
// redirecting it to one of its own methods, so that the server keeps batches and their order as they are.
type provider struct{ node *Node }

// Refuse is the method provider_refuse.
func (provider) Refuse(message string) error { return &refusal{codeServerError, message} }

// GetLogs is the method provider_getLogs.
func (p provider) GetLogs(ctx context.Context, query filters.FilterCriteria) ([]*types.Log, error) {
	limits, head := p.node.cfg.Provider, p.node.replica.Head().Number.Uint64()
	height := func(block *big.Int) uint64 {
		switch {
		case block != nil && block.Sign() >= 0:
			return block.Uint64()
		case block != nil && block.Int64() == rpc.EarliestBlockNumber.Int64():
			return 0
		}
		return head
	}
	from, to := height(query.FromBlock), height(query.ToBlock)
	blocks := max(from, to) - from + 1
	if limits.MaxRange > 0 && blocks > limits.MaxRange {
		return nil, &refusal{codeInvalidParams, fmt.Sprintf("exceed maximum block range %d", limits.MaxRange)}
	}
	if limits.LogScanMS > 0 && !service.Sleep(ctx, time.Duration(min(blocks, head+1)*limits.LogScanMS)*time.Millisecond) {
		return nil, ctx.Err()
	}
	logs, err := p.node.replica.Logs(ctx, query)
	if limits.MaxLogs > 0 && len(logs) > limits.MaxLogs {
		return nil, &refusal{codeLimitExceeded, fmt.Sprintf("query returned more than %d results", limits.MaxLogs)}
	}
	return logs, err
}

// screen redirects the calls of a request that are subject to a limit.
func (p provider) screen(ctx context.Context, request []byte) []byte {
	return mapCalls(request, func(c call) any {
		if c.Method == "eth_getLogs" {
			c.Method = "provider_getLogs"
		} else if reason := p.objection(ctx, c); reason != "" {
			c.Method = "provider_refuse"
			c.Params, _ = json.Marshal([]string{reason}) // A string always has a form in JSON.
		}
		return c
	})
}

// objection returns why a call is refused, or "". It leaves malformed calls for the server to answer.
func (p provider) objection(ctx context.Context, c call) string {
	var arguments []json.RawMessage
	if json.Unmarshal(c.Params, &arguments) != nil || len(arguments) == 0 {
		return ""
	}
	if c.Method == "eth_sendRawTransaction" || c.Method == "eth_sendRawTransactionSync" {
		return p.checkFee(arguments[0])
	}
	if i, readsState := blockParameter[c.Method]; readsState && i < len(arguments) {
		return p.checkState(ctx, arguments[i])
	}
	return ""
}

func (p provider) checkFee(argument json.RawMessage) string {
	var raw hexutil.Bytes
	tx, limit := new(types.Transaction), p.node.cfg.Provider.FeeCap
	if limit == 0 || json.Unmarshal(argument, &raw) != nil || tx.UnmarshalBinary(raw) != nil {
		return ""
	}
	wei := new(big.Int).Mul(tx.GasFeeCap(), new(big.Int).SetUint64(tx.Gas()))
	if fee, _ := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether)).Float64(); fee > limit {
		return fmt.Sprintf("tx fee (%.2f ether) exceeds the configured cap (%.2f ether)", fee, limit)
	}
	return ""
}

func (p provider) checkState(ctx context.Context, argument json.RawMessage) string {
	var block rpc.BlockNumberOrHash
	kept := p.node.cfg.Provider.KeepStates
	if kept == 0 || json.Unmarshal(argument, &block) != nil {
		return ""
	}
	header, err := p.node.replica.Header(ctx, block)
	if err == nil && header.Number.Uint64()+kept <= p.node.replica.Head().Number.Uint64() {
		return fmt.Sprintf("historical state %x is not available", header.Root)
	}
	return ""
}

// limit replaces a reply that is too large with an error for each of its calls.
func (p provider) limit(reply []byte) []byte {
	most := p.node.cfg.Provider.MaxReplyMiB
	if most == 0 || float64(len(reply)) <= most*(1<<20) {
		return reply
	}
	tooLarge := &refusal{codeLimitExceeded, fmt.Sprintf("response size exceeded: the limit is %g MiB", most)}
	return mapCalls(reply, func(c call) any { return map[string]any{"jsonrpc": c.Version, "id": c.ID, "error": tooLarge} })
}

// mapCalls replaces a message, or each message of a batch. It returns anything else unchanged.
func mapCalls(text []byte, replace func(call) any) []byte {
	var (
		single   call
		batch    []call
		replaced any
	)
	switch {
	case json.Unmarshal(text, &single) == nil:
		replaced = replace(single)
	case json.Unmarshal(text, &batch) == nil:
		all := make([]any, len(batch))
		for i, c := range batch {
			all[i] = replace(c)
		}
		replaced = all
	default:
		return text
	}
	encoded, _ := json.Marshal(replaced) // All of it came from JSON, or has a form in it.
	return encoded
}

func (p provider) serveCalls(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := readRequest(w, r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(p.screen(r.Context(), body)))
		reply := httptest.NewRecorder()
		next.ServeHTTP(reply, r)
		w.Header().Set("Content-Type", reply.Header().Get("Content-Type"))
		w.WriteHeader(reply.Code)
		_, _ = w.Write(p.limit(reply.Body.Bytes())) // the client has gone
	}
}
