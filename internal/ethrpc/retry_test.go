package ethrpc_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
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
