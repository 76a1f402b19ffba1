package bridge_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
)

func TestOneNodeOfThreeCannotNameAnotherToken(t *testing.T) {
	naming := func(token common.Address) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request struct{ Method string }
			_ = json.NewDecoder(r.Body).Decode(&request)
			_ = json.NewEncoder(w).Encode(map[string]any{"result": map[string]any{
				"eth_chainId": "0x1", "eth_syncing": false, "eth_call": "0x" + strings.Repeat(common.BytesToHash(token[:]).Hex()[2:], 9),
				"eth_getBlockByNumber": map[string]any{"number": "0x1", "hash": common.Hash{1}},
			}[request.Method]})
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	dollar, liar := common.Address{0xd}, naming(common.Address{0xba})
	if end, err := bridge.Discover(t.Context(), []string{liar, naming(dollar), naming(dollar)}, common.Address{0xb}); err != nil || end.Token != dollar {
		t.Errorf("the token is %s: %v", end.Token, err)
	}
	if end, err := bridge.Discover(t.Context(), []string{liar, naming(dollar), "http://127.0.0.1:1"}, common.Address{0xb}); err == nil {
		t.Errorf("without a majority, the token is %s", end.Token)
	}
}
