package bridgetest

import "time"

// After is time.After, but makes no timer for a delay that is already over. In a synctest bubble, Go 1.26's race detector
// can crash if two goroutines wait for such timers at once: see journal/bugs/checks-1.md.
func After(delay time.Duration) <-chan time.Time {
	if delay > 0 {
		return time.After(delay)
	}
	due := make(chan time.Time, 1)
	due <- time.Now()
	return due
}
