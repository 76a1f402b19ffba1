package monitor

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// transferTopic is the ERC-20 event, which the dollar token emits too.
var transferTopic = bridge.Mint.GetABI().Events[bindings.BackedTokenTransferEventName].ID

// outflowsCheck looks for transactions in which the token's logs show more leaving the Escrow than the bridge's logs account
// for. That finds a loss that a gift in the same block makes up for, and one in a block whose state is pruned. It is only a
// suspicion until the state confirms it, because a node can leave out a log.
func (f *follower) outflowsCheck() tokenCheck {
	payments := ethereum.FilterQuery{Addresses: f.Sources(), Topics: [][]common.Hash{{bridge.DeliveredTopic, bridge.DebtPaidTopic}}}
	return tokenCheck{
		subject: "Escrow's outflows", queries: []ethereum.FilterQuery{f.outflowFilter(), payments}, confirm: f.confirmOutflow,
		suspect: func(logs [][]types.Log) ([]judge.Finding, error) { return f.unexplainedOutflows(logs[0], logs[1]) },
	}
}

func (f *follower) outflowFilter() ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{f.Token}, Topics: [][]common.Hash{{transferTopic}, {common.BytesToHash(f.Custodian[:])}}}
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
