package client

import (
	"context"
	"sync"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
)

const (
	// clockKeeps is how long before a question a comparison with the signers' clocks may have been made.
	clockKeeps = 10 * time.Second
	// witnessWait is how long a question waits for enough signers to give the time.
	witnessWait = 10 * time.Second
)

// signersClock tells how slow this machine's clock is. Nodes that lag by as much would pass for current.
//
// SECURITY: it can only make the client wait for a later block, so the signers are still not believed about any transfer.
type signersClock struct {
	ask func() feed.Lead

	mu       sync.Mutex
	askedAt  time.Time
	slowBy   time.Duration
	isAsking bool
	// These are of the last answer that was witnessed.
	witnessedAt time.Time
	witnessedBy time.Duration
}

// newSignersClock returns a clock that asks some ledgers' nodes too, while too few signers answer.
func newSignersClock(feeds feed.Reader, signers []string, ledgers ...*ethrpc.Nodes) *signersClock {
	return &signersClock{ask: func() feed.Lead { return feeds.Lead(context.Background(), signers, ledgers...) }}
}

// correct returns the signers' time for a moment of this clock. It reports false while they are being asked.
func (s *signersClock) correct(moment time.Time) (_ time.Time, isKnown bool) {
	if s == nil {
		return moment, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isKnown = standsFor(s.askedAt, moment)
	// A lead may be a liar's, who was heard while the others were not. It must not hold a long wait once they are back.
	if mayBeFalse := s.slowBy > ethrpc.StampSlack && time.Since(s.askedAt) > clockKeeps; !isKnown || mayBeFalse {
		s.askAgain()
	}
	if standsFor(s.witnessedAt, moment) {
		return moment.Add(max(s.slowBy, s.witnessedBy)), isKnown
	}
	return moment.Add(s.slowBy), isKnown
}

// isWitnessed reports whether an honest signer is known to be among those that have corrected a moment. Until then it keeps asking.
func (s *signersClock) isWitnessed(moment time.Time) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if standsFor(s.witnessedAt, moment) {
		return true
	}
	if time.Since(s.askedAt).Abs() >= recheckEvery {
		s.askAgain()
	}
	return false
}

func standsFor(askedAt, moment time.Time) bool {
	return moment.Round(0).Sub(askedAt) <= clockKeeps && !time.Now().Before(askedAt)
}

func (s *signersClock) askAgain() {
	if s.isAsking {
		return
	}
	s.isAsking = true
	go func() {
		lead := s.ask()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.askedAt, s.slowBy, s.isAsking = time.Now().Round(0), lead.By, false // By the wall clock, which may be set back.
		if lead.IsWitnessed {
			s.witnessedAt, s.witnessedBy = s.askedAt, lead.By
		}
	}()
}
