package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A repair names a creditor and a sum. If that is more than the forgeries among the creditor's payouts, the repair was wrong and has
// struck true ones. This file picks them much as the index does.

// standing is what is known of a parked payout.
type standing int

const (
	unexamined standing = iota
	genuine
	suspect // It was rewound.
	forged  // It refunds a forgery. It stands until a repair changes the debt.
)

// debtStep is one change to a creditor's debt. A repair's has only the place and the transaction in its log.
type debtStep struct {
	bridge.Debt
	log      types.Log
	isRepair bool
	standing standing
	isSpared bool // The other payouts that were struck with it cover the sum.
}

type debtSpan struct {
	debtKey
	until *types.Log
}

func (d *debtStep) isParked() bool { return !d.Paid && !d.isRepair }

// fateOf returns the payment or the repair that ended a parked payout, or nil if it is still owed. It reads as far as a payment that
// left nothing, or to the head if that is nil.
func (s *snapshot) fateOf(ctx context.Context, f *transfer.Facts, until *types.Log) (*debtStep, error) {
	steps, i, err := s.stepsAround(ctx, f, until)
	if err != nil {
		return nil, err
	}
	if ends, _, struckAny := replayDebt(steps, genuine); !struckAny {
		return ends[steps[i]], nil
	}
	if err := s.examineAll(ctx, steps); err != nil {
		return nil, err
	}
	ends, madeGood, _ := replayDebt(steps, genuine)
	others, othersMadeGood, _ := replayDebt(steps, suspect)
	if slices.Contains(madeGood, steps[i]) || slices.Contains(othersMadeGood, steps[i]) {
		return nil, fmt.Errorf("%w whether %s was restored: a payout to %s that may be forged was paid, and can have made it good before",
			ErrCannotTell, f.ID, f.Entry.Recipient)
	}
	if ends[steps[i]] != others[steps[i]] {
		return nil, fmt.Errorf("%w whether a repair has voided %s, or a payout of another version of the bridge", ErrCannotTell, f.ID)
	}
	if end := ends[steps[i]]; end != nil && end.isRepair && steps[i].isSpared {
		return nil, fmt.Errorf("%w whether %s was paid: a repair struck a part of its recipient's debt, and other payouts may account for that", ErrCannotTell, f.ID)
	}
	return ends[steps[i]], nil
}

// checkStillStruck returns an error if a payout that a repair has struck may have been made good.
//
// SECURITY: a plan restores only what the creditor still lacks. A forgery that was parked since counts towards that, and no log says so.
func (s *snapshot) checkStillStruck(ctx context.Context, f *transfer.Facts) error {
	if f.Entry.Kind == protocol.Refund {
		switch isForged, err := s.refundsForgery(ctx, f); {
		case errors.Is(err, errSurplus): // It may be true.
		case err != nil && !errors.Is(err, errUnrepaired):
			return err
		case isForged:
			return nil
		}
	}
	steps, i, err := s.stepsAround(ctx, f, nil)
	if err != nil {
		return err
	}
	struckAt := i + slices.IndexFunc(steps[i:], func(d *debtStep) bool { return d.isRepair && d.Change < 0 })
	since := steps[struckAt+1:]
	if err := s.examineAll(ctx, since); err != nil {
		return err
	}
	if slices.ContainsFunc(since, func(d *debtStep) bool { return d.isParked() && d.standing != genuine }) {
		return fmt.Errorf("%w whether %s is owed: a repair struck it, but a later payout to %s that may be forged can have made that good",
			ErrCannotTell, f.ID, f.Entry.Recipient)
	}
	return nil
}

// stepsAround returns the changes to the debt that a parked payout is part of, and which of them it is.
func (s *snapshot) stepsAround(ctx context.Context, f *transfer.Facts, until *types.Log) ([]*debtStep, int, error) {
	span := debtSpan{debtKey{f.Entry.Recipient, f.Delivery.Tx.Block}, until}
	steps, known := s.debtSteps[span]
	if !known {
		var err error
		if steps, err = s.readDebtSteps(ctx, span.debtKey, until); err != nil {
			return nil, 0, err
		}
		s.debtSteps[span] = steps
	}
	i := slices.IndexFunc(steps, func(d *debtStep) bool {
		return d.isParked() && d.log.TxHash == f.Delivery.Tx.Hash && d.Lane == f.ID.Lane && d.Number == f.ID.Number
	})
	if i < 0 {
		return nil, 0, fmt.Errorf("%s was parked, but %w", f.ID, errNoLog)
	}
	return steps, i, nil
}

