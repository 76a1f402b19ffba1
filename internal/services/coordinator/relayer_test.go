package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestTheMinterGetsOneFullBatchABlock(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(3, small, small, small, large)
	w.sign(0, 3)
	w.expect()
	w.sign(4)
	w.expect("0: [4 0 3]")
	w.expect()
	w.land(true, 2)
	w.expect("1: [3 0 1]")
}

// With four round trips, a coordinator 80 ms from its nodes missed about every other block of a backlog.
func TestABatchWaitsForNoReadAfterAQuorumAndForOneAfterABlock(t *testing.T) {
	w, meter := newWorld(t, protocol.Deposits, false), new(bridgetest.Meter)
	var sentAt time.Duration
	w.destination.Refuse = func(*types.Transaction) error {
		sentAt = meter.Elapsed
		return nil
	}
	w.restart(func(o *Options) {
		o.Source = &bridgetest.Provider{Client: w.source, Meter: meter, RoundTrip: time.Second, Watched: true}
		o.Destination = &bridgetest.Provider{Client: w.destination, Meter: meter, RoundTrip: time.Second, Watched: true}
	})
	w.relayer.simulateNext = false // Only the first batch after a start is estimated.
	w.mineSigned(3, small, small, small, large)
	meter.Elapsed = 0
	if w.expect("0: [4 0 3]"); sentAt != time.Second {
		t.Errorf("the first batch took %s after its quorum, want only its own round trip", sentAt)
	}

	// Only the destination's state is read. The receipt, and the logs of a new source block, are left waiting.
	var reads []func()
	w.relayer.options.Background = func(read func()) { reads = append(reads, read) }
	w.mine(1, small)
	consumed := w.source.Outbox(3)
	consumed[0] = w.relayer.source.windows[0].at(4)
	w.destination.Consume(consumed)
	w.destination.AccountNonce = 1
	w.destination.Mine()
	w.expect()
	meter.Elapsed = 0
	reads[0]()
	if w.expect("1: [5 0 0]"); sentAt != 2*time.Second {
		t.Errorf("the second batch took %s after the block, want two round trips", sentAt)
	}
}

func TestTheVaultGetsBatchesWithoutWaitingForABlock(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(3, small, small, small, large)
	w.expect("0: [4 0 3]", "1: [5 0 0]")
	w.mineSigned(1, small)
	w.expect("2: [1 0 0]")
}

func TestALiarAddsNothingToAQuorum(t *testing.T) {
	for name, lie := range map[string]func(*world) protocol.Page{
		"an outsider's key":    func(w *world) protocol.Page { return w.reply(4, 50) },
		"an honest one's copy": func(w *world) protocol.Page { return w.reply(4, 0) },
		"another hash": func(w *world) protocol.Page {
			page := w.reply(4, 4)
			page.Checkpoints[0].Lanes[0].Hash[0]++
			return page
		},
		"a high s": func(w *world) protocol.Page {
			page := w.reply(4, 4)
			signature := &page.Checkpoints[0].Signature
			new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(signature[32:64])).FillBytes(signature[32:64])
			signature[64] = 27 + 28 - signature[64]
			return page
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, protocol.Deposits, false)
			w.mine(1, small)
			w.sign(0, 1)
			_, _ = w.relayer.AddSignatures(4, lie(w))
			w.expect()
			w.sign(2)
			w.expect("0: [1 0 0]")
		})
	}
}

func TestARotationOrARepairVoidsSignaturesAndFeedsAreAskedAgain(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.Status.Paused = true
	w.destination.Mine()
	w.mineSigned(1, small)
	w.expect()

	w.destination.Status.Epoch++
	w.destination.Mine()
	w.sign(0, 1, 2)
	w.destination.Status.Signers = w.destination.Status.Signers[1:]
	w.destination.Status.Paused = false
	w.destination.Mine()
	w.sign(1, 2)
	if _, err := w.relayer.AddSignatures(0, w.reply(0, 0)); err == nil {
		t.Error("a dismissed signer's signature was accepted")
	}
	w.expect()
	w.sign(3)
	w.expect("0: [1 0 0]")
}

