package ledger_test

import (
	"encoding/json"
	"errors"
	"math/big"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

func TestEveryNodeServesAWallet(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, threeAndOne(nil))
	ctx, user := t.Context(), newWallet(0)
	for i, node := range l.Nodes {
		client := dial(t, []string{node.HTTP, node.WS}[i%2])
		node.Await("to be level", func(control.Status) bool { return must.Get(client.NonceAt(ctx, user.address, nil)) == user.nonce })
		if progress := must.Get(client.SyncProgress(ctx)); progress != nil {
			t.Errorf("%s is ready, but eth_syncing says %+v", node.Config.ID, progress)
		}
		gas := must.Get(client.EstimateGas(ctx, ethereum.CallMsg{From: user.address, To: &counter, Data: []byte{1}}))
		tip := must.Get(client.SuggestGasTipCap(ctx))
		tx := send(t, client, user.next(func(tx *types.DynamicFeeTx) { tx.Gas, tx.GasTipCap = gas, tip }))
		if nonce := must.Get(client.PendingNonceAt(ctx, user.address)); nonce != user.nonce {
			t.Errorf("pending nonce %d, want %d", nonce, user.nonce)
		}
		if found, _, err := client.TransactionByHash(ctx, tx.Hash()); err != nil || found.Hash() != tx.Hash() {
			t.Errorf("the transaction just sent is not found: %v", err)
		}

		receipt := awaitReceipt(t, client, tx)
		byRange := must.Get(client.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: common.Big0, Addresses: []common.Address{counter}}))
		byHash := must.Get(client.FilterLogs(ctx, ethereum.FilterQuery{BlockHash: &receipt.BlockHash}))
		receipts := must.Get(client.BlockReceipts(ctx, rpc.BlockNumberOrHashWithHash(receipt.BlockHash, true)))
		if len(byRange) != i+1 || len(byHash) != 1 || len(receipts) != 1 || receipt.Status != types.ReceiptStatusSuccessful {
			t.Errorf("%s: %d logs by range, %d by hash, %d receipts, status %d", node.Config.ID, len(byRange), len(byHash), len(receipts), receipt.Status)
		}
		before := must.Get(client.CallContract(ctx, ethereum.CallMsg{To: &counter}, new(big.Int).Sub(receipt.BlockNumber, common.Big1)))
		after := must.Get(client.CallContractAtHash(ctx, ethereum.CallMsg{To: &counter}, receipt.BlockHash))
		if int(before[31]) != i || int(after[31]) != i+1 {
			t.Errorf("the counter went from %d to %d, want %d to %d", before[31], after[31], i, i+1)
		}
		if fees := must.Get(client.FeeHistory(ctx, 2, nil, []float64{50})); len(fees.BaseFee) != 3 {
			t.Errorf("fee history: %+v", fees)
		}
		expectError(t, client.SendTransaction(ctx, tx), "nonce too low")
	}

	var receipt types.Receipt
	largest := user.next(func(tx *types.DynamicFeeTx) { tx.Data, tx.Gas = make([]byte, 127*1024), 5_000_000 })
	err := dial(t, l.Nodes[3].HTTP).Client().Call(&receipt, "eth_sendRawTransactionSync", hexutil.Bytes(must.Get(largest.MarshalBinary())), 60_000)
	if err != nil || receipt.TxHash != largest.Hash() {
		t.Errorf("a 127 KB transaction through a follower: %v", err)
	}
}

func TestNoMethodCountsATransactionThatAReorgDropped(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Alloc: funded()})
	ctx, client, user := t.Context(), dial(t, l.Nodes[0].HTTP), newWallet(0)
	want := func(nonce uint64, tx *types.Transaction, isKnown bool) {
		t.Helper()
		var filled struct {
			Tx struct{ Nonce hexutil.Uint64 }
		}
		var raw hexutil.Bytes
		must.NoError(t, client.Client().Call(&filled, "eth_fillTransaction", map[string]any{"from": user.address, "to": counter}))
		must.NoError(t, client.Client().Call(&raw, "eth_getRawTransactionByHash", tx.Hash()))
		if uint64(filled.Tx.Nonce) != nonce || (len(raw) > 0) != isKnown {
			t.Errorf("the nonce is %d, want %d; the transaction has %d bytes", filled.Tx.Nonce, nonce, len(raw))
		}
	}
	dropped := send(t, client, user.next())
	number := awaitReceipt(t, client, dropped).BlockNumber.Uint64()
	halted := must.Get(l.Control.Halt(ctx, true))
	want(1, dropped, true)
	must.Get(l.Control.Reorg(ctx, control.Reorg{Depth: int(halted.Head.Number-number) + 1, DropShare: 1}))
	want(0, dropped, false)
	want(1, send(t, client, user.next(func(tx *types.DynamicFeeTx) { tx.Nonce, tx.Data = 0, []byte{2} })), true)
}

