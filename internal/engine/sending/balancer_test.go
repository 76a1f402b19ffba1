package sending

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
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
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
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Relay()
	stopped, removed = enginetest.Served(t, w.Ashgrove), *w.Ashgrove.Tip()
	w.Ashgrove.Reorg(1, false)
	w.Ashgrove.Pass(later)
	for range 2 { // With more entries after it, the search for the first begins at the oldest blocks.
		w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	}
	w.Brindle.Pass(4)
	w.Relay()
	return stopped, removed
}

func TestAReleaseThatAReorgRemovedIsNotFinalBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	for _, age := range []int{5, 300, 9_000} {
		w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
		stopped, removed := undoRelease(t, w, age)
		current := enginetest.Served(t, w.Ashgrove)
		c := dialed(t, w, mixing(t, stopped, current, removed.Number), current, current)
		if got, err := c.Status(t.Context(), removed.Logs[0].TxHash); !errors.Is(err, reading.ErrUnknown) {
			t.Errorf("%d blocks later, the transaction gives %+v: %v", age, got, err)
		}
		if got, err := c.StatusOf(t.Context(), enginetest.FirstPayout); err != nil || got.Final() || got.Destination.Block != w.Ashgrove.Tip().Number {
			t.Errorf("%d blocks later, the ID gives %+v: %v", age, got, err)
		}
	}
}

// askLoneBalancer looks once for a removed release through one mixing URL. With hasHistory, the ledger has EIP-2935's contract.
func askLoneBalancer(t *testing.T, age int, hasHistory bool) (falsehood error) {
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	stopped, removed := undoRelease(t, w, age)
	if hasHistory {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
			world.SetCode(params.HistoryStorageAddress, params.HistoryStorageCode, 0)
			for _, block := range w.Ashgrove.Blocks {
				world.SetState(params.HistoryStorageAddress, common.BigToHash(reading.BigOf(block.Number)), block.Hash)
			}
		}}))
	}
	c, tx := dialed(t, w, mixing(t, stopped, enginetest.Served(t, w.Ashgrove), removed.Number)), removed.Logs[0].TxHash
	both := must.Get(c.Look(t.Context()))
	if got, err := c.Status(t.Context(), tx); !errors.Is(err, reading.ErrCannotTell) {
		return errors.Join(fmt.Errorf("%d blocks later, it gives %d transfers", age, len(got)), err)
	}
	if _, err := both[protocol.Ashgrove].Nodes.Receipt(t.Context(), tx); !errors.Is(err, reading.ErrCannotTell) { // An admin's wait asks this.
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
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	stopped, removed := undoRelease(t, w, 5)
	current := enginetest.Served(t, w.Ashgrove)
	c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
		if r.Method == "eth_getTransactionReceipt" {
			return stopped
		}
		return current
	})+ethrpc.OneNode)
	if got, err := c.Status(t.Context(), removed.Logs[0].TxHash); !errors.Is(err, reading.ErrUnknown) {
		t.Errorf("it gives %+v: %v", got, err)
	}
}

func TestALoadBalancerThatChoosesAtRandomChangesNoTransfer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	stopped, _ := undoRelease(t, w, 8)
	w.Ashgrove.Pass(1)
	current := enginetest.Served(t, w.Ashgrove)
	var choosing sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string {
		choosing.Lock()
		defer choosing.Unlock()
		return []string{stopped, current, current}[random.IntN(3)]
	}), current, enginetest.Served(t, w.Ashgrove))
	for range 200 {
		if got, err := c.StatusOf(t.Context(), enginetest.FirstPayout); err != nil || got.Final() || got.Destination.Block != w.Ashgrove.Tip().Number-1 {
			t.Fatalf("it gives %+v: %v", got, err)
		}
	}
}

// Two programs used one reference for different recipients, and a reorg put the second order in the place of the first.
func TestAnOrderIsNotPaidByARemovedBlockBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	w, order := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender), Deposit(enginetest.Creditor, protocol.Unit, "rent")
	w.Must(w.Ashgrove.Mine(enginetest.Paying(order.To, order.Amount, order.Reference)))
	stopped, block := enginetest.Served(t, w.Ashgrove), w.Ashgrove.Tip().Number
	w.Ashgrove.Rebuild([]evmtest.Tx{enginetest.Paying(enginetest.Admin, protocol.Unit, "rent")})
	w.Ashgrove.Pass(10)
	current := enginetest.Served(t, w.Ashgrove)
	c := dialed(t, w, mixing(t, stopped, current, block), current, current)
	if sent, err := c.Submit(t.Context(), evmtest.Key(9), Authorization{Order: order, From: enginetest.Sender}); !errors.Is(err, reading.ErrRefused) {
		t.Errorf("it gives %+v: %v", sent, err)
	}
}

