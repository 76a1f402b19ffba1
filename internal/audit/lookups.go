package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/history"
	"trestle.example/trestle/protocol"
)

// lookups is what the reads of one audit share. After the first error they all find nothing, and there is no verdict.
type lookups struct {
	ctx context.Context //nolint:containedctx // It lives for one call of Read, and package history takes no context.
	err error
	// readAhead reads every deployment's debts, once. It comes before any search of their logs, which can take longer than a node keeps a state.
	readAhead func()
}

// ok records an error of a ledger's node, and reports whether all is still well.
func (l *lookups) ok(side protocol.Side, err error) bool {
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("%s: %w", side, err)
	}
	return l.err == nil
}

// logs yields the logs of a range of blocks, given the pages of that range.
func (l *lookups) logs(side protocol.Side, pages iter.Seq2[ethrpc.Page, error]) iter.Seq[types.Log] {
	return func(yield func(types.Log) bool) {
		for page, err := range pages {
			if !l.ok(side, err) {
				return
			}
			for _, log := range page.Logs {
				if !yield(log) {
					return
				}
			}
		}
	}
}

func logsOf(ctx context.Context, end bridge.Bridge, query ethereum.FilterQuery, from, to uint64) ([]types.Log, error) {
	query.FromBlock, query.ToBlock = new(big.Int).SetUint64(from), new(big.Int).SetUint64(to)
	return end.RPC.Logs(ctx, query)
}

// pagesOr is ethrpc.Pages, with another way to read each block that the node refuses.
func pagesOr(
	ctx context.Context, end bridge.Bridge, query ethereum.FilterQuery, from, to uint64, otherwise func(block uint64) ([]types.Log, error),
) iter.Seq2[ethrpc.Page, error] {
	return func(yield func(ethrpc.Page, error) bool) {
		for next := from; next <= to; {
			for page, err := range ethrpc.Pages(ctx, end.RPC, query, next, to) {
				if next = page.To + 1; err != nil && page.From == page.To {
					page.Logs, err = otherwise(page.From)
					slices.SortFunc(page.Logs, func(a, b types.Log) int { return placeOf(a).Compare(placeOf(b)) })
				}
				if !yield(page, err) || err != nil {
					return
				}
			}
		}
	}
}

func filter(end bridge.Bridge, topics ...[]common.Hash) ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{end.Bridge}, Topics: topics}
}

func placeOfRun(run bridge.Run) history.Place {
	return history.Place{Block: run.Block, Tx: run.Tx, Index: run.Index}
}

func placeOf(log types.Log) history.Place {
	return history.Place{Block: log.BlockNumber, Tx: log.TxHash, Index: log.Index}
}

// laneLogs implements history.LaneLogs. It keeps no entries.
type laneLogs struct {
	*lookups
	snapshot  *Snapshot
	direction protocol.Direction
	lane      int

	outbox   *bridge.LaneReader
	inboxes  map[uint64]*bridge.LaneReader // by epoch
	prefixes map[uint64]bindings.Tally
	anchors  map[int]bridge.Run // by the index of a repair
}

func newLaneLogs(l *lookups, s *Snapshot, direction protocol.Direction, lane int) *laneLogs {
	return &laneLogs{
		lookups: l, snapshot: s, direction: direction, lane: lane, outbox: s.contracts[direction.Source()].OutboxLane(lane),
		inboxes: map[uint64]*bridge.LaneReader{}, prefixes: map[uint64]bindings.Tally{}, anchors: map[int]bridge.Run{},
	}
}

func (l *laneLogs) channel() *history.Channel { return l.snapshot.Channel(l.direction) }

func (l *laneLogs) Prefix(count uint64) bindings.Tally {
	if tip := l.channel().Lanes[l.lane].Outbox; count == tip.Count {
		return tip
	}
	if _, found := l.prefixes[count]; !found {
		l.prefixes[count], _ = l.channel().Epoch(l.lane, 0)
		for run := range l.queued(max(count, 1)-1, count) {
			tally := run.At(count)
			l.prefixes[count] = bindings.Tally{Count: count, Value: tally.Value, BlockNumber: tally.Block, Hash: tally.Hash}
		}
	}
	return l.prefixes[count]
}

