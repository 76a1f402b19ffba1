package filler

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"

	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// headersPerStep bounds a step's search for a block that has logs.
const headersPerStep = 256

// WindowStart returns the first block whose fills can still count at a head.
func WindowStart(ctx context.Context, ledger ethrpc.Client, end protocol.End, head ethrpc.Header, lossWindow time.Duration) (uint64, error) {
	first, since := max(end.DeployedAt, 1), head.Time-min(head.Time, uint64(lossWindow.Seconds()))
	before, err := books.BlockBefore(ctx, ledger, since, transfer.Block{Number: first - 1}, transfer.Block{Number: head.Number, Hash: head.Hash, Time: head.Time})
	return before.Number + 1, err
}

// CheckLogs fails if the nodes have pruned the logs of some blocks. It returns the first block that it had no time for, or one after the last.
//
// SECURITY: such a node may answer with no logs, and the filler would take that for no fills. Nodes prune the oldest first,
// so one block that has logs speaks for all later ones.
func CheckLogs(ctx context.Context, ledger ethrpc.Client, from, to uint64) (next uint64, _ error) {
	for atOnce := uint64(1); from <= to && atOnce < headersPerStep; atOnce *= 2 {
		headers, err := ethrpc.Each(ctx, ledger, int(min(atOnce, to+1-from)), func(ctx context.Context, i int) (ethrpc.Header, error) {
			return ledger.HeaderByNumber(ctx, from+uint64(i))
		})
		if err != nil {
			return from, err
		}
		i := slices.IndexFunc(headers, func(h ethrpc.Header) bool { return h.HasLogs })
		if i < 0 {
			from += uint64(len(headers))
			continue
		}
		number := new(big.Int).SetUint64(headers[i].Number) // The book asks by range too, which a node may serve from another store.
		if logs, err := ledger.Logs(ctx, ethereum.FilterQuery{FromBlock: number, ToBlock: number}); err != nil && !ethrpc.IsTooManyLogs(err) {
			return from, fmt.Errorf("read the logs of block %d, which is within loss_window: %w", headers[i].Number, err)
		} else if err == nil && len(logs) == 0 {
			return from, fmt.Errorf("the nodes have pruned the logs of block %d, which is within loss_window, so it cannot tell what it has at risk", headers[i].Number)
		}
		return to + 1, nil
	}
	return from, nil
}
