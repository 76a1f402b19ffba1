package following

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Snapshot is the state of one direction at one block of each ledger. It caches what it reads, because the transfers
// of a batch mostly need the same answers.
type Snapshot struct {
	Deployment          protocol.Deployment
	Route               protocol.Leg
	signers             []string
	feeds               feed.Reader
	Source, Destination *reading.View
	lost                *reading.Memo[lostKey, Lost] // It outlives the snapshot.

	Outbox, Inbox    bridge.Status          // of the source and of the destination
	sourceRule, rule protocol.Confirmations // what is final on each, after readFinality
	Books            bridge.Books           // the destination's
	MintStop         bridge.MintStop        // Brindle's
	// through is the last entry of each lane that the request is about, so that one read can fetch many.
	through [protocol.Lanes]uint64

	// windows has the logs that need no request, and decoded the events that were last taken from them.
	windows [boxes]window
	decoded [boxes][protocol.Lanes][]bridge.Run

	outboxLogs      [protocol.Lanes]*reading.LaneLog
	inboxLogs       map[laneEpoch]*reading.LaneLog
	queued          [protocol.Lanes]queuedChunks    // the last that were read from a known block
	listed          [protocol.Lanes][]bridge.Queued // the entries of the last run, each of which costs a hash
	delivered       [protocol.Lanes]bridge.Run      // of the transaction that the request names
	signatureCounts [protocol.Lanes]signatureCount
	sentAtCursor    [protocol.Lanes]*protocol.Position // the outbox at the count that the inbox has consumed, or at its end
	tokenFlags      []bool
	payments        map[common.Address]*debtPayments
	corrections     reading.Memo[common.Address, []loggedDebt]
	lossesShared    reading.Memo[uint64, []types.Log]
	repairs         []repair // newest first
	marks           map[voidWord]*big.Int
	voids           [protocol.Lanes]map[uint64]protocol.Amount
	rewinds         map[voidWord][]rewound
	way             gather.Way
	fees            reading.Memo[uint64, orderFees] // by block
	ownFees         map[common.Hash]orderFees       // of the transaction that the request names
	fills           map[common.Hash]*lotFills
	strayFills      [protocol.Lanes]map[lotPlace]bool
	parcels         map[common.Hash]*parcelFate
}

type laneEpoch struct {
	lane  int
	epoch uint64
}

func (c *Follower) TakeSnapshot(ctx context.Context, direction protocol.Direction, both reading.Views) (*Snapshot, error) {
	s := &Snapshot{
		Deployment: c.Deployment, Route: c.Deployment.Leg(direction), signers: c.Signers(), feeds: c.Feeds, lost: &c.lost[direction.Destination()],
		Source: both[direction.Source()], Destination: both[direction.Destination()],
		inboxLogs: map[laneEpoch]*reading.LaneLog{}, payments: map[common.Address]*debtPayments{}, marks: map[voidWord]*big.Int{}, rewinds: map[voidWord][]rewound{},
		fills: map[common.Hash]*lotFills{}, parcels: map[common.Hash]*parcelFate{},
	}
	var source, destination reading.LedgerState
	if err := both.Together(ctx,
		func(ctx context.Context) (err error) { destination, err = s.Destination.State(ctx); return err },
		func(ctx context.Context) (err error) { source, err = s.Source.State(ctx); return err },
	); err != nil {
		return nil, err
	}
	s.Outbox, s.Inbox, s.Books = source.Status, destination.Status, destination.Books
	s.MintStop = cmp.Or(source.MintStop, destination.MintStop)
	s.way = gather.Way{DirectionStatus: s.Status(), Direction: direction, Time: s.Destination.Head.Time, Route: c.Route, Network: c.Network}
	for lane, tip := range s.Outbox.Outbox {
		s.outboxLogs[lane] = &reading.LaneLog{Contract: s.Source.Bridge, Lane: lane, Event: bridge.QueuedTopic, Tip: bridge.TallyOf(tip)}
	}
	return s, nil
}

// readFinality is a step of its own because a payment needs none of it, and a finality tag makes it cost requests.
func (s *Snapshot) readFinality(ctx context.Context, both reading.Views) error {
	return both.Together(ctx,
		func(ctx context.Context) (err error) { s.rule, err = s.Destination.Rule(ctx); return err },
		func(ctx context.Context) (err error) { s.sourceRule, err = s.Source.Rule(ctx); return err },
	)
}

func (s *Snapshot) Status() bridge.DirectionStatus {
	return bridge.DirectionStatus{Source: s.Outbox, Destination: s.Inbox}
}

// recent returns the event that holds an entry, if its window has it.
func (s *Snapshot) recent(in box, lane int, number uint64) (_ bridge.Run, isThere bool) {
	runs, has := &s.decoded[in][lane], func(run bridge.Run) bool { return run.Has(number) }
	if !slices.ContainsFunc(*runs, has) {
		*runs = s.windows[in].runs(in, lane, number)
	}
	if i := slices.IndexFunc(*runs, has); i >= 0 {
		return (*runs)[i], true
	}
	return bridge.Run{}, false
}

