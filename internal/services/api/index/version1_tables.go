package index

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
)

// Restored tables have the columns and the keys of version 1's own, as far as anything reads them. So the same statements read
// both, and a webhook's position means the same in both.

const restoredPrefix = "v1_"

const version1Item = `pos BIGINT PRIMARY KEY, side SMALLINT NOT NULL, tx BYTEA NOT NULL, time BIGINT NOT NULL, lane SMALLINT NOT NULL,
	number BIGINT NOT NULL, kind SMALLINT NOT NULL, sender BYTEA NOT NULL, recipient BYTEA NOT NULL, amount BIGINT NOT NULL, detail BIGINT NOT NULL`

var restoredSchema = strings.NewReplacer("TABLE ", "TABLE IF NOT EXISTS ", "INDEX ", "INDEX IF NOT EXISTS ", "@", restoredPrefix).Replace(`
CREATE TABLE @settings (name TEXT PRIMARY KEY, value TEXT NOT NULL);

CREATE TABLE @sent (` + version1Item + `, previous BIGINT NOT NULL, ahead BIGINT NOT NULL, ref BYTEA);
CREATE TABLE @orphaned (` + version1Item + `, previous BIGINT NOT NULL, ahead BIGINT NOT NULL, ref BYTEA);
CREATE UNIQUE INDEX @sent_by_id ON @sent (side, lane, number);
CREATE INDEX @sent_by_tx ON @sent (tx, pos);
CREATE INDEX @sent_by_time ON @sent (time, pos) WHERE kind <> 3;
CREATE INDEX @sent_by_sender ON @sent (sender, time, pos) WHERE kind <> 3;
CREATE INDEX @sent_by_recipient ON @sent (recipient, time, pos) WHERE kind <> 3;
CREATE INDEX @sent_by_ref ON @sent (ref, time, pos) WHERE ref IS NOT NULL;
CREATE INDEX @sent_by_ref_and_sender ON @sent (ref, sender, time, pos) WHERE ref IS NOT NULL;

CREATE TABLE @consumed (` + version1Item + `, outcome SMALLINT NOT NULL, refund BIGINT NOT NULL, settled BIGINT NOT NULL DEFAULT 0);
CREATE INDEX @consumed_by_id ON @consumed (side, lane, number, pos);
CREATE INDEX @consumed_by_tx ON @consumed (tx, pos);
CREATE INDEX @consumed_unsettled ON @consumed (recipient, pos) WHERE outcome = 1 AND settled = 0;
CREATE INDEX @consumed_by_settlement ON @consumed (settled, pos) WHERE settled > 0;

CREATE TABLE @debts (
	pos BIGINT PRIMARY KEY, tx BYTEA NOT NULL, time BIGINT NOT NULL, creditor BYTEA NOT NULL, change BIGINT NOT NULL, paid BOOLEAN NOT NULL);
CREATE INDEX @debts_by_tx ON @debts (tx, pos);
CREATE INDEX @debts_by_creditor ON @debts (creditor, pos);

CREATE TABLE @voids (pos BIGINT PRIMARY KEY, side SMALLINT NOT NULL, lane SMALLINT NOT NULL, word BIGINT NOT NULL, bits BYTEA NOT NULL);
CREATE INDEX @voids_by_word ON @voids (side, lane, word, pos);

CREATE TABLE @rewound (
	repair BIGINT NOT NULL, tx BYTEA NOT NULL, kind SMALLINT NOT NULL, sender BYTEA NOT NULL, recipient BYTEA NOT NULL,
	amount BIGINT NOT NULL, outcome SMALLINT NOT NULL);
CREATE INDEX @rewound_by_content ON @rewound (recipient, sender, amount, kind, repair);

CREATE TABLE @marks (pos BIGINT PRIMARY KEY, hash BYTEA NOT NULL, body BYTEA NOT NULL);
CREATE TABLE @forks (hash BYTEA PRIMARY KEY, parted BIGINT NOT NULL);
CREATE TABLE @blocks (pos BIGINT PRIMARY KEY, hash BYTEA NOT NULL);
`)

func prepareVersion1Insertion(table, columns string) insertion {
	return insertionBy(prepareVersion1, table, "pos, side, tx, time, lane, number, kind, sender, recipient, amount, detail, "+columns, "")
}

