package index

import (
	"context"
	"errors"
	"math/big"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const roundTrip = 500 * time.Millisecond

// host gives a side a new indexer, as after a restart, whose node is a distant provider.
func (f *fixture) host(side protocol.Side, meter *bridgetest.Meter) *bridgetest.Provider {
	provider := bridgetest.Hosted(f.ledger(side), roundTrip, meter)
	f.indexers[side] = NewIndexer(f.store, audittest.Deployment, side, ethrpc.NewQuorum(provider))
	return provider
}

func (f *fixture) step(side protocol.Side) (more bool) {
	f.t.Helper()
	more, err := f.indexers[side].Step(f.t.Context(), f.ledger(side).Tip().Header)
	f.Must(err)
	return more
}

// mine adds a block of the submitted transactions.
func (f *fixture) mine(side protocol.Side) {
	f.ledger(side).Pass(1)
	f.Must(f.ledger(side).Tip().Err)
}

// flood mines one block of one-dollar deposits, each in a transaction of its own.
func (f *fixture) flood(to common.Address, count int) {
	order := bindings.IVaultDeposit{Recipient: to, Amount: big.NewInt(int64(protocol.Unit))}
	for range count {
		f.Ashgrove.Submit(evmtest.Tx{From: alice, To: vault, Data: bridge.Endpoint.PackDeposit(order)})
	}
	f.mine(protocol.Ashgrove)
}

func (f *fixture) byID(s *Snapshot, number int) *Transfer {
	f.t.Helper()
	found, err := s.ByID(transfer.ID{Direction: protocol.Deposits, Number: uint64(number)})
	f.Must(err)
	return found
}

// A block of deposits, and then a block that refunds them all, are too large for the provider to return whole. The indexer
// is restarted after every page, and readers see each block all at once or not at all.
func TestScaleLargeBlocksAreReadInPages(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		count, chunks := 1_500, uint64(minChunks)
		if os.Getenv("TRESTLE_SCALE") == "full" {
			count, chunks = 200_000, maxChunks
		}
		cursor := f.now()
		read := func(side protocol.Side, isIndexed func(*Transfer) bool) {
			var meter bridgetest.Meter
			began, steps := time.Now(), 0
			for more := true; more; steps++ {
				f.peek(func(s *Snapshot) error {
					if isIndexed(f.byID(s, 1)) || steps > count/64 {
						t.Fatalf("after %d pages, part of the block shows or there is no progress", steps)
					}
					return nil
				})
				f.host(side, &meter).MaxLogs = min(10_000, count/2+100)
				f.indexers[side].chunks = chunks
				more = f.step(side)
			}
			t.Logf("%d entries on %s: %d steps, %s of work, and a largest reply of %d kB", count, side, steps, time.Since(began), meter.LargestReply>>10)
			f.peek(func(s *Snapshot) error {
				for number := 1; number <= count; number++ {
					if found := f.byID(s, number); !isIndexed(found) {
						t.Fatalf("deposit %d is %+v", number, found)
					}
				}
				return nil
			})
		}
		f.flood(carol, count)
		read(protocol.Ashgrove, func(found *Transfer) bool { return found != nil && found.Amount == protocol.Unit })

		began, seen := time.Now(), 0
		for more := true; more; {
			f.peek(func(s *Snapshot) error {
				changes, next, err := s.Changes(cursor, nil, 250)
				seen, more, cursor = seen+len(changes), next != cursor, next
				return err
			})
		}
		if t.Logf("the stream of its changes took %s", time.Since(began)); seen != count {
			t.Errorf("the stream has %d changes", seen)
		}

		f.Ashgrove.Pass(1)
		f.Must(f.follow(protocol.Ashgrove))
		f.refuse(carol)
		f.Must(f.follow(protocol.Brindle))
		fork := f.Brindle.Tip().Number
		for entries := range slices.Chunk(f.Waiting(protocol.Deposits), 100) {
			f.Must(f.Deliver(protocol.Deposits, entries...))
		}
		for _, tx := range f.Brindle.Rewind(fork) {
			f.Brindle.Submit(tx)
		}
		f.Brindle.MinePending(f.Brindle.Tip().Time + 1)
		read(protocol.Brindle, func(found *Transfer) bool {
			return found.Stage == transfer.Refunding && found.Refund.ID.Number == found.ID.Number
		})
	})
}

