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
	// witnesses is how many signers must say that it is no later, so that one of them is honest.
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
		lead, _ := witnessed(context.Background(), signers, func(ctx context.Context, url string) (time.Duration, bool) {
			theirs, err := feeds.Time(ctx, url)
			return max(time.Until(theirs), 0), err == nil
		})
		return lead
	}}
}

// unknownHeight is beyond every block.
const unknownHeight = math.MaxUint64

// heightOf returns a height beyond which enough signers have no block of a ledger, or unknownHeight.
func heightOf(ctx context.Context, feeds feed.Reader, signers []string, side protocol.Side) uint64 {
	height, isEnough := witnessed(ctx, signers, func(ctx context.Context, url string) (uint64, bool) {
		page, err := feeds.Fetch(ctx, url, side.Outbound(), protocol.FeedQuery{After: math.MaxInt64}, 0)
		return page.Height, err == nil && page.State != protocol.Abstaining && page.State != protocol.Halted
	})
	if !isEnough {
		return unknownHeight
	}
	return height
}

// witnessed returns the least that enough signers claim at most, or if too few answer, the most that any claims.
//
// SECURITY: two signers cannot make it too low while an honest one answers, nor too high while three do.
func witnessed[T time.Duration | uint64](ctx context.Context, signers []string, ask func(context.Context, string) (T, bool)) (_ T, isEnough bool) {
	signers = slices.Compact(slices.Sorted(slices.Values(signers)))
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	claims := make(chan *T, len(signers))
	for _, url := range signers {
		go func() {
			if claim, ok := ask(ctx, url); ok {
				claims <- &claim
			} else {
				claims <- nil
			}
		}()
	}
	var made []T
	for range signers {
		if claim := <-claims; claim != nil {
			made = append(made, *claim)
		}
		if slices.Sort(made); len(made) >= witnesses && made[0] == made[witnesses-1] {
			break
		}
	}
	if len(made) == 0 {
		return 0, false
	}
	return made[min(len(made), witnesses)-1], len(made) >= witnesses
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
