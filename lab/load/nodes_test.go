package load

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/plumbing/must"
)

// fakeNode answers eth_sendRawTransaction.
type fakeNode struct {
	answer func(context.Context) error
	calls  atomic.Int64
}

func (n *fakeNode) SendRawTransaction(ctx context.Context, _ hexutil.Bytes) (common.Hash, error) {
	n.calls.Add(1)
	return common.Hash{}, n.answer(ctx)
}

func (n *fakeNode) serve(t *testing.T) *httptest.Server {
	handler := rpc.NewServer()
	must.NoError(t, handler.RegisterName("eth", n))
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func says(words string) *fakeNode {
	return &fakeNode{answer: func(context.Context) error { return errors.New(words) }}
}

func mustDial(t *testing.T, servers ...*httptest.Server) *nodes {
	var urls []string
	for _, server := range servers {
		urls = append(urls, server.URL)
	}
	n, err := dial(urls)
	must.NoError(t, err)
	t.Cleanup(n.close)
	return n
}

func TestFindsTheNodeThatWorksAndStaysWithIt(t *testing.T) {
	frozen := &fakeNode{answer: func(context.Context) error { <-t.Context().Done(); return nil }}
	cut, healthy := says("no quorum holds it"), says("already known")
	dead := says("").serve(t)
	dead.Close()
	n := mustDial(t, dead, frozen.serve(t), cut.serve(t), healthy.serve(t))
	for range 3 {
		if errs := n.send(t.Context(), []hexutil.Bytes{{1}}); !allTaken(errs) {
			t.Fatal(errs)
		}
	}
	if frozen.calls.Load() != 1 || cut.calls.Load() != 1 || healthy.calls.Load() != 3 {
		t.Errorf("calls: frozen %d, cut %d, healthy %d", frozen.calls.Load(), cut.calls.Load(), healthy.calls.Load())
	}
}

func TestKeepsARefusalOverAFailureToConnect(t *testing.T) {
	dead := says("").serve(t)
	dead.Close()
	errs := mustDial(t, says("insufficient funds").serve(t), dead).send(t.Context(), []hexutil.Bytes{{1}})
	if allTaken(errs) || unreachable(errs[0]) || errs[0].Error() != "insufficient funds" {
		t.Error(errs)
	}
}
