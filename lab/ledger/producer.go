package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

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

// idleInterval is how often a validator with no block to make looks again.
const idleInterval = 200 * time.Millisecond

// errNotAgreed marks the failures that come of losing the lead, which the next leader makes good.
var errNotAgreed = errors.New("the validators did not confirm the entry, though they may yet commit it")

// producer makes every entry of the log, one at a time, while this validator leads.
type producer struct {
	cfg       *Config
	log       *slog.Logger
	replica   *replica.Replica
	validator *consensus.Validator
	lag       *atomic.Int64
	commands  chan command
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
		if p.lag.Load() > 0 {
			p.validator.Resign()
		} else if p.leads() && !p.replica.Cursor().Halted {
			wait = time.Until(p.nextSlot())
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
			if err := p.useSlot(); errors.Is(err, errNotAgreed) {
				p.log.Warn("lost the lead while making a block", "error", err)
			} else if err != nil {
				return err
			}
		}
	}
}

// leads is false on a lagging validator, which still votes but does not know the latest block.
func (p *producer) leads() bool { return p.lag.Load() == 0 && p.validator.Lead() }

func (p *producer) nextSlot() time.Time {
	return time.Unix(int64(p.replica.Head().Time), 0).Add(p.cfg.Chain.BlockTime.Duration)
}

func (p *producer) useSlot() error {
	if !p.leads() {
		return nil
	}
	// The number is read before the head. If another leader moves the head after that, the number is
	// taken, and every node ignores this entry.
	cursor := p.replica.Cursor()
	start := time.Now()
	if cursor.Halted || start.Before(p.nextSlot()) {
		return nil
	}
	// The timestamp is the clock's, not the parent's plus a block time: missed slots are not made up for.
	draft, err := p.replica.Draft(p.replica.Head(), uint64(start.Unix()), cursor.Seq+1)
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
	if err := p.propose(&entry.Entry{Seq: cursor.Seq + 1, Blocks: []*types.Block{block}}, draft); err != nil {
		return err
	}
	if depth := p.cfg.Reorgs.draw(block.NumberU64(), p.cfg.Chain.BlockTime.Duration); depth > 0 {
		_, err = p.reorg(control.Reorg{Depth: depth, DropShare: p.cfg.Reorgs.DropShare})
	}
	return err
}

func (p *producer) halt(halted bool) error {
	return p.propose(&entry.Entry{Seq: p.replica.Applied() + 1, Halted: halted}, nil)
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
