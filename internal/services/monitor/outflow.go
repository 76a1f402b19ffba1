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
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// The range of a query for the Escrow's outflows doubles while it holds fewer than outflowLogs, and is halved otherwise.
const (
	maxOutflowBlocks = 32 // At 1,500 releases a second, their Delivered logs take 10 MB.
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
var transferTopic = bridge.Mint.GetABI().Events[bindings.BackedTokenTransferEventName].ID

// traceOutflows looks for transactions in which the token's logs show more leaving the Escrow than the bridge's logs account
// for. That finds a loss that a gift in the same block makes up for, and one in a block whose state is pruned. It is only a
// suspicion until the state confirms it, because a node can leave out a log.
func (f *follower) traceOutflows(ctx context.Context, oldest time.Time) (result judge.Result, _ error) {
	b := &f.bookmark
	if len(b.Untraced) == 0 || b.Untraced.newest().To <= f.state.CuredAt {
		b.Untraced = nil
		return result, nil
	}
	if f.state.Books == nil {
		return result, nil
	}
	blocks, size := b.Untraced.newest(), max(f.replay.blocks, 1)
	from := max(blocks.From, f.state.CuredAt+1, blocks.To+1-min(size, blocks.To))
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
			Addresses: f.Sources(), Topics: [][]common.Hash{{bridge.DeliveredTopic, bridge.DebtPaidTopic}},
		}))
	size = blocks.To + 1 - from
	if f.replay.blocks = size / 2; err == nil && len(outflows)+len(payments) < outflowLogs {
		f.replay.blocks = min(2*size, maxOutflowBlocks)
	}
	switch {
	case err != nil && size > 1:
		return result, nil
	case err != nil && (f.replay.retries.delay < maxRetryDelay || top.Time.IsZero()):
		return result, fmt.Errorf("read the Escrow's outflows in block %d: %w", from, err)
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
			return result, fmt.Errorf("confirm the Escrow's outflows in block %d: %w", newest.Block.Number, err)
		}
	case found:
		result.Findings = []judge.Finding{finding}
	}
	b.Untraced, f.replay.unconfirmed = b.Untraced.below(min(max(newest.Block.Number, from), blocks.To)), 0
	return result, nil
}

func (f *follower) outflowFilter() ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{f.Token}, Topics: [][]common.Hash{{transferTopic}, {common.BytesToHash(f.Custodian[:])}}}
}

func logsInTime(ctx context.Context, node ethrpc.Client, query ethereum.FilterQuery, from, to uint64) ([]types.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, outflowTimeout)
	defer cancel()
	return logsIn(ctx, node, query, from, to)
}

// confirmOutflow compares what the token logged as leaving the Escrow in a block with what its books say that it paid.
// A missing log can only hide a loss from this, and cannot invent one.
func (f *follower) confirmOutflow(ctx context.Context, suspicion judge.Finding) (_ judge.Finding, found bool, _ error) {
	states, err := f.statesUpTo(ctx, suspicion.Block.Number, 2)
	if err != nil {
		return suspicion, false, err
	}
	after, before := states[0], states[1]
	if after.Block.Hash != suspicion.Block.Hash || after.Cures != before.Cures || before.Waiting {
		return suspicion, false, errors.New("the states cannot be compared")
	}
	outflows, err := logsInTime(ctx, f.RPC, f.outflowFilter(), after.Block.Number, after.Block.Number)
	if err != nil {
		return suspicion, false, err
	}
	// The Escrow has paid what was deposited, less what its books grew by.
	loss, counted := new(big.Int).Sub(after.Books.Booked, before.Books.Booked), map[uint]bool{}
	for lane := range after.Outbox {
		loss.Sub(loss, after.Outbox[lane].Value).Add(loss, before.Outbox[lane].Value)
	}
	for _, log := range outflows {
		if log.BlockHash == after.Block.Hash && f.isOutflow(log) && !counted[log.Index] {
			counted[log.Index] = true
			loss.Add(loss, new(big.Int).SetBytes(log.Data))
		}
	}
	finding := after.Finding(f.side, judge.Unexplained, fmt.Sprintf("%s left the Escrow in %s, and no transfer accounts for it.", judge.Dollars(loss), after.Block))
	finding.Tx = suspicion.Tx
	return finding, loss.Sign() > 0, nil
}

// isOutflow is false for the transfer by which the Escrow pays itself after a payout has failed.
func (f *follower) isOutflow(log types.Log) bool {
	return len(log.Topics) == 3 && log.Topics[1] == common.BytesToHash(f.Custodian[:]) && log.Topics[2] != log.Topics[1]
}

// unexplainedOutflows takes logs from after the last cure, so the head's ratio is theirs too.
func (f *follower) unexplainedOutflows(outflows, payments []types.Log) (suspicions []judge.Finding, _ error) {
	allowed := map[common.Hash]*big.Int{} // by transaction
	add := func(tx common.Hash, amount *big.Int) *big.Int {
		if allowed[tx] == nil {
			allowed[tx] = new(big.Int)
		}
		return allowed[tx].Add(allowed[tx], amount)
	}
	claims := map[common.Hash]protocol.Amount{}
	for _, log := range payments {
		paid, err := f.paidBy(&log)
		if err != nil {
			return nil, err
		}
		claims[log.TxHash] += paid
	}
	for tx, paid := range claims {
		add(tx, f.state.Books.ShareOf(new(big.Int).SetUint64(uint64(paid))))
	}
	for _, log := range outflows {
		if !f.isOutflow(log) {
			continue
		}
		amount := new(big.Int).SetBytes(log.Data)
		if left := add(log.TxHash, new(big.Int).Neg(amount)); left.Sign() < 0 {
			suspicions = append(suspicions, judge.Finding{Block: judge.Block{Number: log.BlockNumber, Hash: log.BlockHash}, Tx: log.TxHash, Summary: fmt.Sprintf(
				"The token's logs show %s leaving the Escrow in transaction %s of block %d, and the bridge logged no payment for it.",
				judge.Dollars(new(big.Int).Neg(left)), log.TxHash, log.BlockNumber)})
		}
	}
	return suspicions, nil
}

// paidBy returns the face value that a Delivered or DebtPaid event says was paid.
func (f *follower) paidBy(log *types.Log) (protocol.Amount, error) {
	if len(log.Topics) > 0 && log.Topics[0] == bridge.DebtPaidTopic {
		debt, err := bridge.ParseDebt(log)
		return debt.Amount, err
	}
	delivery, err := f.ParseConsumption(log)
	return delivery.Credited, err
}
