package following

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/gather"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The Escrow's state says what became of a debt. This file finds the transactions that did it, and what they sent.

// place is where a log is in its ledger.
type place struct {
	block uint64
	index uint
	tx    common.Hash
}

func placeOf(log *types.Log) place { return place{log.BlockNumber, log.Index, log.TxHash} }

func (p place) isAfter(other place) bool {
	return p.block > other.block || p.block == other.block && p.index > other.index
}

type loggedDebt struct {
	bridge.Debt
	place
}

// debtPayments are one creditor's payments, newest first, as far as they have been read.
type debtPayments struct {
	found []loggedDebt
	next  uint64 // the block of the one before those
}

func overlap(a, b bridge.Range) (start, amount protocol.Amount) {
	start, end := max(a.Position, b.Position), min(a.Position+a.Amount, b.Position+b.Amount)
	return start, end - min(start, end)
}

func overlapOfAll(ranges []bridge.Range, other bridge.Range) (sum protocol.Amount) {
	for _, r := range ranges {
		_, amount := overlap(r, other)
		sum += amount
	}
	return sum
}

// withMoved adds to some ranges the parts of them that lie in from, moved so that from begins at a position.
func withMoved(ranges []bridge.Range, from bridge.Range, to protocol.Amount) []bridge.Range {
	for _, r := range ranges {
		if start, amount := overlap(r, from); amount > 0 {
			ranges = append(ranges, bridge.Range{Creditor: r.Creditor, Position: to + start - from.Position, Amount: amount})
		}
	}
	return ranges
}

// settlementsOf returns what was done to a range of a creditor's line, oldest first. It reads no log of a debt that is whole.
func (s *Snapshot) settlementsOf(ctx context.Context, debt bridge.Range, lane int) ([]gather.Settlement, error) {
	fate, err := s.Destination.Fate(ctx, s.Destination.Head.Hash, debt)
	if err != nil || (fate.Owed == debt.Amount && !s.isRecent(s.Inbox.CorrectedAt, lane)) {
		return nil, err
	}
	corrections, err := s.correctionsOf(ctx, debt.Creditor)
	if err != nil {
		return nil, err
	}
	var parts []loggedDebt
	var struck protocol.Amount
	ranges := []bridge.Range{debt}
	for _, c := range corrections {
		part := overlapOfAll(ranges, c.Range)
		if c.Kind == bridge.DebtRestored {
			ranges, struck = withMoved(ranges, c.Range, c.NewPosition), struck-part
		} else {
			struck += part
		}
		if c.Amount = part; part > 0 {
			parts = append(parts, c)
		}
	}
	if struck != fate.Struck {
		return nil, fmt.Errorf("a repair struck a debt to %s: %w", debt.Creditor, reading.ErrNoLog)
	}
	for i, left := 0, fate.Paid; left > 0; i++ { // It goes back through the creditor's payments until they add up.
		payment, err := s.debtPayment(ctx, debt.Creditor, i)
		if err != nil {
			return nil, err
		}
		if payment.Amount = min(overlapOfAll(ranges, payment.Range), left); payment.Amount > 0 {
			parts, left = append(parts, payment), left-payment.Amount
		}
	}
	slices.SortFunc(parts, func(a, b loggedDebt) int { return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(a.index, b.index)) })
	settlements := make([]gather.Settlement, len(parts))
	for i, part := range parts {
		settlements[i] = gather.Settlement{
			Kind: part.Kind, Amount: part.Amount, Tx: s.destinationTx(part.tx, part.block, lane), Deep: s.destinationTx(part.tx, part.block, protocol.Lanes-1),
		}
		if part.Kind == bridge.DebtPaid && err == nil {
			settlements[i].Ratio, err = s.ratioAt(ctx, part.place)
		}
	}
	return settlements, err
}

// addDebt is for a payout whose facts are not gathered from an outbox. It was parked at a position of a creditor's line.
func (s *Snapshot) addDebt(ctx context.Context, f *transfer.Facts, position protocol.Amount) error {
	settlements, err := s.settlementsOf(ctx, bridge.Range{Creditor: gather.Payee(f.Entry), Position: position, Amount: f.Entry.Amount}, f.ID.Lane)
	gather.AddDebt(f, settlements)
	return err
}

