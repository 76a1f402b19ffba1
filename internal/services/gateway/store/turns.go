package store

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
)

// Accounts take turns in each queue. A small account's payments may lie behind any number of another's, so a process keeps what the
// pages that have queued payments hold, and reads a page again only when it has changed.

// checksumShift leaves the low bits of a page's column queues to the queues. The rest has a checksum of its slots.
const checksumShift = 16

// queuesColumn is 0 for a page that has no queued payment.
func queuesColumn(queues int64, slots []byte) int64 {
	if queues == 0 {
		return 0
	}
	return queues | (int64(crc32.ChecksumIEEE(slots))+1)<<checksumShift
}

// line is one account's payments in one queue.
type line struct {
	queue   Queue
	account uint64 // its accountMark
}

// queuedPage has the Seqs of a page's queued payments.
type queuedPage struct {
	number, queues int64
	lines          []pageLine
}

type pageLine struct {
	line
	seqs []int64
}

func queuedPageOf(p *page, queues int64) *queuedPage {
	q := &queuedPage{number: p.number, queues: queues}
	for seq, s := range p.all() {
		if s.stage == queued {
			at := slices.IndexFunc(q.lines, func(l pageLine) bool { return l.line == line{s.queue, s.account} })
			if at < 0 {
				at, q.lines = len(q.lines), append(q.lines, pageLine{line: line{s.queue, s.account}})
			}
			q.lines[at].seqs = append(q.lines[at].seqs, seq)
		}
	}
	return q
}

// queuedPages returns all that have payments of a queue, in order. The session must not have changed any.
func (t *session) queuedPages(queue Queue) (all []*queuedPage, _ error) {
	sum := t.state.Queues[queue]
	if sum.Queued == sum.Deferred {
		return nil, nil
	}
	known, unknown := *cmp.Or(t.store.queuedPages[queue].Load(), new([]*queuedPage)), map[int64]int{}
	err := t.each(func(rows scanner) error {
		one := new(queuedPage)
		err := rows.Scan(&one.number, &one.queues)
		for len(known) > 0 && known[0].number < one.number {
			known = known[1:]
		}
		if len(known) > 0 && known[0].number == one.number && known[0].queues == one.queues && one.queues>>checksumShift != 0 {
			one = known[0]
		} else {
			unknown[one.number] = len(all)
		}
		all = append(all, one)
		return err
	}, "SELECT number, queues FROM gateway_pages WHERE queues <> 0 AND queues & $1 <> 0 AND number >= $2 ORDER BY number", 1<<queue, sum.FirstPage)
	if err != nil {
		return nil, err
	} else if len(unknown) > 0 {
		read, err := t.selectPages("number = ANY($1)", slices.Sorted(maps.Keys(unknown)))
		if err != nil || len(read) != len(unknown) {
			return nil, cmp.Or(err, errRowMissing)
		}
		for _, p := range read {
			all[unknown[p.number]] = queuedPageOf(p, all[unknown[p.number]].queues)
		}
	}
	t.store.queuedPages[queue].Store(&all)
	return all, nil
}

// countByAccount returns how many payments each accountMark has in a queue, or nil if the route has had only one account.
func (t *session) countByAccount(queue Queue) (map[uint64]int64, error) {
	if t.state.AccountsAfter == nil {
		return nil, nil
	}
	pages, err := t.queuedPages(queue)
	counts := map[uint64]int64{}
	for _, p := range pages {
		for _, l := range p.lines {
			if l.queue == queue {
				counts[l.account] += int64(len(l.seqs))
			}
		}
	}
	return counts, err
}

// seqsInTurn returns the first of a queue's Seqs, inTurns.
func (t *session) seqsInTurn(queue Queue, count int) ([]int64, error) {
	if t.state.AccountsAfter == nil {
		return t.queuedSeqs(queue, 0, count)
	}
	pages, err := t.queuedPages(queue)
	byAccount := map[uint64][]int64{}
	for _, p := range pages {
		for _, l := range p.lines {
			if own := byAccount[l.account]; l.queue == queue && len(own) < count {
				byAccount[l.account] = append(own, l.seqs...)
			}
		}
	}
	return t.inTurns(byAccount, count), err
}

// inTurns returns up to some number of the accounts' Seqs: each one's first, then each one's second, and so on.
func (t *session) inTurns(byAccount map[uint64][]int64, count int) (seqs []int64) {
	// Who is first changes with each batch, since a plan may have room for less than a round.
	accounts := slices.DeleteFunc(slices.Sorted(maps.Keys(byAccount)), func(account uint64) bool { return len(byAccount[account]) == 0 })
	if len(accounts) > 0 {
		first := int(uint64(t.state.LastBatch) * 0x9e3779b97f4a7c15 >> 32 % uint64(len(accounts)))
		accounts = slices.Concat(accounts[first:], accounts[:first])
	}
	for round := 0; len(accounts) > 0 && len(seqs) < count; round++ {
		for _, account := range accounts {
			seqs = append(seqs, byAccount[account][round])
		}
		accounts = slices.DeleteFunc(accounts, func(account uint64) bool { return len(byAccount[account]) == round+1 })
	}
	return seqs[:min(len(seqs), count)]
}

// IsFilledBy reports whether an account has at least half as many queued payments as any other. Once the queue has several times the
// most that it should, an even share is enough.
func (b QueueBacklog) IsFilledBy(account string, most int64) bool {
	if b.byAccount == nil {
		return account == ""
	}
	var largest int64
	for _, count := range b.byAccount {
		largest = max(largest, count)
	}
	own, all := b.byAccount[accountMark(account)], b.Queued-b.Deferred
	return 2*own >= largest || all >= 4*most && own*int64(len(b.byAccount)) >= all
}
