package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// Get returns a payment as it is now, or ErrNotFound.
func (s *Store) Get(ctx context.Context, id ID) (payments.Payment, error) {
	return reading(ctx, s, func(t *session) (payments.Payment, error) { return t.show(id) })
}

func (t *session) show(id ID) (payments.Payment, error) {
	p, described, err := t.get(id)
	shown := []payments.Payment{described}
	if err == nil {
		err = cmp.Or(t.checkQueued([]Payment{p}), t.maskEnds([]Payment{p}, shown))
	}
	return shown[0], err
}

// errRowMissing is for a row that another one names. PostgreSQL takes a page of zeros for an empty one, even with data_checksums.
var errRowMissing = fmt.Errorf("%w: a payment's status is missing", errCorrupt)

// errStatusesDiffer is for rows that one commit writes. A disk that drops either write returns that row's older version.
var errStatusesDiffer = fmt.Errorf("%w: a payment's page and its batch have different statuses", errCorrupt)

// Payments returns the payments that have some Seqs, in the same order.
func (s *Store) Payments(ctx context.Context, seqs []int64) ([]Payment, error) {
	return reading(ctx, s, func(t *session) ([]Payment, error) { return t.payments(seqs) })
}

func (t *session) get(id ID) (Payment, payments.Payment, error) {
	found, err := t.selectPayments("id = $1", short(id[:]))
	if err != nil {
		return Payment{}, payments.Payment{}, err
	} else if found = slices.DeleteFunc(found, func(p Payment) bool { return !p.isNamed(id) }); len(found) == 0 {
		return t.getUnqueued(id)
	}
	described, err := t.describe(found)
	if err != nil {
		return Payment{}, payments.Payment{}, err
	}
	return found[0], described[0], nil
}

func (t *session) payments(seqs []int64) ([]Payment, error) {
	if len(seqs) == 0 {
		return nil, nil
	}
	found := make([]Payment, 0, len(seqs))
	t.queuePayments(&found, "seq = ANY($1) ORDER BY seq", seqs)
	if err := t.flush(); err != nil {
		return nil, err
	}
	sorted := seqsOf(found)
	if slices.Equal(sorted, seqs) {
		return found, nil
	}
	ordered := make([]Payment, len(seqs))
	for i, seq := range seqs {
		at, isFound := slices.BinarySearch(sorted, seq)
		if !isFound {
			return nil, fmt.Errorf("payment number %d: %w", seq, ErrNotFound)
		}
		ordered[i] = found[at]
	}
	return ordered, nil
}

func (t *session) selectPayments(where string, args ...any) (found []Payment, err error) {
	t.queuePayments(&found, where, args...)
	err = t.flush()
	return found, err
}

func (t *session) queuePayments(found *[]Payment, where string, args ...any) {
	var created int64
	var body []byte
	t.queue(func(rows scanner) error {
		*found = append(*found, Payment{})
		p := &(*found)[len(*found)-1]
		if err := rows.Scan(&p.Seq, &created, &body); err != nil {
			return err
		}
		err := decode(paymentFormat, body, p)
		p.ID, p.Created = IDIn(p.Account, p.Key), timeOf(created-p.lag)
		return err
	}, "SELECT seq, created, body FROM gateway_payments WHERE "+where, args...)
}

