package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
)

// stuckAfter is far longer than a change of leader or a block of Brindle takes.
const stuckAfter = 20 * time.Second

// progress tells from a series of backlogs whether the gateway as a whole takes payments, and sends them.
type progress struct {
	ledAt             time.Time
	sentAt, stalledAt [len(store.Queues)]time.Time
}

// check returns why no replica should be given requests.
func (p *progress) check(backlog *store.Backlog, now time.Time) error {
	if backlog.Leader != "" || p.ledAt.IsZero() {
		p.ledAt = now
	}
	switch {
	case backlog.LacksOldKeys:
		return store.ErrOldKeysUnread
	case now.Sub(p.ledAt) > stuckAfter:
		return errors.New("no replica leads; the database may take no writes")
	case backlog.IsUnwitnessed:
		return store.ErrUnwitnessed
	}
	return nil
}

// standstill returns why a queue stands still, if it does. Every replica still serves reads, cancellations and the other queues.
func (p *progress) standstill(queue store.Queue, sum store.QueueBacklog, now time.Time) error {
	cannotSend := sum.Waiting.Code == payment.CannotSend
	if cannotSend {
		p.stalledAt[queue] = now
	}
	if now.Sub(p.stalledAt[queue]) > stuckAfter || p.sentAt[queue].IsZero() { // A new leader takes some seconds to find that it is stalled too.
		p.sentAt[queue] = now
	}
	isLate := !sum.Oldest.IsZero() && now.Sub(sum.Oldest) > payment.StandstillAfter && sum.Waiting.Code != treasury.FloatShort // A refill takes minutes.
	if isLate || sum.Waiting == payment.ForStuckBatch || cannotSend && now.Sub(p.sentAt[queue]) > stuckAfter {
		return fmt.Errorf("the queue of %s stands still: %s", queue, cmp.Or(sum.Waiting, payment.ForTurn).Message)
	}
	return nil
}
