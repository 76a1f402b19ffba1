package fault

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/lab/adversary/flood"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
)

// A flood outbids the users, so that it fits its block, and its fee cap is far above any base fee that it causes.
var floodTip, floodFeeCap = big.NewInt(2 * params.GWei), big.NewInt(100_000 * params.GWei)

// floodState is one ledger's floods, which take turns because they share an account.
type floodState struct {
	turn  sync.Mutex
	nonce uint64
}

// flooding is one flood in progress.
type flooding struct {
	*act
	key    keys.Key
	nodes  *ethrpc.Guesser
	source bridge.Bridge
}

func floodLedger(ctx context.Context, a *act) (effect, error) {
	chain := a.target.Chain()
	key, err := a.plan.Key(a.plan.Own(network.FlooderKey))
	if err != nil {
		return effect{}, err
	}
	end := a.plan.Deployment().End(chain)
	nodes := ethrpc.DialQuorum(end.ChainID, network.URLs(a.plan.Validators(chain))...).BestEffort()
	defer nodes.Close()
	f := flooding{a, keys.InMemory(key), nodes, bridge.Bridge{RPC: nodes, End: end}}

	state := &a.ledgerState().floods
	state.turn.Lock()
	defer state.turn.Unlock()
	var blocks []uint64
	for range max(a.Blocks, 1) {
		txs, err := f.sign(state.nonce)
		if err != nil {
			return effect{}, err
		}
		state.nonce += uint64(len(txs))
		block, err := f.land(ctx, txs)
		if err != nil {
			return effect{}, err
		}
		number, err := f.witness(ctx, block)
		if err != nil {
			return effect{}, err
		}
		blocks = append(blocks, number)
		a.evidence["blocks"] = blocks
	}
	a.evidence["included_s"] = seconds(time.Since(a.start))
	return effect{}, nil
}

// sign returns one block's transactions: one, or as many as the ledger's limit on a transaction's gas calls for.
func (f flooding) sign(nonce uint64) (txs []*types.Transaction, err error) {
	chain := f.target.Chain()
	_, maxTxGas := f.plan.GasLimits(chain)
	parts, err := flood.Of(f.Fault).Split(maxTxGas)
	for _, calls := range parts {
		tx, err := keys.SignTx(f.key, &types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(f.source.ChainID), Nonce: nonce + uint64(len(txs)), GasTipCap: floodTip, GasFeeCap: floodFeeCap,
			Gas: calls.Gas(), To: &scenario.Flooder,
			Data: calls.Input(f.plan.Deployment().Leg(chain.Outbound())),
		})
		if err != nil {
			return nil, err
		}
		txs = append(txs, tx)
	}
	return txs, err
}

// inclusion is the block that holds a transaction. A flood's receipt is too large to ask for.
type inclusion struct {
	BlockHash *common.Hash `json:"blockHash"`
}

// land sends the transactions, and returns the block that holds them. The first nonce goes last, so that no block can
// take some of them before all are in the mempool.
func (f flooding) land(ctx context.Context, txs []*types.Transaction) (common.Hash, error) {
	blocks, err := insist(ctx, f.act, time.Minute, func(ctx context.Context) (blocks []common.Hash, err error) {
		for _, tx := range slices.Backward(txs) {
			if found, _ := ethrpc.Ask[inclusion](ctx, f.nodes, nil, "eth_getTransactionByHash", tx.Hash()); found.BlockHash != nil {
				blocks = append(blocks, *found.BlockHash)
			} else if err = f.nodes.Send(ctx, tx); err != nil {
				return nil, err
			} else {
				err = errors.New("the flood is in no block yet")
			}
		}
		return slices.Compact(blocks), err
	})
	delete(f.evidence, "retried_after") // Waiting for a block is no retry.
	if err != nil {
		return common.Hash{}, err
	}
	if len(blocks) > 1 {
		return common.Hash{}, fmt.Errorf("%d transfers did not fit one block: lower count, or raise gas_limit or block_time", f.Count)
	}
	return blocks[0], nil
}

// witness returns the block's number, and fails unless the block queued the flood or the bridge was paused in it.
func (f flooding) witness(ctx context.Context, block common.Hash) (uint64, error) {
	var before, after bridge.Status
	header, err := insist(ctx, f.act, time.Minute, func(ctx context.Context) (ethrpc.Header, error) {
		header, err := f.nodes.HeaderByHash(ctx, block)
		if err == nil {
			before, err = f.source.Status(ctx, header.Parent)
		}
		if err == nil {
			after, err = f.source.Status(ctx, block)
		}
		return header, err
	})
	if err != nil {
		return 0, err
	}
	queued := after.Outbox[0].Count - before.Outbox[0].Count
	f.evidence["queued_in_the_block"], f.evidence["paused"] = queued, before.Paused || after.Paused
	if queued < uint64(f.Count) && !before.Paused && !after.Paused {
		return 0, fmt.Errorf("the flood reverted in block %d", header.Number)
	}
	return header.Number, nil
}
