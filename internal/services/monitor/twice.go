package monitor

import (
	"bytes"
	"context"
	"errors"
	"reflect"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

var errTwoAnswers = errors.New("the node gave two different answers to one request")

// askingTwice is a node whose answer counts only if it gives the same one twice. The two requests go out together.
// An ethrpc.Quorum sets nodes against each other. This guards against a garbled reply where only one is listed.
//
// SECURITY: JSON-RPC does not tie an answer to its block, so one garbled reply would pass for proof of a theft. Evidence cannot
// wait to be confirmed until it is needed, because by then its block may be orphaned or pruned, or the node down.
type askingTwice struct{ ethrpc.Client }

func askTwice[T any](ctx context.Context, node ethrpc.Client, same func(a, b T) bool, ask func(context.Context) (T, error)) (none T, _ error) {
	answers, err := ethrpc.Each(ctx, node, 2, func(ctx context.Context, _ int) (T, error) { return ask(ctx) })
	if err != nil {
		return none, err
	}
	if !same(answers[0], answers[1]) {
		return none, errTwoAnswers
	}
	return answers[0], nil
}

func sameHeader(a, b ethrpc.Header) bool {
	return a.Number == b.Number && a.Hash == b.Hash && a.Parent == b.Parent && a.Time == b.Time && a.BaseFee.Cmp(b.BaseFee) == 0
}

// confirmHead asks for a head by its hash. Asking for the head again would only repeat what the node had announced.
func confirmHead(ctx context.Context, node ethrpc.Client, head ethrpc.Header) error {
	again, err := node.HeaderByHash(ctx, head.Hash)
	if err == nil && !sameHeader(head, again) {
		return errTwoAnswers
	}
	return err
}

// HeaderByNumber implements ethrpc.Client.
func (n askingTwice) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return askTwice(ctx, n, sameHeader, func(ctx context.Context) (ethrpc.Header, error) { return n.Client.HeaderByNumber(ctx, number) })
}

// HeaderByTag implements ethrpc.Client.
func (n askingTwice) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	return askTwice(ctx, n, sameHeader, func(ctx context.Context) (ethrpc.Header, error) { return n.Client.HeaderByTag(ctx, tag) })
}

// Call implements ethrpc.Client.
func (n askingTwice) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return askTwice(ctx, n, bytes.Equal, func(ctx context.Context) ([]byte, error) { return n.Client.Call(ctx, call, at) })
}

// Logs implements ethrpc.Client.
func (n askingTwice) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	same := func(a, b []types.Log) bool { return len(a)+len(b) == 0 || reflect.DeepEqual(a, b) }
	return askTwice(ctx, n, same, func(ctx context.Context) ([]types.Log, error) { return n.Client.Logs(ctx, query) })
}
