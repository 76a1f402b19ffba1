package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
)

const (
	maxRequestSize  = 16 << 20
	maxBatchCalls   = 1000
	maxValues       = 200_000
	maxResponseSize = 512 << 20

	codeUnavailable = -32002 // EIP-1474's "resource unavailable"
)

// rpcHandler serves JSON-RPC over HTTP and WebSocket.
func (n *Node) rpcHandler() (http.Handler, error) {
	server, geth := rpc.NewServer(), n.replica.Attach()
	server.SetHTTPBodyLimit(maxRequestSize)
	server.SetBatchLimits(maxBatchCalls, maxResponseSize)
	n.tasks.Go(func() {
		<-n.ctx.Done()
		server.Stop()
		geth.Close()
	})
	err := errors.Join(
		n.replica.Serve(server),
		server.RegisterName("eth", ethMethods{n, geth}), // after go-ethereum's, which it overrides
		server.RegisterName("lab", labMethods{n}),
		server.RegisterName("provider", provider{n}),
		server.RegisterName("txpool", poolMethods{n}),
		server.RegisterName("web3", web3Methods{}),
	)
	anywhere := []string{"*"}
	calls := n.serveCalls(server)
	openCalls := node.NewHTTPHandlerStack(calls, anywhere, anywhere, nil, true)
	limitedCalls := node.NewHTTPHandlerStack(provider{n}.serveCalls(calls), anywhere, anywhere, nil, true)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		isSocket, isLimited := websocket.IsWebSocketUpgrade(r), r.URL.Path == ProviderPath
		switch {
		case !isSocket && isLimited:
			limitedCalls.ServeHTTP(w, r)
		case !isSocket:
			openCalls.ServeHTTP(w, r)
		case !n.ready.Load():
			http.Error(w, errCatchingUp.Error(), http.StatusServiceUnavailable)
		case isLimited:
			serveSocket(backlogged{w}, r, server, &provider{n})
		default:
			serveSocket(backlogged{w}, r, server, nil)
		}
	}), err
}

func (n *Node) serveCalls(server http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := readRequest(w, r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
			return
		}
		if !n.ready.Load() {
			n.answerWhileCatchingUp(w, body)
			return
		}
		r = r.WithContext(n.submitBatch(r.Context(), body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		server.ServeHTTP(w, r)
	}
}

func readRequest(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestSize))
	if err != nil {
		return nil, err
	}
	return boundRequest(body)
}

// boundRequest keeps a request from costing gigabytes to decode. A call's arguments are counted only after that.
func boundRequest(request []byte) ([]byte, error) {
	request = cutBatch(request)
	count := func(text string) int { return bytes.Count(request, []byte(text)) }
	// A value follows a comma, or is the first of an array or object.
	if count(",")+count("[")-count("[]")+count("{")-count("{}") >= maxValues {
		return nil, fmt.Errorf("too many values: a request may have %d", maxValues)
	}
	return request, nil
}

// cutBatch leaves a batch that is too long just enough calls to be refused for that. Everything that reads a batch
// decodes all of it first, and a request has room for five million calls.
func cutBatch(request []byte) []byte {
	if bytes.Count(request, []byte(",")) <= maxBatchCalls {
		return request
	}
	decoder := json.NewDecoder(bytes.NewReader(request))
	if first, _ := decoder.Token(); first != json.Delim('[') {
		return request
	}
	var skipped json.RawMessage
	for range maxBatchCalls + 1 {
		if !decoder.More() || decoder.Decode(&skipped) != nil {
			return request
		}
	}
	return append(request[:decoder.InputOffset()], ']')
}

type call struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id,omitempty"`
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params,omitempty"`
}

func (n *Node) answerWhileCatchingUp(w http.ResponseWriter, body []byte) {
	if !json.Valid(body) {
		http.Error(w, errCatchingUp.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(w, json.RawMessage(mapCalls(body, n.earlyAnswer)))
}

// earlyAnswer answers only what cannot be stale.
func (n *Node) earlyAnswer(c call) any {
	reply := map[string]any{"jsonrpc": "2.0", "id": c.ID}
	switch c.Method {
	case "eth_chainId":
		reply["result"] = hexutil.Uint64(n.cfg.Chain.ID)
	case "net_version":
		reply["result"] = strconv.FormatUint(n.cfg.Chain.ID, 10)
	case "eth_syncing":
		// The highest block is an estimate: an entry is usually one block, and the target may be unknown.
		head, applied := n.replica.Head().Number.Uint64(), n.replica.Applied()
		highest := head + max(n.target.Load(), applied+1) - applied
		reply["result"] = map[string]hexutil.Uint64{"startingBlock": 0, "currentBlock": hexutil.Uint64(head), "highestBlock": hexutil.Uint64(highest)}
	default:
		reply["error"] = map[string]any{"code": codeUnavailable, "message": errCatchingUp.Error()}
	}
	return reply
}

type submittedKey struct{}

// submitBatch submits all of a batch's transactions together, and leaves the verdicts in the context.
// The server runs a batch's calls one by one, which would cost a round trip to the validators for each.
func (n *Node) submitBatch(ctx context.Context, body []byte) context.Context {
	var batch []call
	if !bytes.HasPrefix(bytes.TrimSpace(body), []byte("[")) || json.Unmarshal(body, &batch) != nil || len(batch) > maxBatchCalls {
		return ctx
	}
	var txs []*types.Transaction
	for _, c := range batch {
		var params []hexutil.Bytes
		tx := new(types.Transaction)
		if c.Method == "eth_sendRawTransaction" && json.Unmarshal(c.Params, &params) == nil &&
			len(params) == 1 && tx.UnmarshalBinary(params[0]) == nil {
			txs = append(txs, tx)
		}
	}
	verdicts := make(map[common.Hash]error, len(txs))
	for i, verdict := range n.submit(ctx, txs) {
		verdicts[txs[i].Hash()] = verdict
	}
	return context.WithValue(ctx, submittedKey{}, verdicts)
}

func submitted(ctx context.Context) map[common.Hash]error {
	verdicts, _ := ctx.Value(submittedKey{}).(map[common.Hash]error)
	return verdicts
}

func writeJSON(w http.ResponseWriter, reply any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // the client has gone
}
