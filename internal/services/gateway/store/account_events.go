package store

import (
	"context"
	"slices"

	"trestle.example/trestle/client/payments"
)

// accountEventsMigration gives each row of events the accountMark of each event, and adds an index of the rows that have each mark.
// Neither is written until the route has had a payment of an account with a name.
var accountEventsMigration = migration{
	statements: `
ALTER TABLE gateway_events ADD COLUMN accounts BYTEA;
CREATE TABLE gateway_account_events (account BIGINT, last BIGINT, PRIMARY KEY (account, last));
CREATE INDEX gateway_account_events_by_last ON gateway_account_events (last)`,
	postgresOnly: "ALTER TABLE gateway_account_events SET (vacuum_truncate = false)",
}

func marksFormat(c *coder, marks *[]uint64) { list(c, marks, func(mark *uint64) { number(c, mark) }) }

// indexEvents follows saveEvents.
func (t *session) indexEvents(rows []eventRow, left int64) {
	var values []int64
	for _, one := range rows {
		left -= one.count
		for _, mark := range slices.Compact(slices.Sorted(slices.Values(one.marks))) {
			values = append(values, t.store.number, int64(mark), left)
		}
	}
	t.execGiven(`INSERT INTO gateway_account_events
		SELECT account, (SELECT last FROM gateway_last_events own WHERE own.route = given.route ORDER BY last DESC LIMIT 1) - later FROM given`, []string{"route", "account", "later"}, values)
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
	lasts, err := column[int64](t, "SELECT last FROM gateway_account_events WHERE account = $1 AND last > $2 ORDER BY last LIMIT $3", int64(mark), after, mostRows)
	hasMore = len(lasts) == mostRows
	for atOnce := 4; err == nil && len(lasts) > 0 && len(events) < limit; atOnce *= 2 {
		part := lasts[:min(atOnce, len(lasts))]
		lasts = lasts[len(part):]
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
		}, "SELECT last, created, batch, body, accounts FROM gateway_events WHERE last = ANY($1) ORDER BY last", part)
		if err == nil && missing > 0 {
			err = errEventsMissing
		}
	}
	return events[:min(len(events), limit)], hasMore || len(lasts) > 0 || len(events) > limit, err
}
