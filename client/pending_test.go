package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestATransactionBehindANonceGapIsPending(t *testing.T) {
	w := audittest.New(t, sender)
	node := served(t, w.Ashgrove)
	for reply, want := range map[string]bool{
		`"result":{"pending":{},"queued":{"900":{"nonce":"0x384"}}}`: true,
		`"result":{"pending":{},"queued":{}}`:                        false,
		`"error":{"code":-32601,"message":"no such method"}`:         false,
	} {
		pool := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			var request struct{ ID json.RawMessage }
			_ = json.NewDecoder(in.Body).Decode(&request)
			fmt.Fprintf(out, `{"jsonrpc":"2.0","id":%s,%s}`, request.ID, reply)
		}))
		t.Cleanup(pool.Close)
		c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
			if r.Method == "txpool_contentFrom" {
				return pool.URL
			}
			return node
		}))
		if got, err := c.HasPending(t.Context(), protocol.Ashgrove, sender); got != want || err != nil {
			t.Errorf("with %s, it gives %t and %v", reply, got, err)
		}
	}
}
