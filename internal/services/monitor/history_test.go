package monitor_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// No run is long enough to read all that the monitor missed, so it finishes only if each goes on where the last one stopped.
func TestHistoryIsReadInBoundedStepsThatSurviveRestarts(t *testing.T) {
	w := start(t)
	w.monitor, w.memory = nil, monitor.Memory{}
	w.run(12 * time.Minute)
	var meter bridgetest.Meter
	ledgers := [2]ethrpc.Client{evmtest.Pruned(w.nodes[ashgrove], &meter), evmtest.Pruned(w.nodes[brindle], &meter)}
	done := func(b monitor.Bookmark) bool { return b.Reviewed == b.Seen && len(b.Unreplayed) == 0 }
	runs := 0
	for ; runs == 0 || !done(w.memory.Bookmarks[ashgrove]) || !done(w.memory.Bookmarks[brindle]); runs++ {
		w.monitor = monitor.New(w.config, deployment, ledgers, pauseKey, w.memory)
		for range 20 {
			before := meter.Requests
			if err := w.monitor.Step(t.Context(), w.now); err != nil || meter.Requests-before > 100 {
				t.Fatalf("a step made %d requests: %v", meter.Requests-before, err)
			}
		}
		if w.stop(); runs == 40 || len(w.memory.Incidents.Open) > 0 {
			t.Fatalf("after %d requests the memory is %+v", meter.Requests, w.memory)
		}
	}
	if runs < 2 {
		t.Error("one run was enough, so nothing had to survive a restart")
	}
}

// The monitor comes back with an open finding, long after the cure that answered it.
func TestOldDiskDoesNotUndoAResume(t *testing.T) {
	w := start(t)
	w.forge(brindle, 1, w.loot(brindle, 900*unit))
	w.wantPaused(30*time.Second, forged...)
	w.stop()
	w.ledgers[brindle].Reorg(30, false) // With the forgery gone, only the disk knows of it.
	w.asAdmin(brindle, vault.PackPause())
	w.resume(ashgrove, func() {})
	w.runQuietly(1_100)
	w.restart()
	w.run(30 * time.Second)
	w.wantRunning()
}

func TestReviewStopsAtTheLastCure(t *testing.T) {
	w := start(t)
	w.describeLedgers()
	w.run(2 * time.Second)
	w.relay(brindle, [3]uint32{1, 1, 1})
	w.wantPaused(30*time.Second, judge.Premature)
	w.resume(ashgrove, func() {})
	w.run(7 * time.Minute)
	w.runQuietly(2_000)
	w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{w.nodes[ashgrove], limited{w.nodes[brindle], 8}}, pauseKey, monitor.Memory{})
	w.run(90 * time.Second)
	if w.wantRunning(); w.monitor.Memory().Bookmarks[brindle].Reviewed <= w.status(brindle).CorrectedAt {
		t.Error("the review has not got past the cure")
	}
}

// runQuietly adds blocks to Brindle without any traffic.
func (w *world) runQuietly(seconds int) {
	for range seconds {
		w.now = w.now.Add(time.Second)
		w.mine(brindle)
	}
}

func TestAnOldChangeOfTheSupplyThatGiftsCoverIsFound(t *testing.T) {
	w := start(t)
	w.stop()
	w.gift(1_000 * unit)
	w.inflate(unit)
	w.nextBlock(ashgrove)
	w.runQuietly(1_100)
	w.wipe()
	w.wantPaused(15*time.Second, judge.Unexplained)
}

func TestLossSmallerThanAGiftFromTheSameAbsenceIsFound(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*world){"restart": (*world).restart, "wipe": (*world).wipe} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.stop()
			w.gift(1_000 * unit)
			w.run(time.Minute)
			w.drain(10 * unit)
			w.run(7 * time.Minute) // until the loss is final
			w.nodes[ashgrove].KeepsStates, w.nodes[brindle].KeepsStates = 48, 128
			comeBack(w)
			w.wantPaused(30*time.Second, judge.Unexplained)

			w.resume(ashgrove, func() {})
			w.wipe()
			w.run(time.Minute)
			w.wantRunning()
		})
	}
}

func TestLossInPrunedBlocksIsSuspectedFromTheTokensLogs(t *testing.T) {
	t.Parallel()
	for _, loss := range []protocol.Amount{0, 10 * unit} {
		t.Run(loss.String(), func(t *testing.T) {
			w := start(t)
			w.stop()
			w.gift(1_000 * unit)
			w.drain(loss)
			w.call(ashgrove, admin, w.ends[ashgrove].Token, dollar.PackUnBlacklist(blocked))
			w.asAdmin(ashgrove, vault.PackPayDebt(blocked))
			w.run(8 * time.Minute)
			w.nodes[ashgrove].KeepsStates = 33
			w.wipe()
			w.run(30 * time.Second)
			w.wantRunning()
			if left := w.monitor.Memory().Bookmarks[ashgrove].Unreplayed; len(left) > 0 || w.fires(monitor.Suspicious, ashgrove) != (loss > 0) {
				t.Errorf("blocks %v are unread, and the alerts are %+v", left, w.monitor.Alerts(w.now))
			}
		})
	}
}

