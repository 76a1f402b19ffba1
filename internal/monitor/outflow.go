package monitor

import (
	"context"
	"errors"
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

const (
	// outflowTimeout bounds a query for the token's logs, so that a theft which begins meanwhile is still paused within 30 s.
	outflowTimeout = 4 * time.Second
	// maxTraceWait is the longest that those queries give way to deliveries that await their proof.
	maxTraceWait = time.Minute
	// confirmAttempts is how often the state is asked to confirm a loss before it is assumed to be pruned.
	confirmAttempts = 5
)

// transferTopic is the ERC-20 event, which the dollar token emits too.
var transferTopic = backedToken.GetABI().Events[bindings.BackedTokenTransferEventName].ID

// traceOutflows looks for transactions in which the token's logs show more leaving the vault than the Vault's logs account
// for. That finds a loss that a donation in the same block makes up for, and one in a block whose state is pruned. It is only a
// suspicion until the state confirms it, because a node can leave out a log.
func (f *follower) traceOutflows(ctx context.Context, oldest time.Time) (result judge.Result, _ error) {
	b := &f.bookmark
	if len(b.Untraced) == 0 || b.Untraced.newest().To < b.Resume.Number {
		b.Untraced = nil
		return result, nil
	}
	blocks, size := b.Untraced.newest(), max(f.replay.blocks, 1)
	from := max(blocks.From, b.Resume.Number, blocks.To+1-min(size, blocks.To))
	var top judge.Block
	var outflows, payments []types.Log
	read := func(logs *[]types.Log, query ethereum.FilterQuery) ethrpc.Task {
		return func(ctx context.Context) (err error) {
			*logs, err = logsInTime(ctx, f.once, query, from, blocks.To)
			return err
		}
	}
	err := f.RPC.Parallel(ctx,
		func(ctx context.Context) (err error) { top, err = f.block(ctx, blocks.To); return err },
		read(&outflows, f.outflowFilter()),
		read(&payments, ethereum.FilterQuery{
			Addresses: []common.Address{f.End.Bridge}, Topics: [][]common.Hash{{bridge.DeliveredTopic, bridge.DebtPaidTopic}},
		}))
	size = blocks.To + 1 - from
	if f.replay.blocks = size / 2; err == nil && len(outflows) < outflowLogs {
		f.replay.blocks = min(2*size, maxOutflowBlocks)
	}
	switch {
	case err != nil && size > 1:
		return result, nil
	case err != nil && (f.replay.retries.delay < maxRetryDelay || top.Time.IsZero()):
		return result, fmt.Errorf("read the vault's outflows in block %d: %w", from, err)
	case !top.Time.IsZero() && top.Time.Before(oldest):
		b.Untraced = nil
		return result, nil
	case err != nil: // The token's logs cannot be read in pages, so a block that has too many must not hold up the older ones.
		b.Untraced = b.Untraced.below(from)
		result.Suspicions = []judge.Finding{{Summary: fmt.Sprintf("The vault's outflows in block %d could not be read, and were not checked: %v.", from, err)}}
		return result, nil
	}
	suspicions, err := f.unexplainedOutflows(outflows, payments)
	if err != nil || len(suspicions) == 0 {
		if err == nil {
			b.Untraced = b.Untraced.below(from)
		}
		return result, err
	}
	// One step confirms one block, and the next reads the older ones again.
	newest := suspicions[len(suspicions)-1]
	switch finding, found, err := f.confirmOutflow(ctx, newest); {
	case err != nil:
		result.Suspicions = []judge.Finding{newest}
		if f.replay.unconfirmed++; f.replay.unconfirmed < confirmAttempts {
			return result, fmt.Errorf("confirm the vault's outflows in block %d: %w", newest.Block.Number, err)
		}
	case found:
		result.Findings = []judge.Finding{finding}
	}
	b.Untraced, f.replay.unconfirmed = b.Untraced.below(min(max(newest.Block.Number, from), blocks.To)), 0
	return result, nil
}

func (f *follower) outflowFilter() ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{f.Token}, Topics: [][]common.Hash{{transferTopic}, {common.BytesToHash(f.End.Bridge[:])}}}
}

func logsInTime(ctx context.Context, node ethrpc.Client, query ethereum.FilterQuery, from, to uint64) ([]types.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, outflowTimeout)
	defer cancel()
	return logsIn(ctx, node, query, from, to)
}

// confirmOutflow compares what the token logged as leaving the vault in a block with what the Vault's state says that it paid.
// A missing log can only hide a loss from this, and cannot invent one.
func (f *follower) confirmOutflow(ctx context.Context, suspicion judge.Finding) (_ judge.Finding, found bool, _ error) {
	states, err := f.statesUpTo(ctx, suspicion.Block.Number, 2)
	if err != nil {
		return suspicion, false, err
	}
	after, before := states[0], states[1]
	if after.Block.Hash != suspicion.Block.Hash || after.Epoch != before.Epoch || after.Retired || before.Waiting {
		return suspicion, false, errors.New("the states cannot be compared")
	}
	owed, err := ethrpc.Each(ctx, f.RPC, len(states), func(ctx context.Context, i int) (*big.Int, error) {
		return bridge.View(ctx, f.RPC, f.End.Bridge, states[i].Block.Hash, bridge.Endpoint.PackTotalOwed(), bridge.Endpoint.UnpackTotalOwed)
	})
	if err != nil {
		return suspicion, false, err
	}
	outflows, err := logsInTime(ctx, f.RPC, f.outflowFilter(), after.Block.Number, after.Block.Number)
	if err != nil {
		return suspicion, false, err
	}
	// The Vault has paid what it consumed, less what its debts grew by.
	loss, counted := new(big.Int).Sub(owed[0], owed[1]), map[uint]bool{}
	for lane := range after.Cursors {
		loss.Sub(loss, after.Cursors[lane].Value).Add(loss, before.Cursors[lane].Value)
	}
	for _, log := range outflows {
		if log.BlockHash == after.Block.Hash && len(log.Topics) == 3 && log.Topics[1] == common.BytesToHash(f.End.Bridge[:]) &&
			log.Topics[2] != log.Topics[1] && !counted[log.Index] {
			counted[log.Index] = true
			loss.Add(loss, new(big.Int).SetBytes(log.Data))
		}
	}
	return judge.Finding{Kind: judge.Unexplained, Side: f.side, Block: after.Block, Since: after.Block.Time, Tx: suspicion.Tx, Summary: fmt.Sprintf(
		"%s left the vault in %s, and no transfer accounts for it.", judge.Dollars(loss), after.Block)}, loss.Sign() > 0, nil
}

func (f *follower) unexplainedOutflows(outflows, payments []types.Log) (suspicions []judge.Finding, _ error) {
	allowed := map[common.Hash]*big.Int{} // by transaction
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
		// A handover may take many transactions. Whatever has reached the successor of a retired vault is still backing.
		if f.state.Retired && len(log.Topics) == 3 && log.Topics[2] == common.BytesToHash(f.status.Successor[:]) {
			continue
		}
		amount := new(big.Int).SetBytes(log.Data)
		if left := add(log.TxHash, new(big.Int).Neg(amount)); left.Sign() < 0 {
			suspicions = append(suspicions, judge.Finding{Block: judge.Block{Number: log.BlockNumber, Hash: log.BlockHash}, Tx: log.TxHash, Summary: fmt.Sprintf(
				"The token's logs show %s leaving the vault in transaction %s of block %d, and the Vault logged no payment for it.",
				judge.Dollars(new(big.Int).Neg(left)), log.TxHash, log.BlockNumber)})
		}
	}
	return suspicions, nil
}
