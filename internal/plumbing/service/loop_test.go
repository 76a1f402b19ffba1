package service

import (
	"context"
	"testing"
	"time"
)

// A timer that is due would be chosen over the context half of the time.
func TestASleepOfNoDurationMakesNoTimer(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		for _, duration := range []time.Duration{0, -time.Second} {
			if Sleep(ended, duration) || !Sleep(t.Context(), duration) {
				t.Fatalf("a sleep of %s does not follow its context", duration)
			}
		}
	}
}
