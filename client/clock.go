package client

import (
	"context"
	"sync"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
)

// clockKeeps is how long before a question a comparison with the signers' clocks may have been made.
const clockKeeps = 10 * time.Second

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
	return &signersClock{ask: func() time.Duration { return feeds.Lead(context.Background(), signers) }}
}

// correct returns the signers' time for a moment of this clock. It reports false while they are being asked.
func (s *signersClock) correct(moment time.Time) (_ time.Time, isKnown bool) {
	if s == nil {
		return moment, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isKnown = moment.Round(0).Sub(s.askedAt) <= clockKeeps && !time.Now().Before(s.askedAt)
	// A lead may be a liar's, who was heard while the others were not. It must not hold a long wait once they are back.
	mayBeFalse := s.slowBy > ethrpc.StampSlack && time.Since(s.askedAt) > clockKeeps
	if (!isKnown || mayBeFalse) && !s.isAsking {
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