// describe adds each payment's progress, from its batch or its verdict.
func (t *session) describe(stored []Payment) ([]payments.Payment, error) {
	if err := t.loadSlots(seqsOf(stored)...); err != nil {
		return nil, err
	}
	var judged []int64
	var batched []place
	for _, p := range stored {
		t.needsConfirming = t.needsConfirming || !t.slot(p.Seq).stage.isProvisional()
		if at := t.slot(p.Seq); at.stage == vacant {
			return nil, errRowMissing
		} else if at.stage == deferred || at.stage.isUnpaid() {
			judged = append(judged, p.Seq)
		} else {
			batched = append(batched, place{at.batch, p.Seq})
		}
	}
	verdicts, err := t.verdicts(judged)
	if err != nil {
		return nil, err
	}
	members := map[int64]Member{}
	if err := t.eachMember(batched, func(at place, m *Member) { members[at.seq] = *m }); errors.Is(err, ErrNoBatch) {
		return nil, errRowMissing
	} else if err != nil {
		return nil, err
	}
	for seq := range members {
		if stageOf(members[seq].Progress.Status) != t.slot(seq).stage {
			return nil, errStatusesDiffer
		}
	}
	return mapped(stored, func(p Payment) payments.Payment {
		waiting := t.state.Queues[t.slot(p.Seq).queue].Waiting
		if member, isBatched := members[p.Seq]; isBatched {
			if member.Progress.Status == payments.Sending && (waiting.Code == payment.LedgerBusy || waiting.Code == payment.LedgerUnreachable) {
				member.Progress.Reason = cmp.Or(member.Progress.Reason, waiting)
			}
			return t.store.present(p, member.Ref, member.Progress)
		}
		at := t.slot(p.Seq).stage
		progress := payments.Progress{Status: statuses[at], Reason: verdicts[p.Seq].Reason}
		if at == queued {
			progress.Reason = t.reasonInQueue(t.slot(p.Seq).queue, p.Created)
		} else if code := progress.Reason.Code; at == cancelled && code != payment.InDoubt && code != payment.Settled {
			progress.Reason = payments.Reason{}
		}
		shown := t.store.present(p, t.store.claimOf(p).ref, progress)
		shown.AsDeposit = t.slot(p.Seq).queue != p.Queue
		return shown
	}), nil
}

// reasonInQueue is that of a payment which waits for its turn. One that has waited long has a reason even if no leader gives any.
func (t *session) reasonInQueue(queue Queue, created time.Time) payments.Reason {
	if !created.IsZero() && timeOf(t.now).Sub(created) > payment.StandstillAfter {
		return cmp.Or(t.state.Queues[queue].Waiting, payment.ForTurn)
	}
	return t.state.Queues[queue].Waiting
}

// present returns a payment as the API shows it.
func (s *Store) present(p Payment, ref common.Hash, progress payments.Progress) payments.Payment {
	shown := payments.Payment{
		Account: p.Account, Route: s.route.Name,
		ID: p.ShownID().String(), IdempotencyKey: p.Key, Created: p.Created, Direction: p.Queue.Direction(), Speed: payments.Standard,
		Sender: s.treasury, Recipient: p.Request.Recipient, Amount: p.amount(), Ref: ref, LedgerReference: p.Request.LedgerReference,
		Reference: p.Request.Reference, Metadata: p.Request.Metadata, Refill: p.IsRefill, Onward: p.Request.Onward, Progress: progress,
	}
	if shown.Transfer.Route = ""; !s.route.IsFirst && shown.Transfer.Direction != "" {
		shown.Transfer.Route = s.route.Name
	}
	if order := p.Request.Order; order != nil {
		shown.Sender, shown.Recipient, shown.Sponsored = order.From, order.To, true
		shown.Onward, shown.RefundTo, shown.Fee = order.Onward, order.RefundTo, order.Fee
	}
	if shown.Onward != "" {
		shown.RefundTo = cmp.Or(shown.RefundTo, shown.Sender)
	}
	if p.Queue == Instant {
		shown.Speed, shown.AsDeposit = payments.Instant, wasInstant(ref)
	} else if p.Request.Speed == payments.Fast {
		shown.Speed = payments.Fast
	}
	return shown
}

func (p Payment) amount() protocol.Amount {
	if p.Request.Order != nil {
		return p.Request.Order.Amount
	}
	return p.Request.Amount
}

// Direction is that of the queue's payments, as their callers see it.
func (r Queue) Direction() protocol.Direction {
	if r == Burns || r == SponsoredBurns {
		return protocol.Payouts
	}
	return protocol.Deposits
}

// short returns the part of a hash that is indexed. It is never 0.
func short(hash []byte) int64 { return int64(binary.BigEndian.Uint64(hash) | 1) }

func shortOfText(text string) int64 {
	if text == "" {
		return 0
	}
	sum := sha256.Sum256([]byte(text))
	return short(sum[:])
}

func seqsOf(stored []Payment) []int64 { return mapped(stored, func(p Payment) int64 { return p.Seq }) }

func timeOf(microseconds int64) time.Time { return time.UnixMicro(microseconds).UTC() }
