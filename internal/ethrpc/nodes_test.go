package ethrpc_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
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
			result = map[string]string{"eth_chainId": `"0x7"`, "eth_syncing": "false"}[request.Method]
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, result)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func block(number int) string {
	return fmt.Sprintf(`{"number":"%#x","hash":"%s","timestamp":"0x1"}`, number, common.Hash{byte(number)})
}

func TestASilentNodeIsNotWaitedFor(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer silent.Close()
	nodes := ethrpc.Dial(chainID, silent.URL, serve(t, map[string]string{"eth_getBlockByNumber": block(5), "eth_getBlockByHash": "null"}))

	if head, err := nodes.Head(t.Context()); err != nil || head.Number != 5 {
		t.Fatalf("head %d, %v", head.Number, err)
	}
	if _, err := nodes.HeaderByHash(t.Context(), common.Hash{9}); !errors.Is(err, ethrpc.ErrNotFound) {
		t.Fatalf("for an unknown block: %v", err)
	}
}

func TestOneNodeOfThreeCannotDenyATransaction(t *testing.T) {
	lacks := serve(t, map[string]string{"eth_getTransactionByHash": "null"})
	holds := serve(t, map[string]string{"eth_getTransactionByHash": "{}"})
	const down = "http://127.0.0.1:1"
	for name, c := range map[string]struct {
		urls       []string
		has, tells bool
	}{
		"the last holds it":         {[]string{lacks, lacks, holds}, true, true},
		"two lack it":               {[]string{down, lacks, lacks}, false, true},
		"the only node lacks it":    {[]string{lacks}, false, true},
		"those that may hold it go": {[]string{lacks, down, down}, false, false},
	} {
		has, err := ethrpc.Dial(chainID, c.urls...).HasTransaction(t.Context(), common.Hash{1})
		if has != c.has || (err == nil) != c.tells || errors.Is(err, ethrpc.ErrNotFound) {
			t.Errorf("%s: %v, %v", name, has, err)
		}
	}
}

func TestTheNodeWithTheNewestBlockIsPreferred(t *testing.T) {
	nodes := ethrpc.Dial(chainID,
		serve(t, map[string]string{"eth_getBlockByNumber": block(5), "eth_getBalance": `"0x5"`}),
		serve(t, map[string]string{"eth_getBlockByNumber": block(6), "eth_getBalance": `"0x6"`}))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	heard := make(chan struct{}, 2)
	go nodes.Watch(ctx, func() { heard <- struct{}{} })
	<-heard
	<-heard

	head, _ := nodes.Head(ctx)
	if balance, err := nodes.Balance(ctx, common.Address{}, head.Hash); err != nil || head.Number != 6 || balance.Int64() != 6 {
		t.Fatalf("head %d, balance %s, %v", head.Number, balance, err)
	}
}

func TestACommandIsNotMisledByAStaleFirstNode(t *testing.T) {
	nodes := ethrpc.Dial(chainID,
		serve(t, map[string]string{"eth_getBlockByNumber": block(5)}),
		serve(t, map[string]string{"eth_getBlockByNumber": block(9)}))
	if head, err := nodes.Head(t.Context()); err != nil || head.Number != 9 {
		t.Fatalf("head %d, %v", head.Number, err)
	}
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
