package client

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
)

// stubEndpoint has a node that includes nothing, and whose pool holds so many of the account's transactions.
func stubEndpoint(t *testing.T, pooled int, accept func(*types.Transaction) error) *endpoint {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			ID     json.RawMessage
			Method string
			Params []any
		}
		_ = json.NewDecoder(r.Body).Decode(&request)
		results := map[string]string{
			"eth_chainId": `"0x1"`, "eth_syncing": "false", "eth_getBalance": `"0xffffffffffffffff"`, "eth_estimateGas": `"0xc00000"`,
			"eth_getTransactionCount": `"0x0"`, "eth_maxPriorityFeePerGas": `"0x1"`, "eth_sendRawTransaction": `"0x"`,
		}
		if request.Method == "eth_getTransactionCount" && request.Params[1] == "pending" {
			results[request.Method] = fmt.Sprintf(`"%#x"`, pooled)
		}
		if tx := new(types.Transaction); request.Method == "eth_sendRawTransaction" {
			_ = tx.UnmarshalBinary(hexutil.MustDecode(request.Params[0].(string)))
			if err := accept(tx); err != nil {
				fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":%q}}`, request.ID, err)
				return
			}
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, results[request.Method])
	}))
	t.Cleanup(server.Close)
	l := &endpoint{nodes: ethrpc.Dial(1, server.URL), maxFeeGwei: 500}
	t.Cleanup(l.nodes.Close)
	l.ChainID = 1
	return l
}

// An earlier run has left a transaction in the pool that cannot pay the base fee any more.
func TestARetryGetsPastTheStuckTransactionOfAnEarlierRun(t *testing.T) {
	replaced := false
	l := stubEndpoint(t, 1, func(tx *types.Transaction) error { replaced = replaced || tx.Nonce() == 0; return nil })
	var sent attempts
	call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
	for block := range uint64(60) {
		must.NoError(t, l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, ethrpc.Header{Number: block, BaseFee: big.NewInt(params.GWei)}, &sent))
	}
	var found error
	if !replaced {
		found = fmt.Errorf("after 60 blocks: %w", sent.blocked)
	}
	knownbug.Expect(t, "clients-13", "with nonce 0", found)
}

// A large batch at twice a base fee of 50 gwei would cost more than geth's cap of 1 ETH, but it can pay the base fee.
func TestAFeeThatTheNodeCapsIsLoweredAndNotBumped(t *testing.T) {
	l := stubEndpoint(t, 0, bridgetest.FeeCap(1))
	var sent attempts
	attempt := func(baseFeeGwei int64) error {
		call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
		return l.attempt(t.Context(), accountOf(evmtest.Key(1)), call, ethrpc.Header{BaseFee: big.NewInt(baseFeeGwei * params.GWei)}, &sent)
	}
	for range 2 {
		if attempt(100) == nil {
			t.Fatal("it sent a transaction that cannot pay the base fee")
		}
	}
	if err := attempt(50); err != nil || sent.bumps > 0 {
		t.Fatalf("after %d fee bumps: %v", sent.bumps, err)
	}
}
