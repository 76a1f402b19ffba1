package sending

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/engine/reading"
)

const (
	// leastPatience is how long a plan waits for other routes' destinations, beyond twice the time that they last took.
	leastPatience = 500 * time.Millisecond
	// longestInquiry bounds one for which no plan waits any longer.
	longestInquiry = 10 * time.Second
)

var errOthersSilent = fmt.Errorf("%w %w, since another route's destination has not answered in time", reading.ErrCannotTell, reading.ErrOtherRoute)

// inquirer asks other routes' destinations about a chain's texts. A chain's plans are made in turn, so all of its payments wait while one does.
type inquirer struct {
	isAsking atomic.Bool
	took     atomic.Int64 // the duration of the last inquiry, or 0 if that failed
}

// addElsewhere is Reader.AddElsewhereAs, which it leaves to run on if that is slower than before. Only one runs at a time.
func (q *inquirer) addElsewhere(ctx context.Context, c *Client, at *reading.View, claims []reading.Claim, accounts reading.Accounts) error {
	if !q.isAsking.CompareAndSwap(false, true) {
		return errOthersSilent
	}
	asked, done, patience := slices.Clone(claims), make(chan error, 1), time.After(leastPatience+2*time.Duration(q.took.Load()))
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestInquiry)
		defer cancel()
		began := time.Now()
		err := c.AddElsewhereAs(ctx, at, asked, accounts)
		if q.took.Store(0); err == nil {
			q.took.Store(int64(time.Since(began)))
		}
		q.isAsking.Store(false)
		done <- err
	}()
	select {
	case err := <-done:
		copy(claims, asked)
		return err
	case <-patience:
		return errOthersSilent
	case <-ctx.Done():
		return ctx.Err()
	}
}
