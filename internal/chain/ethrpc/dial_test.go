package ethrpc_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const chainID = 7

// serve starts a node that gives those results, by method, and otherwise those of a healthy node.
func serve(t testing.TB, results map[string]string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			ID     json.RawMessage
			Method string
		}
		_ = json.NewDecoder(r.Body).Decode(&request)
		result, scripted := results[request.Method]
		if !scripted {
			result = map[string]string{"eth_chainId": `"0x7"`}[request.Method]
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, result)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func block(number int) string {
	return fmt.Sprintf(`{"number":"%#x","hash":"%s","timestamp":"0x1"}`, number, common.Hash{byte(number)})
}

func TestAnUnfitNodeGivesNoHead(t *testing.T) {
	for want, results := range map[string]map[string]string{
		"serves chain 8":  {"eth_chainId": `"0x8"`, "eth_getBlockByNumber": block(5)},
		"without its num": {"eth_getBlockByNumber": "{}"},
	} {
		if _, err := ethrpc.Dial(chainID, serve(t, results)).Head(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestErrorsLeaveOutAProvidersKey(t *testing.T) {
	for _, url := range []string{"http://127.0.0.1:1/secret", "ws://127.0.0.1:1/secret"} {
		if _, err := ethrpc.Dial(chainID, url).Head(t.Context()); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v", err)
		}
	}
}

// A Quorum's request can outlast its caller, and would open a connection that nobody closes.
func TestAClosedNodeDoesNotConnectAgain(t *testing.T) {
	node := ethrpc.Dial(chainID, serve(t, map[string]string{"eth_getBlockByNumber": block(5)}))
	node.Close()
	if _, err := node.HeaderByNumber(t.Context(), 5); err == nil || !strings.Contains(err.Error(), "closed") {
		t.Errorf("the error is %v", err)
	}
}
