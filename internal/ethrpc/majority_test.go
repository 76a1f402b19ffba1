package ethrpc_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
)

func TestOneNodeOfThreeDecidesNoAnswerOfTheMajority(t *testing.T) {
	t.Parallel()
	node := func(tagged int, result string) string {
		return serve(t, map[string]string{"eth_getBlockByNumber": block(tagged), "eth_call": result, "eth_getTransactionReceipt": "null"})
	}
	honest := node(50, `"0x01"`)
	for _, liar := range []string{node(51, `"0x02"`), node(51, "null")} {
		nodes := ethrpc.Majority(watched(t, liar, honest, honest))
		if header, err := nodes.HeaderByTag(t.Context(), "finalized"); err != nil || header.Number != 50 {
			t.Errorf("the tag is at %d, %v", header.Number, err)
		}
		if result, err := nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{50}); err != nil || string(result) != "\x01" {
			t.Errorf("the call gives %x, %v", result, err)
		}
		if _, err := nodes.Receipt(t.Context(), common.Hash{1}); !errors.Is(err, ethrpc.ErrNotFound) {
			t.Errorf("a receipt that nobody has gives %v", err)
		}
	}
}
