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

// addDelivery gathers the facts about an entry whose number the inbox has consumed. If the entry was skipped, it also
// returns the number of the refund, which the caller must describe.
func (s *snapshot) addDelivery(ctx context.Context, f *transfer.Facts) (refund uint64, err error) {
	lane, number := f.ID.Lane, f.ID.Number
	run := s.delivered[lane]
	if !run.Has(number) {
		if run, _, err = s.findDelivery(ctx, lane, number, s.through[lane], s.inbox.Epoch); err != nil {
			return 0, fmt.Errorf("%s has consumed %s, but the delivery was not found: %w", s.destination.name, f.ID, err)
		}
	}
	f.Delivery = &transfer.Delivery{Entry: run.Entry(number), Tx: s.destinationTx(run.Tx, run.Block, lane)}
	if f.Delivery.Entry != f.Entry {
		return 0, nil
	}
	result := run.Results[number-run.First()]
	f.Delivery.Outcome = result.Outcome
	switch result.Outcome {
	case protocol.Voided:
		err = s.addCopies(ctx, f, run.Block)
	case protocol.Parked:
		err = s.addDebt(ctx, f, run)
	}
	return result.Refund, err
}

// findDelivery returns the latest delivery of a number in an epoch or before it. A later repair may have rewound the end
// of that delivery, so it also returns the last number for which it is the latest.
func (s *snapshot) findDelivery(ctx context.Context, lane int, number, through, epoch uint64) (_ bridge.Run, last uint64, _ error) {
	tip := s.inbox.Cursors[lane]
	if epoch < s.inbox.Epoch {
		repair, err := s.repairOf(ctx, epoch)
		if err != nil {
			return bridge.Run{}, 0, err
		}
		tip = repair.Previous[lane]
	}
	contract, last := s.destination.Bridge, tip.Count
	for ; epoch > 0; epoch-- {
		repair, err := s.repairOf(ctx, epoch-1)
		if err != nil {
			return bridge.Run{}, 0, err
		}
		if number > repair.Cursors[lane].Count {
			contract.DeployedAt = repair.block
			break
		}
		tip, last = repair.Previous[lane], min(last, repair.Cursors[lane].Count)
	}
	key := laneEpoch{lane, epoch}
	if s.inboxLogs[key] == nil {
		s.inboxLogs[key] = &laneLog{contract: contract, lane: lane, event: bridge.DeliveredTopic, tip: bridge.TallyOf(tip)}
	}
	run, err := s.inboxLogs[key].find(ctx, number, through)
	return run, min(last, run.End.Count), err
}

// addDebt finds out whether a payout that a delivery parked has been paid or voided since. The first payment after the
// delivery that leaves nothing owed ends this payout. Parts that were paid before it end none.
func (s *snapshot) addDebt(ctx context.Context, f *transfer.Facts, delivery bridge.Run) error {
	debt, err := s.debtSince(ctx, f.Entry.Recipient, delivery.Block)
	if err != nil {
		return err
	}
	var payment *types.Log
	left := debt.owed         // what was owed when the payment was made, or now
	var parts protocol.Amount // what was paid of the debt between the delivery and then
	for i, log := range debt.payments {
		if isAfter(log.BlockNumber, log.Index, delivery.Block, delivery.Index) {
			paid, _ := bridge.ParseDebt(&log) // debtSince has parsed it.
			if paid.Remaining == 0 {
				payment, left, parts = &debt.payments[i], protocol.Amount(-paid.Change), 0
			} else {
				parts += protocol.Amount(-paid.Change)
			}
		}
	}

	// Apart from a payment, only a repair reduces a debt. It names the creditor and a sum, and not the payouts.
	strikes, err := s.strikesSince(ctx, f.Entry.Recipient, delivery.Block)
	if err != nil {
		return err
	}
	var struck int64
	var last, lastChange transfer.Tx // the last strike, and the last strike or restoration
	until := payment                 // After it, only a restoration can still change what became of this payout.
	for _, r := range strikes {
		if payment != nil && r.amount < 0 && isAfter(r.block, r.index, payment.BlockNumber, payment.Index) {
			until = nil
		}
		if isAfter(r.block, r.index, delivery.Block, delivery.Index) && (payment == nil || isAfter(payment.BlockNumber, payment.Index, r.block, r.index)) {
			if r.block > lastChange.Block {
				lastChange = s.destinationTx(r.tx, r.block, protocol.Lanes-1)
			}
			if struck += r.amount; r.amount > 0 && r.block > last.Block {
				last = s.destinationTx(r.tx, r.block, protocol.Lanes-1)
			}
		}
	}
	voided := left+parts < f.Entry.Amount
	if voided && struck <= 0 {
		return fmt.Errorf("%s was parked, but is neither owed nor paid: the ledger changed while it was being read; ask again", f.ID)
	}
	// Of the payouts that stay delivered, a sound repair strikes only the refunds of forgeries, less any part that has been paid.
	// It may set them off against a sum that it restores.
	isForged, mayBeRestored := false, until != payment
	if (!voided || mayBeRestored) && lastChange.Block > 0 && f.Entry.Kind == protocol.Refund {
		if isForged, err = s.refundsForgery(ctx, f); err != nil {
			return err
		}
	}
	if isForged {
		voided, last = true, cmp.Or(last, lastChange)
	} else if (!voided || mayBeRestored) && last.Block > 0 {
		end, err := s.fateOf(ctx, f, until)
		if err != nil {
			return err
		}
		if voided, payment = end != nil && end.isRepair, nil; voided {
			last = s.destinationTx(end.log.TxHash, end.log.BlockNumber, protocol.Lanes-1)
		} else if end != nil {
			payment = &end.log
		}
	}
	if voided && !isForged {
		if err := s.checkStillStruck(ctx, f); err != nil {
			return err
		}
	}
	if voided {
		f.Delivery.DebtVoided, f.Repair = true, last
	} else if payment != nil {
		f.Delivery.DebtPayment = new(s.destinationTx(payment.TxHash, payment.BlockNumber, f.ID.Lane))
	} else if debt.owed == 0 {
		return fmt.Errorf("%w whether %s was paid: its recipient was paid a part of its debt, and a repair struck the rest", ErrCannotTell, f.ID)
	}
	return nil
}