func (s *snapshot) examineAll(ctx context.Context, steps []*debtStep) (err error) {
	for _, step := range steps {
		if step.isParked() && step.standing == unexamined && step.log.Address == s.destination.contract {
			if step.standing, err = s.examine(ctx, step); err != nil {
				return err
			}
		}
	}
	return nil
}

// replayDebt returns what ended each payout, taking the unexamined ones as given. Those in madeGood were struck, and a forgery that
// was paid may have covered them in full.
//
// SECURITY: the payouts that stand add up to no more than was paid or is owed.
func replayDebt(steps []*debtStep, given standing) (ends map[*debtStep]*debtStep, madeGood []*debtStep, struckAny bool) {
	ends = map[*debtStep]*debtStep{}
	var open, suspects, struck []*debtStep // Those that are open are newest first.
	var spare, paidSpare int64             // what no genuine payout accounts for, since the last full payment and before it
	var unstruck int64                     // the forged refunds that still stand
	var paidSuspect bool                   // Some of paidSpare may be a forgery.
	for _, step := range steps {
		if step.isRepair {
			spare, unstruck = spare+unstruck, 0
		}
		switch {
		case step.standing == forged:
			suspects, unstruck = append(suspects, step), unstruck+step.Change
		case step.isParked() && cmp.Or(step.standing, given) == suspect:
			suspects, spare = append(suspects, step), spare+step.Change
		case step.isParked():
			open = slices.Insert(open, 0, step)
		case step.Paid && step.Remaining == 0:
			for _, payout := range slices.Concat(open, suspects) {
				ends[payout] = step
			}
			if len(struck) > 0 {
				paidSpare, paidSuspect = paidSpare+spare, paidSuspect || len(suspects) > 0
			}
			open, suspects, spare, unstruck = nil, nil, 0, 0
		case step.Paid:
		case step.Change < 0:
			for spare += step.Change; spare < 0 && len(open) > 0; struckAny = true {
				i := max(0, slices.IndexFunc(open, func(d *debtStep) bool { return d.Change == -spare }))
				ends[open[i]], struck, spare = step, append(struck, open[i]), spare+open[i].Change
				open = slices.Delete(open, i, i+1)
			}
			for _, payout := range struck {
				if ends[payout] == step {
					payout.isSpared = payout.Change <= spare
				}
			}
		default:
			spare += step.Change
			slices.SortFunc(struck, inLedgerOrder)
			struck = slices.DeleteFunc(struck, func(payout *debtStep) bool {
				if payout.Change > spare+paidSpare {
					return false
				}
				paid := min(payout.Change, paidSpare)
				if paidSuspect && paid == payout.Change {
					madeGood = append(madeGood, payout)
				}
				open, spare, paidSpare = append(open, payout), spare-payout.Change+paid, paidSpare-paid
				delete(ends, payout)
				return true
			})
			slices.SortFunc(open, func(a, b *debtStep) int { return inLedgerOrder(b, a) })
		}
	}
	return ends, madeGood, struckAny
}

func inLedgerOrder(a, b *debtStep) int {
	return cmp.Or(cmp.Compare(a.log.BlockNumber, b.log.BlockNumber), cmp.Compare(a.log.Index, b.log.Index))
}

// readDebtSteps lists the changes to a debt, oldest first, since it was last zero before a block.
//
// SECURITY: they must add up to the debt, so no log can be left out.
func (s *snapshot) readDebtSteps(ctx context.Context, key debtKey, until *types.Log) (steps []*debtStep, err error) {
	query := filter(s.destination.contract, bridge.ParkedTopic, common.Hash{}, common.Hash{}, addressTopic(key.creditor))
	if query.Addresses, err = s.debtPayers(ctx); err != nil {
		return nil, err
	}
	debt, err := s.debtSince(ctx, key.creditor, key.block)
	if err != nil {
		return nil, err
	}
	owed, to, first := int64(debt.owed), s.destination.head.Number, s.destination.DeployedAt
	if until != nil {
		owed, to = 0, until.BlockNumber
	}
	incomplete := fmt.Errorf("the debt to %s does not add up: %w", key.creditor, errNoLog)
	isRestored := false // A restoration may undo any earlier strike.
	beginsAfter := func(block uint64) bool { return owed == 0 && block < key.block && !isRestored }
	for reader, from := newRangeReader(s.destination.RPC, query, true), to+1; from > first && !beginsAfter(to); to = from - 1 {
		parked, blocks, err := reader.read(ctx, first, to)
		if err != nil {
			return nil, err
		}
		from -= blocks
		round, err := s.stepsSince(ctx, key.creditor, from, parked)
		if err != nil {
			return nil, err
		}
		for _, step := range slices.Backward(round) {
			switch at := step.log; {
			case at.BlockNumber > to || beginsAfter(at.BlockNumber):
			case until != nil && isAfter(at.BlockNumber, at.Index, until.BlockNumber, until.Index):
			case owed < 0 || step.Paid && owed != int64(step.Remaining):
				return nil, incomplete
			default:
				steps, owed, isRestored = append(steps, step), owed-step.Change, isRestored || step.isRepair && step.Change > 0
			}
		}
	}
	if owed != 0 {
		if inherited, err := s.inheritedDebt(ctx, key.creditor); err != nil || int64(inherited) != owed {
			return nil, cmp.Or(err, incomplete)
		}
		steps = append(steps, &debtStep{Debt: bridge.Debt{Change: owed}})
	}
	slices.Reverse(steps)
	return steps, nil
}

