package chain

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

// headReader is the part of go-ethereum's API by which clients learn the head.
type headReader interface {
	BlockNumber() hexutil.Uint64
	GetBlockByNumber(ctx context.Context, number rpc.BlockNumber, fullTx bool) (map[string]any, error)
}

// headMethods makes those calls wait while a reorg is being applied. go-ethereum moves its head up a new branch one
// block at a time, so a node that had just caught up could otherwise report a head from before it started.
type headMethods struct {
	geth  headReader
	reorg *sync.RWMutex
}

func (m headMethods) BlockNumber() hexutil.Uint64 {
	m.reorg.RLock()
	defer m.reorg.RUnlock()
	return m.geth.BlockNumber()
}

func (m headMethods) GetBlockByNumber(ctx context.Context, number rpc.BlockNumber, fullTx bool) (map[string]any, error) {
	m.reorg.RLock()
	defer m.reorg.RUnlock()
	return m.geth.GetBlockByNumber(ctx, number, fullTx)
}