func TestHaltedLedgerFillsItsPoolSaysSoAndThenOrdersByTip(t *testing.T) {
	t.Parallel()
	const poolSize = 20
	l := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded(), Adjust: func(c *ledger.Config) { c.PoolSize = poolSize }})
	ctx, client, user := t.Context(), dial(t, l.Nodes[1].HTTP), newWallet(0)
	halted := must.Get(l.Control.Halt(ctx, true))

	batch := make([]rpc.BatchElem, poolSize+1)
	for i := range batch {
		batch[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(must.Get(user.next().MarshalBinary()))}, Result: new(common.Hash)}
	}
	must.NoError(t, client.Client().BatchCall(batch))
	for i, call := range batch {
		if full := call.Error != nil && strings.Contains(call.Error.Error(), "txpool is full"); full != (i == poolSize) || (!full && call.Error != nil) {
			t.Errorf("transaction %d: %v", i, call.Error)
		}
	}
	pause := send(t, client, newWallet(1).next(func(tx *types.DynamicFeeTx) { tx.GasTipCap = big.NewInt(50 * params.GWei) }))
	if _, pending, err := client.TransactionByHash(ctx, pause.Hash()); err != nil || !pending {
		t.Errorf("pending %t, error %v", pending, err)
	}
	var content map[string]map[uint64]*types.Transaction
	must.NoError(t, client.Client().Call(&content, "txpool_contentFrom", newWallet(1).address))
	if shown := content["pending"]; len(shown) != 1 || shown[0].Hash() != pause.Hash() {
		t.Errorf("the pool shows %v", content)
	}

	if resumed := must.Get(l.Control.Halt(ctx, false)); !halted.Halted || resumed.Halted || resumed.Head != halted.Head {
		t.Errorf("halted at %+v, resumed at %+v", halted, resumed)
	}
	if receipt := awaitReceipt(t, client, pause); receipt.TransactionIndex != 0 {
		t.Errorf("the highest tip came at index %d", receipt.TransactionIndex)
	}
	ledgertest.Eventually(t, "the whole pool", func() bool { return must.Get(client.NonceAt(ctx, user.address, nil)) == poolSize })
}

func TestTransactionThatOnlyTheLeaderHadNoRoomForIsStillIncluded(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Validators: 3, Alloc: funded(), Adjust: func(c *ledger.Config) {
		if c.ID == "validator-1" {
			c.PoolSize = 2
		}
	}})
	others := l.Nodes[1:]
	for _, node := range others {
		must.Get(node.Control.Lag(t.Context(), time.Millisecond)) // which leaves the lead to validator 1
	}
	l.Nodes[0].Await("to lead", func(s control.Status) bool { return s.Leader })
	must.Get(l.Control[:1].Halt(t.Context(), true))
	client, user := dial(t, others[0].HTTP), newWallet(0)
	var last *types.Transaction
	for range 6 {
		last = send(t, client, user.next())
	}
	must.Get(l.Control[:1].Halt(t.Context(), false))
	awaitReceipt(t, client, last)
}

