package following

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// A relayer has wrapped a deposit in a transaction that logs more than the node will send. The node gives everything else.
func TestADepositIsFoundInATransactionWhoseReceiptIsTooLarge(t *testing.T) {
	if found, err := receiptWithout(t, "eth_getTransactionReceipt"); err != nil || found.Status != 1 || len(found.events) != 1 {
		t.Fatalf("%+v, %v", found, err)
	}
}

// The bridge's own logs of that block are too large as well.
func TestADepositIsFoundWhenItsReceiptAndItsBlockAreTooLarge(t *testing.T) {
	if found, err := receiptWithout(t, "eth_getTransactionReceipt", "eth_getLogs"); err != nil || found.Status != 1 || len(found.events) != 1 {
		t.Fatalf("%+v, %v", found, err)
	}
}

func receiptWithout(t *testing.T, tooLarge ...string) (*receipt, error) {
	chain := bridgetest.New(protocol.Deposits, [3]uint32{1, 2, 3})
	head := chain.Mine(10)
	logs := must.Get(chain.Logs(t.Context(), ethereum.FilterQuery{FromBlock: common.Big1, ToBlock: common.Big1}))
	return receiptOf(t.Context(), limited(t, chain.Bridge(), map[common.Hash]ethrpc.Header{logs[0].TxHash: head}, tooLarge...), logs[0].TxHash)
}

// A contract wallet's transaction has succeeded without its deposit. On the branch that has replaced the node's, it may have one.
func TestATransactionIsSaidToHaveSentNothingOnlyIfThatIsFinalOrCurrent(t *testing.T) {
	t.Parallel()
	w, tx := audittest.NewDeep(t, [3]uint32{1, 2, 3}, enginetest.Sender), common.Hash{7}
	w.Ashgrove.Pass(3)
	blocks := map[common.Hash]ethrpc.Header{tx: w.Ashgrove.Tip().Header}
	for _, want := range []error{reading.ErrCannotTell, reading.ErrUnknown} {
		// These nodes stamp every block with zero, so none is current.
		c := clientOf(w, limited(t, w.End(protocol.Ashgrove), blocks).Ledger.Nodes, limited(t, w.End(protocol.Brindle), nil).Ledger.Nodes)
		c.Ledgers[protocol.Ashgrove].MaxHeadAge = reading.DefaultMaxHeadAge
		if _, err := c.Status(t.Context(), tx); !errors.Is(err, want) || errors.Is(err, reading.ErrUnknown) != errors.Is(want, reading.ErrUnknown) {
			t.Errorf("it gives %v, and not %v", err, want)
		}
		w.Ashgrove.Pass(2)
	}
}

