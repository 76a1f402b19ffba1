package store

import (
	"slices"

	"trestle.example/trestle/client/payments"
)

// An orphan ended on its destination, and a reorg then dropped it from its source. No ledger has its tag or its reference, so only a note keeps its key.

// orphanEnds has the end of each such fate.
var orphanEnds = map[fate]payments.Progress{
	wasSucceededOrphan: {Status: payments.Succeeded},
	wasRefundedOrphan:  {Status: payments.Refunded, Reason: payments.Reason{Code: reasonLost, Message: lostOrphan}},
	wasPaidOrphan:      {Status: payments.Voided, Reason: payments.Reason{Code: "void_paid", Message: lostOrphan}},
	wasOwedOrphan:      {Status: payments.Voided, Reason: payments.Reason{Code: "void_owed", Message: lostOrphan}},
	wasUnpaidOrphan:    {Status: payments.Voided, Reason: payments.Reason{Code: "void_refunded", Message: lostOrphan}},
	wasUnknownOrphan:   {Status: payments.Voided, Reason: payments.Reason{Code: "void_unknown", Message: lostOrphan}},
}

const lostOrphan = "It ended so, and a reorg dropped it from its source. The database has since lost its transactions."

// becomesOrphan reports whether a change shows that a member has ended, and is in no block of its source.
func (m Member) becomesOrphan(next payments.Progress) bool {
	if m.Progress.Status.Ended() {
		return next.Status == payments.Queued
	}
	return !m.hasLeft() && next.Status == payments.Voided && next.Source == payments.Tx{}
}

// noteOrphans asks for the notes of those that are not pruned.
func (t *session) noteOrphans(seqs []int64) error {
	if len(seqs) == 0 {
		return nil
	}
	if err := t.loadSlots(seqs...); err != nil {
		return err
	}
	t.isReview = true // A recovery finds orphans too.
	var rows []row
	for _, seq := range seqs {
		if at := t.slot(seq); at.stage != vacant {
			t.setSlot(seq, at) // It must be kept until it is noted.
			rows = append(rows, t.heldRow(seq, nil))
		}
	}
	if len(rows) > 0 {
		t.hold(rows...)
	}
	return nil
}

// orphanFates returns those of some payments that are to be noted, whose slots are loaded. An order may succeed before its first note,
// but a payment of the treasury that ends on a ledger is noted only as an orphan.
func (t *session) orphanFates(stored []Payment) (map[int64]fate, error) {
	var places []place
	for _, seq := range seqsOf(stored) {
		if at := t.slot(seq); at.stage == voided || at.route < SponsoredDeposits && slices.Contains([]stage{succeeded, refunded}, at.stage) {
			places = append(places, place{at.batch, seq})
		}
	}
	fates := map[int64]fate{}
	if len(places) == 0 {
		return fates, nil
	}
	return fates, t.eachMember(places, func(at place, m *Member) {
		if t.slot(at.seq).route >= SponsoredDeposits && m.Progress.Source != (payments.Tx{}) {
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

// restoreOrphan ends a queued payment, whose slot is loaded, in a batch of its own.
func (t *session) restoreOrphan(p Payment, end payments.Progress) error {
	shown := t.store.present(p, t.store.claimOf(p).ref, end)
	member := Member{Seq: p.Seq, Tag: p.ID.Tag(), Sender: shown.Sender, Recipient: shown.Recipient, Amount: shown.Amount, Ref: shown.Ref, Progress: end}
	t.deleteVerdicts([]int64{p.Seq})
	return t.seal(&Batch{Route: p.Route, IsCarried: true, Members: []Member{member}})
}