func isAfter(block uint64, index uint, otherBlock uint64, otherIndex uint) bool {
	return block > otherBlock || block == otherBlock && index > otherIndex
}

// strike is what one repair took off a creditor's debt. It is negative if the repair restored that much.
type strike struct {
	repair
	amount int64
}

// strikesSince lists the repairs that have reduced a debt from a block on, in this Vault or in its successors.
func (s *snapshot) strikesSince(ctx context.Context, creditor common.Address, from uint64) (strikes []strike, _ error) {
	payers, err := s.debtPayers(ctx)
	if err != nil {
		return nil, err
	}
	for _, payer := range payers {
		of := s
		if payer != s.destination.contract {
			of = &snapshot{destination: s.destination.of(payer)}
			if of.inbox, err = of.destination.Status(ctx, s.destination.head.Hash); err != nil {
				return nil, err
			}
		}
		for epoch, block := of.inbox.Epoch, of.inbox.RepairedAt; epoch > 0 && block >= from; epoch-- {
			r, err := of.repairOf(ctx, epoch-1)
			if err != nil {
				return nil, err
			}
			for _, debt := range r.Struck {
				if debt.Creditor == creditor {
					strikes = append(strikes, strike{r, debt.Amount.Int64()})
				}
			}
			block = r.PreviousRepairAt
		}
	}
	return strikes, nil
}

var (
	errUnrepaired = errors.New("has been repaired too")
	errSurplus    = errors.New("it refunds one of several copies of a deposit, and not all of them stand")
)

// refundsForgery reports whether a refund is that of a deposit which the Vault's outbox does not have.
func (s *snapshot) refundsForgery(ctx context.Context, f *transfer.Facts) (bool, error) {
	lane, query := f.ID.Lane, filter(s.source.contract)
	query.Topics = [][]common.Hash{bridge.DeliveryTopics, {{common.HashLength - 1: byte(lane)}}}
	logs, err := s.source.RPC.Logs(ctx, between(query, f.Source.Block, f.Source.Block))
	if err != nil {
		return false, err
	}
	events, err := s.source.Decode(logs)
	if err != nil {
		return false, err
	}
	for _, event := range events {
		skip, _ := event.Value.(bridge.Delivery)
		i := slices.IndexFunc(skip.Results, func(r bridge.Result) bool { return r.Outcome.Skipped() && r.Refund == f.ID.Number })
		if i < 0 {
			continue
		}
		number, tip := skip.First()+uint64(i), s.inbox.Outbox[lane]
		deposits := &laneLog{contract: s.destination.Bridge, lane: lane, event: bridge.QueuedTopic, tip: bridge.TallyOf(tip)}
		if number <= tip.Count {
			if run, err := deposits.find(ctx, number, number); err != nil || run.Entry(number) == skip.Entry(number) {
				return false, err
			}
		}
		displaced, err := s.wasDisplaced(ctx, deposits, skip.Entry(number), f)
		if err == nil && !displaced && s.outbox.RepairedAt < f.Source.Block { // Only Brindle's repair marks a displaced deposit.
			err = fmt.Errorf("%w whether a repair has voided %s, until %s %w", ErrCannotTell, f.ID, s.source.name, errUnrepaired)
		}
		return !displaced, err
	}
	return false, fmt.Errorf("block %d has the delivery that sent %s: %w", f.Source.Block, f.ID, errNoLog)
}