// The repair leaves this lane's cursor where it was, because the orphaned entry was signed but never delivered.
func TestARepairDropsEntriesThatWereSignedOnAnOrphanedBranch(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	before := must.Get(w.source.Head(t.Context())).Number
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")

	w.destination.Status.Paused = true
	w.destination.Mine()
	w.source.Rewind(int(must.Get(w.source.Head(t.Context())).Number - before))
	w.feeds = newFeeds(w.route, w.feeds.size)
	w.mine(1, small, small)
	_ = w.step()

	w.destination.Status.Paused, w.destination.Status.Epoch = false, 1
	w.destination.Mine()
	for range 3 {
		_ = w.step()
	}
	w.sign(0, 1, 2)
	w.expect("0: [2 0 0]")
}

func TestResubmitsAfterAReorg(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.land(true, 1)
	w.expect()

	w.destination.Rewind(1)
	w.destination.AccountNonce = 0
	w.destination.Consume(w.route.Origin())
	w.destination.Mine()
	w.expect("0: [1 0 0]")
}

func TestBumpsTheFeeOfABatchThatABlockLeftOut(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Idle(1)
	w.expect()
	w.destination.Idle(1)
	w.expect("0: [1 0 0]")
	if first, second := w.destination.Sent[0], w.destination.Sent[1]; second.GasTipCapCmp(first) <= 0 || second.GasFeeCapCmp(first) <= 0 {
		t.Fatal("the replacement offers no more")
	}
}

// The node's suggestion is far too low, as it is once our own cheap transactions are what it goes by.
func TestBumpsTheFeePastTheMedianTipAtOnce(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.destination.MarketTip = 100e9
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Idle(2)
	w.expect("0: [1 0 0]")
	if tip := w.destination.Sent[1].GasTipCap().Int64(); tip != 150e9+1 {
		t.Fatalf("the replacement tips %d wei, want half as much again as the crowd's %d", tip, w.destination.MarketTip)
	}
}

// The first batch finds the cap and goes at a lower fee. At the full 3 gwei the cap covers 833,333 gas,
// which is six entries.
func TestBatchesFitTheNodesFeeCap(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.destination.Refuse = func(tx *types.Transaction) error {
		if tx.Cost().Cmp(big.NewInt(25e14)) > 0 {
			return errors.New("tx fee exceeds the configured cap (2500000000000000 wei)")
		}
		return nil
	}
	w.mineSigned(4, small, small, small, small)
	w.expect("0: [8 0 0]", "1: [6 0 0]", "2: [2 0 0]")
}

func TestFailoverToAStandbyAndBack(t *testing.T) {
	w := newWorld(t, protocol.Deposits, true)
	rival := func(through uint64) {
		w.destination.Consume(w.source.Outbox(through))
		w.destination.Mine()
	}
	w.mineSigned(20, small, small)
	w.expect()
	for _, through := range []uint64{4, 8, 12} {
		rival(through)
		w.expect() // The rival is doing all that we could.
	}

	rival(13)
	w.expect()
	rival(14)
	w.expect("0: [8 0 0]") // A trickle does not keep us away.

	w.land(false, 18)
	w.expect() // The rival was first with all of that batch.
	rival(20)
	w.mineSigned(1, small)
	w.expect()
}

func TestASlowRivalCannotDriveAStandbyOffTwice(t *testing.T) {
	f, now := newFailover(true, time.Second), bridgetest.Start
	takeOver := func(block uint64) {
		f.expect(counts{}, counts{8}, counts{80}, now, moment{now, block - 1})
		f.check(ethrpc.Header{Number: block, Time: uint64(now.Unix()) + 2}, 0, now, 0)
	}
	takeOver(10)
	f.lost(11)
	takeOver(15)
	if f.lost(17); !f.active {
		t.Fatal("one block was enough for a rival that had failed twice")
	}
	if f.lost(18); f.active {
		t.Fatal("the standby did not step down for a rival that uses every block")
	}
}

// The rival delivers each batch within the patience, so only its growing debt gives it away.
func TestAStandbyTakesOverFromARivalThatUsesEveryOtherBlock(t *testing.T) {
	w := newWorld(t, protocol.Deposits, true)
	w.mineSigned(20, small, small, small, small)
	for block := range uint64(6) {
		_ = w.step()
		w.destination.Consume(w.source.Outbox((block + 2) / 2 * 2))
		w.destination.Mine()
	}
	if len(w.destination.Sent) == 0 {
		t.Error("the standby is still watching")
	}
}

