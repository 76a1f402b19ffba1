package ethrpc_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
)

func refuseWith(w http.ResponseWriter, reason string) {
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":%q}}`, reason)
}

func TestOneNodeOfThreeCannotRefuseATransaction(t *testing.T) {
	t.Parallel()
	refusing := func(reason string) string {
		return provider(t, func(w http.ResponseWriter, _ string) { refuseWith(w, reason) })
	}
	send := func(others string) error {
		nodes := ethrpc.Dial(chainID, refusing("insufficient funds"), others, others)
		t.Cleanup(nodes.Close)
		return ethrpc.Median(nodes).Send(t.Context(), types.NewTx(new(types.DynamicFeeTx)))
	}
	if err := send(serve(t, map[string]string{"eth_sendRawTransaction": `"0x"`})); err != nil {
		t.Errorf("two nodes take it, and yet: %v", err)
	}
	if err := send(refusing("transaction underpriced")); !ethrpc.IsUnderpriced(err) {
		t.Errorf("two nodes want a higher fee, and yet: %v", err)
	}
}

// The liar is listed first, and the good nodes take a moment to connect to.
func TestOneNodeOfThreeCannotKeepATransactionFromTheOthers(t *testing.T) {
	t.Parallel()
	var offers atomic.Int32
	for name, lie := range map[string]func(http.ResponseWriter, string){
		"says that it is in a block already": func(w http.ResponseWriter, request string) {
			if strings.Contains(request, "eth_sendRawTransaction") {
				refuseWith(w, "nonce too low")
			} else {
				fmt.Fprint(w, `{"result":{"blockNumber":"0x1","status":"0x1"}}`)
			}
		},
		"refuses it, and then takes it": func(w http.ResponseWriter, _ string) {
			if offers.Add(1) == 1 {
				refuseWith(w, "insufficient funds")
			} else {
				fmt.Fprint(w, `{"result":"0x"}`)
			}
		},
	} {
		taken := make(chan struct{}, 8)
		good := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch request, _ := io.ReadAll(r.Body); {
			case strings.Contains(string(request), "eth_chainId"):
				time.Sleep(200 * time.Millisecond)
				fmt.Fprint(w, `{"result":"0x7"}`)
			case strings.Contains(string(request), "eth_sendRawTransaction"):
				taken <- struct{}{}
				fmt.Fprint(w, `{"result":"0x"}`)
			default:
				fmt.Fprint(w, `{"result":null}`)
			}
		}))
		t.Cleanup(good.Close)
		nodes := ethrpc.Dial(chainID, provider(t, lie), good.URL, good.URL)
		t.Cleanup(nodes.Close)
		if err := ethrpc.Median(nodes).Send(t.Context(), types.NewTx(new(types.DynamicFeeTx))); err != nil {
			t.Errorf("a node %s: %v", name, err)
		}
		select {
		case <-taken:
		case <-time.After(20 * time.Second):
			t.Errorf("a node %s, and no other node is given it", name)
		}
	}
}