func TestLossThatAGiftInItsBlockMakesUpForIsPaused(t *testing.T) {
	t.Parallel()
	for _, gift := range []protocol.Amount{10 * unit, 1_000 * unit} {
		t.Run(gift.String(), func(t *testing.T) {
			w := start(t)
			w.gift(gift)
			w.drain(10 * unit)
			w.wantPaused(7*time.Minute, judge.Unexplained) // The token's logs are read once they are final.
			w.resume(ashgrove, w.wipe)
			w.wantCalm()
		})
	}
}

func TestLossThatARecentGiftCoversIsPausedAtOnce(t *testing.T) {
	w := start(t)
	w.gift(1_000 * unit)
	w.nextBlock(ashgrove)
	w.drain(10 * unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
}

// The token's logs then show payouts that the Vault's do not, but its state accounts for them.
func TestMissingLogsOfPayoutsAreNoLoss(t *testing.T) {
	w := start(t)
	w.nodes[ashgrove].Hide = func(log types.Log) bool {
		return log.Topics[0] == bridge.DeliveredTopic || log.Topics[0] == bridge.DebtPaidTopic
	}
	w.call(ashgrove, admin, w.ends[ashgrove].Token, dollar.PackUnBlacklist(blocked))
	w.asAdmin(ashgrove, vault.PackPayDebt(blocked))
	w.run(8 * time.Minute)
	if w.wantRunning(); len(w.suspicions) > 0 {
		t.Errorf("it suspected %+v", w.suspicions)
	}
}

// A reorg can move an honest release into a block as old, so the ledgers hold no proof against this one.
func TestEarlyReleaseInTheMonitorsAbsenceIsReported(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*world){"restart": (*world).restart, "wipe": (*world).wipe} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.stop()
			w.idle = true
			w.run(10 * time.Second)
			w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(1_500 * unit), ChainId: common.Big1}))
			w.run(time.Second)
			w.relay(ashgrove, [3]uint32{3, 1, 12}) // The burn will have 2 of its 6 confirmations.
			w.run(time.Second)
			w.idle = false
			w.run(time.Minute)
			comeBack(w)
			w.run(7 * time.Minute) // until the release is final
			w.wantRunning()
			w.wantAlert(monitor.Suspicious, ashgrove)
		})
	}
}

func TestShortfallIsFoundAfterARepairInUnequalParts(t *testing.T) {
	t.Parallel()
	for _, calls := range [][2]uint64{{1, 1}, {2, 1}, {0, 1}} {
		t.Run(fmt.Sprint(calls), func(t *testing.T) {
			w := start(t)
			for _, side := range protocol.Sides {
				w.asAdmin(side, vault.PackPause())
				for range calls[side] {
					w.repair(side, w.status(side).Cursors)
				}
				if epoch := w.status(side).Epoch; epoch != calls[side] {
					t.Fatalf("the epoch of %s is %d", side, epoch)
				}
			}
			w.resume(ashgrove, func() {})
			w.wantRunning()
			w.stop()
			w.drain(50_000 * unit)
			w.run(8 * time.Minute)
			w.nodes[ashgrove].KeepsStates, w.nodes[brindle].KeepsStates = 33, 128
			w.wipe()
			w.wantPaused(15*time.Second, judge.Unexplained)
		})
	}
}

// limited allows so many blocks in a log query.
type limited struct {
	*evmtest.Node
	blocks uint64
}

func (n limited) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if query.ToBlock.Uint64()-query.FromBlock.Uint64() >= n.blocks {
		return nil, errors.New("block range too wide")
	}
	return n.Node.Logs(ctx, query)
}

func TestStateAlonePausesWhenNoLogsCanBeRead(t *testing.T) {
	w := start(t)
	w.stop()
	w.forge(brindle, 20, w.loot(brindle, 250_000*unit))
	w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{limited{w.nodes[ashgrove], 0}, limited{w.nodes[brindle], 0}}, pauseKey, monitor.Memory{})
	w.wantPaused(30*time.Second, forged...)
	w.run(15 * time.Second)
	w.wantAlert(monitor.Blind, brindle)
}

// flickering is a node that shows its head and its state, and answers everything else from a rival branch.
type flickering struct {
	*evmtest.Node
	rival   *evmtest.Node
	onRival bool
}