// stepsSince puts some Parked logs in order with the payments and the repairs from a block on.
func (s *snapshot) stepsSince(ctx context.Context, creditor common.Address, from uint64, parked []types.Log) (steps []*debtStep, _ error) {
	debt, err := s.debtSince(ctx, creditor, from)
	if err != nil {
		return nil, err
	}
	strikes, err := s.strikesSince(ctx, creditor, from)
	if err != nil {
		return nil, err
	}
	for _, r := range strikes {
		log := types.Log{BlockNumber: r.block, Index: r.index, TxHash: r.tx}
		steps = append(steps, &debtStep{Debt: bridge.Debt{Change: -r.amount}, log: log, isRepair: true})
	}
	for _, log := range slices.Concat(parked, debt.payments) {
		step := &debtStep{log: log}
		if step.Debt, err = bridge.ParseDebt(&log); err != nil {
			return nil, err
		}
		for epoch, at := s.inbox.Epoch, s.inbox.RepairedAt; step.isParked() && log.Address == s.destination.contract && epoch > 0 && at >= log.BlockNumber; epoch-- {
			r, err := s.repairOf(ctx, epoch-1)
			if err != nil {
				return nil, err
			}
			if at = r.PreviousRepairAt; step.Lane < protocol.Lanes && isAfter(r.block, r.index, log.BlockNumber, log.Index) && r.Cursors[step.Lane].Count < step.Number {
				step.standing = suspect
			}
		}
		steps = append(steps, step)
	}
	slices.SortStableFunc(steps, inLedgerOrder)
	return steps, nil
}

// inheritedDebt returns what the previous Vault, if any, owed a creditor when it handed over.
func (s *snapshot) inheritedDebt(ctx context.Context, creditor common.Address) (_ protocol.Amount, err error) {
	previous := s.destination.Bridge
	previous.Bridge, err = bridge.View(ctx, previous.RPC, s.destination.contract, s.destination.head.Hash, vault.PackPredecessor(), vault.UnpackPredecessor)
	if err != nil || previous.Bridge == (common.Address{}) {
		return 0, err
	}
	debt, err := previous.Creditor(ctx, s.destination.head.Hash, creditor)
	return debt.Owed, err
}

// examine finds the standing of a payout that this Vault has parked, and not rewound.
func (s *snapshot) examine(ctx context.Context, parked *debtStep) (standing, error) {
	lane, number := parked.Lane, parked.Number
	if lane >= protocol.Lanes || number == 0 || number > s.outbox.Outbox[lane].Count {
		return suspect, nil
	}
	sent, err := s.outboxLogs[lane].find(ctx, number, number)
	if err != nil {
		return unexamined, err
	}
	f := transfer.Facts{ID: transfer.ID{Direction: s.route.Direction, Lane: lane, Number: number}, Entry: sent.Entry(number), Source: s.sourceTx(sent.Tx, sent.Block, lane)}
	if f.Entry.Recipient != parked.Creditor || int64(f.Entry.Amount) != parked.Change {
		return suspect, nil
	}
	if f.Entry.Kind != protocol.Refund {
		return genuine, nil
	}
	isForged, err := s.refundsForgery(ctx, &f)
	if isForged && (err == nil || errors.Is(err, errUnrepaired) || errors.Is(err, errSurplus)) {
		return forged, nil
	}
	return genuine, err
}
