package signer

import (
	"context"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// A signature that was made during the stall could be delivered in a backdated block, which a monitor takes for a theft.
func TestNoDepositIsSignedAheadOfAStalledDestination(t *testing.T) {
	w := newWorld(t)
	w.resize(1)
	w.source.Idle(20)
	w.destination.Idle(18)
	w.destinationIsOld = true
	for range protocol.MaxLead + 5 {
		w.source.Mine(10)
	}
	want := w.finalByEntry(21 + protocol.MaxLead).Total()
	for _, restarts := range []bool{false, true} {
		if restarts {
			w.restart()
		}
		w.run()
		if height, lane := w.newest(); height.Total() != want || lane != want || w.page().State != protocol.Abstaining {
			t.Fatalf("it is %s, and has signed %s and a lane checkpoint at %d, want %d", w.page().State, height, lane, want)
		}
	}

	w.source.Idle(recentHeights)
	w.run()
	if height, _ := w.newest(); height.Total() != want || !strings.Contains(w.page().Reason, "stalled") {
		t.Fatalf("it has signed %s, and says %q", height, w.page().Reason)
	}
	w.destinationIsOld = false
	w.run()
	if height, _ := w.newest(); height.Total() != protocol.MaxLead+5 || w.page().State != protocol.Signing {
		t.Fatalf("after the catch-up it has signed %s, and is %s", height, w.page().State)
	}
}

// The destination's time stays further behind than the signer's window reaches, as it does if its clock is slow, or if it makes
// a block only when a coordinator asks for one.
func TestADestinationThatStaysFarBehindOnlyDelaysDeposits(t *testing.T) {
	const behind = 3 * recentHeights
	w := newWorld(t)
	w.resize(1)
	w.source.Idle(20)
	w.destination.Idle(18)
	w.run()
	w.destinationIsOld = true
	for i := range 3 * behind {
		if w.source.Mine(10); i >= behind {
			w.destination.Mine()
		}
		if i%5 != 0 { // It does not see every head.
			continue
		}
		w.run()
		want := w.finalByEntry(min(uint64(w.destination.Now().Unix()-w.source.Now().Unix()+int64(21+i+1+protocol.MaxLead)), uint64(21+i))).Total()
		if height, _ := w.newest(); height.Total() != want {
			t.Fatalf("after %d deposits it has signed %s, want %d", i+1, height, want)
		}
	}
}

// The contract shows the old confirmations for good, until there is another change.
func TestSignersStopWaitingOnceTheDestinationHasOneConfirmation(t *testing.T) {
	w := newWorld(t)
	w.source.Idle(20)
	w.destination.Idle(18)
	w.run()
	w.destinationIsOld = true
	rule := &w.destination.Status.Confirmations
	rule.Current, rule.ChangedAt = [3]uint32{1, 1, 1}, w.destination.Mine().Number
	w.source.Idle(1_000)
	w.deposit()
	w.destination.Mine()
	w.expect(protocol.Abstaining) // A reorg could still undo the change.
	w.destination.Idle(int(rule.Previous[protocol.Lanes-1]))
	w.expect(protocol.Signing, 1)
}

// sharedSeconds makes four of a ledger's blocks share each timestamp.
type sharedSeconds struct{ *bridgetest.FakeChain }

func (c sharedSeconds) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := c.FakeChain.Head(ctx)
	if err != nil {
		return head, err
	}
	return c.HeaderByNumber(ctx, head.Number)
}

func (c sharedSeconds) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	header, err := c.FakeChain.HeaderByNumber(ctx, number)
	header.Time -= number - number/4
	return header, err
}

func TestBlocksThatShareATimestampDoNotMakeASignerAbstain(t *testing.T) {
	w := newWorld(t)
	w.destinationIsOld = true
	w.destination.Status.Confirmations.Current = [3]uint32{100, 100, 100}
	w.attester = NewAttester(testRoute, w.source, sharedSeconds{w.destination}, testKey, w.disk, maxHeadAge)
	w.source.Idle(100)
	w.destination.Idle(398)
	for i := range 40 {
		if w.destination.Mine(); i%4 == 0 {
			w.source.Mine(10)
		}
		if w.run(); i >= 4 && w.page().State != protocol.Signing {
			t.Fatalf("after %d blocks it is %s: %s", i, w.page().State, w.page().Reason)
		}
	}
}

