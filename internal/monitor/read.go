package monitor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

var (
	backedToken = bindings.NewBackedToken()

	deliveredTopic = chain.Endpoint.GetABI().Events[bindings.VaultDeliveredEventName].ID
	pausedTopic    = chain.Endpoint.GetABI().Events[bindings.VaultPausedEventName].ID
	resumedTopic   = chain.Endpoint.GetABI().Events[bindings.VaultResumedEventName].ID
)

// reader turns one ledger's answers into the judge's terms.
type reader struct {
	chain.Bridge
	side judge.Side
}

func blockOf(header chain.Header) judge.Block {
	return judge.Block{Number: header.Number, Hash: header.Hash, Time: time.Unix(int64(header.Time), 0).UTC()}
}

func (r reader) block(ctx context.Context, number uint64) (judge.Block, error) {
	header, err := r.Ledger.HeaderByNumber(ctx, number)
	return blockOf(header), err
}

// isCanonical reports whether a block is on the node's present branch.
func (r reader) isCanonical(ctx context.Context, number uint64, hash common.Hash) (bool, error) {
	block, err := r.block(ctx, number)
	if errors.Is(err, chain.ErrNotFound) {
		return false, nil
	}
	return block.Hash == hash, err
}

// lastBlockBy returns the number of the last block up to top that is stamped no later than moment.
func (r reader) lastBlockBy(ctx context.Context, moment time.Time, top uint64) (uint64, error) {
	low := r.DeployedAt
	for low < top {
		middle, err := r.block(ctx, top-(top-low)/2)
		if err != nil {
			return 0, err
		}
		if middle.Time.After(moment) {
			top = middle.Number - 1
		} else {
			low = middle.Number
		}
	}
	return low, nil
}

func (r reader) state(ctx context.Context, at judge.Block) (judge.State, bindings.IInboxAllowance, error) {
	status, err := r.Status(ctx, at.Hash)
	if err != nil {
		return judge.State{}, status.Allowance, err
	}
	state := judge.State{Block: at, Paused: status.Paused, Epoch: status.Epoch}
	for lane, cursor := range status.Cursors {
		state.Outbox[lane] = tallyOf(status.Outbox[lane])
		state.Cursors[lane] = tallyOf(bindings.Tally{Count: cursor.Count, Hash: cursor.Hash, Value: cursor.Value})
		state.Due[lane] = cursor.Due
	}
	if r.side == judge.Ashgrove {
		state.Reserve, err = chain.View(ctx, r.Ledger, r.End.Bridge, at.Hash, chain.Endpoint.PackBacking(), chain.Endpoint.UnpackBacking)
	} else {
		state.Reserve, err = chain.View(ctx, r.Ledger, r.Token, at.Hash, backedToken.PackTotalSupply(), backedToken.UnpackTotalSupply)
	}
	return state, status.Allowance, err
}

func (r reader) stateAt(ctx context.Context, number uint64) (judge.State, error) {
	block, err := r.block(ctx, number)
	if err != nil {
		return judge.State{}, err
	}
	state, _, err := r.state(ctx, block)
	return state, err
}

func tallyOf(tally bindings.Tally) judge.Tally {
	return judge.Tally{Position: protocol.Position{Count: tally.Count, Hash: tally.Hash}, Value: tally.Value}
}

// finalTallies reads each lane of the outbox at that lane's own depth.
func (r reader) finalTallies(ctx context.Context, head chain.Header, rules chain.Rules) (final [protocol.Lanes]judge.Tally, err error) {
	for lane, depth := range rules.Depths {
		header, err := r.Final(ctx, head, depth)
		if err != nil {
			return final, err
		}
		lanes, err := chain.View(ctx, r.Ledger, r.End.Bridge, header.Hash, chain.Endpoint.PackOutbox(), chain.Endpoint.UnpackOutbox)
		if err != nil {
			return final, fmt.Errorf("read the outbox at block %d: %w", header.Number, err)
		}
		final[lane] = tallyOf(lanes[lane])
	}
	return final, nil
}

func (r reader) filter(events ...common.Hash) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{r.End.Bridge}, Topics: [][]common.Hash{events}}
}

// claimsOf decodes Delivered events. The caller adds their blocks' times.
func claimsOf(logs []types.Log) ([]*judge.Claim, error) {
	claims := make([]*judge.Claim, len(logs))
	for i, log := range logs {
		event, err := chain.Endpoint.UnpackDeliveredEvent(&log)
		if err != nil {
			return nil, fmt.Errorf("decode a Delivered event: %w", err)
		}
		entries, err := protocol.UnpackEntries(event.Entries)
		if err != nil || event.Lane >= protocol.Lanes || len(entries) == 0 || uint64(len(entries)) > event.Count {
			return nil, errors.New("the node sent a Delivered event that the contract cannot have logged")
		}
		claims[i] = &judge.Claim{
			Lane: int(event.Lane), End: protocol.Position{Count: event.Count, Hash: event.Hash}, Entries: entries,
			Block: judge.Block{Number: log.BlockNumber, Hash: log.BlockHash}, Tx: log.TxHash,
		}
	}
	return claims, nil
}
