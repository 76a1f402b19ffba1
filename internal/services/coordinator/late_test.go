package coordinator

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestAStaleNodeIsNamedWhileSignedWorkWaits(t *testing.T) {
	for _, side := range protocol.Sides {
		t.Run(side.String(), func(t *testing.T) {
			w := newWorld(t, protocol.Deposits, false)
			stepAfter := func(wait time.Duration) error {
				_ = w.step()
				return w.relayer.Step(w.Context(), w.destination.Now().Add(wait))
			}
			if err := stepAfter(time.Hour); ethrpc.ReasonOf(err) != "" {
				t.Fatalf("ledgers that are merely idle are reported: %v", err)
			}
			if side == protocol.Ashgrove {
				w.restart(func(o *Options) { o.Source = frozenAt(t, w.source) })
			}
			w.mineSigned(8, small)
			if _ = w.step(); side == protocol.Ashgrove {
				for range 120 {
					w.destination.Mine()
				}
			}
			wait := map[protocol.Side]time.Duration{protocol.Ashgrove: 0, protocol.Brindle: 2 * time.Minute}[side]
			if err := stepAfter(wait); ethrpc.ReasonOf(err) != ethrpc.Stale || !strings.Contains(err.Error(), side.String()) {
				t.Fatalf("the step's error is %v", err)
			}
			w.destination.Consume(w.source.Outbox(8))
			w.destination.Mine()
			if err := stepAfter(time.Hour); ethrpc.ReasonOf(err) != "" {
				t.Errorf("once the work is done: %v", err)
			}
		})
	}
}

func TestFinalTransfersThatNobodySignsAreReported(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Metrics = daemon.Labelled(prometheus.NewRegistry(), "direction", "payouts") })
	w.mine(1, small)
	w.sign(0, 1)
	w.destination.Idle(29)
	w.expect()
	if w.destination.Idle(2); !errors.Is(w.step(), errUnsigned) {
		t.Fatalf("the step's error is %v", w.step())
	}
	w.sign(2)
	w.expect("0: [1 0 0]")
}

// frozen is a node that stays at one block.
type frozen struct {
	ethrpc.Client
	head ethrpc.Header
}

func frozenAt(t *testing.T, node ethrpc.Client) frozen {
	return frozen{node, must.Get(node.Head(t.Context()))}
}

func (f frozen) Head(context.Context) (ethrpc.Header, error) { return f.head, nil }
