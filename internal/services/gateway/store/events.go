package store

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/transfer"
)

// eventsMigration adds the number of each route's last event, and to each row of events the number of the route's event before it.
// That is 0 in older rows.
var eventsMigration = migration{
	statements: `
CREATE TABLE gateway_last_events (route BIGINT, last BIGINT, PRIMARY KEY (route, last));
ALTER TABLE gateway_events ADD COLUMN previous BIGINT NOT NULL DEFAULT 0`,
	postgresOnly: "ALTER TABLE gateway_last_events SET (vacuum_truncate = false)",
	fill: func(t *session) error {
		t.exec("DELETE FROM gateway_last_events WHERE route = $1", t.store.number)
		t.exec("INSERT INTO gateway_last_events VALUES ($1, $2)", t.store.number, t.state.LastEvent)
		return nil
	},
}

const lastEventOfRoute = "(SELECT last FROM gateway_last_events WHERE route = r.number ORDER BY last DESC LIMIT 1)"

// eventRow is the events of one call of appendEvents.
type eventRow struct {
	batch, count int64
	ordinal      int64
	body         []byte
	marks        []uint64 // of their accounts, once the route has several
}

// announce makes an event of each change, at once or when it is witnessed.
func (t *session) announce(batch int64, changes []change) { t.appendEvents(batch, t.holdEnds(changes)) }

// appendEvents has the commit append an event for each change, all in one row. Their slots must be loaded.
func (t *session) appendEvents(batch int64, changes []change) {
	if len(changes) == 0 {
		return
	}
	t.state.EventRows++
	one := eventRow{batch: batch, count: int64(len(changes)), ordinal: t.state.EventRows, body: encodeRow(changesFormat, &changes)}
	if t.state.AccountsAfter != nil {
		one.marks = mapped(changes, func(c change) uint64 { return t.slot(c.seq).account })
		for _, mark := range slices.Compact(slices.Clone(one.marks)) {
			t.post(accountEvents, accountTerm(mark), one.ordinal)
		}
	}
	t.events = append(t.events, one)
}

// saveEvents has the database draw the numbers, in the last moments of the commit. Routes take turns for those moments, so no event
// appears behind one that has been read.
//
// Numbers keep up with the clock's microseconds, so those of a restored database are still higher than any that a reader has seen.
// They would not be if a clock that was ahead had once raised them.
func (t *session) saveEvents() {
	var left int64
	for _, one := range t.events {
		left += one.count
	}
	if left == 0 {
		return
	}
	t.lock(eventsLock)
	t.exec("UPDATE gateway_last_events SET last = greatest((SELECT max("+lastEventOfRoute+") FROM gateway_routes r), last, $1) + $2 WHERE route = $3 AND last = $4",
		t.earliest(), left, t.store.number, t.state.LastEvent)
	created, _ := t.trueTime() // A clock is set far more often than a machine is suspended, and an event cannot wait.
	created = cmp.Or(created, t.now)
	for i, one := range t.events {
		left -= one.count
		var marks []byte
		if one.marks != nil {
			marks = encodeRow(marksFormat, &one.marks)
		}
		t.exec(`INSERT INTO gateway_events SELECT last - $1, $2, $3, $4, CASE WHEN $5 THEN $6 ELSE last - $1 - $7 END, $9, $10
			FROM (SELECT last FROM gateway_last_events WHERE route = $8 ORDER BY last DESC LIMIT 1) AS own`,
			left, created, one.batch, one.body, i == 0, t.state.LastEvent, one.count, t.store.number, marks, one.ordinal)
		if marks != nil {
			t.exec("INSERT INTO gateway_account_events SELECT $1, last FROM gateway_events ORDER BY last DESC LIMIT 1", one.ordinal)
		}
	}
	t.events = nil
}

// event is one change of a row of events.
type event struct {
	number, created, batch int64
	change
}

// Events returns the first events of all routes whose numbers are above a number. Accepting, deferring and sealing a payment make none.
// It returns ErrPruned if some are gone, unless the number is 0. A limit above 1,000 may not be filled.
func (db *DB) Events(ctx context.Context, after int64, limit int) ([]payments.Event, error) {
	return across(ctx, db, func(routes []*session) ([]payments.Event, error) {
		return shownEvents(routes, after, limit, func(t *session, after int64) ([]event, bool, error) {
			return t.readEvents(after, t.state.LastEvent, limit)
		})
	})
}

