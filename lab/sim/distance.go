package sim

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// thread stands for one goroutine of a service. It is a coroutine that is suspended while it waits for a reply, so the
// ledgers and the service's other threads move on in the middle of its step. Only one thread runs at any moment.
type thread struct {
	resume  func() (struct{}, bool) // nil while the thread is idle
	stop    func()
	yield   func(struct{}) bool
	elapsed time.Duration // within the present tick
	ranAt   int           // tick
}

// killed is the panic that unwinds a suspended thread when its process ends.
type killed struct{}

// run continues the thread's work, or starts this work if the thread is idle. It reports whether the work has ended.
func (h *host) run(t *thread, work func()) (ended bool) {
	switch {
	case t.resume != nil && t.ranAt == h.w.ticks:
		return false
	case t.resume == nil && h.roundTrip() == 0:
		work()
		return true
	case t.resume == nil:
		// Work starts at any moment of a second, so that even a short request sometimes outlasts its tick.
		t.elapsed, h.wasDistant = time.Duration(h.w.between(0, 999))*time.Millisecond, true
		t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				if reason := recover(); reason != nil && reason != (killed{}) {
					panic(withStack(reason))
				}
			}()
			t.yield = yield
			work()
			h.wait()
		})
		h.threads = append(h.threads, t)
	}
	t.ranAt, h.running = h.w.ticks, t
	defer func() { h.running = nil }()
	if _, suspended := t.resume(); suspended {
		return false
	}
	t.resume, h.threads = nil, slices.DeleteFunc(h.threads, func(other *thread) bool { return other == t })
	return true
}

// wait suspends the running thread for as long as its requests have taken. A Parallel call waits once, at its end.
func (h *host) wait() {
	if h.inParallel > 0 {
		return
	}
	t, took := h.running, h.meter.Elapsed
	if h.meter.Elapsed = 0; t == nil {
		return
	}
	for t.elapsed += took; t.elapsed >= time.Second; t.elapsed -= time.Second {
		h.w.reached("reply outlasted its tick")
		if !t.yield(struct{}{}) {
			panic(killed{})
		}
	}
}

func (h *host) killThreads() {
	for _, t := range h.threads {
		t.stop()
		t.resume = nil
	}
	h.threads, h.inParallel, h.meter.Elapsed, h.wasDistant = nil, 0, 0, false
}

func (h *host) roundTrip() time.Duration { return h.distance + h.congestion }

// link is a host's connection to one of its nodes, with the host's distance and the provider's limits.
type link struct {
	*bridgetest.Provider
	host *host
}

// connect draws a provider's limits. The lowest still allow one chunk of one block, which no reader can split.
func (h *host) connect(s protocol.Side) {
	w, n := h.w, h.nodes[s]
	provider := bridgetest.Hosted(garbler{n}, h.distance, &h.meter)
	provider.Watched, provider.MaxRange = true, pick[uint64](w, 5, provider.MaxRange, provider.MaxRange)
	logs := protocol.ChunkSize
	if h.name == monitorName {
		logs *= 2 // An inbox can log an outcome for each entry as well.
	}
	provider.MaxLogs, provider.MaxReply = pick(w, logs, provider.MaxLogs), pick(w, logs*1_280, provider.MaxReply)
	h.links[s] = link{provider, h}
}

// congest adds to the host's round trips until the fault ends.
func (h *host) congest(by time.Duration) (end func()) {
	h.congestion = by
	for _, l := range h.links {
		l.RoundTrip = h.roundTrip()
	}
	return func() { h.congest(0) }
}

func (l link) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	l.host.inParallel++
	err := l.Provider.Parallel(ctx, tasks...)
	l.host.inParallel--
	l.host.wait()
	return err
}

func (l link) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := l.Provider.Logs(ctx, query)
	if refusal, refused := errors.AsType[bridgetest.Refusal](err); refused {
		l.host.w.reached("refused: " + string(refusal))
		l.host.wait()
	}
	return logs, err
}
