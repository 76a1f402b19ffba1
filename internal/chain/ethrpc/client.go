// Package ethrpc is an Ethereum JSON-RPC client with retries and API key redaction. A Node is one endpoint, a Quorum combines
// several, and Behind says whether a reader is too far back to answer.
//
// State is always read at a block's hash, never at "latest", so that a reorg or a change of node
// between two reads gives an error and not a mixture of two histories.
package ethrpc

import (
	"context"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"
)

// ErrNotFound means that the nodes do not show the block or the transaction.
var ErrNotFound = errors.New("not found")

// Client is every request that the services make of a ledger. Node and Quorum implement it.
type Client interface {
	// Head returns the newest block. It may be old: see Behind.
	Head(ctx context.Context) (Header, error)
	HeaderByHash(ctx context.Context, hash common.Hash) (Header, error)
	HeaderByNumber(ctx context.Context, number uint64) (Header, error)
	// HeaderByTag returns the "safe" or the "finalized" block.
	HeaderByTag(ctx context.Context, tag string) (Header, error)
	// Logs makes a single eth_getLogs request. Use Pages to read a range of unknown size.
	Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error)
	Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error)
	EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error)
	Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error)
	Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error)
	SuggestTip(ctx context.Context) (*big.Int, error)
	// Tips returns the priority fees that a block's transactions paid.
	Tips(ctx context.Context, block uint64) (Tips, error)
	// Send submits a transaction to a node's mempool. The transaction may be included even if Send fails.
	Send(ctx context.Context, tx *types.Transaction) error
	Receipt(ctx context.Context, tx common.Hash) (Receipt, error)
	// Parallel runs tasks that make requests at the same time, so that they cost one round trip and not many. It returns
	// the first error once all have ended. The tasks must not share what they write.
	Parallel(ctx context.Context, tasks ...Task) error
}

// Task is one part of a Parallel call.
type Task func(ctx context.Context) error

// MaxParallel is how many tasks of one Parallel call run at a time.
const MaxParallel = 32

// Parallel implements Client.
func (*Node) Parallel(ctx context.Context, tasks ...Task) error {
	var group errgroup.Group
	group.SetLimit(MaxParallel)
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

// Each calls do for every index below n, in parallel, and returns the results in order.
func Each[T any](ctx context.Context, client Client, n int, do func(ctx context.Context, i int) (T, error)) ([]T, error) {
	results, tasks := make([]T, n), make([]Task, n)
	for i := range n {
		tasks[i] = func(ctx context.Context) (err error) {
			results[i], err = do(ctx, i)
			return err
		}
	}
	return results, client.Parallel(ctx, tasks...)
}

// Header holds the fields of a block header that the bridge uses.
type Header struct {
	Number  uint64
	Hash    common.Hash
	Parent  common.Hash
	Time    uint64 // Unix seconds
	BaseFee *big.Int
	Gas     uint64 // that the block used
	MaxGas  uint64 // the block's gas limit
	// IsAmsterdam says that the block has that fork's prices of gas.
	IsAmsterdam bool
	// HasLogs says that its Bloom filter is not empty.
	HasLogs bool
}

// IsFull reports whether the block may have had too little gas left for a large transaction.
func (h Header) IsFull() bool { return h.MaxGas > 0 && h.Gas >= h.MaxGas/4*3 }

// Receipt is a transaction receipt without its logs.
type Receipt struct {
	Block     uint64
	BlockHash common.Hash
	Succeeded bool
	GasUsed   uint64
	From      common.Address
}
