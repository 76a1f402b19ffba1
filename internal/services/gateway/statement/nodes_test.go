package statement_test

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/statement"
)

// opNode has one block of an OP Stack chain: a system transaction, one of the treasury, and one of the sponsor that reverted.
type opNode struct{}

func (opNode) ChainId() string { return "0xa" } //nolint:revive,staticcheck // The method's name is the request's.

func (opNode) GetBlockByNumber(string, bool) json.RawMessage {
	return fmt.Appendf(nil, `{"hash": %q, "transactions": [{"hash": %q, "from": %q, "type": "0x7e", "nonce": "0x0"},
		{"hash": %q, "from": %q, "nonce": "0x5", "value": "0x64"}, {"hash": %q, "from": %q, "nonce": "0x0", "value": "0x64"}]}`,
		common.Hash{9}, common.Hash{1}, suspect, common.Hash{2}, own, common.Hash{3}, shop)
}

func (opNode) GetTransactionReceipt(tx common.Hash) json.RawMessage {
	outcome := map[common.Hash]string{{2}: `"status": "0x1", "l1Fee": "0x7"`, {3}: `"status": "0x0"`}[tx]
	return fmt.Appendf(nil, `{"blockHash": %q, "gasUsed": "0xa", "effectiveGasPrice": "0x3", %s}`, common.Hash{9}, outcome)
}

func TestATransactionCostsItsGasAndDataAndKeepsItsValueIfItReverts(t *testing.T) {
	node := rpc.NewServer()
	must.NoError(t, node.RegisterName("eth", opNode{}))
	server := httptest.NewServer(node)
	defer server.Close()
	nodes := ethrpc.DialQuorum(10, server.URL, server.URL+"/second", server.URL+"/third")
	defer nodes.Close()
	var got string
	for _, tx := range must.Get(statement.NewLedger(nodes, common.Address{}).Transactions(t.Context(), 1, []common.Address{own, shop})) {
		got += fmt.Sprintln(tx.Account == own, tx.Nonce, tx.Gas, tx.Value, tx.HasReverted)
	}
	if got != "true 5 37 100 false\nfalse 0 30 0 true\n" {
		t.Errorf("the transactions are\n%s", got)
	}
}
