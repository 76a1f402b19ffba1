package audit

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/repair"
	"trestle.example/trestle/protocol"
)

var errBadLogs = errors.New("the node's logs are incomplete or wrong, or the two addresses are not one bridge")

// replay turns one ledger's logs into its half of a Snapshot: its outbox, and its inbox.
type replay struct {
	snapshot *Snapshot
	end      *End
	bridge   chain.Bridge
	outbound protocol.Direction
	out, in  *repair.Flow

	tips, cursors [protocol.Lanes]protocol.Position
	values        [protocol.Lanes]*big.Int
	// notes are the outcomes logged ahead of the Delivered event that they belong to, by entry number.
	notes  [protocol.Lanes]map[uint64]repair.Consumed
	unpaid map[common.Address]*repair.Debt
	owed   protocol.Amount
	paused bool
	// resumes has the block in which the inbox went back to work, by the index of its last repair before that.
	resumes map[int]uint64
}

func newReplay(s *Snapshot, bridge chain.Bridge, outbound protocol.Direction) *replay {
	r := &replay{
		snapshot: s, end: s.Destination(outbound.Reverse()), bridge: bridge, outbound: outbound,
		out: s.Flow(outbound), in: s.Flow(outbound.Reverse()), unpaid: map[common.Address]*repair.Debt{}, resumes: map[int]uint64{},
	}
	r.end.Unexplained = map[uint64]int64{}
	for lane := range protocol.Lanes {
		r.tips[lane].Hash, r.cursors[lane].Hash = r.out.Lanes[lane].Seed, r.in.Lanes[lane].Seed
		r.values[lane], r.notes[lane] = new(big.Int), map[uint64]repair.Consumed{}
		r.in.Lanes[lane].Cursor = r.end.Status.Cursors[lane]
	}
	return r
}

// handlers has the events that bear on transfers, by topic.
var handlers = func() map[common.Hash]func(*replay, *types.Log) error {
	vault, minter := chain.Endpoint, bindings.NewMinter()
	id := func(name string) common.Hash { return vault.GetABI().Events[name].ID }
	return map[common.Hash]func(*replay, *types.Log) error{
		chain.QueuedTopic:                    (*replay).queued,
		id("Delivered"):                      on(vault.UnpackDeliveredEvent, (*replay).delivered),
		id("Voided"):                         on(vault.UnpackVoidedEvent, (*replay).voided),
		id("Parked"):                         on(vault.UnpackParkedEvent, (*replay).parked),
		id("DebtPaid"):                       on(vault.UnpackDebtPaidEvent, (*replay).debtPaid),
		id("DebtVoided"):                     on(vault.UnpackDebtVoidedEvent, (*replay).debtVoided),
		id("Repaired"):                       on(vault.UnpackRepairedEvent, (*replay).repaired),
		id("Paused"):                         (*replay).pause,
		id("Resumed"):                        (*replay).resume,
		minter.GetABI().Events["Skipped"].ID: on(minter.UnpackSkippedEvent, (*replay).skipped),
	}
}()

func on[Event any](unpack func(*types.Log) (*Event, error), handle func(*replay, *Event) error) func(*replay, *types.Log) error {
	return func(r *replay, log *types.Log) error {
		event, err := unpack(log)
		if err != nil {
			return fmt.Errorf("%w: %w", errBadLogs, err)
		}
		return handle(r, event)
	}
}

func (r *replay) apply(log *types.Log) error {
	if len(log.Topics) == 0 {
		return errBadLogs
	}
	if handle, matters := handlers[log.Topics[0]]; matters {
		return handle(r, log)
	}
	return nil
}

func placeOf(log *types.Log) repair.Place {
	return repair.Place{Block: log.BlockNumber, Tx: log.TxHash}
}

// account notes a change of the Vault's balance or of the supply: the token's events add it, and the bridge's take it off.
func (r *replay) account(block uint64, change int64) {
	if r.end.Unexplained[block] += change; r.end.Unexplained[block] == 0 {
		delete(r.end.Unexplained, block)
	}
}

// explain accounts for what queueing or crediting an entry does.
func (r *replay) explain(block uint64, entry protocol.Entry) {
	if entry.Kind == protocol.Deposit { // It fills the Vault, and then raises the supply.
		r.account(block, -int64(entry.Amount))
	} else {
		r.account(block, int64(entry.Amount))
	}
}

func (r *replay) queued(log *types.Log) error {
	queued, err := r.bridge.ParseQueued(log)
	if err != nil {
		return err
	}
	tip, lane := &r.tips[queued.Lane], &r.out.Lanes[queued.Lane]
	if queued.Before != *tip {
		return fmt.Errorf("%w: entry %d of lane %d does not follow the one before", errBadLogs, queued.Before.Count+1, queued.Lane)
	}
	*tip = tip.Extend(queued.Entry)
	lane.Sent = append(lane.Sent, repair.Sent{Entry: queued.Entry, Hash: tip.Hash, Place: placeOf(log)})

	if queued.Kind != protocol.Refund {
		r.explain(log.BlockNumber, queued.Entry)
		return nil
	}
	if r.notes[queued.Lane][queued.Detail].Outcome != repair.Skipped {
		return fmt.Errorf("%w: a refund follows no skip", errBadLogs)
	}
	return r.note(uint8(queued.Lane), queued.Detail, repair.Consumed{Outcome: repair.Skipped, Refund: tip.Count})
}

