package service

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestLagFollowsTheOldestNewsThatNoStepHasFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lag Lag
		// step takes that many seconds, with a new block in each.
		step := func(seconds int, during, after error) {
			t.Helper()
			_ = lag.Step(func() error {
				for range seconds {
					lag.Notify()
					time.Sleep(time.Second)
				}
				if !errors.Is(lag.Err(), during) {
					t.Errorf("%d s into a step: %v, with a lag of %v s", seconds, lag.Err(), lag.Seconds())
				}
				return nil
			})
			if !errors.Is(lag.Err(), after) {
				t.Errorf("after a step of %d s: %v, with a lag of %v s", seconds, lag.Err(), lag.Seconds())
			}
		}
		time.Sleep(time.Hour) // A ledger that makes no blocks causes no lag.
		step(2, nil, nil)
		step(5, nil, nil)
		step(7, ErrBehind, ErrBehind)
		step(3, ErrBehind, ErrBehind)
		step(1, ErrBehind, nil)
	})
}
