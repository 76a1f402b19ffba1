package consensus

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// patience lets a candidate wait as long as its elections have been seen to need. With a fixed timeout, it would start
// again for ever on disks that are too slow for it.
type patience struct {
	mu      sync.Mutex
	slowest time.Duration // of the requests for a vote that were answered since there was a leader
}

// maxSlowest is the longest that an answer can take, unless this node was frozen while it waited.
const maxSlowest = networkTimeout

func (p *patience) note(answeredAfter time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.slowest = max(p.slowest, min(answeredAfter, maxSlowest))
}

// adjust sets the timeout of the next election. An answer covers the voter's two writes, and the candidate makes two
// as well. The rest keeps candidates from starting together and splitting the vote.
func (p *patience) adjust(r *raft.Raft) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if leader, _ := r.LeaderWithID(); leader != "" {
		p.slowest = 0
	}
	c := r.ReloadableConfig()
	c.ElectionTimeout = max(electionTimeout, 3*p.slowest)
	return r.ReloadConfig(c)
}