// isRecent reports whether a block of the destination lacks a lane's confirmations.
func (s *Snapshot) isRecent(block uint64, lane int) bool {
	return !s.destinationTx(common.Hash{}, block, lane).Confirmations.Reached()
}

// debtPayment returns the payment to a creditor that has so many after it. Each names the block of the one before, so the
// time between them costs nothing.
func (s *Snapshot) debtPayment(ctx context.Context, creditor common.Address, later int) (loggedDebt, error) {
	v, payments := s.Destination, s.payments[creditor]
	if payments == nil {
		line, err := v.Creditor(ctx, v.Head.Hash, creditor)
		if err != nil {
			return loggedDebt{}, err
		}
		payments = &debtPayments{next: line.PaidAt}
		s.payments[creditor] = payments
	}
	if block := payments.next; later >= len(payments.found) && block >= max(v.DeployedAt, 1) {
		query := reading.Filter([]common.Address{v.Custodian}, bridge.DebtPaidTopic, reading.AddressTopic(creditor))
		logs, _, err := reading.NewRangeReader(v.RPC, query).Read(ctx, v.DeployedAt, block)
		if err != nil { // One block can have more of them than a reply holds.
			if logs, err = v.PaymentsIn(ctx, v.Head.Hash, block); err != nil {
				return loggedDebt{}, err
			}
			slices.Reverse(logs)
		}
		for i := range logs {
			if debt, err := bridge.ParseDebt(&logs[i]); err == nil && debt.Creditor == creditor && logs[i].BlockNumber == payments.next {
				payments.found, payments.next = append(payments.found, loggedDebt{debt, placeOf(&logs[i])}), debt.PreviousPaidAt
			}
		}
		if n := len(payments.found); n > 0 && payments.next >= payments.found[n-1].block {
			payments.next = 0 // One of that block's logs is missing, and reading it again would count the others twice.
		}
	}
	if later >= len(payments.found) {
		return loggedDebt{}, fmt.Errorf("a debt to %s was paid, but %w", creditor, reading.ErrNoLog)
	}
	return payments.found[later], nil
}

// correctionsOf returns what was struck from a creditor's line or restored to it, oldest first. It costs two requests for
// each block in which the admin corrected the Escrow.
func (s *Snapshot) correctionsOf(ctx context.Context, creditor common.Address) ([]loggedDebt, error) {
	v := s.Destination
	return s.corrections.Get(ctx, creditor, func() (found []loggedDebt, _ error) {
		topics := [][][]common.Hash{{{bridge.CorrectedTopic}}, {{bridge.DebtStruckTopic, bridge.DebtRestoredTopic}, {reading.AddressTopic(creditor)}}}
		for block := s.Inbox.CorrectedAt; block != 0; {
			pages, err := ethrpc.Each(ctx, v.RPC, len(topics), func(ctx context.Context, i int) ([]types.Log, error) {
				return v.RPC.Logs(ctx, reading.Between(ethereum.FilterQuery{Addresses: []common.Address{v.Custodian}, Topics: topics[i]}, block, block))
			})
			events, undecoded := v.Decode(slices.Concat(pages...))
			if err := cmp.Or(err, undecoded); err != nil {
				return nil, err
			}
			previous := block
			for _, event := range slices.Backward(events) {
				switch value := event.Value.(type) {
				case bridge.Correction:
					previous = min(previous, value.PreviousAt)
				case bridge.Debt:
					found = append(found, loggedDebt{value, placeOf(event.Log)})
				}
			}
			if previous == block {
				return nil, fmt.Errorf("block %d has a correction of the Escrow: %w", block, reading.ErrNoLog)
			}
			block = previous
		}
		slices.Reverse(found)
		return found, nil
	})
}

