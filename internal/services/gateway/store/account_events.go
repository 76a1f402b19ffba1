package store

import (
	"context"
	"math"
	"slices"

	"trestle.example/trestle/client/payments"
)

// accountEventsMigration gives each row of events the accountMark of each event, once the route has had a payment of an account with
// a name. It also numbers the rows, for the index of accountEvents. The ordinal of an older row is 0.
// A table leads from an ordinal to its row, since a new index would take long to build.
var accountEventsMigration = migration{statements: `
ALTER TABLE gateway_events ADD COLUMN accounts BYTEA;
ALTER TABLE gateway_events ADD COLUMN ordinal BIGINT NOT NULL DEFAULT 0;
CREATE TABLE gateway_account_events (ordinal BIGINT PRIMARY KEY, last BIGINT NOT NULL);
CREATE INDEX gateway_account_events_by_last ON gateway_account_events (last)`}

func marksFormat(c *coder, marks *[]uint64) { list(c, marks, func(mark *uint64) { number(c, mark) }) }

// accountTerm puts the mark first, where it chooses the block.
func accountTerm(mark uint64) uint64 { return mark << (64 - markBits) }

func (t *session) keptEvents() (kept, error) {
	first, err := t.ordinalAfter(t.state.PrunedEvent)
	return kept{from: first}, err
}

// ordinalAfter returns that of the first row which has an event after a number, or else the next to be used.
func (t *session) ordinalAfter(after int64) (int64, error) {
	first, previous := t.state.EventRows+1, t.state.LastEvent
	err := t.each(func(row scanner) error { return row.Scan(&first, &previous) }, "SELECT ordinal, previous FROM gateway_events WHERE last > $1 ORDER BY last LIMIT 1", after)
	if err == nil && previous > after {
		err = errEventsMissing
	}
	return first, err
}

// rowsWith returns the ordinals of the first rows that have an event after a number, and a mark.
func (t *session) rowsWith(mark uint64, after int64, most int) ([]int64, error) {
	if after >= t.state.LastEvent {
		return nil, nil
	}
	index := t.queueIndex(accountEvents, wholeLog)
	first, err := t.ordinalAfter(after)
	if err != nil {
		return nil, err
	}
	return index.first(wanted{terms: []uint64{accountTerm(mark)}}, span{first, math.MaxInt64}, true, most)
}

// EventsOf is Events for one account. Its work does not grow with the others' events. It returns none only if there are none.
func (db *DB) EventsOf(ctx context.Context, account string, after int64, limit int) ([]payments.Event, error) {
	for {
		events, err := across(ctx, db, func(routes []*session) ([]payments.Event, error) {
			return shownEvents(routes, after, limit, func(t *session, after int64) ([]event, bool, error) {
				return t.readEventsOf(accountMark(account), after, limit)
			})
		})
		if len(events) == 0 {
			return events, err
		}
		after = events[len(events)-1].Number
		// Two accounts can have one mark.
		if events = slices.DeleteFunc(events, func(e payments.Event) bool { return e.Payment.Account != account }); len(events) > 0 {
			return events, nil
		}
	}
}

func (t *session) readEventsOf(mark uint64, after int64, limit int) (events []event, hasMore bool, _ error) {
	mostRows := min(limit, 1_000) + 1 // The first may have only events that have been read.
	switch from := t.state.AccountsAfter; {
	case from == nil && mark == 0:
		return t.readEvents(after, t.state.LastEvent, limit)
	case from == nil:
		return nil, false, nil
	case mark == 0 && after < *from:
		return t.readEvents(after, *from, limit)
	}
	ordinals, err := t.rowsWith(mark, after, mostRows)
	hasMore = len(ordinals) == mostRows
	for atOnce := 4; err == nil && len(ordinals) > 0 && len(events) < limit; atOnce *= 2 {
		part := ordinals[:min(atOnce, len(ordinals))]
		ordinals = ordinals[len(part):]
		missing := len(part)
		err = t.each(func(rows scanner) error {
			var stored storedEvents
			var body []byte
			var marks []uint64
			if err := stored.scan(rows, &body); err != nil {
				return err
			} else if decode(marksFormat, body, &marks) != nil || len(marks) != len(stored.changes) {
				return errCorrupt
			}
			for i := range marks {
				if e := stored.event(i); marks[i] == mark && e.number > after {
					events = append(events, e)
				}
			}
			missing--
			return nil
		}, "SELECT last, created, batch, body, accounts FROM gateway_events WHERE last IN (SELECT last FROM gateway_account_events WHERE ordinal = ANY($1)) ORDER BY last", part)
		if err == nil && missing > 0 {
			err = errEventsMissing
		}
	}
	return events[:min(len(events), limit)], hasMore || len(ordinals) > 0 || len(events) > limit, err
}
