package store

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"slices"

	"trestle.example/trestle/internal/plumbing/database"
)

// CheckWhole reads all of the database, and returns ErrForeign if a page is damaged or its rows do not belong together.
// Replicas may be writing, since each step compares only what one snapshot has.
func (db *DB) CheckWhole(ctx context.Context) error {
	err := db.checkPages(ctx)
	if err == nil {
		err = db.checkRows(ctx)
	}
	if isDamage(err) {
		return damaged(signOf(err))
	}
	return err
}

// checkPages has the database look for damage by its own means.
func (db *DB) checkPages(ctx context.Context) error {
	if !db.db.IsPostgres {
		return database.CheckIntegrity(ctx, db.db.Reader)
	}
	tables, err := reading(ctx, db.base, (*session).tables)
	for _, table := range tables {
		if err == nil && ownTable.MatchString(table) {
			err = db.readWhole(ctx, table)
		}
	}
	return err
}

// selectIndexScans gives, for each index of a table, a query that reads all of its entries unless the planner may sort.
const selectIndexScans = `SELECT string_agg(format('SELECT count(*) FROM (SELECT FROM %s WHERE %s ORDER BY %s) entries', indrelid::regclass,
	coalesce(pg_get_expr(indpred, indrelid), 'true'), (SELECT string_agg(pg_get_indexdef(indexrelid, n, false), ', ' ORDER BY n) FROM generate_series(1, indnkeyatts) n)), '; ')
	FROM pg_index WHERE indrelid = $1::text::regclass`

// readWhole has PostgreSQL read a table and its indexes, and so verify their checksums.
func (db *DB) readWhole(ctx context.Context, table string) error {
	var scans sql.NullString
	if err := db.db.Reader.QueryRowContext(ctx, selectIndexScans, table).Scan(&scans); err != nil {
		return err
	}
	_, err := db.db.Reader.ExecContext(ctx, "SELECT count(whole) FROM "+table+" whole; "+ // The settings end with the last of these statements.
		"SELECT set_config('enable_sort', 'off', true), set_config('enable_seqscan', 'off', true); "+scans.String)
	return err
}

// proofStep checks the keys from one on. It returns where the next step begins, which is proven after the last.
type proofStep func(t *session, from int64) (next int64, _ error)

const proven = math.MaxInt64

var proofSteps = []proofStep{
	(*session).proveCounts, (*session).proveEvents,
	byKeys(keyTable{"gateway_pages", "number"}, pagesAtOnce, (*session).provePages),
	byKeys(keyTable{"gateway_payments", "seq"}, 4_096, (*session).proveSlots),
	byKeys(keyTable{"gateway_progress", "number"}, 16, (*session).proveBatches),
	byKeys(keyTable(entriesTable), rowsAtOnce, (*session).checkOpenEntries),
	records.prove, searches.prove, accountEvents.prove,
}

func (db *DB) checkRows(ctx context.Context) error {
	routes, err := across(ctx, db, func(routes []*session) ([]*Store, error) {
		_, err := directoryAfter(routes, new(Directory))
		if err == nil {
			_, err = routes[0].allHooks()
		}
		return mapped(routes, func(t *session) *Store { return t.store }), err
	})
	for _, route := range routes {
		if err == nil {
			err = route.catchUp(ctx) // The keys of arrivals are in no index yet.
		}
		for _, step := range proofSteps {
			for from := int64(0); from != proven && err == nil; {
				from, err = reading(ctx, route, func(t *session) (int64, error) {
					defer func() { t.needsConfirming = false }() // It shows nothing to anybody.
					return step(t, from)
				})
			}
		}
	}
	return err
}

func byKeys(table keyTable, atOnce int, check func(t *session, keys []int64) error) proofStep {
	return func(t *session, from int64) (int64, error) {
		keys, err := column[int64](t, fmt.Sprintf("SELECT %s FROM %s WHERE %[1]s >= $1 ORDER BY %[1]s LIMIT $2", table.column, table.name), from, atOnce)
		if err != nil || len(keys) == 0 {
			return proven, err
		}
		if err = check(t, keys); errors.Is(err, ErrNotFound) || errors.Is(err, ErrNoBatch) {
			err = errRowMissing
		}
		return keys[len(keys)-1] + 1, err
	}
}

// proveCounts compares the state with the rows that it counts, and each announced arrival with its own row.
func (t *session) proveCounts(int64) (int64, error) {
	arrivals := pending{announced: t.queueArrivalKeys("gateway_announced")}
	t.queueFirstArrivals(&arrivals)
	if _, err := t.longLivedSince(0); err != nil {
		return proven, err
	}
	for _, queue := range Queues {
		sum := t.state.Queues[queue]
		if seqs, err := t.queuedSeqs(queue, 0, int(sum.Queued-sum.Deferred)); err != nil || int64(len(seqs)) < sum.Queued-sum.Deferred {
			return proven, cmp.Or(err, errRowMissing)
		}
	}
	return proven, cmp.Or(arrivals.check(), t.checkDeferrals(), t.checkEnds())
}

