package store

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Checkpoint says that the ends of all events up to one are true of any branches that have its blocks. The newest one that the ledgers
// still have thus tells exactly which ends a reorg can have undone, however deep it was.
type Checkpoint struct {
	Event  int64
	Blocks [len(protocol.Sides)]transfer.Block
}

// block orders the checkpoints of one event.
func (one Checkpoint) block() int64 { return int64(one.Blocks[protocol.Brindle].Number) }

func checkpointFormat(c *coder, one *Checkpoint) {
	number(c, &one.Event)
	for side := range one.Blocks {
		number(c, &one.Blocks[side].Number)
		c.array(one.Blocks[side].Hash[:])
	}
}

// unrecorded is about the treasury's payments from before an upgrade or a loss. A batch may have run without one, and left no Return.
// That batch is older than the upgrade's first checkpoint, or than the recovery's cut, so only a reorg which drops those can revive it.
type unrecorded struct {
	// Upgraded is the last Seq that an earlier release gave, and Revived the last for which there has been such a reorg.
	Upgraded, Revived int64 `json:",omitzero"`
}

// addFirstCheckpoint is for a database that had none. Its last events are compared with the ledgers, as many as one commit can count.
func (t *session) addFirstCheckpoint() error {
	const checkedRows = 100_000
	t.state.Unrecorded.Upgraded = t.state.Newest.Seq
	before, err := column[int64](t, "SELECT last FROM gateway_events ORDER BY last DESC LIMIT 1 OFFSET $1", checkedRows)
	t.saveCheckpoint(Checkpoint{Event: slices.Max(append(before, t.state.PrunedEvent))}, 0)
	return err
}

func (t *session) saveCheckpoint(one Checkpoint, created int64) {
	t.insert("gateway_checkpoints", []row{{[]int64{one.Event, one.block(), created}, encodeRow(checkpointFormat, &one)}},
		"ON CONFLICT (event, block) DO UPDATE SET created = excluded.created, body = excluded.body")
}

// Checkpoints returns the newest ones, newest first.
func (s *Store) Checkpoints(ctx context.Context, limit int) ([]Checkpoint, error) {
	return reading(ctx, s, func(t *session) ([]Checkpoint, error) {
		bodies, err := column[[]byte](t, "SELECT body FROM gateway_checkpoints ORDER BY event DESC, block DESC LIMIT $1", limit)
		found := make([]Checkpoint, len(bodies))
		for i := 0; i < len(bodies) && err == nil; i++ {
			err = decode(checkpointFormat, bodies[i], &found[i])
		}
		return found, err
	})
}

// AddCheckpoint stores one.
func (s *Store) AddCheckpoint(ctx context.Context, one Checkpoint) error {
	return s.write(ctx, func(t *session) error {
		t.saveCheckpoint(one, t.now)
		return nil
	})
}

// DropCheckpoints deletes all that follow one, because a reorg has undone them up to the newest.
func (s *Store) DropCheckpoints(ctx context.Context, before, newest Checkpoint) error {
	return s.write(ctx, func(t *session) error {
		t.exec("DELETE FROM gateway_checkpoints WHERE (event, block) > ($1, $2)", before.Event, before.block())
		for side := range t.state.Books.Ledgers {
			booked := &t.state.Books.Ledgers[side]
			booked.Forks = append(booked.Forks, Gap{before.Blocks[side].Number + 1, newest.Blocks[side].Number})
			if own := &t.state.Unrecorded; before.Blocks[side].Number < t.state.CutBlocks[side] {
				own.Revived = t.state.Newest.Seq
			} else if before.Blocks[side] == (transfer.Block{}) {
				own.Revived = max(own.Revived, own.Upgraded)
			}
		}
		if before.Event < t.state.PrunedEvent {
			t.state.Books.UncheckedUntil = t.state.Books.PaymentsFrom
		}
		return nil
	})
}

// lastCheck returns when the ends were last compared with the ledgers, or the present time if they never were.
func (t *session) lastCheck() (int64, error) {
	created, err := column[int64](t, "SELECT created FROM gateway_checkpoints ORDER BY event DESC, block DESC LIMIT 1")
	return cmp.Or(append(created, t.now)...), err
}

