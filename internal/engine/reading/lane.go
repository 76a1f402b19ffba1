package reading

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// recentRounds of a LaneReader reach back about nearBlocks busy blocks. An older entry is located by probing.
	recentRounds = 3
	nearBlocks   = 32_000
	// A probe aims at probeEntries entries. It is not made if it must be expected to return more than maxProbeEntries.
	probeEntries    = 4
	maxProbeEntries = 1_000
	maxFailedProbes = 4 // rounds of them
)

// LaneLog finds the entries of one lane of an outbox, or of an inbox between two repairs, by their numbers.
type LaneLog struct {
	Contract bridge.Bridge // DeployedAt is the first block to search
	Lane     int
	Event    common.Hash // Queued or Delivered
	Tip      bridge.Tally

	reader *bridge.LaneReader
	page   []bridge.Run // what was read last
}

func (l *LaneLog) newReader() *bridge.LaneReader {
	if l.Event == bridge.QueuedTopic {
		return l.Contract.OutboxLane(l.Lane)
	}
	return l.Contract.InboxLane(l.Lane, 0)
}

// Hint says in which block an entry was last seen. A wrong one costs a round trip.
func (l *LaneLog) Hint(number, block uint64) {
	if l.reader == nil {
		l.reader = l.newReader()
	}
	l.reader.Hint(number, block)
}

// Find returns the run that holds an entry. It reads ahead toward entry through, which the caller will ask for later.
func (l *LaneLog) Find(ctx context.Context, number, through uint64) (bridge.Run, error) {
	if i := sort.Search(len(l.page), func(i int) bool { return l.page[i].End.Count >= number }); i < len(l.page) && l.page[i].Has(number) {
		return l.page[i], nil
	}
	if l.reader == nil {
		l.reader = l.newReader()
	}
	for round, tip := 1, l.Tip; ; round++ {
		page, err := l.reader.Read(ctx, tip, number-1, min(max(number, through), tip.Count))
		if err == nil {
			l.page = page
			return page[0], nil
		}
		if !errors.Is(err, bridge.ErrSearching) || ctx.Err() != nil {
			return bridge.Run{}, err
		}
		if round == recentRounds {
			tip = l.approach(ctx, number)
		}
	}
}

// approach returns the lane as it was soon after an entry, so that a search from there is short however old the entry
// is. Old state needs an archive node, so it probes the logs at several places at once, and repeats that between the two
// nearest results. The number of rounds is logarithmic in the lane's age. In a lane that is idle for many hours at a
// time the probes miss, and the LaneReader then takes a round trip for each burst since the entry.
//
// A probe cannot name the chunks that it wants. Its blocks are therefore drawn at random, so that nobody can aim a flood
// at it, and its expected size follows from the lane's own counts. A probe that fails is ignored.
func (l *LaneLog) approach(ctx context.Context, number uint64) bridge.Tally {
	low, high := bridge.Tally{Block: l.Contract.DeployedAt}, l.Tip
	query := Filter(l.Contract.Ends(), l.Event)
	query.Topics = append(query.Topics, []common.Hash{{common.HashLength - 1: byte(l.Lane)}})
	for failed := 0; failed < maxFailedProbes && high.Block > low.Block+nearBlocks && high.Count > number+protocol.ChunkSize; {
		blocks, entries := high.Block-low.Block, high.Count-low.Count
		stride := blocks / parallelReads
		span := min(max(probeEntries*blocks/entries, 1)<<(3*failed), CommonSpan, stride)
		if span*entries/blocks > maxProbeEntries {
			break
		}
		probes, _ := ethrpc.Each(ctx, l.Contract.RPC, parallelReads, func(ctx context.Context, i int) (ends []bridge.Tally, _ error) {
			from := low.Block + uint64(i)*stride + rand.Uint64N(stride-span+1)
			logs, _ := l.Contract.RPC.Logs(ctx, Between(query, from, from+span-1))
			for i := range logs {
				if event, err := bridge.Endpoint.UnpackQueuedEvent(&logs[i]); err == nil {
					ends = append(ends, bridge.TallyOf(event.Previous))
				} else if event, err := bridge.Endpoint.UnpackDeliveredEvent(&logs[i]); err == nil {
					ends = append(ends, bridge.TallyOf(event.Previous))
				}
			}
			return ends, nil
		})
		for _, end := range slices.Concat(probes...) {
			switch {
			case end.Count < number && end.Count > low.Count:
				low = end
			case end.Count >= number && end.Count < high.Count:
				high = end
			}
		}
		if high.Block > low.Block+blocks/2 {
			failed++
		}
	}
	return high
}
