package reading

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// CatchUpFor is how long a read waits for a block that it must include, or for a reorg to pass.
const CatchUpFor = 5 * time.Second

// Await waits up to five seconds for the nodes to have some blocks, and otherwise returns ErrCannotTell. Once it has
// returned nil, no answer of this client is as of earlier ones. Use it to see a payment that another client has sent,
// by passing that payment's MinBlock. A client sees its own payments without it.
func (c *Reader) Await(ctx context.Context, least transfer.MinBlock) error {
	_, err := readFrom(ctx, c, least, func(Views) (bool, error) { return true, nil })
	if err == nil {
		c.Saw(least)
	}
	return err
}

// Saw has every later answer include some blocks.
func (c *Reader) Saw(blocks transfer.MinBlock) {
	c.seeing.Lock()
	defer c.seeing.Unlock()
	c.seen = c.seen.Max(blocks)
}

// MinBlock returns the blocks that every answer must include.
func (c *Reader) MinBlock() transfer.MinBlock {
	c.seeing.Lock()
	defer c.seeing.Unlock()
	return c.seen
}

// Look returns both ledgers as of their newest blocks, which include this client's payments.
func (c *Reader) Look(ctx context.Context) (Views, error) { return c.lookFrom(ctx, c.MinBlock()) }

func (c *Reader) lookFrom(ctx context.Context, least transfer.MinBlock) (Views, error) {
	found, err := ethrpc.Each(ctx, c.Ledgers[protocol.Ashgrove].Nodes, len(protocol.Sides), func(ctx context.Context, side int) (*View, error) {
		l := c.Ledgers[protocol.Side(side)]
		v, err := l.LookAnyway(ctx)
		if err != nil || v.Head.Number >= least[side] {
			return v, err
		}
		ctx, cancel := context.WithTimeout(ctx, CatchUpFor)
		defer cancel()
		head, err := l.Nodes.WaitFor(ctx, least[side])
		return l.At(head), l.Named(err)
	})
	return Views(found), err
}

// Read calls do with a look at both ledgers, and again while a reorg disturbs it.
func Read[T any](ctx context.Context, c *Reader, do func(Views) (T, error)) (T, error) {
	return readFrom(ctx, c, c.MinBlock(), do)
}

func readFrom[T any](ctx context.Context, c *Reader, least transfer.MinBlock, do func(Views) (T, error)) (none T, _ error) {
	var receipts [len(protocol.Sides)]sync.Map
	for deadline := time.Now().Add(CatchUpFor); ; {
		var answer T
		both, err := c.lookFrom(ctx, least)
		if err == nil {
			err = both.Hearsay()
		}
		if err == nil {
			for side, v := range both {
				v.Receipts = &receipts[side]
			}
			answer, err = do(both)
		}
		isPassing := HasReason(err, ethrpc.Moved) || HasReason(err, ethrpc.Split)
		switch {
		case err == nil:
			return answer, nil
		case ctx.Err() != nil && !errors.Is(err, ErrUnknown) && !errors.Is(err, ErrCannotTell):
			return none, fmt.Errorf("%w in the time allowed: %w", ErrCannotTell, err)
		case !isPassing || time.Now().After(deadline) || !service.Sleep(ctx, PollEvery/4):
			return none, err
		}
	}
}

// CatchUp waits for the nodes to show what has happened until now, which takes a block of each ledger and whatever they lag.
// No later answer of this client is as of earlier blocks. A ledger that makes no block for 40 s, and is not too old for that, counts as idle.
func (c *Reader) CatchUp(ctx context.Context) error {
	now := time.Now()
	for _, side := range protocol.Sides {
		var newest uint64
		for movedAt := now; ; {
			v, err := c.Ledgers[side].LookAnyway(ctx)
			if err != nil {
				return err
			} else if v.Behind != nil {
				return v.Behind
			}
			if v.Head.Number > newest {
				newest, movedAt = v.Head.Number, time.Now()
			}
			if int64(v.Head.Time) >= now.Unix() || time.Since(movedAt) > DefaultMaxHeadAge {
				c.Saw(transfer.MinBlockOn(side, v.Head.Number))
				break
			}
			if !service.Sleep(ctx, PollEvery) {
				return ctx.Err()
			}
		}
	}
	return nil
}
