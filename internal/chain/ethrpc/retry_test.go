package ethrpc_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// provider starts a node that is on the right chain, and leaves every other request to handle.
func provider(t *testing.T, handle func(w http.ResponseWriter, request string)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if request, _ := io.ReadAll(r.Body); strings.Contains(string(request), "eth_chainId") {
			fmt.Fprint(w, `{"result":"0x7"}`)
		} else {
			handle(w, string(request))
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestOnlyTransientErrorsAreRetried(t *testing.T) {
	status := func(code int) func(http.ResponseWriter) { return func(w http.ResponseWriter) { w.WriteHeader(code) } }
	refusal := func(code int, text string) func(http.ResponseWriter) {
		return func(w http.ResponseWriter) { fmt.Fprintf(w, `{"error":{"code":%d,"message":%q}}`, code, text) }
	}
	for name, trouble := range map[string]struct {
		reply  func(http.ResponseWriter)
		passes bool
	}{
		"429":          {status(http.StatusTooManyRequests), true},
		"502":          {status(http.StatusBadGateway), true},
		"a lost reply": {func(http.ResponseWriter) { panic(http.ErrAbortHandler) }, true},
		"a rate limit": {refusal(-32005, "Rate limit reached"), true},
		"401":          {status(http.StatusUnauthorized), false},
		"a log range":  {refusal(-32005, "block range is too wide"), false},
		"a revert":     {refusal(-32603, "execution reverted"), false},
	} {
		var asked atomic.Int32
		nodes := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, _ string) {
			if asked.Add(1) == 1 {
				trouble.reply(w)
			} else {
				fmt.Fprint(w, `{"result":"0x1"}`)
			}
		}))
		if _, err := nodes.SuggestTip(t.Context()); (err == nil) != trouble.passes {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

func TestARequestThatSpendsItsOnlyTurnOnAFailureIsRepeated(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	var nodes atomic.Pointer[ethrpc.Node]
	nodes.Store(ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
		switch {
		case strings.Contains(request, "eth_maxPriorityFeePerGas") && asked.Add(1) < 7:
			_, _ = ethrpc.Request[string](t.Context(), nodes.Load(), "eth_gasPrice") // Another request wins the turn.
			w.WriteHeader(http.StatusTooManyRequests)
		case asked.Load() == 7:
			w.WriteHeader(http.StatusBadGateway)
		default:
			fmt.Fprint(w, `{"result":"0x1"}`)
		}
	})))
	if _, err := nodes.Load().SuggestTip(t.Context()); err != nil || asked.Load() != 8 {
		t.Errorf("after %d attempts: %v", asked.Load(), err)
	}
}

// The reply is anvil's, when it runs status() with one block's time and the next block's state.
func TestAReadThatIsTornByMiningIsRepeated(t *testing.T) {
	t.Parallel()
	const reply = `{"error":{"code":3,"message":"execution reverted: panic: arithmetic underflow or overflow (0x11)","data":"0x4e487b71%064x"}}`
	panicking := func(code int, times int32) *ethrpc.Node {
		var asked atomic.Int32
		return ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
			if strings.Contains(request, "eth_getBlockByHash") {
				fmt.Fprintf(w, `{"result":%s}`, block(1))
			} else if asked.Add(1) <= times {
				fmt.Fprintf(w, reply, code)
			} else {
				fmt.Fprint(w, `{"result":"0x11"}`)
			}
		}))
	}
	if _, err := panicking(0x11, 2).Call(t.Context(), ethereum.CallMsg{}, common.Hash{1}); err != nil {
		t.Errorf("a call: %v", err)
	}
	if _, err := panicking(0x11, 2).EstimateGas(t.Context(), ethereum.CallMsg{}, common.Hash{1}); err != nil {
		t.Errorf("an estimate: %v", err)
	}
	if _, err := panicking(0x12, 1).Call(t.Context(), ethereum.CallMsg{}, common.Hash{1}); !ethrpc.IsRevert(err) {
		t.Errorf("another panic: %v", err)
	}
	if _, err := panicking(0x11, 100).Call(t.Context(), ethereum.CallMsg{}, common.Hash{1}); !ethrpc.IsRevert(err) {
		t.Errorf("an underflow that lasts: %v", err)
	}
}

func TestAReadFromTheNextBlocksStateIsNotPassedOn(t *testing.T) {
	const right, next, revert = `"result":"0x01"`, `"result":"0x02"`, `"error":{"code":3,"message":"execution reverted"}`
	for name, c := range map[string]struct {
		chain   uint64
		replies []string
	}{
		"neither is torn":     {31_337, []string{right, right}},
		"the first is torn":   {31_337, []string{next, right, right}},
		"the second is torn":  {31_338, []string{right, next, right, right}},
		"a torn one reverts":  {31_337, []string{revert, right, right}},
		"a chain in real use": {1, []string{right}},
	} {
		var asked atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if request, _ := io.ReadAll(r.Body); strings.Contains(string(request), "eth_chainId") {
				fmt.Fprintf(w, `{"result":"%#x"}`, c.chain)
			} else {
				fmt.Fprintf(w, "{%s}", c.replies[min(int(asked.Add(1)), len(c.replies))-1])
			}
		}))
		t.Cleanup(server.Close)
		got, err := ethrpc.Dial(c.chain, server.URL).Call(t.Context(), ethereum.CallMsg{}, common.Hash{1})
		if err != nil || string(got) != "\x01" || int(asked.Load()) != len(c.replies) {
			t.Errorf("%s: got %x and %v, in %d requests", name, got, err, asked.Load())
		}
	}
}

func TestATransactionThatIsInABlockAlreadyCountsAsSent(t *testing.T) {
	for receipt, sent := range map[string]bool{`{"status":"0x1"}`: true, "null": false} {
		nodes := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
			if strings.Contains(request, "eth_sendRawTransaction") {
				fmt.Fprint(w, `{"error":{"code":-32000,"message":"nonce too low"}}`)
			} else {
				fmt.Fprintf(w, `{"result":%s}`, receipt)
			}
		}))
		if err := nodes.Send(t.Context(), types.NewTx(new(types.DynamicFeeTx))); (err == nil) != sent {
			t.Errorf("with the receipt %s: %v", receipt, err)
		}
	}
}

func TestAnAPIKeyIsRedactedFromErrors(t *testing.T) {
	url := provider(t, func(w http.ResponseWriter, _ string) {
		http.Error(w, "unknown: secret-in-path, secret-in-query, secret-password", http.StatusForbidden)
	})
	url = strings.Replace(url, "//", "//me:secret-password@", 1) + "/v2/secret-in-path?key=secret-in-query"
	_, err := ethrpc.Dial(chainID, url).SuggestTip(t.Context())
	if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "403") {
		t.Errorf("got %v", err)
	}
}
