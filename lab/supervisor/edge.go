package supervisor

import (
	"sync"
	"time"

	"trestle.example/trestle/lab/link"
)

// Edge is the link through which one process reaches one address of another.
type Edge struct {
	*link.Link
	Client, Server string
	// Target is the server's real address.
	Target string
}

// Connect opens the link on which client reaches server: it listens on listen and forwards to target.
func (s *Supervisor) Connect(client, server, listen, target string) error {
	l, err := link.Open(listen, target)
	if err != nil {
		return err
	}
	s.changeEdges(func() { s.edges = append(s.edges, &Edge{Link: l, Client: client, Server: server, Target: target}) })
	return nil
}

// Edges returns the edges that have the named process at either end, or all of them for an empty name.
func (s *Supervisor) Edges(name string) []*Edge {
	s.mu.Lock()
	defer s.mu.Unlock()
	var edges []*Edge
	for _, edge := range s.edges {
		if name == "" || edge.Client == name || edge.Server == name {
			edges = append(edges, edge)
		}
	}
	return edges
}

// Traffic sums the counters of the named process's edges.
func (s *Supervisor) Traffic(name string) link.Stats {
	var sum link.Stats
	for _, edge := range s.Edges(name) {
		stats := edge.Stats()
		sum.ForwardedBytes += stats.ForwardedBytes
		sum.DelayedBytes += stats.DelayedBytes
		sum.Held += stats.Held
	}
	return sum
}

// Cut silences every edge of the named process until release is called.
func (s *Supervisor) Cut(name string) (release func()) {
	s.changeEdges(func() { s.cuts[name]++ })
	return sync.OnceFunc(func() { s.changeEdges(func() { s.cuts[name]-- }) })
}

// Slow adds delay to each direction of every edge of the named process until release is called.
// Delays on one edge add up.
func (s *Supervisor) Slow(name string, delay time.Duration) (release func()) {
	s.changeEdges(func() { s.delays[name] += delay })
	return sync.OnceFunc(func() { s.changeEdges(func() { s.delays[name] -= delay }) })
}

// changeEdges applies change, and then gives every edge the conditions that its two ends call for.
func (s *Supervisor) changeEdges(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	for _, edge := range s.edges {
		edge.Set(link.Conditions{
			Cut:   s.cuts[edge.Client]+s.cuts[edge.Server] > 0,
			Delay: s.delays[edge.Client] + s.delays[edge.Server],
		})
	}
}
