package client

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
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// snapshot is the state of one direction at one block of each ledger. It caches what it reads, because the transfers
// of a batch mostly need the same answers.
type snapshot struct {
	deployment          protocol.Deployment
	route               protocol.Leg
	signers             []string
	feeds               feed.Reader
	source, destination *view

	outbox, inbox    bridge.Status          // of the source and of the destination
	sourceRule, rule protocol.Confirmations // what is final on each, after readFinality
	books            bridge.Books           // the destination's
	mintStop         bridge.MintStop        // Brindle's
	// through is the last entry of each lane that the request is about, so that one read can fetch many.
	through [protocol.Lanes]uint64

	outboxLogs      [protocol.Lanes]*laneLog
	inboxLogs       map[laneEpoch]*laneLog
	queued          [protocol.Lanes]queuedChunks    // the last that were read from a known block
	listed          [protocol.Lanes][]bridge.Queued // the entries of the last run, each of which costs a hash
	delivered       [protocol.Lanes]bridge.Run      // of the transaction that the request names
	signatureCounts [protocol.Lanes]signatureCount
	sentAtCursor    [protocol.Lanes]*protocol.Position // the outbox at the count that the inbox has consumed, or at its end
	tokenFlags      []bool
	payments        map[common.Address]*debtPayments
	corrections     memo[common.Address, []loggedDebt]
	lossesShared    memo[uint64, []types.Log]
	repairs         []repair // newest first
	marks           map[voidWord]*big.Int
	voids           [protocol.Lanes]map[uint64]protocol.Amount
	rewinds         map[voidWord][]rewound
}

type laneEpoch struct {
	lane  int
	epoch uint64
}

func (c *Client) takeSnapshot(ctx context.Context, direction protocol.Direction, both views) (*snapshot, error) {
	s := &snapshot{
		deployment: c.deployment, route: c.deployment.Leg(direction), signers: c.config.Signers, feeds: c.feeds,
		source: both[direction.Source()], destination: both[direction.Destination()],
		inboxLogs: map[laneEpoch]*laneLog{}, payments: map[common.Address]*debtPayments{}, marks: map[voidWord]*big.Int{}, rewinds: map[voidWord][]rewound{},
	}
	var source, destination ledgerState
	if err := both.together(ctx,
		func(ctx context.Context) (err error) { destination, err = s.destination.state(ctx); return err },
		func(ctx context.Context) (err error) { source, err = s.source.state(ctx); return err },
	); err != nil {
		return nil, err
	}
	s.outbox, s.inbox, s.books = source.Status, destination.Status, destination.books
	s.mintStop = cmp.Or(source.mintStop, destination.mintStop)
	for lane, tip := range s.outbox.Outbox {
		s.outboxLogs[lane] = &laneLog{contract: s.source.Bridge, lane: lane, event: bridge.QueuedTopic, tip: bridge.TallyOf(tip)}
	}
	return s, nil
}

// readFinality is a step of its own because a payment needs none of it, and a finality tag makes it cost requests.
func (s *snapshot) readFinality(ctx context.Context, both views) error {
	return both.together(ctx,
		func(ctx context.Context) (err error) { s.rule, err = s.destination.rule(ctx); return err },
		func(ctx context.Context) (err error) { s.sourceRule, err = s.source.rule(ctx); return err },
	)
}

func (s *snapshot) status() bridge.DirectionStatus {
	return bridge.DirectionStatus{Source: s.outbox, Destination: s.inbox}
}

// run returns the Queued event that holds an entry. A block other than zero is where the entry is known to be.
func (s *snapshot) run(ctx context.Context, lane int, number, block uint64) (bridge.Run, error) {
	if block == 0 {
		return s.outboxLogs[lane].find(ctx, number, s.through[lane])
	}
	cached, chunk := &s.queued[lane], protocol.ChunkOf(number)
	if cached.block != block || !slices.Contains(cached.chunks, chunk) {
		chunks := []uint64{chunk}
		for next := chunk + 1; len(chunks) < chunksAtOnce && next*protocol.ChunkSize < s.through[lane]; next++ {
			chunks = append(chunks, next)
		}
		logs, err := s.source.RPC.Logs(ctx, between(s.source.ChunkFilter([]common.Hash{bridge.QueuedTopic}, lane, chunks...), block, block))
		if err != nil {
			return bridge.Run{}, err
		}
		runs := make([]bridge.Run, len(logs))
		for i := range logs {
			if runs[i], err = s.source.ParseQueued(&logs[i]); err != nil {
				return bridge.Run{}, err
			}
		}
		*cached = queuedChunks{chunks, block, runs}
	}
	for _, run := range cached.runs {
		if run.Has(number) {
			return run, nil
		}
	}
	return bridge.Run{}, fmt.Errorf("entry %d of lane %d is in block %d: %w", number, lane, block, errNoLog)
}

// queuedChunks is what one block has of some chunks.
type queuedChunks struct {
	chunks []uint64
	block  uint64
	runs   []bridge.Run
}

// entry is run for a caller that wants only the one entry.
func (s *snapshot) entry(ctx context.Context, lane int, number, block uint64) (bridge.Queued, error) {
	run, err := s.run(ctx, lane, number, block)
	if err != nil {
		return bridge.Queued{}, err
	}
	if listed := s.listed[lane]; len(listed) != len(run.Entries) || listed[0].Number() != run.First() {
		s.listed[lane] = run.Queued()
	}
	return s.listed[lane][number-run.First()], nil
}