func (t *session) proveEvents(after int64) (int64, error) {
	events, _, err := t.readEvents(max(after, t.state.PrunedEvent), t.state.LastEvent, 4_096)
	if err != nil || len(events) == 0 {
		return proven, err
	}
	last := events[len(events)-1].number
	unlisted, err := column[int64](t, `SELECT last FROM gateway_events e WHERE last >= $1 AND last <= $2 AND accounts IS NOT NULL
		AND NOT EXISTS (SELECT 1 FROM gateway_account_events WHERE ordinal = e.ordinal AND last + 0 = e.last)`, events[0].number, last)
	if len(unlisted) > 0 {
		err = errEventsMissing
	}
	return last, err
}

// provePages reads each payment of some pages as a look-up does.
func (t *session) provePages(numbers []int64) error {
	pages, err := t.selectPages("number = ANY($1) ORDER BY number", numbers)
	if err != nil {
		return err
	}
	var seqs []int64
	for _, p := range pages {
		for seq, s := range p.all() {
			if s.stage != vacant {
				seqs = append(seqs, seq)
			}
		}
	}
	stored, err := t.payments(seqs)
	if err == nil {
		_, err = t.describe(stored)
	}
	return cmp.Or(err, t.checkQueued(stored))
}

func (t *session) proveSlots(seqs []int64) error {
	err := t.loadSlots(seqs...)
	if err == nil && slices.ContainsFunc(seqs, func(seq int64) bool { return t.slot(seq).stage == vacant }) {
		return errRowMissing
	}
	return err
}

func (t *session) proveBatches(numbers []int64) (err error) {
	for i := 0; i < len(numbers) && err == nil; i++ {
		_, err = t.batch(numbers[i])
	}
	return err
}

// prove reads the postings of the next prefixes, and finds the rows that those of the records name.
func (ix index) prove(t *session, from int64) (int64, error) {
	v, err := t.openIndex(ix)
	if err = cmp.Or(err, v.checkLog(v.unfolded())); err != nil {
		return proven, err
	}
	var count int64
	for _, r := range v.runs {
		count += r.count
	}
	to := min(from+allPrefixes>>bitsFor(count, stepPostings), allPrefixes)
	var keys []int64
	for _, r := range v.runs {
		if first, end := max(from, r.from), min(to, r.to); first < end {
			for key := r.keyOf(first); key <= r.keyOf(end-1); key++ {
				keys = append(keys, key)
			}
		}
	}
	var within []posting
	keep := func(b block) {
		for _, p := range b.postings {
			if prefix := prefixOf(p.term); ix == records && from <= prefix && prefix < to {
				within = append(within, p)
			}
		}
	}
	for _, b := range v.log {
		keep(b)
	}
	if err = t.eachBlock(keys, keep); err == nil && len(within) > 0 {
		err = t.proveRecords(within)
	}
	if to == allPrefixes {
		to = proven
	}
	return to, err
}

// proveRecords fails unless each key has its spare and its first record, and each row of the books is there or has been pruned.
func (t *session) proveRecords(postings []posting) error {
	var ids, entries, costs []int64
	for _, p := range postings {
		switch {
		case p.value == 0:
			ids = append(ids, int64(p.term|1))
		case p.term == entriesTable.termOf(p.value) && p.value > t.state.PrunedEntry:
			entries = append(entries, p.value)
		case p.term == costsTable.termOf(p.value) && p.value > t.state.PrunedCosts[p.value>>sideShift]:
			costs = append(costs, p.value)
		}
	}
	having := func(keys []int64, tables ...keyTable) map[int64]bool {
		found := map[int64]bool{}
		for _, from := range tables { // It names the body, so that the table's own pages are read.
			t.queueSet(found, fmt.Sprintf("SELECT %s FROM %s WHERE %[1]s = ANY($1) AND length(body) >= 0", from.column, from.name), keys)
		}
		return found
	}
	spared := spares{}
	t.queueSpares(spared, ids)
	isPayment, isOther := having(ids, paymentKeys...), having(ids, otherKeys...)
	isEntry, isCost := having(entries, keyTable(entriesTable)), having(costs, keyTable(costsTable))
	if err := t.flush(); err != nil {
		return err
	} else if slices.ContainsFunc(entries, func(key int64) bool { return !isEntry[key] }) || slices.ContainsFunc(costs, func(key int64) bool { return !isCost[key] }) {
		return errBooksMissing
	}
	for _, p := range postings {
		id := int64(p.term | 1)
		isWhole := isPayment[id] && (spared[id].hasPayment() || t.state.OlderSeq != 0)
		if p.term != keyTerm(ofPayment, id) {
			// A found row is deleted once its request is back. Unless it had a tail, it was not stored under that request's ID.
			isWhole = isOther[id] || isPayment[id] || t.state.FoundAt != 0 && (uint32(id) == 1 || t.state.OlderSeq != 0)
		}
		if p.value == 0 && (!isWhole || len(spared[id].all) == 0) {
			return errKeyMissing
		}
	}
	return nil
}
