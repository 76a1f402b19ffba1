package evmtest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// Request is a JSON-RPC request.
type Request struct {
	ID     json.RawMessage
	Method string
	Params []json.RawMessage
}

// IsFor reports whether the request is for the block of that number.
func (r Request) IsFor(block uint64) bool {
	return r.Method == "eth_getBlockByNumber" && param[string](r, 0) == hexutil.EncodeUint64(block)
}

func param[T any](r Request, index int) (value T) {
	if index < len(r.Params) {
		_ = json.Unmarshal(r.Params[index], &value)
	}
	return value
}

// oneOrMany is a list in a log filter, which may also be written as its only item.
type oneOrMany[T any] []T

func (list *oneOrMany[T]) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	return json.Unmarshal(text, (*[]T)(list))
}

// Balance starts a proxy that sends each request to the URL that choose returns, or refuses it with status 429 if that is
// empty. A batch goes where its last call would. It returns its own URL.
func Balance(t testing.TB, choose func(Request) string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		requests, _ := requestsOf(body)
		target, err := url.Parse(choose(requests[len(requests)-1]))
		if err != nil || target.Host == "" {
			http.Error(w, "too many requests", http.StatusTooManyRequests)
			return
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// Serve puts a node on HTTP, and returns its URL, which says that it is one node. It answers one request at a time. Ledger is the node, or a wrapper of it.
func (n *Node) Serve(t testing.TB, ledger ethrpc.Client) string {
	var serving sync.Mutex
	return serve(t, func(ctx context.Context, request Request) any {
		serving.Lock()
		defer serving.Unlock()
		result, err := n.answer(ctx, ledger, request)
		if errors.Is(err, ethrpc.ErrNotFound) {
			result = nil
		} else if err != nil {
			return map[string]any{"id": request.ID, "error": map[string]any{"code": -32000, "message": err.Error()}}
		}
		return map[string]any{"id": request.ID, "result": result}
	}) + ethrpc.OneNode
}

func serve(t testing.TB, answer func(context.Context, Request) any) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests, isBatch := requestsOf(body)
		var replies []any
		for _, request := range requests {
			replies = append(replies, answer(r.Context(), request))
		}
		reply := replies[0]
		if isBatch {
			reply = replies
		}
		_ = json.NewEncoder(w).Encode(reply) //nolint:errchkjson // The client reports a broken reply.
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func requestsOf(body []byte) (requests []Request, isBatch bool) {
	if json.Unmarshal(body, &requests) == nil && len(requests) > 0 {
		return requests, true
	}
	requests = make([]Request, 1)
	_ = json.Unmarshal(body, &requests[0])
	return requests, false
}

// Receipt implements ethrpc.Client, for a transaction that has logged something.
func (n *Node) Receipt(_ context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	if logs := n.logsOf(tx); len(logs) > 0 {
		return ethrpc.Receipt{Block: logs[0].BlockNumber, BlockHash: logs[0].BlockHash, Succeeded: true}, nil
	}
	return ethrpc.Receipt{}, ethrpc.ErrNotFound
}

func (n *Node) logsOf(tx common.Hash) []types.Log {
	logs := []types.Log{}
	for _, block := range n.view() {
		for _, log := range block.Logs {
			if log.TxHash == tx {
				logs = append(logs, log)
			}
		}
	}
	return logs
}

// blockOf returns the hash of the block whose state a request asks for, or zero if the node lacks that block.
func (n *Node) blockOf(ctx context.Context, r Request) common.Hash {
	switch param[string](r, 1) {
	case "":
		return param[struct{ BlockHash common.Hash }](r, 1).BlockHash
	case "latest", "pending":
		head, _ := n.Head(ctx)
		return head.Hash
	default:
		block, _ := n.HeaderByNumber(ctx, uint64(param[hexutil.Uint64](r, 1)))
		return block.Hash
	}
}

func (n *Node) answer(ctx context.Context, ledger ethrpc.Client, r Request) (any, error) {
	message := param[struct {
		From               common.Address
		To                 *common.Address
		Data, Input        hexutil.Bytes
		Address            oneOrMany[common.Address]
		Topics             []oneOrMany[common.Hash]
		FromBlock, ToBlock hexutil.Big
		Value              *hexutil.Big
		BlockHash          *common.Hash
	}](r, 0)
	call, at := ethereum.CallMsg{From: message.From, To: message.To, Value: message.Value.ToInt(), Data: slices.Concat(message.Data, message.Input)}, n.blockOf(ctx, r)
	switch r.Method {
	case "eth_syncing":
		return false, nil
	case "eth_chainId":
		return (*hexutil.Big)(n.Rules.ChainID), nil
	case "eth_blockNumber":
		head, err := ledger.Head(ctx)
		return hexutil.Uint64(head.Number), err
	case "eth_getBlockByHash":
		return n.onWire(ledger.HeaderByHash(ctx, param[common.Hash](r, 0)))
	case "eth_getBlockByNumber":
		switch name := param[string](r, 0); {
		case name == "latest":
			return n.onWire(ledger.Head(ctx))
		case !strings.HasPrefix(name, "0x"):
			return n.onWire(ledger.HeaderByTag(ctx, name))
		case param[bool](r, 1):
			return n.creationsIn(ledger.HeaderByNumber(ctx, uint64(param[hexutil.Uint64](r, 0))))
		}
		return n.onWire(ledger.HeaderByNumber(ctx, uint64(param[hexutil.Uint64](r, 0))))
	case "eth_call":
		output, err := ledger.Call(ctx, call, at)
		return hexutil.Bytes(output), err
	case "eth_estimateGas":
		block, err := n.HeaderByNumber(ctx, uint64(param[hexutil.Uint64](r, 1)))
		if err != nil {
			return nil, errors.New("header not found")
		}
		gas, err := ledger.EstimateGas(ctx, call, block.Hash)
		return hexutil.Uint64(gas), err
	case "eth_getTransactionCount":
		nonce, err := ledger.Nonce(ctx, param[common.Address](r, 0), at)
		return hexutil.Uint64(nonce), err
	case "eth_getBalance":
		balance, err := ledger.Balance(ctx, param[common.Address](r, 0), at)
		return (*hexutil.Big)(balance), err
	case "eth_getCode":
		block, err := n.stateAt(at)
		if err != nil {
			return nil, err
		}
		return hexutil.Bytes(block.State.GetCode(param[common.Address](r, 0))), nil
	case "eth_maxPriorityFeePerGas":
		return "0x1", nil
	case "eth_getLogs":
		query := ethereum.FilterQuery{Addresses: message.Address, BlockHash: message.BlockHash, FromBlock: message.FromBlock.ToInt(), ToBlock: message.ToBlock.ToInt()}
		for _, topics := range message.Topics {
			query.Topics = append(query.Topics, topics)
		}
		logs, err := ledger.Logs(ctx, query)
		return append([]types.Log{}, logs...), err
	case "eth_getTransactionReceipt", "eth_getTransactionByHash": // Both name their block in the same way.
		receipt, err := ledger.Receipt(ctx, param[common.Hash](r, 0))
		return map[string]any{
			"blockNumber": hexutil.Uint64(receipt.Block), "blockHash": receipt.BlockHash, "logs": n.logsOf(param[common.Hash](r, 0)),
			"status": map[bool]string{false: "0x0", true: "0x1"}[receipt.Succeeded], "input": n.inputOf(param[common.Hash](r, 0)),
		}, err
	case "eth_sendRawTransaction":
		var tx types.Transaction
		if err := tx.UnmarshalBinary(param[hexutil.Bytes](r, 0)); err != nil {
			return nil, err
		}
		return tx.Hash(), ledger.Send(ctx, &tx)
	}
	return nil, errors.New("the method does not exist")
}

// inputOf returns the calldata of a transaction that has a log.
func (n *Node) inputOf(tx common.Hash) hexutil.Bytes {
	for _, block := range n.view() {
		for _, log := range block.Logs {
			if log.TxHash == tx && int(log.TxIndex) < len(block.Txs) {
				return block.Txs[log.TxIndex].Data
			}
		}
	}
	return nil
}

// creationsIn answers a request for a block's whole transactions with those that create contracts. Their senders must have made no calls there.
func (n *Node) creationsIn(header ethrpc.Header, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	var creations []any
	earlier := map[common.Address]uint64{}
	for _, tx := range n.At(header.Number).Txs {
		if tx.creates {
			nonce := n.At(header.Number-1).State.Copy().GetNonce(tx.From) + earlier[tx.From]
			earlier[tx.From]++
			creations = append(creations, map[string]any{"from": tx.From, "nonce": hexutil.Uint64(nonce), "input": hexutil.Bytes(tx.Data)})
		}
	}
	return map[string]any{"transactions": creations}, nil
}

// onWire lists a block's transactions that have logged something.
func (n *Node) onWire(header ethrpc.Header, err error) (any, error) {
	transactions := []common.Hash{}
	if blocks := n.view(); header.Number < uint64(len(blocks)) && blocks[header.Number].Hash == header.Hash {
		for _, log := range blocks[header.Number].Logs {
			transactions = append(transactions, log.TxHash)
		}
	}
	return map[string]any{
		"transactions": slices.Compact(transactions),
		"number":       hexutil.Uint64(header.Number), "hash": header.Hash, "parentHash": header.Parent,
		"timestamp": hexutil.Uint64(header.Time), "baseFeePerGas": (*hexutil.Big)(header.BaseFee),
	}, err
}