func (n *flickering) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return cmp.Or(n.rival, n.Node).Logs(ctx, query)
}

func (n *flickering) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	n.onRival = n.rival != nil
	return cmp.Or(n.rival, n.Node).HeaderByNumber(ctx, number)
}

// rivalLogs is a node that answers queries for Queued logs from a rival branch.
type rivalLogs struct {
	*evmtest.Node
	rival *evmtest.Node
}

func (n rivalLogs) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if query.Topics[0][0] == bridge.QueuedTopic {
		return n.rival.Logs(ctx, query)
	}
	return n.Node.Logs(ctx, query)
}

// The rival block has the same deposits in another order, and an honest delivery ends among them.
func TestLogsFromAnotherBranchConvictNobody(t *testing.T) {
	w := start(t)
	rival := &evmtest.Node{}
	w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{rivalLogs{w.nodes[ashgrove], rival}, w.nodes[brindle]}, pauseKey, w.monitor.Memory())
	rival.Chain, w.idle = w.ledgers[ashgrove], true
	for i := range protocol.Amount(9) {
		w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(unit + i)}))
	}
	w.nextBlock(ashgrove)
	rival.Chain = w.ledgers[ashgrove].Clone(&w.now)
	rival.Reorg(1, true)
	entries := w.undelivered(brindle, [3]uint32{})[0]
	w.run(8 * 12 * time.Second)
	w.deliver(brindle, [3][]protocol.Entry{entries[:len(entries)-6]})
	w.run(30 * time.Second)
	w.wantRunning()
	w.wantAlert(monitor.Blind, ashgrove)
}

// The head's state includes a resume, and the logs come from a branch that lacks it.
func TestLogsFromAnotherBranchDoNotHideAResume(t *testing.T) {
	w := start(t)
	view := &flickering{Node: w.nodes[brindle]}
	m := monitor.New(w.config, deployment, [2]ethrpc.Client{w.nodes[ashgrove], view}, pauseKey, w.monitor.Memory())
	w.monitor = m
	w.inflate(unit)
	w.wantPaused(15*time.Second, judge.Unexplained)
	w.mend()
	w.asAdmin(ashgrove, w.resumption(ashgrove))

	w.monitor = nil
	w.asAdmin(brindle, w.resumption(brindle))
	w.nextBlock(brindle)
	rival := w.ledgers[brindle].Clone(&w.now)
	rival.Reorg(2, false)
	view.rival, w.monitor = &evmtest.Node{Chain: rival}, m
	_ = m.Step(t.Context(), w.now)
	if !view.onRival {
		t.Fatal("the node never left its branch")
	}
	view.rival = nil
	w.run(30 * time.Second)
	w.wantRunning()
}

// garbling is a node whose replies pass through the functions that are set.
type garbling struct {
	*evmtest.Node
	header func(*ethrpc.Header)
	output func(input, output []byte) []byte
}

func (n *garbling) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	header, err := n.Node.HeaderByNumber(ctx, number)
	if n.header != nil {
		n.header(&header)
	}
	return header, err
}

func (n *garbling) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	output, err := n.Node.Call(ctx, call, at)
	if n.output != nil {
		output = n.output(call.Data, output)
	}
	return output, err
}

func (w *world) garble(side protocol.Side) *garbling {
	node, ledgers := &garbling{Node: w.nodes[side]}, [2]ethrpc.Client{w.nodes[ashgrove], w.nodes[brindle]}
	ledgers[side] = node
	w.monitor = monitor.New(w.config, deployment, ledgers, pauseKey, w.monitor.Memory())
	w.run(time.Second)
	return node
}

// The node has been replaced with an honest one by the time of the theft.
func TestAResumeThatANodeDatedInTheFutureHidesNoLaterTheft(t *testing.T) {
	t.Parallel()
	for _, inbox := range protocol.Sides {
		t.Run(inbox.String(), func(t *testing.T) {
			w := start(t)
			w.idle = true
			w.asAdmin(brindle, vault.PackPause())
			w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{w.nodes[ashgrove], misdating{w.nodes[brindle]}}, pauseKey, w.monitor.Memory())
			w.asAdmin(brindle, w.resumption(brindle))
			w.run(30 * time.Second)
			w.wantAlert(monitor.ClockBehind, brindle)
			w.restart()
			w.forge(inbox, 1, w.loot(inbox, 900*unit))
			w.wantPaused(30*time.Second, forged...)
		})
	}
}

// misdating is a node that stamps every block an hour late.
type misdating struct{ *evmtest.Node }

func anHourLate(header ethrpc.Header, err error) (ethrpc.Header, error) {
	header.Time += 3600
	return header, err
}

func (n misdating) Head(ctx context.Context) (ethrpc.Header, error) {
	return anHourLate(n.Node.Head(ctx))
}

