package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

// lookups is what the reads of one audit share. After the first error they all find nothing, and there is no verdict.
type lookups struct {
	ctx context.Context //nolint:containedctx // It lives for one call of Read, and package history takes no context.
	err error
}

// ok records an error of a ledger's node, and reports whether all is still well.
func (l *lookups) ok(side protocol.Side, err error) bool {
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("%s: %w", side, err)
	}
	return l.err == nil
}

func logsOf(ctx context.Context, end bridge.Bridge, query ethereum.FilterQuery, from, to uint64) ([]types.Log, error) {
	query.FromBlock, query.ToBlock = new(big.Int).SetUint64(from), new(big.Int).SetUint64(to)
	return end.RPC.Logs(ctx, query)
}

func filter(contract common.Address, topics ...[]common.Hash) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{contract}, Topics: topics}
}

func placeOfRun(run bridge.Run) history.Place {
	return history.Place{Block: run.Block, Tx: run.Tx, Index: run.Index}
}

func placeOf(log types.Log) history.Place {
	return history.Place{Block: log.BlockNumber, Tx: log.TxHash, Index: log.Index}
}

// laneLogs implements history.LaneLogs. It keeps no entries.
type laneLogs struct {
	*lookups
	snapshot  *Snapshot
	direction protocol.Direction
	lane      int

	outbox   *bridge.LaneReader
	inboxes  map[uint64]*bridge.LaneReader // by epoch
	prefixes map[uint64]bindings.Tally
	anchors  map[int]bridge.Run // by the index of a repair
}

func newLaneLogs(l *lookups, s *Snapshot, direction protocol.Direction, lane int) *laneLogs {
	return &laneLogs{
		lookups: l, snapshot: s, direction: direction, lane: lane, outbox: s.contracts[direction.Source()].OutboxLane(lane),
		inboxes: map[uint64]*bridge.LaneReader{}, prefixes: map[uint64]bindings.Tally{}, anchors: map[int]bridge.Run{},
	}
}

func (l *laneLogs) channel() *history.Channel { return l.snapshot.Channel(l.direction) }

func (l *laneLogs) Prefix(count uint64) bindings.Tally {
	if tip := l.channel().Lanes[l.lane].Outbox; count == tip.Count {
		return tip
	}
	if _, found := l.prefixes[count]; !found {
		l.prefixes[count], _ = l.channel().Epoch(l.lane, 0)
		for run := range l.queued(max(count, 1)-1, count) {
			tally := run.At(count)
			l.prefixes[count] = bindings.Tally{Count: count, Value: tally.Value, BlockNumber: tally.Block, Hash: tally.Hash}
		}
	}
	return l.prefixes[count]
}

func (l *laneLogs) Stamp(block uint64) uint64 {
	header, err := l.snapshot.contracts[l.direction.Source()].RPC.HeaderByNumber(l.ctx, block)
	l.ok(l.direction.Source(), err)
	return header.Time
}

func (l *laneLogs) Sent(after, last uint64) iter.Seq[history.Sent] {
	return func(yield func(history.Sent) bool) {
		for run := range l.queued(after, last) {
			for position, entry := range entriesOf(run, after, last) {
				if !yield(history.Sent{Entry: entry, After: position, Place: placeOfRun(run)}) {
					return
				}
			}
		}
	}
}

func (l *laneLogs) Consumed(epoch, after, last uint64) iter.Seq[history.Consumed] {
	return func(yield func(history.Consumed) bool) {
		for run := range l.delivered(epoch, after, last) {
			for position, entry := range entriesOf(run, after, last) {
				result, place := run.Results[position.Count-run.First()], placeOfRun(run)
				if !yield(history.Consumed{Entry: entry, After: position, Epoch: epoch, Result: result, Place: place}) {
					return
				}
			}
		}
	}
}

// entriesOf yields a run's entries in a range, each with the position after it.
func entriesOf(run bridge.Run, after, last uint64) iter.Seq2[protocol.Position, protocol.Entry] {
	return func(yield func(protocol.Position, protocol.Entry) bool) {
		position := run.Before.Position
		for _, entry := range run.Entries {
			if position = position.Extend(entry); position.Count > after && (position.Count > last || !yield(position, entry)) {
				return
			}
		}
	}
}

func (l *laneLogs) queued(after, last uint64) iter.Seq[bridge.Run] {
	if 0 < after && after < last {
		l.outbox.Learn(l.anchorFor(after + 1))
	}
	return l.runs(l.direction.Source(), l.outbox, l.channel().Lanes[l.lane].Outbox, after, last)
}

func (l *laneLogs) inbox(epoch uint64) *bridge.LaneReader {
	if l.inboxes[epoch] == nil {
		start, _ := l.channel().Epoch(l.lane, epoch)
		l.inboxes[epoch] = l.snapshot.contracts[l.direction.Destination()].InboxLane(l.lane, start.BlockNumber)
	}
	return l.inboxes[epoch]
}

