package client

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A URL that mixes nodes is one faulty node. As one of three it must change no answer, and alone it must not get a false one.

// mixing is a load balancer that sends what concerns one block, and all logs and receipts, to a node that has stopped there.
func mixing(t *testing.T, stopped, current string, block uint64) string {
	return evmtest.Balance(t, func(r evmtest.Request) string {
		if r.IsFor(block) || r.Method == "eth_getLogs" || r.Method == "eth_getTransactionReceipt" {
			return stopped
		}
		return current
	})
}

// undoRelease has a reorg remove a release, which is made again so many blocks later. It returns a node that stopped before that.
func undoRelease(t *testing.T, w *audittest.World, later int) (stopped string, removed evmtest.Block) {
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Relay()
	stopped, removed = served(t, w.Ashgrove), *w.Ashgrove.Tip()
	w.Ashgrove.Reorg(1, false)
	w.Ashgrove.Pass(later)
	for range 2 { // With more entries after it, the search for the first begins at the oldest blocks.
		w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	}
	w.Brindle.Pass(4)
	w.Relay()
	return stopped, removed
}

func TestAReleaseThatAReorgRemovedIsNotFinalBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	for _, age := range []int{5, 300, 9_000} {
		w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
		stopped, removed := undoRelease(t, w, age)
		current := served(t, w.Ashgrove)
		c := dialed(t, w, mixing(t, stopped, current, removed.Number), current, current)
		if got, err := c.Status(t.Context(), removed.Logs[0].TxHash); !errors.Is(err, ErrUnknown) {
			t.Errorf("%d blocks later, the transaction gives %+v: %v", age, got, err)
		}
		if got, err := c.StatusOf(t.Context(), firstPayout); err != nil || got.Final() || got.Destination.Block != w.Ashgrove.Tip().Number {
			t.Errorf("%d blocks later, the ID gives %+v: %v", age, got, err)
		}
	}
}

// askLoneBalancer looks once for a removed release through one mixing URL. With hasHistory, the ledger has EIP-2935's contract.
func askLoneBalancer(t *testing.T, age int, hasHistory bool) (falsehood error) {
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
	stopped, removed := undoRelease(t, w, age)
	if hasHistory {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
			world.SetCode(params.HistoryStorageAddress, params.HistoryStorageCode, 0)
			for _, block := range w.Ashgrove.Blocks {
				world.SetState(params.HistoryStorageAddress, common.BigToHash(bigOf(block.Number)), block.Hash)
			}
		}}))
	}
	c, tx := dialed(t, w, mixing(t, stopped, served(t, w.Ashgrove), removed.Number)), removed.Logs[0].TxHash
	both := must.Get(c.look(t.Context()))
	if got, err := c.statusAt(t.Context(), both, tx); !errors.Is(err, ErrCannotTell) {
		return errors.Join(fmt.Errorf("%d blocks later, it gives %d transfers", age, len(got)), err)
	}
	if _, err := both[protocol.Ashgrove].nodes.Receipt(t.Context(), tx); !errors.Is(err, ErrCannotTell) { // An admin's wait asks this.
		return fmt.Errorf("%d blocks later, its receipt is believed", age)
	}
	return nil
}

func TestALoneLoadBalancerShowsNoRemovedRelease(t *testing.T) {
	t.Parallel()
	if err := errors.Join(askLoneBalancer(t, 5, false), askLoneBalancer(t, 200, false), askLoneBalancer(t, 300, true)); err != nil {
		t.Error(err)
	}
}

func TestALoneLoadBalancerShowsNoReleaseThatWasRemovedLongAgo(t *testing.T) {
	t.Parallel()
	if err := errors.Join(askLoneBalancer(t, 300, false), askLoneBalancer(t, 9_000, false)); err != nil {
		t.Error(err)
	}
}

