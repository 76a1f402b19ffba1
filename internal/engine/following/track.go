package following

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Tracked is a payment that a Tracker is asked about.
type Tracked struct {
	From, To  common.Address
	Amount    protocol.Amount
	Ref       common.Hash
	IsInstant bool
	// LastChain is the chain ID of an onward burn's last ledger.
	LastChain uint64
	// FeeTo, unless it is zero, has its OrderFee read. A fee that went to another account is left out.
	FeeTo common.Address
	// IsUnlikely means that no transaction is known to be on its way to pay it.
	IsUnlikely bool
	// Since is a block soon after which it was sent, or zero.
	Since uint64
	// IsOverdue means that it should be in a block by now, so only the contracts' state may show that it is in none.
	IsOverdue bool
	// ID and Block say where it was last seen, if anywhere, which saves a search.
	ID    transfer.ID
	Block uint64
	Hints
	// Parked is set by Track while it is a debt, or has been one. Pass it again, and no old logs are needed.
	Parked *Parked
}

// Hints are blocks of a payment's destination that save a search. Each may be zero.
type Hints struct {
	// DeliveredIn and FilledIn are where it was last seen so.
	DeliveredIn, FilledIn uint64
	// UnsentAt is a final one at which nothing had been signed for it.
	UnsentAt uint64
}

// Track calls report with the index and the transfer of each of some payments from one ledger, in any order. A payment that is in no
// block is Pending. An instant payment has no ID, and is Released by its own transaction. If Track fails, the reports that it has made stand.
// The answers are as of the blocks of the last Advance, which must reach least.
//
// Unless it is nil, last is the Watch of the same payments. Those of a lane that it shows to be unchanged are not reported.
func (t *Tracker) Track(
	ctx context.Context, source protocol.Side, least transfer.MinBlock, payments []Tracked, last *Watch, report func(int, *transfer.Transfer),
) (*Watch, error) {
	ledgers, now := t.ledgers(), time.Now()
	tr := &tracking{tracer: &tracer{client: t.client, lastLedgers: t.last}, side: source, payments: payments, now: now}
	var blocks [len(protocol.Sides)]transfer.Block
	isCrossing := slices.ContainsFunc(payments, func(p Tracked) bool { return !p.IsInstant })
	for _, side := range protocol.Sides {
		v := ledgers[side].view
		if (isCrossing || side == source) && (v == nil || v.Head.Number < least[side]) {
			return nil, fmt.Errorf("%w until the nodes show %s block %d", reading.ErrCannotTell, t.client.Deployment.Name(side), least[side])
		} else if v != nil {
			blocks[side] = transfer.Block{Number: v.Head.Number, Hash: v.Head.Hash, Time: v.Head.Time}
		}
		tr.views[side], tr.windows[side] = v, ledgers[side].logs
	}
	watch, isUnchanged := resume(last, ledgers[source].state.Limits(), &ledgers, now)
	tr.watch = watch
	asOf := transfer.NewAsOf(blocks[protocol.Ashgrove], blocks[protocol.Brindle])
	var current transfer.Transfer
	tr.report = func(i int, found transfer.Transfer) {
		if current = found; found.ID.Valid() {
			tr.watch.lanes[found.ID.Lane].add(&current, &ledgers, now)
		}
		current.AsOf = asOf
		report(i, &current)
	}
	var seen []spot
	var unseen []int
	for i, p := range payments {
		switch {
		case p.ID.Valid() && isUnchanged[p.ID.Lane], !p.ID.Valid() && isUnchanged[watch.limits.LaneOf(p.Amount)]:
		case p.ID.Valid():
			seen = append(seen, spot{reading.EntryID{Lane: p.ID.Lane, Number: p.ID.Number}, p.Block, i})
		default:
			unseen = append(unseen, i)
		}
	}
	moved, err := tr.describe(ctx, seen)
	if err == nil {
		seen, err = tr.locate(ctx, append(unseen, moved...))
	}
	if err == nil {
		moved, err = tr.describe(ctx, seen)
	}
	if err == nil && len(moved) > 0 {
		err = fmt.Errorf("the reference %s is paid: %w", payments[moved[0]].Ref, reading.ErrNoLog)
	}
	return tr.watch, err
}

// tracking is one call of Track.
type tracking struct {
	*tracer
	side     protocol.Side
	payments []Tracked
	watch    *Watch
	now      time.Time
	report   func(int, transfer.Transfer)
}

// spot is where a payment was seen.
type spot struct {
	reading.EntryID
	block uint64
	index int // among the payments
}