// wasDisplaced reports whether an entry that Brindle skipped with a refund was a copy of a true deposit, which a repair has
// voided since. Equal deposits have the same copies, so there must be a deposit for each. The snapshot is one of payouts.
//
// With too few deposits, each still makes one copy true: a minted one, or else the oldest. If that is this one, the error is errSurplus,
// since no log says which copies the plan has let stand.
func (s *snapshot) wasDisplaced(ctx context.Context, deposits *laneLog, skipped protocol.Entry, refund *transfer.Facts) (bool, error) {
	brindle := &snapshot{destination: s.source, inbox: s.outbox, rule: s.sourceRule, inboxLogs: map[laneEpoch]*laneLog{}, rewinds: map[voidWord][]rewound{}}
	originals, in := map[uint64]bool{}, refund.Source
	var doubt error
	for epoch, at := s.outbox.Epoch, s.outbox.RepairedAt; epoch > 0 && at >= in.Block; epoch-- {
		r, err := brindle.repairOf(ctx, epoch-1)
		if err != nil {
			return false, err
		}
		for _, word := range r.Voids {
			for bit := range word.Bits.BitLen() {
				number := word.Index*marksPerWord + uint64(bit)
				if int(word.Lane) != deposits.lane || word.Bits.Bit(bit) == 0 || number == 0 || number > deposits.tip.Count {
					continue
				}
				run, err := deposits.find(ctx, number, number+marksPerWord)
				if err != nil {
					return false, err
				}
				void := transfer.Facts{ID: transfer.ID{Lane: deposits.lane, Number: number}, Entry: run.Entry(number)}
				if skipped.Detail = void.Entry.Detail; skipped != void.Entry {
					continue
				}
				if err := brindle.addCopies(ctx, &void, r.block); err != nil {
					return false, err
				}
				if slices.ContainsFunc(void.Copies, func(c transfer.Copy) bool { return c.Tx == in.Hash }) {
					if originals[number] = true; len(originals) >= len(void.Copies) {
						return true, nil
					}
					if len(originals) > copiesAhead(brindle.rewinds[voidWord{deposits.lane, word.Index, void.Repair.Block}], skipped, refund.ID.Number) {
						doubt = fmt.Errorf("%w whether a repair has voided %s: %w", ErrCannotTell, refund.ID, errSurplus)
					}
				}
			}
		}
		at = r.PreviousRepairAt
	}
	return false, doubt
}

// copiesAhead counts the copies of a deposit that were minted, or refunded before a given refund.
func copiesAhead(candidates []rewound, deposit protocol.Entry, refund uint64) (count int) {
	for _, c := range candidates {
		if c.Detail = deposit.Detail; c.Entry == deposit && (c.Outcome == protocol.Credited || c.Outcome.Skipped() && c.refund < refund) {
			count++
		}
	}
	return count
}

// debtSince reads what a creditor is owed, and its payments from a block on. A debt that has not been paid costs no log
// query. Otherwise a round of queries finds at least one payment, and skips the blocks between payments.
//
// SECURITY: the Vault's state names the last payment, and each payment names the one before, so none can be left out.
func (s *snapshot) debtSince(ctx context.Context, address common.Address, from uint64) (debt debtHistory, err error) {
	if debt, known := s.debts[debtKey{address, from}]; known {
		return debt, nil
	}
	holder, query := s.destination.Bridge, filter(s.destination.contract, bridge.DebtPaidTopic, addressTopic(address))
	if query.Addresses, err = s.debtPayers(ctx); err != nil {
		return debtHistory{}, err
	}
	holder.Bridge = query.Addresses[0]
	creditor, err := holder.Creditor(ctx, s.destination.head.Hash, address)
	if err != nil {
		return debtHistory{}, err
	}
	debt.owed = creditor.Owed
	reader := newRangeReader(holder.RPC, query, true)
	for next, block := creditor.Payments, creditor.PaidAt; next > 0 && block >= from; {
		logs, _, err := reader.read(ctx, from, block)
		if err != nil { // One block can have more of them than a reply holds.
			page, numbers := between(query, block, block), make([]common.Hash, min(next, protocol.ChunkSize))
			for i := range numbers {
				numbers[i] = common.BigToHash(bigOf(next - uint64(i)))
			}
			page.Topics = append(slices.Clip(page.Topics), numbers)
			if logs, err = holder.RPC.Logs(ctx, page); err != nil {
				return debtHistory{}, err
			}
			slices.Reverse(logs)
		}
		found := len(debt.payments)
		for _, log := range logs {
			if payment, err := bridge.ParseDebt(&log); err == nil && payment.Payment == next && log.BlockNumber == block {
				debt.payments, next, block = append(debt.payments, log), next-1, payment.PreviousPaidAt
			}
		}
		if len(debt.payments) == found {
			return debtHistory{}, fmt.Errorf("the debt to %s was paid in block %d, but %w", address, block, errNoLog)
		}
	}
	s.debts[debtKey{address, from}] = debt
	return debt, nil
}

// debtPayers lists the Vaults that can have paid this one's debts, starting with the one that now holds them.
func (s *snapshot) debtPayers(ctx context.Context) ([]common.Address, error) {
	if s.inbox.InPhase() != bridge.Retired {
		return []common.Address{s.destination.contract}, nil
	}
	return endpointsOf(ctx, s.destination.RPC, s.inbox.References, s.destination.head)
}

func (s *snapshot) destinationTx(tx common.Hash, block uint64, lane int) transfer.Tx {
	return transfer.NewTx(tx, block, s.destination.head.Number, s.rule.Required(lane, block))
}
