package monitor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// The range of a query for the token's logs doubles while it holds fewer than traceLogs, and is halved otherwise.
const (
	maxTraceBlocks = 32 // At 1,500 releases a second, their Delivered logs take 10 MB.
	traceLogs      = 1_000
)

const (
	// traceTimeout bounds a query for the token's logs, so that a block which is full of them does not hold up the others.
	traceTimeout = 4 * time.Second
	// maxTraceWait is the longest that those queries give way to deliveries that await their proof.
	maxTraceWait = time.Minute
	// confirmAttempts is how often the state is asked to confirm a loss before it is assumed to be pruned.
	confirmAttempts = 5
)

// traceState is what reading the token's logs has revealed about the node's limits.
type traceState struct {
	blocks  uint64 // in the next query
	retries backoff
	// unconfirmed is how many attempts in a row have failed to compare a suspicious outflow with the state.
	unconfirmed int
}

// tokenCheck finds in the token's logs what the books at the heads can miss.
type tokenCheck struct {
	subject string
	queries []ethereum.FilterQuery
	// suspect takes the logs of each query, and returns its suspicions in the ledger's order.
	suspect func([][]types.Log) ([]judge.Finding, error)
	confirm func(context.Context, judge.Finding) (_ judge.Finding, found bool, _ error)
}

// traceToken makes the ledger's tokenCheck of the newest blocks that have not had it.
func (f *follower) traceToken(ctx context.Context, oldest time.Time) (result judge.Result, _ error) {
	b := &f.bookmark
	if len(b.Untraced) == 0 || b.Untraced.newest().To <= f.state.CuredAt {
		b.Untraced = nil
		return result, nil
	}
	if f.state.Books == nil {
		return result, nil
	}
	blocks, size := b.Untraced.newest(), max(f.trace.blocks, 1)
	from := max(blocks.From, f.state.CuredAt+1, blocks.To+1-min(size, blocks.To))
	var top judge.Block
	check := f.outflowsCheck()
	if f.side == protocol.Brindle {
		check = f.mintsCheck()
	}
	logs := make([][]types.Log, len(check.queries))
	tasks := []ethrpc.Task{func(ctx context.Context) (err error) { top, err = f.block(ctx, blocks.To); return err }}
	for i, query := range check.queries {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			logs[i], err = logsInTime(ctx, f.once, query, from, blocks.To)
			return err
		})
	}
	err := f.RPC.Parallel(ctx, tasks...)
	read := blocks.To + 1 - from // A new block is a range of its own, and must not shrink the queries for the older ones.
	if f.trace.blocks = read / 2; err == nil && len(slices.Concat(logs...)) < traceLogs {
		f.trace.blocks = min(max(2*read, size), maxTraceBlocks)
	}
	switch {
	case err != nil && read > 1:
		return result, nil
	case err != nil && (f.trace.retries.delay < maxRetryDelay || top.Time.IsZero()):
		return result, fmt.Errorf("read the %s in block %d: %w", check.subject, from, err)
	case !top.Time.IsZero() && top.Time.Before(oldest):
		b.Untraced = nil
		return result, nil
	case err != nil: // The token's logs cannot be read in pages, so a block that has too many must not hold up the older ones.
		b.Untraced = b.Untraced.below(from)
		result.Suspicions = []judge.Finding{{Summary: fmt.Sprintf("The %s in block %d could not be read, and were not checked: %v.", check.subject, from, err)}}
		return result, nil
	}
	suspicions, err := check.suspect(logs)
	if err != nil || len(suspicions) == 0 {
		if err == nil {
			b.Untraced = b.Untraced.below(from)
		}
		return result, err
	}
	// One step confirms one block, and the next reads the older ones again.
	newest := suspicions[len(suspicions)-1]
	switch finding, found, err := check.confirm(ctx, newest); {
	case err != nil:
		result.Suspicions = []judge.Finding{newest}
		if f.trace.unconfirmed++; f.trace.unconfirmed < confirmAttempts {
			return result, fmt.Errorf("confirm the %s in block %d: %w", check.subject, newest.Block.Number, err)
		}
	case found:
		result.Findings = []judge.Finding{finding}
	}
	b.Untraced, f.trace.unconfirmed = b.Untraced.below(min(max(newest.Block.Number, from), blocks.To)), 0
	return result, nil
}

func logsInTime(ctx context.Context, node ethrpc.Client, query ethereum.FilterQuery, from, to uint64) ([]types.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, traceTimeout)
	defer cancel()
	return logsIn(ctx, node, query, from, to)
}
