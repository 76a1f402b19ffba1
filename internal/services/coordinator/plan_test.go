package coordinator

import (
	"context"
	"errors"
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func smalls(count int) []protocol.Amount { return slices.Repeat([]protocol.Amount{small}, count) }

// With checkpoints of four, a delivery of two is full.
func TestOnlyAShortDeliveryWaitsForTheRation(t *testing.T) {
	for count, first := range map[int][]string{1: nil, 2: {"0: [2 0 0]"}} {
		w := newWorld(t, protocol.Deposits, false)
		w.destination.NextShortAt = 3
		w.mineSigned(1, smalls(count)...)
		if w.expect(first...); first == nil {
			w.destination.Mine()
			w.expect("0: [1 0 0]")
		}
	}
}

func TestAnIdleLedgerMakesTheBlocksThatTheRationNeedsAtOnce(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.NextShortAt = 6
	w.mineSigned(1, small)
	w.expect()
	now := w.destination.Now().Add(slotIdleAfter)
	for block := range 5 {
		must.NoError(t, w.relayer.Step(t.Context(), now))
		if sent := w.destination.Sent; len(sent) != block+1 || (len(sent[block].Data()) > 0) != (block == 4) {
			t.Fatalf("%d transactions have been sent for block %d, and only the fifth should be a batch", len(sent), block+2)
		}
		w.destination.AccountNonce++
		w.destination.Mine()
	}
}

func TestNoRemainderIsLeftToWaitForTheRation(t *testing.T) {
	for nextShortAt, want := range map[uint64]string{3: "0: [8 0 0]", 4: "0: [7 0 0]"} {
		w := newWorld(t, protocol.Deposits, false)
		w.destination.NextShortAt = nextShortAt
		w.mineSigned(1, smalls(9)...)
		w.expect(want)
	}
}

func TestOnlyItsHolderSendsInATurnAndNeedsNoRation(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.Holder = common.Address{1}
	w.mineSigned(1, small)
	w.expect()
	w.destination.Holder, w.destination.NextShortAt = w.relayer.sender.Address(), 100
	w.destination.Mine()
	w.expect("0: [1 0 0]")
}

// A rival leaves the batch in flight one entry, which the Slot will refuse as short.
func TestNoBatchCountsOnOneThatTheSlotWillRefuse(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.NextShortAt = 100
	w.mineSigned(1, small, small, small, medium)
	w.expect("0: [3 1 0]")
	p, f := planner{windows: &w.relayer.source.windows}, w.relayer.atHead()
	f.cursors[0] = 3
	if got := p.behind(f, w.relayer.pending[0].batch).cursors; got != f.cursors {
		t.Errorf("the next batch would start at %v", got)
	}
}

// The Slot would refuse the short batch in flight in the next block, but take it in the one after, and it may come in either.
func TestNoBatchCountsOnTheSlotRefusingTheOneAhead(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mineSigned(1, small)
	w.expect("0: [1 0 0]")
	r := w.relayer
	p, f := planner{windows: &r.source.windows, stops: must.Get(r.stops(w.destination.Now())), limits: r.configuredLimits()}, r.atHead()
	f.ration.rest = 1
	if next := must.Get(p.next(p.behind(f, r.pending[0].batch))); next != nil {
		t.Errorf("a batch from %v to %v would follow it", next.from, next.reach)
	}
}

func TestMintsStayWithinWhatTheTokenAllows(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.MintRoom = 0
	w.mineSigned(1, small, small, small)
	if err := w.step(); err == nil || !strings.Contains(err.Error(), "the token lets the bridge mint only") || len(w.destination.Sent) > 0 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
	w.destination.MintRoom = uint64(25 * protocol.Unit)
	w.destination.Mine()
	w.expect("0: [2 0 0]")
}

// receiptCounter is a ledger on which the test sets the balance.
type receiptCounter struct {
	funded
	reads *int
}

func (c receiptCounter) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	*c.reads++
	return c.funded.Receipt(ctx, tx)
}

