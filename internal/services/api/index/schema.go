package index

import (
	"fmt"
	"regexp"
	"strings"
)

// schemaVersion rises with any change to what is stored. migrate.go brings earlier versions up to it.
const schemaVersion = 18

// tablePrefix stands for the @ before each name in the SQL. Version 1's tables have none, so one database can hold both.
const tablePrefix = "v2_"

// schema is written for PostgreSQL. A dialect adapts it.
var schema = runsTable(sentTable) + runsTable(orphanedTable) + runsTable(consumedTable) + `
CREATE UNIQUE INDEX @sent_by_id ON @sent (side, lane, number, size);
CREATE INDEX @consumed_by_id ON @consumed (side, lane, number, size);
CREATE INDEX @orphaned_by_tx ON @orphaned (tx);

CREATE TABLE @segments (id BIGINT PRIMARY KEY, size BIGINT NOT NULL, since BIGINT NOT NULL, target BIGINT NOT NULL);
CREATE TABLE @postings (segment BIGINT NOT NULL, last BYTEA NOT NULL, body BYTEA NOT NULL, PRIMARY KEY (segment, last));

-- Where each parked payout lies in its creditor's line. A restoration gives a part of it a further place.
CREATE TABLE @lines (
	creditor BYTEA NOT NULL, low BIGINT NOT NULL, high BIGINT NOT NULL, payout BIGINT NOT NULL, lane SMALLINT NOT NULL,
	since BIGINT NOT NULL, PRIMARY KEY (creditor, low));
CREATE INDEX @lines_by_age ON @lines (since);

-- How much of a payout each payment, strike or restoration covered, or how it left the Forwarder. An inherited payout is in version 1's tables.
CREATE TABLE @settlements (
	block BIGINT NOT NULL, pos BIGINT NOT NULL, tx BYTEA NOT NULL, time BIGINT NOT NULL, kind SMALLINT NOT NULL,
	payout BIGINT NOT NULL, inherited BOOLEAN NOT NULL, lane SMALLINT NOT NULL, amount BIGINT NOT NULL);
CREATE INDEX @settlements_by_block ON @settlements (block, payout, inherited);
CREATE INDEX @settlements_by_tx ON @settlements (tx, payout, inherited);
CREATE INDEX @settlements_by_payout ON @settlements (payout, pos);

CREATE TABLE @ratios (pos BIGINT PRIMARY KEY, assets BIGINT NOT NULL, claims BIGINT NOT NULL);

-- The column delivered has the key of the inbox's last delivery before the word was written.
CREATE TABLE @voids (
	pos BIGINT PRIMARY KEY, side SMALLINT NOT NULL, lane SMALLINT NOT NULL, word BIGINT NOT NULL, bits BYTEA NOT NULL, delivered BIGINT NOT NULL);
CREATE INDEX @voids_by_word ON @voids (side, lane, word, pos);

-- What an inbox had carried out beyond the cursor that a repair rewound it to. The repair's key is in the column repair.
CREATE TABLE @rewound (
	repair BIGINT NOT NULL, tx BYTEA NOT NULL, kind SMALLINT NOT NULL, sender BYTEA NOT NULL, recipient BYTEA NOT NULL,
	amount BIGINT NOT NULL, outcome SMALLINT NOT NULL, lane SMALLINT NOT NULL, refund BIGINT NOT NULL);
CREATE INDEX @rewound_by_repair ON @rewound (repair);
CREATE INDEX @rewound_by_content ON @rewound (recipient, sender, amount, kind, repair);

-- The logs read so far of blocks that are too large for one page. Only the indexer reads them.
CREATE TABLE @staged (pos BIGINT PRIMARY KEY, body BYTEA NOT NULL);

CREATE TABLE @marks (pos BIGINT PRIMARY KEY, hash BYTEA NOT NULL, body BYTEA NOT NULL);

-- The blocks that reorgs replaced, each with the first block that it does not share with the ledger.
CREATE TABLE @forks (hash BYTEA PRIMARY KEY, parted BIGINT NOT NULL);
CREATE INDEX @forks_by_block ON @forks (parted);

-- The hashes of the blocks that have facts.
CREATE TABLE @blocks (pos BIGINT PRIMARY KEY, hash BYTEA NOT NULL, time BIGINT NOT NULL);
` + booksSchema + routesSchema

