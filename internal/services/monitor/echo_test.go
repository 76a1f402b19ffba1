package monitor_test

import (
	"bytes"
	"context"
	"reflect"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/testrig/evmtest"
)

// echoing is a node that runs the EVM once for two equal calls in a row. The monitor makes every call twice, and
// running both would take a third of these tests' time.
type echoing struct {
	*evmtest.Node
	call   ethereum.CallMsg
	at     common.Hash
	answer []byte
}

func (n *echoing) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if answer := n.answer; answer != nil && at == n.at && reflect.DeepEqual(call, n.call) {
		n.answer = nil
		return answer, nil
	}
	answer, err := n.Node.Call(ctx, call, at)
	if n.call, n.at, n.answer = call, at, nil; err == nil {
		n.answer = bytes.Clone(answer)
	}
	return answer, err
}
