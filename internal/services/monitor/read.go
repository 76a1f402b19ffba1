package monitor

import (
	"cmp"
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

// reader reads one ledger, and converts the results to package judge's types.
type reader struct {
	bridge.Bridge
	once ethrpc.Client // the node behind RPC, for answers that are asked for again before they count as evidence
	side protocol.Side
}

// asking returns a reader that makes each request twice, as r does, or only once.
func (r reader) asking(twice bool) reader {
	if !twice {
		r.RPC = r.once
	}
	return r
}

func blockOf(header ethrpc.Header) judge.Block {
	return judge.Block{Number: header.Number, Hash: header.Hash, Time: time.Unix(int64(header.Time), 0).UTC()}
}

func (r reader) block(ctx context.Context, number uint64) (judge.Block, error) {
	header, err := r.header(ctx, number)
	return blockOf(header), err
}

func (r reader) header(ctx context.Context, number uint64) (ethrpc.Header, error) {
	header, err := r.RPC.HeaderByNumber(ctx, number)
	if err == nil && header.Number != number {
		return ethrpc.Header{}, fmt.Errorf("asked for block %d, the node sent block %d", number, header.Number)
	}
	return header, err
}

// isCanonical reports whether a block is on the node's present branch.
func (r reader) isCanonical(ctx context.Context, number uint64, hash common.Hash) (bool, error) {
	block, err := r.block(ctx, number)
	if errors.Is(err, ethrpc.ErrNotFound) {
		return false, nil
	}
	return block.Hash == hash, err
}

func stateOf(at ethrpc.Header, status bridge.Status) judge.State {
	return judge.State{
		Block: blockOf(at), Outbox: talliesOf(status.Outbox), Cursors: talliesOf(status.Cursors),
		Paused: status.Paused, Waiting: status.InPhase() == bridge.Waiting,
		Epoch: status.Epoch, Cures: status.Cures, RepairedAt: status.RepairedAt, CuredAt: max(status.RepairedAt, status.CorrectedAt),
		ResumedAt: status.LastPause.ResumedAt, OtherCures: status.LastPause.OtherCures,
	}
}

// state reads the contracts and their books at one block.
func (r reader) state(ctx context.Context, at ethrpc.Header) (judge.State, error) {
	status, books, err := r.StatusAndBooks(ctx, at.Hash)
	if err != nil {
		return judge.State{}, err
	}
	state := stateOf(at, status)
	state.Books = &books
	return state, nil
}

// books reads the books at one block. For an end that waits for version 1, they are those that it would inherit now.
func (r reader) books(ctx context.Context, at ethrpc.Header) (*bridge.Books, error) {
	state, err := r.state(ctx, at)
	if err != nil || !state.Waiting {
		return state.Books, err
	}
	return r.withInheritance(ctx, at, state.Books)
}

// statesUpTo reads the states of a block and of its nearest ancestors, newest first, in two round trips. With an error it
// returns those before the first that failed.
// SECURITY: it checks each parent's hash, because a gift on another branch would look like a loss.
func (r reader) statesUpTo(ctx context.Context, number uint64, count int) ([]judge.State, error) {
	parents := make([]common.Hash, count)
	states, err := ethrpc.Each(ctx, r.RPC, count, func(ctx context.Context, i int) (state judge.State, err error) {
		header, err := r.header(ctx, number-uint64(i))
		if parents[i] = header.Parent; err == nil {
			state, err = r.state(ctx, header)
		}
		return state, err
	})
	for i, state := range states {
		if state.Books == nil || (i > 0 && state.Block.Hash != parents[i-1]) {
			return states[:i], cmp.Or(err, fmt.Errorf("the %s node replaced block %d while it was being read", r.side, state.Block.Number))
		}
	}
	return states, nil
}

func talliesOf(lanes [protocol.Lanes]bindings.Tally) (tallies [protocol.Lanes]judge.Tally) {
	for lane, tally := range lanes {
		tallies[lane] = judge.Tally(bridge.TallyOf(tally))
	}
	return tallies
}

func (r reader) sampleAt(ctx context.Context, number uint64) (sample, error) {
	header, err := r.header(ctx, number)
	if err != nil {
		return sample{}, err
	}
	status, err := r.Status(ctx, header.Hash)
	if err != nil {
		return sample{}, fmt.Errorf("block %d: %w", number, err)
	}
	return sampleOf(header, status), nil
}

// ancestors reads the count blocks before child in two round trips, newest first. With an error it returns those before
// the first that failed.
// SECURITY: it checks each parent's hash, because the entries of another branch would look like a conflict.
func (r reader) ancestors(ctx context.Context, child ethrpc.Header, count uint64) ([]sample, error) {
	samples, err := ethrpc.Each(ctx, r.RPC, int(count), func(ctx context.Context, i int) (sample, error) {
		return r.sampleAt(ctx, child.Number-1-uint64(i))
	})
	parent := child.Parent
	for i, s := range samples {
		if s.Hash != parent {
			return samples[:i], cmp.Or(err, fmt.Errorf("the %s node replaced block %d while it was being read", r.side, s.Number))
		}
		parent = s.Parent
	}
	return samples, nil
}

func logsIn(ctx context.Context, node ethrpc.Client, query ethereum.FilterQuery, from, to uint64) ([]types.Log, error) {
	query.FromBlock, query.ToBlock = new(big.Int).SetUint64(from), new(big.Int).SetUint64(to)
	return node.Logs(ctx, query)
}

// deliveries reads what the inbox consumed of a lane's chunks first to last, in the blocks from to to.
func (r reader) deliveries(ctx context.Context, lane int, first, last, from, to uint64) ([]bridge.Consumption, error) {
	var chunks []uint64
	for chunk := first; chunk <= last; chunk++ {
		chunks = append(chunks, chunk)
	}
	logs, err := logsIn(ctx, r.RPC, r.ChunkFilter([]common.Hash{bridge.DeliveredTopic}, lane, chunks...), from, to)
	if err != nil {
		return nil, fmt.Errorf("read the deliveries of lane %d in %s block %d: %w", lane, r.side, to, err)
	}
	runs := make([]bridge.Consumption, len(logs))
	for i := range logs {
		if runs[i], err = r.ParseConsumption(&logs[i]); err != nil {
			return nil, err
		}
		if runs[i].Lane != lane || runs[i].Block < from || runs[i].Block > to {
			return nil, fmt.Errorf("the %s node sent a log that was not asked for", r.side)
		}
	}
	return runs, nil
}
