package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Status describes the transfers that a transaction on either ledger sent, in order, and then those that it
// delivered or whose debt it paid. A transaction that is waiting for a block, or that reverted, gives one Transfer that says so.
//
// Unless all of the transfers are final, it waits for a new block of each ledger that could change the answer, and returns
// ErrCannotTell if the nodes cannot be shown to be current.
func (c *Client) Status(ctx context.Context, tx common.Hash) ([]transfer.Transfer, error) {
	return readCurrent(ctx, c, protocol.Sides[:], func(both views) ([]transfer.Transfer, []protocol.Side, error) {
		transfers, err := c.statusAt(ctx, both, tx)
		both.date(transfers)
		return transfers, restOn(transfers...), cmp.Or(err, both.vouchFor(transfers...))
	})
}

// restOn returns the ledgers whose next blocks can change the stages of some transfers.
func restOn(transfers ...transfer.Transfer) (sides []protocol.Side) {
	for _, t := range transfers {
		switch {
		case t.Final() && t.Stage != transfer.Owed:
		case t.Stage == transfer.Pending || t.Stage == transfer.Confirming:
			sides = append(sides, t.Direction.Source())
		case (t.Stage == transfer.Minted || t.Stage == transfer.Released) && t.Source.Confirmations.Reached():
			sides = append(sides, t.Direction.Destination())
		default:
			return protocol.Sides[:]
		}
	}
	return sides
}

// vouchFor returns an error unless the views show where the transfers' money is. Views that are in doubt show only what is final.
func (v views) vouchFor(transfers ...transfer.Transfer) error {
	if err := v.hearsay(); err != nil {
		return err
	}
	for _, t := range transfers {
		if leg := t.Leg(); leg.MayBeDelivered {
			return fmt.Errorf("%w whether %s or an equal transfer was delivered, until it is confirmed on %s",
				ErrCannotTell, leg.ID, v[leg.Direction.Source()].name)
		}
	}
	if slices.ContainsFunc(transfers, func(t transfer.Transfer) bool { return !t.Final() || t.Stage == transfer.Owed }) {
		return v.doubt()
	}
	return nil
}

// statusOfAt is StatusOf without the proof of an absence, or of anything else.
func (c *Client) statusOfAt(ctx context.Context, both views, id transfer.ID) (transfer.Transfer, error) {
	return (&tracer{client: c, views: both}).byID(ctx, id)
}

// statusAt is the same for Status.
func (c *Client) statusAt(ctx context.Context, both views, tx common.Hash) ([]transfer.Transfer, error) {
	var errs [len(protocol.Directions)]error
	answers, _ := ethrpc.Each(ctx, c.ashgrove.RPC, len(errs), func(ctx context.Context, i int) (transfers []transfer.Transfer, _ error) {
		transfers, errs[i] = (&tracer{client: c, views: both}).statusOn(ctx, protocol.Directions[i], tx)
		return transfers, nil
	})
	var lastErr error
	for i, err := range errs {
		if !errors.Is(err, errNotHere) {
			if err == nil || errors.Is(err, ErrUnknown) {
				return answers[i], err
			}
			lastErr = errors.Join(lastErr, err)
		}
	}
	var areQuiet []bool
	if lastErr == nil {
		areQuiet, lastErr = ethrpc.Each(ctx, c.ashgrove.RPC, len(both), func(ctx context.Context, side int) (bool, error) {
			return both[side].view.ConfirmAbsent(ctx, tx, func(ctx context.Context) (ethrpc.LastUse, error) {
				return both[side].lastUse(ctx, protocol.Side(side))
			})
		})
	}
	if lastErr != nil {
		return nil, fmt.Errorf("cannot tell what became of %s: %w", tx, lastErr)
	}
	if slices.Contains(areQuiet, true) {
		return nil, fmt.Errorf("%w: the nodes do not show transaction %s, and it has sent and delivered no transfer, as of %s and %s. "+
			"Another transaction may have carried its order, so retry only with the same reference", ErrUnknown, tx, both[0].asOf(), both[1].asOf())
	}
	return nil, fmt.Errorf("%w: neither ledger has transaction %s, in a block or waiting for one, as of %s and %s. "+
		"Either the hash is wrong, or it was replaced or dropped and has moved no money. Another transaction may have carried its order, "+
		"so retry only with the same reference", ErrUnknown, tx, both[0].asOf(), both[1].asOf())
}

