package bridge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// tables holds the tables of deliveries by their hashes.
type tables map[common.Hash][]byte

// tablesIn returns the tables of the Recipients and LotsGiven events among some logs. A false one is kept under its own hash, where
// nothing looks for it.
func tablesIn(logs []types.Log) tables {
	found := tables{}
	for i := range logs {
		if log := &logs[i]; len(log.Topics) > 0 && slices.Contains(TableTopics, log.Topics[0]) {
			table := (&words{data: log.Data}).bytes(0)
			found[crypto.Keccak256Hash(table)] = table
		}
	}
	return found
}

// resolve completes a run's entries, if they still need a table.
func (t tables) resolve(run *Run) error {
	if run.table == (common.Hash{}) {
		return nil
	}
	if t[run.table] == nil {
		return errors.New("the log of a delivery's recipients or lots is missing or false")
	}
	return run.resolve(t[run.table])
}

// Recipients returns the logs of TableTopics that Decode needs beside some logs of DeliveryTopics, in ledger order.
// It makes at most one query, over the blocks of those logs.
func (b Bridge) Recipients(ctx context.Context, logs []types.Log) ([]types.Log, error) {
	var hashes []common.Hash
	for i := range logs {
		if log := &logs[i]; len(log.Topics) > 0 && log.Topics[0] == DeliveredTopic {
			if hash := (&words{data: log.Data}).word(6); hash != (common.Hash{}) && !slices.Contains(hashes, hash) {
				hashes = append(hashes, hash)
			}
		}
	}
	if len(hashes) == 0 {
		return nil, nil
	}
	return b.recipients(ctx, logs[0].BlockNumber, logs[len(logs)-1].BlockNumber, hashes)
}

func (b Bridge) recipients(ctx context.Context, from, to uint64, hashes []common.Hash) ([]types.Log, error) {
	return b.RPC.Logs(ctx, ethereum.FilterQuery{
		FromBlock: new(big.Int).SetUint64(from), ToBlock: new(big.Int).SetUint64(to),
		Addresses: b.Ends(), Topics: [][]common.Hash{TableTopics, hashes},
	})
}

// resolve fills in the entries of the first runs, at least one, in at most one round of queries. A table is usually
// small but can take 80 KB, so the number that is asked for falls quickly when the node refuses a query.
func (r *LaneReader) resolve(ctx context.Context, runs []Run) ([]Run, error) {
	var windows []window
	var hashes [][]common.Hash
	known, asked := tables{}, uint64(0)
	for i, run := range runs {
		if _, seen := known[run.table]; seen || run.table == (common.Hash{}) {
			continue
		}
		if known[run.table] = r.tables[run.table]; known[run.table] != nil {
			continue
		}
		last := len(windows) - 1
		isApart := last < 0 || run.Block < windows[last].to || run.Block-windows[last].from >= r.blocks
		if asked++; asked > r.chunks*r.chunks || isApart && len(windows) == maxWindows {
			runs = runs[:i]
			break
		}
		if isApart {
			windows, hashes, last = append(windows, window{from: run.Block}), append(hashes, nil), last+1
		}
		windows[last].to, hashes[last] = run.Block, append(hashes[last], run.table)
	}
	if len(windows) > 0 {
		pages, err := ethrpc.Each(ctx, r.contract.RPC, len(windows), func(ctx context.Context, i int) ([]types.Log, error) {
			return r.contract.recipients(ctx, windows[i].from, windows[i].to, hashes[i])
		})
		if err != nil {
			return nil, r.shrink(ctx, windows, err)
		}
		maps.Copy(known, tablesIn(slices.Concat(pages...)))
	}
	r.tables = known
	for i := range runs {
		if err := known.resolve(&runs[i]); err != nil {
			r.Forget()
			return nil, fmt.Errorf("%w: block %d: %w", ErrBadLogs, runs[i].Block, err)
		}
	}
	return runs, nil
}
