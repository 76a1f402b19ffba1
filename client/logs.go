package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
)

var (
	deliveredTopic  = vault.GetABI().Events[bindings.VaultDeliveredEventName].ID
	voidedTopic     = vault.GetABI().Events[bindings.VaultVoidedEventName].ID
	parkedTopic     = vault.GetABI().Events[bindings.VaultParkedEventName].ID
	debtPaidTopic   = vault.GetABI().Events[bindings.VaultDebtPaidEventName].ID
	debtVoidedTopic = vault.GetABI().Events[bindings.VaultDebtVoidedEventName].ID
	skippedTopic    = minter.GetABI().Events[bindings.MinterSkippedEventName].ID

	errNoLog   = errors.New("the node lacks the log; ask again, or use a node that keeps old logs")
	errShifted = errors.New("the ledger changed while it was being read; ask again")
)

func numberTopic(n uint64) common.Hash { return common.BigToHash(bigOf(n)) }

func addressTopic(address common.Address) common.Hash { return common.BytesToHash(address[:]) }

// filter selects one of the bridge's events by its first indexed field.
func (l *ledger) filter(event, field common.Hash) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{l.contract}, Topics: [][]common.Hash{{event}, {field}}}
}

// newest returns the last log in a range of blocks that is wanted.
func (l *ledger) newest(
	ctx context.Context, query ethereum.FilterQuery, from, to uint64, wanted func(*types.Log) (bool, error),
) (*types.Log, error) {
	for page, err := range chain.PagesBackward(ctx, l.Ledger, query, from, to) {
		if err != nil {
			return nil, err
		}
		for _, log := range slices.Backward(page.Logs) {
			if found, err := wanted(&log); found || err != nil {
				return &log, err
			}
		}
	}
	return nil, errNoLog
}

// search finds a log among those that are numbered in the ledger's order. compare is negative for a log before
// the one sought, and positive for one after it.
//
// It strides back from the newest block and then halves, so the probes grow with the logarithm of the log's age.
// It probes logs because old state would need an archive node.
func (l *ledger) search(
	ctx context.Context, query ethereum.FilterQuery, newest uint64, compare func(*types.Log) (int, error),
) (*types.Log, error) {
	// The log is in a block from low to just before end.
	for low, end, stride := l.DeployedAt, newest+1, uint64(0); low < end; stride = min(4*stride+4, newest) {
		probe := end - 1 - min(stride, (end-low)/2)
		page, err := l.lastPage(ctx, query, low, probe)
		if err != nil {
			return nil, err
		}
		order := -1
		for i := range page.Logs {
			if order, err = compare(&page.Logs[i]); order == 0 || err != nil {
				return &page.Logs[i], err
			}
		}
		if order > 0 {
			end = page.From
		} else {
			low = probe + 1
		}
	}
	return nil, errNoLog
}

// lastPage returns the newest page in a range that has logs, or an empty one.
func (l *ledger) lastPage(ctx context.Context, query ethereum.FilterQuery, from, to uint64) (chain.Page, error) {
	for page, err := range chain.PagesBackward(ctx, l.Ledger, query, from, to) {
		if err != nil || len(page.Logs) > 0 {
			return page, err
		}
	}
	return chain.Page{}, nil
}

// findEntry returns the Queued event of a lane's entry.
func (l *ledger) findEntry(ctx context.Context, lane int, number, newest uint64) (*types.Log, error) {
	return l.search(ctx, l.filter(chain.QueuedTopic, numberTopic(uint64(lane))), newest, func(log *types.Log) (int, error) {
		entry, err := l.ParseQueued(log)
		return cmp.Compare(entry.Before.Count+1, number), err
	})
}

// findOrder returns a sender's newest entry under a reference, and its transaction.
func (l *ledger) findOrder(
	ctx context.Context, sender common.Address, ref common.Hash, from, to uint64,
) (entry chain.Queued, tx common.Hash, err error) {
	query := l.QueuedFilter()
	query.Topics = append(query.Topics, nil, []common.Hash{addressTopic(sender)})
	log, err := l.newest(ctx, query, from, to, func(log *types.Log) (_ bool, err error) {
		entry, err = l.ParseQueued(log)
		return entry.Ref == ref, err
	})
	if err != nil {
		return entry, tx, err
	}
	return entry, log.TxHash, nil
}

type receipt struct {
	Block     hexutil.Uint64 `json:"blockNumber"`
	BlockHash common.Hash    `json:"blockHash"`
	Status    hexutil.Uint64 `json:"status"`
	Logs      []*types.Log   `json:"logs"`
}

// receipt returns a transaction's receipt, if its block is on the best node's chain. A node that lags may
// still hold one from a branch that a reorg has replaced.
func (l *ledger) receipt(ctx context.Context, tx common.Hash) (*receipt, error) {
	found, err := chain.Request[receipt](ctx, l.nodes, "eth_getTransactionReceipt", tx)
	if err != nil {
		return nil, err
	}
	block, err := l.nodes.HeaderByNumber(ctx, uint64(found.Block))
	if err == nil && block.Hash != found.BlockHash {
		err = chain.ErrNotFound
	}
	return &found, err
}

// of returns the receipt's logs of one of the bridge's events. Any contract can log a lookalike.
func (r *receipt) of(l *ledger, event common.Hash) (logs []*types.Log) {
	for _, log := range r.Logs {
		if log != nil && log.Address == l.contract && len(log.Topics) > 0 && log.Topics[0] == event {
			logs = append(logs, log)
		}
	}
	return logs
}

// exception returns the event that says an entry of this delivery was not credited, or nil.
func (r *receipt) exception(l *ledger, id ID) *types.Log {
	lane, number := numberTopic(uint64(id.Lane)), numberTopic(id.Number)
	for _, event := range []common.Hash{skippedTopic, parkedTopic, voidedTopic} {
		for _, log := range r.of(l, event) {
			if len(log.Topics) >= 3 && log.Topics[1] == lane && log.Topics[2] == number {
				return log
			}
		}
	}
	return nil
}
