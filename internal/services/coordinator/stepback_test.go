package coordinator

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// wavering is a ledger whose nodes can name an older head again.
type wavering struct {
	ethrpc.Client
	older *ethrpc.Header
}

func (w *wavering) Head(ctx context.Context) (ethrpc.Header, error) {
	if w.older != nil {
		return *w.older, nil
	}
	return w.Client.Head(ctx)
}

func TestAHeadThatStepsBackIsBelievedOnlyIfItLasts(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	nodes := &wavering{Client: w.destination}
	w.restart(func(o *Options) { o.Destination = nodes })
	w.destination.Status.Contracts.Slot = common.Address{}
	w.destination.Mine()
	parent := must.Get(nodes.Head(t.Context()))
	w.destination.Mine()
	_ = w.step()

	nodes.older = &parent
	if _ = w.step(); w.relayer.head.Parent != parent.Hash {
		t.Error("it went back at once")
	}
	if _ = w.relayer.Step(t.Context(), w.destination.Now().Add(secondThoughts)); w.relayer.head.Hash != parent.Hash {
		t.Error("it never went back")
	}
}
