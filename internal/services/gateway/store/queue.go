package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// Backlog is what the gateway has yet to get into a block.
type Backlog struct {
	Queues [len(Queues)]QueueBacklog
	// Refills is the sum of the refills that have been neither delivered nor ended.
	Refills protocol.Amount
	// Stale is what NeedsRecovery returns.
	Stale string
	// LacksOldKeys means that new payments of the treasury get ErrOldKeysUnread.
	LacksOldKeys bool
	// IsUnwitnessed means that new payments are to get ErrUnwitnessed.
	IsUnwitnessed bool
	// Leader is the replica whose lease is running, or "".
	Leader string
}

// QueueBacklog is one queue's part of a Backlog.
type QueueBacklog struct {
	// Queued and Sending count the payments that have those statuses. The queued ones include the deferred.
	Queued, Deferred, Sending   int64
	QueuedAmount, SendingAmount protocol.Amount
	// Oldest is when the first payment in the queue was accepted, or zero. It counts only those behind the last that has come back,
	// from being deferred or from a batch, since that one's age says nothing about the queue.
	Oldest  time.Time
	Waiting payments.Reason

	// byAccount counts those that are not deferred, by accountMark. It is nil while the route has had only the account without a name.
	byAccount map[uint64]int64
}

// Backlog reads the tallies that every write keeps, and adds the arrivals. If those are more than one step's, it first takes them in.
func (s *Store) Backlog(ctx context.Context) (Backlog, error) {
	backlog, isWhole, err := s.readBacklog(ctx)
	if err == nil && !isWhole {
		if err = s.catchUp(ctx); err == nil {
			backlog, _, err = s.readBacklog(ctx) // It lacks only what has been acknowledged since the call.
		}
	}
	return backlog, err
}

func (s *Store) readBacklog(ctx context.Context) (backlog Backlog, isWhole bool, err error) {
	var found pending
	err = s.readAfter(ctx, func(t *session) { t.queueFirstArrivals(&found) }, func(t *session) (err error) {
		backlog, err = t.backlog(found.first)
		return err
	})
	return backlog, len(found.left()) == 0, err
}

func (t *session) backlog(arrivals []arrival) (Backlog, error) {
	var oldest [len(Queues)]time.Time
	var byAccount [len(Queues)]map[uint64]int64
	for _, queue := range Queues {
		var err error
		if oldest[queue], err = t.oldest(queue); err == nil {
			byAccount[queue], err = t.countByAccount(queue)
		}
		if err != nil {
			return Backlog{}, err
		}
	}
	for _, a := range arrivals {
		t.state.noteArrival(&a)
		for i := range a.newcomers {
			n := &a.newcomers[i]
			if byAccount[n.Queue] == nil && n.Account != "" {
				byAccount[n.Queue] = map[uint64]int64{}
				if sum := t.state.Queues[n.Queue]; sum.Queued > sum.Deferred {
					byAccount[n.Queue][0] = sum.Queued - sum.Deferred
				}
			}
			if byAccount[n.Queue] != nil {
				byAccount[n.Queue][accountMark(n.Account)]++
			}
			if t.state.count(slot{stage: queued, queue: n.Queue, isRefill: n.IsRefill, amount: n.amount()}, 1); oldest[n.Queue].IsZero() {
				oldest[n.Queue] = n.Created
			}
		}
	}
	atHome, err := t.unlinkedAtHome(mostUnlinked)
	if err != nil {
		return Backlog{}, err
	}
	backlog := Backlog{Refills: t.state.Refills, Stale: t.state.Stale, LacksOldKeys: t.state.lacksOldKeys(), IsUnwitnessed: max(t.lack().Unlinked, atHome) > mostUnlinked}
	backlog.Leader = t.leader()
	for queue, sum := range t.state.Queues {
		backlog.Queues[queue] = QueueBacklog{
			Queued: sum.Queued, Deferred: sum.Deferred, Sending: sum.Sending,
			QueuedAmount: sum.QueuedAmount, SendingAmount: sum.SendingAmount, Oldest: oldest[queue], Waiting: sum.Waiting, byAccount: byAccount[queue],
		}
	}
	return backlog, nil
}

func (t *session) oldest(queue Queue) (none time.Time, _ error) {
	sum := t.state.Queues[queue]
	seqs, err := t.queuedSeqs(queue, sum.Returned, min(1, int(sum.Queued-sum.Deferred)))
	if err != nil {
		return none, err
	}
	first, err := t.payments(seqs)
	if len(first) == 0 {
		return none, err
	}
	return first[0].Created, nil
}

// HasAccounts reports whether the route had had a payment of an account with a name, when the term last read a queue.
func (term *Term) HasAccounts() bool { return term.hasAccounts.Load() }