func (l *laneLogs) Stamp(block uint64) uint64 {
	header, err := l.snapshot.contracts[l.direction.Source()].RPC.HeaderByNumber(l.ctx, block)
	l.ok(l.direction.Source(), err)
	return header.Time
}

func (l *laneLogs) Sent(after, last uint64) iter.Seq[history.Sent] {
	return func(yield func(history.Sent) bool) {
		for run := range l.queued(after, last) {
			for position, entry := range entriesOf(run, after, last) {
				if !yield(history.Sent{Entry: entry, After: position, Place: placeOfRun(run)}) {
					return
				}
			}
		}
	}
}

func (l *laneLogs) Consumed(epoch, after, last uint64) iter.Seq[history.Consumed] {
	return func(yield func(history.Consumed) bool) {
		for run := range l.delivered(epoch, after, last) {
			for position, entry := range entriesOf(run, after, last) {
				result, place := run.Results[position.Count-run.First()], placeOfRun(run)
				if !yield(history.Consumed{Entry: entry, After: position, Epoch: epoch, Outcome: result.Outcome, Refund: result.Refund, Place: place}) {
					return
				}
			}
		}
	}
}

// entriesOf yields a run's entries in a range, each with the position after it.
func entriesOf(run bridge.Run, after, last uint64) iter.Seq2[protocol.Position, protocol.Entry] {
	return func(yield func(protocol.Position, protocol.Entry) bool) {
		position := run.Before.Position
		for _, entry := range run.Entries {
			if position = position.Extend(entry); position.Count > after && (position.Count > last || !yield(position, entry)) {
				return
			}
		}
	}
}

func (l *laneLogs) queued(after, last uint64) iter.Seq[bridge.Run] {
	if 0 < after && after < last {
		l.outbox.Learn(l.anchorFor(after + 1))
	}
	return l.runs(l.direction.Source(), l.outbox, l.channel().Lanes[l.lane].Outbox, after, last)
}

func (l *laneLogs) inbox(epoch uint64) *bridge.LaneReader {
	if l.inboxes[epoch] == nil {
		start, _ := l.channel().Epoch(l.lane, epoch)
		l.inboxes[epoch] = l.snapshot.contracts[l.direction.Destination()].InboxLane(l.lane, start.BlockNumber)
	}
	return l.inboxes[epoch]
}

func (l *laneLogs) delivered(epoch, after, last uint64) iter.Seq[bridge.Run] {
	_, end := l.channel().Epoch(l.lane, epoch)
	return l.runs(l.direction.Destination(), l.inbox(epoch), end, after, last)
}

// runs yields the consecutive runs that hold a range of entries.
func (l *laneLogs) runs(side protocol.Side, reader *bridge.LaneReader, tip bindings.Tally, after, last uint64) iter.Seq[bridge.Run] {
	return func(yield func(bridge.Run) bool) {
		for reached := (protocol.Position{Count: after}); l.err == nil && reached.Count < last; {
			page, err := bridge.Await(l.ctx, func() ([]bridge.Run, error) { return reader.Read(l.ctx, bridge.TallyOf(tip), reached.Count, last) })
			if err == nil && reached.Count > after && page[0].Before.Position != reached {
				err = fmt.Errorf("%w, at entry %d of lane %d", bridge.ErrBadLogs, reached.Count, l.lane)
			}
			if !l.ok(side, err) {
				return
			}
			for _, run := range page {
				if reached = run.End; !yield(run) {
					return
				}
			}
		}
	}
}

const (
	// recentSeconds is how far back a LaneReader's own search takes only a few round trips.
	recentSeconds = 24 * 60 * 60
	// anchorRounds limits the search for an anchor, to about two million blocks.
	anchorRounds = 64
)

