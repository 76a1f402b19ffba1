package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/ledger/peer"
)

const (
	// clockTolerance is how far two validators' clocks may differ and still agree.
	clockTolerance = 500 * time.Millisecond
	// clockInterval is the time between two readings of another validator's clock.
	clockInterval = time.Second
)

// clock tells the median of the validators' clocks, so that one wrong clock neither stops the ledger nor
// gets into its timestamps.
type clock struct {
	own      func() time.Time
	mu       sync.Mutex
	readings []clockReading // the latest of each other validator
}

// clockReading is what a validator's clock said at some moment between asked and answered. Those two are read
// as monotonic times, so a reading stays good if this machine's clock is set or the other validator stops.
type clockReading struct{ said, asked, answered time.Time }

// now is the own clock's time, unless a majority of the validators are all ahead of it or all behind it.
func (c *clock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.own().Round(0)
	times := []time.Time{own}
	for _, reading := range c.readings {
		times = append(times, reading.vote(own))
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// vote is own unless the reading rules it out. A slow answer rules out little, so delay is never taken for skew.
func (r clockReading) vote(own time.Time) time.Time {
	earliest, latest := r.said.Add(time.Since(r.answered)), r.said.Add(time.Since(r.asked))
	if r.said.IsZero() || (own.After(earliest.Add(-clockTolerance)) && own.Before(latest.Add(clockTolerance))) {
		return own
	}
	return earliest // any later time might stamp a block in the future
}

// watch keeps reading i up to date until ctx ends.
func (c *clock) watch(ctx context.Context, i int, validator *peer.Client) {
	for again := true; again; {
		asked := time.Now()
		said, err := validator.Clock(ctx)
		if err != nil {
			again = peer.Pause(ctx)
			continue
		}
		c.mu.Lock()
		c.readings[i] = clockReading{said, asked, time.Now()}
		c.mu.Unlock()
		again = service.Sleep(ctx, clockInterval)
	}
}