func TestReorgDropsUsersForGoodAndReturnsTheRest(t *testing.T) {
	t.Parallel()
	user, bridge := newWallet(0), newWallet(1)
	l := ledgertest.Start(t, ledgertest.Options{Validators: 3, Followers: 1, Alloc: funded(), Adjust: func(c *ledger.Config) {
		c.Reorgs.Exempt = []common.Address{bridge.address}
	}})
	ctx, client, feed := t.Context(), dial(t, l.Nodes[3].WS), record(t, l.Control)
	logs := make(chan types.Log, 100)
	defer must.Get(client.SubscribeFilterLogs(ctx, ethereum.FilterQuery{}, logs)).Unsubscribe()
	sent := map[common.Hash]*types.Transaction{}
	for range 2 {
		var last *types.Transaction
		for _, w := range []*wallet{user, bridge, user, bridge, user, user} {
			last = send(t, client, w.next())
			sent[last.Hash()] = last
		}
		awaitReceipt(t, client, last)
	}
	halted := must.Get(l.Control.Halt(ctx, true))

	depth := int(halted.Head.Number)
	reorg := must.Get(l.Control.Reorg(ctx, control.Reorg{Depth: depth, DropShare: 0.5}))
	if len(reorg.Dropped) != 4 || len(reorg.Added) != depth || reorg.Returned+reorg.Waiting != 8 || reorg.Orphaned[depth-1] != halted.Head {
		t.Fatalf("evidence: %+v", reorg)
	}
	for removed := 0; removed < len(sent); {
		select {
		case log := <-logs:
			if log.Removed {
				removed++
			}
		case <-time.After(ledgertest.Patience):
			t.Fatalf("%d of %d logs were removed", removed, len(sent))
		}
	}
	all := feed.through(t, halted.Seq+1)
	if p := all[halted.Seq]; p.Replaced != depth || !slices.Equal(p.Dropped, reorg.Dropped) || p.Blocks[depth-1].Hash() != reorg.Added[depth-1].Hash || !p.Halted {
		t.Errorf("the feed's reorg: %+v", p)
	}
	orphanedLogs := 0
	for _, p := range record(t, l.Control).through(t, halted.Seq-1) { // a latecomer gets the orphans too
		for _, receipt := range p.Blocks[0].Receipts {
			orphanedLogs += len(receipt.Logs)
		}
	}
	if orphanedLogs != len(sent) {
		t.Errorf("the feed has %d orphaned logs, want %d", orphanedLogs, len(sent))
	}

	must.Get(l.Control.Halt(ctx, false))
	for _, node := range l.Nodes {
		node.Await("to see the reorg", func(s control.Status) bool { return s.Seq > halted.Seq })
		for _, hash := range reorg.Dropped {
			direct := dial(t, node.HTTP)
			expectError(t, direct.SendTransaction(ctx, sent[hash]), "dropped by a reorg")
			if status := statusOf(t, direct, hash); status.Status != "dropped" {
				t.Errorf("%s says %+v of a dropped transaction", node.Config.ID, status)
			}
		}
	}
	for _, hash := range reorg.Dropped {
		send(t, client, user.next(func(tx *types.DynamicFeeTx) { tx.Nonce, tx.To = sent[hash].Nonce(), &user.address }))
		delete(sent, hash)
	}
	for _, tx := range sent {
		awaitReceipt(t, client, tx)
	}
}

func TestReorgToAShorterOrLongerBranchHappensOnceForEachKey(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded()})
	ctx, follower := t.Context(), l.Nodes[1]
	client := dial(t, follower.HTTP)
	tx := send(t, client, newWallet(0).next())
	number := awaitReceipt(t, client, tx).BlockNumber.Uint64()
	follower.Await("to bury it", func(s control.Status) bool { return s.Head.Number >= number+2 })
	halted := must.Get(l.Control.Halt(ctx, true))

	for _, request := range []control.Reorg{
		{Depth: int(halted.Head.Number-number) + 1, ReplaceWith: 1, Key: "shorter"},
		{Depth: 1, ReplaceWith: 4, Key: "longer"},
	} {
		reorg := must.Get(l.Control.Reorg(ctx, request))
		head := reorg.Added[len(reorg.Added)-1]
		if len(reorg.Orphaned) != request.Depth || head.Number != number-1+uint64(request.ReplaceWith) || reorg.Returned != 1 {
			t.Fatalf("%s: %+v", request.Key, reorg)
		}
		if head.Time < halted.Head.Time || int64(head.Time) > time.Now().Unix() {
			t.Errorf("%s: the head's time went from %d to %d", request.Key, halted.Head.Time, head.Time)
		}
		if again := must.Get(l.Control.Reorg(ctx, request)); !slices.Equal(again.Added, reorg.Added) {
			t.Errorf("%s happened twice: %+v", request.Key, again)
		}
		if status := follower.Await("to follow", func(s control.Status) bool { return s.Head == head }); status.Produced != halted.Produced {
			t.Errorf("%s counts as production: %+v", request.Key, status)
		}
		if _, err := client.HeaderByNumber(ctx, new(big.Int).SetUint64(head.Number+1)); !errors.Is(err, ethereum.NotFound) {
			t.Errorf("%s: asking for the block above the head: %v", request.Key, err)
		}
		awaitReceipt(t, client, tx)
	}
}