func TestAStandbyLetsItsRivalChooseWhichLaneGetsTheRoom(t *testing.T) {
	w := newWorld(t, protocol.Payouts, true)
	w.setDailyRoom(large)
	w.mineSigned(1, medium, large)
	w.expect()
	consumed := w.route.Origin()
	consumed[2] = w.source.Outbox(1)[2]
	w.destination.Consume(consumed)
	w.setDailyRoom(0)
	w.destination.Idle(3)
	if w.expect(); w.relayer.failover.active {
		t.Error("the standby took over")
	}
}

// The same batches go out again under the same nonces, although more has been signed since.
func TestFullBlocksBumpWhatIsPendingAndNothingOverlaps(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(5, small, small, small, small)
	w.expect("0: [8 0 0]", "1: [8 0 0]", "2: [4 0 0]")
	w.mineSigned(1, small)
	w.expect("3: [1 0 0]")
	first := slices.Clone(w.destination.Sent)
	include := func(batches, through uint64) {
		w.destination.Idle(2)
		w.destination.AccountNonce = batches
		w.destination.Consume(w.source.Outbox(through))
		w.destination.Mine()
	}

	include(1, 2)
	w.expect() // Nobody paid more than we did.

	w.destination.MarketTip = 5e9
	include(2, 4)
	w.expect("2: [4 0 0]", "3: [1 0 0]")
	for i, tx := range w.destination.Sent[4:] {
		if !slices.Equal(tx.Data(), first[2+i].Data()) || tx.GasTipCap().Int64() != 7.5e9+1 {
			t.Errorf("the replacement of batch %d tips %s wei, or has other entries", 2+i, tx.GasTipCap())
		}
	}
}

func TestOnlyARivalsDeliveryMakesARevertRaiseTheTip(t *testing.T) {
	for name, c := range map[string]struct {
		direction protocol.Direction
		cause     func(*world)
		tip       int64
	}{
		"a pause of the Vault":  {protocol.Payouts, func(w *world) { w.destination.Status.Paused = true }, 1e9 + 1},
		"a pause of the Minter": {protocol.Deposits, func(w *world) { w.destination.Status.Paused = true }, 1e9 + 1},
		"a smaller batch": {protocol.Deposits, func(w *world) {
			w.destination.Consume(w.source.Outbox(1))
			w.destination.Status.Cursors[0].BlockNumber = 2
		}, 1.5e9 + 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.direction, false)
			w.mineSigned(18, small, small, small, small)
			_ = w.step()
			c.cause(w)
			w.destination.AccountNonce = uint64(len(w.destination.Sent))
			block := w.destination.Mine().Number
			for _, tx := range w.destination.Sent {
				w.destination.Receipts[tx.Hash()] = ethrpc.Receipt{Block: block}
			}
			_ = w.step()
			w.destination.Status.Paused = false
			w.destination.Mine()
			_ = w.step()
			if sent := uint64(len(w.destination.Sent)); sent == w.destination.AccountNonce || w.lastTip().Int64() != c.tip {
				t.Errorf("after %d reverts, batch %d tips %s wei, want %d", w.destination.AccountNonce, sent, w.lastTip(), c.tip)
			}
		})
	}
}

func TestABacklogBehindACapDoesNotDelayOtherLanes(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.setDailyRoom(0)
	w.mineSigned(2_000, large, large) // more than a transaction can even carry
	w.expect()

	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")

	consumed := w.route.Origin()
	consumed[0] = w.source.Outbox(2_001)[0]
	w.destination.Consume(consumed)
	w.destination.AccountNonce = 1
	w.setDailyRoom(4 * large)
	w.expect("1: [0 0 4]")
}

// The cap may refill before the first batch runs. Its limit keeps the second large entry from taking the room of the next.
func TestNoBatchCountsOnRoomThatARefillCouldGiveToAnother(t *testing.T) {
	for amount, want := range map[protocol.Amount]string{medium: "1: [0 1 0]", small: "1: [1 0 0]"} {
		w := newWorld(t, protocol.Payouts, false)
		w.setDailyRoom(2*large - 1_000)
		w.mineSigned(1, small, large, large)
		w.expect("0: [1 0 1]")

		w.mineSigned(1, amount)
		w.expect(want)
	}
}

