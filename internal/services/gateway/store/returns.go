package store

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/transfer"
)

// returnsMigration adds a row for each payment of the treasury that a batch has given back. It is pruned with the payment.
var returnsMigration = migration{statements: "CREATE TABLE gateway_returns (seq BIGINT, batch BIGINT, body BYTEA NOT NULL, PRIMARY KEY (seq, batch));"}

// Return says that a batch of the treasury ran without a payment. A transaction that was signed for the batch may still pay it,
// if a deep reorg drops the blocks in which that happened.
type Return struct {
	Batch int64
	Ref   common.Hash   // which the payment had in that batch
	AsOf  transfer.AsOf // a final block of the source, by which the batch had run
}

func returnFormat(c *coder, r *Return) {
	c.array(r.Ref[:])
	asOfFormat(c, &r.AsOf)
}

// NoteReturns must precede Carried for a batch of the treasury that ran without some members. It may be repeated.
func (term *Term) NoteReturns(ctx context.Context, number int64, unpaid []int64, asOf transfer.AsOf) error {
	unpaid = slices.Sorted(slices.Values(unpaid))
	return term.write(ctx, func(t *session) error {
		b, err := t.batch(number)
		var rows []row
		for i := range b.Members {
			m := &b.Members[i]
			if _, isUnpaid := slices.BinarySearch(unpaid, m.Seq); isUnpaid && m.IsFollowed() {
				rows = append(rows, row{[]int64{m.Seq, number}, encodeRow(returnFormat, &Return{Ref: m.Ref, AsOf: asOf})})
			}
		}
		t.insert("gateway_returns", rows, "ON CONFLICT DO NOTHING")
		return err
	})
}

// Returns has those of some payments of one queue, by Seq. It reads none of a payment that is newer than all that have come back.
func (s *Store) Returns(ctx context.Context, queue Queue, queued []Payment) (map[int64][]Return, error) {
	return reading(ctx, s, func(t *session) (map[int64][]Return, error) {
		return t.returns(slices.DeleteFunc(seqsOf(queued), func(seq int64) bool { return seq > t.state.Queues[queue].Returned }))
	})
}

// returns has those of some payments by Seq, newest first.
func (t *session) returns(seqs []int64) (map[int64][]Return, error) {
	bySeq := map[int64][]Return{}
	if len(seqs) == 0 {
		return bySeq, nil
	}
	return bySeq, t.each(func(rows scanner) error {
		var seq int64
		var one Return
		var body []byte
		if err := rows.Scan(&seq, &one.Batch, &body); err != nil {
			return err
		}
		err := decode(returnFormat, body, &one)
		bySeq[seq] = append(bySeq[seq], one)
		return err
	}, "SELECT seq, batch, body FROM gateway_returns WHERE seq = ANY($1) ORDER BY seq, batch DESC", seqs)
}

// leftUnrecorded returns a batch with those of some payments that it gave back with no Return, and that have been given up since. Their slots are loaded.
func (t *session) leftUnrecorded(number int64, seqs []int64) (Batch, error) {
	seqs = slices.DeleteFunc(seqs, func(seq int64) bool { return !t.slot(seq).stage.isUnpaid() || t.slot(seq).queue.IsSponsored() })
	returns, err := t.returns(seqs)
	seqs = slices.DeleteFunc(seqs, func(seq int64) bool {
		return slices.ContainsFunc(returns[seq], func(r Return) bool { return r.Batch == number })
	})
	if err != nil || len(seqs) == 0 {
		return Batch{}, err
	}
	b, err := t.batch(number)
	if errors.Is(err, ErrNoBatch) { // It has been pruned.
		return Batch{}, nil
	}
	b.Members = slices.DeleteFunc(b.Members, func(m Member) bool { return !slices.Contains(seqs, m.Seq) })
	return b, err
}

// DoubtLeft is for some members of an Ends.Left that the ledger has paid. It gives each the Return by which the list of doubts finds that.
func (s *Store) DoubtLeft(ctx context.Context, number int64, paid []Member) error {
	return s.write(ctx, func(t *session) error {
		t.insert("gateway_returns", mapped(paid, func(m Member) row {
			return row{[]int64{m.Seq, number}, encodeRow(returnFormat, &Return{Ref: m.Ref})}
		}), "ON CONFLICT DO NOTHING")
		return t.update(NoBatch, Reports(mapped(paid, func(m Member) int64 { return m.Seq }), payment.Doubted{Why: payment.Revived}), nil)
	})
}
