package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// Seal stores all of the batches and verdicts, or none, and returns the batches with their numbers. It returns ErrChanged if a
// payment is no longer queued, or a link does not follow the end of its chain.
func (term *Term) Seal(ctx context.Context, batches []Batch, verdicts []Verdict) ([]Batch, error) {
	sealed, seqs := slices.Clone(batches), mapped(verdicts, func(v Verdict) int64 { return v.Seq })
	for i := range sealed {
		sealed[i].Members = slices.Clone(sealed[i].Members)
		seqs = append(seqs, sealed[i].seqs()...)
	}
	err := term.writeAfter(ctx, func(t *session) { t.queueSlots(seqs) }, func(t *session) error {
		if err := cmp.Or(t.state.checkFresh(), term.checkHistory(t), t.undefer(sealed)); err != nil {
			return err
		}
		for i := range sealed {
			if err := t.seal(&sealed[i]); err != nil {
				return err
			}
			// The payments of a batch that needs no sending were made by somebody else, or are counted already under a key that has expired.
			if !sealed[i].IsCarried {
				t.enter(&sealed[i], time.Now().UnixMicro())
				continue
			}
			if sealed[i].WasLost && t.state.RecoveredAt != 0 {
				t.enter(&sealed[i], undated)
			}
			// No ledger shows that the transfers are theirs.
			t.askForNotes(Batch{Members: slices.DeleteFunc(slices.Clone(sealed[i].Members), Member.IsDoubted)}.seqs())
		}
		return t.judge(verdicts)
	})
	if err != nil {
		return nil, err
	}
	return sealed, nil
}

func (t *session) seal(b *Batch) error {
	var link int64
	if b.Link != (reads.Link{}) {
		if b.Link.Previous != t.state.chainEnd(b.Queue.Source()) {
			return ErrChanged
		}
		// A link is known by the batch that follows it. A ledger's last link thus stays known after its own batch is pruned.
		link = short(b.Link.Previous[:])
		t.setChainEnd(b.Queue.Source(), b.Link.Hash())
		if b.Queue.Source() == Witness {
			if err := t.noteLink(t.state.LastBatch+1, b); err != nil {
				return err
			}
		}
	}
	t.state.LastBatch++
	b.Number = t.state.LastBatch
	var changes []change
	for i := range b.Members {
		m := &b.Members[i]
		if at := t.slot(m.Seq); !at.stage.isQueued() || at.queue != b.Queue {
			return ErrChanged
		}
		if m.Progress.Status = cmp.Or(m.Progress.Status, payments.Sending); m.Progress.Status != payments.Sending || m.IsDoubted() {
			changes = append(changes, change{m.Seq, m.Progress})
		}
		if err := checkMemberStatus(m.Progress.Status); err != nil {
			return err
		}
		t.move(m.Seq, stageOf(m.Progress.Status), b.Number)
	}
	t.exec("INSERT INTO gateway_batches VALUES ($1, $2, $3)", b.Number, link, encodeRow(batchFormat, b))
	t.exec("INSERT INTO gateway_progress VALUES ($1, $2, $3, $4)", b.Number, t.endOf(b), len(b.Members), encodeRow(batchProgressFormat, b))
	t.enrolDoubts(changes)
	t.announce(b.Number, changes)
	return nil
}

// SECURITY: something signed may pay a member, so it can be neither queued, failed nor cancelled until Carried has released it.
func checkMemberStatus(status payments.Status) error {
	if at := stageOf(status); at < sending || at > voided {
		return fmt.Errorf("a member of a batch cannot have the status %q", status)
	}
	return nil
}

// Carried records that nothing is left to send for a batch, and puts its unpaid members back in their queue.
func (term *Term) Carried(ctx context.Context, number int64, unpaid []int64) error {
	return term.write(ctx, func(t *session) error { return t.carried(number, unpaid) })
}

// Release is Carried for a batch that still has other members to send.
func (term *Term) Release(ctx context.Context, number int64, unpaid []int64) error {
	return term.write(ctx, func(t *session) error { return t.update(number, false, requeued(unpaid)) })
}

func (t *session) carried(number int64, unpaid []int64) error {
	return t.update(number, true, requeued(unpaid))
}

