package client

import (
	"bytes"
	"context"
	"encoding/json"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/keys"
)

// abandonedAfterBlocks is long enough for a run that is still going to have raised its own fee.
const abandonedAfterBlocks = 2 * bumpAfterBlocks

// poolWatch is what the mempool held of one account, at the last block at which this client looked.
type poolWatch struct {
	mu     sync.Mutex
	nextAt uint64
	seen   map[common.Hash]bool
}

// speedUpEarlier raises the fees of the calls to the bridge that earlier runs have left in the mempool, between two nonces.
// It changes nothing else about them, and they must be included before a later nonce can be, so it cancels nothing.
//
// No standard call shows the mempool. If this fails, the payment waits, and its error names the nonce.
func (l *endpoint) speedUpEarlier(ctx context.Context, account SmartAccount, head ethrpc.Header, from, before uint64) {
	key := account.Key
	stored, _ := l.pools.LoadOrStore(key.Address(), new(poolWatch))
	watch := stored.(*poolWatch)
	watch.mu.Lock()
	defer watch.mu.Unlock()
	if head.Number < watch.nextAt {
		return
	}
	watch.nextAt = head.Number + abandonedAfterBlocks
	pool, err := ethrpc.Request[map[string]map[string]json.RawMessage](ctx, l.nodes, "txpool_contentFrom", key.Address())
	if err != nil {
		return
	}
	earlier := watch.seen
	watch.seen = map[common.Hash]bool{}
	for _, group := range pool { // pending, queued, and on some nodes those that cannot pay the base fee
		for _, text := range group {
			tx := new(types.Transaction)
			if tx.UnmarshalJSON(text) != nil || tx.Nonce() < from {
				continue
			}
			if watch.seen[tx.Hash()] = true; earlier[tx.Hash()] && tx.Nonce() < before && l.isCallOf(account, tx) {
				_ = l.speedUp(ctx, key, tx, head) // It is tried again at the next look.
			}
		}
	}
}

// isCallOf reports whether a transaction is one that this package could have sent for the account.
//
// SECURITY: without the check of the signature, a node could have the key sign any call that it made up.
func (l *endpoint) isCallOf(account SmartAccount, tx *types.Transaction) bool {
	signer, err := types.Sender(types.NewLondonSigner(bigOf(l.ChainID)), tx)
	if err != nil || signer != account.Key.Address() || tx.Type() != types.DynamicFeeTxType || tx.To() == nil {
		return false
	}
	approval := token.PackApprove(l.contract, new(big.Int))
	isApproval := *tx.To() == l.Token && bytes.HasPrefix(tx.Data(), approval[:len(approval)-common.HashLength])
	return *tx.To() == l.contract || isApproval || *tx.To() == account.Account && account.Account != signer
}

// speedUp sends the same call again, at today's price or at half as much again as it offered, whichever is more.
func (l *endpoint) speedUp(ctx context.Context, key Key, tx *types.Transaction, head ethrpc.Header) error {
	tip, err := l.nodes.SuggestTip(ctx)
	if err != nil {
		return err
	}
	limit := new(big.Int).Mul(bigOf(l.maxFeeGwei), big.NewInt(params.GWei))
	raise := func(price, offered *big.Int) *big.Int {
		if least := new(big.Int).Add(offered, new(big.Int).Rsh(offered, 1)); price.Cmp(least) < 0 {
			price = least
		}
		if price.Cmp(limit) > 0 {
			return limit
		}
		return price
	}
	tip = raise(tip.Add(tip, big.NewInt(minTipWei)), tx.GasTipCap())
	feeCap := raise(new(big.Int).Add(tip, new(big.Int).Lsh(head.BaseFee, 1)), tx.GasFeeCap())
	if feeCap.Cmp(tx.GasFeeCap()) <= 0 {
		return nil
	}
	faster, err := keys.SignTx(key, &types.DynamicFeeTx{
		ChainID: tx.ChainId(), Nonce: tx.Nonce(), GasTipCap: tip, GasFeeCap: feeCap, Gas: tx.Gas(),
		To: tx.To(), Value: tx.Value(), Data: tx.Data(), AccessList: tx.AccessList(),
	})
	if err != nil {
		return err
	}
	return l.nodes.Send(ctx, faster)
}