func TestAHalfReadBlockMayBeReplacedOrLackALog(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.now()
		halfRead := func() {
			t.Helper()
			if f.indexers[protocol.Ashgrove].chunks = minChunks; !f.step(protocol.Ashgrove) || f.indexers[protocol.Ashgrove].staged == nil {
				t.Fatal("the block took one page")
			}
		}
		fork := f.Ashgrove.Tip().Number
		f.flood(carol, 300)
		halfRead()
		f.Ashgrove.Rewind(fork)
		tx := f.depositMany(alice, bob, 300, common.Hash{})
		f.Ashgrove.Hide = func(log types.Log) bool { return len(log.Topics) > 2 && log.Topics[2].Big().Uint64() == 1 }
		if err := f.follow(protocol.Ashgrove); !errors.Is(err, ErrBadLogs) {
			t.Fatalf("without the last chunk: %v", err)
		}
		f.Ashgrove.Hide = nil
		if kept, replaced := f.byTx(tx, 100), f.list(To(carol), 100); len(kept) != 300 || len(replaced) != 0 {
			t.Fatalf("it has %d transfers of the new block, and %d of the old", len(kept), len(replaced))
		}

		// A reorg moves the transaction to a later block. Its transfers stay in sight while that block is being read.
		f.Ashgrove.Pass(1)
		f.now()
		orphans := f.Ashgrove.Rewind(fork)
		f.Ashgrove.Pass(1)
		f.remine(f.Ashgrove, orphans[0], tx)
		halfRead()
		for more := true; more; more = f.step(protocol.Ashgrove) {
			f.peek(func(s *Snapshot) error {
				if f.byID(s, 300) == nil {
					t.Fatal("a transfer that only moved is missing")
				}
				return nil
			})
		}
		if moved := f.byTx(tx, 100); len(moved) != 300 || moved[0].Source.Block != fork+2 {
			t.Errorf("it has %d transfers", len(moved))
		}
	})
}

func TestARepairThatRewindsOverChunksIsFollowed(t *testing.T) {
	each(t, func(_ *testing.T, f *fixture) {
		tx := f.send(protocol.Deposits, alice, bob, 5)
		forged := protocol.Entry{Kind: protocol.Deposit, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}
		f.Must(f.Deliver(protocol.Deposits, slices.Repeat([]protocol.Entry{forged}, 2*protocol.ChunkSize)...))
		f.now()
		f.Repair()
		f.Resume()
		f.Relay()
		f.expect(tx, transfer.Minted, "")
	})
}

func TestScaleADistantIndexerCatchesUpAndKeepsUp(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		f.now()
		var meter bridgetest.Meter
		f.host(protocol.Brindle, &meter)
		f.Brindle.Pass(5_000)
		tx := f.send(protocol.Payouts, alice, bob, 5)
		f.Brindle.Pass(5_000)
		f.expect(tx, transfer.Signing, transfer.ForQuorum)
		if t.Logf("10,000 blocks took %d round trips", meter.Elapsed/roundTrip); meter.Elapsed > 20*roundTrip {
			t.Error("that is too many")
		}
		for blocks := 1; blocks <= 5; blocks++ {
			for range blocks {
				tx = f.send(protocol.Payouts, alice, bob, 5)
			}
			meter = bridgetest.Meter{}
			if f.expect(tx, transfer.Confirming, transfer.ForDepth); meter.Elapsed != roundTrip {
				t.Errorf("%d new blocks took %s", blocks, meter.Elapsed)
			}
		}

		f.host(protocol.Brindle, &meter).MaxRange = 10
		f.Brindle.Pass(100)
		f.expect(tx, transfer.Signing, transfer.ForQuorum)
	})
}

func TestAProviderMayLimitALogQueryToAnyRange(t *testing.T) {
	for _, blocks := range []uint64{1, 5} {
		f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
		const deposits = 30
		for range deposits {
			f.send(protocol.Deposits, alice, carol, 1)
		}
		f.Must(f.follow(protocol.Brindle))
		f.host(protocol.Ashgrove, new(bridgetest.Meter)).MaxRange = blocks
		for steps := 0; f.step(protocol.Ashgrove); steps++ {
			if steps > deposits {
				t.Fatalf("with ranges of %d blocks, the indexer makes no progress", blocks)
			}
		}
		f.peek(func(s *Snapshot) error {
			if f.byID(s, deposits) == nil {
				t.Errorf("with ranges of %d blocks, the last deposit is missing", blocks)
			}
			return nil
		})
	}
}

func TestACatchUpSeldomAsksForMoreBlocksThanAProviderGives(t *testing.T) {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	const blocks = 400
	f.Ashgrove.Pass(blocks)
	f.Must(f.follow(protocol.Brindle))
	var meter bridgetest.Meter
	f.host(protocol.Ashgrove, &meter).MaxRange = 5
	for f.step(protocol.Ashgrove) {
	}
	if meter.Requests > 4*blocks {
		t.Errorf("%d blocks took %d requests", blocks, meter.Requests)
	}
}