// anchorFor returns a run near an entry that is nearer to a past repair than to the present, or else nothing. A reader
// searches back from the present, so without it a repaired incident would cost more to check with every day that passed.
// The repair left the cursor on an entry that was queued before the lane's last delivery, and that time gives a block.
func (l *laneLogs) anchorFor(number uint64) bridge.Run {
	source, tip, repairs := l.direction.Source(), l.channel().Lanes[l.lane].Outbox, l.channel().Repairs
	nearest, distance := -1, tip.Count-min(number, tip.Count)
	for i, applied := range repairs {
		count := applied.Cursors[l.lane].Count
		if d := max(count, number) - min(count, number); 0 < count && count <= tip.Count && d < distance {
			nearest, distance = i, d
		}
	}
	head := l.snapshot.Ledgers[source].Head
	if _, searched := l.anchors[nearest]; searched || nearest < 0 || repairs[nearest].Time+recentSeconds > head.Time {
		return l.anchors[nearest]
	}

	l.anchors[nearest] = bridge.Run{}
	applied, end := repairs[nearest], l.snapshot.contracts[source]
	delivery, err := l.snapshot.contracts[source.Other()].RPC.HeaderByNumber(l.ctx, applied.Previous[l.lane].BlockNumber)
	if !l.ok(source.Other(), err) {
		return bridge.Run{}
	}
	block, err := blockSoonAfter(l.ctx, end, head, delivery.Time)
	then, reader := bridge.TallyOf(tip), end.OutboxLane(l.lane)
	then.Block = min(then.Block, block)
	for round := 0; l.ok(source, err) && round < anchorRounds; round++ {
		runs, missed := reader.Find(l.ctx, then, applied.Cursors[l.lane].Count)
		if missed == nil {
			l.anchors[nearest] = runs[0]
		}
		if !errors.Is(missed, bridge.ErrSearching) {
			break // An anchor only saves time, so the lookup goes on without one.
		}
	}
	return l.anchors[nearest]
}

// blockSoonAfter returns a block made a few minutes after a time. It interpolates, which is nearly exact on a ledger with
// a steady block time, and halves the range on every other try in case it is not.
func blockSoonAfter(ctx context.Context, end bridge.Bridge, head ethrpc.Header, moment uint64) (uint64, error) {
	const earliest, aim, latest = 60, 300, 600 // seconds, allowing for the two ledgers' clocks
	low, err := end.RPC.HeaderByNumber(ctx, end.DeployedAt)
	high := head
	for try := 0; err == nil && high.Number-low.Number > 1 && high.Time > moment+latest; try++ {
		step := (high.Number - low.Number) / 2
		if try%2 == 0 && low.Time < moment+aim {
			step = uint64(float64(high.Number-low.Number) * float64(moment+aim-low.Time) / float64(high.Time-low.Time))
		}
		var probe ethrpc.Header
		if probe, err = end.RPC.HeaderByNumber(ctx, low.Number+max(step, 1)); probe.Time < moment+earliest {
			low = probe
		} else {
			high = probe
		}
	}
	return high.Number, err
}

// debtLogs implements history.DebtLogs.
type debtLogs struct {
	*lookups
	vault        bridge.Bridge
	snapshot     *Snapshot
	records      map[[2]common.Address]bridge.Creditor // by Vault and creditor
	paymentCount func() (*big.Int, error)              // It asks once.
}

// recordIn returns a creditor's record in this Vault or its predecessor, at the audited block.
func (d debtLogs) recordIn(address, creditor common.Address) bridge.Creditor {
	key, vault := [2]common.Address{address, creditor}, d.vault
	if _, isRead := d.records[key]; !isRead && d.err == nil {
		vault.Bridge = address
		record, err := vault.Creditor(d.ctx, d.snapshot.Ledgers[protocol.Ashgrove].Head.Hash, creditor)
		d.ok(protocol.Ashgrove, err)
		d.records[key] = record
	}
	return d.records[key]
}

// Payments reads a block in pages if it must, since anyone can have more debts paid in it than one reply holds.
func (d debtLogs) Payments(from, to uint64) iter.Seq[history.DebtChange] {
	if !d.hasPaid() {
		return func(func(history.DebtChange) bool) {}
	}
	d.readAhead()
	return d.changes(pagesOr(d.ctx, d.vault, filter(d.vault, []common.Hash{bridge.DebtPaidTopic}), from, to, d.paidIn))
}

// hasPaid reports whether the Vault has ever paid a debt.
func (d debtLogs) hasPaid() bool {
	count, err := d.paymentCount()
	return d.ok(protocol.Ashgrove, err) && count.Sign() > 0
}