// limited looks at a ledger through a node whose replies to some methods are too large, unless they name chunks, serial numbers, tables, fills or repairs.
func limited(t *testing.T, end bridge.Bridge, blocks map[common.Hash]ethrpc.Header, tooLarge ...string) *reading.View {
	answer := func(ctx context.Context, method string, params []json.RawMessage) (result any, err error) {
		var first struct {
			To                 *common.Address
			Data               hexutil.Bytes
			Topics             [][]common.Hash
			FromBlock, ToBlock hexutil.Uint64
		}
		var tx common.Hash
		var number hexutil.Uint64
		for _, into := range []any{&first, &tx, &number} {
			if len(params) > 0 {
				_ = json.Unmarshal(params[0], into)
			}
		}
		isRare := len(first.Topics) == 1 && slices.Contains([]common.Hash{bridge.RepairedTopic, bridge.FilledTopic}, first.Topics[0][0]) ||
			len(first.Topics) == 2 && first.Topics[0][0] == bridge.RecipientsTopic
		isTooLarge := slices.Contains(tooLarge, method) && !isRare && (len(first.Topics) < 3 || len(first.Topics[2]) == 0)
		isOfPayments := len(first.Topics) > 0 && slices.Equal(first.Topics[0], []common.Hash{bridge.DebtPaidTopic})
		if isTooLarge && !isOfPayments {
			return nil, errors.New("response too large")
		}
		head := must.Get(end.RPC.Head(ctx))
		switch method {
		case "eth_chainId":
			return "0x1", nil
		case "eth_getBlockByNumber":
			if string(params[0]) != `"latest"` {
				head, err = end.RPC.HeaderByNumber(ctx, uint64(number))
			}
			return map[string]any{"number": hexutil.Uint64(head.Number), "hash": head.Hash, "parentHash": head.Parent}, err
		case "eth_getTransactionByHash":
			if _, ok := blocks[tx]; !ok {
				return nil, nil
			}
			return map[string]any{"blockNumber": hexutil.Uint64(blocks[tx].Number), "blockHash": blocks[tx].Hash}, nil
		case "eth_getTransactionReceipt": // It has logged nothing.
			if block, ok := blocks[tx]; ok {
				return map[string]any{"blockNumber": hexutil.Uint64(block.Number), "blockHash": block.Hash, "status": "0x1", "logs": []any{}}, nil
			}
			return nil, nil
		case "eth_call":
			output, err := end.RPC.Call(ctx, ethereum.CallMsg{To: first.To, Data: first.Data}, head.Hash)
			return hexutil.Bytes(output), err
		case "eth_getLogs":
			query := ethereum.FilterQuery{Addresses: end.Sources(), Topics: first.Topics}
			logs, err := end.RPC.Logs(ctx, reading.Between(query, uint64(first.FromBlock), uint64(first.ToBlock)))
			if isTooLarge && len(logs) > 0 {
				err = errors.New("response too large")
			}
			return append([]types.Log{}, logs...), err
		}
		return false, nil
	}
	var serving sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serving.Lock()
		defer serving.Unlock()
		var request struct {
			Method string
			Params []json.RawMessage
		}
		_ = json.NewDecoder(r.Body).Decode(&request)
		result, err := answer(r.Context(), request.Method, request.Params)
		reply := map[string]any{"result": result}
		if err != nil {
			reply = map[string]any{"error": map[string]any{"code": -32003, "message": err.Error()}}
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	t.Cleanup(server.Close)
	l := enginetest.LedgerOf(end.End, protocol.Ashgrove, ethrpc.DialQuorum(1, server.URL))
	t.Cleanup(l.Nodes.Close)
	return must.Get(l.Look(t.Context()))
}

// A random history has blocks of many transactions, debts and repairs. Each transaction must show the events of its own logs.
func TestEveryTransactionIsReadByChunksAsItsReceiptWouldBe(t *testing.T) {
	t.Parallel()
	random, w := rand.New(rand.NewPCG(1, 2)), audittest.New(t, enginetest.Sender)
	for round := range 4 {
		for range 1 + random.IntN(4) {
			for range 1 + random.IntN(3) {
				amount := protocol.Amount(1+random.IntN(3)) * []protocol.Amount{1, 20_000 * protocol.Unit}[random.IntN(2)]
				deposit := bindings.IVaultDeposit{Recipient: enginetest.Sender, Amount: reading.BigOf(uint64(amount)), Ref: reading.Text("").Ref()}
				deposit.Ref = common.Hash{}
				for range 1 + random.IntN(30) {
					w.Ashgrove.Submit(evmtest.Tx{From: enginetest.Sender, To: audittest.Deployment.Ashgrove.Bridge, Data: bridge.Endpoint.PackDeposit(deposit)})
				}
			}
			w.Ashgrove.MinePending(w.Ashgrove.Tip().Time + 12)
			w.Ashgrove.Wait(600)
			w.Send(protocol.Payouts, enginetest.Sender, enginetest.Sender, protocol.Unit)
		}
		if w.Relay(); round == 1 {
			park(w, 3, true)
			w.Ashgrove.Wait(600)
			w.Repair()
			w.Resume()
			w.Issue(reading.Token.PackUnBlacklist(enginetest.Creditor))
		}
	}
	for _, side := range protocol.Sides {
		end, blocks, want := w.End(side), map[common.Hash]ethrpc.Header{}, map[common.Hash][]uint{}
		for _, block := range w.Source(side.Outbound()).Blocks {
			for _, log := range block.Logs {
				if blocks[log.TxHash] = block.Header; slices.Contains(end.Sources(), log.Address) &&
					slices.Contains([]common.Hash{bridge.QueuedTopic, bridge.DeliveredTopic, bridge.DebtPaidTopic}, log.Topics[0]) {
					want[log.TxHash] = append(want[log.TxHash], log.Index)
				}
			}
		}
		l := limited(t, end, blocks, "eth_getTransactionReceipt", "eth_getLogs")
		if side == protocol.Ashgrove {
			s := Snapshot{Destination: l, payments: map[common.Address]*debtPayments{}}
			if first, err := s.debtPayment(t.Context(), enginetest.Creditor, 1); err != nil || first.Serial != 1 {
				t.Errorf("the first of the creditor's 2 payments is %+v: %v", first, err)
			}
		}
		for _, tx := range slices.SortedFunc(maps.Keys(blocks), common.Hash.Cmp) {
			block := blocks[tx]
			if isCrowded := len(w.Source(side.Outbound()).Blocks[block.Number].Logs) > 20; len(want[tx]) < 2 && random.IntN(40) > 0 && (isCrowded || random.IntN(5) > 0) {
				continue // A sample will do.
			}
			found, err := receiptOf(t.Context(), l, tx)
			if err != nil {
				t.Fatalf("%s, block %d: %v", side, block.Number, err)
			}
			var got []uint
			for _, event := range found.events {
				if event.Log.Topics[0] != bridge.ParkedTopic {
					got = append(got, event.Log.Index)
				}
			}
			if got = slices.Compact(got); !slices.Equal(got, want[tx]) {
				t.Errorf("%s, block %d: logs %v, want %v", side, block.Number, got, want[tx])
			}
		}
	}
}
