package intake

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// Refresh reads the backlog, so that a request need not.
func (s *Server) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	backlog, err := s.Store.Backlog(ctx)
	if err != nil {
		return fmt.Errorf("read the database: %w", err)
	}
	s.backlog.Store(&backlog)
	return nil
}

// Backlog returns what Refresh last read.
func (s *Server) Backlog() *store.Backlog { return s.backlog.Load() }

// Stale returns store.ErrStale, with its cause, while the database needs recovery.
func (s *Server) Stale() error {
	if why := s.Backlog().Stale; why != "" {
		return fmt.Errorf("%w (%s)", store.ErrStale, why)
	}
	return nil
}

// checkRoom refuses a payment whose queue is too long or has stopped. No queue refuses another's payments.
func (s *Server) checkRoom(queue store.Queue, now time.Time) *refusal {
	if s.queueExceeds(s.MaxQueue, queue, now) {
		return refuse(payments.QueueFull, "", "the queue of %s would take over %s to send: %s",
			queue, s.MaxQueue, cmp.Or(s.Backlog().Queues[queue].Waiting.Message, "payments arrive faster than they leave"))
	}
	return nil
}

// checkWitnessed puts off a new key while a restore could lose its acceptance, or its refusal, unnoticed.
func (s *Server) checkWitnessed() *refusal {
	if s.Backlog().IsUnwitnessed {
		return refuse(payments.Unavailable, "", "%v; repeat the same request", store.ErrUnwitnessed)
	}
	return nil
}

// queueExceeds reports whether a queue needs longer than limit. Instant payments are meant to wait for a refill of the float, which
// takes minutes, so only their count is bounded.
func (s *Server) queueExceeds(limit time.Duration, queue store.Queue, now time.Time) bool {
	sum := s.Backlog().Queues[queue]
	isLong := float64(sum.Queued-sum.Deferred+sum.Sending) >= limit.Seconds()*float64(s.SendRate)
	return isLong || queue != store.Instant && !sum.Oldest.IsZero() && now.Sub(sum.Oldest) > limit
}