func requeued(unpaid []int64) map[int64]payments.Progress {
	changes := map[int64]payments.Progress{}
	for _, seq := range unpaid {
		changes[seq] = payments.Progress{Status: payments.Queued}
	}
	return changes
}

// Record stores the progress of some members of a batch, by Seq, and appends an event for each. It passes over a member that has
// ended, is in doubt, has left the batch, or has that progress already, so it may be repeated.
func (term *Term) Record(ctx context.Context, number int64, changes map[int64]payments.Progress) error {
	for _, progress := range changes {
		if err := checkMemberStatus(progress.Status); err != nil {
			return err
		}
	}
	var b Batch
	return term.writeAfter(ctx, func(t *session) {
		t.queueBatch(&b, number)
		t.queueSlots(slices.Collect(maps.Keys(changes)))
	}, func(t *session) error {
		if err := b.checkFound(); err != nil {
			return err
		}
		return t.apply(b, changes)
	})
}

func (t *session) update(number int64, isCarried bool, changes map[int64]payments.Progress) error {
	b, err := t.batch(number)
	if err != nil {
		return err
	}
	b.IsCarried = b.IsCarried || isCarried
	return t.apply(b, changes)
}

func (t *session) apply(b Batch, changes map[int64]payments.Progress) error {
	made := make([]change, 0, len(changes))
	var orphans []int64
	var delivered []claim
	for i := range b.Members {
		m := &b.Members[i]
		next, isNamed := changes[m.Seq]
		if isNamed && m.Progress.Status.Ended() && next.Status == payments.Queued { // No block of its source has it.
			orphans = append(orphans, m.Seq)
		}
		if m.Progress.Reason.Code == PaidByAnother.Code && next.Reason.Code != InDoubt {
			next.Reason = m.Progress.Reason
		}
		if isNamed && m.IsFollowed() && !isSameProgress(m.Progress, next) {
			next = t.doubtVoid(b.Queue, next)
			m.Progress, made = next, append(made, change{m.Seq, next})
			if b.Queue >= SponsoredDeposits && m.WasDelivered() {
				delivered = append(delivered, claim{b.Queue.Source(), m.Sender, m.Ref})
			}
		}
	}
	if err := t.saveProgress(&b, made); err != nil {
		return err
	}
	t.hastenRivals(b.Queue, delivered)
	return t.noteOrphans(orphans)
}

// saveProgress stores a batch in which some changes have been made, and announces those.
func (t *session) saveProgress(b *Batch, made []change) error {
	if err := t.loadSlots(mapped(made, func(c change) int64 { return c.seq })...); err != nil {
		return err
	}
	var left int
	for _, c := range made {
		if c.Status == payments.Queued {
			t.move(c.seq, queued, 0)
			left++
		} else {
			t.move(c.seq, stageOf(c.Status), b.Number)
		}
	}
	t.exec("UPDATE gateway_progress SET ended = $2, kept = kept - $3, body = $4 WHERE number = $1",
		b.Number, t.endOf(b), left, encodeRow(batchProgressFormat, b))
	t.exec("UPDATE gateway_entries SET ended = $2, body = $3 WHERE number = $1", b.Number, t.entryEnd(b), t.encodeEntries(b))
	t.enrolDoubts(made)
	t.announce(b.Number, made)
	return nil
}

func isSameProgress(a, b payments.Progress) bool {
	if a.PaidOut != nil && b.PaidOut != nil && *a.PaidOut == *b.PaidOut {
		a.PaidOut = b.PaidOut
	}
	return a == b
}

// endOf returns the present time if nothing is left to do for a batch, and otherwise 0.
func (t *session) endOf(b *Batch) int64 {
	hasLinkToSend := b.Link != reads.Link{} && !b.IsCarried // All later batches need it, whatever has become of its members.
	if hasLinkToSend || slices.ContainsFunc(b.Members, func(m Member) bool { return !m.hasLeft() && !m.Progress.Status.Ended() }) {
		return 0
	}
	return t.now
}

// A member that has gone back to its queue stays in the stored batch, but callers are not shown it.
func (m Member) hasLeft() bool { return m.Progress.Status == payments.Queued }

func (b Batch) withoutLeavers() Batch {
	b.Members = slices.DeleteFunc(b.Members, Member.hasLeft)
	return b
}

