package monitor_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// fatBlock puts deposits of a dollar into one block whose Queued logs the monitor cannot read, and runs until they are
// final. All before them has been minted, and nobody delivers any more.
func (w *world) fatBlock(count int) {
	w.nextBlock(ashgrove)
	fat := w.ledgers[ashgrove].Tip().Number + 1
	w.nodes[ashgrove].Unreadable = func(block uint64, event common.Hash) bool { return block == fat && event == bridge.QueuedTopic }
	for range count {
		w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(unit)}))
	}
	for w.ledgers[ashgrove].Tip().Number < fat+6 {
		w.run(time.Second)
	}
	w.run(2 * time.Second)
	w.idle = true
	w.nextBlock(ashgrove)
}

func TestThiefIsPausedAfterABlockWhoseLogsCannotBeRead(t *testing.T) {
	t.Parallel()
	everything := func(uint64, common.Hash) bool { return true }
	thefts := map[string]func(*world){
		"beyond the source's end": func(w *world) {
			w.forge(brindle, 1, w.loot(brindle, unit)) // Its number is in that block, so it cannot be looked up.
			w.forge(brindle, 260, w.loot(brindle, unit))
		},
		"just past the block, for no more than its value": func(w *world) {
			w.forge(brindle, 1, w.loot(brindle, unit))
			w.forge(brindle, 203, w.loot(brindle, unit))
		},
		"inside the block": func(w *world) { w.forge(brindle, 3, w.loot(brindle, 1_000*unit)) },
		"inside the block, once later deposits could cover the amount": func(w *world) {
			w.run(3 * time.Minute)
			w.forge(brindle, 3, w.loot(brindle, 1_000*unit))
		},
		"in the manner of a flood, 40 entries a block": func(w *world) {
			w.forge(brindle, 1, w.loot(brindle, 1_000*unit))
			for range 5 {
				w.forge(brindle, 40, w.loot(brindle, 1_000*unit))
			}
		},
		"in another lane":     func(w *world) { w.forge(brindle, 1, w.loot(brindle, 250_000*unit)) },
		"on the other ledger": func(w *world) { w.forge(ashgrove, 40, w.loot(ashgrove, 1_000*unit)) },
	}
	troubles := map[string]func(*world){
		"one block":               func(*world) {},
		"one block and a restart": (*world).restart,
		"one block and a wipe":    (*world).wipe,
		"no logs on Brindle":      func(w *world) { w.nodes[brindle].Unreadable = everything },
		"no logs at all":          func(w *world) { w.nodes[ashgrove].Unreadable, w.nodes[brindle].Unreadable = everything, everything },
	}
	for theft, steal := range thefts {
		for trouble, cause := range troubles {
			t.Run(fmt.Sprint(theft, "/", trouble), func(t *testing.T) {
				w := start(t)
				w.fatBlock(200)
				cause(w)
				steal(w)
				w.wantPaused(25*time.Second, forged...)
			})
		}
	}
}

// Anybody can fill a block with transfers of nothing from the vault, and a query for them can take seconds to fail.
func TestSlowLogsOfTheTokenDelayNoPause(t *testing.T) {
	w := start(t)
	asked := 0
	w.nodes[ashgrove].Unreadable = func(_ uint64, event common.Hash) bool {
		if event != dollar.GetABI().Events["Transfer"].ID {
			return false
		}
		asked++
		return true
	}
	w.nextBlock(ashgrove)
	w.idle = true
	w.hiddenForgery(brindle)
	w.nextBlock(brindle)
	before := asked
	for seconds := 0; !w.status(ashgrove).Paused; seconds++ {
		if seconds > 25 || before == 0 || asked > before {
			t.Fatalf("it asked for them %d times before the forgery, and %d times after", before, asked-before)
		}
		w.run(time.Second)
	}
}

func TestHonestDeliveriesFromAnUnreadableBlockPauseNothing(t *testing.T) {
	w := start(t)
	w.fatBlock(200)
	for range 3 {
		entries := w.undelivered(brindle, confirmations[ashgrove])
		entries[0] = entries[0][:50]
		w.deliver(brindle, entries)
		w.run(15 * time.Second)
	}
	w.wantAlert(monitor.Blind, ashgrove)
	w.idle = false
	w.run(8 * time.Minute) // until the review has given up on those deliveries, and caught up
	w.wantCalm()
}

// The log that ends a chunk also ends the reply, so only another query can contradict it.
func TestAnAlteredLogPausesNothing(t *testing.T) {
	w := start(t)
	w.fatBlock(3 * protocol.ChunkSize)
	cursor := w.status(brindle).Cursors[0].Count
	last := (protocol.ChunkOf(cursor) + 2) * protocol.ChunkSize
	w.nodes[ashgrove].Unreadable, w.nodes[ashgrove].Alter = nil, func(log *types.Log) {
		if run, err := w.truth(ashgrove).ParseQueued(log); err == nil && run.Lane == 0 && run.End.Count == last {
			log.Data[4*common.HashLength+1]++ // the sender
		}
	}
	w.deliver(brindle, [3][]protocol.Entry{w.undelivered(brindle, confirmations[ashgrove])[0][:last-cursor]})
	w.run(30 * time.Second)
	w.wantRunning()
	if got := w.status(brindle).Cursors[0].Count; got != last {
		t.Fatalf("the cursor is at %d, not at %d", got, last)
	}
}