// A reorg puts another transaction with the same repair at the same height.
func TestARemovedRepairIsNotNamedBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: enginetest.Sender, Amount: 5}, w.Waiting(protocol.Payouts)[0]))
	w.Repair()
	w.Ashgrove.Rewind(w.Status(protocol.Ashgrove).RepairedAt)
	stopped, removed := enginetest.Served(t, w.Ashgrove), *w.Ashgrove.Tip()
	w.Ashgrove.Rebuild(removed.Txs)
	repair := enginetest.LastTx(w.Ashgrove)
	w.Ashgrove.Pass(10)
	current := enginetest.Served(t, w.Ashgrove)
	got, err := dialed(t, w, mixing(t, stopped, current, removed.Number), current, current).StatusOf(t.Context(), enginetest.FirstPayout)
	if err != nil || got.Stage != transfer.Voided || got.Repair.Hash != repair || repair == removed.Logs[0].TxHash {
		t.Errorf("it gives %+v: %v", got, err)
	}
}

// Only the requests that choose picks go to a node that stopped before the deposit.
func TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit(t *testing.T) {
	t.Parallel()
	w, order := audittest.New(t, enginetest.Sender), Deposit(enginetest.Creditor, protocol.Unit, "rent")
	stopped := enginetest.Served(t, w.Ashgrove)
	w.Must(w.Ashgrove.Mine(enginetest.Paying(order.To, order.Amount, order.Reference)))
	tx := enginetest.LastTx(w.Ashgrove)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	current := enginetest.Served(t, w.Ashgrove)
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
		if got, err := dialed(t, w, mixed, current, current).Status(t.Context(), tx); err != nil || got[0].ID != enginetest.FirstDeposit {
			t.Errorf("by %s, as one of three, it gives %+v: %v", name, got, err)
		}

		// Listed alone, it is believed only if it is said to be one node. No answer may invite a second payment, and a retry must find the first.
		alone := dialed(t, w, mixed)
		_, waitErr := alone.Wait(t.Context(), tx, following.WaitOptions{})
		_, err := alone.Status(t.Context(), tx)
		for _, err := range []error{err, waitErr} {
			if !errors.Is(err, reading.ErrCannotTell) || errors.Is(err, reading.ErrUnknown) || !strings.Contains(err.Error(), ethrpc.OneNode) {
				t.Errorf("by %s, alone, it gives %v", name, err)
			}
		}
		if _, err := dialed(t, w, mixed+ethrpc.OneNode).Status(t.Context(), tx); !errors.Is(err, reading.ErrUnknown) || !strings.Contains(err.Error(), "The nodes show no transaction") ||
			!strings.HasSuffix(err.Error(), "retry only with the same reference") {
			t.Errorf("by %s, as one node, it gives %v", name, err)
		}
		if sent, err := alone.Submit(t.Context(), evmtest.Key(9), Authorization{Order: order, From: enginetest.Sender}); err != nil || sent.Tx != tx || !sent.Repeat {
			t.Errorf("by %s, alone, a retry gives %+v: %v", name, sent, err)
		}
	}
}

func TestAnOldTransferUnderATagHasABoundedCostOverHTTP(t *testing.T) {
	t.Parallel()
	w := audittest.NewTagged(t, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	tx := enginetest.LastTx(w.Ashgrove)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	w.Relay()
	w.Brindle.Finalized = w.Brindle.Tip().Number
	for _, blocks := range []int{100, 21_000} {
		w.Ashgrove.Pass(blocks)
		w.Ashgrove.Finalized = w.Ashgrove.Tip().Number - 64
		node := enginetest.Served(t, w.Ashgrove)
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
	w := audittest.NewTagged(t, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	stopped, removed := enginetest.Served(t, w.Ashgrove), w.Ashgrove.Tip().Header
	w.Ashgrove.Reorg(1, false)
	kept := w.Ashgrove.Tip().Header
	w.Ashgrove.Pass(5)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	current := enginetest.Served(t, w.Ashgrove)
	if got, err := dialed(t, w, mixing(t, stopped, current, removed.Number)).Ledgers[protocol.Ashgrove].At(removed).Nodes.HeaderByTag(t.Context(), "finalized"); !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("the removed block has the tag %d: %v", got.Number, err)
	}
	if got, err := dialed(t, w, current).Ledgers[protocol.Ashgrove].At(kept).Nodes.HeaderByTag(t.Context(), "finalized"); got.Hash != kept.Hash {
		t.Errorf("its replacement has the tag %d: %v", got.Number, err)
	}
}

func TestAnOldAccountsNewPaymentPassesItsChecksThroughAnyOneURL(t *testing.T) {
	t.Parallel()
	key := evmtest.Key("old account")
	w := audittest.New(t, key.Address())
	w.Send(protocol.Deposits, key.Address(), enginetest.Creditor, protocol.Unit)
	w.Relay()
	w.Ashgrove.Pass(300)
	node := enginetest.Served(t, w.Ashgrove)
	c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string { return node }))
	if _, err := c.Authorize(t.Context(), key, Deposit(enginetest.Creditor, protocol.Unit, "rent"), time.Hour); err != nil {
		t.Error(err)
	}
}
