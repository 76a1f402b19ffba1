package bridgetest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAfterMakesNoTimerThatIsAlreadyDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if len(After(0)) != 1 { // A timer's channel always has a length of zero.
			t.Error("a delay of zero made a timer")
		}
		for _, delay := range []time.Duration{0, time.Nanosecond, time.Hour} {
			start := time.Now()
			if <-After(delay); time.Since(start) != delay {
				t.Errorf("a delay of %s took %s", delay, time.Since(start))
			}
		}
	})
}
