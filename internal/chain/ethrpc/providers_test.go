package ethrpc_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
)

var ofOneBlock = ethereum.FilterQuery{BlockHash: &common.Hash{7}}

// onBothLinks returns a node's HTTP and WebSocket URLs. It is sound, except that it answers eth_getLogs with the text that logs gives.
func onBothLinks(t testing.TB, logs func(id string) string) []string {
	answer := func(body []byte) []byte {
		var request rpcRequest
		if _ = json.Unmarshal(body, &request); request.Method == "eth_getLogs" {
			return []byte(logs(string(request.ID)))
		}
		return []byte(healthyReply(request))
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !websocket.IsWebSocketUpgrade(r) {
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(answer(body))
			return
		}
		conn := must.Get(new(websocket.Upgrader).Upgrade(w, r, nil))
		defer conn.Close()
		for _, body, err := conn.ReadMessage(); err == nil; _, body, err = conn.ReadMessage() {
			_ = conn.WriteMessage(websocket.TextMessage, answer(body))
		}
	}))
	t.Cleanup(server.Close)
	return []string{server.URL, "ws" + strings.TrimPrefix(server.URL, "http")}
}

// It counts the whole process's allocations, so it must not be parallel.
func TestAReplyOfTinyValuesTakesLittleMoreMemoryThanItsLength(t *testing.T) {
	zeros := "[" + strings.Repeat("0,", 1<<20) + "0]"
	for _, form := range []string{`LIST`, `{"jsonrpc":"2.0","id":ID,"result":LIST}`, `{"jsonrpc":"2.0","id":ID,"error":{"code":3,"message":"no","data":LIST}}`} {
		for _, url := range onBothLinks(t, func(id string) string { return strings.NewReplacer("ID", id, "LIST", zeros).Replace(form) }) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			node := ethrpc.Dial(chainID, url)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := node.Logs(ctx, ofOneBlock)
			runtime.ReadMemStats(&after)
			if times := int(after.TotalAlloc-before.TotalAlloc) / len(zeros); err == nil || times > 20 {
				t.Errorf("%s over %.4s took %d times its length, and gave %.100v", form, url, times, err)
			}
			node.Close()
			cancel()
		}
	}
}

func TestANodeCannotRedirectARequest(t *testing.T) {
	t.Parallel()
	private := httptest.NewServer(healthyNode(func(context.Context, string) { t.Error("the request went on to another server") }))
	defer private.Close()
	listed := httptest.NewServer(http.RedirectHandler(private.URL, http.StatusTemporaryRedirect))
	defer listed.Close()
	if _, err := ethrpc.Dial(chainID, listed.URL).Head(t.Context()); err == nil || !strings.Contains(err.Error(), "Redirect") {
		t.Errorf("it gave %v", err)
	}
}

func TestARateLimitIsKnownWhateverItsWords(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		isLimit bool
		status  int
	}{{true, http.StatusOK}, {false, http.StatusOK}, {true, http.StatusForbidden}, {false, http.StatusForbidden}} {
		var asked atomic.Int32
		node := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
			if n := asked.Add(1); c.isLimit && n <= 4 || !c.isLimit && !strings.Contains(request, "eth_blockNumber") {
				w.WriteHeader(c.status)
				fmt.Fprintf(w, `{"error":{"code":-32090,"message":"Credits are spent, come back in %dms"}}`, 900-n)
			} else {
				fmt.Fprint(w, `{"result":"0x1"}`)
			}
		}))
		if _, err := node.SuggestTip(t.Context()); (err == nil) != c.isLimit || asked.Load() > 5 {
			t.Errorf("%+v: after %d requests, the node gave %v", c, asked.Load(), err)
		}
	}
}

// serveLogs has a node give two logs for each of some transactions, and number them anew in each.
func serveLogs(t testing.TB, transactions uint) []string {
	var logs []*types.Log
	for i := range 2 * transactions {
		logs = append(logs, &types.Log{Topics: make([]common.Hash, 4), Data: make([]byte, 320), TxIndex: i / 2, Index: i % 2})
	}
	text := string(must.Get(json.Marshal(logs)))
	return onBothLinks(t, func(id string) string { return `{"jsonrpc":"2.0","id":` + id + `,"result":` + text + "}" })
}

func TestLogsAreInOrderThoughEachTransactionNumbersItsOwn(t *testing.T) {
	t.Parallel()
	for _, url := range serveLogs(t, 2) {
		node := ethrpc.Dial(chainID, url)
		t.Cleanup(node.Close)
		logs := must.Get(node.Logs(t.Context(), ofOneBlock))
		if logs[0].Index+1 != logs[1].Index || logs[1].Index >= logs[2].Index || logs[2].Index+1 != logs[3].Index {
			t.Errorf("their places are %d, %d, %d and %d", logs[0].Index, logs[1].Index, logs[2].Index, logs[3].Index)
		}
	}
}

func BenchmarkLogs(b *testing.B) {
	for _, transactions := range []uint{1, 1000} {
		for _, url := range serveLogs(b, transactions) {
			b.Run(fmt.Sprint(2*transactions, " over ", url[:strings.Index(url, ":")]), func(b *testing.B) {
				node := ethrpc.Dial(chainID, url)
				defer node.Close()
				for b.Loop() {
					must.Get(node.Logs(b.Context(), ofOneBlock))
				}
			})
		}
	}
}

func TestALimitOnLogsInTheWordsOfARateLimitIsNotWaitedOut(t *testing.T) {
	t.Parallel()
	var asked, queries atomic.Int32
	node := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
		if asked.Add(1) == 1 || strings.Contains(request, "eth_getLogs") && queries.Add(1) > 0 {
			fmt.Fprint(w, `{"error":{"code":-32005,"message":"limit exceeded"}}`)
		} else if strings.Contains(request, "eth_blockNumber") {
			fmt.Fprint(w, `{"result":"0x5"}`)
		} else {
			fmt.Fprintf(w, `{"result":%s}`, block(5))
		}
	}))
	if _, err := node.Head(t.Context()); err != nil {
		t.Fatal(err)
	}
	_, err := node.Logs(ethrpc.Patient(t.Context()), ethereum.FilterQuery{FromBlock: common.Big1, ToBlock: common.Big3})
	if err == nil || queries.Load() > 3 {
		t.Errorf("the same range was asked for %d times: %v", queries.Load(), err)
	}
}
