package client

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// snapshot is the state of one direction at one block of each ledger. It caches what it reads, because the transfers
// of a batch mostly need the same answers.
type snapshot struct {
	route               protocol.Route
	signers             []string
	feeds               feed.Reader
	source, destination *endpoint

	sourceHead, head ethrpc.Header
	outbox, inbox    bridge.Status          // of the source and of the destination
	sourceRule, rule protocol.Confirmations // what is final at sourceHead and at head
	// through is the last entry of each lane that the request is about, so that one read can fetch many.
	through [protocol.Lanes]uint64

	outboxLogs      [protocol.Lanes]*laneLog
	inboxLogs       map[laneEpoch]*laneLog
	queued          [protocol.Lanes][]bridge.Run // of the chunk that was last read from a known block
	delivered       [protocol.Lanes]bridge.Run   // of the transaction that the request names
	signatureCounts [protocol.Lanes]signatureCount
	laneObstacles   [protocol.Lanes]*transfer.Reason
	debts           map[debtKey]debtHistory
	debtSteps       map[debtSpan][]*debtStep
	repairs         []repair // newest first
	marks           map[voidWord]*big.Int
	voids           [protocol.Lanes]map[uint64]protocol.Amount
	rewinds         map[voidWord][]rewound
	// unlinked has the destination's blocks that addDelivery has relied on, until facts links them.
	unlinked []namedBlock
}

type namedBlock struct {
	number uint64
	hash   common.Hash
}

type laneEpoch struct {
	lane  int
	epoch uint64
}

type debtHistory struct {
	owed     protocol.Amount
	payments []types.Log // newest first
}

type debtKey struct {
	creditor common.Address
	block    uint64
}

func (c *Client) takeSnapshot(ctx context.Context, direction protocol.Direction, both views) (*snapshot, error) {
	source, destination := both[direction.Source()], both[direction.Destination()]
	s := &snapshot{
		route: c.deployment.Route(direction), signers: c.config.Signers, feeds: c.feeds,
		source: source, destination: destination, sourceHead: source.view.Block, head: destination.view.Block,
		inboxLogs: map[laneEpoch]*laneLog{}, debts: map[debtKey]debtHistory{}, marks: map[voidWord]*big.Int{}, rewinds: map[voidWord][]rewound{},
		debtSteps: map[debtSpan][]*debtStep{},
	}
	read := func(l *endpoint, at ethrpc.Header, status *bridge.Status, rule *protocol.Confirmations) ethrpc.Task {
		return func(ctx context.Context) (err error) {
			if *status, err = l.Status(ctx, at.Hash); err == nil {
				*rule, err = l.Finality(ctx, *status, at.Number)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", l.name, err)
			}
			return nil
		}
	}
	if err := s.source.RPC.Parallel(ctx, read(s.destination, s.head, &s.inbox, &s.rule), read(s.source, s.sourceHead, &s.outbox, &s.sourceRule)); err != nil {
		return nil, err
	}
	for lane, tip := range s.outbox.Outbox {
		s.outboxLogs[lane] = &laneLog{contract: s.source.Bridge, lane: lane, event: bridge.QueuedTopic, tip: bridge.TallyOf(tip)}
	}
	return s, nil
}

func (s *snapshot) status() bridge.DirectionStatus {
	return bridge.DirectionStatus{Source: s.outbox, Destination: s.inbox}
}

// run returns the Queued event that holds an entry. A block other than zero is where the entry is known to be.
func (s *snapshot) run(ctx context.Context, lane int, number, block uint64) (bridge.Run, error) {
	if block == 0 {
		return s.outboxLogs[lane].find(ctx, number, s.through[lane])
	}
	for isFresh := false; ; isFresh = true {
		for _, run := range s.queued[lane] {
			if run.Has(number) {
				return run, nil
			}
		}
		if isFresh {
			return bridge.Run{}, fmt.Errorf("entry %d of lane %d is in block %d: %w", number, lane, block, errNoLog)
		}
		query := s.source.ChunkFilter([]common.Hash{bridge.QueuedTopic}, lane, protocol.ChunkOf(number))
		logs, err := s.source.RPC.Logs(ctx, between(query, block, block))
		if err != nil {
			return bridge.Run{}, err
		}
		s.queued[lane] = make([]bridge.Run, len(logs))
		for i := range logs {
			if s.queued[lane][i], err = s.source.ParseRun(&logs[i]); err != nil {
				return bridge.Run{}, err
			}
		}
	}
}

// entry is run for a caller that wants only the one entry.
func (s *snapshot) entry(ctx context.Context, lane int, number, block uint64) (bridge.Queued, error) {
	run, err := s.run(ctx, lane, number, block)
	if err != nil {
		return bridge.Queued{}, err
	}
	return run.Queued()[number-run.First()], nil
}

