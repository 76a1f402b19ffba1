package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// lease gives one replica a job. Its holder may go on after it expires, until another replica takes it.
type lease struct {
	Replica          string
	Token            string
	Renewed, Expires int64
	Writes           int64 // how many its holder has made
}

// lastsAt is false too if the clock has gone back, which would otherwise add to a dead holder's time.
func (l lease) lastsAt(now int64) bool {
	return l.Renewed-time.Second.Microseconds() <= now && now < l.Expires
}

// holder is a replica's side of a lease.
type holder struct {
	store      *Store
	job, token string
	life       time.Duration
	writes     atomic.Int64
}

func (h *holder) take(ctx context.Context, s *Store, job, replica string, life time.Duration) error {
	h.store, h.job, h.token, h.life = s, job, rand.Text(), life
	return s.write(ctx, func(t *session) error {
		if held := t.state.Leases[job]; held.lastsAt(t.now) {
			return fmt.Errorf("%w: %s does", ErrNotLeader, held.Replica)
		}
		put(&t.state.Leases, job, lease{Replica: replica, Token: h.token, Renewed: t.now, Expires: t.now + life.Microseconds()})
		return nil
	})
}

// write commits only if the lease is still this holder's, and then renews it.
func (h *holder) write(ctx context.Context, do func(*session) error) error {
	return h.writeAfter(ctx, func(*session) {}, do)
}

func (h *holder) writeAfter(ctx context.Context, queueReads func(*session), do func(*session) error) error {
	var held lease
	err := h.store.writeAfter(ctx, queueReads, func(t *session) error {
		// A restored database can have the right token, and lack what the holder has written since.
		if held = t.state.Leases[h.job]; held.Token != h.token || held.Writes < h.writes.Load() {
			return ErrNotLeader
		}
		held.Writes, held.Renewed, held.Expires = held.Writes+1, t.now, t.now+h.life.Microseconds()
		t.state.Leases[h.job] = held
		t.state.Latest = max(t.state.Latest, time.Now().UnixMicro()) // Verdicts and entries go by the holder's clock.
		return do(t)
	})
	if err == nil {
		raise(&h.writes, held.Writes)
	}
	return err
}

// Renew makes the lease last for its whole life again. It returns ErrNotLeader if another replica has taken it.
func (h *holder) Renew(ctx context.Context) error {
	return h.write(ctx, func(*session) error { return nil })
}

// Resign lets another replica take the lease at once.
func (h *holder) Resign(ctx context.Context) error {
	return h.write(ctx, func(t *session) error {
		delete(t.state.Leases, h.job)
		return nil
	})
}

// relieving is the job of a replica that has asked for the lease of dispatching.
const dispatching, relieving = "dispatch", "relieve"

// Term is one replica's time as the leader. Once another has begun, its methods return ErrNotLeader. It is safe for concurrent use.
type Term struct {
	holder
	waiting waitingParts
	// hasAccounts is what HasAccounts returns.
	hasAccounts atomic.Bool
	// heads has what Queued last returned for each queue, so that a payment that waits is read once.
	heads [len(Queues)]atomic.Pointer[queueHead]
	// firstPages has each queue's FirstPage, as it was then.
	firstPages [len(Queues)]atomic.Int64
	// hasFound says whether gateway_found had rows at that time.
	hasFound        atomic.Bool
	followsRecovery atomic.Bool
	isAskedFor      atomic.Bool
}

// FollowsRecovery reports whether a recovery had ended within the retention, when a queue was last read.
func (term *Term) FollowsRecovery() bool { return term.followsRecovery.Load() }

// Lease begins a term. It returns ErrNotLeader while another term's lease lasts, by the database's clock.
func (s *Store) Lease(ctx context.Context, replica string, life time.Duration) (*Term, error) {
	term := new(Term)
	if err := term.take(ctx, s, dispatching, replica, life); err != nil {
		return nil, err
	}
	return term, nil
}

// AskForLease asks the leader to resign, if it renews its lease within some time.
func (s *Store) AskForLease(ctx context.Context, replica string, within time.Duration) error {
	return s.write(ctx, func(t *session) error {
		put(&t.state.Leases, relieving, lease{Replica: replica, Token: t.state.Leases[dispatching].Token, Renewed: t.now, Expires: t.now + within.Microseconds()})
		return nil
	})
}

// IsAskedFor reports whether another replica had asked for this term's lease, when that was last renewed.
func (term *Term) IsAskedFor() bool { return term.isAskedFor.Load() }

// Leader returns the replica whose lease is running, or "".
func (s *Store) Leader(ctx context.Context) (string, error) {
	return reading(ctx, s, func(t *session) (string, error) { return t.leader(), nil })
}

func (t *session) leader() string {
	if held := t.state.Leases[dispatching]; held.lastsAt(t.now) {
		return held.Replica
	}
	return ""
}

// queueHead is the result of reading a queue.
type queueHead struct {
	payments []Payment
	newest   mark // of the whole database
}

// Renew makes the lease last for its whole life again. It returns ErrNotLeader if the term is over.
func (term *Term) Renew(ctx context.Context) error {
	var firsts [len(Queues)]firstPage
	return term.together(ctx, part{isFirst: true, queueReads: func(t *session) { term.queueFirstPages(t, &firsts) }, do: func(t *session) error {
		t.raiseFirstPages(firsts)
		asked := t.state.Leases[relieving]
		term.isAskedFor.Store(asked.Token == term.token && asked.lastsAt(t.now))
		return term.checkHistory(t)
	}})
}

func (term *Term) checkHistory(t *session) error {
	return t.checkHistory(mapped(Queues[:], func(queue Queue) *queueHead { return term.heads[queue].Load() })...)
}

// checkHistory ends a term that has read payments which the database has since lost.
// SECURITY: their Seqs may now be those of other payments, which a batch that was planned before would be taken to pay.
func (t *session) checkHistory(heads ...*queueHead) error {
	heads = slices.DeleteFunc(heads, func(h *queueHead) bool { return h == nil || h.newest == t.state.Newest })
	if len(heads) == 0 {
		return nil
	}
	stored, err := t.selectPayments("seq = ANY($1)", mapped(heads, func(h *queueHead) int64 { return h.newest.Seq }))
	for _, h := range heads {
		isAnother := func(p Payment) bool { return p.Seq == h.newest.Seq && p.mark() != h.newest }
		if t.state.Newest.Seq < h.newest.Seq || slices.ContainsFunc(stored, isAnother) {
			return fmt.Errorf("%w: the database has lost payments", ErrNotLeader)
		}
	}
	return err
}