// ratioAt returns the share of its face value at which the Escrow paid a claim at some place in its logs.
func (s *Snapshot) ratioAt(ctx context.Context, at place) (bridge.Ratio, error) {
	v, ratio := s.Destination, bridge.Ratio(s.Books.Ratio)
	for ratio.IsShared() && ratio.SharedAt >= at.block {
		block := ratio.SharedAt
		logs, err := s.lossesShared.Get(ctx, block, func() ([]types.Log, error) {
			return v.RPC.Logs(ctx, reading.Between(reading.Filter([]common.Address{v.Custodian}, bridge.LossSharedTopic), block, block))
		})
		if err != nil {
			return ratio, err
		}
		for _, log := range slices.Backward(logs) {
			event, err := bridge.Escrow.UnpackLossSharedEvent(&log)
			if err != nil || at.isAfter(placeOf(&log)) {
				return ratio, err
			}
			ratio = bridge.Ratio(event.Previous)
		}
		if ratio.SharedAt >= block {
			return ratio, fmt.Errorf("a loss was shared in block %d: %w", block, reading.ErrNoLog)
		}
	}
	return ratio, nil
}

// traceDebtPayment describes the parked payouts whose last part a payment paid.
func (tr *tracer) traceDebtPayment(ctx context.Context, debt bridge.Debt, paid *types.Log) (transfers []transfer.Transfer, _ error) {
	s, err := tr.snapshot(ctx, protocol.Payouts)
	if err != nil {
		return nil, err
	}
	corrections, err := s.correctionsOf(ctx, debt.Creditor)
	if err != nil {
		return nil, err
	}
	v, ranges, inherited := s.Destination, []bridge.Range{debt.Range}, bridge.Range{}
	for _, c := range slices.Backward(corrections) {
		if c.Kind == bridge.DebtRestored {
			ranges = withMoved(ranges, bridge.Range{Position: c.NewPosition, Amount: c.Amount}, c.Position)
		}
	}
	if v.Version1 != (common.Address{}) { // What version 1 owed heads the line, and is no payout of this bridge.
		if inherited.Amount, err = v.Amount(ctx, v.Version1, bridge.Escrow.PackOwed(debt.Creditor)); err != nil {
			return nil, err
		}
	}
	left := debt.Amount - overlapOfAll(ranges, inherited)
	if left == 0 {
		return nil, nil
	}
	query := reading.Filter([]common.Address{v.Custodian}, bridge.ParkedTopic, common.Hash{}, common.Hash{}, reading.AddressTopic(debt.Creditor))
	err = v.SearchBack(ctx, query, paid.BlockNumber, func(log *types.Log) (bool, error) {
		parked, err := bridge.ParseDebt(log)
		part := min(overlapOfAll(ranges, parked.Range), left)
		if err != nil || part == 0 {
			return false, err
		}
		t, err := tr.byID(ctx, transfer.ID{Direction: protocol.Payouts, Lane: parked.Lane, Number: parked.Number})
		if err != nil && !errors.Is(err, reading.ErrUnknown) { // A forged payout is unknown, or has another's number.
			return false, err
		}
		if err == nil && t.Destination != nil && t.Destination.Hash == paid.TxHash {
			transfers = append(transfers, t)
		}
		left -= part
		return left == 0, nil
	})
	if err != nil {
		return nil, fmt.Errorf("it paid a debt to %s, whose transfers were not all found: %w", debt.Creditor, err)
	}
	slices.Reverse(transfers)
	return transfers, nil
}

// PaymentInFull returns the transaction that paid off a debt between two readings of its record.
func PaymentInFull(ctx context.Context, v *reading.View, before, now bridge.Creditor) (common.Hash, error) {
	if now.PaidAt > before.PaidAt {
		s := &Snapshot{Destination: v, payments: map[common.Address]*debtPayments{now.Address: {next: now.PaidAt}}}
		paid, err := s.debtPayment(ctx, now.Address, 0)
		if err != nil {
			return common.Hash{}, fmt.Errorf("the debt is gone, but its payment was not found: %w", err)
		}
		if state, err := v.State(ctx); err != nil || paid.Position+paid.Amount == now.Length || state.CorrectedAt < paid.block {
			return paid.tx, err
		}
	}
	return common.Hash{}, fmt.Errorf("the debt to %s is gone, but was not paid in full: a repair or a reorg has undone it", now.Address)
}
