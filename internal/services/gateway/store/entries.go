package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Movement is all that a statement needs to know of a payment that is in a block, except its amount.
type Movement struct {
	Queue        Queue
	IsToTreasury bool
	Status       payments.Status // Sent, Owed, Succeeded, Refunded or Voided
	SentIn       uint64          // a block of the queue's source
	EndedIn      uint64          // the block of EndsOn in which it got any other status than Sent
}

// EndsOn is the ledger on which the payment is delivered, refunded or owed.
func (m Movement) EndsOn() protocol.Side {
	switch {
	case m.Status == payments.Refunded || m.Status == payments.Owed:
		return protocol.Ashgrove
	case m.Queue == Instant:
		return protocol.Brindle
	}
	return m.Queue.Source().Other()
}

// Entry sums the members of a batch that have moved alike. Entries outlive their batch and its payments.
type Entry struct {
	Movement
	transfer.Total
	Loss protocol.Amount // what a wind-down kept back
}

// movementOf also says whether statements count a member.
func (t *session) movementOf(b *Batch, m *Member) (_ Movement, counts bool) {
	p := &m.Progress
	moved := Movement{b.Queue, m.Recipient == t.store.treasury && m.LastChain == 0, p.Status, p.Source.Block, p.Destination.Block}
	if p.Status == payments.Sent || p.Status == payments.Delivered { // A delivery that is not final is in no statement yet.
		moved.Status, moved.EndedIn = payments.Sent, 0
	} else if p.Status == payments.Voided || p.Status == payments.Succeeded && m.LastChain != 0 { // No block of the route has that end.
		moved.EndedIn = p.AsOf.Block(moved.EndsOn()).Number
	} else { // Statements have become final while its last ledger was unread.
		moved.EndedIn = max(moved.EndedIn, p.UnreadUntil)
	}
	return moved, stageOf(p.Status).isOnLedger() && p.Source != payments.Tx{} // No block has an orphan leaving the treasury.
}

func (t *session) encodeEntries(b *Batch) []byte {
	var entries []Entry
	for i := range b.Members {
		m := &b.Members[i]
		moved, counts := t.movementOf(b, m)
		if !counts {
			continue
		}
		at := slices.IndexFunc(entries, func(e Entry) bool { return e.Movement == moved })
		if at < 0 {
			at, entries = len(entries), append(entries, Entry{Movement: moved})
		}
		if entries[at].Add(transfer.Total{Count: 1, Amount: m.Amount}); m.Progress.PaidOut != nil {
			entries[at].Loss += m.Amount - *m.Progress.PaidOut
		}
	}
	return encodeRow(entriesFormat, &entries)
}

// enter has statements count a batch. Each change of the batch then rewrites its entries, in the same commit.
func (t *session) enter(b *Batch, sealed int64) {
	t.exec("INSERT INTO gateway_entries VALUES ($1, $2, $3, $4, $5)", b.Number, sealed, t.entryEnd(b), t.encodeEntries(b), t.state.LastEntry)
	t.state.LastEntry = b.Number
}

// entryEnd is endOf by the clock that dates entries: this process's. It must agree with the ledgers' to read them at all, and the
// database's need not.
func (t *session) entryEnd(b *Batch) int64 {
	if t.endOf(b) == 0 {
		return 0
	}
	return time.Now().UnixMicro()
}

// undated is the time of sealing of a batch whose payments may be in any earlier block.
const undated = 0

// enterOpenBatches is for a database that had no entries. Its other batches may be too many for one commit.
func (t *session) enterOpenBatches() error {
	if t.state.LastBatch > 0 {
		t.state.Books.UpgradedAt = timeOf(t.now)
	}
	numbers, err := column[int64](t, "SELECT number FROM gateway_progress WHERE ended = 0")
	for i := 0; i < len(numbers) && err == nil; i++ {
		var b Batch
		if b, err = t.batch(numbers[i]); err == nil {
			t.enter(&b, undated)
		}
	}
	return err
}

const (
	// isLongLived selects the few batches that are open, undated, or took over six hours. The others are found by their time of sealing.
	isLongLived = "(ended = 0 OR ended - sealed > 21600000000)"
	longLife    = 6 * time.Hour
	// clockSlack is far more than a ledger's clock can differ from the leader's while the gateway works.
	clockSlack = time.Hour
)

// BatchesAround returns, in order, the numbers of some batches that include all that moved or were open in a period.
func (s *Store) BatchesAround(ctx context.Context, period transfer.Period) ([]int64, error) {
	return reading(ctx, s, func(t *session) ([]int64, error) {
		from, to := period.From.Add(-clockSlack).UnixMicro(), period.To.Add(clockSlack).UnixMicro()
		numbers, err := column[int64](t, "SELECT number FROM gateway_entries WHERE "+isLongLived+" AND (ended = 0 OR ended >= $1)", from)
		if err = cmp.Or(err, t.checkEntries(from-longLife.Microseconds(), to)); err != nil {
			return nil, err
		}
		const end = "SELECT number FROM (SELECT number FROM gateway_entries WHERE sealed >= $1 AND sealed <= $2 ORDER BY "
		ends, err := column[int64](t, end+"sealed, number LIMIT 1) AS oldest UNION ALL "+end+"sealed DESC, number DESC LIMIT 1) AS newest",
			max(from-longLife.Microseconds(), undated+1), to)
		if len(ends) > 0 {
			for number, last := slices.Min(ends), slices.Max(ends); number <= last; number++ {
				numbers = append(numbers, number)
			}
		}
		slices.Sort(numbers)
		return slices.Compact(numbers), err
	})
}

// Entries returns the entries of some batches.
func (s *Store) Entries(ctx context.Context, batches []int64) ([]Entry, error) {
	return reading(ctx, s, func(t *session) ([]Entry, error) {
		return decodeLists(t, entriesFormat, "SELECT body FROM gateway_entries WHERE number = ANY($1)", batches)
	})
}

// Item is one payment of an Entry.
type Item struct {
	Movement
	Payment payments.Payment
}

// Items returns the payments of a batch whose movements are wanted. It fails if any of them has been pruned.
func (s *Store) Items(ctx context.Context, batch int64, isWanted func(Movement) bool) ([]Item, error) {
	entries, err := s.Entries(ctx, []int64{batch})
	if err != nil || !slices.ContainsFunc(entries, func(e Entry) bool { return isWanted(e.Movement) }) {
		return nil, err
	}
	return reading(ctx, s, func(t *session) ([]Item, error) {
		b, err := t.batch(batch)
		if err != nil {
			return nil, err
		}
		b.Members = slices.DeleteFunc(b.Members, func(m Member) bool {
			moved, counts := t.movementOf(&b, &m)
			return !counts || !isWanted(moved)
		})
		stored, err := t.payments(b.seqs())
		items := make([]Item, len(stored))
		for i := range stored {
			m := &b.Members[i]
			items[i].Movement, _ = t.movementOf(&b, m)
			items[i].Payment = s.present(stored[i], m.Ref, m.Progress)
			items[i].Payment.Amount = m.Amount // That of a fast row has the filler's fee on top.
			t.needsConfirming = t.needsConfirming || m.Progress.Status.Ended()
		}
		return items, err
	})
}