// shownEvents merges what read gives of each route.
func shownEvents(routes []*session, after int64, limit int, read func(t *session, after int64) (_ []event, hasMore bool, _ error)) ([]payments.Event, error) {
	if err := loadStates(routes...); err != nil {
		return nil, err
	}
	pruned := slices.Max(mapped(routes, func(t *session) int64 { return t.state.PrunedEvent }))
	if after != 0 && after < pruned {
		return nil, ErrPruned
	}
	byRoute, until := make([][]event, len(routes)), int64(math.MaxInt64)
	var numbers []int64
	for i, t := range routes {
		events, hasMore, err := read(t, max(after, pruned))
		if err != nil {
			return nil, err
		}
		byRoute[i], numbers = events, append(numbers, mapped(events, func(e event) int64 { return e.number })...)
		if len(events) > 0 && hasMore { // Those may come before the others' later ones.
			until = min(until, events[len(events)-1].number)
		}
	}
	if slices.Sort(numbers); len(numbers) > limit {
		until = min(until, numbers[limit-1])
	}
	shown := []payments.Event{}
	for i, t := range routes {
		own, err := t.showEvents(slices.DeleteFunc(byRoute[i], func(e event) bool { return e.number > until }))
		if shown = append(shown, own...); err != nil {
			return nil, err
		}
	}
	if len(routes) > 1 {
		slices.SortFunc(shown, func(a, b payments.Event) int { return cmp.Compare(a.Number, b.Number) })
	}
	return shown, nil
}

func (t *session) showEvents(events []event) ([]payments.Event, error) {
	if len(events) == 0 {
		return nil, nil
	}
	stored, err := t.payments(mapped(events, func(e event) int64 { return e.seq }))
	if err != nil {
		return nil, err
	}
	t.needsConfirming = true // Its reader never asks for a lower number again.
	refs, err := t.refs(events)
	if err != nil {
		return nil, err
	}
	shown := make([]payments.Event, len(events))
	for i, e := range events {
		ref, isMember := refs[place{e.batch, e.seq}]
		if !isMember || e.Status == payments.Queued {
			ref = t.store.claimOf(stored[i]).ref
		}
		if payment.IsGivenUp(e.Status) {
			e.AsOf = transfer.AsOf{} // It names one ledger, for the check of ends.
		}
		shown[i] = payments.Event{Number: e.number, Created: timeOf(e.created), Payment: t.store.present(stored[i], ref, e.Progress)}
	}
	return shown, nil
}

var errEventsMissing = fmt.Errorf("%w: some events are missing", errCorrupt)

// storedEvents is a row of events.
type storedEvents struct {
	last, created, batch int64
	changes              []change
}

func (s *storedEvents) scan(row scanner, lastColumn any) error {
	var body []byte
	if err := row.Scan(&s.last, &s.created, &s.batch, &body, lastColumn); err != nil {
		return err
	}
	return decode(changesFormat, body, &s.changes)
}

func (s *storedEvents) event(i int) event {
	return event{s.last - int64(len(s.changes)-1-i), s.created, s.batch, s.changes[i]}
}

// readEvents returns the first events after a number that is not below the pruned ones', and up to the last of some row.
// It reads at most mostRows rows, since each may name another batch.
func (t *session) readEvents(after, until int64, limit int) (events []event, hasMore bool, err error) {
	const mostRows = 1_000
	for atOnce, read := 4, 0; err == nil && len(events) < limit && after < until && read < mostRows; atOnce *= 2 {
		from := after
		err = t.each(func(rows scanner) error {
			var stored storedEvents
			var previous int64
			if read++; len(events) == limit {
				return nil
			} else if err := stored.scan(rows, &previous); err != nil {
				return err
			} else if previous > after {
				return errEventsMissing
			}
			for i := 0; i < len(stored.changes) && len(events) < limit; i++ {
				if e := stored.event(i); e.number > after {
					events, after = append(events, e), e.number
				}
			}
			return nil
		}, "SELECT last, created, batch, body, previous FROM gateway_events WHERE last > $1 AND last <= $2 ORDER BY last LIMIT $3", after, until, atOnce)
		if err == nil && after == from {
			err = errEventsMissing
		}
	}
	return events, after < t.state.LastEvent, err
}

// refs returns the Ref that each event's payment had in the event's batch.
func (t *session) refs(events []event) (map[place]common.Hash, error) {
	refs := make(map[place]common.Hash, len(events))
	return refs, t.eachMember(mapped(events, func(e event) place { return place{e.batch, e.seq} }), func(at place, m *Member) { refs[at] = m.Ref })
}