// Some kinds of node keep the receipts of a block that they have replaced.
func TestAReceiptFromAReplacedBlockIsNoDelivery(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
	stopped, removed := undoRelease(t, w, 5)
	current := served(t, w.Ashgrove)
	c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
		if r.Method == "eth_getTransactionReceipt" {
			return stopped
		}
		return current
	})+ethrpc.OneNode)
	if got, err := c.Status(t.Context(), removed.Logs[0].TxHash); !errors.Is(err, ErrUnknown) {
		t.Errorf("it gives %+v: %v", got, err)
	}
}

func TestALoadBalancerThatChoosesAtRandomChangesNoTransfer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
	stopped, _ := undoRelease(t, w, 8)
	w.Ashgrove.Pass(1)
	current := served(t, w.Ashgrove)
	var choosing sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string {
		choosing.Lock()
		defer choosing.Unlock()
		return []string{stopped, current, current}[random.IntN(3)]
	}), current, served(t, w.Ashgrove))
	for range 200 {
		if got, err := c.StatusOf(t.Context(), firstPayout); err != nil || got.Final() || got.Destination.Block != w.Ashgrove.Tip().Number-1 {
			t.Fatalf("it gives %+v: %v", got, err)
		}
	}
}

// Two programs used one reference for different recipients, and a reorg put the second order in the place of the first.
func TestAnOrderIsNotPaidByARemovedBlockBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	w, order := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender), Deposit(creditor, protocol.Unit, "rent")
	w.Must(w.Ashgrove.Mine(paying(order)))
	stopped, block := served(t, w.Ashgrove), w.Ashgrove.Tip().Number
	w.Ashgrove.Rebuild([]evmtest.Tx{paying(Deposit(admin, protocol.Unit, "rent"))})
	w.Ashgrove.Pass(10)
	current := served(t, w.Ashgrove)
	c := dialed(t, w, mixing(t, stopped, current, block), current, current)
	if sent, err := c.Submit(t.Context(), evmtest.Key(9), Authorization{Order: order, From: sender}); !errors.Is(err, ErrRefused) {
		t.Errorf("it gives %+v: %v", sent, err)
	}
}

// A reorg puts another transaction with the same repair at the same height.
func TestARemovedRepairIsNotNamedBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, sender)
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: sender, Amount: 5}, w.Waiting(protocol.Payouts)[0]))
	w.Repair()
	w.Ashgrove.Rewind(w.Status(protocol.Ashgrove).RepairedAt)
	stopped, removed := served(t, w.Ashgrove), *w.Ashgrove.Tip()
	w.Ashgrove.Rebuild(removed.Txs)
	repair := lastTx(w.Ashgrove)
	w.Ashgrove.Pass(10)
	current := served(t, w.Ashgrove)
	got, err := dialed(t, w, mixing(t, stopped, current, removed.Number), current, current).StatusOf(t.Context(), firstPayout)
	if err != nil || got.Stage != transfer.Voided || got.Repair.Hash != repair || repair == removed.Logs[0].TxHash {
		t.Errorf("it gives %+v: %v", got, err)
	}
}

