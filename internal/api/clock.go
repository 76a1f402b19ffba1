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
}

func (s *server) readTime(ctx context.Context) {
	if lead := s.feeds.Lead(ctx, s.config.Signers); lead.IsWitnessed {
		s.timed.Store(&timeReading{lead, s.now().Round(0)}) // By the wall clock, which may be set back.
	}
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