// routesSchema has the tables of fills.go, onward.go and credits.go.
const routesSchema = `
CREATE TABLE @fills (pos BIGINT PRIMARY KEY, tx BYTEA NOT NULL, time BIGINT NOT NULL, lot BYTEA NOT NULL, filler BYTEA NOT NULL, paid BYTEA NOT NULL);
CREATE INDEX @fills_by_lot ON @fills (lot, pos);
CREATE INDEX @fills_by_tx ON @fills (tx, pos);

CREATE TABLE @parcels (
	pos BIGINT PRIMARY KEY, id BYTEA NOT NULL, lane SMALLINT NOT NULL, size SMALLINT NOT NULL, chain BIGINT NOT NULL, transfers BYTEA NOT NULL);
CREATE INDEX @parcels_by_id ON @parcels (id);

CREATE TABLE @credits (
	pos BIGINT PRIMARY KEY, time BIGINT NOT NULL, account BYTEA NOT NULL, kind SMALLINT NOT NULL, count BIGINT NOT NULL, amount BIGINT NOT NULL);
CREATE INDEX @credits_by_account ON @credits (account, time);

-- A diverted delivery paid a filler, a Forwarder or a refund address, and not the entry's recipient.
ALTER TABLE @rewound ADD COLUMN diverted BOOLEAN NOT NULL DEFAULT FALSE;
`

// booksSchema has the tables of fees.go, owing.go and tally.go.
const booksSchema = `
CREATE INDEX @rewound_by_sender ON @rewound (sender);

CREATE TABLE @tariffs (pos BIGINT PRIMARY KEY, body BYTEA NOT NULL);

CREATE TABLE @owing (
	creditor BYTEA NOT NULL, pos BIGINT NOT NULL, time BIGINT NOT NULL, kind SMALLINT NOT NULL, amount BIGINT NOT NULL,
	own BIGINT NOT NULL, PRIMARY KEY (creditor, pos));
CREATE INDEX @owing_by_pos ON @owing (pos);

CREATE TABLE @sheets (
	id BIGINT PRIMARY KEY, after_time BIGINT NOT NULL, after_pos BIGINT NOT NULL, time BIGINT NOT NULL, pos BIGINT NOT NULL,
	ashgrove BIGINT NOT NULL, brindle BIGINT NOT NULL, ended BIGINT NOT NULL, ashgrove_reach BIGINT NOT NULL, brindle_reach BIGINT NOT NULL);
CREATE INDEX @sheets_by_end ON @sheets (ended, id);
CREATE INDEX @sheets_by_ashgrove ON @sheets (ashgrove_reach);
CREATE INDEX @sheets_by_brindle ON @sheets (brindle_reach);
CREATE TABLE @tallies (sheet BIGINT NOT NULL, account BYTEA NOT NULL, body BYTEA NOT NULL, PRIMARY KEY (sheet, account));
`

const settingsSchema = `CREATE TABLE IF NOT EXISTS @settings (name TEXT PRIMARY KEY, value TEXT NOT NULL)`

// identifyRows lets PostgreSQL delete from the tables that have no primary key while a change-capture tool publishes them.
func (t *session) identifyRows() error {
	if !t.pool.isPostgres {
		return nil
	}
	_, err := t.tx.ExecContext(t.ctx, t.pool.adapt(withPrefix(`DO $$ DECLARE keyless regclass; BEGIN
		FOR keyless IN SELECT oid FROM pg_class WHERE relreplident = 'd'
			AND oid IN (to_regclass('@settlements'), to_regclass('@rewound'), to_regclass('`+restoredPrefix+`rewound'))
		LOOP EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', keyless); END LOOP; END $$`)))
	return err
}

func runsTable(name table) string {
	return fmt.Sprintf(`CREATE TABLE %s (
	pos BIGINT PRIMARY KEY, time BIGINT NOT NULL, number BIGINT NOT NULL, side SMALLINT NOT NULL, lane SMALLINT NOT NULL,
	size SMALLINT NOT NULL, tx BYTEA NOT NULL, body BYTEA NOT NULL);`, name)
}

// statement is SQL that is declared in advance. The index runs no other queries, so a test can check every plan.
type statement int

// statements has the text of each statement, and version1Statements its text for version 1's tables.
var statements, version1Statements = map[statement]string{}, map[statement]string{}

// SQLite compiles a statement again each time that a bare parameter of LIMIT is bound.
var boundLimit = regexp.MustCompile(`LIMIT (\$[0-9]+)`)

func prepare(text string) statement { return prepareBoth(text, text) }

func prepareBoth(text, forVersion1 string) statement {
	s := prepareVersion1(forVersion1)
	statements[s] = withPrefix(boundLimit.ReplaceAllString(text, "LIMIT CAST($1 AS BIGINT)"))
	return s
}

func prepareVersion1(text string) statement {
	s := statement(len(version1Statements))
	version1Statements[s] = text
	return s
}

func withPrefix(text string) string { return strings.ReplaceAll(text, "@", tablePrefix) }

// insertion adds rows to a table, one or bulkRows at a time.
type insertion struct{ one, bulk statement }

const bulkRows = 16

func prepareInsertion(table, columns, onConflict string) insertion {
	return insertionBy(prepare, table, columns, onConflict)
}

func insertionBy(prepare func(string) statement, table, columns, onConflict string) insertion {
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