// lastUse returns the block of the last entry, delivery, repair or payment of a debt.
func (l *endpoint) lastUse(ctx context.Context, side protocol.Side) (ethrpc.LastUse, error) {
	head := l.view.Block
	status, err := l.Status(ctx, head.Hash)
	if err != nil {
		return ethrpc.LastUse{}, err
	}
	rule, err := l.Finality(ctx, status, head.Number)
	block := status.LastUsed()
	if err == nil && side == protocol.Ashgrove {
		block, err = (&snapshot{destination: l, head: head, inbox: status, rule: rule}).lastPaidAfter(ctx, block)
	}
	return ethrpc.LastUse{Block: block, Link: func(ctx context.Context, hash common.Hash) error { return l.link(ctx, block, hash, rule) }}, err
}

// lastPaidAfter returns the block of the last payment of a debt, or the given one if that is later.
func (s *snapshot) lastPaidAfter(ctx context.Context, block uint64) (uint64, error) {
	payers, err := s.debtPayers(ctx)
	if err != nil {
		return 0, err
	}
	if own := slices.Index(payers, s.destination.contract); own >= 0 { // Its predecessors paid none of its transfers.
		payers = payers[:own+1]
	}
	for _, payer := range payers {
		holder := s.destination.Bridge
		holder.Bridge = payer
		count, err := holder.DebtPayments(ctx, s.head.Hash)
		if err != nil {
			return 0, err
		}
		if count.Sign() == 0 {
			continue
		}
		query := filter(payer, bridge.DebtPaidTopic, common.Hash{}, common.Hash{}, common.BigToHash(count))
		log, err := s.destination.newest(ctx, query, s.head.Number, func(*types.Log) (bool, error) { return true, nil })
		if err == nil {
			err = s.destination.link(ctx, log.BlockNumber, log.BlockHash, s.rule)
		}
		if err != nil {
			return 0, fmt.Errorf("look for the last payment of a debt: %w", err)
		}
		block = max(block, log.BlockNumber)
	}
	return block, nil
}

var (
	errNotHere     = errors.New("the transaction is not on this ledger")
	errNoTransfers = errors.New("neither sent nor delivered a transfer") // in a block that is final
)