func TestTheHeadNeverDipsDuringAReorgOfEqualLength(t *testing.T) {
	t.Parallel()
	const depth = 4
	l := ledgertest.Start(t, ledgertest.Options{Alloc: funded()})
	ctx, client := t.Context(), dial(t, l.Nodes[0].WS)
	l.Nodes[0].Await("to make blocks", func(s control.Status) bool { return s.Head.Number > depth })
	height := must.Get(l.Control.Halt(ctx, true)).Head.Number

	var done atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for !done.Load() {
				if got := min(must.Get(client.BlockNumber(ctx)), must.Get(client.HeaderByNumber(ctx, nil)).Number.Uint64()); got != height {
					t.Errorf("the head went from block %d to block %d", height, got)
					return
				}
			}
		})
	}
	for range 30 {
		must.Get(l.Control.Reorg(ctx, control.Reorg{Depth: depth}))
	}
	done.Store(true)
	readers.Wait()
}

func TestCatchUpFillsEveryMissedSlotAndThenFollowsTheClock(t *testing.T) {
	t.Parallel()
	const missed = 4
	l := ledgertest.Start(t, ledgertest.Options{Validators: 3, Alloc: funded()})
	ctx, node := t.Context(), l.Nodes[0]
	halted := must.Get(l.Control.Halt(ctx, true))
	client := dial(t, node.HTTP)
	tx := send(t, client, newWallet(0).next())
	ledgertest.Eventually(t, "slots to be missed", func() bool { return time.Now().Unix() >= int64(halted.Head.Time+missed) })

	resumed := must.Get(l.Control.CatchUp(ctx))
	level := node.Await("to catch up", func(s control.Status) bool { return s.Seq > resumed.Seq && !s.CatchUp })
	if level.CaughtUp < missed {
		t.Fatalf("it made up for %d slots, want %d or more", level.CaughtUp, missed)
	}
	for i := uint64(1); i <= level.CaughtUp; i++ {
		if header := must.Get(client.HeaderByNumber(ctx, new(big.Int).SetUint64(halted.Head.Number+i))); header.Time != halted.Head.Time+i {
			t.Errorf("missed block %d is stamped %d, want %d", i, header.Time, halted.Head.Time+i)
		}
	}
	awaitReceipt(t, client, tx)
	if later := node.Await("to go on", func(s control.Status) bool { return s.Seq > level.Seq }); later.CaughtUp != level.CaughtUp {
		t.Errorf("it never stopped catching up: %+v", later)
	}
}

func TestLaggingFollowerSeesEveryBlockLateAndStillAnswers(t *testing.T) {
	t.Parallel()
	const behind = 2 * time.Second
	l := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded()})
	ctx, follower, feed := t.Context(), l.Nodes[1], record(t, l.Control)
	if _, err := l.Nodes[0].Control.Lag(ctx, behind); err == nil {
		t.Error("the only validator agreed to lag")
	}
	heads := make(chan *types.Header, 100)
	defer must.Get(dial(t, follower.WS).SubscribeNewHead(ctx, heads)).Unsubscribe()
	must.Get(follower.Control.Lag(ctx, behind))
	awaitReceipt(t, dial(t, l.Nodes[0].HTTP), send(t, dial(t, follower.HTTP), newWallet(0).next()))
	halted := must.Get(l.Control.Halt(ctx, true))
	reorg := must.Get(l.Control.Reorg(ctx, control.Reorg{Depth: 1}))

	published := feed.through(t, halted.Seq+1)
	awaitHead := func(hash common.Hash, published time.Time) {
		for head := range heads {
			if head.Hash() == hash {
				if late := time.Since(published); late < behind {
					t.Errorf("block %d came only %s late", head.Number, late)
				}
				return
			}
		}
	}
	awaitHead(reorg.Orphaned[0].Hash, published[halted.Seq-2].At)
	awaitHead(reorg.Added[0].Hash, published[halted.Seq].At)
}

