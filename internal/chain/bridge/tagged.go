package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// maxRecorded bounds the recorded heads to about 8 MB. They cover over an hour of blocks of 250 ms.
	maxRecorded = 16_384
	// searchRounds bounds the log queries that one call makes for each lane.
	searchRounds = 4
)

// ErrNothingFinal means that the tag has not yet reached the block that created the contract.
var ErrNothingFinal = errors.New("the contract's creation is not final yet")

// OutboxAt is an outbox's lanes at the end of a block.
type OutboxAt struct {
	ethrpc.Header
	Lanes [protocol.Lanes]Tally
}

// Sent returns the position of the end of each lane.
func (o OutboxAt) Sent() (checkpoint protocol.Checkpoint) {
	for lane, tally := range o.Lanes {
		checkpoint[lane] = tally.Position
	}
	return checkpoint
}

// TaggedOutbox reads an outbox at blocks that are final by a tag. Those can be thousands of blocks back, where a node has
// no state. So it uses the state that it recorded when the block was the head, or else the node's state, or else the logs.
// A call costs a bounded number of round trips, and keeps its progress. It is not safe for concurrent use.
type TaggedOutbox struct {
	contract Bridge
	rule     protocol.Confirmations
	recorded []OutboxAt // by rising height, and perhaps with gaps or orphans. The last is the head.
	final    OutboxAt

	// A search keeps its block until it ends. Otherwise a tag that moves with every block would restart it for ever.
	newer, older *outboxSearch
}

// TaggedOutbox returns a reader that has recorded nothing.
func (b Bridge) TaggedOutbox() *TaggedOutbox { return &TaggedOutbox{contract: b} }

// Record takes the state at a new head. It must be called before any other method.
func (t *TaggedOutbox) Record(head ethrpc.Header, status Status) {
	t.rule, t.recorded = status.Depth(), append(t.recorded[:t.from(head.Number)], outboxAt(head, status))
	t.recorded = t.recorded[max(0, len(t.recorded)-maxRecorded):]
}

// Final returns the outbox at the final block that Advance last found.
func (t *TaggedOutbox) Final() (final OutboxAt, found bool) {
	return t.final, t.final.Lanes[0].Value != nil
}

// Advance asks the node where the tag is, and moves Final there. It returns ErrSearching if that takes another call.
func (t *TaggedOutbox) Advance(ctx context.Context) error {
	if t.newer == nil {
		block, err := t.contract.RPC.HeaderByTag(ctx, t.rule.Tag.String())
		if err != nil {
			return fmt.Errorf("read the %s block: %w", t.rule.Tag, err)
		}
		// SECURITY: the confirmations apply too, so a node that calls its head final cannot make it so.
		number := min(block.Number, t.rule.FinalBlock(0, t.head().Number))
		if number < t.contract.DeployedAt {
			return ErrNothingFinal
		}
		if number != block.Number {
			block, err = t.contract.header(ctx, number)
		}
		if err != nil || block.Hash == t.final.Hash {
			return err
		}
		t.newer = &outboxSearch{OutboxAt: OutboxAt{Header: block}}
	}
	found, err := t.search(ctx, &t.newer)
	if err == nil {
		t.final = found
	}
	return err
}

// Older returns the outbox at a block before Final. After ErrSearching, the next call continues the same search whichever
// block it names, so the caller must look at the number of the result.
func (t *TaggedOutbox) Older(ctx context.Context, number uint64) (OutboxAt, error) {
	if t.older == nil {
		block, err := t.contract.header(ctx, number)
		if err != nil {
			return OutboxAt{}, err
		}
		t.older = &outboxSearch{OutboxAt: OutboxAt{Header: block}}
	}
	older, err := t.search(ctx, &t.older)
	if err != nil {
		return OutboxAt{}, err
	}
	// SECURITY: a node that has changed its history since Final was read would give a block that is not its ancestor.
	blocks := []ethrpc.Header{older.Header, t.final.Header}
	now, err := ethrpc.Each(ctx, t.contract.RPC, len(blocks), func(ctx context.Context, i int) (ethrpc.Header, error) {
		return t.contract.header(ctx, blocks[i].Number)
	})
	if err == nil && (now[0].Hash != older.Hash || now[1].Hash != t.final.Hash) {
		err = fmt.Errorf("the node has replaced block %d, which was final", t.final.Number)
	}
	return older, err
}

func (t *TaggedOutbox) head() OutboxAt { return t.recorded[len(t.recorded)-1] }

// from returns the index of the first recorded block at or after a height.
func (t *TaggedOutbox) from(height uint64) int {
	return sort.Search(len(t.recorded), func(i int) bool { return t.recorded[i].Number >= height })
}

func outboxAt(block ethrpc.Header, status Status) OutboxAt {
	outbox := OutboxAt{Header: block}
	for lane, tally := range status.Outbox {
		outbox.Lanes[lane] = TallyOf(tally)
	}
	return outbox
}

// isPossible is false for the state of a later block, which is what a proxy that ignores the block in a call returns.
func (o OutboxAt) isPossible() bool {
	return !slices.ContainsFunc(o.Lanes[:], func(tally Tally) bool { return tally.Block > o.Number })
}