func (r *replay) note(lane uint8, number uint64, outcome repair.Consumed) error {
	if lane >= protocol.Lanes {
		return errBadLogs
	}
	r.notes[lane][number] = outcome
	return nil
}

func (r *replay) voided(e *bindings.VaultVoided) error {
	return r.note(e.Lane, e.Number, repair.Consumed{Outcome: repair.Voided})
}

func (r *replay) skipped(e *bindings.MinterSkipped) error {
	return r.note(e.Lane, e.Number, repair.Consumed{Outcome: repair.Skipped})
}

func (r *replay) parked(e *bindings.VaultParked) error {
	return r.note(e.Lane, e.Number, repair.Consumed{Outcome: repair.Parked, Debt: r.debtTo(e.Creditor)})
}

func (r *replay) debtTo(creditor common.Address) *repair.Debt {
	if r.unpaid[creditor] == nil {
		r.unpaid[creditor] = &repair.Debt{Creditor: creditor}
	}
	return r.unpaid[creditor]
}

func (r *replay) delivered(e *bindings.VaultDelivered) error {
	entries, err := protocol.UnpackEntries(e.Entries)
	if err != nil || e.Lane >= protocol.Lanes {
		return errors.Join(errBadLogs, err)
	}
	cursor, lane := &r.cursors[e.Lane], &r.in.Lanes[e.Lane]
	for _, entry := range entries {
		*cursor = cursor.Extend(entry)
		consumed := r.notes[e.Lane][cursor.Count]
		consumed.Entry, consumed.After, consumed.Epoch, consumed.Place = entry, *cursor, uint64(len(r.in.Repairs)), placeOf(e.Raw)
		switch {
		case consumed.Outcome == repair.Credited:
			r.explain(consumed.Block, entry)
		case consumed.Outcome == repair.Parked:
			r.owed += entry.Amount
		case consumed.Outcome == repair.Skipped && consumed.Refund == 0:
			return fmt.Errorf("%w: a skip has no refund", errBadLogs)
		}
		if consumed.Outcome != repair.Voided {
			r.values[e.Lane].Add(r.values[e.Lane], big.NewInt(int64(entry.Amount)))
		}
		lane.Consumed = append(lane.Consumed, consumed)
	}
	clear(r.notes[e.Lane])
	if *cursor != (protocol.Position{Count: e.Count, Hash: e.Hash}) {
		return fmt.Errorf("%w: a delivery to lane %d does not follow the one before", errBadLogs, e.Lane)
	}
	return nil
}

func (r *replay) debtPaid(e *bindings.VaultDebtPaid) error {
	r.debtTo(e.Creditor).Paid = true
	delete(r.unpaid, e.Creditor)
	r.owed -= protocol.Amount(e.Amount.Uint64())
	r.account(e.Raw.BlockNumber, e.Amount.Int64())
	return nil
}

func (r *replay) debtVoided(e *bindings.VaultDebtVoided) error {
	r.debtTo(e.Creditor).Struck += protocol.Amount(e.Amount.Uint64())
	r.owed -= protocol.Amount(e.Amount.Uint64())
	return nil
}

func (r *replay) repaired(e *bindings.VaultRepaired) error {
	r.in.Repairs = append(r.in.Repairs, repair.Applied{IInboxRepair: e.Plan, Place: placeOf(e.Raw)})
	for lane, cursor := range e.Plan.Cursors {
		if r.cursors[lane].Hash != e.Plan.Found[lane] {
			return fmt.Errorf("%w: a repair found lane %d elsewhere than they leave it", errBadLogs, lane)
		}
		r.cursors[lane] = protocol.Position{Count: cursor.Count, Hash: cursor.Hash}
		r.values[lane].Set(cursor.Value)
	}
	return nil
}

func (r *replay) pause(log *types.Log) error {
	if !r.paused {
		r.paused, r.end.PausedAt = true, log.BlockNumber
	}
	return nil
}

func (r *replay) resume(log *types.Log) error {
	r.paused = false
	if last := len(r.in.Repairs) - 1; r.resumes[last] == 0 {
		r.resumes[last] = log.BlockNumber
	}
	return nil
}

// verify catches logs that a node left out at the end, or that no later log depends on.
func (r *replay) verify() error {
	status := r.end.Status
	if r.cursors != status.Consumed() || uint64(len(r.in.Repairs)) != status.Epoch || r.paused != status.Paused {
		return fmt.Errorf("%w: they do not add up to the inbox's state", errBadLogs)
	}
	for lane, tip := range r.tips {
		if tip.Hash != status.Outbox[lane].Hash || r.values[lane].Cmp(status.Cursors[lane].Value) != 0 {
			return fmt.Errorf("%w: they do not add up to the state of lane %d", errBadLogs, lane)
		}
	}
	if r.outbound == protocol.Deposits && r.owed != r.snapshot.Owed {
		return fmt.Errorf("%w: they add up to debts of %s, and the Vault owes %s", errBadLogs, r.owed, r.snapshot.Owed)
	}
	return nil
}
