package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/consensus"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/replica"
)

// fillShare is the part of the block time spent executing transactions, at most. Under too much load
// transactions wait, and the block time holds.
const fillShare = 0.5

// overdueShare is the longest wait for a slot, in block times. It is above 1 so that the clock gains on
// timestamps that are ahead of it.
const overdueShare = 1.5

// idleInterval is how often a validator with no block to make looks again.
const idleInterval = 200 * time.Millisecond

// errNotAgreed marks the failures that come of losing the lead, which the next leader makes good.
var errNotAgreed = errors.New("the validators did not confirm the entry, though they may yet commit it")

// producer makes every entry of the log, one at a time, while this validator leads.
type producer struct {
	cfg       *Config
	log       *slog.Logger
	clock     *clock
	replica   *replica.Replica
	validator *consensus.Validator
	lags      func() bool
	commands  chan command
	// head is the latest block that this producer has seen, and headSeen is when it first did, as a monotonic time.
	head     common.Hash
	headSeen time.Time
}

type command struct {
	run  func() error
	done chan error
}

// do runs a command between two blocks.
func (p *producer) do(ctx context.Context, run func() error) error {
	c := command{run, make(chan error, 1)}
	select {
	case p.commands <- c:
		return <-c.done
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *producer) run(ctx context.Context) error {
	for {
		wait := idleInterval
		if p.leads() && !p.replica.Cursor().Halted {
			wait = p.untilNextBlock()
		}
		select {
		case <-ctx.Done():
			return nil
		case <-p.validator.Changed():
		case c := <-p.commands:
			if p.leads() {
				c.done <- c.run()
			} else {
				c.done <- consensus.ErrNotLeader
			}
		case <-time.After(wait):
			if err := p.useSlot(ctx); errors.Is(err, errNotAgreed) {
				p.log.Warn("lost the lead while making a block", "error", err)
			} else if err != nil {
				return err
			}
		}
	}
}

// leads is false on a lagging validator, which still votes but does not know the latest block. It looks
// twice, because Lead hands the node every earlier entry.
func (p *producer) leads() bool { return !p.lags() && p.validator.Lead() && !p.lags() }

func (p *producer) nextSlot() time.Time { return p.slotAfter(p.replica.Head()) }

// untilNextBlock is the wait for the next slot, but ends overdueShare block times after the last block at the
// latest. That keeps the ledger going when the head's timestamp is ahead of every clock that the leader can read.
func (p *producer) untilNextBlock() time.Duration {
	if head := p.replica.Head().Hash(); head != p.head {
		p.head, p.headSeen = head, time.Now()
	}
	longest := time.Duration(overdueShare * float64(p.cfg.Chain.BlockTime.Duration))
	return min(p.nextSlot().Sub(p.clock.now()), longest-time.Since(p.headSeen))
}

func (p *producer) slotAfter(block *types.Header) time.Time {
	return time.Unix(int64(block.Time), 0).Add(p.cfg.Chain.BlockTime.Duration)
}

func (p *producer) useSlot(ctx context.Context) error {
	if !p.leads() {
		return nil
	}
	// The number is read before the head. If another leader moves the head after that, the number is
	// taken, and every node ignores this entry.
	cursor := p.replica.Cursor()
	start := time.Now()
	if cursor.Halted || p.untilNextBlock() > 0 {
		return nil
	}
	// The timestamp is the clock's, so missed slots stay empty unless the ledger was told to catch up.
	stamp := p.clock.now()
	if cursor.CatchUp || stamp.Before(p.nextSlot()) {
		stamp = p.nextSlot()
	}
	draft, err := p.replica.Draft(p.replica.Head(), uint64(stamp.Unix()), cursor.Seq+1)
	if err != nil {
		return err
	}
	waiting := draft.ByTip(p.replica.Pool.BySender()) // not on the clock, or a huge pool could starve itself
	draft.Fill(waiting, time.Now().Add(time.Duration(fillShare*float64(p.cfg.Chain.BlockTime.Duration))))
	block, err := draft.Seal()
	if err != nil {
		return err
	}
	p.log.Info("built", "number", block.Number(), "txs", len(block.Transactions()), "took", time.Since(start).Round(time.Millisecond))
	e := &entry.Entry{Seq: cursor.Seq + 1, Blocks: []*types.Block{block}, Gas: []entry.Gas{draft.Gas()}}
	e.CatchUp = cursor.CatchUp && p.missedSlotAfter(block.Header())
	if err := p.propose(e, draft); err != nil {
		return err
	}
	if depth := p.cfg.Reorgs.draw(block.NumberU64(), cursor.Highest, p.cfg.Chain.BlockTime.Duration); depth > 0 {
		_, err = p.reorg(ctx, control.Reorg{Depth: depth, DropShare: p.cfg.Reorgs.DropShare})
	}
	return err
}

func (p *producer) halt(halted bool) error {
	return p.propose(&entry.Entry{Seq: p.replica.Applied() + 1, Halted: halted}, nil)
}

// catchUp puts the order in the log, so that a new leader carries on with it.
func (p *producer) catchUp() error {
	return p.propose(&entry.Entry{Seq: p.replica.Applied() + 1, CatchUp: p.missedSlotAfter(p.replica.Head())}, nil)
}

// missedSlotAfter reports whether the slot after a block has passed. Block 0 has no time to count slots from.
func (p *producer) missedSlotAfter(block *types.Header) bool {
	return block.Number.Sign() > 0 && !p.clock.now().Before(p.slotAfter(block))
}

func (p *producer) propose(e *entry.Entry, last *chain.Draft) error {
	data, err := p.replica.Prepare(e, last)
	if err != nil {
		return err
	}
	if err := p.validator.Propose(data); err != nil {
		return fmt.Errorf("%w: %w", errNotAgreed, err)
	}
	return nil
}