// describe reports the payments that are still where they were seen, and returns the others.
func (tr *tracking) describe(ctx context.Context, seen []spot) (moved []int, _ error) {
	if len(seen) == 0 {
		return nil, nil
	}
	s, err := tr.snapshot(ctx, tr.side.Outbound())
	if err != nil {
		return nil, err
	}
	slices.SortFunc(seen, func(a, b spot) int { return cmp.Or(cmp.Compare(a.Lane, b.Lane), cmp.Compare(a.Number, b.Number)) })
	for _, at := range seen {
		s.through[at.Lane] = at.Number
	}
	for _, at := range seen {
		p := &tr.payments[at.index]
		found, isThere, err := tr.traceAt(ctx, s, at)
		if err != nil && p.Parked != nil {
			isThere = true
			found, err = tr.traceParked(ctx, p, p.Parked.Legs)
		}
		switch {
		case !isThere:
			moved = append(moved, at.index)
		case err != nil:
			return nil, err
		default:
			tr.report(at.index, found)
		}
	}
	return moved, nil
}

// traceAt describes a payment from the logs, unless they show that it is not at some spot, or show nothing there.
func (tr *tracking) traceAt(ctx context.Context, s *Snapshot, at spot) (found transfer.Transfer, mayBeThere bool, _ error) {
	p := &tr.payments[at.index]
	entry, err := s.Entry(ctx, at.Lane, at.Number, at.block)
	if err != nil {
		return found, !errors.Is(err, reading.ErrNoLog), err
	} else if entry.Owner != p.From || entry.Ref != p.Ref || entry.Recipient != p.To || entry.Amount != p.Amount || lastChainOf(entry.Entry) != p.LastChain {
		return found, false, nil
	}
	tr.omitsFees = p.FeeTo == common.Address{}
	if found, err = tr.traceWith(ctx, tr.side.Outbound(), entry, p.Hints); err == nil {
		err = tr.noteDebt(ctx, p, &found)
	}
	if found.OrderFee != nil && found.OrderFee.Recipient != p.FeeTo {
		found.OrderFee = nil
	}
	return found, true, err
}

func lastChainOf(e protocol.Entry) uint64 {
	if e.Kind != protocol.OnwardBurn {
		return 0
	}
	return e.LastChain()
}

// locate finds payments by their references. It reports those that are in no outbox, and returns the others.
func (tr *tracking) locate(ctx context.Context, indexes []int) (seen []spot, _ error) {
	v := tr.views[tr.side]
	found, err := tr.lookUp(ctx, indexes)
	if err != nil {
		return nil, err
	}
	rule, err := v.Rule(ctx)
	if err != nil {
		return nil, err
	}
	for n, i := range indexes {
		p, paid := tr.payments[i], found[n].Payment
		lane := tr.watch.limits.LaneOf(p.Amount)
		switch watch := &tr.watch.lanes[lane]; {
		case !paid.Is(reading.Due{To: p.To, Amount: p.Amount, LastChain: p.LastChain}, p.IsInstant):
			if p.IsUnlikely {
				watch.reviewAt = tr.now.Add(ReviewAfter)
			} else {
				lower(&watch.sides[tr.side].height, v.Head.Number+1)
			}
			tr.report(i, tr.client.describeUnqueued(transfer.Facts{Inclusion: transfer.InMempool}, tr.side.Outbound())[0])
		case paid.Instant:
			tx := transfer.NewTx(paid.Tx, paid.Block, v.Head.Number, rule.Required(lane, paid.Block))
			watch.awaitFinal(tr.side, &tx)
			tr.report(i, transfer.Transfer{Stage: transfer.Released, Route: tr.client.Route.Name, Sender: p.From, Recipient: p.To, Amount: p.Amount, Source: tx, Destination: &tx})
		default:
			seen = append(seen, spot{found[n].Entry, paid.Block, i})
		}
	}
	return seen, nil
}

// lookUp returns what has paid the references of some payments. It asks the nodes only about those of which the window cannot tell.
func (tr *tracking) lookUp(ctx context.Context, indexes []int) ([]reading.Claim, error) {
	v, logs, since := tr.views[tr.side], &tr.windows[tr.side], uint64(0)
	found := make([]reading.Claim, len(indexes))
	for n, i := range indexes {
		found[n].OwnRef = reading.OwnRef{Owner: tr.payments[i].From, Hash: tr.payments[i].Ref}
		lower(&since, tr.payments[i].Since)
	}
	logs.findPayments(found, since-min(since, keptHeads)) // A reorg can move a payment to an earlier block.
	var asked []reading.Claim
	var places []int
	for n, i := range indexes {
		if p := &tr.payments[i]; found[n].Payment == nil && (p.IsOverdue || p.ID.Valid() || !logs.hasAllAfter(p.Since)) {
			asked, places = append(asked, found[n]), append(places, n)
		}
	}
	asked, err := v.LookUpSince(ctx, asked, since)
	for i := range asked {
		found[places[i]] = asked[i]
	}
	return found, err
}
