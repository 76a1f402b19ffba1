package ethrpc_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// scripted returns a ledger whose newest block has one transfer.
func scripted(f *testing.F) (*bridgetest.FakeChain, ethrpc.Header, types.Log) {
	ledger := bridgetest.New(protocol.Deposits, [3]uint32{1, 2, 3})
	ledger.Status.Signers = []common.Address{{1}, {2}, {3}}
	head := ledger.Mine(10)
	logs, err := ledger.Logs(f.Context(), ethereum.FilterQuery{BlockHash: &head.Hash})
	if err != nil {
		f.Fatal(err)
	}
	return ledger, head, logs[0]
}

// Whatever a node answers, each request ends in an error or in a value that is safe to use.
func FuzzNodeReplies(f *testing.F) {
	ledger, _, log := scripted(f)
	logText, _ := log.MarshalJSON()
	for _, result := range []string{
		"null", `"0x5"`, `"0x"`, "[null]", block(5), "[" + string(logText) + "]", `{"blockNumber":"0x1","status":"0x1"}`,
		`null,"error":{"code":3,"message":"execution reverted","data":"0xd93c0665"}`, `"`,
	} {
		f.Add(result)
	}
	var answer atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request rpcRequest
		_ = json.NewDecoder(r.Body).Decode(&request)
		if request.Method == "eth_chainId" {
			fmt.Fprint(w, healthyReply(request))
		} else {
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, answer.Load())
		}
	}))
	f.Cleanup(server.Close)
	nodes := ethrpc.Dial(chainID, server.URL)
	contract, at := bridge.Bridge{RPC: nodes, End: ledger.Bridge().End}, common.Hash{1}

	f.Fuzz(func(t *testing.T, result string) {
		answer.Store(result)
		// A reply that is cut short is retried for seconds, and the fuzzer gives up on an input after ten.
		began := time.Now()
		soon := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			t.Cleanup(cancel)
			return ctx
		}
		defer func() {
			if took := time.Since(began); took > 10*time.Second {
				t.Errorf("one input took %s", took)
			}
		}()
		usable := func(value *big.Int, err error) {
			if err == nil && (value == nil || value.Sign() < 0 || value.BitLen() > 256) {
				t.Errorf("%s passed for a sum of wei", value)
			}
		}
		head, err := nodes.Head(soon())
		usable(head.BaseFee, err)
		head, err = nodes.HeaderByHash(soon(), at)
		usable(head.BaseFee, err)
		usable(nodes.Balance(soon(), common.Address{}, at))
		usable(nodes.SuggestTip(soon()))

		logs, _ := nodes.Logs(soon(), ethereum.FilterQuery{BlockHash: &at})
		for i := range logs {
			_, _ = contract.ParseQueued(&logs[i])
		}
		_, _ = contract.Status(soon(), at)
		_, _ = nodes.Nonce(soon(), common.Address{}, at)
		_, _ = nodes.Receipt(soon(), at)
		_ = nodes.Send(soon(), types.NewTx(&types.DynamicFeeTx{}))
	})
}

// parrot answers every call alike, and refuses every query for logs.
type parrot struct {
	ethrpc.Client
	output []byte
}

func (p parrot) Call(context.Context, ethereum.CallMsg, common.Hash) ([]byte, error) {
	return p.output, nil
}

func (parrot) Logs(context.Context, ethereum.FilterQuery) ([]types.Log, error) {
	return nil, errors.New("no logs")
}

type revert []byte

func (revert) Error() string    { return "execution reverted" }
func (r revert) ErrorData() any { return hexutil.Encode(r) }

func FuzzContractAnswers(f *testing.F) {
	ledger, head, _ := scripted(f)
	end := ledger.Bridge().End
	output, err := ledger.Call(f.Context(), ethereum.CallMsg{To: &end.Reader, Data: bridge.Reader.PackStatus(end.Inbox)}, head.Hash)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(output)
	f.Add(append(bridge.Endpoint.GetABI().Errors["AmountOutOfRange"].ID.Bytes()[:4], make([]byte, 96)...))

	f.Fuzz(func(t *testing.T, output []byte) {
		ctx, contract := t.Context(), bridge.Bridge{RPC: parrot{output: output}, End: end}
		// A length inside the answer must not make more of it than there is.
		status, err := contract.Status(ctx, head.Hash)
		if err == nil && len(status.Signers) > len(output)/common.HashLength {
			t.Errorf("%d signers came out of %d bytes", len(status.Signers), len(output))
		}
		if err == nil && (status.Finality().Current[0] == 0 || status.CheckpointSize == 0) {
			t.Errorf("%+v passed for a status", status)
		}
		if !ethrpc.IsRevert(bridge.Explain(revert(output))) {
			t.Error("the revert was lost in explaining it")
		}
	})
}

func FuzzQueuedLogs(f *testing.F) {
	ledger, _, log := scripted(f)
	f.Add(fmt.Appendf(nil, "%s%s%s%s", log.Topics[0][:], log.Topics[1][:], log.Topics[2][:], log.Topics[3][:]), log.Data)

	f.Fuzz(func(t *testing.T, topics, data []byte) {
		log := types.Log{Address: log.Address, Data: data, BlockNumber: log.BlockNumber}
		for ; len(topics) >= common.HashLength; topics = topics[common.HashLength:] {
			log.Topics = append(log.Topics, common.Hash(topics))
		}
		_, _ = ledger.Bridge().Decode([]types.Log{log})
		run, err := ledger.Bridge().ParseQueued(&log)
		if err != nil {
			return
		}
		if run.Lane < 0 || run.Lane >= protocol.Lanes || len(run.Entries) == 0 || len(run.Entries) > protocol.ChunkSize ||
			run.At(run.End.Count).Position != run.End {
			t.Errorf("%+v passed for a run", run)
		}
	})
}

func TestPagesEndOnTheLongestRange(t *testing.T) {
	failed := false
	for _, err := range ethrpc.PagesBackward(t.Context(), parrot{}, ethereum.FilterQuery{}, 0, math.MaxUint64) {
		failed = err != nil
	}
	if !failed {
		t.Fatal("the node's refusal was not reported")
	}
}
