package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// Report is something that has happened to a payment.
type Report struct {
	Seq   int64
	Event payment.Event
}

// Reports returns one event for each of some payments.
func Reports(seqs []int64, event payment.Event) []Report {
	return mapped(seqs, func(seq int64) Report { return Report{seq, event} })
}

func seqsIn(reports []Report) []int64 { return mapped(reports, func(r Report) int64 { return r.Seq }) }

// NoBatch stands for a batch's number where payments are in none.
const NoBatch = 0

// Record stores what some reports make of the members of a batch, or of payments in NoBatch. It passes over one that has moved on, so it
// may be repeated.
func (term *Term) Record(ctx context.Context, number int64, reports []Report) error {
	b, reports := new(Batch), slices.Clone(reports)
	var unsound error
	if number == NoBatch { // Only a denial among these ends a payment.
		unsound = term.store.checkDepartures(ctx, seqsIn(slices.DeleteFunc(slices.Clone(reports), func(r Report) bool {
			screened, is := r.Event.(payment.Screened)
			return !is || screened.Action != payments.Deny
		})))
	}
	return term.together(ctx, part{batch: number, queueReads: func(t *session) {
		if t.queueSlots(seqsIn(reports)); number != NoBatch {
			t.queueBatch(b, number)
		}
	}, do: func(t *session) error {
		err := b.checkFound()
		if number == NoBatch {
			err = cmp.Or(t.state.checkFresh(), term.checkHistory(t), unsound)
		}
		if err != nil {
			return err
		}
		return t.record(b, reports, nil)
	}})
}

// Record is Term.Record for a program that need not lead.
func (s *Store) Record(ctx context.Context, number int64, reports []Report) error {
	return s.write(ctx, func(t *session) error { return t.update(number, reports, nil) })
}

// update is record for a batch's number.
func (t *session) update(number int64, reports []Report, tooLate error) (err error) {
	var b Batch
	if number != NoBatch {
		if b, err = t.batch(number); err != nil {
			return err
		}
	}
	return t.record(&b, reports, tooLate)
}

// record is advance for a batch that is stored, or for a zero one.
func (t *session) record(b *Batch, reports []Report, tooLate error) error {
	left, err := t.advance(b, reports, tooLate)
	if err == nil && b.Number != NoBatch {
		t.exec("UPDATE gateway_progress SET ended = $2, kept = kept - $3, body = $4 WHERE number = $1", b.Number, t.endOf(b), left, encodeRow(batchProgressFormat, b))
		t.reenter(b)
	}
	return err
}

// tell is record for one payment that is in no batch. Its row need not be stored yet.
func (t *session) tell(p Payment, event payment.Event, tooLate error) error {
	none, reports := new(Batch), []Report{{p.Seq, event}}
	states, err := t.states(none, reports)
	if err != nil {
		return err
	} else if was, isThere := states[p.Seq]; isThere {
		if step, err := payment.Next(*was, event); err == nil && payment.IsInBatch(step.Status) {
			return t.sealAlone(p, step.Progress)
		}
	}
	return t.record(none, reports, tooLate)
}

// transition is a step that a payment has taken.
type transition struct {
	seq  int64
	from *payment.State
	payment.Step
}

// advance is the only way in which a stored payment changes. It takes some through payment.Next, and stores all of the result except their
// batch, whose members it updates. It counts those that have left the batch. For a report that is too late it returns tooLate, unless that is nil.
func (t *session) advance(b *Batch, reports []Report, tooLate error) (left int, _ error) {
	states, err := t.states(b, reports)
	if err != nil {
		return 0, err
	}
	members := b.membersBySeq()
	steps := make([]transition, 0, len(reports))
	for _, r := range reports {
		was, isThere := states[r.Seq]
		step, err := payment.Step{}, payment.ErrTooLate
		if isThere {
			step, err = payment.Next(*was, r.Event)
		}
		switch m := members[r.Seq]; {
		case errors.Is(err, payment.ErrUnchanged), errors.Is(err, payment.ErrTooLate) && tooLate == nil:
			continue
		case errors.Is(err, payment.ErrTooLate):
			return 0, tooLate
		case err != nil:
			return 0, err
		case m == nil && payment.IsInBatch(step.Status): // Only tell can give it a batch.
			return 0, ErrNoBatch
		case m != nil:
			if m.Progress = step.Progress; m.hasLeft() {
				left++
			}
		}
		delete(states, r.Seq)
		t.postProgress(r.Seq, &was.Progress, &step.Progress)
		steps = append(steps, transition{r.Seq, was, step})
	}
	t.savePlaces(b, steps)
	t.saveDoubts(steps)
	return left, t.saveNews(b.Number, steps)
}