// This is the example in the planner's comment, less the gas of the entries that are only carried.
func TestLanesShareABatch(t *testing.T) {
	for room, want := range map[protocol.Amount]string{2_000_000: "0: [947 30 17]", 280_000: "0: [972 30 0]"} {
		w := newWorld(t, protocol.Deposits, false)
		w.size, w.destination.Status.CheckpointSize = 400, 400
		w.restart(func(o *Options) { o.Limits.MaxTxGas = gasOf(protocol.Deposits, o.Limits, 1_000) })
		w.setDailyRoom(room)
		repeat := slices.Repeat[[]protocol.Amount]
		w.mineSigned(1, slices.Concat(repeat([]protocol.Amount{100}, 5_000), repeat([]protocol.Amount{5_000}, 30), repeat([]protocol.Amount{large}, 900))...)
		w.expect(want)
	}
}

func TestNothingIsSentToAnEndThatHasNotOpenedOrHasRetired(t *testing.T) {
	for phase, want := range map[bridge.Phase][]string{bridge.Waiting: nil, bridge.Open: {"0: [1 0 0]"}, bridge.Retired: nil} {
		w := newWorld(t, protocol.Payouts, false)
		w.destination.Status.Phase = uint8(phase)
		w.destination.Mine()
		w.mineSigned(1, small)
		w.expect(want...)
	}
}

func TestASmallerCheckpointSizeFreesEntriesThatDoNotFit(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.restart(func(o *Options) {
		o.Limits.MaxTxBytes = limitsOf(protocol.Brindle, o.Limits, 3, 0).fixedBytes + 10*protocol.PaymentSize
	})
	w.destination.Status.CheckpointSize = 12
	w.destination.Mine()
	w.mine(1, slices.Repeat([]protocol.Amount{small}, 12)...)
	w.size = 12
	w.sign(0, 1, 2)
	if err := w.step(); !errors.Is(err, errTooLarge) {
		t.Fatalf("the error is %v", err)
	}
	w.size, w.destination.Status.CheckpointSize = 4, 4
	w.destination.Mine()
	w.sign(0, 1, 2)
	w.destination.Mine()
	w.expect("0: [8 0 0]")
}

func TestACheckpointThatNeedsTooMuchGasIsMintedInParts(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.size, w.destination.Status.CheckpointSize = 12, 12
	w.destination.Mine()
	w.mineSigned(1, slices.Repeat([]protocol.Amount{small}, 12)...)
	w.expect("0: [8 0 0]")
	if _, runs := decode(w.destination.Sent[0]); len(runs[0].Entries) != 12 {
		t.Errorf("the batch carries %d entries", len(runs[0].Entries))
	}
}

func TestEntriesThatAReorgReplacesBeforeTheyAreFinalAreReadAgain(t *testing.T) {
	for _, replacement := range []int{1, 2, 3} {
		w := newWorld(t, protocol.Payouts, false)
		w.source.Mine(small, small)
		w.expect()
		w.source.Rewind(1)
		w.mineSigned(1, slices.Repeat([]protocol.Amount{small}, replacement)...)
		w.expect(fmt.Sprintf("0: [%d 0 0]", replacement))
	}
}

