package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// loneNodeTimeout is how long a node has to give its head, once most of the others have failed to.
	loneNodeTimeout = 2 * time.Second
	// stampSlack is how long before its arrival a block may be stamped, because timestamps are whole seconds.
	stampSlack = 2 * time.Second
)

var anyAge = ethrpc.Freshness{MaxAge: math.MaxInt64, MaxAhead: math.MaxInt64}

// look returns the endpoint as of its ledger's newest block. All that is read through the result is on that block's branch.
//
// If that block cannot be shown to be current, the result has a doubt. It is then good only for what is final, and for
// sending, which the contracts make safe.
func (l *endpoint) look(ctx context.Context) (*endpoint, error) {
	for deadline := time.Now().Add(headTimeout); ; {
		view, doubt := ethrpc.Current(ctx, l.RPC, anyAge)
		isLate := time.Now().After(deadline)
		if doubt == nil {
			doubt = ethrpc.Freshness{MaxAge: l.maxHeadAge}.Check(view.Block)
		} else if isLate || !hasReason(doubt, ethrpc.Split) { // Nodes differ for a moment in every reorg.
			view = l.bestNode(ctx)
		}
		if doubt != nil {
			doubt = fmt.Errorf("%s: %w", l.name, doubt)
		}
		if view != nil {
			return &endpoint{Bridge: bridge.Bridge{RPC: view, End: l.End}, name: l.name, contract: l.contract, nodes: l.nodes, view: view, doubt: doubt}, nil
		}
		if isLate || !sleep(ctx, pollEvery/4) {
			return nil, errors.Join(fmt.Errorf("a ledger is out of reach: %w", doubt), ctx.Err())
		}
	}
}

// bestNode returns a view of the one node with the highest head, or nil if none answers.
func (l *endpoint) bestNode(ctx context.Context) (best *ethrpc.View) {
	group, ok := l.RPC.(ethrpc.Group)
	if !ok || len(group.Members()) == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, loneNodeTimeout)
	defer cancel()
	members := group.Members()
	views, _ := ethrpc.Each(ctx, l.RPC, len(members), func(ctx context.Context, i int) (*ethrpc.View, error) {
		return ethrpc.Current(ctx, members[i], anyAge)
	})
	for _, view := range views {
		if view != nil && (best == nil || view.Block.Number > best.Block.Number) {
			best = view
		}
	}
	return best
}

func hasReason(err error, reason ethrpc.Reason) bool {
	var doubt *ethrpc.CannotTellError
	return errors.As(err, &doubt) && doubt.Reason == reason
}

// views holds the result of a look at each ledger, by side.
type views [len(protocol.Sides)]*endpoint

func (c *Client) look(ctx context.Context) (both views, _ error) {
	found, err := ethrpc.Each(ctx, c.ashgrove.RPC, len(both), func(ctx context.Context, side int) (*endpoint, error) {
		return c.source(protocol.Side(side).Outbound()).look(ctx)
	})
	return views(found), err
}

func (v views) doubt() error { return cmp.Or(v[protocol.Ashgrove].doubt, v[protocol.Brindle].doubt) }

// read calls do with a look at both ledgers, and again if a reorg replaced what it was reading.
func read[T any](ctx context.Context, c *Client, do func(views) (T, error)) (answer T, _ error) {
	for deadline := time.Now().Add(headTimeout); ; {
		both, err := c.look(ctx)
		if err != nil {
			return answer, err
		}
		if answer, err = do(both); err != nil && ctx.Err() != nil && !errors.Is(err, ErrUnknown) {
			return answer, fmt.Errorf("%w in the time allowed: %w", ErrCannotTell, err)
		}
		if !hasReason(err, ethrpc.Moved) || time.Now().After(deadline) || !sleep(ctx, pollEvery) {
			return answer, err
		}
	}
}

// absence is something that the nodes have not shown since some moment.
//
// SECURITY: a node that is cut off, or that lags, has a head that passes for recent and lacks the newest transfers.
// So an absence is proved only by a block that was made after it was first noticed.
type absence struct {
	since time.Time
	seen  views
}

// provedBy reports whether the ledgers on the given sides have made such a block. The error says why none can be expected.
func (a *absence) provedBy(now views, sides ...protocol.Side) (proved bool, _ error) {
	if a.since.IsZero() {
		a.since, a.seen = time.Now(), now
		for _, l := range now { // If this clock is slow, the other ledger's shows that it is later.
			if stamped := time.Unix(int64(l.view.Block.Time), 0); l.doubt == nil && stamped.After(a.since) {
				a.since = stamped
			}
		}
	}
	proved = true
	for _, side := range sides {
		if now[side].doubt != nil {
			return false, now[side].doubt
		}
		head := now[side].view.Block
		proved = proved && head.Hash != a.seen[side].view.Block.Hash && int64(head.Time) >= a.since.Add(-stampSlack).Unix()
	}
	return proved, nil
}

// readOrDeny is read for a question whose answer can be an ErrUnknown. It returns that only once the absence is proved.
func readOrDeny[T any](ctx context.Context, c *Client, sides []protocol.Side, do func(views) (T, error)) (none T, _ error) {
	var missing absence
	for {
		var now views
		heads := c.heads(ctx)
		answer, err := read(ctx, c, func(both views) (T, error) { now = both; return do(both) })
		if !errors.Is(err, ErrUnknown) || errors.Is(err, errNoTransfers) {
			return answer, err
		}
		if proved, doubt := missing.provedBy(now, sides...); proved {
			return none, err
		} else if doubt != nil {
			return none, fmt.Errorf("the nodes do not show it, but it may exist: %w", doubt)
		}
		if !c.awaitBlock(ctx, heads) {
			return none, fmt.Errorf("%w: the nodes do not show it, but have had no new block since: %w", ErrCannotTell, ctx.Err())
		}
	}
}