func TestLaggingLeaderHandsOverAndKeepsVoting(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Validators: 3})
	i, _, err := l.Control.Leader(t.Context())
	must.NoError(t, err)
	lagging, others := l.Nodes[i], slices.Delete(slices.Clone(l.Nodes), i, i+1)
	stuck := must.Get(lagging.Control.Lag(t.Context(), time.Hour))
	others[0].Await("to go on", func(s control.Status) bool { return s.Seq >= stuck.Seq+2 })
	others[0].Stop()
	alone := must.Get(others[1].Control.Status(t.Context()))
	ahead := others[1].Await("to go on with the lagging one's vote", func(s control.Status) bool { return s.Seq >= alone.Seq+2 })
	if number := must.Get(dial(t, lagging.HTTP).BlockNumber(t.Context())); number != stuck.Head.Number {
		t.Errorf("it went from block %d to %d", stuck.Head.Number, number)
	}
	must.Get(lagging.Control.Lag(t.Context(), 0))
	lagging.Await("to catch up", func(s control.Status) bool { return s.Seq > ahead.Seq })
}

func TestRandomReorgsKeepTheirDepthAndLoseNothing(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded(), Adjust: func(c *ledger.Config) {
		c.Reorgs = ledger.Reorgs{Every: c.Chain.BlockTime, Depth: [2]int{2, 3}}
	}})
	client := dial(t, l.Nodes[1].HTTP)
	tx := send(t, client, newWallet(0).next())
	for i, p := range record(t, l.Control).through(t, 8)[2:] {
		if isReorg := i%2 == 1; isReorg != (p.Replaced == 2 || p.Replaced == 3) {
			t.Errorf("entry %d replaces %d blocks", p.Seq, p.Replaced)
		}
	}
	awaitReceipt(t, client, tx)
}

func TestSubscriberThatStopsReadingDoesNotStallTheOthers(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Alloc: funded()})
	socket, response, err := websocket.DefaultDialer.Dial(l.Nodes[0].WS, nil)
	must.NoError(t, err)
	defer response.Body.Close()
	defer socket.Close()
	_ = socket.UnderlyingConn().(*net.TCPConn).SetReadBuffer(4096)
	for range 50 {
		must.NoError(t, socket.WriteJSON(json.RawMessage(`{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["logs",{}]}`)))
	}
	// Each block owes the socket 10 MB. go-ethereum would give up on it only after blocking for 10 s.
	client, user := dial(t, l.Nodes[0].WS), newWallet(0)
	heads := make(chan *types.Header, 100)
	defer must.Get(client.SubscribeNewHead(t.Context(), heads)).Unsubscribe()
	const limit = 7 * time.Second
	for range 4 {
		start := time.Now()
		receipt := awaitReceipt(t, client, send(t, client, user.next(func(tx *types.DynamicFeeTx) { tx.Data, tx.Gas = make([]byte, 100_000), 5_000_000 })))
		for announced := false; !announced; {
			select {
			case head := <-heads:
				announced = head.Hash() == receipt.BlockHash
			case <-time.After(limit - time.Since(start)):
				t.Fatalf("a block was not announced within %s", limit)
			}
		}
		if took := time.Since(start); took > limit {
			t.Fatalf("a block took %s to be announced", took)
		}
	}
}

func TestControlPortWantsTheToken(t *testing.T) {
	t.Parallel()
	node := ledgertest.Start(t, ledgertest.Options{}).Nodes[0].Control
	node.Token = "guess"
	if _, err := node.Status(t.Context()); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("got %v", err)
	}
}

func TestOsakaCapsATransactionsGas(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded(), Adjust: func(c *ledger.Config) { c.Chain.Fork = "osaka" }})
	client := dial(t, l.Nodes[1].HTTP)
	expectError(t, client.SendTransaction(t.Context(), newWallet(0).next(func(tx *types.DynamicFeeTx) { tx.Gas = params.MaxTxGas + 1 })), "gas limit too high")
	awaitReceipt(t, client, send(t, client, newWallet(0).next(func(tx *types.DynamicFeeTx) { tx.Gas = params.MaxTxGas })))
}
