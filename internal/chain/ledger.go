// Package chain reaches a ledger, and the bridge's contract on it, by standard Ethereum JSON-RPC alone.
//
// State is always read at a block's hash, never at "latest", so that a reorg or a change of node
// between two reads gives an error and not a mixture of two histories.
package chain

import (
	"context"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// ErrNotFound means that no node knows the block or the transaction.
var ErrNotFound = errors.New("not found")

// Ledger is all that the services ask of a ledger. Nodes implements it over the network.
type Ledger interface {
	// Head returns the newest block. It fails while the node is syncing or out of reach.
	Head(ctx context.Context) (Header, error)
	HeaderByHash(ctx context.Context, hash common.Hash) (Header, error)
	HeaderByNumber(ctx context.Context, number uint64) (Header, error)
	// Logs makes one request. Read a range of unknown size through Pages.
	Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error)
	Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error)
	Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error)
	Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error)
	SuggestTip(ctx context.Context) (*big.Int, error)
	// MedianTip is the tip that half of a block's gas paid at least.
	MedianTip(ctx context.Context, block uint64) (*big.Int, error)
	// Send hands over a transaction. After an error it may still be included.
	Send(ctx context.Context, tx *types.Transaction) error
	Outcome(ctx context.Context, tx common.Hash) (Outcome, error)
}

// Header is what the bridge needs of a block.
type Header struct {
	Number  uint64
	Hash    common.Hash
	Parent  common.Hash
	Time    uint64 // Unix seconds
	BaseFee *big.Int
}

// Outcome is a receipt without its logs.
type Outcome struct {
	Block     uint64
	BlockHash common.Hash
	Succeeded bool
	GasUsed   uint64
}
