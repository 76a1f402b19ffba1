package client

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

// catchUpFor is how long a read waits for a block that it must include, or for a reorg to pass.
const catchUpFor = 5 * time.Second

// Await waits up to five seconds for the nodes to have some blocks, and otherwise returns ErrCannotTell. Once it has
// returned nil, no answer of this client is as of earlier ones. Use it to see a payment that another client has sent,
// by passing that payment's MinBlock. A client sees its own payments without it.
func (c *Client) Await(ctx context.Context, least transfer.MinBlock) error {
	_, err := readFrom(ctx, c, least, func(views) (bool, error) { return true, nil })
	if err == nil {
		c.saw(least)
	}
	return err
}

// saw has every later answer include some blocks.
func (c *Client) saw(blocks transfer.MinBlock) {
	c.seeing.Lock()
	defer c.seeing.Unlock()
	c.seen = c.seen.Max(blocks)
}

func (c *Client) minBlock() transfer.MinBlock {
	c.seeing.Lock()
	defer c.seeing.Unlock()
	return c.seen
}

// look returns both ledgers as of their newest blocks, which include this client's payments.
func (c *Client) look(ctx context.Context) (views, error) { return c.lookFrom(ctx, c.minBlock()) }

func (c *Client) lookFrom(ctx context.Context, least transfer.MinBlock) (views, error) {
	found, err := ethrpc.Each(ctx, c.ashgrove.nodes, len(protocol.Sides), func(ctx context.Context, side int) (*view, error) {
		l := c.source(protocol.Side(side).Outbound())
		v, err := l.lookAnyway(ctx)
		if err != nil || v.head.Number >= least[side] {
			return v, err
		}
		ctx, cancel := context.WithTimeout(ctx, catchUpFor)
		defer cancel()
		head, err := l.nodes.WaitFor(ctx, least[side])
		return l.at(head), l.named(err)
	})
	return views(found), err
}

// read calls do with a look at both ledgers, and again while a reorg disturbs it.
func read[T any](ctx context.Context, c *Client, do func(views) (T, error)) (T, error) {
	return readFrom(ctx, c, c.minBlock(), do)
}

func readFrom[T any](ctx context.Context, c *Client, least transfer.MinBlock, do func(views) (T, error)) (none T, _ error) {
	var receipts [len(protocol.Sides)]sync.Map
	for deadline := time.Now().Add(catchUpFor); ; {
		var answer T
		both, err := c.lookFrom(ctx, least)
		if err == nil {
			err = both.hearsay()
		}
		if err == nil {
			for side, v := range both {
				v.receipts = &receipts[side]
			}
			answer, err = do(both)
		}
		isPassing := hasReason(err, ethrpc.Moved) || hasReason(err, ethrpc.Split)
		switch {
		case err == nil:
			return answer, nil
		case ctx.Err() != nil && !errors.Is(err, ErrUnknown) && !errors.Is(err, ErrCannotTell):
			return none, fmt.Errorf("%w in the time allowed: %w", ErrCannotTell, err)
		case !isPassing || time.Now().After(deadline) || !service.Sleep(ctx, pollEvery/4):
			return none, err
		}
	}
}

// CatchUp waits for the nodes to show what has happened until now, which takes a block of each ledger and whatever they lag.
// No later answer of this client is as of earlier blocks. A ledger that makes no block for 40 s, and is not too old for that, counts as idle.
func (c *Client) CatchUp(ctx context.Context) error {
	now := time.Now()
	for _, side := range protocol.Sides {
		var newest uint64
		for movedAt := now; ; {
			v, err := c.source(side.Outbound()).lookAnyway(ctx)
			if err != nil {
				return err
			} else if v.behind != nil {
				return v.behind
			}
			if v.head.Number > newest {
				newest, movedAt = v.head.Number, time.Now()
			}
			if int64(v.head.Time) >= now.Unix() || time.Since(movedAt) > DefaultMaxHeadAge {
				c.saw(transfer.MinBlockOn(side, v.head.Number))
				break
			}
			if !service.Sleep(ctx, pollEvery) {
				return ctx.Err()
			}
		}
	}
	return nil
}
