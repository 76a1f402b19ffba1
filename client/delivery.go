package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// delivery is one lane's part of a transaction that fed the inbox.
type delivery struct {
	log     *types.Log // the Delivered event
	first   uint64     // the number of entries[0]
	entries []protocol.Entry
	receipt *receipt // read only of a delivery that is of use
}

func parseDelivery(log *types.Log) (*delivery, error) {
	event, err := chain.Endpoint.UnpackDeliveredEvent(log)
	if err != nil {
		return nil, fmt.Errorf("decode a Delivered event: %w", err)
	}
	entries, err := protocol.UnpackEntries(event.Entries)
	return &delivery{log: log, first: event.Count + 1 - uint64(len(entries)), entries: entries}, err
}

// compare is negative if the delivery ended before a number, positive if it began after it, and otherwise zero.
func (d *delivery) compare(number uint64) int {
	switch {
	case number < d.first:
		return 1
	case number-d.first >= uint64(len(d.entries)):
		return -1
	}
	return 0
}

func (d *delivery) carried(entry chain.Queued) bool {
	number := entry.Before.Count + 1
	return d != nil && d.compare(number) == 0 && d.entries[number-d.first] == entry.Entry
}

// traceDelivery tells what became of an entry whose number the inbox has consumed.
func (v *view) traceDelivery(ctx context.Context, t *Transfer, entry chain.Queued) (refund *types.Log, err error) {
	d, err := v.findDelivery(ctx, entry)
	if err != nil {
		return nil, fmt.Errorf("%s has consumed %s, but the delivery was not found: %w", v.destination.name, t.ID, err)
	}
	// SECURITY: a consumed number is no payment. After a forgery or a too-deep reorg it was somebody else's.
	if !d.carried(entry) {
		t.SetDisplaced()
		return nil, nil
	}
	if d.receipt == nil {
		if d.receipt, err = v.destination.receipt(ctx, d.log.TxHash); err != nil {
			return nil, err
		}
	}
	if d.receipt.BlockHash != d.log.BlockHash {
		return nil, errShifted
	}
	t.Signatures.Have, t.Destination = t.Signatures.Need, v.destinationTx(d.log, entry.Lane)

	exception := d.receipt.exception(v.destination, t.ID)
	switch {
	case exception == nil && entry.Kind == protocol.Deposit:
		t.Stage = Minted
	case exception == nil:
		t.Stage = Released
	case exception.Topics[0] == voidedTopic:
		t.Stage = Voided
	case exception.Topics[0] == parkedTopic:
		err = v.traceDebt(ctx, t, exception)
	default:
		return v.traceSkip(t, d.receipt, exception)
	}
	return refund, err
}

func (v *view) findDelivery(ctx context.Context, entry chain.Queued) (found *delivery, err error) {
	if last := v.deliveries[entry.Lane]; last.carried(entry) {
		return last, nil
	}
	l, query := v.destination, v.destination.filter(deliveredTopic, numberTopic(uint64(entry.Lane)))
	compare := func(log *types.Log) (int, error) {
		if found, err = parseDelivery(log); err != nil {
			return 0, err
		}
		return found.compare(entry.Before.Count + 1), nil
	}
	_, err = l.search(ctx, query, v.head.Number, compare)
	if v.inbox.Epoch > 0 && (errors.Is(err, errNoLog) || (err == nil && !found.carried(entry))) {
		// A repair rewinds the numbers, which can lead the search astray.
		_, err = l.newest(ctx, query, l.DeployedAt, v.head.Number, func(log *types.Log) (bool, error) {
			order, err := compare(log)
			return order == 0, err
		})
	}
	if err != nil {
		return nil, err
	}
	v.deliveries[entry.Lane] = found
	return found, nil
}

func (v *view) traceSkip(t *Transfer, delivered *receipt, skipped *types.Log) (refund *types.Log, err error) {
	event, err := minter.UnpackSkippedEvent(skipped)
	if err != nil {
		return nil, fmt.Errorf("decode a Skipped event: %w", err)
	}
	t.Skipped = RecipientRefused
	if event.Reason != 0 {
		t.Skipped = DeadlinePassed
	}
	for _, log := range delivered.of(v.destination, chain.QueuedTopic) {
		if log.Index > skipped.Index {
			return log, nil
		}
	}
	return nil, fmt.Errorf("%s was skipped, but the node's receipt lacks its refund", t.ID)
}

// traceDebt tells whether a payout that was parked has been paid since. The Vault pays a creditor all at once.
func (v *view) traceDebt(ctx context.Context, t *Transfer, parked *types.Log) error {
	l, voided := v.destination, false
	query := l.filter(debtPaidTopic, addressTopic(t.Recipient))
	query.Topics[0] = append(query.Topics[0], debtVoidedTopic)
	for page, err := range chain.Pages(ctx, l.nodes, query, parked.BlockNumber, v.head.Number) {
		if err != nil {
			return err
		}
		for _, log := range page.Logs {
			switch {
			case log.BlockNumber == parked.BlockNumber && log.Index < parked.Index:
			case log.Topics[0] == debtPaidTopic:
				t.Stage, t.Destination = Released, v.destinationTx(&log, t.ID.Lane)
				return nil
			default:
				voided = true
			}
		}
	}
	owed, err := l.owed(ctx, v.head, t.Recipient)
	switch {
	case err != nil:
		return err
	case owed >= t.Amount:
		t.Stage = Owed
	case voided:
		t.Stage = Voided
	default:
		return fmt.Errorf("%s is no longer owed, but its payment was not found: %w", t.ID, errNoLog)
	}
	return nil
}

func (v *view) destinationTx(log *types.Log, lane int) *Tx {
	tx := txAt(log.TxHash, log.BlockNumber, v.head, v.destinationRules.Depths[lane])
	return &tx
}