// Queued returns the first payments of a queue, without those that are deferred. Accounts take turns, and each one's are in order.
func (term *Term) Queued(ctx context.Context, queue Queue, limit int) (first []Payment, err error) {
	err = term.readQueue(ctx, queue, func(t *session, known *queueHead) (err error) {
		known.payments, err = t.head(queue, limit, known.payments)
		first = slices.Clone(known.payments)
		return err
	})
	return first, err
}

// readQueue runs a read of a queue's payments, which may replace what is known of it.
func (term *Term) readQueue(ctx context.Context, queue Queue, read func(t *session, known *queueHead) error) error {
	known := cmp.Or(term.heads[queue].Load(), new(queueHead))
	return term.store.readCaughtUp(ctx, 1<<queue, term.catchUp, func(t *session) error {
		if t.state.Leases[dispatching].Token != term.token {
			return ErrNotLeader
		}
		if err := t.checkHistory(known); err != nil {
			return err
		}
		next := &queueHead{known.payments, t.state.Newest}
		if err := read(t, next); err != nil {
			return err
		}
		term.hasFound.Store(t.state.FoundAt != 0)
		term.followsRecovery.Store(t.state.RecoveredAt != 0)
		term.hasAccounts.Store(t.state.AccountsAfter != nil)
		term.heads[queue].Store(next)
		term.firstPages[queue].Store(t.state.Queues[queue].FirstPage)
		return nil
	})
}

// head returns the first payments of a queue. It reads only those that are not among the known.
func (t *session) head(queue Queue, limit int, known []Payment) ([]Payment, error) {
	count := min(limit, int(t.state.Queues[queue].Queued-t.state.Queues[queue].Deferred))
	seqs, err := t.seqsInTurn(queue, count)
	if err != nil {
		return nil, err
	} else if len(seqs) < count {
		return nil, errRowMissing
	}
	head, places := make([]Payment, len(seqs)), make(map[int64]int, len(known))
	for at := range known {
		places[known[at].Seq] = at
	}
	var missing []int
	for i, seq := range seqs {
		if at, isKnown := places[seq]; isKnown {
			head[i] = known[at]
		} else {
			missing = append(missing, i)
		}
	}
	read, err := t.payments(mapped(missing, func(i int) int64 { return seqs[i] }))
	if err != nil {
		return nil, err
	}
	for at, i := range missing {
		head[i] = read[at]
	}
	return head, nil
}

// queuedSeqs returns the first of a queue's Seqs that are above one.
func (t *session) queuedSeqs(queue Queue, after int64, count int) (seqs []int64, _ error) {
	for from, atOnce := max(after/pageSize, t.state.Queues[queue].FirstPage), 2*count/pageSize+2; len(seqs) < count; atOnce *= 2 {
		pages, err := t.selectPages("queues <> 0 AND queues & $1 <> 0 AND number >= $2 ORDER BY number LIMIT $3", 1<<queue, from, atOnce)
		if err != nil || len(pages) == 0 {
			return seqs, err
		}
		for _, p := range pages {
			for seq, s := range p.all() {
				if s.stage == queued && s.queue == queue && seq > after && len(seqs) < count {
					seqs = append(seqs, seq)
				}
			}
			from = p.number + 1
		}
	}
	return seqs, nil
}

// firstPage is the first page of a queue that a search from some page on has found. That is 0 if it found none.
type firstPage struct{ from, found int64 }

func (term *Term) queueFirstPages(t *session, firsts *[len(Queues)]firstPage) {
	clear(firsts[:])
	for queue := range firsts {
		own := &firsts[queue]
		if head := term.heads[queue].Load(); head != nil && len(head.payments) > 0 { // An empty queue gets its FirstPage from its next payment.
			own.from = term.firstPages[queue].Load()
			t.queue(func(row scanner) error { return row.Scan(&own.found) },
				"SELECT number FROM gateway_pages WHERE queues <> 0 AND queues & $1 <> 0 AND number >= $2 ORDER BY number LIMIT 1", 1<<queue, own.from)
		}
	}
}

// raiseFirstPages passes over a search that began too late, because a payment has come back to an earlier page.
func (t *session) raiseFirstPages(firsts [len(Queues)]firstPage) {
	for queue, first := range firsts {
		if sum := &t.state.Queues[queue]; first.from <= sum.FirstPage {
			sum.FirstPage = max(sum.FirstPage, first.found)
		}
	}
}

// SetWaiting says why the payments of a queue cannot go now. A zero reason says that they can.
func (term *Term) SetWaiting(ctx context.Context, queue Queue, reason payments.Reason) error {
	return term.together(ctx, part{do: func(t *session) error {
		t.state.Queues[queue].Waiting = reason
		return nil
	}})
}
