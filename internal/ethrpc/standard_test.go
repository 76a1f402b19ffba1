package ethrpc_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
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
