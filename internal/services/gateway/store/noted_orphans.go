package store

import (
	"crypto/sha256"
	"slices"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// An orphan ended on its destination, and a reorg then dropped it from its source. No ledger has its tag or its reference, so only a note keeps its key.

// noteOrphans asks for the notes of some, whose slots are loaded.
func (t *session) noteOrphans(seqs []int64) error {
	kept, err := t.payments(seqs)
	if err != nil || len(kept) == 0 {
		return err
	}
	t.isReview = true // A recovery finds orphans too.
	for _, p := range kept {
		if p.Request.LedgerReference != "" { // The ledger has freed it, and the payment will be pruned.
			t.state.HasNotes = true
			t.insert("gateway_notes", []row{{[]int64{short(p.textMark()), 0}, encodeRow(noteFormat, new(noteOf(p, payment.WasAccepted)))}}, "ON CONFLICT DO NOTHING")
		}
	}
	t.askForNotes(seqsOf(kept))
	return nil
}

// askForNotes is for some payments whose slots are loaded.
func (t *session) askForNotes(seqs []int64) {
	if len(seqs) > 0 {
		t.hold(mapped(seqs, func(seq int64) row { return t.heldRow(seq, nil) })...)
	}
}

// textMark is 8 bytes of a hash of a payment's direction and ledger reference.
func (p Payment) textMark() []byte {
	sum := sha256.Sum256([]byte(string(p.Queue.Direction()) + " " + p.Request.LedgerReference))
	return sum[:8]
}

// orphanFates returns those of some payments that are to be noted, whose slots are loaded. Others can end before their first note: an order, and
// a payment that shows the transfer of its ledger reference, which is in a batch without a link.
func (t *session) orphanFates(stored []Payment) (map[int64]payment.Fate, error) {
	var places []place
	for _, seq := range seqsOf(stored) {
		if at := t.slot(seq); at.stage == voided || !at.queue.IsSponsored() && slices.Contains([]stage{succeeded, refunded}, at.stage) {
			places = append(places, place{at.batch, seq})
		}
	}
	fates := map[int64]payment.Fate{}
	if len(places) == 0 {
		return fates, nil
	}
	isLinked := map[int64]bool{}
	for _, at := range places {
		if _, isRead := isLinked[at.batch]; !isRead {
			b, err := t.batch(at.batch)
			if err != nil {
				return nil, err
			}
			isLinked[at.batch] = b.Link != reads.Link{}
		}
	}
	return fates, t.eachMember(places, func(at place, m *Member) {
		if !isLinked[at.batch] && m.Progress.Source != (payments.Tx{}) {
			return
		}
		fates[at.seq] = payment.FateOf(m.Progress)
	})
}