func (l *laneLogs) delivered(epoch, after, last uint64) iter.Seq[bridge.Run] {
	_, end := l.channel().Epoch(l.lane, epoch)
	return l.runs(l.direction.Destination(), l.inbox(epoch), end, after, last)
}

// runs yields the consecutive runs that hold a range of entries.
func (l *laneLogs) runs(side protocol.Side, reader *bridge.LaneReader, tip bindings.Tally, after, last uint64) iter.Seq[bridge.Run] {
	return func(yield func(bridge.Run) bool) {
		for reached := (protocol.Position{Count: after}); l.err == nil && reached.Count < last; {
			page, err := bridge.Await(l.ctx, func() ([]bridge.Run, error) { return reader.Read(l.ctx, bridge.TallyOf(tip), reached.Count, last) })
			if err == nil && reached.Count > after && page[0].Before.Position != reached {
				err = fmt.Errorf("%w, at entry %d of lane %d", bridge.ErrBadLogs, reached.Count, l.lane)
			}
			if !l.ok(side, err) {
				return
			}
			for _, run := range page {
				if reached = run.End; !yield(run) {
					return
				}
			}
		}
	}
}

const (
	// recentSeconds is how far back a LaneReader's own search takes only a few round trips.
	recentSeconds = 24 * 60 * 60
	// anchorRounds limits the search for an anchor, to about two million blocks.
	anchorRounds = 64
)

// anchorFor returns a run near an entry that is nearer to a past repair than to the present, or else nothing. A reader
// searches back from the present, so without it a repaired incident would cost more to check with every day that passed.
// The repair left the cursor on an entry that was queued before the lane's last delivery, and that time gives a block.
func (l *laneLogs) anchorFor(number uint64) bridge.Run {
	source, tip, repairs := l.direction.Source(), l.channel().Lanes[l.lane].Outbox, l.channel().Repairs
	nearest, distance := -1, tip.Count-min(number, tip.Count)
	for i, applied := range repairs {
		count := applied.Cursors[l.lane].Count
		if d := max(count, number) - min(count, number); 0 < count && count <= tip.Count && d < distance {
			nearest, distance = i, d
		}
	}
	head := l.snapshot.Ledgers[source].Head
	if _, searched := l.anchors[nearest]; searched || nearest < 0 {
		return l.anchors[nearest]
	}

	l.anchors[nearest] = bridge.Run{}
	applied, end := repairs[nearest], l.snapshot.contracts[source]
	inbox := l.snapshot.lanes[source.Other()][l.lane] // for the times of that ledger
	if inbox.Stamp(applied.Block)+recentSeconds > head.Time {
		return bridge.Run{}
	}
	block, err := blockSoonAfter(l.ctx, end, head, inbox.Stamp(applied.Previous[l.lane].BlockNumber))
	then, reader := bridge.TallyOf(tip), end.OutboxLane(l.lane)
	then.Block = min(then.Block, block)
	for round := 0; l.ok(source, err) && round < anchorRounds; round++ {
		runs, missed := reader.Find(l.ctx, then, applied.Cursors[l.lane].Count)
		if missed == nil {
			l.anchors[nearest] = runs[0]
		}
		if !errors.Is(missed, bridge.ErrSearching) {
			break // An anchor only saves time, so the lookup goes on without one.
		}
	}
	return l.anchors[nearest]
}

// blockSoonAfter returns a block made a few minutes after a time. It interpolates, which is nearly exact on a ledger with
// a steady block time, and halves the range on every other try in case it is not.
func blockSoonAfter(ctx context.Context, end bridge.Bridge, head ethrpc.Header, moment uint64) (uint64, error) {
	const earliest, aim, latest = 60, 300, 600 // seconds, allowing for the two ledgers' clocks
	low, err := end.RPC.HeaderByNumber(ctx, end.DeployedAt)
	high := head
	for try := 0; err == nil && high.Number-low.Number > 1 && high.Time > moment+latest; try++ {
		step := (high.Number - low.Number) / 2
		if try%2 == 0 && low.Time < moment+aim {
			step = uint64(float64(high.Number-low.Number) * float64(moment+aim-low.Time) / float64(high.Time-low.Time))
		}
		var probe ethrpc.Header
		if probe, err = end.RPC.HeaderByNumber(ctx, low.Number+max(step, 1)); probe.Time < moment+earliest {
			low = probe
		} else {
			high = probe
		}
	}
	return high.Number, err
}

// creditorsAtOnce limits the calls that are in flight together.
const creditorsAtOnce = 64

// creditors reads the Escrow's records of some accounts at a block.
func (l *lookups) creditors(vault bridge.Bridge, at common.Hash, addresses []common.Address) (records []bridge.Creditor) {
	for batch := range slices.Chunk(addresses, creditorsAtOnce) {
		read, err := ethrpc.Each(l.ctx, vault.RPC, len(batch), func(ctx context.Context, i int) (bridge.Creditor, error) {
			return vault.Creditor(ctx, at, batch[i])
		})
		if !l.ok(protocol.Ashgrove, err) {
			return nil
		}
		records = append(records, read...)
	}
	return records
}