func (tr *tracer) statusOn(ctx context.Context, direction protocol.Direction, tx common.Hash) ([]transfer.Transfer, error) {
	source := tr.views[direction.Source()]
	included, err := source.receipt(ctx, tx)
	if errors.Is(err, ethrpc.ErrNotFound) {
		waiting, err := source.view.HasTransaction(ctx, tx)
		if err == nil && !waiting {
			return nil, errNotHere
		} else if err == nil {
			err = source.view.ConfirmWaiting(ctx, tx)
		}
		return describeUnqueued(transfer.InMempool, direction, transfer.Tx{Hash: tx}), err
	}
	if err != nil {
		return nil, err
	}

	s, err := tr.snapshot(ctx, direction)
	if err != nil {
		return nil, err
	}
	if err := source.link(ctx, uint64(included.Block), included.BlockHash, s.sourceRule); err != nil {
		return nil, err
	}
	if included.Status != 1 { // Its amount is not known, so it is held to the deepest lane.
		return describeUnqueued(transfer.Reverted, direction, s.sourceTx(tx, uint64(included.Block), protocol.Lanes-1)), nil
	}
	sentRefunds, err := tr.expect(ctx, direction, included.events)
	if err != nil {
		return nil, err
	}
	var sent, delivered, paid []transfer.Transfer
	for _, event := range included.events {
		var found []transfer.Transfer
		switch value := event.Value.(type) {
		case bridge.Queued:
			var t transfer.Transfer
			t, err = tr.trace(ctx, direction, value)
			sent = append(sent, t)
		case bridge.Delivery:
			found, err = tr.traceDelivered(ctx, direction.Reverse(), value.Run)
			delivered = append(delivered, found...)
			if sentRefunds && errors.Is(err, errNotOnSource) {
				err = nil // The refund of a forged deposit can be followed, although the deposit has no source.
			}
		case bridge.Debt:
			if value.Paid && value.Remaining == 0 {
				found, err = tr.traceDebtPayment(ctx, value, event.Log)
				paid = append(paid, found...)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	// A refund is shown with its deposit. Alone, it would pass for a payment to whoever asks about this delivery.
	refunds := map[transfer.ID]bool{}
	for _, t := range delivered {
		if t.Refund != nil {
			refunds[t.Refund.ID] = true
		}
	}
	sent = slices.DeleteFunc(sent, func(t transfer.Transfer) bool { return refunds[t.ID] })
	transfers := slices.Concat(sent, delivered, paid)
	if direction.Source() == protocol.Ashgrove && s.outbox.InPhase() == bridge.Retired {
		if err := source.ruleOutSuccessors(ctx, s.outbox, included, len(transfers) > 0); err != nil {
			return nil, err
		}
	}
	if len(transfers) > 0 {
		return transfers, nil
	}
	if s.sourceTx(tx, uint64(included.Block), protocol.Lanes-1).Confirmations.Reached() {
		return nil, fmt.Errorf("%w: transaction %s is on %s, but %w", ErrUnknown, tx, source.name, errNoTransfers)
	}
	// A call through a contract may do otherwise on another branch, so this denial needs proof like any other.
	return nil, fmt.Errorf("%w: transaction %s is on %s, but %s, as of %s", ErrUnknown, tx, source.name, errNoTransfers.Error(), source.asOf())
}

// ruleOutSuccessors returns an error if a transaction may have paid a retired Vault's debt through a later Vault.
// One that has transfers of this Vault can have done so too, if it made the handover.
func (l *endpoint) ruleOutSuccessors(ctx context.Context, status bridge.Status, included *receipt, hasTransfers bool) error {
	if !included.isPartial && !slices.ContainsFunc(included.payers, func(payer common.Address) bool { return payer != l.contract }) {
		return nil
	}
	// SECURITY: a node that lags returns none of a successor's logs, so only the state shows that the block is from before the handover.
	if included.isPartial && hasTransfers {
		if then, err := l.Status(ctx, included.BlockHash); err == nil && then.InPhase() != bridge.Retired {
			return nil
		}
	}
	vaults, err := endpointsOf(ctx, l.RPC, status.References, l.view.Block)
	if err != nil {
		return err
	}
	for _, later := range vaults[:max(slices.Index(vaults, l.contract), 0)] {
		if included.isPartial || slices.Contains(included.payers, later) {
			return fmt.Errorf("%w whether it paid one of this bridge's payouts through a later Vault, which pays its debts: "+
				"ask for the payout by its ID or its burn", ErrCannotTell)
		}
	}
	return nil
}

// describeUnqueued describes a transaction that has put nothing in the outbox.
func describeUnqueued(inclusion transfer.Inclusion, direction protocol.Direction, tx transfer.Tx) []transfer.Transfer {
	return []transfer.Transfer{transfer.Describe(transfer.Facts{Inclusion: inclusion, ID: transfer.ID{Direction: direction}, Source: tx})}
}

var errNotOnSource = errors.New("either the node is behind, or the delivery was forged")

// expect tells the snapshots which entries a transaction's events name, and reports whether it queued any.
func (tr *tracer) expect(ctx context.Context, direction protocol.Direction, events []bridge.Event) (queued bool, _ error) {
	for _, event := range events {
		switch value := event.Value.(type) {
		case bridge.Queued:
			queued, tr.snapshots[direction].through[value.Lane] = true, value.Number()
		case bridge.Delivery:
			s, err := tr.snapshot(ctx, direction.Reverse())
			if err != nil {
				return false, err
			}
			s.through[value.Lane] = value.End.Count
		}
	}
	return queued, nil
}

// traceDelivered describes the transfers that one Delivered event lists.
func (tr *tracer) traceDelivered(ctx context.Context, direction protocol.Direction, run bridge.Run) (transfers []transfer.Transfer, _ error) {
	s, err := tr.snapshot(ctx, direction)
	if err != nil {
		return nil, err
	}
	first := transfer.ID{Direction: direction, Lane: run.Lane, Number: run.First()}
	notOnSource := fmt.Errorf("it delivered entries from %s on, which %s does not show: %w", first, s.source.name, errNotOnSource)
	if run.End.Count > s.outbox.Outbox[run.Lane].Count {
		return nil, notOnSource
	}
	s.delivered[run.Lane] = run
	for number := run.First(); run.Has(number); number++ {
		entry, err := s.entry(ctx, run.Lane, number, 0)
		if err != nil {
			return nil, fmt.Errorf("it delivered entries from %s on, which were not all found: %w", first, err)
		}
		if entry.Entry != run.Entry(number) {
			return nil, notOnSource
		}
		t, err := tr.trace(ctx, direction, entry)
		if err != nil {
			return nil, err
		}
		transfers = append(transfers, t)
	}
	return transfers, nil
}

// StatusOf describes the transfer that currently has an ID. Its errors are like those of Status.
func (c *Client) StatusOf(ctx context.Context, id transfer.ID) (transfer.Transfer, error) {
	if !id.Valid() {
		return transfer.Transfer{}, fmt.Errorf("%w: %s is not an ID", ErrUnknown, id)
	}
	return readCurrent(ctx, c, []protocol.Side{id.Direction.Source()}, func(both views) (transfer.Transfer, []protocol.Side, error) {
		t, err := c.statusOfAt(ctx, both, id)
		t.AsOf = both.time()
		return t, restOn(t), cmp.Or(err, both.vouchFor(t))
	})
}

func (tr *tracer) byID(ctx context.Context, id transfer.ID) (transfer.Transfer, error) {
	if !id.Valid() {
		return transfer.Transfer{}, fmt.Errorf("%w: %s is not an ID", ErrUnknown, id)
	}
	s, err := tr.snapshot(ctx, id.Direction)
	if err != nil {
		return transfer.Transfer{}, err
	}
	if count := s.outbox.Outbox[id.Lane].Count; id.Number > count {
		return transfer.Transfer{}, fmt.Errorf("%w: that lane has %d as of %s. One that is not yet in a block has no ID; ask by its transaction",
			ErrUnknown, count, s.source.asOf())
	}
	entry, err := s.entry(ctx, id.Lane, id.Number, 0)
	if err != nil {
		return transfer.Transfer{}, fmt.Errorf("%s exists, but its transaction was not found: %w", id, err)
	}
	return tr.trace(ctx, id.Direction, entry)
}

// traceDebtPayment describes the parked payouts that were ended by a payment which left nothing owed. They are the
// creditor's newest parked payouts, back to where they add up to that payment and the parts that went before it.
func (tr *tracer) traceDebtPayment(ctx context.Context, debt bridge.Debt, paid *types.Log) (transfers []transfer.Transfer, _ error) {
	l, left := tr.views[protocol.Ashgrove], -debt.Change
	for part := debt; part.Payment > 1 && part.PreviousPaidAt >= l.DeployedAt; {
		log, err := l.LastPayment(ctx, bridge.Creditor{Address: debt.Creditor, Payments: part.Payment - 1, PaidAt: part.PreviousPaidAt})
		if errors.Is(err, bridge.ErrBadLogs) { // A predecessor made it, so all that this Vault parked comes after it.
			left = math.MaxInt64
			break
		} else if err != nil {
			return nil, err
		}
		if part, _ = bridge.ParseDebt(&log); part.Remaining == 0 {
			break
		}
		left -= part.Change
	}
	query := filter(l.contract, bridge.ParkedTopic, common.Hash{}, common.Hash{}, addressTopic(debt.Creditor))
	_, err := l.newest(ctx, query, paid.BlockNumber, func(log *types.Log) (bool, error) {
		parked, err := bridge.ParseDebt(log)
		if err != nil || (log.BlockNumber == paid.BlockNumber && log.Index > paid.Index) {
			return false, err
		}
		t, err := tr.byID(ctx, transfer.ID{Direction: protocol.Payouts, Lane: parked.Lane, Number: parked.Number})
		if err != nil && !errors.Is(err, ErrUnknown) {
			return false, err
		}
		// A forged payout that a repair voided has no part in the payment.
		if err == nil && t.Destination != nil && t.Destination.Hash == paid.TxHash {
			transfers = slices.Insert(transfers, 0, t)
			left -= parked.Change
		}
		return left <= 0, nil
	})
	if errors.Is(err, errNoLog) && tr.mayHaveInherited(ctx) {
		return nil, fmt.Errorf("%w which payouts it ended by paying a debt to %s. If an earlier Vault parked one, ask that bridge for it "+
			"by its ID or its burn. Otherwise %w", ErrCannotTell, debt.Creditor, err)
	}
	if err != nil {
		return nil, fmt.Errorf("it paid a debt to %s, whose transfers were not all found: %w", debt.Creditor, err)
	}
	return transfers, nil
}

// mayHaveInherited reports false if the Vault is known to have no predecessor.
func (tr *tracer) mayHaveInherited(ctx context.Context) bool {
	s, err := tr.snapshot(ctx, protocol.Payouts)
	if err != nil {
		return true
	}
	vaults, err := endpointsOf(ctx, s.destination.RPC, s.inbox.References, s.head)
	return err != nil || slices.Index(vaults, s.destination.contract) != len(vaults)-1
}

// tracer follows transfers for one request. It takes a snapshot of each direction when that is first needed.
type tracer struct {
	client    *Client
	views     views
	snapshots map[protocol.Direction]*snapshot
}

func (tr *tracer) snapshot(ctx context.Context, direction protocol.Direction) (s *snapshot, err error) {
	if s = tr.snapshots[direction]; s != nil {
		return s, nil
	}
	if s, err = tr.client.takeSnapshot(ctx, direction, tr.views); err != nil {
		return nil, err
	}
	if tr.snapshots == nil {
		tr.snapshots = map[protocol.Direction]*snapshot{}
	}
	tr.snapshots[direction] = s
	return s, nil
}

// trace describes an entry of an outbox, and its refund if it has one.
func (tr *tracer) trace(ctx context.Context, direction protocol.Direction, entry bridge.Queued) (transfer.Transfer, error) {
	s, err := tr.snapshot(ctx, direction)
	if err != nil {
		return transfer.Transfer{}, err
	}
	facts, refund, err := s.facts(ctx, entry)
	if err == nil && facts.Delivery != nil && facts.Delivery.Outcome.Skipped() {
		facts.Delivery.Refund = new(transfer.Transfer)
		*facts.Delivery.Refund, err = tr.traceRefund(ctx, entry.Lane, refund, facts.Delivery.Tx.Block)
	}
	if err != nil {
		return transfer.Transfer{}, err
	}
	return transfer.Describe(facts), nil
}

// traceRefund describes a refund, which Brindle queued in the block where it skipped the deposit.
func (tr *tracer) traceRefund(ctx context.Context, lane int, number, block uint64) (transfer.Transfer, error) {
	s, err := tr.snapshot(ctx, protocol.Payouts)
	if err != nil {
		return transfer.Transfer{}, err
	}
	entry, err := s.entry(ctx, lane, number, block)
	if err == nil && entry.Kind != protocol.Refund {
		err = errors.New("the ledger changed while it was being read; ask again")
	}
	if err != nil {
		return transfer.Transfer{}, err
	}
	return tr.trace(ctx, protocol.Payouts, entry)
}
