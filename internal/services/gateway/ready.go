package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
)

// stuckAfter is far longer than a change of leader or a block of Brindle takes.
const stuckAfter = 20 * time.Second

// progress tells from a series of backlogs whether the gateway as a whole can send.
type progress struct{ ledAt, sentAt, stalledAt time.Time }

func (p *progress) check(backlog *store.Backlog, now time.Time) error {
	stalled := slices.IndexFunc(backlog.Queues[:], func(queue store.QueueBacklog) bool { return queue.Waiting.Code == treasury.CannotSend })
	if backlog.Leader != "" || p.ledAt.IsZero() {
		p.ledAt = now
	}
	if stalled >= 0 {
		p.stalledAt = now
	}
	if now.Sub(p.stalledAt) > stuckAfter || p.sentAt.IsZero() { // A new leader takes some seconds to find that it is stalled too.
		p.sentAt = now
	}
	switch {
	case backlog.LacksOldKeys:
		return store.ErrOldKeysUnread
	case stalled >= 0 && now.Sub(p.sentAt) > stuckAfter:
		return fmt.Errorf("the queue of %s stands still: %s", store.Queues[stalled], backlog.Queues[stalled].Waiting.Message)
	case now.Sub(p.ledAt) > stuckAfter:
		return errors.New("no replica leads; the database may take no writes")
	case backlog.IsUnwitnessed:
		return store.ErrUnwitnessed
	}
	return nil
}
