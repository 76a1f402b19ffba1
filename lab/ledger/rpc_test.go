package ledger_test

import (
	"encoding/json"
	"math/big"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

func TestEveryNodeServesAWallet(t *testing.T) {
	t.Parallel()
	l := ledgertest.Start(t, ledgertest.Options{Validators: 3, Followers: 1, Alloc: funded()})
	ctx, user := t.Context(), newWallet(0)
	for i, node := range l.Nodes {
		client := dial(t, []string{node.HTTP, node.WS}[i%2])
		node.Await("to be level", func(control.Status) bool { return must(client.NonceAt(ctx, user.address, nil)) == user.nonce })
		if progress := must(client.SyncProgress(ctx)); progress != nil {
			t.Errorf("%s is ready, but eth_syncing says %+v", node.Config.ID, progress)
		}
		gas := must(client.EstimateGas(ctx, ethereum.CallMsg{From: user.address, To: &counter, Data: []byte{1}}))
		tip := must(client.SuggestGasTipCap(ctx))
		tx := send(t, client, user.next(func(tx *types.DynamicFeeTx) { tx.Gas, tx.GasTipCap = gas, tip }))
		if nonce := must(client.PendingNonceAt(ctx, user.address)); nonce != user.nonce {
			t.Errorf("pending nonce %d, want %d", nonce, user.nonce)
		}
		if found, _, err := client.TransactionByHash(ctx, tx.Hash()); err != nil || found.Hash() != tx.Hash() {
			t.Errorf("the transaction just sent is not found: %v", err)
		}

		receipt := awaitReceipt(t, client, tx)
		byRange := must(client.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: common.Big0, Addresses: []common.Address{counter}}))
		byHash := must(client.FilterLogs(ctx, ethereum.FilterQuery{BlockHash: &receipt.BlockHash}))
		receipts := must(client.BlockReceipts(ctx, rpc.BlockNumberOrHashWithHash(receipt.BlockHash, true)))
		if len(byRange) != i+1 || len(byHash) != 1 || len(receipts) != 1 || receipt.Status != types.ReceiptStatusSuccessful {
			t.Errorf("%s: %d logs by range, %d by hash, %d receipts, status %d", node.Config.ID, len(byRange), len(byHash), len(receipts), receipt.Status)
		}
		before := must(client.CallContract(ctx, ethereum.CallMsg{To: &counter}, new(big.Int).Sub(receipt.BlockNumber, common.Big1)))
		after := must(client.CallContractAtHash(ctx, ethereum.CallMsg{To: &counter}, receipt.BlockHash))
		if int(before[31]) != i || int(after[31]) != i+1 {
			t.Errorf("the counter went from %d to %d, want %d to %d", before[31], after[31], i, i+1)
		}
		if fees := must(client.FeeHistory(ctx, 2, nil, []float64{50})); len(fees.BaseFee) != 3 {
			t.Errorf("fee history: %+v", fees)
		}
		if err := client.SendTransaction(ctx, tx); err == nil || !strings.Contains(err.Error(), "nonce too low") {
			t.Errorf("sending an included transaction again: %v", err)
		}
	}

	var receipt types.Receipt
	largest := user.next(func(tx *types.DynamicFeeTx) { tx.Data, tx.Gas = make([]byte, 127*1024), 5_000_000 })
	err := dial(t, l.Nodes[3].HTTP).Client().Call(&receipt, "eth_sendRawTransactionSync", hexutil.Bytes(must(largest.MarshalBinary())), 60_000)
	if err != nil || receipt.TxHash != largest.Hash() {
		t.Errorf("a 127 KB transaction through a follower: %v", err)
	}
}

