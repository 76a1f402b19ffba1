package store

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/transfer"
)

// announce makes an event of each change, at once or when it is witnessed.
func (t *session) announce(batch int64, changes []change) { t.appendEvents(batch, t.holdEnds(changes)) }

// appendEvents appends an event for each change, all in one row. Writes take turns, so no event appears behind one that has been read.
// Numbers keep up with the clock's microseconds, so those of a restored database are still higher than any that a reader has seen.
// They would not be if a clock that was ahead had once raised them.
func (t *session) appendEvents(batch int64, changes []change) {
	if len(changes) == 0 {
		return
	}
	t.state.LastEvent = max(t.state.LastEvent, t.earliest()) + int64(len(changes))
	t.exec("INSERT INTO gateway_events VALUES ($1, $2, $3, $4)", t.state.LastEvent, t.now, batch, encodeRow(changesFormat, &changes))
}

// event is one change of a row of events.
type event struct {
	number, created, batch int64
	change
}

// Events returns the first events whose numbers are above a number. Accepting, deferring and sealing a payment make none.
// It returns ErrPruned if some are gone, unless the number is 0. A limit above 1,000 may not be filled.
func (s *Store) Events(ctx context.Context, after int64, limit int) ([]payments.Event, error) {
	return reading(ctx, s, func(t *session) ([]payments.Event, error) { return t.shownEvents(after, limit) })
}

func (t *session) shownEvents(after int64, limit int) ([]payments.Event, error) {
	if after != 0 && after < t.state.PrunedEvent {
		return nil, ErrPruned
	}
	events, err := t.events(after, limit)
	if err != nil {
		return nil, err
	}
	stored, err := t.payments(mapped(events, func(e event) int64 { return e.seq }))
	if err != nil {
		return nil, err
	}
	t.needsConfirming = len(events) > 0 // Its reader never asks for a lower number again.
	shown := make([]payments.Event, len(events))
	refs, err := t.refs(events)
	if err != nil {
		return nil, err
	}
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

// events reads at most mostRows rows, since each may name another batch.
func (t *session) events(after int64, limit int) (events []event, err error) {
	const mostRows = 1_000
	var read int
	for atOnce, hasMore := 4, true; err == nil && hasMore && len(events) < limit && after < t.state.LastEvent; atOnce *= 2 {
		hasMore = false
		err = t.each(func(rows scanner) error {
			var e event
			var last int64
			var body []byte
			if err := rows.Scan(&last, &e.created, &e.batch, &body); err != nil || len(events) == limit {
				return err
			}
			var changes []change
			err := decode(changesFormat, body, &changes)
			for i := range changes {
				if e.number, e.change = last-int64(len(changes)-1-i), changes[i]; e.number > after && len(events) < limit {
					events, after, hasMore = append(events, e), e.number, true
				}
			}
			if read++; read == mostRows {
				limit = len(events)
			}
			return err
		}, "SELECT last, created, batch, body FROM gateway_events WHERE last > $1 ORDER BY last LIMIT $2", after, atOnce)
	}
	return events, err
}

// refs returns the Ref that each event's payment had in the event's batch.
func (t *session) refs(events []event) (map[place]common.Hash, error) {
	refs := make(map[place]common.Hash, len(events))
	return refs, t.eachMember(mapped(events, func(e event) place { return place{e.batch, e.seq} }), func(at place, m *Member) { refs[at] = m.Ref })
}
