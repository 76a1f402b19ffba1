package api

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"trestle.example/trestle/internal/feed"
)

const (
	readTimeEvery = time.Second
	// timeKeeps is how long a comparison with the signers' clocks counts.
	timeKeeps = 10 * time.Second
)

// timeReading is the last comparison with the signers' clocks that was witnessed.
type timeReading struct {
	feed.Lead
	at time.Time
	// began and ended are by the real clock.
	began, ended time.Time
}

func (s *server) readTime(ctx context.Context) {
	began := time.Now()
	if lead := s.feeds.Lead(ctx, s.config.Signers); lead.IsWitnessed {
		ended := time.Now()
		s.timed.Store(&timeReading{lead, s.now().Round(0), began, ended}) // By the wall clock, which may be set back.
		s.retimed.notify()
	}
}

// leadSince is lead for a denial. A comparison from before the request is no witness, because this machine may have been suspended
// since, with all of its clocks. The request is by the real clock, and asked is what the wall clock showed then.
func (s *server) leadSince(request, asked time.Time) feed.Lead {
	last := s.timed.Load() // It is read first, so that the lead is no older.
	lead := s.lead()
	lead.IsWitnessed = lead.IsWitnessed && (len(s.config.Signers) == 0 || last != nil && !last.began.Before(request))
	if lead.IsWitnessed && last != nil { // The wall clock may have been set since the request, so count back by the monotonic one.
		lead.By = max(lead.By, last.at.Add(last.By-last.ended.Sub(request)).Sub(asked))
	}
	return lead
}

// lead returns how slow this machine's clock is. Nodes that lag by as much would pass for current.
func (s *server) lead() feed.Lead {
	if last := s.timed.Load(); last != nil && s.now().Sub(last.at).Abs() <= timeKeeps {
		return last.Lead
	}
	return feed.Lead{IsWitnessed: len(s.config.Signers) == 0}
}

// errUnwitnessed begins as errNoNewBlock does.
func errUnwitnessed() error {
	return tryAgain(huma.Error503ServiceUnavailable("Nothing was found so far, but this replica cannot be sure: " +
		"fewer than three signers can be reached to confirm the time, so its nodes may lag unnoticed. Ask another, or ask again."))
}