// The work is done in every case, but only a large fee that fits the price shows that it was done by us.
func TestTheLogsOfManyMintsAreNotRead(t *testing.T) {
	const price = 2*params.GWei + 1
	for fee, want := range map[int64]int{9_000_000 * price: 0, 300_000 * price: 1, 9_000_000*price - 1: 1} {
		w, wei, reads := newWorld(t, protocol.Deposits, false), big.NewInt(params.Ether), 0
		w.restart(func(o *Options) {
			o.Destination, o.Limits = receiptCounter{funded{w.destination, wei}, &reads}, DefaultConfig().Brindle.LedgerConfig
		})
		w.mineSigned(1, smalls(300)...)
		w.expect("0: [300 0 0]")
		wei.Sub(wei, big.NewInt(fee))
		w.land(false, 1)
		must.NoError(t, w.step())
		if isCounted := w.relayer.usedPerEntry == 30_000; reads != want || isCounted != (want == 0) {
			t.Errorf("after a fee of %d wei, %d receipts were read, and an entry is taken to use %d gas", fee, reads, w.relayer.usedPerEntry)
		}
	}
}

// A price stays with its entry, so one that left only short deliveries would slow a backlog long after the lie.
func TestAnAbsurdPriceLeavesBatchesAsLargeAsNoPrice(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.size, w.destination.Status.CheckpointSize = protocol.DefaultDepositCheckpointSize, protocol.DefaultDepositCheckpointSize
	w.destination.MintGas = 1 << 40
	w.destination.Mine()
	w.restart(func(o *Options) { o.Limits = DefaultConfig().Brindle.LedgerConfig })
	w.mineSigned(1, smalls(1_000)...)
	must.NoError(t, w.step())
	if size := w.relayer.pending[0].size(); size < 430 || w.relayer.source.windows[0].appraised < size {
		t.Errorf("the batch has %d mints, and %d have a price", size, w.relayer.source.windows[0].appraised)
	}
}

// estimates counts the appraisals of mints.
type estimates struct {
	ethrpc.Client
	count int
}

func (e *estimates) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	e.count++
	return e.Client.EstimateGas(ctx, call, at)
}

func TestAStandbyPricesASampleOfMintsAndSendsNoneAtThatPrice(t *testing.T) {
	w := newWorld(t, protocol.Deposits, true)
	w.size, w.destination.Status.CheckpointSize = protocol.DefaultDepositCheckpointSize, protocol.DefaultDepositCheckpointSize
	w.destination.MintGas = 9_000
	w.destination.Mine()
	node := &estimates{Client: w.destination}
	w.restart(func(o *Options) { o.Limits, o.Destination = DefaultConfig().Brindle.LedgerConfig, node })
	w.mineSigned(1, smalls(32*pieceSize)...)
	if w.expect(); node.count != 32/sampleEvery || w.relayer.failover.pace[0] < 1_400 {
		t.Errorf("after %d estimates, it expects %d mints a block", node.count, w.relayer.failover.pace[0])
	}
	w.destination.MintGas = 26_000
	w.destination.Idle(3)
	must.NoError(t, w.step())
	if size := w.relayer.pending[0].size(); size < 580 || size*w.destination.MintGas > params.MaxTxGas {
		t.Errorf("its first batch has %d mints", size)
	}
}

func TestNoTableHasMoreRowsThanTheVaultTakes(t *testing.T) {
	l := newLoad(limitsOf(protocol.Ashgrove, LedgerConfig{MaxTxGas: 1 << 40, MaxTxBytes: 1 << 40}, 3, 0), 0)
	for row := range int64(protocol.MaxRows + 1) {
		entries := []heldEntry{{Entry: protocol.Entry{Recipient: common.BigToAddress(big.NewInt(row))}}}
		if fits := l.add(int(row%protocol.Lanes), &entries[0], entries); fits != (row < protocol.MaxRows) {
			t.Fatalf("row %d fits: %t", row, fits)
		}
	}
}

