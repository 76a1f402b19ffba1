package monitor

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// leastParcelLookback covers the hour in which a parcel can go on, and as long for it to be given back.
const leastParcelLookback = 2 * time.Hour

// forwarderWatch compares the Forwarder's balance with the parcels that wait in it, at every head of Ashgrove.
type forwarderWatch struct {
	books   *bridge.ParcelBooks // Only its errand uses it.
	branch  uint64              // that the books were read on
	weighed common.Hash         // the last head
	waiting protocol.Amount
	retries backoff
}

func (m *Monitor) forwarderErrand(w *watcher, now time.Time) errand {
	watch := &w.forwarder
	if w.Forwarder == (common.Address{}) || watch.weighed == w.head.Hash || watch.retries.waits(now) {
		return nil
	}
	if watch.books == nil {
		blocks := uint64(max(m.config.Lookback.Duration, leastParcelLookback) / max(w.minBlockTime(w.settings), time.Second))
		watch.books = &bridge.ParcelBooks{Next: max(w.DeployedAt, w.head.Number-min(w.head.Number, blocks))}
	}
	if watch.branch != w.branch {
		watch.branch = w.branch
		watch.books.Rewind(w.finalHeight() + 1)
	}
	f, books, final := w.snapshot(), watch.books, w.finalHeight()
	return func(ctx context.Context) func(time.Time) {
		var waiting, short protocol.Amount
		err := books.Read(ctx, f.asking(false).Bridge, final, f.head.Number, f.status)
		isRead := err == nil && books.Next > f.head.Number
		if isRead {
			waiting, short, err = books.Weigh(ctx, f.Bridge, f.head)
		}
		return func(now time.Time) {
			if watch.retries.note(now, err) != nil || !isRead {
				return
			}
			if watch.weighed, watch.waiting = f.head.Hash, waiting; short == 0 {
				m.incidents.Clear(f.side, judge.ForwarderShort)
				return
			}
			m.raise(f.state.Finding(f.side, judge.ForwarderShort, fmt.Sprintf("At %s the Forwarder %s is %s short of the %s in onward transfers that wait there.",
				f.state.Block, f.Forwarder, short, waiting)), now)
		}
	}
}