var (
	insertOldSent     = prepareVersion1Insertion("@sent", "previous, ahead, ref")
	insertOldConsumed = prepareVersion1Insertion("@consumed", "outcome, refund")
	insertOldBlock    = prepareVersion1("INSERT INTO @blocks VALUES ($1, $2)")
	insertOldDebt     = prepareVersion1("INSERT INTO @debts VALUES ($1, $2, $3, $4, $5, $6)")
	insertOldVoids    = prepareVersion1("INSERT INTO @voids VALUES ($1, $2, $3, $4, $5)")
	settleOldPayouts  = prepareVersion1("UPDATE @consumed SET settled = $2 WHERE recipient = $1 AND pos < $2 AND outcome = 1 AND settled = 0")
	// keepOldRewound copies the last thing consumed under each number that a repair rewinds, unless it was void.
	keepOldRewound = prepareVersion1(fmt.Sprintf(`INSERT INTO @rewound SELECT CAST($1 AS BIGINT), tx, kind, sender, recipient, amount, outcome
		FROM @consumed c WHERE side = $2 AND lane = $3 AND number > $4 AND number <= $5 AND outcome <> %d AND pos = (
			SELECT l.pos FROM @consumed l WHERE l.side = c.side AND l.lane = c.lane AND l.number = c.number AND l.pos < $1
			ORDER BY l.pos DESC LIMIT 1)`, protocol.Voided))

	// deleteOldFacts take a range of keys.
	deleteOldFacts = func() []statement {
		all := []statement{prepareVersion1("DELETE FROM @rewound WHERE repair >= $1 AND repair < $2")}
		for _, table := range []string{"@sent", "@consumed", "@debts", "@voids", "@blocks"} {
			all = append(all, prepareVersion1("DELETE FROM "+table+" WHERE pos >= $1 AND pos < $2"))
		}
		return all
	}()
)

func (t *session) restored() *session { return t.version1(restoredPrefix) }

func (t *session) clearVersion1(side protocol.Side) (err error) {
	for _, s := range deleteOldFacts {
		err = errors.Join(err, t.exec(s, PosOf(side, 0), endOf(side)))
	}
	return errors.Join(err, t.exec(deleteSetting, side.String()))
}

func (i Item) version1Row(rest ...any) []any {
	return append([]any{
		int64(i.Pos), int64(i.Pos.Side()), i.Tx[:], int64(i.Time), int64(i.Lane), int64(i.Number),
		int64(i.Kind), i.Sender[:], i.Recipient[:], int64(i.Amount), int64(i.Detail),
	}, rest...)
}

// addVersion1Events stores the events of some whole blocks.
func (t *session) addVersion1Events(side protocol.Side, events []version1.Event) error {
	type call struct {
		statement
		args []any
	}
	var sent, consumed [][]any
	var calls []call // Some of them read the entries.
	later := func(s statement, args ...any) { calls = append(calls, call{s, args}) }
	var last Pos
	for _, event := range events {
		if start := PosOf(side, event.Log.BlockNumber); start > last {
			last = start
			later(insertOldBlock, start, event.Log.BlockHash[:])
		}
		next := func() Place {
			last++
			return Place{last, event.Log.TxHash, event.Log.BlockTimestamp}
		}
		switch e := event.Value.(type) {
		case version1.Queued:
			var ref any
			if e.Ref != (common.Hash{}) {
				ref = e.Ref[:]
			}
			sent = append(sent, Item{next(), e.Lane, e.Count, e.Entry}.version1Row(fingerprint(e.Before.Hash), int64(e.Before.Value), ref))
		case version1.Consumed:
			consumed = append(consumed, Item{next(), e.Lane, e.Number, e.Entry}.version1Row(int64(e.Outcome), int64(e.Refund)))
		case version1.DebtChange:
			at := next()
			if later(insertOldDebt, at.Pos, at.Tx[:], int64(at.Time), e.Creditor[:], e.Change, e.IsPaid); e.EndsAll {
				later(settleOldPayouts, e.Creditor[:], at.Pos)
			}
		case version1.Repair:
			for lane, cursor := range e.Cursors {
				if from := e.Before[lane].Count; cursor.Count < from {
					later(keepOldRewound, next().Pos, int64(side), lane, int64(cursor.Count), int64(from))
				}
			}
			for _, word := range e.Voids {
				later(insertOldVoids, next().Pos, int64(side), int64(word.Lane), int64(word.Chunk), common.BigToHash(word.Bits).Bytes())
			}
		}
	}
	asItIs := func(row *[]any) []any { return *row }
	err := errors.Join(insertAll(t, insertOldSent, sent, asItIs), insertAll(t, insertOldConsumed, consumed, asItIs))
	for i := 0; err == nil && i < len(calls); i++ {
		err = t.exec(calls[i].statement, calls[i].args...)
	}
	return err
}