func (b Batch) seqs() []int64 { return mapped(b.Members, func(m Member) int64 { return m.Seq }) }

// Batch returns a batch with its members' present progress.
func (s *Store) Batch(ctx context.Context, number int64) (Batch, error) {
	b, err := reading(ctx, s, func(t *session) (Batch, error) { return t.batch(number) })
	return b.withoutLeavers(), err
}

// OpenBatches returns the first batches after a number that still have to be sent or followed, in order.
func (s *Store) OpenBatches(ctx context.Context, after int64, limit int) ([]Batch, error) {
	return reading(ctx, s, func(t *session) ([]Batch, error) {
		numbers, err := column[int64](t, "SELECT number FROM gateway_progress WHERE ended = 0 AND number > $1 ORDER BY number LIMIT $2", after, limit)
		open := make([]Batch, len(numbers))
		for i := 0; i < len(open) && err == nil; i++ {
			open[i], err = t.batch(numbers[i])
		}
		return mapped(open, Batch.withoutLeavers), err
	})
}

func (t *session) batch(number int64) (b Batch, err error) {
	t.queueBatch(&b, number)
	if err := t.flush(); err != nil {
		return b, err
	}
	return b, b.checkFound()
}

func (t *session) queueBatch(b *Batch, number int64) {
	*b = Batch{}
	t.queue(b.scan, selectBatch, number)
}

const selectBatch = "SELECT number, b.body, p.body FROM gateway_batches b JOIN gateway_progress p USING (number) WHERE number = $1"

func (b *Batch) scan(row scanner) error {
	var fixed, progress []byte
	if err := row.Scan(&b.Number, &fixed, &progress); err != nil {
		return err
	}
	return cmp.Or(decode(batchFormat, fixed, b), decode(batchProgressFormat, progress, b))
}

// place names a member of a batch.
type place struct{ batch, seq int64 }

// eachMember visits some members in one round trip, and holds one batch in memory at a time.
func (t *session) eachMember(places []place, visit func(place, *Member)) error {
	isWanted, numbers := make(map[place]bool, len(places)), map[int64]bool{}
	for _, at := range places {
		if at.batch != 0 {
			isWanted[at], numbers[at.batch] = true, true
		}
	}
	for number := range numbers {
		t.queue(func(row scanner) error {
			var b Batch
			err := b.scan(row)
			for i := range b.Members {
				if at := (place{number, b.Members[i].Seq}); isWanted[at] {
					delete(isWanted, at)
					visit(at, &b.Members[i])
				}
			}
			return err
		}, selectBatch, number)
	}
	if err := t.flush(); err != nil || len(isWanted) == 0 {
		return err
	}
	return ErrNoBatch
}

func (b Batch) checkFound() error {
	if b.Number == 0 {
		return ErrNoBatch
	}
	return nil
}

// ChainEnd returns the hash of the last link that was sealed for a ledger.
func (s *Store) ChainEnd(ctx context.Context, side protocol.Side) (reads.LinkHash, error) {
	return reading(ctx, s, func(t *session) (reads.LinkHash, error) { return t.state.chainEnd(side), nil })
}

// KnowsLink reports whether a ledger's chain has ended at a hash, as far as the database remembers. Every chain began at zero.
func (s *Store) KnowsLink(ctx context.Context, side protocol.Side, hash reads.LinkHash) (bool, error) {
	next, err := s.BatchAfter(ctx, side, hash)
	return next != 0 || hash == reads.LinkHash{}, err
}

// batchAfter returns the number of the batch that follows a link, or 0 if the link is unknown. For the end of the chain, it returns
// the next number to be used.
func (t *session) batchAfter(side protocol.Side, hash reads.LinkHash) (next int64, err error) {
	if hash == t.state.chainEnd(side) {
		return t.state.LastBatch + 1, nil
	}
	err = t.each(func(rows scanner) error {
		var b Batch
		var body []byte
		if err := rows.Scan(&b.Number, &body); err != nil {
			return err
		}
		err := decode(batchFormat, body, &b)
		if b.Queue.Source() == side && b.Link.Previous == hash {
			next = max(next, b.Number)
		}
		return err
	}, "SELECT number, body FROM gateway_batches WHERE link = $1 AND link <> 0", short(hash[:]))
	return next, err
}