// run returns the Queued event that holds an entry. A block other than zero is where the entry is known to be.
func (s *Snapshot) run(ctx context.Context, lane int, number, block uint64) (bridge.Run, error) {
	if run, isThere := s.recent(outbox, lane, number); isThere {
		return run, nil
	} else if block == 0 {
		return s.outboxLogs[lane].Find(ctx, number, s.through[lane])
	}
	cached, chunk := &s.queued[lane], protocol.ChunkOf(number)
	if cached.block != block || !slices.Contains(cached.chunks, chunk) {
		chunks := []uint64{chunk}
		for next := chunk + 1; len(chunks) < chunksAtOnce && next*protocol.ChunkSize < s.through[lane]; next++ {
			chunks = append(chunks, next)
		}
		logs, err := s.Source.RPC.Logs(ctx, reading.Between(s.Source.ChunkFilter(bridge.QueueTopics, lane, chunks...), block, block))
		if err != nil {
			return bridge.Run{}, err
		}
		runs, err := s.Source.ParseRuns(logs)
		if err != nil {
			return bridge.Run{}, err
		}
		*cached = queuedChunks{chunks, block, runs}
	}
	for _, run := range cached.runs {
		if run.Has(number) {
			return run, nil
		}
	}
	return bridge.Run{}, fmt.Errorf("entry %d of lane %d is in block %d: %w", number, lane, block, reading.ErrNoLog)
}

// queuedChunks is what one block has of some chunks.
type queuedChunks struct {
	chunks []uint64
	block  uint64
	runs   []bridge.Run
}

// Entry is run for a caller that wants only the one entry.
func (s *Snapshot) Entry(ctx context.Context, lane int, number, block uint64) (bridge.Queued, error) {
	run, err := s.run(ctx, lane, number, block)
	if err != nil {
		return bridge.Queued{}, err
	}
	if listed := s.listed[lane]; len(listed) != len(run.Entries) || listed[0].Number() != run.First() {
		s.listed[lane] = run.Queued()
	}
	return s.listed[lane][number-run.First()], nil
}

// hasDiverged reports whether the inbox has consumed anything but a prefix of the outbox, in an entry's lane.
func (s *Snapshot) hasDiverged(ctx context.Context, entry bridge.Queued) (bool, error) {
	lane := entry.Lane
	cursor, tip := s.Inbox.Consumed()[lane], s.Outbox.Sent()[lane]
	switch {
	case s.sentAtCursor[lane] != nil:
	case cursor.Count >= tip.Count:
		s.sentAtCursor[lane] = &tip
	case cursor.Count == entry.Before.Count:
		s.sentAtCursor[lane] = &entry.Before
	default:
		sent, err := s.sentThrough(ctx, lane, cursor.Count)
		if err != nil {
			return false, fmt.Errorf("look at the front of the lane: %w", err)
		}
		s.sentAtCursor[lane] = &sent.Position
	}
	return *s.sentAtCursor[lane] != cursor, nil
}

// sentThrough returns a lane of the outbox as it was after so many entries. The lane must have more.
func (s *Snapshot) sentThrough(ctx context.Context, lane int, count uint64) (bridge.Tally, error) {
	return s.Source.Tallies.Get(ctx, reading.EntryID{Lane: lane, Number: count}, func() (bridge.Tally, error) {
		if run, isThere := s.recent(outbox, lane, count+1); isThere {
			return run.At(count), nil
		}
		run, err := s.outboxLogs[lane].Find(ctx, count+1, 0)
		if err != nil {
			return bridge.Tally{}, err
		}
		return run.At(count), nil
	})
}

func (s *Snapshot) sourceTx(tx common.Hash, block uint64, lane int) transfer.Tx {
	return transfer.NewTx(tx, block, s.Source.Head.Number, s.sourceRule.Required(lane, block))
}

// isTokenStopped reports whether the dollar's issuer has paused it, or blocked the Escrow.
func (s *Snapshot) isTokenStopped(ctx context.Context) (bool, error) {
	if s.Route.Direction != protocol.Payouts {
		return false, nil
	}
	if s.tokenFlags == nil {
		v := s.Destination
		questions := [][]byte{reading.Token.PackPaused(), reading.Token.PackIsBlacklisted(v.Custodian)}
		flags, err := ethrpc.Each(ctx, v.RPC, len(questions), func(ctx context.Context, i int) (bool, error) {
			return v.TokenFlag(ctx, v.Head.Hash, questions[i])
		})
		if err != nil {
			return false, err
		}
		s.tokenFlags = flags
	}
	return slices.Contains(s.tokenFlags, true), nil
}

func (s *Snapshot) IsWindingDown() bool { return s.Outbox.WindingDown || s.Inbox.WindingDown }
