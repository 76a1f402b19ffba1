package store

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
	Account      string
	SourceTx     common.Hash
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
	Loss    protocol.Amount // what a wind-down kept back
	Revenue protocol.Amount // the fees that they paid to the treasury
}

// movementOf also says whether statements count a member.
func (t *session) movementOf(b *Batch, m *Member) (_ Movement, counts bool) {
	p := &m.Progress
	moved := Movement{b.Queue, m.Recipient == t.store.treasury && m.LastChain == 0, p.Status, p.Source.Block, p.Destination.Block, m.Account, p.Source.Hash}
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
	places := map[Movement]int{}
	for i := range b.Members {
		m := &b.Members[i]
		moved, counts := t.movementOf(b, m)
		if !counts {
			continue
		}
		at, isKnown := places[moved]
		if !isKnown {
			at, places[moved], entries = len(entries), len(entries), append(entries, Entry{Movement: moved})
		}
		entries[at].Revenue += m.Progress.FeePaid
		if entries[at].Add(transfer.Total{Count: 1, Amount: m.Amount}); m.Progress.PaidOut != nil {
			entries[at].Loss += m.Amount - *m.Progress.PaidOut
		}
	}
	return encodeRow(entriesFormat, &entries)
}

// enter has statements count a batch. Each change of the batch then rewrites its entries, in the same commit.
func (t *session) enter(b *Batch, sealed int64) {
	now := life{sealed, t.entryEnd(b)}
	t.exec("INSERT INTO gateway_entries VALUES ($1, $2, $3, $4)", b.Number, now.sealed, now.ended, t.encodeEntries(b))
	t.postRow(entriesTable, b.Number)
	t.lives[b.Number] = now
	t.state.LongLived += now.longCount()
}

// reenter rewrites the entries of a batch that this transaction has read or sealed, if it has any.
func (t *session) reenter(b *Batch) {
	if was, isEntered := t.lives[b.Number]; isEntered {
		now := life{was.sealed, t.entryEnd(b)}
		t.exec("UPDATE gateway_entries SET ended = $2, body = $3 WHERE number = $1", b.Number, now.ended, t.encodeEntries(b))
		t.lives[b.Number] = now
		t.state.LongLived += now.longCount() - was.longCount()
	}
}

// life is the times in a row of entries.
type life struct{ sealed, ended int64 }

// longCount is 1 if isLongLived selects the row.
func (l life) longCount() int64 {
	if l.ended == 0 || l.ended-l.sealed > longLife.Microseconds() {
		return 1
	}
	return 0
}

func (t *session) queueLife(number int64) {
	t.queue(func(row scanner) error {
		var stored life
		err := row.Scan(&stored.sealed, &stored.ended)
		t.lives[number] = stored
		return err
	}, "SELECT sealed, ended FROM gateway_entries WHERE number = $1", number)
}

var longLivedMigration = migration{fill: func(t *session) error {
	return t.each(func(row scanner) error { return row.Scan(&t.state.LongLived) }, "SELECT count(*) FROM gateway_entries WHERE "+isLongLived)
}}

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
		numbers, err := t.longLivedSince(from)
		if err != nil {
			return nil, err
		}
		// It takes all between the nearest rows outside, so a hidden row can only widen that. A clock that stepped back can put the ends inside.
		const oldest, newest = " ORDER BY sealed, number LIMIT 1)", " ORDER BY sealed DESC, number DESC LIMIT 1)"
		const inside = "(SELECT number FROM gateway_entries WHERE sealed >= $1 AND sealed <= $2"
		var first, last int64
		var ends [2]*int64
		err = t.each(func(row scanner) error { return row.Scan(&first, &last, &ends[0], &ends[1]) },
			"SELECT coalesce((SELECT number FROM gateway_entries WHERE sealed > 0 AND sealed < $1"+newest+", $3) + 1, "+
				"coalesce((SELECT number FROM gateway_entries WHERE sealed > $2"+oldest+" - 1, $4), "+inside+oldest+", "+inside+newest,
			max(from-longLife.Microseconds(), undated+1), to, t.state.PrunedEntry, t.state.LastBatch)
		if ends[0] != nil {
			first, last = min(first, *ends[0], *ends[1]), max(last, *ends[0], *ends[1])
		}
		for number := first; number <= last; number++ {
			numbers = append(numbers, number)
		}
		slices.Sort(numbers)
		return slices.Compact(numbers), err
	})
}

// longLivedSince reads all of those rows, to compare them with their count.
func (t *session) longLivedSince(from int64) (numbers []int64, _ error) {
	missing := t.state.LongLived
	err := t.each(func(rows scanner) error {
		var number, ended int64
		err := rows.Scan(&number, &ended)
		if missing--; ended == 0 || ended >= from {
			numbers = append(numbers, number)
		}
		return err
	}, "SELECT number, ended FROM gateway_entries WHERE "+isLongLived)
	if err == nil && missing > 0 {
		err = errBooksMissing
	}
	return numbers, err
}

// Entries returns the entries of some batches.
func (s *Store) Entries(ctx context.Context, batches []int64) ([]Entry, error) {
	return reading(ctx, s, func(t *session) ([]Entry, error) {
		if err := t.checkOpenEntries(batches); err != nil {
			return nil, err
		}
		return readBook(t, entriesTable, entriesFormat, batches, t.state.PrunedEntry)
	})
}

var errEntriesDiffer = fmt.Errorf("%w: a row of statements differs from its batch", errCorrupt)

// checkOpenEntries compares with their batches those of some rows that say they are open. A disk that drops a write returns such a version.
func (t *session) checkOpenEntries(numbers []int64) error {
	open := map[int64][]byte{}
	if err := t.each(func(rows scanner) error {
		var number int64
		var body []byte
		err := rows.Scan(&number, &body)
		open[number] = body
		return err
	}, "SELECT number, body FROM gateway_entries WHERE number = ANY($1) AND ended + 0 = 0", numbers); err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(open)) {
		t.queue(func(row scanner) error {
			var b Batch
			err := b.scan(row)
			isOlder := len(b.Members) > 0 && b.Members[0].Seq <= t.state.OlderSeq // An earlier release summed in another way.
			if t.endOf(&b) == 0 && (isOlder || bytes.Equal(open[number], t.encodeEntries(&b))) {
				delete(open, number)
			}
			return err
		}, selectBatch, number)
	}
	if err := t.flush(); err != nil || len(open) == 0 {
		return err
	}
	return errEntriesDiffer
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
