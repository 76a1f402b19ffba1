package index

import (
	"context"
	"errors"
	"iter"

	"trestle.example/trestle/protocol"
)

// ErrUnserved means that a replica keeps no index of a route.
var ErrUnserved = errors.New("this replica does not serve that route")

// Visit calls look with a snapshot of a route's index. It must fail at once, or nearly, if that cannot be read.
type Visit func(ctx context.Context, route string, look func(*Snapshot) error) error

// Join lets the index follow onward transfers into the other routes of a network. Call it before any read.
func (s *Store) Join(network protocol.Network, visit Visit) { s.network, s.visit = network, visit }

// visited is another route's index, for as long as a snapshot lasts.
type visited struct {
	snapshot *Snapshot
	err      error
	leave    func()
}

// neighbour returns a snapshot of another route, or nil. It tries each route once, and a visited snapshot makes no visits.
func (s *Snapshot) neighbour(route protocol.Route) *Snapshot {
	if s.visits == nil {
		return nil
	}
	v := s.visits[route.Name]
	if v == nil {
		v = &visited{err: ErrUnserved, leave: func() {}}
		if s.visits[route.Name] = v; s.store.visit != nil && route.Name != "" {
			var next func() (*Snapshot, bool)
			next, v.leave = iter.Pull(func(yield func(*Snapshot) bool) {
				v.err = s.store.visit(s.ctx, route.Name, func(other *Snapshot) error {
					other.visits, v.err = nil, nil
					yield(other)
					return nil
				})
			})
			v.snapshot, _ = next()
		}
	}
	return v.snapshot
}

// Visited returns the blocks of the other routes on which the snapshot's answers depend so far. They are zero for a route that is
// served, and could not be read.
func (s *Snapshot) Visited() (routes map[string]Tips) {
	for name, v := range s.visits {
		if routes == nil {
			routes = map[string]Tips{}
		}
		if v.snapshot != nil {
			routes[name] = v.snapshot.Tips
		} else if !errors.Is(v.err, ErrUnserved) {
			routes[name] = Tips{}
		}
	}
	return routes
}

func (s *Snapshot) leaveNeighbours() {
	for _, v := range s.visits {
		v.leave()
	}
}
