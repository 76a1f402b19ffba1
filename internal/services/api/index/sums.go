package index

import (
	"encoding/binary"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// period is the times from one up to, but without, another.
type period struct{ from, to uint64 }

var always = period{0, maxTime}

func periodOf(p transfer.Period) period {
	times := always
	if !p.From.IsZero() {
		times.from = uint64(p.From.Unix())
	}
	if !p.To.IsZero() {
		times.to = uint64(p.To.Unix())
	}
	return times
}

func (p period) has(time uint64) bool { return p.from <= time && time < p.to }

// sums are one account's, by ledger.
type sums [2]struct {
	transfer.Flows
	sentInLane [protocol.Lanes]uint64
}

// addSent adds a transfer that the account sent.
func (s *sums) addSent(j *journey, p period, shares ratios) {
	own, one := &s[j.Pos.Side()], transfer.Total{Count: 1, Amount: j.Amount}
	end, endedAt := j.end(), uint64(maxTime)
	if end != nil {
		endedAt = max(end.Time, j.Time) // The destination's clock may be behind.
	}
	switch {
	case j.Time >= p.to || endedAt < p.from:
		return
	case j.Time < p.from:
		own.InFlightBefore.Add(one)
	default:
		own.Sent.Add(one)
		own.sentInLane[j.Lane]++
	}
	switch {
	case endedAt >= p.to:
		own.InFlight.Add(one)
	case end.outcome == protocol.Parked:
		own.Owed.Add(one)
	case end.outcome == protocol.Voided:
		own.Voided.Add(one)
	case end == j.back:
		own.Refunded.Add(one)
		own.Loss += shares.loss(j.Amount, end.Pos)
	default:
		own.Delivered.Add(one)
	}
}

// addIncoming adds a transfer to the account.
func (s *sums) addIncoming(j *journey, p period, shares ratios) {
	own, one := &s[j.Pos.Side().Other()], transfer.Total{Count: 1, Amount: j.Amount}
	switch d := j.delivery; {
	case d != nil && p.has(d.Time) && d.outcome == protocol.Credited:
		own.Received.Add(one)
		own.Loss += shares.loss(j.Amount, d.Pos)
	case j.Time < p.to && (d == nil || d.Time >= p.to):
		own.Incoming.Add(one)
	}
}

// tally is one account's sums in a sheet, with the times of the first and the last of their facts.
type tally struct {
	sums
	began, ended uint64
}

func (t *tally) cover(j *journey) {
	t.began, t.ended = min(t.began, j.Time, j.delivery.Time), max(t.ended, j.Time, j.delivery.Time, j.end().Time)
}

// stored lists the fields that a tally can have, in their stored order.
func (s *sums) stored() (fields []*uint64) {
	for side := range s {
		own := &s[side]
		for _, total := range [...]*transfer.Total{&own.Sent, &own.Received, &own.Refunded, &own.Delivered, &own.Owed, &own.Voided} {
			fields = append(fields, &total.Count, (*uint64)(&total.Amount))
		}
		fields = append(fields, (*uint64)(&own.Loss), &own.sentInLane[0], &own.sentInLane[1], &own.sentInLane[2])
	}
	return fields
}

func (t *tally) pack() (body []byte) {
	for _, field := range append([]*uint64{&t.began, &t.ended}, t.stored()...) {
		body = binary.AppendUvarint(body, *field)
	}
	return body
}

// addPacked adds what follows the times of a packed tally.
func (s *sums) addPacked(r *unpacker) error {
	for _, field := range s.stored() {
		*field += r.number()
	}
	if r.isShort || len(r.rest) > 0 {
		return errDamaged
	}
	return nil
}
