package audit_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// hanging is a node that answers nothing.
type hanging struct{ *evmtest.Node }

func hang[T any](ctx context.Context) (none T, _ error) {
	<-ctx.Done()
	return none, ctx.Err()
}

func (hanging) Head(ctx context.Context) (ethrpc.Header, error) { return hang[ethrpc.Header](ctx) }

func (hanging) HeaderByNumber(ctx context.Context, _ uint64) (ethrpc.Header, error) {
	return hang[ethrpc.Header](ctx)
}

func (hanging) Call(ctx context.Context, _ ethereum.CallMsg, _ common.Hash) ([]byte, error) {
	return hang[[]byte](ctx)
}

func (hanging) Logs(ctx context.Context, _ ethereum.FilterQuery) ([]types.Log, error) {
	return hang[[]types.Log](ctx)
}

// The two good nodes are a block apart, as they often are. Time passes only while everything waits, and no block is made.
func TestAHangingNodeBeforeTwoGoodOnesCostsTheAuditLittle(t *testing.T) {
	w := honest(t)
	contracts := w.Ledgers()
	synctest.Test(t, func(t *testing.T) {
		for _, side := range protocol.Sides {
			ledger := w.Source(side.Outbound())
			behind := &evmtest.Node{Chain: ledger.Clone(new(time.Unix(1<<40, 0)))}
			ledger.Pass(1)
			contracts[side].RPC = ethrpc.NewQuorum(hanging{ledger}, ledger, behind)
		}
		began := time.Now()
		s, err := audit.ReadNewest(t.Context(), contracts, w.Fresh())
		if err != nil || !audit.Judge(s, 0, 0).Sound || time.Since(began) > 500*time.Millisecond {
			t.Errorf("after %s it gave %v", time.Since(began), err)
		}
	})
}

func TestATheftIsNamedWithoutANewBlockOnceBothEndsArePaused(t *testing.T) {
	w := audittest.New(t, alice)
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	if r, err := verdict(t, w, protocol.Ashgrove, w.Ashgrove); !errors.Is(err, audit.ErrUnsettled) {
		t.Errorf("the source's block is from before the delivery, and it gives (%v):\n%s", err, r)
	}
	w.OnBoth(bridge.Endpoint.PackPause())
	if r, err := verdict(t, w, protocol.Ashgrove, w.Ashgrove); err != nil || r.Sound || r.Shortfall != ten {
		t.Errorf("want the theft named (%v):\n%s", err, r)
	}
}

// The bridge is resumed, carries a deposit, and is paused again.
func TestANodeThatHasStoppedInAnEarlierPauseAccusesNobody(t *testing.T) {
	w := audittest.New(t, alice)
	w.OnBoth(bridge.Endpoint.PackPause())
	stopped := frozen(w.Ashgrove)
	w.Resume()
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Relay()
	w.OnBoth(bridge.Endpoint.PackPause())
	if r, err := verdict(t, w, protocol.Ashgrove, stopped); !errors.Is(err, audit.ErrUnsettled) {
		t.Errorf("there should be no verdict (%v):\n%s", err, r)
	}
}

// The tag is 300 blocks back, and the node has the state of ten.
func TestADistantTagCostsTheAuditNoRequestForEachBlock(t *testing.T) {
	w, meter := audittest.NewTagged(t), new(bridgetest.Meter)
	w.Ashgrove.Pass(1)
	w.Ashgrove.Finalized, w.Ashgrove.KeepsStates = w.Ashgrove.Tip().Number, 10
	w.Ashgrove.Pass(300)
	w.Brindle.Pass(1)
	if r, err := verdict(t, w, protocol.Ashgrove, &bridgetest.Provider{Client: w.Ashgrove, Meter: meter}); err != nil || !r.Sound || meter.Requests > 30 {
		t.Errorf("after %d requests it gave %v:\n%s", meter.Requests, err, r)
	}
}
