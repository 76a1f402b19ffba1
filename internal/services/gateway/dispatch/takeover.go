package dispatch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	// headsPerPage is how many open batches one query lists.
	headsPerPage = 4_000
	// mostBlocksInTurn bounds how long inherited batches go one at a time, in case the ledger takes none of them.
	mostBlocksInTurn = 20
)

// inherit follows the open batches that are carried, and returns the numbers of the others.
func (l *leader) inherit(ctx context.Context) (map[Carrier][]int64, error) {
	uncarried := map[Carrier][]int64{}
	for after := int64(0); ; {
		asking, cancel := context.WithTimeout(ctx, stepTimeout)
		page, err := l.options.Store.OpenHeads(asking, after, headsPerPage)
		if cancel(); err != nil {
			return nil, err
		}
		for _, head := range page {
			if after = head.Number; head.IsCarried {
				l.followers[head.Queue].add(&followed{number: head.Number})
			} else {
				uncarried[l.carriers[head.Queue]] = append(uncarried[l.carriers[head.Queue]], head.Number)
			}
		}
		if len(page) < headsPerPage {
			return uncarried, nil
		}
	}
}

// takeOver takes one carrier's inherited batches.
func (l *leader) takeOver(ctx context.Context, numbers []int64) error {
	var orders []store.Batch
	for _, number := range numbers {
		asking, cancel := context.WithTimeout(ctx, stepTimeout)
		batch, err := l.options.Store.Batch(asking, number)
		if cancel(); err != nil {
			return fmt.Errorf("read batch %d: %w", number, err)
		} else if batch.Queue == store.SponsoredBurns {
			orders = append(orders, batch)
		} else {
			l.take(ctx, true, batch)
		}
	}
	if mayOvertake(orders) {
		l.takeInTurn(ctx, orders)
	} else {
		l.take(ctx, true, orders...)
	}
	l.inheriting.Add(-1)
	return nil
}

// mayOvertake reports whether some orders that are in no block would make others expire, if they ran first.
func mayOvertake(batches []store.Batch) bool {
	lowest := map[common.Address]uint64{}
	for _, b := range batches {
		for i := range b.Members {
			m := &b.Members[i]
			series, number, isNumbered := protocol.SplitRef(m.Ref)
			if !isNumbered || series != protocol.Window || !isExpected(*m) {
				continue
			}
			if first, isThere := lowest[m.Sender]; !isThere || number < first {
				lowest[m.Sender] = number
			} else if number >= first+reading.WindowSize {
				return true
			}
		}
	}
	return false
}

// takeInTurn has batches of orders sent one at a time, each once the mempool has run what it can.
//
// Only the last leader's nonces keep them in order. If one of its transactions was lost, the later ones wait behind that nonce,
// and run as soon as anything fills it. So the first batch that has not run must be the next thing that the key sends.
func (l *leader) takeInTurn(ctx context.Context, batches []store.Batch) {
	height := func() uint64 { return l.tracker.Head(protocol.Brindle).Number }
	await := func(isOver func() bool) {
		for !isOver() && service.Sleep(ctx, 20*time.Millisecond) {
		}
	}
	await(func() bool { return height() > 0 })
	drainedAt, last := height()+1, height()+mostBlocksInTurn
	for _, batch := range batches {
		if !slices.ContainsFunc(batch.Members, isExpected) {
			l.take(ctx, true, batch)
			continue
		}
		await(func() bool { return height() >= min(drainedAt, last) })
		takenAt := height()
		l.take(ctx, true, batch)
		if await(func() bool { return height() >= last || !l.flights.isAwaited(batch.Number) }); height() > takenAt {
			drainedAt = height() + 1
		}
	}
}
