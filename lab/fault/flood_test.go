package fault

import (
	"errors"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
)

// pickyNode refuses nonce 1 until it has been offered three times, and makes a block as soon as it can.
type pickyNode struct {
	mu     sync.Mutex
	offers int
	pool   map[uint64]common.Hash
	next   uint64
	blocks map[common.Hash]*common.Hash
}

func (*pickyNode) ChainId() hexutil.Uint64 { return 1 } //nolint:revive,staticcheck // the method's name in JSON-RPC

func (n *pickyNode) GetTransactionByHash(hash common.Hash) inclusion {
	n.mu.Lock()
	defer n.mu.Unlock()
	return inclusion{n.blocks[hash]}
}

func (n *pickyNode) SendRawTransaction(raw hexutil.Bytes) (common.Hash, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	tx := new(types.Transaction)
	must.Do(tx.UnmarshalBinary(raw))
	if tx.Nonce() == 1 {
		if n.offers++; n.offers < 3 {
			return common.Hash{}, errors.New("txpool is full")
		}
	}
	n.pool[tx.Nonce()] = tx.Hash()
	for block := tx.Hash(); n.pool[n.next] != (common.Hash{}); n.next++ {
		n.blocks[n.pool[n.next]] = &block
	}
	return tx.Hash(), nil
}

func TestAFloodHoldsBackItsFirstNonceUntilTheRestAreTaken(t *testing.T) {
	server := rpc.NewServer()
	must.NoError(t, server.RegisterName("eth", &pickyNode{pool: map[uint64]common.Hash{}, blocks: map[common.Hash]*common.Hash{}}))
	node := httptest.NewServer(server)
	defer node.Close()
	f := flooding{act: &act{evidence: map[string]any{}}, nodes: ethrpc.DialQuorum(1, node.URL).BestEffort()}
	defer f.nodes.Close()
	_, err := f.land(t.Context(), []*types.Transaction{types.NewTx(&types.LegacyTx{}), types.NewTx(&types.LegacyTx{Nonce: 1})})
	must.NoError(t, err)
}
