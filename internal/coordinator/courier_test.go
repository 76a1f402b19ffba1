package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

const small, large = 10, 100_000

// With a depth of one, a block's entries are final at once, and each block of up to four makes one checkpoint.
var testRules = chain.Rules{Depths: [3]uint64{1, 1, 1}, CheckpointSize: 4}

func testKey(index int) keys.Key {
	return keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, "key", index))))
}

// world is one courier between two scripted ledgers. Keys 0 to 4 are the signers.
type world struct {
	*testing.T
	route               protocol.Route
	source, destination *chaintest.Ledger
	courier             *Courier
	seen                int // transactions already looked at
}

// newWorld lets a transaction carry out eight entries.
func newWorld(t *testing.T, direction protocol.Direction, standby bool) *world {
	w := &world{
		T: t, route: chaintest.Deployment.Route(direction),
		source:      chaintest.New(direction, testRules),
		destination: chaintest.New(direction.Reverse(), chain.Rules{Depths: [3]uint64{3, 5, 8}, CheckpointSize: 4}),
	}
	w.destination.Inbox.Threshold = 3
	for index := range 5 {
		w.destination.Inbox.Signers = append(w.destination.Inbox.Signers, testKey(index).Address())
	}
	w.destination.Mine()

	limits := DefaultConfig().Ashgrove
	limits.MaxTxGas = fixedGas(3) + 8*limits.GasPerEntry
	w.courier = NewCourier(Options{
		Route: w.route, Source: w.source, Destination: w.destination, Key: testKey(99),
		Limits: limits, Standby: standby, Patience: 2 * time.Second, Log: slog.New(slog.DiscardHandler),
	})
	return w
}

func (w *world) step() error { return w.courier.Step(w.Context(), w.destination.Now()) }

// page is what an honest signer with that key would serve to a feed's next request.
func (w *world) page(feed, key int) protocol.Page {
	follower := outbox.NewFollower(w.source.Bridge())
	head, _ := w.source.Head(w.Context())
	if err := errors.Join(follower.Sync(w.Context(), head, w.route.Origin()), w.step()); err != nil {
		w.Fatal(err)
	}
	page := protocol.Page{Epoch: w.destination.Inbox.Epoch}
	for checkpoint := range follower.Mirror().Checkpoints(w.route.Origin(), head.Number) {
		if checkpoint.Total() > w.courier.After(feed) {
			raw, _ := testKey(key).Sign(w.route.Digest(page.Epoch, checkpoint))
			page.Checkpoints = append(page.Checkpoints, protocol.SignedCheckpoint{Lanes: checkpoint, Signature: protocol.NewSignature(raw)})
		}
	}
	return page
}

func (w *world) sign(signers ...int) {
	w.Helper()
	for _, signer := range signers {
		if _, err := w.courier.Hear(signer, w.page(signer, signer)); err != nil {
			w.Fatal(err)
		}
	}
}

// expect steps the courier, and checks what it has sent since, each as "nonce: entries by lane".
func (w *world) expect(want ...string) {
	w.Helper()
	if err := w.step(); err != nil {
		w.Fatal(err)
	}
	var got []string
	for _, tx := range w.destination.Sent[w.seen:] {
		arguments, err := chain.Endpoint.GetABI().Methods["deliver"].Inputs.Unpack(tx.Data()[4:])
		if err != nil {
			w.Fatal(err)
		}
		var sizes counts
		for lane, run := range *abi.ConvertType(arguments[1], new([3]bindings.IInboxRun)).(*[3]bindings.IInboxRun) {
			sizes[lane] = uint64(len(run.Entries) / protocol.EntrySize)
		}
		got = append(got, fmt.Sprint(tx.Nonce(), ": ", sizes))
	}
	w.seen = len(w.destination.Sent)
	if !slices.Equal(got, want) {
		w.Fatalf("sent %q, want %q", got, want)
	}
}