func (d debtLogs) paidIn(block uint64) ([]types.Log, error) {
	count, err := d.paymentCount()
	if err != nil {
		return nil, err
	}
	return d.vault.PaymentsUpTo(d.ctx, count.Uint64(), block)
}

func (d debtLogs) Owed(creditor common.Address) protocol.Amount {
	return d.recordIn(d.vault.Bridge, creditor).Owed
}

// InheritedForgery reconciles the predecessor, since only its history shows which of its debts were true.
func (d debtLogs) InheritedForgery(creditor common.Address) protocol.Amount {
	owed := d.inherited(creditor).Owed
	if owed == 0 {
		return 0
	}
	earlier := d.snapshot.matchPredecessor(d.lookups)
	if earlier.reconcile(d.lookups); d.err != nil {
		return 0
	}
	forged := earlier.UnpaidInheritedForgery(creditor, history.Place{Block: earlier.Ledgers[protocol.Ashgrove].Head.Number, Index: ^uint(0)})
	forged -= min(forged, earlier.Reconciliation.StruckInherited[creditor])
	for _, debt := range earlier.Reconciliation.ForgedDebts {
		if debt.Creditor == creditor {
			forged += protocol.Amount(debt.Amount.Uint64())
		}
	}
	return min(forged, owed)
}

func (d debtLogs) inherited(creditor common.Address) (record bridge.Creditor) {
	if predecessor := d.snapshot.Ledgers[protocol.Ashgrove].predecessor; predecessor != (common.Address{}) {
		record = d.recordIn(predecessor, creditor)
	}
	return record
}

func (d debtLogs) PaymentsTo(creditor common.Address, block uint64) iter.Seq[history.DebtChange] {
	return d.changes(func(yield func(ethrpc.Page, error) bool) {
		if !d.hasPaid() {
			return
		}
		d.readAhead()
		for record := d.recordIn(d.vault.Bridge, creditor); d.paidSince(record, block); {
			log, err := d.vault.LastPayment(d.ctx, record)
			if !yield(ethrpc.Page{Logs: []types.Log{log}}, err) {
				return
			}
			paid, _ := bridge.ParseDebt(&log) // LastPayment has parsed it.
			record.Payments, record.PaidAt = record.Payments-1, paid.PreviousPaidAt
		}
	})
}

func (d debtLogs) Missed(payment history.DebtChange) {
	d.ok(protocol.Ashgrove, fmt.Errorf("%w: they lack a payment to %s", bridge.ErrBadLogs, payment.Creditor))
}

// paidSince reports whether a record's last payment was made by this Vault, in a block or later.
func (d debtLogs) paidSince(record bridge.Creditor, block uint64) bool {
	return record.PaidAt >= block && record.Payments > d.inherited(record.Address).Payments && d.err == nil
}

// Since works a creditor's record back from the state, until the debt that stood in a block began.
//
// SECURITY: no hash covers these logs. Without one, a sum that was wrongly voided could pass for a repeat's.
func (d debtLogs) Since(creditor common.Address, block uint64) (changes []history.DebtChange) {
	d.readAhead()
	ledger, repairs := d.snapshot.Ledgers[protocol.Ashgrove], d.snapshot.Payouts.Repairs
	record, inherited := d.recordIn(d.vault.Bridge, creditor), d.inherited(creditor)
	if d.err != nil {
		return nil
	}
	owed, payments, paidAt := int64(record.Owed), record.Payments, record.PaidAt // paidAt is of the latest payment not yet seen
	unequal := fmt.Errorf("%w: they do not add up to the debt to %s", bridge.ErrBadLogs, creditor)
	undoRepairs := func(after history.Place) {
		for ; len(repairs) > 0 && repairs[len(repairs)-1].Compare(after) > 0; repairs = repairs[:len(repairs)-1] {
			for _, debt := range repairs[len(repairs)-1].Struck {
				if debt.Creditor == creditor {
					owed += debt.Amount.Int64()
				}
			}
		}
	}
	for change := range d.backward(creditor, ledger.Head.Number) {
		undoRepairs(change.Place)
		isMissing := change.Block < paidAt || change.Paid && (change.Payment != payments || int64(change.Remaining) != owed)
		if change.Paid {
			owed, payments, paidAt = owed+int64(change.Amount), payments-1, change.PreviousPaidAt
		} else {
			owed -= int64(change.Amount)
		}
		if isMissing || owed < 0 {
			d.ok(protocol.Ashgrove, unequal)
			return nil
		}
		if change.Block >= block {
			changes = append(changes, change)
		} else if owed == 0 && paidAt < change.Block { // A payment in that block may have followed, and been left out.
			return changes
		}
	}
	if undoRepairs(history.Place{}); owed != int64(inherited.Owed) || payments != inherited.Payments {
		d.ok(protocol.Ashgrove, unequal)
	}
	return changes
}

