package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// loneNodeTimeout is how long a node has to give its head, once most of the others have failed to.
//
// SECURITY: it is as long as any other time, or one of two would be believed alone while a slow one differs.
const loneNodeTimeout = 4 * time.Second

var anyAge = ethrpc.Freshness{MaxAge: math.MaxInt64, MaxAhead: math.MaxInt64}

// look returns the endpoint as of its ledger's newest block. All that is read through the result is on that block's branch.
//
// It is what more than half of the listed nodes say. If their block is not recent, the result has a doubt, and is good only for
// what is final. If they agree on none, it is one node's. That is good only for sending, which the contracts make safe,
// unless the only other node is out of reach.
func (l *endpoint) look(ctx context.Context) (*endpoint, error) {
	for deadline := time.Now().Add(headTimeout); ; {
		view, doubt := ethrpc.Agreed(ctx, l.RPC, l.freshness())
		isLate, isAlone := time.Now().After(deadline), view == nil && ethrpc.MayHaveLiar(l.RPC)
		if view == nil && (isLate || !hasReason(doubt, ethrpc.Split)) { // Nodes differ for a moment in every reorg.
			var answered int
			view, answered = l.bestNode(ctx)
			isAlone = isAlone || answered > 1 || hasReason(doubt, ethrpc.Split)
		}
		if doubt == nil && view != nil && l.hasShownLater(ctx, view) {
			if !isLate && sleep(ctx, pollEvery) {
				continue
			}
			doubt = fmt.Errorf("%w: the nodes have gone back to block %d, so one of them lags", ErrCannotTell, view.Block.Number)
		}
		if doubt != nil {
			doubt = fmt.Errorf("%s: %w", l.name, doubt)
		}
		if view != nil {
			return &endpoint{
				Bridge: bridge.Bridge{RPC: view, End: l.End}, name: l.name, contract: l.contract, nodes: l.nodes, maxHeadAge: l.maxHeadAge,
				clock: l.clock, view: view, doubt: doubt, isAlone: isAlone,
			}, nil
		}
		if isLate || !sleep(ctx, pollEvery/4) {
			return nil, errors.Join(fmt.Errorf("a ledger is out of reach: %w", doubt), ctx.Err())
		}
	}
}

// link returns an error unless a block that a receipt or a log names is on the view's branch.
func (l *endpoint) link(ctx context.Context, block uint64, hash common.Hash, rule protocol.Confirmations) error {
	if err := bridge.Link(ctx, l.view, block, hash, rule); err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	return nil
}

type shownKey struct{}

// keepingShown returns a context with a place for the views that were shown to be current before a refusal was tried again.
func keepingShown(ctx context.Context) (context.Context, *views) {
	if shown, ok := ctx.Value(shownKey{}).(*views); ok {
		return ctx, shown
	}
	shown := new(views)
	return context.WithValue(ctx, shownKey{}, shown), shown
}

// hasShownLater reports whether one of those has a later block. A URL may stand for several nodes, of which one is cut off.
func (l *endpoint) hasShownLater(ctx context.Context, view *ethrpc.View) bool {
	_, shown := keepingShown(ctx)
	return slices.ContainsFunc(shown[:], func(s *endpoint) bool { return s != nil && s.nodes == l.nodes && s.view.Block.Time > view.Block.Time })
}

func (l *endpoint) freshness() ethrpc.Freshness { return ethrpc.Freshness{MaxAge: l.maxHeadAge} }