func (n misdating) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return anHourLate(n.Node.HeaderByHash(ctx, hash))
}

func (n misdating) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return anHourLate(n.Node.HeaderByNumber(ctx, number))
}

// withNothingHeld alters a reply of statusAndBooks, whose second word is what the token reports.
func withNothingHeld(reply []byte) []byte {
	return slices.Concat(reply[:common.HashLength], make([]byte, common.HashLength), reply[2*common.HashLength:])
}

func TestOneGarbledReplyPausesNothing(t *testing.T) {
	w := start(t)
	node := w.garble(ashgrove)
	node.output = func(input, output []byte) []byte {
		if !bytes.Equal(input, bridge.Reader.PackStatusAndBooks(w.ends[ashgrove].Inbox)) {
			return output
		}
		node.output = nil
		return withNothingHeld(output)
	}
	w.run(30 * time.Second)
	if w.wantCalm(); node.output != nil {
		t.Fatal("nothing was garbled")
	}
}

// The parent's number is answered from a branch that has a gift, which the head's branch lacks.
func TestGiftOnAnotherBranchIsNoLoss(t *testing.T) {
	w := start(t)
	w.stop()
	rival := w.branch(t)
	rival.gift(unit)
	rival.nextBlock(ashgrove)
	other := *rival.ledgers[ashgrove].Tip()
	other.Hash = common.Hash{1}
	w.run(7 * time.Minute)
	node := &spliced{w.nodes[ashgrove], other}
	w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{node, w.nodes[brindle]}, pauseKey, w.memory)
	w.run(30 * time.Second)
	w.wantRunning()
}

// The monitor skips a head, and is given that block from a branch with other deposits. Honest deliveries then pass it.
func TestSkippedBlockFromAnotherBranchConvictsNobody(t *testing.T) {
	w := start(t)
	node := &spliced{Node: w.nodes[ashgrove]}
	m := monitor.New(w.config, deployment, [2]ethrpc.Client{node, w.nodes[brindle]}, pauseKey, w.monitor.Memory())
	w.monitor = m
	w.nextBlock(ashgrove)
	w.monitor = nil
	w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(unit)}))
	w.nextBlock(ashgrove)
	rival := w.ledgers[ashgrove].Clone(&w.now)
	rival.Reorg(1, true)
	w.nextBlock(ashgrove)
	w.monitor, node.other = m, *rival.Tip()
	node.other.Hash = common.Hash{1}
	w.step()
	node.other = evmtest.Block{}
	w.run(3 * time.Minute)
	w.wantRunning()
}

// spliced is a node that answers for one height from another branch.
type spliced struct {
	*evmtest.Node
	other evmtest.Block
}

func (n *spliced) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if number == n.other.Number {
		return n.other.Header, nil
	}
	return n.Node.HeaderByNumber(ctx, number)
}

func (n *spliced) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if at == n.other.Hash {
		return n.EVM.Call(n.other.Header, n.other.State.Copy(), call)
	}
	return n.Node.Call(ctx, call, at)
}

func TestAMonitorThatKeptItsDiskReadsAnAbsenceLongerThanItsLookback(t *testing.T) {
	w := start(t)
	w.stop()
	w.config.Lookback.Duration = time.Minute
	w.gift(1_000 * unit)
	w.run(24 * time.Second)
	w.drain(10 * unit)
	w.run(8 * time.Minute)
	w.restart()
	w.wantPaused(15*time.Second, judge.Unexplained)
}

// refusing is a node that refuses all calls for a while.
type refusing struct {
	*evmtest.Node
	refuses *bool
}

func (n refusing) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if *n.refuses {
		return nil, bridgetest.Refusal("compute units used up")
	}
	return n.Node.Call(ctx, call, at)
}

func TestAMomentOfRefusalsGivesUpNoMissedBlock(t *testing.T) {
	w := start(t)
	w.stop()
	w.run(8 * time.Minute)
	node := refusing{w.nodes[ashgrove], new(bool)}
	m := monitor.New(w.config, deployment, [2]ethrpc.Client{node, w.nodes[brindle]}, pauseKey, w.memory)
	leftAfter := func(steps int) monitor.BlockRanges {
		for range steps {
			_ = m.Step(t.Context(), w.now)
		}
		return m.Memory().Bookmarks[ashgrove].Unreplayed
	}
	before := leftAfter(2)
	*node.refuses = true
	if after := leftAfter(20); len(before) == 0 || !slices.Equal(before, after) {
		t.Fatalf("blocks %v were unread, and after the refusals %v are", before, after)
	}
	if *node.refuses = false; len(leftAfter(40)) > 0 {
		t.Error("the replay did not go on")
	}
}
