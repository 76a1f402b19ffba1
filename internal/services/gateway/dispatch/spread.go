package dispatch

import (
	"sync"
	"time"
)

const (
	// A replica leaves a vacant lease to others for waitEach for each route that it leads, up to mostWait.
	waitEach, mostWait = 300 * time.Millisecond, time.Second
	// unevenFor is how long another replica must have led two routes more, before this one asks for one of them. It outlasts a restart.
	unevenFor = 30 * time.Second
	// shyFor is how long a replica asks for no lease after it has had to give one up.
	shyFor = 30 * time.Minute
)

// Spread evens out the routes' leases over the replicas, since a route's leader does most of its work. All Dispatchers of one replica
// share one. Its zero value is ready for use.
type Spread struct {
	mu          sync.Mutex
	leaders     map[string]string // by route, or "" while none leads
	unevenSince map[string]time.Time
}

// see takes in who leads a route.
func (s *Spread) see(route, leader string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leaders == nil {
		s.leaders, s.unevenSince = map[string]string{}, map[string]time.Time{}
	}
	s.leaders[route] = leader
}

// count returns how many routes a replica leads. The caller holds mu.
func (s *Spread) count(replica string) (routes int) {
	for _, leader := range s.leaders {
		if leader == replica {
			routes++
		}
	}
	return routes
}

// wait returns how long a replica leaves a vacant lease to those that lead fewer routes.
func (s *Spread) wait(replica string) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(time.Duration(s.count(replica))*waitEach, mostWait)
}

// mayAsk reports whether a replica is to ask for a route's lease now. It then asks for no other for a while.
func (s *Spread) mayAsk(replica, route string, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch since, wasUneven := s.unevenSince[route]; {
	case s.count(s.leaders[route]) < s.count(replica)+2:
		delete(s.unevenSince, route)
	case !wasUneven:
		s.unevenSince[route] = now
	case now.Sub(since) >= unevenFor:
		clear(s.unevenSince)
		return true
	}
	return false
}
