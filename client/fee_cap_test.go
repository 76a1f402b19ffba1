package client

import (
	"math/big"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/must"
)

// An earlier run has left a batch that offers 20 gwei, and the base fee is now 50. Geth's cap of 1 ETH would let the batch offer 70.
func TestAStuckBatchIsSpedUpWithinTheNodesFeeCap(t *testing.T) {
	key, contract, baseFee := evmtest.Key(1), common.Address{0xb}, big.NewInt(50*params.GWei)
	batch := must.Get(keys.SignTx(key, &types.DynamicFeeTx{
		ChainID: common.Big1, GasTipCap: common.Big1, GasFeeCap: big.NewInt(20 * params.GWei), Gas: 14_200_000, To: &contract, Data: aPayment,
	}))
	var replaced atomic.Bool
	l := stubEndpoint(t, 1, func(tx *types.Transaction) error {
		err := bridgetest.FeeCap(1)(tx)
		replaced.CompareAndSwap(false, err == nil && tx.Nonce() == 0 && tx.GasFeeCap().Cmp(baseFee) >= 0)
		return err
	}, batch)
	l.contract = contract
	var sent attempts
	call := idempotentCall{next: func(ethrpc.Header) (step, error) { return step{}, nil }}
	for block := range uint64(60) {
		_ = l.attempt(t.Context(), accountOf(key), call, ethrpc.Header{Number: block, BaseFee: baseFee}, &sent) // The cap refuses some.
	}
	if !replaced.Load() {
		t.Errorf("after 60 blocks: %v", sent.blocked)
	}
}
