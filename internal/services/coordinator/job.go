package coordinator

import "time"

// retryAfter is how long a request that has failed waits before it is made again.
const retryAfter = 500 * time.Millisecond

// read makes requests, and may run outside Step, so it must not touch the relayer. It returns a function that Step
// calls to apply the answers.
type read func() (apply func() error)

// job runs one kind of read, one at a time. Each kind has its own job, so that a slow reply delays neither the other
// reads nor a batch that is ready.
type job struct {
	done           chan func() error // nil unless a read is running
	started, ended time.Time
	took           time.Duration
	err            error // of the last read
}

// step applies the read that has finished, if any. It then starts the one that next returns, unless that is nil.
func (j *job) step(now time.Time, background func(func()), next func() read) {
	j.collect(now)
	if j.done != nil || (j.err != nil && now.Sub(j.ended) < retryAfter) {
		return
	}
	request := next()
	if request == nil {
		j.err = nil
		return
	}
	done := make(chan func() error, 1)
	j.done, j.started = done, now
	background(func() { done <- request() })
	j.collect(now)
}

func (j *job) collect(now time.Time) {
	select {
	case apply := <-j.done:
		j.done, j.ended, j.took = nil, now, now.Sub(j.started)
		j.err = apply()
	default:
	}
}