// facts gathers what transfer.Describe needs to know about an entry. If the entry was skipped, it also returns the
// number of the refund.
func (s *snapshot) facts(ctx context.Context, entry bridge.Queued) (f transfer.Facts, refund uint64, err error) {
	f = transfer.Facts{
		ID:    transfer.ID{Direction: s.route.Direction, Lane: entry.Lane, Number: entry.Number()},
		Entry: entry.Entry, Ref: entry.Ref, Threshold: uint64(s.inbox.Threshold), Paused: s.inbox.Paused,
		Source: s.sourceTx(entry.Tx, entry.Block, entry.Lane),
	}
	if err = s.source.link(ctx, entry.Block, entry.BlockHash, s.sourceRule); err != nil {
		return f, 0, err
	}
	if entry.Number() <= s.inbox.Cursors[entry.Lane].Count {
		refund, err = s.addDelivery(ctx, &f)
		for ; err == nil && len(s.unlinked) > 0; s.unlinked = s.unlinked[1:] {
			err = s.destination.link(ctx, s.unlinked[0].number, s.unlinked[0].hash, s.rule)
		}
		return f, refund, err
	}
	f.MarkedVoid, err = s.isVoid(ctx, f.ID)
	switch {
	case err != nil:
	case f.MarkedVoid:
		err = s.addCopies(ctx, &f, s.head.Number)
	case f.Confirmed():
		f.Signatures = s.signatures(ctx, f.ID)
		if f.Signed() {
			f.Obstacle, err = s.obstacle(ctx, entry)
		}
	}
	return f, 0, err
}

func (s *snapshot) sourceTx(tx common.Hash, block uint64, lane int) transfer.Tx {
	return transfer.NewTx(tx, block, s.sourceHead.Number, s.sourceRule.Required(lane, block))
}

// obstacle returns what blocks the delivery of a signed entry, if anything does. It reads none of the entries ahead,
// because each Queued event has the lane's cumulative value.
func (s *snapshot) obstacle(ctx context.Context, entry bridge.Queued) (transfer.Reason, error) {
	lane, room := entry.Lane, s.inbox.Room(entry.Lane)
	if s.laneObstacles[lane] == nil {
		reason, err := s.laneObstacle(ctx, entry)
		if err != nil {
			return "", err
		}
		s.laneObstacles[lane] = &reason
	}
	if reason := *s.laneObstacles[lane]; reason != "" || s.status().InFlight(lane) <= room {
		return reason, nil
	}
	run, err := s.run(ctx, lane, entry.Number(), entry.Block)
	if err != nil {
		return "", err
	}
	// An expired deposit spends only the burst cap. Deadlines are nearly in order, so the first and the last stand for all.
	if entry.Kind == protocol.Deposit && entry.Detail < s.head.Time {
		front, err := s.entry(ctx, lane, s.inbox.Cursors[lane].Count+1, 0)
		if err != nil {
			return "", err
		}
		if front.Detail < s.head.Time {
			room = protocol.Amount(s.inbox.Allowance.BurstRoom[lane])
		}
	}
	// A repair counts every void entry into the cursor's value in advance, also those behind this one.
	voidBehind, err := s.voidValueAfter(ctx, entry)
	needed := new(big.Int).Sub(run.At(entry.Number()).Value, s.inbox.Cursors[lane].Value)
	if needed.Add(needed, bigOf(uint64(voidBehind))).Cmp(bigOf(uint64(room))) > 0 {
		return transfer.ForCap, err
	}
	return "", err
}

// laneObstacle returns what blocks every entry that waits in an entry's lane, if anything does.
func (s *snapshot) laneObstacle(ctx context.Context, entry bridge.Queued) (transfer.Reason, error) {
	cursor, front := s.inbox.Consumed()[entry.Lane], entry.Before
	if front.Count != cursor.Count {
		run, err := s.outboxLogs[entry.Lane].find(ctx, cursor.Count+1, 0)
		if err != nil {
			return "", fmt.Errorf("look at the front of the lane: %w", err)
		}
		front = run.At(cursor.Count).Position
	}
	if front != cursor {
		return transfer.ForRepair, nil
	}
	if s.route.Direction == protocol.Payouts {
		questions := [][]byte{token.PackPaused(), token.PackIsBlacklisted(s.destination.contract)}
		stopped, err := ethrpc.Each(ctx, s.destination.RPC, len(questions), func(ctx context.Context, i int) (bool, error) {
			return s.destination.TokenFlag(ctx, s.head.Hash, questions[i])
		})
		if stopped[0] || stopped[1] || err != nil {
			return transfer.ForToken, err
		}
	}
	return "", nil
}