// The last state that the monitor read from a node is evidence even after the node has stopped answering.
func TestForgeryIsPausedByTheLastStateOfANodeThatIsDown(t *testing.T) {
	w := start(t)
	w.idle, w.nodes[ashgrove].Down = true, true
	w.forge(brindle, 4, w.loot(brindle, 250_000*unit))
	w.run(time.Second)
	if !w.status(brindle).Paused {
		t.Fatal("the Minter is not paused")
	}
	w.nodes[ashgrove].Down = false
	w.wantPaused(15*time.Second, judge.Forgery)
}

// stalling is a node that answers one query for the token's logs only when it is given up, or after two minutes.
type stalling struct {
	*evmtest.Node
	stall func(time.Duration)
}

func (n *stalling) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	stall := n.stall
	if stall == nil || query.Addresses[0] != deployment.Ashgrove.Token {
		return n.Node.Logs(ctx, query)
	}
	wait := 2 * time.Minute
	if deadline, ends := ctx.Deadline(); ends {
		wait = min(wait, time.Until(deadline)+time.Second)
	}
	n.stall = nil
	stall(wait)
	return nil, context.DeadlineExceeded
}

func TestTheftThatBeginsWhileTheTokensLogsAreReadIsPausedInTime(t *testing.T) {
	t.Parallel()
	for _, inbox := range protocol.Sides {
		t.Run(inbox.String(), func(t *testing.T) {
			w := start(t)
			node := &stalling{Node: w.nodes[ashgrove]}
			m := monitor.New(w.config, deployment, [2]ethrpc.Client{node, w.nodes[brindle]}, pauseKey, w.monitor.Memory())
			w.monitor = m
			w.run(12 * time.Second)
			var began time.Time
			node.stall = func(wait time.Duration) {
				w.monitor, w.idle, began = nil, true, w.now
				w.hiddenForgery(inbox)
				w.run(wait)
				w.monitor = m
			}
			w.nextBlock(ashgrove)
			w.wantPaused(30*time.Second, forged...)
			if took := w.now.Sub(began); took > 30*time.Second {
				t.Errorf("the pause took %s", took)
			}
		})
	}
}

// Behind a node that lags, some delivery always awaits its proof.
func TestLaggingNodeDoesNotKeepTheTokensLogsFromBeingRead(t *testing.T) {
	w := start(t)
	w.nodes[ashgrove].Lag = 40 * time.Second
	w.gift(1_000 * unit)
	w.drain(10 * unit)
	w.wantPaused(10*time.Minute, judge.Unexplained)
}

// The logs that order the two ledgers cannot be read until the monitor has found the mint suspicious.
func TestLogsThatFailForAMomentLoseNoProofOfAnEarlyMint(t *testing.T) {
	t.Parallel()
	for side, topic := range [2]common.Hash{ashgrove: bridge.DeliveredTopic, brindle: bridge.QueuedTopic} {
		t.Run(protocol.Side(side).String(), func(t *testing.T) {
			w := start(t)
			w.run(2 * time.Second)
			w.stop()
			w.relay(brindle, [3]uint32{8, 1, 32})
			w.run(8 * time.Minute)
			w.nodes[side].Unreadable = func(_ uint64, event common.Hash) bool { return event == topic && !w.fires(monitor.Suspicious, brindle) }
			w.restart()
			w.wantPaused(time.Minute, judge.Premature)
		})
	}
}

func TestOneGarbledReplyLosesNoProofOfALossThatAGiftMakesUpFor(t *testing.T) {
	w := start(t)
	w.gift(1_000 * unit)
	w.drain(10 * unit)
	w.nextBlock(ashgrove)
	lost, reads := w.ledgers[ashgrove].Tip().Number, 0
	w.nodes[ashgrove].Alter = func(log *types.Log) {
		if log.BlockNumber == lost && len(log.Topics) == 3 && log.Topics[2] == common.BytesToHash(robber[:]) {
			if reads++; reads == 2 {
				log.Index++
			}
		}
	}
	w.wantPaused(8*time.Minute, judge.Unexplained)
}

func TestATokenThatHidesTheBooksHidesNoForgery(t *testing.T) {
	t.Parallel()
	for name, code := range map[string][]byte{"reverts": {byte(vm.PUSH0), byte(vm.PUSH0), byte(vm.REVERT)}, "uses all gas": {byte(vm.INVALID)}} {
		for _, inbox := range protocol.Sides {
			t.Run(fmt.Sprint(name, " ", inbox), func(t *testing.T) {
				w := start(t)
				w.idle = true
				w.run(11 * time.Second)
				w.stop()
				w.deliver(inbox, [3][]protocol.Entry{{w.loot(inbox, 900*unit)}})
				w.ledgers[ashgrove].Submit(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(w.ends[ashgrove].Token, code, 0) }})
				w.wipe()
				w.wantPaused(15*time.Second, forged...)
				w.run(10 * time.Second)
				w.wantAlert(monitor.Blind, ashgrove)
			})
		}
	}
}

func TestBooksThatFailForAMomentDelayNoPause(t *testing.T) {
	w := start(t)
	node := w.garble(ashgrove)
	w.gift(unit)
	w.nextBlock(ashgrove)
	node.output = func(input, output []byte) []byte {
		if bytes.Equal(input, bridge.Reader.PackStatusAndBooks(w.ends[ashgrove].Inbox)) {
			return nil
		}
		return output
	}
	w.lose(ashgrove, 1)
	w.wantRunning()
	node.output = nil
	if took := w.wantPaused(12*time.Second, judge.Unexplained); took[brindle] > 2*time.Second {
		t.Errorf("the Minter took %s", took[brindle])
	}
}