// backward yields a creditor's parked payouts and payments, newest first.
func (d debtLogs) backward(creditor common.Address, block uint64) iter.Seq[history.DebtChange] {
	parked := filter(d.vault, []common.Hash{bridge.ParkedTopic}, nil, nil, []common.Hash{topicOf(creditor)})
	paid := filter(d.vault, []common.Hash{bridge.DebtPaidTopic}, []common.Hash{topicOf(creditor)})
	return func(yield func(history.DebtChange) bool) {
		for end := block + 1; end > d.vault.DeployedAt && d.err == nil; {
			for page, refused := range ethrpc.PagesBackward(d.ctx, d.vault.RPC, parked, d.vault.DeployedAt, end-1) {
				end = page.From
				changes := slices.Collect(d.changes(func(yield func(ethrpc.Page, error) bool) { yield(page, nil) }))
				for payment := range d.changes(pagesOr(d.ctx, d.vault, paid, page.From, page.To, d.paidIn)) {
					if payment.Creditor == creditor {
						changes = append(changes, payment)
					}
				}
				if refused != nil {
					changes = append(changes, d.parkedIn(page.From, creditor)...)
				}
				slices.SortStableFunc(changes, func(a, b history.DebtChange) int { return a.Compare(b.Place) })
				for _, change := range slices.Backward(changes) {
					if !yield(change) {
						return
					}
				}
				if d.err != nil {
					return
				}
			}
		}
	}
}

// parkedIn reads a block's deliveries by number, since anyone can have more payouts parked in it than one reply holds.
func (d debtLogs) parkedIn(block uint64, creditor common.Address) (changes []history.DebtChange) {
	channel := &d.snapshot.Payouts
	for lane, record := range channel.Lanes {
		for epoch := range uint64(len(channel.Repairs)) + 1 {
			start, end := channel.Epoch(lane, epoch)
			if block < start.BlockNumber || block > end.BlockNumber {
				continue
			}
			earlier := sort.Search(int(end.Count-start.Count), func(i int) bool {
				for consumed := range record.Consumed(epoch, start.Count+uint64(i), start.Count+uint64(i)+1) {
					return consumed.Block >= block
				}
				return true
			})
			for consumed := range record.Consumed(epoch, start.Count+uint64(earlier), end.Count) {
				if consumed.Block > block {
					break
				}
				if consumed.Outcome == protocol.Parked && consumed.Recipient == creditor {
					changes = append(changes, history.DebtChange{Creditor: creditor, Amount: consumed.Amount, Lane: lane, Number: consumed.After.Count, Place: consumed.Place})
				}
			}
		}
	}
	return changes
}

func (d debtLogs) changes(pages iter.Seq2[ethrpc.Page, error]) iter.Seq[history.DebtChange] {
	return func(yield func(history.DebtChange) bool) {
		for log := range d.logs(protocol.Ashgrove, pages) {
			debt, err := bridge.ParseDebt(&log)
			change := history.DebtChange{
				Creditor: debt.Creditor, Amount: protocol.Amount(max(debt.Change, -debt.Change)), Paid: debt.Paid, InPart: debt.Remaining > 0,
				Remaining: debt.Remaining, Payment: debt.Payment, PreviousPaidAt: debt.PreviousPaidAt,
				Lane: debt.Lane, Number: debt.Number, Place: placeOf(log),
			}
			if !d.ok(protocol.Ashgrove, err) || !yield(change) {
				return
			}
		}
	}
}
