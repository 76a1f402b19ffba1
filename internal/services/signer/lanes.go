package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// laneWindow is how many of a lane's checkpoints are signed beyond the destination's cursor, and how many are kept
	// behind it for a reorg there. At the default sizes it covers over 20 minutes of peak traffic.
	laneWindow = 1024
	// maxLaneSignatures bounds one pass over a lane, so that a slow key does not hold up the next head for long.
	maxLaneSignatures = 32
	// patience is how many rounds a search may take before it is reported. A node that has no old logs never fails a
	// query, and searching its whole chain can take minutes.
	patience = 16
)

// view is a copy of a window that reaches a final block in every lane.
type view struct {
	height uint64
	hashes []common.Hash // newest first
	tips   [protocol.Lanes]bridge.Tally
}

// holds reports whether a block is one of the view's.
func (v view) holds(block BlockID) bool {
	return block.Number <= v.height && !v.startsAfter(block) && v.hashes[v.height-block.Number] == block.Hash
}

func (v view) startsAfter(block BlockID) bool {
	return block.Number+uint64(len(v.hashes)) <= v.height
}

// located is a lane's position as a log gives it, with the block of that log.
type located struct {
	protocol.Position
	block BlockID
	deep  bool // The block was final in every lane when the node confirmed its hash.
}

// locate reads the positions of a lane at the first few of some counts, or returns bridge.ErrSearching.
//
// SECURITY: the node that answers a log query can be on an orphaned branch, as happens behind a load balancer. So each
// log's block must be in the view, or if it is older, be the block that the node gives for its number.
func locate(
	ctx context.Context, node ethrpc.Client, reader bridge.CheckedReader, v view, lane int, counts ...uint64,
) ([]located, error) {
	runs, err := reader.Find(ctx, v.tips[lane], counts...)
	if err != nil {
		return nil, err
	}
	found := make([]located, len(runs))
	var deep []BlockID
	for i, run := range runs {
		block := BlockID{run.Block, run.BlockHash}
		found[i] = located{run.At(counts[i]).Position, block, v.startsAfter(block)}
		if found[i].deep && !slices.Contains(deep, block) {
			deep = append(deep, block)
		}
	}
	headers, err := ethrpc.Each(ctx, node, len(deep), func(ctx context.Context, i int) (BlockID, error) {
		header, err := node.HeaderByNumber(ctx, deep[i].Number)
		return BlockID{header.Number, header.Hash}, err
	})
	if err != nil {
		return nil, err
	}
	for i, position := range found {
		if !v.holds(position.block) && !slices.Contains(headers, position.block) {
			reader.Forget()
			return found[:i], fmt.Errorf("%w: entry %d of lane %d is from block %s, which is not on the node's chain",
				bridge.ErrBadLogs, position.Count, lane, position.block.Hash)
		}
	}
	return found, nil
}

// laneFinder is where Step and ReadLogs meet for one lane. Step says which counts it needs, and ReadLogs finds their
// positions, usually before they are final. Neither holds the lock while it waits for a node.
type laneFinder struct {
	lane int
	// Only read uses reader and rounds, which counts those of the present search.
	reader bridge.CheckedReader
	rounds int

	mu     sync.Mutex
	view   view
	wanted []uint64 // ascending
	found  map[uint64]located
	err    error // why the last read found nothing
}

// want replaces the counts that are needed, and returns the positions that are known for them on the view's chain.
// err is why the position of a count that is final is not known, unless the search for it is just under way.
func (f *laneFinder) want(v view, counts []uint64, final uint64) (positions []protocol.Position, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.view, f.wanted = v, counts
	// SECURITY: a position that was read before it was final may have been reorged away since.
	maps.DeleteFunc(f.found, func(count uint64, position located) bool {
		_, needed := slices.BinarySearch(counts, count)
		return !needed || (!v.holds(position.block) && (!position.deep || !v.startsAfter(position.block)))
	})
	for _, count := range counts {
		if position, found := f.found[count]; found && count <= final {
			positions = append(positions, position.Position)
		} else if count <= final {
			err = f.err
		}
	}
	return positions, err
}

// missing returns the counts that are needed and not yet found.
func (f *laneFinder) missing() (view, []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.view, slices.DeleteFunc(slices.Clone(f.wanted), func(count uint64) bool {
		_, found := f.found[count]
		return found
	})
}

func (f *laneFinder) read(ctx context.Context, node ethrpc.Client) (found bool, err error) {
	var positions []located
	if v, counts := f.missing(); len(counts) > 0 {
		positions, err = locate(ctx, node, f.reader, v, f.lane, counts...)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, bridge.ErrSearching) {
		if f.rounds++; f.rounds >= patience {
			f.err = err
		}
		return false, nil
	}
	f.rounds, f.err = 0, err
	for _, position := range positions {
		f.found[position.Count] = position
	}
	return len(positions) > 0, err
}

// signLane signs a lane's next few checkpoints up to the count that is final, and drops those that have left the window.
// Its error does not stop the other lanes or the height checkpoints.
func (a *Attester) signLane(lane int, v view, final uint64) error {
	size, tip := a.settlement.checkpointSize, v.tips[lane].Count
	// A thief can have moved the cursor anywhere. Under a tag, a shorter branch can move the tip back to before the record.
	cursor := min(a.settlement.cursors[lane].Count, max(tip, a.epoch.record.Signed[lane].Count))
	consumed, settled := cursor/size, min(a.settlement.settled[lane].Count, cursor)

	signed := slices.DeleteFunc(a.epoch.lanes[lane], func(s protocol.SignedCheckpoint) bool {
		count := s.Lanes[lane].Count
		return count <= settled || count%size != 0 || count/size+laneWindow <= consumed || count/size > consumed+laneWindow
	})
	defer func() { a.epoch.lanes[lane] = signed }()
	search := func(count uint64) (int, bool) {
		return slices.BinarySearchFunc(signed, count, func(s protocol.SignedCheckpoint, count uint64) int {
			return cmp.Compare(s.Lanes[lane].Count, count)
		})
	}

	var unsigned []uint64
	for i := consumed + 1; i <= min(tip/size, consumed+laneWindow); i++ {
		if _, found := search(i * size); !found {
			unsigned = append(unsigned, i*size)
		}
	}
	positions, readErr := a.epoch.finders[lane].want(v, unsigned, final)
	var next []protocol.Checkpoint
	for _, position := range positions[:min(len(positions), maxLaneSignatures)] {
		next = append(next, protocol.LaneCheckpoint(lane, position))
	}
	made, err := a.sign(next)
	for _, checkpoint := range made {
		i, _ := search(checkpoint.Lanes[lane].Count)
		signed = slices.Insert(signed, i, checkpoint)
	}
	if err != nil {
		return err
	}
	a.moreToSign = a.moreToSign || len(positions) > maxLaneSignatures

	switch {
	case readErr != nil:
		return redactedError{"lane checkpoints wait for logs that " + a.sourceName() + " has not given", readErr}
	case final/size > consumed+laneWindow && a.destinationIsBehind:
		return fmt.Errorf("lane checkpoints wait for %s, which is stale, to show what has been delivered", a.destinationName())
	}
	return nil
}
