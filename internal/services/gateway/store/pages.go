package store

import (
	"iter"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// pageSize keeps a page under the 2 kB at which PostgreSQL would store it outside its row.
const pageSize = 128

// stage is a Status as it is stored, except that it tells deferred payments from other queued ones.
type stage uint8

const (
	vacant stage = iota // not yet used, or pruned
	queued
	deferred
	sending
	sent
	delivered
	owed
	succeeded
	refunded
	voided
	failed
	cancelled
)

var statuses = [...]payments.Status{
	queued: payments.Queued, deferred: payments.Queued, sending: payments.Sending, sent: payments.Sent, delivered: payments.Delivered,
	owed: payments.Owed, succeeded: payments.Succeeded, refunded: payments.Refunded, voided: payments.Voided,
	failed: payments.Failed, cancelled: payments.Cancelled,
}

func stageOf(status payments.Status) stage { return stage(max(slices.Index(statuses[:], status), 0)) }

func (s stage) isQueued() bool   { return s == queued || s == deferred }
func (s stage) isUnpaid() bool   { return s == failed || s == cancelled }
func (s stage) isOnLedger() bool { return sent <= s && s <= voided }
func (s stage) hasEnded() bool   { return statuses[s].Ended() }

// isProvisional reports whether a ledger shows the stage, and it is not final. Only then may a crash of the database take it back.
func (s stage) isProvisional() bool { return s.isOnLedger() && !s.hasEnded() }

// slot says where one payment is.
type slot struct {
	stage    stage
	queue    Queue
	isRefill bool
	amount   protocol.Amount
	batch    int64  // or 0
	account  uint64 // its accountMark
	// isWithheld repeats what its verdict says, if this release stored that.
	isWithheld bool
	// departures counts the times that it has left the queue, or been withheld in it.
	departures uint64
}

// kind is a bit of its own for each pair of a stage and a queue.
func kind(s stage, queue Queue) int64 { return 1 << (int(s)*len(Queues) + int(queue)) }

// page holds the slots of consecutive payments in one row, so that moving a batch rewrites a few rows. Pages are also the queues,
// and the index of lists.
type page struct {
	number    int64
	created   int64 // when its first payment was, plus the Offset of that one's era
	ended     int64 // when a payment in it last ended, or 0 if it has none that has
	slots     [pageSize]slot
	isChanged bool
}

// all yields each slot with its payment's Seq.
func (p *page) all() iter.Seq2[int64, *slot] {
	return func(yield func(int64, *slot) bool) {
		for i := range p.slots {
			if !yield(p.number*pageSize+int64(i), &p.slots[i]) {
				return
			}
		}
	}
}

// selectPages reads the pages that the end of a query selects.
func (t *session) selectPages(where string, args ...any) (found []*page, err error) {
	t.queuePages(&found, where, args...)
	err = t.flush()
	return found, err
}

func (t *session) queuePages(found *[]*page, where string, args ...any) {
	isRead := map[int64]bool{}
	t.queue(func(rows scanner) error {
		p := new(page)
		var slots []byte
		if err := rows.Scan(&p.number, &p.created, &p.ended, &slots); err != nil {
			return err
		}
		if isRead[p.number] { // SECURITY: damage can bring back a row's old version, in which paid payments are queued.
			return errCorrupt
		}
		if isRead[p.number] = true; t.pages[p.number] == nil {
			t.pages[p.number] = p
		}
		*found = append(*found, t.pages[p.number])
		return decode(slotsFormat, slots, &p.slots)
	}, "SELECT number, created, ended, slots FROM gateway_pages WHERE "+where, args...)
}

// loadSlots must come before slot and setSlot.
func (t *session) loadSlots(seqs ...int64) error {
	t.queueSlots(seqs)
	return t.flush()
}

// queueSlots reports whether it had to ask for any.
func (t *session) queueSlots(seqs []int64) bool {
	var missing []int64
	for _, seq := range seqs {
		if t.pages[seq/pageSize] == nil {
			missing = append(missing, seq/pageSize)
		}
	}
	if slices.Sort(missing); len(missing) > 0 {
		t.queuePages(new([]*page), "number = ANY($1)", slices.Compact(missing))
	}
	return len(missing) > 0
}

func (t *session) slot(seq int64) slot {
	if p := t.pages[seq/pageSize]; p != nil {
		return p.slots[seq%pageSize]
	}
	return slot{}
}

// setSlot is the only way in which a slot changes, so the tallies always agree with the pages.
func (t *session) setSlot(seq int64, s slot) {
	p := t.pages[seq/pageSize]
	if p == nil {
		p = &page{number: seq / pageSize, created: t.state.Newest.Created + t.state.offset()}
		t.pages[p.number] = p
	}
	old := p.slots[seq%pageSize]
	if queue := &t.state.Queues[s.queue]; s.stage == queued {
		if queue.Queued == queue.Deferred || p.number < queue.FirstPage {
			queue.FirstPage = p.number
		}
		if old.stage > queued || old.stage == queued && old.queue != s.queue {
			queue.Returned = max(queue.Returned, seq)
		}
	}
	if old.stage.isQueued() && (!s.stage.isQueued() || s.isWithheld && !old.isWithheld) {
		s.departures++
		t.post(searches, departureTerm(seq, s.departures), seq)
	}
	t.state.count(old, -1)
	t.state.count(s, 1)
	if p.slots[seq%pageSize], p.isChanged = s, true; s.stage.hasEnded() {
		p.ended = max(p.ended, t.now, t.store.ledgerTime.Load())
	}
}

func (s *state) count(one slot, sign int64) {
	queue, amount := &s.Queues[one.queue], protocol.Amount(sign)*one.amount
	if one.stage.isQueued() {
		queue.Queued += sign
		queue.QueuedAmount += amount
	}
	if one.stage == deferred {
		queue.Deferred += sign
	}
	if one.stage == sending {
		queue.Sending += sign
		queue.SendingAmount += amount
	}
	if one.isRefill && one.stage != vacant && one.stage < delivered {
		s.Refills += amount
	}
}

func (t *session) savePages() {
	var rows []row
	var empty []int64
	for _, p := range t.pages {
		if !p.isChanged {
			continue
		}
		var queues, kinds int64
		p.isChanged = false
		for _, s := range p.all() {
			if s.stage != vacant {
				kinds |= kind(s.stage, s.queue)
			}
			if s.stage == queued {
				queues |= 1 << s.queue
			}
		}
		if kinds == 0 {
			empty = append(empty, p.number)
		} else {
			slots := encodeRow(slotsFormat, &p.slots)
			rows = append(rows, row{[]int64{p.number, p.created, p.ended, queuesColumn(queues, slots), kinds}, slots})
		}
	}
	if len(empty) > 0 {
		t.exec("DELETE FROM gateway_pages WHERE number = ANY($1)", empty)
	}
	t.insert("gateway_pages", rows,
		"ON CONFLICT (number) DO UPDATE SET ended = excluded.ended, queues = excluded.queues, kinds = excluded.kinds, slots = excluded.slots")
}
