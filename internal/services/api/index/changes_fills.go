package index

import "cmp"

// readFills never waits for a deposit, since anyone can fill a lot that will never come. The point records that it passed one over.
func (r *changeReader) readFills(p phase, block uint64, after, end Pos) error {
	fills, err := r.fills(selectFillsAfter, after, end, r.left)
	payments, unread := r.paymentsOf(fills, after, r.left)
	kind := WasFilled
	if p.kind == BecameFinal {
		kind = FillIsFinal
	}
	for i := 0; err == nil && i < len(payments); i++ {
		var t *Transfer
		var sent *Sent
		if d := payments[i].deposit; d == nil {
			r.point.Unmatched = max(r.point.Unmatched, block)
		} else if r.involves(&d.Sent) && (kind == WasFilled || d.Lane == p.lane) {
			t, err = r.filledBy(payments[i])
			sent = &d.Sent
		}
		if err == nil {
			err = r.pass(kind, block, causeOfFill(payments[i].Place), t, sent)
		}
	}
	return cmp.Or(err, unread)
}

// causeOfFill has nothing of the deposit, which a reorg of Ashgrove can renumber.
func causeOfFill(payment Place) Item { return Item{Place: payment, Number: uint64(payment.Pos)} }

// announceUnmatched adds the changes of a delivered deposit's fill that the reader may have passed over. They have their own
// block and IDs, so a reader that has had them takes them as repeats.
func (r *changeReader) announceUnmatched(t *Transfer, deposit *Sent, delivery Pos) error {
	if r.point.Unmatched < t.Fill.Tx.Block {
		return nil
	}
	fill, err := r.fillOf(deposit, delivery)
	if fill == nil {
		return err
	}
	payment, block := fill.Place, fill.Pos.Block()
	for _, place := range setBits(fill.Paid) {
		if uint64(place) > t.Offer.Place {
			payment.Pos--
		}
	}
	if err := r.add(WasFilled, block, causeOfFill(payment), t, deposit); err != nil || r.point.Final[deposit.Lane] <= block {
		return err
	}
	return r.add(FillIsFinal, block, causeOfFill(payment), t, deposit)
}
