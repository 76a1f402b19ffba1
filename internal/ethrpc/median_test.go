package ethrpc_test

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/bridge/bridgetest"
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

// slowTips is a node that suggests a tip after some time.
type slowTips struct {
	ethrpc.Client
	tip   int64
	after time.Duration
}

func (s slowTips) SuggestTip(ctx context.Context) (*big.Int, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-bridgetest.After(s.after):
		return big.NewInt(s.tip), nil
	}
}

type tipsters struct {
	ethrpc.Client
	members []ethrpc.Client
}

func (g tipsters) Members() []ethrpc.Client { return g.members }

func TestALiarDoesNotChooseTheTipWhileAGoodNodeIsSlow(t *testing.T) {
	for _, c := range []struct {
		second int64
		after  time.Duration
		takes  time.Duration
	}{{500, 3 * time.Second, 3 * time.Second}, {1, 3 * time.Second, 3 * time.Second}, {2, time.Hour, 0}, {1, time.Hour, 4 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			nodes := tipsters{members: []ethrpc.Client{slowTips{tip: 2}, slowTips{tip: c.second}, slowTips{tip: 2, after: c.after}}}
			if tip, err := ethrpc.Median(nodes).SuggestTip(t.Context()); err != nil || tip.Int64() != 2 || time.Since(began) != c.takes {
				t.Errorf("%+v: after %s, the tip is %v: %v", c, time.Since(began), tip, err)
			}
		})
	}
}
