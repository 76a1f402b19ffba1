package gatewaysim

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// Result is what one seed came to.
type Result struct {
	Seed  uint64
	Story string
	// Violation is empty if the run passed.
	Violation string
	Simulated time.Duration
	// Coverage counts how often each noteworthy state was reached.
	Coverage map[string]int
	// Fingerprint covers every transaction, answer and commit, with the nanosecond in which it happened.
	Fingerprint string
}

// world is one run.
type world struct {
	random *rand.Rand
	start  time.Time
	folder string

	story story
	settings
	routes []*route
	broken *route // or nil
	server *server
	// replicas has nil for one that is off.
	replicas []*process
	company
	operator

	// Traffic and faults go on while any part of the plot does, and until that time.
	plots int
	until time.Time
	// troubles counts the faults that are under way.
	troubles int

	result Result
	digest hash.Hash
	trace  io.Writer
	end    func(Result)
}

// Play runs one seed in an empty folder. It never stops the run's goroutines, so end must end the process.
// trace gets an account of the run.
func Play(t *testing.T, seed uint64, folder string, trace io.Writer, end func(Result)) {
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		w := &world{random: rand.New(rand.NewPCG(seed, 0)), folder: folder, digest: sha256.New(), trace: trace, end: end}
		w.story = stories[seed%Stories]
		w.result = Result{Seed: seed, Story: w.story.name, Coverage: map[string]int{}}
		w.drawSettings()
		w.deploy(t)
		w.start = time.Now()
		go collectGarbage()
		w.play()
		w.finish()
	})
}

// collectGarbage takes the place of Go's own trigger, which would reorder the goroutines that are ready to run.
func collectGarbage() {
	for {
		time.Sleep(30 * time.Second)
		synctest.Wait()
		runtime.GC()
	}
}

func (w *world) finish() {
	w.result.Simulated = time.Since(w.start)
	w.result.Fingerprint = fmt.Sprintf("%x", w.digest.Sum(nil)[:8])
	w.end(w.result)
}

// fail ends the run.
func (w *world) fail(kind, format string, args ...any) {
	w.result.Violation = fmt.Sprintf("%s at %.3f s: %s", kind, time.Since(w.start).Seconds(), fmt.Sprintf(format, args...))
	w.finish()
}

func (w *world) reached(state string) { w.result.Coverage[state]++ }

// record adds an event to the fingerprint.
func (w *world) record(parts ...any) { fmt.Fprintln(w.digest, time.Since(w.start), parts) }

func (w *world) logf(format string, args ...any) {
	fmt.Fprintf(w.trace, "%8.3f  %s\n", time.Since(w.start).Seconds(), fmt.Sprintf(format, args...))
}

func (w *world) chance(p float64) bool     { return w.random.Float64() < p }
func (w *world) between(low, high int) int { return low + w.random.IntN(high-low+1) }

// seconds draws a time between two bounds.
func (w *world) seconds(low, high float64) time.Duration {
	return time.Duration((low + w.random.Float64()*(high-low)) * float64(time.Second))
}

func (w *world) sleep(low, high float64) { time.Sleep(w.seconds(low, high)) }

// await reports whether a condition came to hold within a time.
func await(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func pick[T any](w *world, among ...T) T { return among[w.random.IntN(len(among))] }
