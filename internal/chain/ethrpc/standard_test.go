package ethrpc_test

import (
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
)

// Some hosted endpoints refuse the method, and some nodes report progress although they are current.
func TestANodeNeedNotSayThatItHasSynced(t *testing.T) {
	t.Parallel()
	for _, reply := range []string{refuses("the method eth_syncing does not exist/is not available"), `{"result":{"currentBlock":"0x5"}}`} {
		url := provider(t, func(w http.ResponseWriter, request string) {
			if strings.Contains(request, "eth_syncing") {
				fmt.Fprint(w, reply)
			} else {
				fmt.Fprintf(w, `{"result":%s}`, block(5))
			}
		})
		if head, err := ethrpc.Dial(chainID, url).Head(t.Context()); err != nil || head.Number != 5 {
			t.Errorf("after %s, the head is %d: %v", reply, head.Number, err)
		}
	}
}

// The specification of eth_estimateGas allows only a number or a tag, and Besu before 26.10 takes nothing else.
func TestGasIsEstimatedAtABlocksNumber(t *testing.T) {
	t.Parallel()
	node := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
		switch {
		case !strings.Contains(request, "eth_estimateGas"):
			fmt.Fprintf(w, `{"result":%s}`, block(5))
		case strings.Contains(request, `},"0x5"]`):
			fmt.Fprint(w, `{"result":"0x5208"}`)
		default:
			fmt.Fprint(w, refuses("Invalid block param (block not found)"))
		}
	}))
	for _, state := range []string{"unknown", "the head"} {
		if gas, err := node.EstimateGas(t.Context(), ethereum.CallMsg{}, common.Hash{5}); err != nil || gas != 21_000 {
			t.Errorf("at a block that is %s, the estimate is %d: %v", state, gas, err)
		}
		_, _ = node.Head(t.Context())
	}
}

// answering is a node that gives one reply to everything.
func answering(t *testing.T, reply string) *ethrpc.Node {
	return ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, _ string) { fmt.Fprint(w, reply) }))
}

func TestNullMeansNoLogsOnlyFromANodeThatHasTheBlock(t *testing.T) {
	t.Parallel()
	for header, want := range map[string]error{block(5): nil, "null": ethrpc.ErrNotFound} {
		node := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
			if strings.Contains(request, "eth_getLogs") {
				fmt.Fprint(w, `{"result":null}`)
			} else {
				fmt.Fprintf(w, `{"result":%s}`, header)
			}
		}))
		for _, query := range []ethereum.FilterQuery{{BlockHash: &common.Hash{5}}, {FromBlock: big.NewInt(1), ToBlock: big.NewInt(5)}} {
			if logs, err := node.Logs(t.Context(), query); len(logs) > 0 || !errors.Is(err, want) {
				t.Errorf("where the block is %s, it gave %v: %v", header, logs, err)
			}
		}
	}
}

func TestNullFromBeforeABlockArrivedDoesNotHideItsLogs(t *testing.T) {
	t.Parallel()
	log := must.Get(types.Log{Topics: []common.Hash{{2}}}.MarshalJSON())
	for _, query := range []ethereum.FilterQuery{{BlockHash: &common.Hash{5}}, {FromBlock: big.NewInt(1), ToBlock: big.NewInt(5)}} {
		var hasBlock atomic.Bool
		node := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
			switch {
			case !strings.Contains(request, "eth_getLogs"):
				fmt.Fprintf(w, `{"result":%s}`, block(5))
			case hasBlock.Swap(true):
				fmt.Fprintf(w, `{"result":[%s]}`, log)
			default:
				fmt.Fprint(w, `{"result":null}`)
			}
		}))
		if logs, err := node.Logs(t.Context(), query); len(logs) != 1 || err != nil {
			t.Errorf("it gave %v: %v", logs, err)
		}
	}
}

func TestALogsTimeMayBeANumber(t *testing.T) {
	t.Parallel()
	log := types.Log{
		Address: common.Address{1}, Topics: []common.Hash{{2}}, Data: []byte{3}, BlockNumber: 4, TxHash: common.Hash{5}, TxIndex: 6,
		BlockHash: common.Hash{7}, BlockTimestamp: 255, Index: 8, Removed: true,
	}
	text, query := string(must.Get(log.MarshalJSON())), ethereum.FilterQuery{BlockHash: &log.BlockHash}
	for written, want := range map[string]uint64{`"0xff"`: 255, "255": 255, "null": 0} {
		log.BlockTimestamp, log.Index = want, 6<<24|8
		logs, err := answering(t, `{"result":[`+strings.Replace(text, `"0xff"`, written, 1)+`]}`).Logs(t.Context(), query)
		if err != nil || !reflect.DeepEqual(logs, []types.Log{log}) {
			t.Errorf("with the time %s, it gave %+v: %v", written, logs, err)
		}
	}
	for _, field := range []string{"address", "topics", "data", "transactionHash"} {
		if _, err := answering(t, `{"result":[`+strings.Replace(text, field, "other", 1)+`]}`).Logs(t.Context(), query); err == nil {
			t.Errorf("a log without its %s was taken", field)
		}
	}
}

// Some nodes ignore "input", and others refuse a call that has both names.
func TestACallsBytesAreNamedData(t *testing.T) {
	t.Parallel()
	node := ethrpc.Dial(chainID, provider(t, func(w http.ResponseWriter, request string) {
		if !strings.Contains(request, `"data":"0x01"`) || strings.Contains(request, `"input"`) {
			t.Errorf("it sent %s", request)
		}
		fmt.Fprint(w, `{"result":"0x"}`)
	}))
	must.Get(node.Call(t.Context(), ethereum.CallMsg{Data: []byte{1}}, common.Hash{5}))
}

func TestEachClientsRevertIsUnderstood(t *testing.T) {
	t.Parallel()
	const nethermind = `"code":-32015,"message":"VM execution error.","data":`
	for reply, want := range map[string]struct {
		isRevert, isBare bool
		text             string
	}{
		`"code":3,"message":"failed","data":"0xd93c0665"`: {isRevert: true, text: "EnforcedPause()"},
		nethermind + `"Reverted 0xd93c0665"`:              {isRevert: true, text: "EnforcedPause()"},
		nethermind + `"revert: not allowed"`:              {isRevert: true, text: "not allowed"},
		nethermind + `"revert"`:                           {isRevert: true, isBare: true},
		nethermind + `"Reverted 0x"`:                      {isRevert: true, isBare: true},
		nethermind + `"Missing trie node"`:                {text: "Missing trie node"},
	} {
		_, err := answering(t, `{"error":{`+reply+`}}`).Call(t.Context(), ethereum.CallMsg{}, common.Hash{5})
		if ethrpc.IsRevert(err) != want.isRevert || ethrpc.IsOutOfGas(err) != want.isBare || !strings.Contains(fmt.Sprint(bridge.Explain(err)), want.text) {
			t.Errorf("%s gave %v", reply, bridge.Explain(err))
		}
	}
}
