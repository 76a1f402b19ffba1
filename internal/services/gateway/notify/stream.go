package notify

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/webhook"
)

const (
	// readEvery is how often the database is asked for new events, and eventsAtOnce how many one read takes.
	readEvery    = 100 * time.Millisecond
	eventsAtOnce = 2_048
	// What is kept has the last twenty seconds of 600 payments a second.
	mostBytes, mostChunks = 32 << 20, 1_024
)

// encoded is an event as every webhook gets it.
type encoded struct {
	number  int64
	account string
	created time.Time
	webhook.Event
}

// chunk is the events of one read, which are all those after a number and up to its last.
type chunk struct {
	after  int64
	events []*encoded
	bytes  int
}

// stream reads and encodes each event once for all of a replica's webhooks, unless they are far apart. It is safe for concurrent use.
type stream struct {
	read func(ctx context.Context, after int64, limit int) ([]payments.Event, error)
	// reading admits one read at a time, so that webhooks which are behind take at most a core and one connection.
	reading chan struct{}

	mu     sync.Mutex
	chunks []*chunk // the last used is last
	bytes  int
	// No event followed the number end at the time endAt.
	end   int64
	endAt time.Time
}

// after returns up to some number of the events after one. With isWhole it looks for all of them, however recently it has looked.
func (s *stream) after(ctx context.Context, number int64, most int, isWhole bool) (events []*encoded, _ error) {
	for len(events) < most {
		more, isKnown := s.kept(number, isWhole)
		if !isKnown {
			var err error
			if more, err = s.load(ctx, number, isWhole); err != nil {
				return nil, err
			}
		}
		if len(more) == 0 {
			break
		}
		events = append(events, more[:min(len(more), most-len(events))]...)
		number = events[len(events)-1].number
	}
	return events, nil
}

// kept returns the rest of the chunk that has the event after a number. It also knows that there was none a moment ago.
func (s *stream) kept(number int64, isWhole bool) (_ []*encoded, isKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, c := range slices.Backward(s.chunks) {
		// A read after 0 begins at the oldest event that is kept, which says nothing of those that were pruned.
		if (c.after == number || cmp.Or(c.after, c.events[0].number) <= number) && number < c.events[len(c.events)-1].number {
			s.chunks = append(slices.Delete(s.chunks, i, i+1), c)
			first, _ := slices.BinarySearchFunc(c.events, number+1, func(e *encoded, n int64) int { return cmp.Compare(e.number, n) })
			return c.events[first:], true
		}
	}
	return nil, !isWhole && number == s.end && time.Since(s.endAt) < readEvery
}

func (s *stream) load(ctx context.Context, number int64, isWhole bool) ([]*encoded, error) {
	select {
	case s.reading <- struct{}{}:
		defer func() { <-s.reading }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if events, isKnown := s.kept(number, isWhole); isKnown { // Another webhook has read them meanwhile.
		return events, nil
	}
	began := time.Now()
	events, err := s.read(ctx, number, eventsAtOnce)
	if err != nil {
		return nil, err
	}
	c := &chunk{after: number, events: make([]*encoded, len(events))}
	for i := range events {
		e := &events[i]
		c.events[i] = &encoded{e.Number, e.Payment.Account, e.Created, webhook.NewEvent(e.Payment.ID, e)}
		c.bytes, number = c.bytes+len(c.events[i].JSON), e.Number
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(events) < eventsAtOnce {
		s.end, s.endAt = number, began
	}
	if len(events) > 0 {
		s.chunks, s.bytes = append(s.chunks, c), s.bytes+c.bytes
	}
	for s.bytes > mostBytes || len(s.chunks) > mostChunks {
		s.bytes -= s.chunks[0].bytes
		s.chunks = slices.Delete(s.chunks, 0, 1)
	}
	return c.events, nil
}