func TestSaysWhenALaneHasPartedFromItsSource(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mineSigned(2, small)
	forged := w.source.Outbox(1)
	forged[0].Hash[0]++
	w.destination.Consume(forged)
	w.destination.Mine()
	if err := w.step(); err == nil || len(w.destination.Sent) > 0 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

// The deposits of one block share a sender and a deadline, so they make one segment.
func TestTheLargestBatchFitsATransaction(t *testing.T) {
	for _, c := range []struct{ perBlock, checkpoints int }{{6_000, 20}, {10, 18}, {1, 9}} {
		w := newWorld(t, protocol.Deposits, false)
		limits := &w.relayer.options.Limits
		limits.MaxTxGas = 1 << 30
		w.size, w.destination.Status.CheckpointSize = protocol.DefaultDepositCheckpointSize, protocol.DefaultDepositCheckpointSize
		w.destination.Mine()
		w.mine(6_000/c.perBlock-1, slices.Repeat([]protocol.Amount{small}, c.perBlock)...)
		w.heights = nil // Only the lane checkpoints and the last height are signed.
		w.mineSigned(1, slices.Repeat([]protocol.Amount{small}, c.perBlock)...)
		if err := w.step(); err != nil {
			t.Fatal(err)
		}
		entries := w.relayer.pending[0].size()
		if size := w.destination.Sent[0].Size(); size > limits.MaxTxBytes || entries != uint64(c.checkpoints)*w.size {
			t.Errorf("with %d a block: %d entries in %d bytes", c.perBlock, entries, size)
		}
	}
}

// A deep reorg that keeps every entry can still move the cuts, and signers go on serving the old ones.
func TestAStrangeCheckpointDoesNotHideThoseAfterIt(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(2, small, small)
	for signer := range 3 {
		page := w.reply(signer, signer)
		page.Checkpoints[0].Lanes[0].Count++
		_, _ = w.relayer.AddSignatures(signer, page)
	}
	w.expect("0: [4 0 0]")
}

func TestSpendsNothingOnABatchThatWouldFailAgain(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Revert = errors.New("execution reverted: the token is paused")
	w.land(false, 0)
	for range 3 {
		if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
			t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
		}
		w.destination.Mine()
	}
	w.destination.Revert = nil
	w.expect("1: [1 0 0]")
}

func TestSimulatesAfterAnAbandonedBatchIsIncluded(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Status.Paused = true
	w.destination.Idle(3)
	w.expect() // The relayer gives the batch up.

	w.destination.Status.Paused, w.destination.Revert = false, errors.New("execution reverted: the token is paused")
	w.land(false, 0)
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

func TestSimulatesAfterAReorgMakesAnIncludedBatchRevert(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.land(true, 1)
	w.expect()

	w.destination.Rewind(1)
	w.destination.Revert = errors.New("execution reverted: the token is paused")
	w.land(false, 0)
	w.sign(0, 1, 2)
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

func TestABatchThatHasLostItsRoomIsNotSentAgainAtAHigherFee(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, large)
	w.expect("0: [0 0 1]")
	w.setDailyRoom(0)
	w.destination.Idle(3)
	w.expect()
}

func TestASimulationThatTheNodeFailsIsRepeated(t *testing.T) {
	w, down := newWorld(t, protocol.Payouts, false), errors.New("connection refused")
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Revert, w.destination.Refuse = down, func(*types.Transaction) error { return down }
	w.land(false, 0)
	_ = w.step()

	w.destination.Revert, w.destination.Refuse = errors.New("execution reverted: the token is paused"), nil
	w.destination.Mine()
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

func TestOnlyOneBatchIsRiskedWhileTheNodeCannotSimulate(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Revert = errors.New("connection refused")
	w.land(false, 0)
	w.expect("1: [1 0 0]")
	w.mineSigned(5, small, small)
	w.expect()
	w.land(true, 1)
	w.expect("2: [8 0 0]", "3: [2 0 0]")
}

func TestABatchThatARivalHasDeliveredIsNotSentAgainAtAHigherFee(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.mineSigned(1, large)
	w.expect("1: [0 0 1]")

	consumed := w.route.Origin()
	consumed[2] = w.source.Outbox(2)[2]
	w.destination.Consume(consumed)
	w.destination.Idle(3)
	w.expect("0: [1 0 0]")
}

// missedSlots is a ledger whose blocks after some height are each a minute late.
type missedSlots struct {
	ethrpc.Client
	after uint64
}

func (m missedSlots) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := m.Client.Head(ctx)
	head.Time += 60 * (head.Number - min(m.after, head.Number))
	return head, err
}

func TestAFewMissedSlotsDoNotPromiseMoreRoom(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Destination = missedSlots{w.destination, w.destination.Idle(2).Number} })
	for range 4 {
		w.expect()
		w.destination.Mine()
	}
	if got := w.relayer.blockTime(); got != time.Second {
		t.Errorf("the next batch is planned for a block time of %s", got)
	}
}