// outboxSearch is the search for the outbox at one block. Lanes holds the best result so far.
type outboxSearch struct {
	OutboxAt
	lanes []laneSearch // nil until the search has turned to the logs
}

// search continues the search in a slot, and empties the slot when the search has ended or has to start again.
func (t *TaggedOutbox) search(ctx context.Context, slot **outboxSearch) (_ OutboxAt, err error) {
	s := *slot
	defer func() {
		if err == nil || s.lanes == nil || errors.Is(err, ErrBadLogs) {
			*slot = nil
		}
	}()
	if s.lanes == nil {
		// SECURITY: a recorded state counts only under its block's hash, so no reorg can make it wrong.
		if i := t.from(s.Number); i < len(t.recorded) && t.recorded[i].Hash == s.Hash && t.recorded[i].isPossible() {
			return t.recorded[i], nil
		}
		if status, err := t.contract.Status(ctx, s.Hash); err == nil && outboxAt(s.Header, status).isPossible() {
			return outboxAt(s.Header, status), nil
		}
		if err := t.startOnLogs(ctx, s); err != nil {
			return OutboxAt{}, err
		}
	}
	failures, _ := ethrpc.Each(ctx, t.contract.RPC, protocol.Lanes, func(ctx context.Context, lane int) (error, error) {
		return s.lanes[lane].run(ctx, s.Number, &s.Lanes[lane]), nil
	})
	for _, failure := range failures {
		if failure != nil && (err == nil || errors.Is(err, ErrSearching)) {
			err = failure
		}
	}
	return s.OutboxAt, err
}

func (t *TaggedOutbox) startOnLogs(ctx context.Context, s *outboxSearch) error {
	// SECURITY: a lane that has not changed since the block is taken from the head, which must therefore descend from it.
	head := t.head()
	now, err := t.contract.header(ctx, head.Number)
	if err != nil {
		return err
	}
	if now.Hash != head.Hash || head.Number < s.Number {
		return fmt.Errorf("the node has replaced block %d, which was its head", head.Number)
	}
	s.Lanes = head.Lanes
	i := t.from(s.Number)
	for lane, tip := range head.Lanes {
		search := laneSearch{reader: t.contract.OutboxLane(lane), tip: tip, stride: 1, isDone: tip.Block <= s.Number}
		// The neighbouring heads usually bracket the answer. They may be orphans, so they only say where to look first.
		for j := min(i, len(t.recorded)-1); j >= max(i-1, 0); j-- {
			near := t.recorded[j].Lanes[lane]
			search.reader.known = append(search.reader.known, location{near.Count, near.Block})
			if search.hints = append(search.hints, near.Count); near.Block <= s.Number {
				search.hints[len(search.hints)-1]++
			}
		}
		s.lanes = append(s.lanes, search)
	}
	return nil
}

// laneSearch finds a lane's tally at a block. No log query can be bounded by blocks alone, so it looks up entries by
// number: backward in doubling strides and then by bisection, until it has the first run after the block. That run
// repeats the tally before it. The cost is two lookups for each doubling of the entries since the block.
type laneSearch struct {
	reader *LaneReader
	tip    Tally
	hints  []uint64 // entries to try first
	low    uint64   // a count that the lane is known to have reached by the block
	stride uint64
	isDone bool
}

// run lowers tally until it is that of the block.
func (s *laneSearch) run(ctx context.Context, block uint64, tally *Tally) error {
	for round := 0; round < searchRounds && !s.isDone; round++ {
		if err := s.step(ctx, block, tally); err != nil && !errors.Is(err, ErrSearching) {
			return err
		}
	}
	if !s.isDone {
		return ErrSearching
	}
	return nil
}

func (s *laneSearch) step(ctx context.Context, block uint64, tally *Tally) error {
	switch {
	case tally.Block <= block:
		return s.confirm(ctx, block, *tally)
	case tally.Count <= s.low:
		return s.reader.contradicted(tally.Count)
	}
	s.hints = slices.DeleteFunc(s.hints, func(number uint64) bool { return number <= s.low || number > tally.Count })
	number := tally.Count + 1 - min(s.stride, (tally.Count-s.low+1)/2)
	if len(s.hints) > 0 {
		number = s.hints[0]
	}
	runs, err := s.reader.Find(ctx, s.tip, number)
	if err != nil {
		return err
	}
	if s.stride = min(2*s.stride, tally.Count); runs[0].Block <= block {
		s.low = runs[0].End.Count
	} else {
		*tally = runs[0].Before
	}
	return nil
}

// confirm checks a tally against the log of its last entry.
// SECURITY: the tally was taken from a block that is not final, and the node that sent it can be on an orphaned branch.
func (s *laneSearch) confirm(ctx context.Context, block uint64, tally Tally) error {
	if tally.Count > 0 {
		runs, err := s.reader.Find(ctx, s.tip, tally.Count)
		if err != nil {
			return err
		}
		header, err := s.reader.contract.header(ctx, runs[0].Block)
		if err != nil {
			return err
		}
		if runs[0].End != tally.Position || header.Number > block || header.Hash != runs[0].BlockHash {
			return s.reader.contradicted(tally.Count)
		}
	}
	s.isDone = true
	return nil
}
