package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// Seal stores all of the batches and verdicts, or none, and returns the batches with their numbers. It returns ErrChanged if a
// payment is no longer queued, or a link does not follow the end of its chain.
func (term *Term) Seal(ctx context.Context, batches []Batch, verdicts []Verdict) ([]Batch, error) {
	var sealed []Batch
	seqs := mapped(verdicts, func(v Verdict) int64 { return v.Seq })
	for i := range batches {
		seqs = append(seqs, batches[i].seqs()...)
	}
	unsound := term.store.checkDepartures(ctx, seqs)
	err := term.together(ctx, part{queueReads: func(t *session) { t.queueSlots(seqs) }, do: func(t *session) error {
		if err := cmp.Or(t.state.checkFresh(), term.checkHistory(t), unsound); err != nil {
			return err
		}
		sealed = slices.Clone(batches)
		for i := range sealed {
			b := &sealed[i]
			b.Members = slices.Clone(b.Members)
			if err := t.seal(b, false); err != nil {
				return err
			}
			// The payments of a batch that needs no sending were made by somebody else, or are counted already under a key that has expired.
			if !b.IsCarried {
				t.enter(b, time.Now().UnixMicro())
			} else if b.WasLost && t.state.RecoveredAt != 0 {
				t.enter(b, undated)
			}
		}
		return t.judge(verdicts)
	}})
	if err != nil {
		return nil, err
	}
	return sealed, nil
}

// seal stores a new batch. isLogged means that the ledger has its members' tags or notes already.
func (t *session) seal(b *Batch, isLogged bool) error {
	var link int64
	if b.Link != (reads.Link{}) {
		if b.Link.Previous != t.state.chainEnd(b.Queue.Source()) {
			return ErrChanged
		}
		// A link is known by the batch that follows it. A ledger's last link thus stays known after its own batch is pruned.
		link = short(b.Link.Previous[:])
		t.setChainEnd(b.Queue.Source(), b.Link.Hash())
		t.state.LinkedAt = max(t.state.LinkedAt, t.state.madeAt(b.Link))
		if b.Queue.Source() != Witness {
			t.state.Unwitnessed.AtHome = 0
		} else if err := t.noteLink(t.state.LastBatch+1, b); err != nil {
			return err
		}
	}
	t.state.LastBatch++
	b.Number = t.state.LastBatch
	joining := mapped(b.Members, func(m Member) Report {
		return Report{m.Seq, payment.Sealed{As: m.Progress, IsFound: b.IsCarried, HasTag: isLogged}}
	})
	if _, err := t.advance(b, joining, ErrChanged); err != nil {
		return err
	}
	t.exec("INSERT INTO gateway_batches VALUES ($1, $2, $3)", b.Number, link, encodeRow(batchFormat, b))
	t.exec("INSERT INTO gateway_progress VALUES ($1, $2, $3, $4)", b.Number, t.endOf(b), len(b.Members), encodeRow(batchProgressFormat, b))
	return nil
}

// sealAlone gives a queued payment an end or a doubt, in a batch of its own.
func (t *session) sealAlone(p Payment, as payments.Progress) error {
	shown := t.store.present(p, t.store.claimOf(p).ref, as)
	member := Member{Seq: p.Seq, Account: p.Account, Tag: p.ID.Tag(), Sender: shown.Sender, Recipient: shown.Recipient, Amount: shown.Amount, Ref: shown.Ref, Progress: as}
	return t.seal(&Batch{Queue: t.slot(p.Seq).queue, IsCarried: true, Members: []Member{p.withTerms(member)}}, true)
}

// Carried records that nothing is left to send for a batch, and puts its unpaid members back in their queue.
func (term *Term) Carried(ctx context.Context, number int64, unpaid []int64) error {
	b := new(Batch)
	return term.together(ctx, part{batch: number, queueReads: func(t *session) { t.queueBatch(b, number) }, do: func(t *session) error {
		if err := b.checkFound(); err != nil {
			return err
		}
		return t.carried(b, unpaid)
	}})
}

func (t *session) carried(b *Batch, unpaid []int64) error {
	b.IsCarried = true
	return t.record(b, Reports(unpaid, payment.Returned{}), nil)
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

func (b *Batch) membersBySeq() map[int64]*Member {
	members := make(map[int64]*Member, len(b.Members))
	for i := range b.Members {
		members[b.Members[i].Seq] = &b.Members[i]
	}
	return members
}

func (b Batch) seqs() []int64 { return mapped(b.Members, func(m Member) int64 { return m.Seq }) }

// Batch returns a batch with its members' present progress.
func (s *Store) Batch(ctx context.Context, number int64) (Batch, error) {
	b, err := reading(ctx, s, func(t *session) (Batch, error) { return t.batch(number) })
	return b.withoutLeavers(), err
}

// AsSealed is Batch with the members that have gone back to their queue, since the lots of the others depend on those.
func (s *Store) AsSealed(ctx context.Context, number int64) (Batch, error) {
	return reading(ctx, s, func(t *session) (Batch, error) { return t.batch(number) })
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
	if t.queue(b.scan, selectBatch, number); t.hasLock {
		t.queueLife(number)
	}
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
