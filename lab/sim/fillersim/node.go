package fillersim

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
)

var errDown = errors.New("connection reset")

// node is one of a filler's three of a ledger.
type node struct {
	*evmtest.Node
	ledger *ledger
	// failure is the chance that a request fails. A transaction reaches the mempool all the same.
	failure float64
	// garbles makes it answer calls with zeros, and nonces with others.
	garbles  bool
	requests int
}

func (l *ledger) newNode() *node { return &node{Node: &evmtest.Node{Chain: l.chain}, ledger: l} }

type question struct {
	at    common.Hash
	to    common.Address
	input string
}

type answer struct {
	output []byte
	err    error
}

func (n *node) fails() bool {
	n.requests++
	return n.failure > 0 && n.ledger.w.chance(n.failure)
}

// Call implements ethrpc.Client. All nodes share the answers, which makes a run several times as fast.
func (n *node) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	header, err := n.HeaderByHash(ctx, at)
	if err != nil || n.fails() {
		return nil, errDown
	}
	q := question{at: at, input: string(call.Data)}
	if call.To != nil {
		q.to = *call.To
	}
	a, isKnown := n.ledger.answers[q]
	if !isKnown {
		if header.Number <= n.Tip().Number && n.At(header.Number).Hash == at {
			a.output, a.err = n.EVM.Call(header, n.At(header.Number).State, call)
		} else {
			a.output, a.err = n.Node.Call(ctx, call, at)
		}
		n.ledger.answers[q] = a
	}
	if n.garbles {
		return make([]byte, len(a.output)), nil
	}
	return slices.Clone(a.output), a.err
}

// Nonce implements ethrpc.Client.
func (n *node) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	header, err := n.HeaderByHash(ctx, at)
	switch {
	case err != nil || n.fails():
		return 0, errDown
	case n.garbles:
		return uint64(n.ledger.w.between(0, 100)), nil
	case header.Number <= n.Tip().Number && n.At(header.Number).Hash == at:
		return n.At(header.Number).State.GetNonce(account), nil
	}
	return n.Node.Nonce(ctx, account, at)
}

// Balance implements ethrpc.Client.
func (n *node) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	if header, err := n.HeaderByHash(ctx, at); err == nil && header.Number <= n.Tip().Number && n.At(header.Number).Hash == at {
		return n.At(header.Number).State.GetBalance(account).ToBig(), nil
	}
	return n.Node.Balance(ctx, account, at)
}

// Logs implements ethrpc.Client.
func (n *node) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if n.fails() {
		return nil, errDown
	}
	return n.Node.Logs(ctx, query)
}

// SuggestTip implements ethrpc.Client.
func (*node) SuggestTip(context.Context) (*big.Int, error) { return big.NewInt(1_000_000), nil }

// Send implements ethrpc.Client.
func (n *node) Send(_ context.Context, tx *types.Transaction) error {
	if n.ledger.accept(tx); n.fails() || n.ledger.w.chance(n.ledger.losesReplies) {
		return errDown
	}
	return nil
}

// Transaction is what a quorum asks its nodes for a transaction.
func (n *node) Transaction(_ context.Context, hash common.Hash) (*types.Transaction, error) {
	if n.fails() {
		return nil, errDown
	} else if tx := n.ledger.signed[hash]; tx != nil {
		return tx, nil
	}
	return nil, ethrpc.ErrNotFound
}