// The contracts take any majority. One call of burnMany or depositMany fills a checkpoint.
func TestAFullCheckpointFitsWithManySignatures(t *testing.T) {
	for _, direction := range protocol.Directions {
		for _, threshold := range []int{8, 25} {
			w, size := newWorld(t, direction, false), bridge.DefaultSettings(direction.Destination()).CheckpointSize
			status := &w.destination.Status
			w.size, status.CheckpointSize, status.Threshold, status.Signers = uint64(size), size, uint8(threshold), nil
			for index := range 2*threshold - 1 {
				status.Signers = append(status.Signers, evmtest.Key(index).Address())
			}
			w.destination.Mine()
			w.restart(func(o *Options) { // These are also the limits of trestle relay.
				o.Limits = [...]LedgerConfig{DefaultConfig().Ashgrove, DefaultConfig().Brindle.LedgerConfig}[direction.Destination()]
			})
			w.mine(1, slices.Repeat([]protocol.Amount{small}, int(size))...)
			for signer := range threshold {
				w.sign(signer)
			}
			w.expect(fmt.Sprintf("0: [%d 0 0]", size))
		}
	}
}

func TestABatchThatWasRiskedIsSimulatedBeforeItsFeeIsBumped(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.destination.Revert = errors.New("connection refused")
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Revert = errors.New("execution reverted: the token is paused")
	w.destination.Idle(3)
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

// The pending transaction has a max fee of 100 gwei. The node's cap allows that only with less than 500,000 gas.
func TestANonceThatNoBatchCanTakeOverIsUsedUp(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.destination.Refuse = func(tx *types.Transaction) error {
		if err := bridgetest.FeeCap(0.05)(tx); err != nil || tx.GasFeeCap().Cmp(big.NewInt(110e9)) >= 0 {
			return err
		}
		return errors.New("replacement transaction underpriced")
	}
	w.mineSigned(1, small)
	for range 3 {
		w.destination.Mine()
		_ = w.step()
	}
	if sent := w.destination.Sent; len(sent) == 0 || sent[0].Nonce() != 0 || len(sent[0].Data()) > 0 {
		t.Fatalf("%d transactions were accepted, and the first should be an empty one", len(sent))
	}
}

func TestSimulatesAfterAnAbandonedBatchFollowsOneThatSucceeded(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.destination.Revert, w.destination.AccountNonce = errors.New("execution reverted: the token is paused"), 2
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Mine()
	w.mineSigned(1, small)
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

// A cap limits the batch to one payout. A rival makes that one, the cap is raised, and the token is paused.
func TestSimulatesAfterARevertThatARivalHides(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.setDailyRoom(large)
	w.mineSigned(1, large, large)
	w.expect("0: [0 0 1]")

	consumed := w.route.Origin()
	consumed[2] = w.relayer.source.windows[2].at(1)
	w.destination.Consume(consumed)
	w.destination.Revert, w.destination.AccountNonce = errors.New("execution reverted: the token is paused"), 1
	w.setDailyRoom(large)
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

// The Vault counts a part from its cursor, wherever a rival has left that.
func TestAPartInFlightIsCountedFromARivalsDelivery(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Limits.MaxTxGas = gasOf(protocol.Payouts, o.Limits, 2) })
	w.mineSigned(1, small, small, small, small)
	must.NoError(t, w.step())
	first := w.relayer.pending[0].batch
	p, f := planner{windows: &w.relayer.source.windows}, w.relayer.atHead()
	f.cursors[0] = 1
	if got := p.behind(f, first).cursors[0]; first.size() != 2 || got != 3 {
		t.Errorf("the next batch would start after entry %d, behind a part of %d", got, first.size())
	}
}

// The node cannot simulate, so one batch is risked. A rival does its work, and the token is paused.
func TestARivalsDeliveryDoesNotStandInForASimulation(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.destination.Revert = errors.New("connection refused")
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	w.mineSigned(1, small)

	w.destination.Revert = errors.New("execution reverted: the token is paused")
	w.land(false, 1)
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

// On the new branch a rival makes one payout and spends the bucket, the token is paused, and our batch reverts.
// The next could not be simulated at that head.
func TestARivalsDeliveryProvesNothingAfterAReorg(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mineSigned(2, small)
	w.expect("0: [2 0 0]")
	w.land(true, 2)
	w.expect()

	w.destination.Rewind(1)
	w.destination.Revert = errors.New("execution reverted: the token is paused")
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Status.Cursors[0].BlockNumber, w.destination.Status.Allowance.BurstRoom = w.relayer.head.Number, counts{}
	w.destination.Mine()
	w.sign(0, 1, 2)
	if err := w.step(); !errors.Is(err, w.destination.Revert) || len(w.destination.Sent) != 1 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}