// A height checkpoint can get its quorum before the lane checkpoints that divide its entries into batches.
func TestACheckpointBehindBatchesInFlightIsNotYetTooLarge(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Limits.MaxTxBytes = limitsOf(protocol.Ashgrove, o.Limits, 3, 0).fixedBytes + 300 })
	w.mine(1, smalls(100)...)
	maps.DeleteFunc(w.positions[0], func(count uint64, _ protocol.Position) bool { return count > 4 })
	w.sign(0, 1, 2)
	w.expect("0: [4 0 0]")

	consumed := w.route.Origin()
	consumed[0] = w.positions[0][4]
	w.destination.Consume(consumed)
	w.destination.AccountNonce++
	w.destination.Mine()
	if err := w.step(); !errors.Is(err, errTooLarge) {
		t.Errorf("with nothing in flight, the error is %v", err)
	}
}

// The bucket refills 7,500 a second, and each lane has more waiting than it refills in the ten minutes.
func TestTwoLanesWithBacklogsShareTheBurstCap(t *testing.T) {
	expectShares(t, 0, 2_000_000)
	expectShares(t, 2_000, 1_000_000)
}

// expectShares lets remittances take that many dollars at the end of each block.
func expectShares(t *testing.T, remittances protocol.Amount, least uint64) {
	w := newWorld(t, protocol.Payouts, false)
	w.restart(func(o *Options) { o.Limits = DefaultConfig().Ashgrove })
	w.mine(1, slices.Repeat([]protocol.Amount{200_000}, 30)...)
	w.mineSigned(1, slices.Repeat([]protocol.Amount{2_000}, 2_500)...)
	r := w.relayer
	p := planner{windows: &r.source.windows, stops: must.Get(r.stops(w.destination.Now())), limits: r.configuredLimits(), blockTime: time.Second}
	f := r.atHead()
	f.caps.Burst, f.caps.Refill, f.burst = 300_000*protocol.Unit, 40*time.Second, amounts{}
	for range 600 {
		f = f.later(time.Second)
		next := must.Get(p.next(f))
		f.height++
		for lane := 0; next != nil && lane < protocol.Lanes; lane++ {
			if f.advance(&p.windows[lane], lane, next.reach[lane]) > next.from[lane] {
				f.served[lane] = f.height
			}
		}
		f.burst[0] -= remittances * protocol.Unit
	}
	if first, second := f.cursors[1]*2_000, f.cursors[2]*200_000; min(first, second) < least {
		t.Errorf("lane 1 got %d, and lane 2 %d", first, second)
	}
}

// The large transfer has waited long enough for all of its room to be saved, and then a rival empties the bucket.
func TestALaneKeepsHalfOfTheRefillAfterARivalHasSpentTheSavings(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mine(1, 200_000)
	w.mineSigned(1, 2_000)
	r := w.relayer
	p := planner{windows: &r.source.windows, stops: must.Get(r.stops(w.destination.Now())), limits: r.configuredLimits(), blockTime: time.Second}
	f := r.atHead()
	f.caps.Burst, f.caps.Refill, f.burst = 300_000*protocol.Unit, 40*time.Second, amounts{30_000 * protocol.Unit}
	f.height, f.served[1] = 102, 100
	if next := must.Get(p.next(f.later(3 * time.Second))); next == nil || next.reach[1] != 1 {
		t.Errorf("with 22,500 refilled, the next batch is %v", next)
	}
}

// Lane 1 may still draw on its share of the last tenth, and lane 2 may not. So both transfers fit only if lane 2 goes first.
func TestLaneOneLeavesTheDailyRoomOfALaneTwoWhoseTurnItIs(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mine(1, 30_000)
	w.mineSigned(1, 9_000)
	r := w.relayer
	p := planner{windows: &r.source.windows, stops: must.Get(r.stops(w.destination.Now())), limits: r.configuredLimits(), blockTime: time.Second}
	f := r.atHead()
	f.caps.Daily, f.daily = 312_500*protocol.Unit, amounts{66_250 * protocol.Unit, 40_000 * protocol.Unit, 35_000 * protocol.Unit}
	f.served[1] = 100
	for _, want := range []counts{{0, 0, 1}, {0, 1, 1}} {
		next := must.Get(p.next(f))
		if next == nil {
			t.Fatalf("no batch follows %v", f.cursors)
		}
		if f = p.execute(f, *next); next.reach != want || f.cursors != want {
			t.Fatalf("the batch aims at %v and reaches %v, want %v", next.reach, f.cursors, want)
		}
	}
}