// pruneCheckpoints keeps the newest one that precedes all events.
func (t *session) pruneCheckpoints(before int64) (bool, error) {
	var count, lastEvent, lastBlock int64
	err := t.each(func(rows scanner) error {
		var event, block, created int64
		err := rows.Scan(&event, &block, &created)
		if event <= t.state.PrunedEvent && created < before {
			count, lastEvent, lastBlock = count+1, event, block
		}
		return err
	}, "SELECT event, block, created FROM gateway_checkpoints ORDER BY event, block LIMIT $1", rowsAtOnce)
	if err != nil || count < 2 {
		return false, err
	}
	t.exec("DELETE FROM gateway_checkpoints WHERE (event, block) < ($1, $2)", lastEvent, lastBlock)
	return true, nil
}

// Ends are those of one commit that rest on the ledgers' blocks.
type Ends struct {
	Event, Batch int64 // the last of the commit's events, and their batch
	BySeq        map[int64]payments.Progress
	// Returns has those of the payments that an earlier batch gave back, by Seq and newest first. It may have other payments' too.
	Returns map[int64][]Return
	// Orders has those that were given up with no block on record, by an earlier release or before a loss.
	Orders []Payment
	// Revived has the treasury's payments of that kind, if a reorg has reached back that far.
	Revived []int64
	// Left is their batch, with only those of the treasury's payments that it gave back with no Return on record, and that were then given up.
	Left Batch
}

// AreGivenUp reports whether they are payments that failed or were cancelled. The AsOf of each is a block that was final then.
func (e Ends) AreGivenUp() bool { return e.Batch == NoBatch }

// EndsAtOnce is the most commits that EndsAfter reads.
const EndsAtOnce = 64

// EndsAfter returns the ends of the first commits after an event.
func (s *Store) EndsAfter(ctx context.Context, event int64) ([]Ends, error) {
	return reading(ctx, s, func(t *session) (all []Ends, _ error) {
		var blockless [][]int64 // for each of all
		err := t.each(func(rows scanner) error {
			one := Ends{BySeq: map[int64]payments.Progress{}}
			var body []byte
			var changes []change
			if err := rows.Scan(&one.Event, &one.Batch, &body); err != nil {
				return err
			}
			err := decode(changesFormat, body, &changes)
			var seqs []int64
			for i := range changes {
				switch c := &changes[i]; {
				case c.Status == payments.Queued && one.Batch != NoBatch:
					seqs = append(seqs, c.seq)
				case !c.Status.Ended() || c.Reason.Code == payment.InDoubt || c.Reason.Code == payment.Settled:
				case c.Source != (payments.Tx{}) || payment.IsGivenUp(c.Status) && c.AsOf.Ashgrove+c.AsOf.Brindle > 0:
					one.BySeq[c.seq] = c.Progress
				case payment.IsGivenUp(c.Status):
					seqs = append(seqs, c.seq)
				}
			}
			all, blockless = append(all, one), append(blockless, seqs)
			return err
		}, "SELECT last, batch, body FROM gateway_events WHERE last > $1 ORDER BY last LIMIT $2", event, EndsAtOnce)
		if err == nil {
			err = t.loadSlots(slices.Concat(blockless...)...)
		}
		for i := 0; i < len(all) && err == nil; i++ {
			if all[i].AreGivenUp() {
				err = t.addBlockless(&all[i], blockless[i])
			} else {
				all[i].Left, err = t.leftUnrecorded(all[i].Batch, blockless[i])
			}
		}
		if err != nil {
			return nil, err
		}
		var seqs []int64
		for i := range all {
			seqs = slices.AppendSeq(seqs, maps.Keys(all[i].BySeq))
		}
		slices.Sort(seqs)
		returns, err := t.returns(seqs)
		for i := range all {
			all[i].Returns = returns
		}
		return all, err
	})
}

// addBlockless is for some payments that were given up with no block on record. Their slots are loaded.
func (t *session) addBlockless(to *Ends, seqs []int64) (err error) {
	var orders []int64
	for _, seq := range seqs {
		if at := t.slot(seq); at.stage.isUnpaid() && at.queue.IsSponsored() {
			orders = append(orders, seq)
		} else if at.stage.isUnpaid() && seq <= t.state.Unrecorded.Revived {
			to.Revived = append(to.Revived, seq)
		}
	}
	if len(orders) > 0 {
		to.Orders, err = t.payments(orders)
	}
	return err
}
