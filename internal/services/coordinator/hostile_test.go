package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// The Vault's blocks are far apart, so work piles up between them. The rival delivers only the first of it.
func TestATrickleOnTheVaultNeitherKeepsAStandbyAwayNorDrivesItOff(t *testing.T) {
	w := newWorld(t, protocol.Payouts, true)
	burn := func(want ...string) {
		t.Helper()
		w.mineSigned(1, small)
		w.expect(want...)
	}
	burn()
	burn()
	w.destination.Idle(1)
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Mine()
	w.expect("0: [1 0 0]")

	burn("1: [1 0 0]")
	w.land(true, 3)
	w.destination.Receipts[w.destination.Sent[0].Hash()] = ethrpc.Receipt{Succeeded: false, Block: 4}
	burn("2: [1 0 0]")
}

// switchable is a source whose node can be changed.
type switchable struct{ ethrpc.Client }

func TestTurnsFromANodeThatDisagreesWithTheSigners(t *testing.T) {
	for name, poison := range map[string]func(*bridgetest.FakeChain){
		"other entries": func(node *bridgetest.FakeChain) { node.Mine(large, 2*small) },
		"too few":       func(node *bridgetest.FakeChain) { node.Mine(large) },
		"no logs": func(node *bridgetest.FakeChain) {
			node.Mine(small)
			node.TamperLogs = func(ethereum.FilterQuery, []types.Log) ([]types.Log, error) { return nil, nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, poisoned := newWorld(t, protocol.Deposits, false), bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1})
			poison(poisoned)
			w.mine(1, small)
			source, rotations := &switchable{poisoned}, 0
			w.restart(func(o *Options) {
				o.Source, o.RotateSource = source, func() {
					if rotations++; rotations == 3 {
						source.Client = w.source
					}
				}
			})
			for second := 0; len(w.destination.Sent) == 0 && second < 12; second++ {
				w.destination.Mine()
				w.sign(0, 1, 2)
				if rotations > second/2 {
					t.Fatalf("%d changes of node in %d s", rotations, second)
				}
			}
			w.destination.Mine()
			w.expect("0: [1 0 0]")
		})
	}
}

func TestDeliveriesGoOnWhileTheNewestLogsFailToArrive(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mineSigned(4, small, small, small, small)
	w.expect("0: [8 0 0]")

	w.mine(1, small)
	failures := 0
	w.source.TamperLogs = func(ethereum.FilterQuery, []types.Log) ([]types.Log, error) {
		failures++
		return nil, errors.New("timeout")
	}
	w.sign(0, 1, 2)
	w.land(true, 2)
	if _ = w.step(); failures == 0 || len(w.destination.Sent) != 2 {
		t.Fatalf("after %d failed log queries it has sent %d batches, want 2", failures, len(w.destination.Sent))
	}
	w.source.TamperLogs = nil
	w.land(true, 4)
	w.expect("1: [8 0 0]", "2: [1 0 0]")
}

// The liar is a real signer, so its signatures are valid. Only the lack of a quorum shows that they are worthless.
func TestALiarsCheckpointsAreBoundedAndNeverVerified(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(1, small)
	w.sign(0, 1)
	page := w.reply(4, 4)
	for i := range uint64(3 * protocol.MaxLag) {
		page.Checkpoints[0].Lanes[1].Count = 1<<40 + i
		if quorums, err := w.relayer.AddSignatures(4, page); quorums != 0 || err != nil {
			t.Fatalf("the reply made %d quorums, and was verified with the result %v", quorums, err)
		}
	}
	if held := len(w.relayer.signatures.feeds[4].votes); held > protocol.MaxLag {
		t.Errorf("the pool holds %d of the liar's signatures", held)
	}

	// Once it stops lying, it is asked for what it should have said.
	w.destination.Idle(int(passEvery / time.Second))
	w.sign(0, 1, 4)
	w.expect("0: [1 0 0]")
}

func TestABadSignatureIsBlamedOnItsOwnFeed(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(1, small)
	must.Get(w.relayer.AddSignatures(4, w.reply(4, 50)))
	w.sign(0, 1, 2)
	if _, err := w.relayer.AddSignatures(4, protocol.Page{}); err == nil {
		t.Error("the feed that served an outsider's signature was never reported")
	}
}
