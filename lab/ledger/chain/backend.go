package chain

import (
	"context"

	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/rpc"
)

// stateBackend has go-ethereum's JSON-RPC methods read their states from package states.
type stateBackend struct {
	*eth.EthAPIBackend
	chain *Chain
}

func (b stateBackend) StateAndHeaderByNumber(ctx context.Context, number rpc.BlockNumber) (*state.StateDB, *types.Header, error) {
	return b.StateAndHeaderByNumberOrHash(ctx, rpc.BlockNumberOrHashWithNumber(number))
}

func (b stateBackend) StateAndHeaderByNumberOrHash(ctx context.Context, block rpc.BlockNumberOrHash) (*state.StateDB, *types.Header, error) {
	if number, _ := block.Number(); number == rpc.PendingBlockNumber {
		if world, header, err := b.EthAPIBackend.StateAndHeaderByNumber(ctx, number); err == nil {
			return world, header, nil
		}
		// go-ethereum cannot make a pending block while a deep reorg has taken the head's state from it.
		block = rpc.BlockNumberOrHashWithNumber(rpc.LatestBlockNumber)
	}
	header, err := b.chain.Header(ctx, block)
	if err != nil {
		return nil, nil, err
	}
	world, err := b.chain.states.View(header.Root)
	return world, header, err
}
