package monitor_test

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/monitor/judge"
)

// The admin accepts the state that it resumes, and not what a thief adds later in the same block. The pause has
// left final entries waiting, so the forgery is not even early.
func TestForgeryInTheBlockOfAResumeIsNotTakenForAccepted(t *testing.T) {
	w := start(t)
	w.asAdmin(brindle, vault.PackPause())
	w.run(time.Minute)
	w.stop()
	w.idle = true
	w.call(brindle, admin, w.ends[brindle].Bridge, w.resumption(brindle))
	w.forge(brindle, 1, w.loot(brindle, 900*unit))
	w.run(30 * time.Second)
	w.restart()
	w.wantPaused(30*time.Second, judge.Forgery)
}
