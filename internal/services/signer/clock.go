package signer

import (
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// headAge follows how old a ledger's newest block looks by this machine's clock. The age grows if the node has
// stopped, and shrinks while it replays history. It stays the same only if the ledger advances in real time.
type headAge struct {
	age   time.Duration // as first observed at since
	since time.Time
}

// observe reports whether the age has stayed within half of the window, for the whole window.
func (h *headAge) observe(age time.Duration, now time.Time, window time.Duration) (steady bool) {
	if h.since.IsZero() || (age-h.age).Abs() > window/2 {
		h.age, h.since = age, now
	}
	return now.Sub(h.since) > window
}

func ageOf(blockTime uint64, now time.Time) time.Duration {
	return now.Sub(time.Unix(int64(blockTime), 0))
}

// isStale ignores a block that is stamped in the future, since a slow clock is no reason to abstain.
func isStale(blockTime uint64, maxAge time.Duration, now time.Time) bool {
	return ethrpc.ReasonOf(ethrpc.Behind(ethrpc.Header{Time: blockTime}, 0, maxAge, now)) == ethrpc.Stale
}
