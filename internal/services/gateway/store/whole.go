package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// wholeMigration adds what shows a database that has been pieced together, or copied row by row.
//
// gateway_chains repeats the state's ChainEnds. The one row of gateway_origin has the ID of the transaction that wrote it.
// PostgreSQL keeps that as the row's xmin through a failover and an upgrade, but not through a dump.
var wholeMigration = migration{
	statements:   "CREATE TABLE gateway_chains (side BIGINT PRIMARY KEY, body BYTEA NOT NULL);",
	postgresOnly: "CREATE TABLE gateway_origin (writer BIGINT NOT NULL);",
	fill: func(t *session) error {
		if t.state.RecoveredAt = t.state.FoundAt; t.store.db.IsPostgres {
			t.exec(setOrigin)
		}
		for _, side := range protocol.Sides {
			t.setChainEnd(side, t.state.chainEnd(side))
		}
		return nil
	},
}

const setOrigin = "INSERT INTO gateway_origin VALUES (txid_current() % 4294967296)"

func (t *session) setChainEnd(side protocol.Side, end reads.LinkHash) {
	t.state.ChainEnds[side] = end[:]
	t.insert("gateway_chains", []row{{[]int64{int64(side)}, end[:]}}, "ON CONFLICT (side) DO UPDATE SET body = excluded.body")
}

// isDump reports whether a PostgreSQL database has been loaded from a dump since it was last opened.
func (t *session) isDump() (bool, error) {
	if !t.store.db.IsPostgres {
		return false, nil
	}
	own, err := column[int64](t, "SELECT writer FROM gateway_origin WHERE xmin::text = writer::text")
	return err == nil && len(own) == 0, err
}

// checkOrigin marks a dump as stale.
func (s *Store) checkOrigin(ctx context.Context) error {
	if isDump, err := reading(ctx, s, (*session).isDump); !isDump {
		return err
	}
	return s.write(ctx, func(t *session) error {
		t.markLost(isCopy)
		t.exec("TRUNCATE gateway_origin") // It has no key, so DELETE fails if the table is published.
		t.exec(setOrigin)
		return nil
	})
}

func damaged(sign string) error {
	return fmt.Errorf("%w: it is damaged, or a mix of old and new data (%s); restore a backup into an empty folder or database, and run `trestle gateway recover`",
		ErrForeign, sign)
}

// checkEnds compares the state with the newest rows of the tables.
//
// SECURITY: a new state over old tables would claim to know batches whose payments it lacks, and they would be paid again.
func (t *session) checkEnds() error {
	var event, batch, seq, created int64
	var ends [len(protocol.Sides)][]byte
	if err := t.each(func(row scanner) error { return row.Scan(&event, &batch, &seq, &created, &ends[0], &ends[1]) }, `SELECT
		(SELECT coalesce(max(last), 0) FROM gateway_events), (SELECT coalesce(max(number), 0) FROM gateway_batches),
		(SELECT coalesce(max(seq), 0) FROM gateway_payments), (SELECT coalesce(max(created), 0) FROM gateway_payments WHERE seq = $1),
		(SELECT body FROM gateway_chains WHERE side = 0), (SELECT body FROM gateway_chains WHERE side = 1)`, t.state.Newest.Seq); err != nil {
		return err
	}
	now := &t.state
	isPruned := created == 0 && !now.Books.PaymentsFrom.IsZero() // Its time proves nothing, since a clock can step back.
	switch {
	case max(event, now.PrunedEvent) != now.LastEvent:
		return damaged("its events do not end where its state says")
	case seq > now.Newest.Seq || created != now.Newest.Created && !isPruned:
		return damaged("its payments do not end where its state says")
	case batch > now.LastBatch || !bytes.Equal(ends[0], now.ChainEnds[0]) || !bytes.Equal(ends[1], now.ChainEnds[1]):
		return damaged("its batches do not end where its state says")
	}
	return nil
}

// checkDeferrals fails if a deferred payment has no verdict, and so would never be due.
func (t *session) checkDeferrals() error {
	for queue, sum := range t.state.Queues {
		if sum.Deferred == 0 {
			continue
		}
		// It names a column that is in no index, so that the table's own pages are read.
		found, err := column[int64](t, "SELECT count(reason) FROM gateway_verdicts WHERE due <> 0 AND route = $1 AND length(reason) > 0", queue)
		if err != nil || found[0] < sum.Deferred {
			return cmp.Or(err, errRowMissing)
		}
	}
	return nil
}