func TestWithOneConfirmationSignersWaitForADestinationThatMakesEmptyBlocks(t *testing.T) {
	w, route := newWorld(t), testRoute
	route.Destination.MakesEmptyBlocks = true
	w.attester = NewAttester(route, w.source, w.destination, testKey, w.disk, maxHeadAge)
	w.makesNoEmptyBlocks() // Only its confirmations say so.
	w.source.Idle(20)
	w.run()
	w.destinationIsOld = true
	w.source.Idle(2 * protocol.MaxLead)
	w.deposit()
	w.expect(protocol.Abstaining)
	w.destinationIsOld = false
	w.expect(protocol.Signing, 1)
}

// inflatingNode reports too many entries in lane 0 at one block.
type inflatingNode struct {
	ethrpc.Client
	block common.Hash
}

func (n inflatingNode) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	status := must.Get(bridge.Reader.UnpackStatus(must.Get(n.Client.Call(ctx, call, at))))
	if at == n.block {
		status.Outbox[0].Count += 1_000
	}
	return bridge.Reader.GetABI().Methods["status"].Outputs.Pack(status)
}

// The record is made from the head's checkpoint. That of an earlier height comes from other replies, which may not agree with it.
func TestAHeightThatWaitedIsSignedOnlyIfTheRecordCoversIt(t *testing.T) {
	for name, idle := range map[string]int{"in the window": 0, "held back": 3 * recentHeights} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.source.Idle(20)
			w.destination.Idle(18)
			w.run()
			w.destinationIsOld = true
			w.source.Idle(protocol.MaxLead)
			w.source.Mine(10)
			w.attester.window.source.RPC = inflatingNode{w.source, w.source.Mine(10).Hash}
			w.source.Mine(10)
			w.source.Idle(4)
			w.run()
			w.source.Idle(idle)

			var signed protocol.Checkpoint
			for range 6 { // The destination reaches each deposit's height in turn, but not the head.
				w.destination.Mine()
				w.run()
				signed, _ = w.newest()
				if record := must.Get(w.disk.Load(0)); !signed.Within(record.Signed) {
					t.Fatalf("it has signed %s, and its disk has only %s", signed, record.Signed)
				}
			}
			if signed.Total() != 3 || w.page().State != protocol.Abstaining {
				t.Fatalf("it is %s and has signed %s, want all 3 deposits while the head still waits", w.page().State, signed)
			}
		})
	}
}

// misquotingNode reports the true counts, and another hash for lane 0 at one block.
type misquotingNode struct {
	ethrpc.Client
	block common.Hash
}

func (n misquotingNode) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	status := must.Get(bridge.Reader.UnpackStatus(must.Get(n.Client.Call(ctx, call, at))))
	if at == n.block {
		status.Outbox[0].Hash[0]++
	}
	return bridge.Reader.GetABI().Methods["status"].Outputs.Pack(status)
}

// The node's newest state agrees with the record, and that of one earlier block does not.
func TestNoSecondHashIsSignedForARecordedCount(t *testing.T) {
	for name, c := range map[string]struct {
		after int // blocks
		waits bool
		want  protocol.SignerState
	}{
		"at the head":            {2, false, protocol.Halted},
		"at an earlier height":   {4, false, protocol.Signing},
		"at a height that waits": {4, true, protocol.Signing},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOneSigned(t)
			signed := must.Get(w.disk.Load(0)).Signed
			w.destinationIsOld = c.waits
			w.source.Idle(2 * protocol.MaxLead)
			w.attester.window.source.RPC = misquotingNode{w.source, w.source.Mine().Hash}
			w.source.Idle(c.after)
			for range 3 * protocol.MaxLead {
				w.run()
				for _, s := range w.page().Checkpoints {
					if s.Lanes != signed {
						t.Fatalf("it has signed both %s and %s", signed, s.Lanes)
					}
				}
				w.destination.Mine()
			}
			if page := w.page(); page.State != c.want {
				t.Fatalf("it is %s: %s", page.State, page.Reason)
			}
		})
	}
}