// land includes the courier's newest transaction, in a block that leaves the cursors at a source block's end.
func (w *world) land(succeeded bool, through uint64) *types.Transaction {
	tx := w.destination.Sent[len(w.destination.Sent)-1]
	w.destination.AccountNonce = tx.Nonce() + 1
	w.destination.Consume(w.source.Outbox(through))
	w.destination.Outcomes[tx.Hash()] = chain.Outcome{Block: w.destination.Mine().Number, Succeeded: succeeded}
	return tx
}

func (w *world) mine(blocks int, amounts ...protocol.Amount) {
	for range blocks {
		w.source.Mine(amounts...)
	}
}

func TestTheMinterGetsOneFullBatchABlock(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(3, small, small, small, large)
	w.sign(0, 3)
	w.expect()
	w.sign(4)
	w.expect("0: [6 0 2]")
	w.expect()
	w.land(true, 2)
	w.expect("1: [3 0 1]")
}

// farLedger notes the reads that a courier waits for, and its sends. Heads come from a subscription.
type farLedger struct {
	chain.Ledger
	asked []string
}

func (l *farLedger) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	l.asked = append(l.asked, "call")
	return l.Ledger.Call(ctx, call, at)
}

func (l *farLedger) HeaderByNumber(ctx context.Context, number uint64) (chain.Header, error) {
	l.asked = append(l.asked, "header")
	return l.Ledger.HeaderByNumber(ctx, number)
}

func (l *farLedger) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	l.asked = append(l.asked, "nonce")
	return l.Ledger.Nonce(ctx, account, at)
}

func (l *farLedger) Send(ctx context.Context, tx *types.Transaction) error {
	l.asked = append(l.asked, "send")
	return l.Ledger.Send(ctx, tx)
}

// With four, a coordinator 80 ms from its nodes missed about every other block of a backlog.
func TestTheNextBatchLeavesAfterTwoRoundTrips(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	far, options := &farLedger{Ledger: w.destination}, w.courier.options
	options.Destination = far
	w.courier = NewCourier(options)
	w.mine(3, small, small, small, large)
	w.sign(0, 1, 2)
	w.expect("0: [6 0 2]")

	w.land(true, 2)
	far.asked = nil
	w.expect("1: [3 0 1]")
	if want := []string{"call", "nonce", "send", "header", "call"}; !slices.Equal(far.asked, want) {
		t.Errorf("the ledger saw %q, want %q", far.asked, want)
	}
}

func TestTheVaultGetsBatchesWithoutWaitingForABlock(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mine(3, small, small, small, large)
	w.sign(0, 1, 2)
	w.expect("0: [6 0 2]", "1: [3 0 1]")
	w.mine(1, small)
	w.sign(0, 1, 2)
	w.expect("2: [1 0 0]")
}

func TestALiarAddsNothingToAQuorum(t *testing.T) {
	for name, lie := range map[string]func(*world) protocol.Page{
		"an outsider's key":    func(w *world) protocol.Page { return w.page(4, 50) },
		"an honest one's copy": func(w *world) protocol.Page { return w.page(4, 0) },
		"another hash": func(w *world) protocol.Page {
			page := w.page(4, 4)
			page.Checkpoints[0].Lanes[0].Hash[0]++
			return page
		},
		"a high s": func(w *world) protocol.Page {
			page := w.page(4, 4)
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
			_, _ = w.courier.Hear(4, lie(w))
			w.expect()
			w.sign(2)
			w.expect("0: [1 0 0]")
		})
	}
}

func TestARotationOrARepairVoidsSignaturesAndFeedsAreAskedAgain(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.Inbox.Paused = true
	w.destination.Mine()
	w.mine(1, small)
	w.sign(0, 1, 2)
	w.expect()

	w.destination.Inbox.Epoch++
	w.destination.Mine()
	w.sign(0, 1, 2)
	w.destination.Inbox.Signers = w.destination.Inbox.Signers[1:]
	w.destination.Inbox.Paused = false
	w.destination.Mine()
	w.expect()
	w.sign(3)
	w.expect("0: [1 0 0]")
}

