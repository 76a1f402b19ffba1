package phases

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/network"
)

// sampleEvery divides no block time, so that the samples do not keep to one moment of a block.
const sampleEvery = 47 * time.Millisecond

const ticksPerSecond = 100

// sample is one look at a process. Its times are seconds since the process started.
type sample struct {
	at                  time.Time
	user, kernel        float64
	queued              float64 // for which its threads waited for a core
	isRunning, isOnDisk bool    // of any thread
}

// watchProcess samples a process until it ends. It needs Linux's /proc.
func (r *Record) watchProcess(ctx context.Context, process network.ProcessInfo) {
	var samples []sample
	for service.Sleep(ctx, sampleEvery) {
		threads, err := procfs.AllThreads(process.PID)
		if err != nil {
			break
		}
		s := sample{at: time.Now()}
		for _, thread := range threads {
			stat, statErr := thread.Stat()
			scheduling, err := thread.Schedstat()
			if statErr == nil && err == nil { // Otherwise the thread has just ended.
				s.user, s.kernel = s.user+float64(stat.UTime)/ticksPerSecond, s.kernel+float64(stat.STime)/ticksPerSecond
				s.queued += time.Duration(scheduling.WaitingNanoseconds).Seconds()
				s.isRunning, s.isOnDisk = s.isRunning || stat.State == "R", s.isOnDisk || stat.State == "D"
			}
		}
		samples = append(samples, s)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.usage[process.Name] = samples
}

// usage sums up the samples that fall in some spans of time.
type usage struct {
	samples, running, onDisk, idle float64
	seconds, user, kernel, queued  float64
}

func (u *usage) add(samples []sample, isWanted func(time.Time) bool) {
	for i := 1; i < len(samples); i++ {
		before, s := samples[i-1], samples[i]
		if !isWanted(s.at) {
			continue
		}
		switch u.samples++; {
		case s.isOnDisk:
			u.onDisk++
		case s.isRunning:
			u.running++
		default:
			u.idle++
		}
		u.seconds += s.at.Sub(before.at).Seconds()
		u.user, u.kernel, u.queued = u.user+max(s.user-before.user, 0), u.kernel+max(s.kernel-before.kernel, 0), u.queued+max(s.queued-before.queued, 0)
	}
}