// bestNode returns a view of the one node with the highest head, or nil if none answers, and how many do.
func (l *endpoint) bestNode(ctx context.Context) (best *ethrpc.View, answered int) {
	group, ok := l.RPC.(ethrpc.Group)
	if !ok || len(group.Members()) == 1 {
		return nil, 0
	}
	ctx, cancel := context.WithTimeout(ctx, loneNodeTimeout)
	defer cancel()
	members := group.Members()
	views, _ := ethrpc.Each(ctx, l.RPC, len(members), func(ctx context.Context, i int) (*ethrpc.View, error) {
		return ethrpc.Current(ctx, members[i], anyAge)
	})
	for _, view := range views {
		if view == nil {
			continue
		}
		if answered++; best == nil || view.Block.Number > best.Block.Number {
			best = view
		}
	}
	return best, answered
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

// asOf names a view's block and its time. If this clock and the signers' are all slow, only its reader can see that it is old.
func (l *endpoint) asOf() string {
	return fmt.Sprintf("%s block %d of %s", l.name, l.view.Block.Number, l.stamped().UTC().Format(time.RFC3339))
}

func (v views) asOf() string {
	return v[protocol.Ashgrove].asOf() + " and " + v[protocol.Brindle].asOf()
}

// time names both blocks.
func (v views) time() transfer.AsOf {
	a, b := v[protocol.Ashgrove].view.Block, v[protocol.Brindle].view.Block
	return transfer.NewAsOf(transfer.Block{Number: a.Number, Hash: a.Hash, Time: a.Time}, transfer.Block{Number: b.Number, Hash: b.Hash, Time: b.Time})
}

func (v views) date(transfers []transfer.Transfer) {
	for i := range transfers {
		transfers[i].AsOf = v.time()
	}
}

// hearsay returns an error if a view is that of one node of several, which can invent anything.
func (v views) hearsay() error {
	for _, l := range v {
		if l.isAlone {
			return l.doubt
		}
	}
	return nil
}

// read calls do with a look at both ledgers, and again if a reorg replaced what it was reading.
func read[T any](ctx context.Context, c *Client, do func(views) (T, error)) (answer T, _ error) {
	const maxWalks = 4
	for deadline, walks := time.Now().Add(headTimeout), 0; ; {
		both, err := c.look(ctx)
		if err == nil {
			err = both.hearsay()
		}
		if err != nil {
			return answer, err
		}
		began := time.Now()
		if answer, err = do(both); err != nil && ctx.Err() != nil && !errors.Is(err, ErrUnknown) {
			return answer, fmt.Errorf("%w in the time allowed: %w", ErrCannotTell, err)
		}
		// The nodes may have dropped the state of their block during a long link, which a new look need not repeat.
		hasWalked := ethrpc.WalkedSince(c.ashgrove.RPC, began) || ethrpc.WalkedSince(c.brindle.RPC, began)
		if err != nil && hasWalked && walks < maxWalks && !errors.Is(err, ErrUnknown) {
			walks, deadline = walks+1, time.Now().Add(headTimeout)
			continue
		}
		if !hasReason(err, ethrpc.Moved) || time.Now().After(deadline) || !sleep(ctx, pollEvery) {
			return answer, err
		}
	}
}

// absence is something that the nodes have not shown since some moment: a transfer, or whatever has happened after their block.
//
// SECURITY: a node that is cut off, or that lags, has a head that passes for recent and lacks the newest transfers.
// So an absence is proved only by a block that was made after it was first noticed.
type absence ethrpc.Question

// sinceAsked returns the absence of any news since the question, which may be older than the call.
func sinceAsked(ctx context.Context) *absence { return (*absence)(ethrpc.QuestionOf(ctx)) }

// provedBy reports whether the ledgers on the given sides have made such a block. The error says why none can be expected.
// The view of another side may be nil.
//
// It accepts a proof only once enough signers have given the time. Nothing else rules out that this clock is slow, and that the
// nodes lag by as much.
func (a *absence) provedBy(now views, sides ...protocol.Side) (bool, error) {
	_, _ = a.seemsProvedBy(now) // The first look notes the moment.
	// It is read first, so that a lead which arrives in between is not left out of the proof.
	isWitnessed := len(sides) == 0 || now[sides[0]].clock.isWitnessed(a.At)
	proved, doubt := a.seemsProvedBy(now, sides...)
	if doubt != nil {
		return false, doubt
	}
	if isWitnessed {
		hasReached, doubt := a.hasReachedSigners(now, sides)
		return hasReached && proved, doubt
	}
	if paid, isPaid := a.paidAt(now); isPaid {
		isOlder := func(side protocol.Side) bool {
			return a.Paid[side] == 0 && now[side].stamped().Add(ethrpc.StampSlack).Before(paid)
		}
		return proved && !slices.ContainsFunc(sides, isOlder), nil
	}
	if a.Unwitnessed.IsZero() { // A payment may be long under way before it needs them.
		a.Unwitnessed = time.Now()
	}
	if time.Since(a.Unwitnessed) > witnessWait {
		doubt = errUnwitnessed
	}
	return false, doubt
}

// hasReachedSigners reports whether the views are as far on as the signers' nodes were, once the question had been witnessed.
// It keeps to the first such reading, since nodes that lag would never catch up with the latest.
// A later one can only add to what that allows. The first may be a liar's, or be of a branch that a shorter one has replaced.
// So it also keeps one of those in every clockKeeps.
func (a *absence) hasReachedSigners(now views, sides []protocol.Side) (bool, error) {
	for _, side := range sides {
		if heads := now[side].clock.heads(); a.IsFarEnough == nil && heads != nil {
			a.IsFarEnough, a.Kept = func(side int, block uint64) bool { return heads.Allow(protocol.Side(side), block) }, heads
		}
		block := now[side].view.Block.Number
		earlier := a.IsFarEnough
		if isPaid := a.Paid[side] > 0 && block >= a.Paid[side]; isPaid || earlier == nil || earlier(int(side), block) {
			continue
		}
		later := now[side].clock.heads()
		isReached := later != nil && later.AreReached(side, block)
		if isReached || later != nil && a.Kept != later && time.Since(a.KeptAt) > clockKeeps {
			a.Kept, a.KeptAt = later, time.Now()
			a.IsFarEnough = func(side int, block uint64) bool {
				return later.AreReached(protocol.Side(side), block) || earlier(side, block)
			}
		}
		if !isReached {
			now[side].clock.renew(side)
			return false, a.checkHeadless(later, side)
		}
	}
	if len(sides) > 0 { // Each look begins with a call that names no side.
		a.Headless = time.Time{}
	}
	return true, nil
}

var errHeadless = fmt.Errorf("%w: fewer than three signers have read a block, so the nodes may lag unnoticed", ErrCannotTell)

// checkHeadless returns an error once too few signers have had a head for headlessWait.
func (a *absence) checkHeadless(heads *feed.Heads, side protocol.Side) error {
	switch {
	case heads == nil || heads.AreReached(side, math.MaxUint64-1):
		a.Headless = time.Time{}
	case a.Headless.IsZero():
		a.Headless = time.Now()
	case time.Since(a.Headless) > headlessWait:
		return errHeadless
	}
	return nil
}

// paidAt returns the stamp of the first head that was seen with the asker's own payment. No clock can make that one old.
func (a *absence) paidAt(now views) (time.Time, bool) {
	for side, l := range now {
		if a.PaidAt.IsZero() && a.Paid[side] > 0 && l != nil && l.doubt == nil && l.view.Block.Number >= a.Paid[side] {
			a.PaidAt = l.stamped()
		}
	}
	return a.PaidAt, !a.PaidAt.IsZero()
}

func (l *endpoint) stamped() time.Time { return time.Unix(int64(l.view.Block.Time), 0) }

var errUnwitnessed = fmt.Errorf("%w: fewer than three signers can be reached to confirm the time, so the nodes may lag unnoticed", ErrCannotTell)

// seemsProvedBy is provedBy on the word of whichever clocks can be read.
func (a *absence) seemsProvedBy(now views, sides ...protocol.Side) (proved bool, _ error) {
	if a.Since.IsZero() {
		a.At, a.Since = time.Now(), time.Now()
		for side, l := range now {
			if l == nil {
				continue
			}
			a.Seen[side] = l.view.Block.Hash
			l.clock.correct(a.At) // The signers answer while the block is awaited.
			if stamped := l.stamped(); l.doubt == nil && stamped.After(a.Since) {
				a.Since = stamped // If this clock is slow, the other ledger's shows that it is later.
			}
		}
	}
	proved = true
	for _, side := range sides {
		if now[side].doubt != nil {
			return false, now[side].doubt
		}
		head := now[side].view.Block
		if a.Paid[side] > 0 && head.Number >= a.Paid[side] {
			continue
		}
		asked, isKnown := now[side].clock.correct(a.At)
		proved = proved && isKnown && head.Hash != a.Seen[side] && int64(head.Time) > asked.Unix() && int64(head.Time) >= a.Since.Unix()
	}
	return proved, nil
}

// showsCurrent is provedBy for an answer that is no denial. It gives up on a ledger that idles, whose head does not grow too old.
//
// SECURITY: nobody's word replaces that block, since whoever is in reach may be cut off with the nodes.
func (a *absence) showsCurrent(now views, sides ...protocol.Side) (bool, error) {
	proved, doubt := a.provedBy(now, sides...)
	if proved || doubt != nil || time.Since(a.At) <= defaultMaxHeadAge {
		return proved, doubt
	}
	for _, side := range sides {
		if isNew, _ := a.seemsProvedBy(now, side); !isNew && now[side].freshness().MayIdle() {
			return false, fmt.Errorf("%s: %w", now[side].name, ethrpc.ErrIdle)
		}
	}
	return false, nil
}

// readCurrent is read for an answer that a new block of some ledgers can change, which do returns too. It waits until those
// have made a block since the question. An ErrUnknown rests on the sides that can deny, which only a status has.
func readCurrent[T any](ctx context.Context, c *Client, canDeny []protocol.Side, do func(views) (T, []protocol.Side, error)) (none T, _ error) {
	news, missing := sinceAsked(ctx), absence{}
	isCurrent := news.showsCurrent
	if ethrpc.IsForHint(ctx) {
		isCurrent = news.seemsProvedBy
	}
	for shown := ""; ; {
		var now views
		var sides []protocol.Side
		heads := c.heads(ctx)
		answer, err := read(ctx, c, func(both views) (answer T, err error) {
			now = both
			_, _ = news.provedBy(both) // The wait begins before a slow read.
			answer, sides, err = do(both)
			return answer, err
		})
		unproved, before := "the nodes have had no new block since the question, and may be cut off", shown
		shown = ""
		switch {
		case errors.Is(err, ErrUnknown) && !errors.Is(err, errNoTransfers):
			if proved, doubt := missing.provedBy(now, canDeny...); proved {
				return none, err
			} else if doubt != nil {
				return none, fmt.Errorf("%w, but it may exist: %w", ethrpc.ErrNotShown, doubt)
			}
			unproved = "the nodes do not show it, but have had no new block since"
		case errors.Is(err, ErrCannotTell) && ctx.Err() != nil:
			return none, fmt.Errorf("%w%s", err, before)
		case err != nil && !errors.Is(err, errBehind):
			return none, err
		default:
			if err == nil {
				shown = fmt.Sprintf("\nAs far as the nodes show, as of %s: %s", now.asOf(), c.outline(answer))
			}
			if proved, doubt := isCurrent(now, sides...); doubt != nil {
				return none, fmt.Errorf("%w%s", doubt, shown)
			} else if (proved || ethrpc.IsForHint(ctx)) && err == nil {
				if len(sides) > 0 && !ethrpc.IsForHint(ctx) {
					news.AsOf = now.asOf()
				}
				return answer, nil
			}
		}
		if !c.awaitBlock(ctx, heads) {
			return none, fmt.Errorf("%w: %s: %w%s", ErrCannotTell, unproved, ctx.Err(), shown)
		}
	}
}

// outline describes an answer that may be out of date, for the error that is given in its place.
func (c *Client) outline(answer any) string {
	switch answer := answer.(type) {
	case []transfer.Transfer:
		if len(answer) > 1 {
			return fmt.Sprintf("%d transfers, the first of which is %s", len(answer), c.outline(answer[0]))
		}
		return c.outline(answer[0])
	case transfer.Transfer:
		stage, explanation := fmt.Sprintf("%s, from transaction %s.", answer.Stage, answer.Source.Hash), answer.Explain(c.deployment)
		if strings.Contains(explanation, "moved no money") { // SECURITY: that is never said without proof.
			return stage
		}
		return stage + " " + explanation
	case Balance:
		return fmt.Sprintf("%s dollars, %s backed tokens, and %s owed", answer.Ashgrove.Tokens, answer.Brindle.Tokens, answer.Owed)
	case Quote:
		return fmt.Sprintf("room for %s under the caps, with %s ahead", answer.Room, answer.Ahead)
	}
	return ""
}

// errBehind has readCurrent wait for another block.
var errBehind = errors.New("the nodes are behind")

// unlessStale returns what try does, but for a refusal. That may rest on nodes which have just been cut off, so it waits until
// some ledgers have made a block, and tries once more.
func unlessStale(ctx context.Context, c *Client, sides []protocol.Side, try func(context.Context) error) error {
	ctx, shown := keepingShown(ctx)
	news, refusal := sinceAsked(ctx), try(ctx)
	if !errors.Is(refusal, ErrRefused) {
		return refusal
	}
	for {
		var now views
		heads := c.heads(ctx)
		for _, side := range sides {
			var err error
			if now[side], err = c.source(side.Outbound()).look(ctx); err != nil {
				return doubted(refusal, err)
			}
		}
		if proved, doubt := news.showsCurrent(now, sides...); doubt != nil {
			return doubted(refusal, doubt)
		} else if proved {
			*shown = now
			return try(ctx)
		}
		if !c.awaitBlock(ctx, heads) {
			return doubted(refusal, fmt.Errorf("%w: the nodes have had no new block since: %w", ErrCannotTell, ctx.Err()))
		}
	}
}
