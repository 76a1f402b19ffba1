package client

import (
	"context"
	"sync"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

const (
	// clockKeeps is how long a lead or a head holds up a question before the signers are asked again.
	clockKeeps = 10 * time.Second
	// witnessWait is how long a question waits for enough signers to give the time.
	witnessWait = 10 * time.Second
	// headlessWait is how long it waits for enough of them to have a head.
	headlessWait = 30 * time.Second
)

// signersClock tells how slow this machine's clock is. Nodes that lag by as much would pass for current.
//
// SECURITY: it can only make the client wait for a later block, so the signers are still not believed about any transfer.
type signersClock struct {
	ask      func() feed.Lead
	askHeads func() *feed.Heads // It may be nil.

	mu              sync.Mutex
	last, witnessed clockReading
	isAsking        bool
}

// clockReading is one comparison with the signers' clocks.
//
// SECURITY: it counts only for a moment before it began. This machine may have been suspended since, with all of its clocks.
type clockReading struct {
	began, ended time.Time
	slowBy       time.Duration
	heads        *feed.Heads
}

func (r clockReading) standsFor(moment time.Time) bool {
	return !r.began.IsZero() && !r.began.Before(moment)
}

// correct goes back from the reading by the monotonic clock, since the wall clock may have been set right in between.
func (r clockReading) correct(moment time.Time) time.Time {
	return r.ended.Round(0).Add(moment.Sub(r.ended)).Add(r.slowBy)
}

// newSignersClock returns a clock that asks some ledgers' nodes too, while too few signers answer.
func newSignersClock(feeds feed.Reader, signers []string, ledgers ...*ethrpc.Nodes) *signersClock {
	return &signersClock{
		ask:      func() feed.Lead { return feeds.Lead(context.Background(), signers, ledgers...) },
		askHeads: func() *feed.Heads { return feeds.Heads(signers) },
	}
}

// correct returns the signers' time for a moment of this clock. It reports false while they are being asked.
func (s *signersClock) correct(moment time.Time) (_ time.Time, isKnown bool) {
	if s == nil {
		return moment, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.last.standsFor(moment) {
		s.askAgain()
		return moment, false
	}
	// A lead may be a liar's, who was heard while the others were not. It must not hold a long wait once they are back.
	if s.last.slowBy > ethrpc.StampSlack && time.Since(s.last.ended) > clockKeeps {
		s.askAgain()
	}
	corrected := s.last.correct(moment)
	if s.witnessed.standsFor(moment) && s.witnessed.correct(moment).After(corrected) {
		corrected = s.witnessed.correct(moment)
	}
	return corrected, true
}

// isWitnessed reports whether an honest signer is known to be among those that have corrected a moment. Until then it keeps asking.
func (s *signersClock) isWitnessed(moment time.Time) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.witnessed.standsFor(moment) {
		return true
	}
	if time.Since(s.last.ended) >= recheckEvery {
		s.askAgain()
	}
	return false
}

// heads returns the signers' heads as of the last reading that was witnessed, or nil.
func (s *signersClock) heads() *feed.Heads {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.witnessed.heads
}

// renew asks the signers again, if they were last asked clockKeeps ago. It asks sooner if too few had a head, as after a restart.
func (s *signersClock) renew(side protocol.Side) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	age, heads := time.Since(s.last.ended), s.witnessed.heads
	if age > clockKeeps || age >= recheckEvery && heads != nil && heads.AreTooFew(side) {
		s.askAgain()
	}
}

// askAgain asks at most once in pollEvery, however many questions there are.
func (s *signersClock) askAgain() {
	if s.isAsking {
		return
	}
	s.isAsking = true
	rest := pollEvery - time.Since(s.last.began)
	go func() {
		time.Sleep(rest)
		began := time.Now()
		var heads *feed.Heads
		if s.askHeads != nil {
			heads = s.askHeads()
		}
		lead := s.ask()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.last, s.isAsking = clockReading{began, time.Now(), lead.By, heads}, false
		if lead.IsWitnessed {
			s.witnessed = s.last
		}
	}()
}
