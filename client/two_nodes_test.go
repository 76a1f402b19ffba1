package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// fitful is a node that takes some time to give its head, and may fail to every other time.
type fitful struct {
	ethrpc.Client
	delay time.Duration
	asked *atomic.Int64
}

func (f fitful) Head(ctx context.Context) (ethrpc.Header, error) {
	if f.asked != nil && f.asked.Add(1)%2 == 1 || f.delay > 0 && !sleep(ctx, f.delay) {
		return ethrpc.Header{}, errors.New("it gave no head")
	}
	return f.Client.Head(ctx)
}

// The first node has invented a mint. The second is far away, but within the 4 s that a node has.
func TestOneOfTwoNodesIsNotBelievedWhileASlowOneDiffers(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	honest := cloneOf(w.Brindle)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Relay()
	w.Brindle.Pass(4)
	for _, delay := range []time.Duration{time.Second, 2500 * time.Millisecond, 3900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			at := func(side protocol.Side, ledger ethrpc.Client) *endpoint {
				return &endpoint{Bridge: bridge.Bridge{RPC: ledger, End: w.End(side).End}, contract: w.End(side).Bridge, nodes: ethrpc.Dial(1, "unused:")}
			}
			two := evmtest.Listed{Client: fitful{w.Brindle, 0, new(atomic.Int64)}, Others: []ethrpc.Client{fitful{honest, delay, nil}}}
			c := &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove, w.Ashgrove), brindle: at(protocol.Brindle, two)}
			if got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Number: 1}); !errors.Is(err, ErrCannotTell) {
				t.Errorf("with a node that takes %s, it is %s, and final is %t: %v", delay, got.Stage, got.Final(), err)
			}
		})
	}
}