// hiccuping fails one query of logs in every 300.
type hiccuping struct {
	ethrpc.Client
	queries *atomic.Int64
}

func (h hiccuping) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if h.queries.Add(1)%300 == 0 {
		return nil, rpc.HTTPError{StatusCode: http.StatusBadGateway}
	}
	return h.Client.Logs(ctx, query)
}

func TestPassingFailuresDoNotKeepQueriesNarrow(t *testing.T) {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	const blocks = 800
	f.Ashgrove.Pass(blocks)
	f.Must(f.follow(protocol.Brindle))
	var queries atomic.Int64
	host := f.host(protocol.Ashgrove, new(bridgetest.Meter))
	host.MaxRange, host.Client = 5, hiccuping{host.Client, &queries}
	for tries := 0; f.follow(protocol.Ashgrove) != nil && tries < 100; tries++ {
	}
	if f.Must(f.follow(protocol.Ashgrove)); queries.Load() > 7*blocks/2 {
		t.Errorf("%d blocks took %d queries", blocks, queries.Load())
	}
}

// Allocations stand for the rows that a look-up reads, and do not depend on how busy the machine is.
func TestALookUpCostsNoMoreDuringACappedBacklog(t *testing.T) {
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.signatures = 3
	f.lowerCaps(protocol.Deposits, 1_000_000, 1_000_000)
	cost := func(number int, want transfer.Reason) float64 {
		f.Ashgrove.Pass(1)
		f.now()
		return testing.AllocsPerRun(10, func() {
			f.peek(func(s *Snapshot) error {
				if got := f.byID(s, number); got.Reason != want {
					t.Fatalf("deposit %d waits for %q", number, got.Reason)
				}
				return nil
			})
		})
	}
	f.depositMany(alice, bob, 1_000, common.Hash{}) // 500,500 dollars
	idle := cost(1, transfer.ForDelivery)
	f.depositMany(alice, bob, 1_000, common.Hash{})
	if worst := max(cost(1, transfer.ForDelivery), cost(1_999, transfer.ForDelivery), cost(2_000, transfer.ForCap)); worst > 1.5*idle {
		t.Errorf("a look-up makes %.0f allocations, and made %.0f when all transfers fitted", worst, idle)
	}
}

// One block has a delivery of many chunks and many of one entry, each with its own table and with payouts to park.
func TestALargeBlockOfPayoutsIsReadInPagesWithItsTables(t *testing.T) {
	each(t, func(t *testing.T, f *fixture) {
		const count, singles = 5 * protocol.ChunkSize, 2 * replayLogs
		recipient := func(i int) common.Address {
			if i%3 == 0 {
				return carol
			}
			return common.Address{0xee, byte(i >> 8), byte(i)}
		}
		var group bindings.Group
		for i := range count {
			group.Payments = protocol.AppendPayment(group.Payments, recipient(i), protocol.Unit)
		}
		burns := bridge.Minter.PackBurnMany(common.Big1, bindings.Batch{Groups: []bindings.Group{group}})
		f.Must(f.Brindle.Mine(evmtest.Tx{From: alice, To: f.Deployment.Brindle.Bridge, Data: burns}))
		f.Brindle.Pass(1)
		f.Issue(audittest.Dollar.PackBlacklist(carol))
		f.now()
		fork, entries := f.Ashgrove.Tip().Number, f.Waiting(protocol.Payouts)
		for _, part := range slices.AppendSeq(slices.Collect(slices.Chunk(entries[:singles], 1)), slices.Chunk(entries[singles:], 400)) {
			f.Must(f.Deliver(protocol.Payouts, part...))
		}
		for _, tx := range f.Ashgrove.Rewind(fork) {
			f.Ashgrove.Submit(tx)
		}
		f.mine(protocol.Ashgrove)

		steps := 0
		for more := true; more; steps++ {
			f.host(protocol.Ashgrove, new(bridgetest.Meter))
			f.indexers[protocol.Ashgrove].chunks = minChunks
			more = f.step(protocol.Ashgrove)
		}
		listed := f.list(From(alice), 100)
		if slices.Reverse(listed); len(listed) != count || steps < 2 {
			t.Fatalf("%d burns were read in %d pages", len(listed), steps)
		}
		for i, got := range listed {
			if got.Sender != alice || got.Recipient != recipient(i) || !got.Ended() || (got.Stage == transfer.Owed) != (got.Recipient == carol) {
				t.Fatalf("burn %d is %+v", i+1, got)
			}
		}
	})
}
