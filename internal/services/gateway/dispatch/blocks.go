package dispatch

import (
	"context"
	"sync"
	"time"

	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const saveCursorEvery = 2 * time.Second

// blocks is the ledgers as far as a leader has read their logs. Payments are followed by these, and sealed by the newest heads.
type blocks struct {
	*following.Forward
	// caughtUp is closed once the first attempt to read a ledger from the cursor on has ended.
	caughtUp [len(protocol.Sides)]chan struct{}
	cursor   store.Cursor // as it is stored
}

// readBlocks starts to read each ledger from where the last leader stopped, until the term ends.
func (l *leader) readBlocks(term context.Context) (err error) {
	reading, cancel := context.WithTimeout(term, stepTimeout)
	defer cancel()
	if l.blocks.cursor, err = l.options.Store.Cursor(reading); err != nil {
		return err
	}
	l.blocks.Forward = l.tracker.Forward(l.blocks.cursor)
	for _, side := range protocol.Sides {
		l.blocks.caughtUp[side] = make(chan struct{})
		noteCaughtUp := sync.OnceFunc(func() { close(l.blocks.caughtUp[side]) })
		log := l.options.Log.With("task", "read blocks", "ledger", l.options.Client.Deployment.Name(side))
		l.tasks.Go(func() {
			service.Loop(term, log, l.looked[side], time.Second, func(ctx context.Context) error {
				defer noteCaughtUp()
				ctx, cancel := context.WithTimeout(ctx, stepTimeout)
				defer cancel()
				return l.blocks.Read(ctx, side)
			})
		})
	}
	return nil
}

// await returns once the ledgers of a queue's payments have been read, or ctx has ended.
func (b *blocks) await(ctx context.Context, queue store.Queue) {
	for _, side := range protocol.Sides {
		if queue != store.Instant || side == queue.Source() {
			select {
			case <-b.caughtUp[side]:
			case <-ctx.Done():
			}
		}
	}
}

// saveCursor stores the final blocks with which all open batches agree, and tells the books.
func (l *leader) saveCursor(ctx context.Context) error {
	if l.inheriting.Load() > 0 {
		return nil
	}
	final := l.blocks.Final()
	for _, f := range l.followers {
		f.lowerToFollowed(&final)
	}
	cursor := l.blocks.cursor
	for side := range cursor {
		cursor[side] = max(cursor[side], final[side])
	}
	if cursor != l.blocks.cursor {
		if err := l.term.SaveCursor(ctx, cursor); err != nil {
			return err
		}
		l.blocks.cursor = cursor
	}
	if l.options.Followed == nil {
		return nil
	}
	return l.options.Followed(ctx, final)
}
