package store

import (
	"context"
	"slices"
	"sync"
)

// A route's lock admits one write at a time, and each holds it for at least two round trips. Those take longer as a machine gets
// busier, just when there is more to write. So a leader's frequent writes share a commit with all that have come while they waited.

// mostParts bounds how long one commit keeps the lock. A part can rewrite a whole batch.
const mostParts = 16

// part is one caller's share of a commit. Its functions run again if another part fails, and may still run once its context has ended.
type part struct {
	// batch is the one that it reads ahead and then rewrites, so no commit may have two parts of it. It may be NoBatch.
	batch int64
	// isFirst means that any other part could outdate what it reads ahead.
	isFirst    bool
	queueReads func(*session)
	do         func(*session) error

	ctx  context.Context
	done chan error
}

// waitingParts are those that no commit has taken. While there are any, one commit is waiting for its turn.
type waitingParts struct {
	mu    sync.Mutex
	parts []*part
}

// together is write for a part.
func (term *Term) together(ctx context.Context, own part) error {
	own.ctx, own.done = ctx, make(chan error, 1)
	w := &term.waiting
	w.mu.Lock()
	if len(w.parts) == 0 {
		go term.commitParts()
	}
	if own.isFirst {
		w.parts = slices.Insert(w.parts, 0, &own)
	} else {
		w.parts = append(w.parts, &own)
	}
	w.mu.Unlock()
	select {
	case err := <-own.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeParts returns the next commit's, and leaves the rest to another.
func (term *Term) takeParts() (taken []*part) {
	w := &term.waiting
	w.mu.Lock()
	defer w.mu.Unlock()
	w.parts = slices.DeleteFunc(w.parts, func(p *part) bool {
		if p.ctx.Err() != nil {
			return true
		} else if len(taken) == mostParts || p.batch != NoBatch && slices.ContainsFunc(taken, func(other *part) bool { return other.batch == p.batch }) {
			return false
		}
		taken = append(taken, p)
		return true
	})
	if len(w.parts) > 0 {
		go term.commitParts()
	}
	return taken
}

// commitParts takes its parts once it has its turn. If one of them fails, nothing is stored, and the others go again without it.
func (term *Term) commitParts() {
	var parts []*part
	take := sync.OnceFunc(func() { parts = term.takeParts() })
	for {
		failed := -1
		err := term.writeAfter(term.store.background, func(t *session) {
			take()
			for _, p := range parts {
				if p.queueReads != nil {
					p.queueReads(t)
				}
			}
		}, func(t *session) error {
			for i, p := range parts {
				if err := p.do(t); err != nil {
					failed = i
					return err
				}
			}
			return nil
		})
		if take(); failed < 0 || len(parts) == 1 {
			for _, p := range parts {
				p.done <- err
			}
			return
		}
		parts[failed].done <- err
		parts = slices.Delete(parts, failed, failed+1)
	}
}

// catchUp takes some arrivals in.
func (term *Term) catchUp(ctx context.Context) error {
	return term.together(ctx, part{do: func(*session) error { return nil }})
}
