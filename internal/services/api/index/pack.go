package index

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"trestle.example/trestle/protocol"
)

// A packed entry is a byte of these flags, its amount, and the fields that the flags name. The others are as expected.
const (
	hasHeader = 1 << iota
	hasOwner
	hasRecipient
	hasSeries
	hasRefNumber
	hasPrevious
	hasAhead
	hasOutcome
)

// withLot is added to the kind of a header, which is then that of the lot's terms, and is followed by its ID and first number.
// The lot's OddKind is the byte above that kind.
// withMore is added to an outcome that is followed by a second byte of flags, and their fields.
const withLot, withMore = 1 << 6, 1 << 6

const (
	hasOffer = 1 << iota
	hasFee
	hasCollector
	hasFiller
	hasForwardBy
)

// seriesBytes is the part of a reference that the numbers of a series share.
const seriesBytes = 24

// pack appends an entry as its differences from the one before.
func (e *entry) pack(body []byte, before *entry) []byte {
	flags := len(body)
	body = binary.AppendUvarint(append(body, 0), uint64(e.Amount))
	has := func(flag byte, differs bool) bool {
		if differs {
			body[flags] |= flag
		}
		return differs
	}
	lot, hasLot := e.Lot()
	if _, hadLot := before.Lot(); has(hasHeader, !e.SameHeader(before.Entry) || hasLot != hadLot) { // A void entry may lack its neighbour's lot.
		if hasLot {
			body = binary.AppendUvarint(append(body, lot.Sender[:]...), uint64(e.Kind)+withLot+uint64(lot.OddKind)<<8)
			body = binary.AppendUvarint(body, lot.Deadline)
			body = binary.AppendUvarint(append(body, lot.ID[:]...), lot.First)
		} else {
			body = binary.AppendUvarint(binary.AppendUvarint(append(body, e.Sender[:]...), uint64(e.Kind)), e.Detail)
		}
	}
	if has(hasOwner, e.Owner != cmp.Or(e.RefundTo(), before.Owner)) {
		body = append(body, e.Owner[:]...)
	}
	if has(hasRecipient, e.Recipient != before.Recipient) {
		body = append(body, e.Recipient[:]...)
	}
	if has(hasSeries, !bytes.Equal(e.Ref[:seriesBytes], before.Ref[:seriesBytes])) {
		body = append(body, e.Ref[:seriesBytes]...)
	}
	if has(hasRefNumber, e.Ref != before.Ref) {
		body = binary.AppendUvarint(body, binary.BigEndian.Uint64(e.Ref[seriesBytes:]))
	}
	if has(hasPrevious, e.Previous != before.Previous) {
		body = binary.AppendUvarint(body, uint64(e.Previous))
	}
	if has(hasAhead, e.Ahead != before.Ahead+before.Amount) {
		body = binary.AppendUvarint(body, uint64(e.Ahead))
	}
	if e.Offer == before.Offer && e.Fee == before.Fee && e.takers == before.takers {
		if has(hasOutcome, e.outcome != before.outcome || e.refund != before.refund) {
			body = binary.AppendUvarint(append(body, byte(e.outcome)), e.refund)
		}
		return body
	}
	has(hasOutcome, true)
	body = binary.AppendUvarint(append(body, byte(e.outcome)+withMore), e.refund)
	flags, body = len(body), append(body, 0)
	if has(hasOffer, e.Offer != before.Offer) {
		body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(e.Offer.FeeBps)), e.Offer.FillBy)
	}
	if has(hasFee, e.Fee.Amount != before.Fee.Amount) {
		body = binary.AppendUvarint(body, uint64(e.Fee.Amount))
	}
	if has(hasCollector, e.Fee.Recipient != before.Fee.Recipient) {
		body = append(body, e.Fee.Recipient[:]...)
	}
	if has(hasFiller, e.takers.Filler != before.takers.Filler) {
		body = append(body, e.takers.Filler[:]...)
	}
	if has(hasForwardBy, e.takers.ForwardBy != before.takers.ForwardBy) {
		body = binary.AppendUvarint(body, e.takers.ForwardBy)
	}
	return body
}

// unpack turns an entry into the next of its run.
func (e *entry) unpack(r *unpacker) {
	var flags [1]byte
	r.fill(flags[:])
	has := func(flag byte) bool { return flags[0]&flag != 0 }
	e.Pos, e.Number, e.Ahead = e.Pos+1, e.Number+1, e.Ahead+e.Amount
	e.Amount = protocol.Amount(r.number())
	if has(hasHeader) {
		e.Entry = e.Bare()
		r.fill(e.Sender[:])
		kinds := r.number()
		if e.Kind, e.Detail = protocol.Kind(kinds), r.number(); e.Kind >= withLot {
			lot := protocol.Lot{Sender: e.Sender, Deadline: e.Detail, OddKind: protocol.Kind(kinds >> 8)}
			r.fill(lot.ID[:])
			lot.First = r.number()
			e.Entry = lot.Entry(e.Recipient, e.Amount)
		}
	}
	if e.Owner = cmp.Or(e.RefundTo(), e.Owner); has(hasOwner) {
		r.fill(e.Owner[:])
	}
	if has(hasRecipient) {
		r.fill(e.Recipient[:])
	}
	if has(hasSeries) {
		r.fill(e.Ref[:seriesBytes])
	}
	if has(hasRefNumber) {
		binary.BigEndian.PutUint64(e.Ref[seriesBytes:], r.number())
	}
	if has(hasPrevious) {
		e.Previous = int64(r.number())
	}
	if has(hasAhead) {
		e.Ahead = protocol.Amount(r.number())
	}
	if has(hasOutcome) {
		e.outcome, e.refund = protocol.Outcome(r.number()), r.number()
	}
	if e.outcome < withMore {
		return
	}
	e.outcome -= withMore
	if r.fill(flags[:]); has(hasOffer) {
		e.Offer = protocol.Offer{FeeBps: uint16(r.number()), FillBy: r.number()}
	}
	if has(hasFee) {
		e.Fee.Amount = protocol.Amount(r.number())
	}
	if has(hasCollector) {
		r.fill(e.Fee.Recipient[:])
	}
	if has(hasFiller) {
		r.fill(e.takers.Filler[:])
	}
	if has(hasForwardBy) {
		e.takers.ForwardBy = r.number()
	}
}

type unpacker struct {
	rest    []byte
	isShort bool
}

func (r *unpacker) fill(field []byte) {
	read := copy(field, r.rest)
	r.rest, r.isShort = r.rest[read:], r.isShort || read < len(field)
}

func (r *unpacker) number() uint64 {
	value, read := binary.Uvarint(r.rest)
	r.rest, r.isShort = r.rest[max(read, 0):], r.isShort || read <= 0
	return value
}