func TestResubmitsAfterAReorg(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mine(1, small)
	w.sign(0, 1, 2)
	w.expect("0: [1 0 0]")
	w.land(true, 1)
	w.expect()

	w.destination.Rewind(1)
	w.destination.AccountNonce = 0
	w.destination.Consume(w.route.Origin())
	w.destination.Mine()
	w.expect("0: [1 0 0]")
}

func TestOffersMoreWhenPassedOver(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(1, small)
	w.sign(0, 1, 2)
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
func TestOvertakesTheCrowdAtOnceWhenPassedOver(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.destination.CrowdTip = 100e9
	w.mine(1, small)
	w.sign(0, 1, 2)
	w.expect("0: [1 0 0]")
	w.destination.Idle(2)
	w.expect("0: [1 0 0]")
	if tip := w.destination.Sent[1].GasTipCap().Int64(); tip != 150e9 {
		t.Fatalf("the replacement tips %d wei, want half as much again as the crowd's %d", tip, w.destination.CrowdTip)
	}
}

func TestAStandbyStepsInAndGivesWay(t *testing.T) {
	w := newWorld(t, protocol.Deposits, true)
	rival := func(through uint64) {
		w.destination.Consume(w.source.Outbox(through))
		w.destination.Mine()
	}
	w.mine(20, small, small)
	w.sign(0, 1, 2)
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
	w.expect("1: [4 0 0]")
	w.land(false, 20)
	w.mine(1, small)
	w.sign(0, 1, 2)
	w.expect()
}

func TestABacklogBehindACapDoesNotDelayOtherLanes(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.destination.Inbox.Allowance.Room[2] = 0
	w.destination.Mine()
	w.mine(2_000, large, large) // more than a transaction can even carry
	w.sign(0, 1, 2)
	w.expect()

	w.mine(1, small)
	w.sign(0, 1, 2)
	w.expect("0: [1 0 2]") // One checkpoint of lane 2 shows the inbox that it is capped.

	consumed := w.route.Origin()
	consumed[0] = w.source.Outbox(2_001)[0]
	w.destination.Consume(consumed)
	w.destination.Inbox.Cursors[2].Due, w.destination.AccountNonce = 4_000, 1
	w.destination.Inbox.Allowance.Room[2] = uint64(5 * large * protocol.Unit)
	w.destination.Mine()
	w.destination.Inbox.Allowance.Room[2] = 0
	w.expect("1: [0 0 4]") // as many whole checkpoints as the room covers
}

func TestSaysWhenALaneHasPartedFromItsSource(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(2, small)
	w.sign(0, 1, 2)
	forged := w.source.Outbox(1)
	forged[0].Hash[0]++
	w.destination.Consume(forged)
	w.destination.Mine()
	if err := w.step(); err == nil || len(w.destination.Sent) > 0 {
		t.Fatalf("sent %d transactions, with error %v", len(w.destination.Sent), err)
	}
}

func TestTheLargestBatchFitsATransaction(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	limits := &w.courier.options.Limits
	limits.MaxTxGas = 1 << 30
	w.mine(700, small, small, small, large)
	w.sign(0, 1, 2)
	if err := w.step(); err != nil {
		t.Fatal(err)
	}
	entries := w.courier.inFlight[0].size()
	if size := w.destination.Sent[0].Size(); size > limits.MaxTxBytes || entries < 5*protocol.DefaultDepositCheckpointSize {
		t.Fatalf("%d entries in %d bytes", entries, size)
	}
}

// A deep reorg that keeps every entry can still move the cuts, and signers go on serving the old ones.
func TestAStrangeCheckpointDoesNotHideThoseAfterIt(t *testing.T) {
	w := newWorld(t, protocol.Deposits, false)
	w.mine(2, small, small)
	for signer := range 3 {
		page := w.page(signer, signer)
		page.Checkpoints[0].Lanes[0].Count++
		_, _ = w.courier.Hear(signer, page)
	}
	w.expect("0: [4 0 0]")
}

func TestSpendsNothingOnABatchThatWouldFailAgain(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	w.mine(1, small)
	w.sign(0, 1, 2)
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
