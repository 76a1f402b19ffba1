package monitor

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/monitor/judge"
)

// The range of a query for the vault's outflows doubles while it holds fewer than outflowLogs, and is halved otherwise.
const (
	maxOutflowBlocks = 256
	outflowLogs      = 1_000
)

var handedOverTopic = bridge.Endpoint.GetABI().Events[bindings.VaultHandedOverEventName].ID

// transferTopic is the ERC-20 event, which the dollar token emits too.
var transferTopic = backedToken.GetABI().Events[bindings.BackedTokenTransferEventName].ID

// replayOutflows replaces replayBacking where the node has pruned the state. It looks for transactions in which the token's
// logs show more leaving the vault than the Vault's logs account for. Those are only suspicions, because a node can leave
// out a log, and no state remains to check the logs against.
func (f *follower) replayOutflows(ctx context.Context, oldest time.Time) ([]judge.Finding, error) {
	b := &f.bookmark
	blocks, size := b.Unreplayed.newest(), max(f.replay.blocks, 1)
	if blocks.To <= b.Resume.Number {
		b.Unreplayed = nil
		return nil, nil
	}
	from := max(blocks.From, b.Resume.Number+1, blocks.To+1-min(size, blocks.To))
	var top judge.Block
	var outflows, payments []types.Log
	read := func(logs *[]types.Log, contract common.Address, topics ...[]common.Hash) ethrpc.Task {
		return func(ctx context.Context) (err error) {
			*logs, err = f.logs(ctx, ethereum.FilterQuery{Addresses: []common.Address{contract}, Topics: topics}, from, blocks.To)
			return err
		}
	}
	err := f.RPC.Parallel(ctx,
		func(ctx context.Context) (err error) { top, err = f.block(ctx, blocks.To); return err },
		read(&outflows, f.Token, []common.Hash{transferTopic}, []common.Hash{common.BytesToHash(f.End.Bridge[:])}),
		read(&payments, f.End.Bridge, []common.Hash{bridge.DeliveredTopic, bridge.DebtPaidTopic, handedOverTopic}))
	if f.replay.blocks = size / 2; err == nil && len(outflows) < outflowLogs {
		f.replay.blocks = min(2*size, maxOutflowBlocks)
	}
	switch {
	case err != nil && size > 1:
		return nil, nil
	case err != nil && (f.replay.retries.delay < maxRetryDelay || top.Time.IsZero()):
		return nil, fmt.Errorf("read the vault's outflows in block %d: %w", from, err)
	case !top.Time.IsZero() && top.Time.Before(oldest):
		b.Unreplayed = nil
		return nil, nil
	}
	b.Unreplayed = b.Unreplayed.below(from)
	if err != nil { // The token's logs cannot be read in pages, so a block that has too many must not hold up the older ones.
		return []judge.Finding{{Summary: fmt.Sprintf("The vault's outflows in block %d could not be read, and were not checked: %v.", from, err)}}, nil
	}
	return f.unexplainedOutflows(outflows, payments)
}

func (f *follower) unexplainedOutflows(outflows, payments []types.Log) (suspicions []judge.Finding, _ error) {
	successors := map[common.Hash]common.Hash{} // by the transaction of a handover
	allowed := map[common.Hash]*big.Int{}       // by transaction
	add := func(tx common.Hash, amount *big.Int) *big.Int {
		if allowed[tx] == nil {
			allowed[tx] = new(big.Int)
		}
		return allowed[tx].Add(allowed[tx], amount)
	}
	for _, log := range payments {
		if paid, err := bridge.Endpoint.UnpackDebtPaidEvent(&log); err == nil {
			add(log.TxHash, paid.Amount)
			continue
		}
		if len(log.Topics) == 2 && log.Topics[0] == handedOverTopic {
			successors[log.TxHash] = log.Topics[1]
			continue
		}
		delivery, err := f.ParseRun(&log)
		if err != nil {
			return nil, err
		}
		// An entry that became a debt counts too, because the Vault then transfers its amount to itself.
		for _, entry := range delivery.Entries {
			add(log.TxHash, new(big.Int).SetUint64(uint64(entry.Amount)))
		}
	}
	for _, log := range outflows {
		if successor, moved := successors[log.TxHash]; moved && len(log.Topics) == 3 && log.Topics[2] == successor {
			continue
		}
		amount := new(big.Int).SetBytes(log.Data)
		if left := add(log.TxHash, new(big.Int).Neg(amount)); left.Sign() < 0 {
			suspicions = append(suspicions, judge.Finding{Summary: fmt.Sprintf(
				"The token's logs show %s leaving the vault in transaction %s of block %d, and the Vault logged no payment for it.",
				judge.Dollars(new(big.Int).Neg(left)), log.TxHash, log.BlockNumber)})
		}
	}
	return suspicions, nil
}
