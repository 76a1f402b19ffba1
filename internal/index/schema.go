package index

import (
	"fmt"
	"strings"
)

// schemaVersion rises with any change to what is stored. There are no migrations: the index is rebuilt.
const schemaVersion = 13

// schema is written for PostgreSQL. A dialect adapts it.
var schema = sentTable("sent") + sentTable("orphaned") + `
CREATE UNIQUE INDEX sent_by_id ON sent (side, lane, number);

CREATE TABLE consumed (` + itemSchema + `, outcome SMALLINT NOT NULL, refund BIGINT NOT NULL, settled BIGINT NOT NULL);
CREATE INDEX consumed_by_id ON consumed (side, lane, number, pos);
CREATE INDEX consumed_by_tx ON consumed (tx, pos);
CREATE INDEX consumed_unsettled ON consumed (recipient, pos) WHERE outcome = 1 AND settled = 0;
CREATE INDEX consumed_parked_refunds ON consumed (recipient, pos) WHERE outcome = 1 AND kind = 3;
CREATE INDEX consumed_by_settlement ON consumed (settled, pos) WHERE settled > 0;

CREATE TABLE debts (
	pos BIGINT PRIMARY KEY, tx BYTEA NOT NULL, time BIGINT NOT NULL, creditor BYTEA NOT NULL, change BIGINT NOT NULL, paid BOOLEAN NOT NULL,
	in_part BOOLEAN NOT NULL, by_heir BOOLEAN NOT NULL, clears BOOLEAN NOT NULL);
CREATE INDEX debts_by_tx ON debts (tx, pos);
CREATE INDEX debts_by_creditor ON debts (creditor, pos);
CREATE INDEX debts_struck ON debts (creditor, pos) WHERE change < 0 AND NOT paid;

CREATE TABLE voids (pos BIGINT PRIMARY KEY, side SMALLINT NOT NULL, lane SMALLINT NOT NULL, word BIGINT NOT NULL, bits BYTEA NOT NULL);
CREATE INDEX voids_by_word ON voids (side, lane, word, pos);

-- What an inbox had carried out beyond the cursor that a repair rewound it to. The repair's key is in the column repair.
CREATE TABLE rewound (
	repair BIGINT NOT NULL, tx BYTEA NOT NULL, kind SMALLINT NOT NULL, sender BYTEA NOT NULL, recipient BYTEA NOT NULL,
	amount BIGINT NOT NULL, outcome SMALLINT NOT NULL, lane SMALLINT NOT NULL, refund BIGINT NOT NULL);
CREATE INDEX rewound_by_repair ON rewound (repair);
CREATE INDEX rewound_by_content ON rewound (recipient, sender, amount, kind, repair);

-- The logs read so far of blocks that are too large for one page. Only the indexer reads them.
CREATE TABLE staged (pos BIGINT PRIMARY KEY, body BYTEA NOT NULL);

CREATE TABLE marks (pos BIGINT PRIMARY KEY, hash BYTEA NOT NULL, body BYTEA NOT NULL);

-- The blocks that reorgs replaced, each with the first block that it does not share with the ledger.
CREATE TABLE forks (hash BYTEA PRIMARY KEY, parted BIGINT NOT NULL);
CREATE INDEX forks_by_block ON forks (parted);

-- The hashes of the blocks that have facts.
CREATE TABLE blocks (pos BIGINT PRIMARY KEY, hash BYTEA NOT NULL);
`

const settingsSchema = `CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value TEXT NOT NULL)`

const itemSchema = `
	pos BIGINT PRIMARY KEY, side SMALLINT NOT NULL, tx BYTEA NOT NULL, time BIGINT NOT NULL, lane SMALLINT NOT NULL, number BIGINT NOT NULL,
	kind SMALLINT NOT NULL, sender BYTEA NOT NULL, recipient BYTEA NOT NULL, amount BIGINT NOT NULL, detail BIGINT NOT NULL`

// sentTable defines sent, and orphaned, which keeps the transactions that a reorg took away and that have sent nothing since.
// Lists leave refunds (kind 3) out, since each is shown within its deposit.
func sentTable(name string) string {
	return fmt.Sprintf(`
CREATE TABLE %[1]s (`+itemSchema+`, previous BIGINT NOT NULL, ahead BIGINT NOT NULL, ref BYTEA);
CREATE INDEX %[1]s_by_tx ON %[1]s (tx, pos);
CREATE INDEX %[1]s_by_time ON %[1]s (time, pos) WHERE kind <> 3;
CREATE INDEX %[1]s_by_sender ON %[1]s (sender, time, pos) WHERE kind <> 3;
CREATE INDEX %[1]s_by_recipient ON %[1]s (recipient, time, pos) WHERE kind <> 3;
CREATE INDEX %[1]s_by_ref ON %[1]s (ref, time, pos) WHERE ref IS NOT NULL;
CREATE INDEX %[1]s_by_ref_and_sender ON %[1]s (ref, sender, time, pos) WHERE ref IS NOT NULL;
`, name)
}

const (
	itemColumns     = "pos, side, tx, time, lane, number, kind, sender, recipient, amount, detail"
	sentColumns     = itemColumns + ", previous, ahead, ref"
	consumedColumns = itemColumns + ", outcome, refund, settled"
)

// statement is SQL that is declared in advance. The index runs no other queries, so a test can check every plan.
type statement int

var statements []string

func prepare(text string) statement {
	statements = append(statements, text)
	return statement(len(statements) - 1)
}

// insertion adds rows to a table, one or bulkRows at a time.
type insertion struct{ one, bulk statement }

const bulkRows = 100

func prepareInsertion(table, columns, onConflict string) insertion {
	width := strings.Count(columns, ",") + 1
	insert := func(count int) statement {
		rows := make([]string, count)
		for row := range rows {
			values := make([]string, width)
			for i := range values {
				values[i] = fmt.Sprint("$", row*width+i+1)
			}
			rows[row] = "(" + strings.Join(values, ", ") + ")"
		}
		return prepare(fmt.Sprintf("INSERT INTO %s (%s) VALUES %s %s", table, columns, strings.Join(rows, ", "), onConflict))
	}
	return insertion{insert(1), insert(bulkRows)}
}
