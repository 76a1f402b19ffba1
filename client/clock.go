package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/feed"
)

const (
	// clockWitnesses is how many signers must say that it is later, so that one of them is honest.
	clockWitnesses = 3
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
	signers = slices.Compact(slices.Sorted(slices.Values(signers)))
	return &signersClock{ask: func() time.Duration {
		ctx, cancel := context.WithTimeout(context.Background(), feedTimeout)
		defer cancel()
		leads := make(chan time.Duration, len(signers))
		for _, url := range signers {
			go func() {
				theirs, _ := feeds.Time(ctx, url)
				leads <- max(time.Until(theirs), 0)
			}()
		}
		var ahead []time.Duration
		for left := len(signers); left > 0 && len(ahead)+left >= clockWitnesses; left-- {
			if lead := <-leads; lead > 0 {
				ahead = append(ahead, lead)
			}
		}
		if slices.Sort(ahead); len(ahead) < clockWitnesses {
			return 0
		}
		return ahead[len(ahead)-clockWitnesses]
	}}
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