// Only the requests that choose picks go to a node that stopped before the deposit.
func TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit(t *testing.T) {
	t.Parallel()
	w, order := audittest.New(t, sender), Deposit(creditor, protocol.Unit, "rent")
	stopped := served(t, w.Ashgrove)
	w.Must(w.Ashgrove.Mine(paying(order)))
	tx := lastTx(w.Ashgrove)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	current := served(t, w.Ashgrove)
	for name, choose := range map[string]func(evmtest.Request) bool{
		"receipts":     func(r evmtest.Request) bool { return r.Method == "eth_getTransactionReceipt" },
		"transactions": func(r evmtest.Request) bool { return strings.HasPrefix(r.Method, "eth_getTransaction") },
		"the hash": func(r evmtest.Request) bool {
			return len(r.Params) > 0 && bytes.Contains(r.Params[0], []byte(tx.Hex()))
		},
	} {
		mixed := evmtest.Balance(t, func(r evmtest.Request) string {
			if choose(r) {
				return stopped
			}
			return current
		})
		if got, err := dialed(t, w, mixed, current, current).Status(t.Context(), tx); err != nil || got[0].ID != firstDeposit {
			t.Errorf("by %s, as one of three, it gives %+v: %v", name, got, err)
		}

		// Listed alone, it is believed only if it is said to be one node. No answer may invite a second payment, and a retry must find the first.
		alone := dialed(t, w, mixed)
		_, waitErr := alone.Wait(t.Context(), tx, WaitOptions{})
		_, err := alone.Status(t.Context(), tx)
		for _, err := range []error{err, waitErr} {
			if !errors.Is(err, ErrCannotTell) || errors.Is(err, ErrUnknown) || !strings.Contains(err.Error(), ethrpc.OneNode) {
				t.Errorf("by %s, alone, it gives %v", name, err)
			}
		}
		if _, err := dialed(t, w, mixed+ethrpc.OneNode).Status(t.Context(), tx); !errors.Is(err, ErrUnknown) || !strings.Contains(err.Error(), "The nodes show no transaction") ||
			!strings.HasSuffix(err.Error(), "retry only with the same reference") {
			t.Errorf("by %s, as one node, it gives %v", name, err)
		}
		if sent, err := alone.Submit(t.Context(), evmtest.Key(9), Authorization{Order: order, From: sender}); err != nil || sent.Tx != tx || !sent.Repeat {
			t.Errorf("by %s, alone, a retry gives %+v: %v", name, sent, err)
		}
	}
}

func TestAnOldTransferUnderATagHasABoundedCostOverHTTP(t *testing.T) {
	t.Parallel()
	w := audittest.NewTagged(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	tx := lastTx(w.Ashgrove)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	w.Relay()
	w.Brindle.Finalized = w.Brindle.Tip().Number
	for _, blocks := range []int{100, 21_000} {
		w.Ashgrove.Pass(blocks)
		w.Ashgrove.Finalized = w.Ashgrove.Tip().Number - 64
		node := served(t, w.Ashgrove)
		var requests atomic.Int64
		got, err := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string { requests.Add(1); return node })+ethrpc.OneNode).Status(t.Context(), tx)
		if err != nil || !got[0].Final() || requests.Load() > 15 {
			t.Errorf("after %d blocks, %d requests gave %+v: %v", blocks, requests.Load(), got, err)
		}
	}
}

// The head comes from a node that stopped on a replaced branch, and the tag, which has since passed that height, from a current one.
func TestATagBeyondTheHeadOfALoneLoadBalancerMakesNoOtherBranchFinal(t *testing.T) {
	t.Parallel()
	w := audittest.NewTagged(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	stopped, removed := served(t, w.Ashgrove), w.Ashgrove.Tip().Header
	w.Ashgrove.Reorg(1, false)
	kept := w.Ashgrove.Tip().Header
	w.Ashgrove.Pass(5)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	current := served(t, w.Ashgrove)
	if got, err := dialed(t, w, mixing(t, stopped, current, removed.Number)).ashgrove.at(removed).nodes.HeaderByTag(t.Context(), "finalized"); !errors.Is(err, ErrCannotTell) {
		t.Errorf("the removed block has the tag %d: %v", got.Number, err)
	}
	if got, err := dialed(t, w, current).ashgrove.at(kept).nodes.HeaderByTag(t.Context(), "finalized"); got.Hash != kept.Hash {
		t.Errorf("its replacement has the tag %d: %v", got.Number, err)
	}
}

func TestAnOldAccountsNewPaymentPassesItsChecksThroughAnyOneURL(t *testing.T) {
	t.Parallel()
	key := evmtest.Key("old account")
	w := audittest.New(t, key.Address())
	w.Send(protocol.Deposits, key.Address(), creditor, protocol.Unit)
	w.Relay()
	w.Ashgrove.Pass(300)
	node := served(t, w.Ashgrove)
	c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string { return node }))
	if _, err := c.Authorize(t.Context(), key, Deposit(creditor, protocol.Unit, "rent"), time.Hour); err != nil {
		t.Error(err)
	}
}
