package store

import (
	"context"
	"time"
)

// SpentToday returns what counts against an API key's daily limits.
func (s *Store) SpentToday(ctx context.Context, caller string) (Spending, error) {
	return reading(ctx, s, func(t *session) (Spending, error) {
		if t.today() > t.state.Day {
			return Spending{}, nil
		}
		return t.state.Spent[caller], nil
	})
}

func (t *session) today() int64 { return t.now / (24 * time.Hour).Microseconds() }
