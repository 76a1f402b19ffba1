package ethrpc_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
)

func TestOneNodeOfThreeCannotRefuseATransaction(t *testing.T) {
	t.Parallel()
	refusing := func(reason string) string {
		return provider(t, func(w http.ResponseWriter, _ string) {
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":%q}}`, reason)
		})
	}
	send := func(others string) error {
		nodes := ethrpc.Dial(chainID, refusing("insufficient funds"), others, others)
		t.Cleanup(nodes.Close)
		return ethrpc.Median(nodes).Send(t.Context(), types.NewTx(new(types.DynamicFeeTx)))
	}
	if err := send(serve(t, map[string]string{"eth_sendRawTransaction": `"0x"`})); err != nil {
		t.Errorf("two nodes take it, and yet: %v", err)
	}
	if err := send(refusing("transaction underpriced")); !ethrpc.IsUnderpriced(err) {
		t.Errorf("two nodes want a higher fee, and yet: %v", err)
	}
}
