package store

import (
	"crypto/sha256"
	"slices"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
)

// An orphan ended on its destination, and a reorg then dropped it from its source. No ledger has its tag or its reference, so only a note keeps its key.

// orphanEnds has the end of each such fate.
var orphanEnds = map[fate]payments.Progress{
	wasSucceededOrphan: Erased.On(payments.Progress{Status: payments.Succeeded}), // Its note does not say whether its delivery stands.
	wasRefundedOrphan:  {Status: payments.Refunded, Reason: payments.Reason{Code: reasonLost, Message: lostOrphan}},
	wasPaidOrphan:      {Status: payments.Voided, Reason: payments.Reason{Code: "void_paid", Message: lostOrphan}},
	wasOwedOrphan:      {Status: payments.Voided, Reason: payments.Reason{Code: "void_owed", Message: lostOrphan}},
	wasUnpaidOrphan:    {Status: payments.Voided, Reason: payments.Reason{Code: "void_refunded", Message: lostOrphan}},
	wasUnknownOrphan:   {Status: payments.Voided, Reason: payments.Reason{Code: "void_unknown", Message: lostOrphan}},
}

const lostOrphan = "It ended so, and a reorg dropped it from its source. The database has since lost its transactions."

// noteOrphans asks for the notes of those that are not pruned.
func (t *session) noteOrphans(seqs []int64) error {
	if len(seqs) == 0 {
		return nil
	}
	if err := t.loadSlots(seqs...); err != nil {
		return err
	}
	t.isReview = true // A recovery finds orphans too.
	kept, err := t.payments(slices.DeleteFunc(seqs, func(seq int64) bool { return t.slot(seq).stage == vacant }))
	if err != nil || len(kept) == 0 {
		return err
	}
	for _, p := range kept {
		t.setSlot(p.Seq, t.slot(p.Seq))      // It must be kept until it is noted.
		if p.Request.LedgerReference != "" { // The ledger has freed it, and the payment will be pruned.
			t.state.HasNotes = true
			t.insert("gateway_notes", []row{{[]int64{short(p.textMark()), 0}, encodeRow(noteFormat, new(noteOf(p, wasAccepted)))}}, "ON CONFLICT DO NOTHING")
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
	sum := sha256.Sum256([]byte(string(p.Queue.direction()) + " " + p.Request.LedgerReference))
	return sum[:8]
}

// orphanFates returns those of some payments that are to be noted, whose slots are loaded. Others can end before their first note: an order, and
// a payment that shows the transfer of its ledger reference, which is in a batch without a link.
func (t *session) orphanFates(stored []Payment) (map[int64]fate, error) {
	var places []place
	for _, seq := range seqsOf(stored) {
		if at := t.slot(seq); at.stage == voided || at.queue < SponsoredDeposits && slices.Contains([]stage{succeeded, refunded}, at.stage) {
			places = append(places, place{at.batch, seq})
		}
	}
	fates := map[int64]fate{}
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
		fates[at.seq] = wasUnknownOrphan
		for was, end := range orphanEnds {
			if end.Status == m.Progress.Status && (end.Status != payments.Voided || end.Reason.Code == m.Progress.Reason.Code) {
				fates[at.seq] = was
			}
		}
	})
}

// sealAlone gives a queued payment, whose slot is loaded, an end or a doubt in a batch of its own.
func (t *session) sealAlone(p Payment, end payments.Progress) error {
	shown := t.store.present(p, t.store.claimOf(p).ref, end)
	member := Member{Seq: p.Seq, Tag: p.ID.Tag(), Sender: shown.Sender, Recipient: shown.Recipient, Amount: shown.Amount, Ref: shown.Ref, Progress: end}
	t.deleteVerdicts([]int64{p.Seq})
	return t.seal(&Batch{Queue: p.Queue, IsCarried: true, Members: []Member{member}})
}
