package index

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// maxFillLead is how many seconds after a fill its deposit may be stamped, for a statement to count the fill. Without a bound,
// a deposit that was made again after a reorg could change a statement that was final.
const maxFillLead = 180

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
		if j.Fee.Amount > 0 {
			own.OrderFees.Add(transfer.Total{Count: 1, Amount: j.Fee.Amount})
		}
	}
	switch {
	case endedAt >= p.to:
		own.InFlight.Add(one)
	case end.outcome == protocol.Parked:
		own.Owed.Add(one)
	case end.outcome == protocol.Voided:
		own.Voided.Add(one)
	case j.Kind == protocol.OnwardBurn || (j.Kind == protocol.OnwardDeposit && end == j.back):
		own.PassedOn.Add(one)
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
	isFilled := j.fill != nil && j.Time < j.fill.Time+maxFillLead
	if isFilled && p.has(j.fill.Time) {
		own.Filled.Add(transfer.Total{Count: 1, Amount: j.Amount - j.Offer.Fee(j.Amount)})
	}
	switch d := j.delivery; {
	case j.Kind == protocol.OnwardBurn: // Its recipient is on another route.
	case d != nil && p.has(d.Time) && d.outcome == protocol.Credited && d.takers.Filler == common.Address{}:
		own.Received.Add(one)
		own.Loss += shares.loss(j.Amount, d.Pos)
	case j.Time < p.to && (d == nil || d.Time >= p.to) && (j.fill == nil || j.fill.Time >= p.to):
		own.Incoming.Add(one)
	}
}

// addReturning adds an onward transfer whose refund address is the account. What an onward burn returns is a Credit.
func (s *sums) addReturning(j *journey, p period, shares ratios) {
	if back := j.back; back != nil && back.outcome == protocol.Credited && p.has(back.Time) {
		s[protocol.Ashgrove].Returned.Add(transfer.Total{Count: 1, Amount: j.Amount - shares.loss(j.Amount, back.Pos)})
	}
}

// tally is one account's sums in a sheet, with the times of the first and the last of their facts.
type tally struct {
	sums
	began, ended uint64
}

func (t *tally) cover(j *journey) {
	t.began, t.ended = min(t.began, j.Time, j.delivery.Time), max(t.ended, j.Time, j.delivery.Time, j.end().Time)
	if j.fill != nil {
		t.began = min(t.began, j.fill.Time)
	}
}

// stored lists the fields that a tally can have, in their stored order. One of version 17 ends after so many.
func (s *sums) stored() (fields []*uint64, ofVersion17 int) {
	for side := range s {
		own := &s[side]
		for _, total := range [...]*transfer.Total{&own.Sent, &own.Received, &own.Refunded, &own.Delivered, &own.Owed, &own.Voided} {
			fields = append(fields, &total.Count, (*uint64)(&total.Amount))
		}
		fields = append(fields, (*uint64)(&own.Loss), &own.sentInLane[0], &own.sentInLane[1], &own.sentInLane[2])
	}
	ofVersion17 = len(fields)
	for side := range s {
		own := &s[side]
		for _, total := range [...]*transfer.Total{&own.Filled, &own.Returned, &own.OrderFees, &own.PassedOn} {
			fields = append(fields, &total.Count, (*uint64)(&total.Amount))
		}
	}
	return fields, ofVersion17
}

func (t *tally) pack() (body []byte) {
	fields, _ := t.stored()
	for _, field := range append([]*uint64{&t.began, &t.ended}, fields...) {
		body = binary.AppendUvarint(body, *field)
	}
	return body
}

// addPacked adds what follows the times of a packed tally.
func (s *sums) addPacked(r *unpacker) error {
	fields, ofVersion17 := s.stored()
	for i, field := range fields {
		if i == ofVersion17 && len(r.rest) == 0 {
			break
		}
		*field += r.number()
	}
	if r.isShort || len(r.rest) > 0 {
		return errDamaged
	}
	return nil
}