func TestHaltedLedgerFillsItsPoolSaysSoAndThenOrdersByTip(t *testing.T) {
	t.Parallel()
	const poolSize = 20
	l := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded(), Adjust: func(c *ledger.Config) { c.PoolSize = poolSize }})
	ctx, client, user := t.Context(), dial(t, l.Nodes[1].HTTP), newWallet(0)
	halted := must(l.Control.Halt(ctx, true))

	batch := make([]rpc.BatchElem, poolSize+1)
	for i := range batch {
		batch[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(must(user.next().MarshalBinary()))}, Result: new(common.Hash)}
	}
	if err := client.Client().BatchCall(batch); err != nil {
		t.Fatal(err)
	}
	for i, call := range batch {
		if full := call.Error != nil && strings.Contains(call.Error.Error(), "txpool is full"); full != (i == poolSize) || (!full && call.Error != nil) {
			t.Errorf("transaction %d: %v", i, call.Error)
		}
	}
	pause := send(t, client, newWallet(1).next(func(tx *types.DynamicFeeTx) { tx.GasTipCap = big.NewInt(50 * params.GWei) }))
	if _, pending, err := client.TransactionByHash(ctx, pause.Hash()); err != nil || !pending {
		t.Errorf("pending %t, error %v", pending, err)
	}

	if resumed := must(l.Control.Halt(ctx, false)); !halted.Halted || resumed.Halted || resumed.Head != halted.Head {
		t.Errorf("halted at %+v, resumed at %+v", halted, resumed)
	}
	if receipt := awaitReceipt(t, client, pause); receipt.TransactionIndex != 0 {
		t.Errorf("the highest tip came at index %d", receipt.TransactionIndex)
	}
	ledgertest.Eventually(t, "the whole pool", func() bool { return must(client.NonceAt(ctx, user.address, nil)) == poolSize })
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
		must(node.Control.Lag(t.Context(), time.Millisecond)) // which leaves the lead to validator 1
	}
	l.Nodes[0].Await("to lead", func(s control.Status) bool { return s.Leader })
	must(l.Control[:1].Halt(t.Context(), true))
	client, user := dial(t, others[0].HTTP), newWallet(0)
	var last *types.Transaction
	for range 6 {
		last = send(t, client, user.next())
	}
	must(l.Control[:1].Halt(t.Context(), false))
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
	defer must(client.SubscribeFilterLogs(ctx, ethereum.FilterQuery{}, logs)).Unsubscribe()
	sent := map[common.Hash]*types.Transaction{}
	for range 2 {
		var last *types.Transaction
		for _, w := range []*wallet{user, bridge, user, bridge, user, user} {
			last = send(t, client, w.next())
			sent[last.Hash()] = last
		}
		awaitReceipt(t, client, last)
	}
	halted := must(l.Control.Halt(ctx, true))

	depth := int(halted.Head.Number)
	reorg := must(l.Control.Reorg(ctx, control.Reorg{Depth: depth, DropShare: 0.5}))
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

	must(l.Control.Halt(ctx, false))
	for _, node := range l.Nodes {
		node.Await("to see the reorg", func(s control.Status) bool { return s.Seq > halted.Seq })
		for _, hash := range reorg.Dropped {
			direct := dial(t, node.HTTP)
			if err := direct.SendTransaction(ctx, sent[hash]); err == nil || !strings.Contains(err.Error(), "dropped by a reorg") {
				t.Errorf("%s, sent a dropped transaction: %v", node.Config.ID, err)
			}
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

func TestLaggingFollowerSeesEveryBlockLateAndStillAnswers(t *testing.T) {
	t.Parallel()
	const behind = 2 * time.Second
	l := ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded()})
	ctx, follower, feed := t.Context(), l.Nodes[1], record(t, l.Control)
	if _, err := l.Nodes[0].Control.Lag(ctx, behind); err == nil {
		t.Error("the only validator agreed to lag")
	}
	heads := make(chan *types.Header, 100)
	defer must(dial(t, follower.WS).SubscribeNewHead(ctx, heads)).Unsubscribe()
	must(follower.Control.Lag(ctx, behind))
	awaitReceipt(t, dial(t, l.Nodes[0].HTTP), send(t, dial(t, follower.HTTP), newWallet(0).next()))
	halted := must(l.Control.Halt(ctx, true))
	reorg := must(l.Control.Reorg(ctx, control.Reorg{Depth: 1}))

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
	check(t, err)
	lagging, others := l.Nodes[i], slices.Delete(slices.Clone(l.Nodes), i, i+1)
	stuck := must(lagging.Control.Lag(t.Context(), time.Hour))
	others[0].Await("to go on", func(s control.Status) bool { return s.Seq >= stuck.Seq+2 })
	others[0].Stop()
	alone := must(others[1].Control.Status(t.Context()))
	ahead := others[1].Await("to go on with the lagging one's vote", func(s control.Status) bool { return s.Seq >= alone.Seq+2 })
	if number := must(dial(t, lagging.HTTP).BlockNumber(t.Context())); number != stuck.Head.Number {
		t.Errorf("it went from block %d to %d", stuck.Head.Number, number)
	}
	must(lagging.Control.Lag(t.Context(), 0))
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
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	defer socket.Close()
	_ = socket.UnderlyingConn().(*net.TCPConn).SetReadBuffer(4096)
	for range 50 {
		if err := socket.WriteJSON(json.RawMessage(`{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["logs",{}]}`)); err != nil {
			t.Fatal(err)
		}
	}
	// Each block owes the socket 10 MB. go-ethereum would give up on it only after blocking for 10 s.
	client, user := dial(t, l.Nodes[0].WS), newWallet(0)
	heads := make(chan *types.Header, 100)
	defer must(client.SubscribeNewHead(t.Context(), heads)).Unsubscribe()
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