// facts gathers what transfer.Describe needs to know about an entry. If the entry was skipped, it also returns the
// number of the refund.
func (s *snapshot) facts(ctx context.Context, entry bridge.Queued) (f transfer.Facts, refund uint64, err error) {
	f = transfer.Facts{
		ID:    transfer.ID{Direction: s.route.Direction, Lane: entry.Lane, Number: entry.Number()},
		Entry: entry.Entry, Owner: entry.Owner, Ref: entry.Ref, Threshold: uint64(s.inbox.Threshold), Paused: s.inbox.Paused,
		WindingDown: s.inbox.WindingDown, Source: s.sourceTx(entry.Tx, entry.Block, entry.Lane),
	}
	if entry.Number() <= s.inbox.Cursors[entry.Lane].Count {
		refund, err = s.addDelivery(ctx, &f)
		return f, refund, err
	}
	if f.MarkedVoid, err = s.isVoid(ctx, f.ID); err != nil {
		return f, 0, err
	}
	if f.MarkedVoid && f.Confirmed() {
		return f, 0, s.addCopies(ctx, &f, s.destination.head.Number)
	}
	if f.Diverged, err = s.hasDiverged(ctx, entry); err != nil || f.Diverged || !f.Confirmed() {
		return f, 0, err
	}
	if f.Signatures = s.signatures(ctx, f.ID); f.Signed() {
		f.Obstacle, err = s.obstacle(ctx, entry)
	}
	return f, 0, err
}

// hasDiverged reports whether the inbox has consumed anything but a prefix of the outbox, in an entry's lane.
func (s *snapshot) hasDiverged(ctx context.Context, entry bridge.Queued) (bool, error) {
	lane := entry.Lane
	cursor, tip := s.inbox.Consumed()[lane], s.outbox.Sent()[lane]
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
func (s *snapshot) sentThrough(ctx context.Context, lane int, count uint64) (bridge.Tally, error) {
	return s.source.tallies.get(ctx, entryID{lane, count}, func() (bridge.Tally, error) {
		run, err := s.outboxLogs[lane].find(ctx, count+1, 0)
		if err != nil {
			return bridge.Tally{}, err
		}
		return run.At(count), nil
	})
}

func (s *snapshot) sourceTx(tx common.Hash, block uint64, lane int) transfer.Tx {
	return transfer.NewTx(tx, block, s.source.head.Number, s.sourceRule.Required(lane, block))
}

// obstacle returns what blocks the delivery of a signed entry, if anything does. It reads none of the entries ahead,
// because each Queued event has the lane's cumulative value.
func (s *snapshot) obstacle(ctx context.Context, entry bridge.Queued) (transfer.Reason, error) {
	lane, room := entry.Lane, s.inbox.Room(entry.Lane)
	if isStopped, err := s.isTokenStopped(ctx); isStopped || err != nil {
		return transfer.ForToken, err
	}
	if inFlight := s.status().InFlight(lane); inFlight <= room && s.shortage(bigOf(uint64(inFlight))) == "" {
		return "", nil
	}
	run, err := s.run(ctx, lane, entry.Number(), entry.Block)
	if err != nil {
		return "", err
	}
	// An expired deposit mints nothing, and spends only the burst cap. Deadlines are nearly in order, so the first and the last stand for all.
	hasExpired := false
	if entry.Kind == protocol.Deposit && entry.Detail < s.destination.head.Time {
		front, err := s.entry(ctx, lane, s.inbox.Cursors[lane].Count+1, 0)
		if err != nil {
			return "", err
		}
		if hasExpired = front.Detail < s.destination.head.Time; hasExpired {
			room = protocol.Amount(s.inbox.Allowance.BurstRoom[lane])
		}
	}
	// A repair counts every void entry into the cursor's value in advance, also those behind this one.
	voidBehind, err := s.voidValueAfter(ctx, entry.Lane, entry.Number())
	needed := new(big.Int).Sub(run.At(entry.Number()).Value, s.inbox.Cursors[lane].Value)
	if needed.Add(needed, bigOf(uint64(voidBehind))).Cmp(bigOf(uint64(room))) > 0 {
		return transfer.ForCap, err
	} else if hasExpired {
		return "", err
	}
	return s.shortage(needed), err
}

// shortage returns why the destination could not pay a value that the caps have room for, if it could not.
func (s *snapshot) shortage(value *big.Int) transfer.Reason {
	switch isMint := s.route.Direction == protocol.Deposits; {
	case isMint && !s.inbox.WindingDown && s.books.MintRoom.Cmp(value) < 0:
		return transfer.ForToken
	case !isMint && s.books.Held.Cmp(s.books.ShareOf(new(big.Int).Add(s.books.Owed, value))) < 0:
		return transfer.ForBacking
	}
	return ""
}

// isTokenStopped reports whether the dollar's issuer has paused it, or blocked the Escrow.
func (s *snapshot) isTokenStopped(ctx context.Context) (bool, error) {
	if s.route.Direction != protocol.Payouts {
		return false, nil
	}
	if s.tokenFlags == nil {
		v := s.destination
		questions := [][]byte{token.PackPaused(), token.PackIsBlacklisted(v.Custodian)}
		flags, err := ethrpc.Each(ctx, v.RPC, len(questions), func(ctx context.Context, i int) (bool, error) {
			return v.TokenFlag(ctx, v.head.Hash, questions[i])
		})
		if err != nil {
			return false, err
		}
		s.tokenFlags = flags
	}
	return slices.Contains(s.tokenFlags, true), nil
}
