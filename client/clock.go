package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

const (
	// witnesses is how many signers must say that it is later, so that one of them is honest.
	witnesses = 3
	// clockKeeps is how long before a question a comparison with the signers' clocks may have been made.
	clockKeeps = 10 * time.Second
)

// signersClock tells how slow this machine's clock is. Nodes that lag by as much would pass for current.
//
// SECURITY: it can only make the client wait for a later block, so the signers are still not believed about any transfer.
type signersClock struct {
	ask func() time.Duration

	mu       sync.Mutex
	askedAt  time.Time
	slowBy   time.Duration
	isAsking bool
}

func newSignersClock(feeds feed.Reader, signers []string) *signersClock {
	return &signersClock{ask: func() time.Duration {
		return witnessed(context.Background(), signers, func(ctx context.Context, url string) time.Duration {
			theirs, _ := feeds.Time(ctx, url)
			return time.Until(theirs)
		})
	}}
}

// heightOf returns a ledger's height by the signers' nodes. As with their clocks, that can only withhold an answer.
func heightOf(ctx context.Context, feeds feed.Reader, signers []string, side protocol.Side) uint64 {
	return witnessed(ctx, signers, func(ctx context.Context, url string) uint64 {
		page, _ := feeds.Fetch(ctx, url, side.Outbound(), protocol.FeedQuery{After: math.MaxInt64}, 0)
		return page.Height
	})
}

// witnessed returns the most that enough signers claim at least, or zero.
func witnessed[T time.Duration | uint64](ctx context.Context, signers []string, ask func(context.Context, string) T) T {
	signers = slices.Compact(slices.Sorted(slices.Values(signers)))
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	claims := make(chan T, len(signers))
	for _, url := range signers {
		go func() { claims <- ask(ctx, url) }()
	}
	var made []T
	for left := len(signers); left > 0 && len(made)+left >= witnesses; left-- {
		if claim := <-claims; claim > 0 {
			made = append(made, claim)
		}
	}
	if slices.Sort(made); len(made) < witnesses {
		return 0
	}
	return made[len(made)-witnesses]
}

// correct returns the signers' time for a moment of this clock. It reports false while they are being asked.
func (s *signersClock) correct(moment time.Time) (_ time.Time, isKnown bool) {
	if s == nil {
		return moment, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isKnown = moment.Round(0).Sub(s.askedAt) <= clockKeeps && !time.Now().Before(s.askedAt)
	if !isKnown && !s.isAsking {
		s.isAsking = true
		go func() {
			slowBy := s.ask()
			s.mu.Lock()
			defer s.mu.Unlock()
			s.askedAt, s.slowBy, s.isAsking = time.Now().Round(0), slowBy, false // By the wall clock, which may be set back.
		}()
	}
	return moment.Add(s.slowBy), isKnown
}