// states returns those of some payments that are in a batch, or are to join it. For a zero batch, it returns those that are in none.
func (t *session) states(b *Batch, reports []Report) (map[int64]*payment.State, error) {
	if t.queueSlots(seqsIn(reports)) { // Otherwise the writes that are queued can travel with the commit.
		if err := t.flush(); err != nil {
			return nil, err
		}
	}
	states, members := make(map[int64]*payment.State, len(reports)), b.membersBySeq()
	var judged, mayEnd []int64
	for _, r := range reports {
		at := t.slot(r.Seq)
		s := payment.State{Progress: payments.Progress{Status: statuses[at.stage]}, IsOrder: at.queue.IsSponsored(), LostUpTo: t.state.CutBlocks[at.queue.Source()]}
		sealed, isJoining := r.Event.(payment.Sealed)
		switch {
		// SECURITY: a payment is in one queue, so it is never sent both ways. Only a ledger's own record of it can overrule that.
		case at.stage == vacant, isJoining && (at.batch != NoBatch || at.queue != b.Queue && !sealed.HasTag), !isJoining && at.batch != b.Number:
			continue
		case at.batch != NoBatch:
			s.Progress = members[r.Seq].Progress
		case at.stage != queued:
			judged = append(judged, r.Seq)
		}
		switch r.Event.(type) {
		case payment.Cancel, payment.Screened, payment.FloatDry, payment.Unpayable, payment.Recalled:
			mayEnd = append(mayEnd, r.Seq)
		}
		states[r.Seq] = &s
	}
	verdicts, err := t.verdicts(judged)
	if err != nil {
		return nil, err
	}
	returns, err := t.returns(mayEnd)
	if err != nil {
		return nil, err
	}
	noted, err := t.notedFates(mayEnd)
	for _, seq := range slices.Concat(judged, mayEnd) {
		s := states[seq]
		if s.Reason, s.Due, s.Noted = verdicts[seq].Reason, verdicts[seq].Until, noted[seq]; len(returns[seq]) > 0 {
			s.ReturnedAt = returns[seq][0].AsOf
		}
	}
	return states, err
}

// savePlaces stores the slots of some payments, and the verdicts of those that are deferred or given up.
func (t *session) savePlaces(b *Batch, steps []transition) {
	var rows []row
	var cleared []int64
	for i := range steps {
		s := &steps[i]
		from, to, due := t.slot(s.seq), t.slot(s.seq), int64(0)
		switch to.stage, to.batch = stageOf(s.Status), NoBatch; {
		case payment.IsInBatch(s.Status):
			to.batch, to.queue = b.Number, b.Queue
		case s.GoesAsDeposit:
			to.queue = Deposits
		case !s.Due.IsZero():
			to.stage, due = deferred, max(s.Due.UnixMicro(), 1)
		}
		to.isWithheld = to.stage == deferred && payment.IsWithheld(s.Reason)
		if t.setSlot(s.seq, to); to.stage.hasVerdict() {
			rows = append(rows, row{[]int64{s.seq, due, int64(to.queue), int64(to.account)}, encodeRow(reasonFormat, &s.Reason)})
		} else if from.stage.hasVerdict() {
			cleared = append(cleared, s.seq)
		}
	}
	t.deleteVerdicts(cleared)
	t.insert("gateway_verdicts (seq, due, route, account, reason)", rows, "ON CONFLICT (seq) DO UPDATE SET due = excluded.due, reason = excluded.reason")
}

// saveNews appends the events of some steps, and asks for their notes.
func (t *session) saveNews(batch int64, steps []transition) error {
	var news, restated []change
	var noted, orphans, delivered []int64
	for i := range steps {
		s := &steps[i]
		if s.IsNews && payment.IsGivenUp(s.Status) && s.Status == s.from.Status { // Its end has had its note.
			restated = append(restated, change{s.seq, s.Progress})
		} else if s.IsNews {
			news = append(slices.Grow(news, len(steps)-i), change{s.seq, s.Progress})
		}
		if s.NeedsNote && s.Status.Ended() && s.from.Status != payments.Queued {
			orphans = append(orphans, s.seq)
		} else if s.NeedsNote {
			noted = append(noted, s.seq)
		}
		if s.IsNews && s.IsOrder && stageOf(s.Status) > sent && batch != NoBatch {
			delivered = append(delivered, s.seq)
		}
	}
	t.askForNotes(noted)
	t.announce(batch, news)
	t.appendEvents(batch, restated)
	t.hastenRivals(delivered)
	return t.noteOrphans(orphans)
}
