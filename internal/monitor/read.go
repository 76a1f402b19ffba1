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
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

var backedToken = bindings.NewBackedToken()

// reader reads one ledger, and converts the results to package judge's types.
type reader struct {
	bridge.Bridge
	once        ethrpc.Client // the node behind RPC, for answers that are asked for again before they count as evidence
	side        protocol.Side
	isSuccessor bool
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

// state reads the contract and its reserve at one block.
func (r reader) state(ctx context.Context, at judge.Block) (state judge.State, status bridge.Status, err error) {
	var reserve *big.Int
	err = r.RPC.Parallel(ctx,
		func(ctx context.Context) (err error) { status, err = r.Status(ctx, at.Hash); return err },
		func(ctx context.Context) (err error) {
			if r.side == protocol.Ashgrove {
				reserve, err = bridge.View(ctx, r.RPC, r.End.Bridge, at.Hash, bridge.Endpoint.PackBacking(), bridge.Endpoint.UnpackBacking)
			} else {
				reserve, err = bridge.View(ctx, r.RPC, r.Token, at.Hash, backedToken.PackTotalSupply(), backedToken.UnpackTotalSupply)
			}
			return err
		})
	if err != nil {
		return state, status, err
	}
	phase := status.InPhase()
	state = judge.State{
		Block: at, Paused: status.Paused, Epoch: status.Epoch, Outbox: talliesOf(status.Outbox), Cursors: talliesOf(status.Cursors),
		PausedAt: status.LastPause.PausedAt, ResumedAt: status.LastPause.ResumedAt, RepairedAt: status.RepairedAt, Reserve: reserve,
		Waiting: phase == bridge.Waiting, Closed: phase >= bridge.Closed, Retired: phase == bridge.Retired,
	}
	if state.ResumedAt == at.Number && at.Number != 0 {
		if state.Answered = status.LastPause.Id; state.Paused {
			state.Answered-- // It was paused again in the same block.
		}
	}
	if state.Retired && !r.isSuccessor {
		r.followHandover(ctx, &state, status.Successor)
	}
	return state, status, nil
}

// Damage returns what a monitor finds at one block of each ledger, for a resume of one of them to accept.
func Damage(ctx context.Context, ends [2]bridge.Bridge, at [2]ethrpc.Header, resumed protocol.Side) (_ protocol.Damage, err error) {
	var states [2]judge.State
	for _, side := range protocol.Sides {
		if states[side], _, err = (reader{Bridge: ends[side], side: side}).state(ctx, blockOf(at[side])); err != nil {
			return protocol.Damage{}, fmt.Errorf("read %s: %w", side, err)
		}
	}
	vault, minter, total := states[protocol.Ashgrove], states[protocol.Brindle], judge.TotalSlack(states)
	if total.Sign() > 0 || vault.Superseded || minter.Superseded || (vault.Waiting && minter.Waiting) {
		total = new(big.Int)
	}
	other := states[resumed.Other()]
	return protocol.Damage{
		Shortfall: total.Neg(total), Paused: other.Paused, Epoch: other.Epoch, Cursors: other.Consumed(), Slack: other.NamedSlack(resumed.Other()),
	}, nil
}

// CursorsAreTrue reports whether an inbox has consumed only what the other ledger's outbox holds. It searches until ctx ends.
func CursorsAreTrue(ctx context.Context, inbox bridge.Status, source bridge.Bridge, outbox bridge.Status) (bool, error) {
	for lane, cursor := range inbox.Consumed() {
		tip, finder := bridge.TallyOf(outbox.Outbox[lane]), source.CheckedOutboxLane(lane)
		held := tip.Position
		if cursor.Count > 0 && cursor.Count < tip.Count {
			runs, err := bridge.Await(ctx, func() ([]bridge.Run, error) { return finder.Find(ctx, tip, cursor.Count) })
			if err != nil || len(runs) == 0 {
				return false, cmp.Or(err, bridge.ErrBadLogs)
			}
			held = runs[0].At(cursor.Count).Position
		}
		if cursor.Count > 0 && cursor != held {
			return false, nil
		}
	}
	return true, nil
}

// followHandover replaces a retired end's reserve with what its successor received.
// SECURITY: the reserve is expected at the announced successor and nowhere else, so a drain that hides behind the handover
// still changes the slack. A successor that has been repaired, has moved on, or has another ABI is left to its own monitor.
func (r reader) followHandover(ctx context.Context, state *judge.State, successor common.Address) {
	r.End.Bridge, r.isSuccessor = successor, true
	next, _, err := r.state(ctx, state.Block)
	if state.Superseded = err != nil || next.Epoch > 0 || next.Retired; state.Superseded {
		return
	}
	if state.Reserve = next.Slack(r.side); r.side == protocol.Brindle {
		state.Reserve.Neg(state.Reserve)
	}
}

// statesUpTo reads the states of a block and of its nearest ancestors, newest first, in two round trips. With an error it
// returns those before the first that failed.
// SECURITY: it checks each parent's hash, because a donation on another branch would look like a loss.
func (r reader) statesUpTo(ctx context.Context, number uint64, count int) ([]judge.State, error) {
	parents := make([]common.Hash, count)
	states, err := ethrpc.Each(ctx, r.RPC, count, func(ctx context.Context, i int) (state judge.State, err error) {
		header, err := r.header(ctx, number-uint64(i))
		if parents[i] = header.Parent; err == nil {
			state, _, err = r.state(ctx, blockOf(header))
		}
		return state, err
	})
	for i, state := range states {
		if state.Reserve == nil || (i > 0 && state.Block.Hash != parents[i-1]) {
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
func (r reader) deliveries(ctx context.Context, lane int, first, last, from, to uint64) ([]bridge.Run, error) {
	var chunks []uint64
	for chunk := first; chunk <= last; chunk++ {
		chunks = append(chunks, chunk)
	}
	logs, err := logsIn(ctx, r.RPC, r.ChunkFilter([]common.Hash{bridge.DeliveredTopic}, lane, chunks...), from, to)
	if err != nil {
		return nil, fmt.Errorf("read the deliveries of lane %d in %s block %d: %w", lane, r.side, to, err)
	}
	runs := make([]bridge.Run, len(logs))
	for i := range logs {
		if runs[i], err = r.ParseRun(&logs[i]); err != nil {
			return nil, err
		}
		if runs[i].Lane != lane || runs[i].Block < from || runs[i].Block > to {
			return nil, fmt.Errorf("the %s node sent a log that was not asked for", r.side)
		}
	}
	return runs, nil
}
