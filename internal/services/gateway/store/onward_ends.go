package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/transfer"
)

// An onward payment's end rests on a third ledger, which no Checkpoint names. So each has an anchor: a block of that ledger at which
// the end was found true. All anchors of one ledger are on one branch, so the highest vouches for the rest.

// onwardEndsMigration adds the anchors. The block is 0 for an end that has yet to be compared with its last ledger.
var onwardEndsMigration = migration{statements: `
CREATE TABLE gateway_onward_ends (seq BIGINT PRIMARY KEY, chain BIGINT NOT NULL, block BIGINT NOT NULL, hash BYTEA NOT NULL);
CREATE INDEX gateway_onward_ends_by_block ON gateway_onward_ends (chain, block, seq)`}

// saveOnwardEnds lists the payments that some steps have ended after they had gone on.
func (t *session) saveOnwardEnds(steps []transition) {
	var rows []row
	for i := range steps {
		if s := &steps[i]; s.SecondLeg.Transfer.Valid() && s.Status.Ended() && !s.from.Status.Ended() && s.Reason.Code != payment.Settled {
			rows = append(rows, row{[]int64{s.seq, 0, 0}, []byte{}})
		}
	}
	t.insert("gateway_onward_ends", rows, "ON CONFLICT (seq) DO UPDATE SET chain = 0, block = 0")
}

// HighestAnchor returns that of a last ledger, or zero.
func (s *Store) HighestAnchor(ctx context.Context, chainID uint64) (transfer.Block, error) {
	return reading(ctx, s, func(t *session) (highest transfer.Block, _ error) {
		err := t.each(func(row scanner) error {
			var hash []byte
			err := row.Scan(&highest.Number, &hash)
			highest.Hash = common.BytesToHash(hash)
			return err
		}, "SELECT block, hash FROM gateway_onward_ends WHERE chain = $1 ORDER BY block DESC LIMIT 1", int64(chainID))
		return highest, err
	})
}

// DropAnchors has the ends compared again whose anchors are at a block of a last ledger, or above it.
func (s *Store) DropAnchors(ctx context.Context, chainID, from uint64) error {
	return s.write(ctx, func(t *session) error {
		t.exec("UPDATE gateway_onward_ends SET chain = 0, block = 0 WHERE chain = $1 AND block >= $2", int64(chainID), int64(from))
		return nil
	})
}

// Anchor says that the ends of some payments are true of any branch of their last ledger that has a block.
func (s *Store) Anchor(ctx context.Context, seqs []int64, chainID uint64, at transfer.Block) error {
	return s.write(ctx, func(t *session) error {
		t.exec("UPDATE gateway_onward_ends SET chain = $2, block = $3, hash = $4 WHERE seq = ANY($1)", seqs, int64(chainID), int64(at.Number), at.Hash[:])
		return nil
	})
}

// Unanchor has the ends of some payments compared with their last ledgers again.
func (s *Store) Unanchor(ctx context.Context, seqs []int64) error {
	return s.Anchor(ctx, seqs, 0, transfer.Block{})
}

// NoteAnchorsStand records that a last ledger has just been found to have all of its anchors.
func (s *Store) NoteAnchorsStand(ctx context.Context, chainID uint64) error {
	return s.write(ctx, func(t *session) error {
		put(&t.state.AnchorsStood, chainID, t.now)
		return nil
	})
}

// isWatched reports whether a last ledger has been read lately. Pruning keeps in step with those that have.
func (t *session) isWatched(chainID uint64) bool {
	return t.now-t.state.AnchorsStood[chainID] < time.Minute.Microseconds()
}

// lastOnwardCheck is lastCheck for the last ledgers that are watched.
func (t *session) lastOnwardCheck() int64 {
	oldest := t.now
	for chainID, at := range t.state.AnchorsStood {
		if t.isWatched(chainID) {
			oldest = min(oldest, at)
		}
	}
	return oldest
}

// withoutUnwatched leaves out the onward payments whose last ledger is not watched, and has their pages pruned again after another retention.
//
// SECURITY: a reorg there may have erased their ends. The other payments do not wait for that ledger.
func (t *session) withoutUnwatched(seqs []int64, pages []*page, before int64) ([]int64, error) {
	isKept := map[int64]bool{}
	err := t.each(func(rows scanner) error {
		var seq int64
		var chainID uint64
		err := rows.Scan(&seq, &chainID)
		isKept[seq] = !t.isWatched(chainID)
		return err
	}, "SELECT seq, chain FROM gateway_onward_ends WHERE seq = ANY($1)", seqs)
	for _, p := range pages {
		for seq := range p.all() {
			if isKept[seq] {
				p.ended = max(t.now, before) + time.Minute.Microseconds()
			}
		}
	}
	return slices.DeleteFunc(seqs, func(seq int64) bool { return isKept[seq] }), err
}

// Unanchored returns the first onward payments after a Seq whose ends have no anchor, by their batches. It also returns the last Seq
// that it has looked at, or 0 if there was none.
func (s *Store) Unanchored(ctx context.Context, after int64) (all []Batch, last int64, _ error) {
	const perPage = 1_000
	err := s.read(ctx, func(t *session) error {
		seqs, err := column[int64](t, "SELECT seq FROM gateway_onward_ends WHERE chain = 0 AND block = 0 AND seq > $1 ORDER BY seq LIMIT $2", after, perPage)
		if all, last = nil, 0; err != nil || len(seqs) == 0 {
			return err
		} else if err := t.loadSlots(seqs...); err != nil {
			return err
		}
		last = seqs[len(seqs)-1]
		byBatch := map[int64][]int64{}
		for _, seq := range seqs {
			if at := t.slot(seq); at.batch != NoBatch && at.stage.hasEnded() { // A recovery may have reopened it.
				byBatch[at.batch] = append(byBatch[at.batch], seq)
			}
		}
		for _, number := range slices.Sorted(maps.Keys(byBatch)) {
			b, err := t.batch(number)
			if err != nil {
				return err
			}
			b.Members = slices.DeleteFunc(b.Members, func(m Member) bool { return !slices.Contains(byBatch[number], m.Seq) })
			all = append(all, b)
		}
		return nil
	})
	return all, last, err
}
