package client

import (
	"bytes"
	"context"
	"encoding/json"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/keys"
)

// abandonedAfterBlocks is long enough for a run that is still going to have raised its own fee.
const abandonedAfterBlocks = 2 * bumpAfterBlocks

// maxFeeCuts is how many fees are tried at once against a node's cap.
const maxFeeCuts = 4

// poolTimeout is how long each node has to show its mempool.
const poolTimeout = 5 * time.Second

// byNonceMethod is served by some nodes that have no txpool methods.
const byNonceMethod = "eth_getTransactionBySenderAndNonce"

// poolWatch is what the mempool held of one account, at the last block at which this client looked.
type poolWatch struct {
	mu     sync.Mutex
	nextAt uint64
	seen   map[common.Hash]bool
}

// speedUpEarlier raises the fees of the calls to the bridge that earlier runs have left in the mempool, between two nonces.
// It changes nothing else about them, and they must be included before a later nonce can be, so it cancels nothing.
//
// No standard call shows the mempool, except by a hash that the client remembers. If this fails, the payment waits, and
// its error names the nonce.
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
	earlier := watch.seen
	watch.seen = map[common.Hash]bool{}
	for nonce, tx := range l.pooled(ctx, key.Address(), from) {
		if tx == nil || nonce < from {
			continue
		}
		if watch.seen[tx.Hash()] = true; earlier[tx.Hash()] && nonce < before && l.isCallOf(account, tx) {
			_ = l.speedUp(ctx, key, tx, head, nonce == from) // It is tried again at the next look.
		}
	}
}

// pooled returns the best offer that the nodes hold for each of an account's nonces, or nil where they hold different calls.
//
// SECURITY: a node may still hold a call that the account has cancelled. A higher fee for it would replace what took its place.
func (l *endpoint) pooled(ctx context.Context, account common.Address, front uint64) map[uint64]*types.Transaction {
	reading, cancel := context.WithTimeout(ctx, poolTimeout)
	defer cancel()
	best := map[uint64]*types.Transaction{}
	var atFront []json.RawMessage
	var remembered *types.Transaction
	var asking sync.WaitGroup
	asking.Go(func() {
		atFront = ethrpc.RequestAll[json.RawMessage](reading, l.pool, byNonceMethod, account, hexutil.Uint64(front))
	})
	asking.Go(func() { remembered = l.remembered(reading, account, front) })
	pools := ethrpc.RequestAll[map[string]map[uint64]json.RawMessage](reading, l.pool, "txpool_contentFrom", account)
	asking.Wait()
	for _, text := range atFront {
		if bytes.HasPrefix(text, []byte("{")) { // Some give only a hash.
			pools = append(pools, map[string]map[uint64]json.RawMessage{"pending": {front: text}})
		}
	}
	for _, pool := range pools {
		for _, group := range pool { // pending, queued, and on some nodes those that cannot pay the base fee
			for nonce, text := range group {
				tx := new(types.Transaction)
				switch other, found := best[nonce]; {
				case tx.UnmarshalJSON(text) != nil || tx.Nonce() != nonce || found && (other == nil || !isSameCall(tx, other)):
					best[nonce] = nil
				case !found || tx.GasFeeCapCmp(other) > 0:
					best[nonce] = tx
				}
			}
		}
	}
	if _, isShown := best[front]; !isShown && remembered != nil && l.isUnrefused(ctx, account, remembered) {
		best[front] = remembered
	}
	return best
}

// isUnrefused offers a transaction again, and reports whether some node has it now, and none refused it.
//
// SECURITY: a provider may give a transaction by its hash after it was replaced. Its mempool then refuses to take it back.
// An empty mempool would take it, so the others are asked first.
func (l *endpoint) isUnrefused(ctx context.Context, account common.Address, tx *types.Transaction) bool {
	if l.pool.MayBeDisplaced(ctx, poolTimeout, account, tx) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, poolTimeout)
	defer cancel()
	return l.pool.Unrefused(ctx, tx)
}

// remembered asks by hash for what this client has signed with a nonce, and returns the best offer that no node denies.
//
// SECURITY: a node that lacks it may hold a wallet's replacement, which cannot be seen.
func (l *endpoint) remembered(ctx context.Context, account common.Address, nonce uint64) (best *types.Transaction) {
	hashes := l.pendingOf(account).prune(nonce)
	shown := make([]*types.Transaction, len(hashes))
	var asking sync.WaitGroup
	for i, hash := range hashes {
		asking.Go(func() { shown[i] = l.pool.Undenied(ctx, hash) })
	}
	asking.Wait()
	for _, tx := range shown {
		if tx != nil && tx.Nonce() == nonce && (best == nil || tx.GasFeeCapCmp(best) > 0) {
			best = tx
		}
	}
	return best
}

func isSameCall(a, b *types.Transaction) bool {
	return a.To() != nil && b.To() != nil && *a.To() == *b.To() && a.Value().Cmp(b.Value()) == 0 && bytes.Equal(a.Data(), b.Data())
}

// offersEnough reports whether a transaction would pay the tip that the node suggests, also if the base fee rose by half.
func offersEnough(tx *types.Transaction, tip *big.Int, head ethrpc.Header) bool {
	needed := new(big.Int).Add(head.BaseFee, new(big.Int).Rsh(head.BaseFee, 1))
	return tx.GasTipCapIntCmp(tip) >= 0 && tx.GasFeeCapIntCmp(needed.Add(needed, tip)) >= 0
}

// isCallOf reports whether a transaction is one that this package could have sent for the account. Whoever sent any other
// may be watching its hash, and might pay again if that vanished.
//
// SECURITY: without the check of the signature, a node could have the key sign any call that it made up.
func (l *endpoint) isCallOf(account SmartAccount, tx *types.Transaction) bool {
	signer, err := types.Sender(types.NewLondonSigner(bigOf(l.ChainID)), tx)
	if err != nil || signer != account.Key.Address() || tx.Type() != types.DynamicFeeTxType || tx.To() == nil {
		return false
	}
	ofVault, ofMinter := vault.GetABI().Methods, minter.GetABI().Methods
	isWrapped := account.Account != signer && *tx.To() == account.Account // Each kind of account wraps a call in its own way.
	for _, plain := range []abi.Method{ofVault["deposit"], ofMinter["burn"], token.GetABI().Methods["transfer"]} {
		if isWrapped && bytes.Contains(tx.Data(), plain.ID) { // It may be bundled with an approval.
			return false
		}
	}
	approval := token.PackApprove(l.contract, new(big.Int))
	makes := func(to common.Address, start []byte) bool {
		if isWrapped {
			return bytes.Contains(tx.Data(), to[:]) && bytes.Contains(tx.Data(), start)
		}
		return *tx.To() == to && bytes.HasPrefix(tx.Data(), start)
	}
	for _, method := range []abi.Method{ofVault["depositFor"], ofVault["depositMany"], ofVault["payDebt"], ofMinter["burnFor"], ofMinter["burnMany"]} {
		if makes(l.contract, method.ID) {
			return true
		}
	}
	return makes(l.Token, approval[:len(approval)-common.HashLength])
}

// speedUp sends the same call again, at today's price or at half as much again as it offered, whichever is more.
// One that is not the account's next may be waiting only for its turn, so it is left alone if it offers enough.
func (l *endpoint) speedUp(ctx context.Context, key Key, tx *types.Transaction, head ethrpc.Header, isNext bool) error {
	tip, err := ethrpc.Median(l.pool).SuggestTip(ctx)
	if err != nil || !isNext && offersEnough(tx, tip, head) {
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
	// SECURITY: a node that refuses every fee can cause only a few signatures.
	for tries := 0; tries < maxFeeCuts && feeCap.Cmp(tx.GasFeeCap()) > 0; tries++ {
		if tip.Cmp(feeCap) > 0 {
			tip = feeCap
		}
		var faster *types.Transaction
		if faster, err = keys.SignTx(key, &types.DynamicFeeTx{
			ChainID: tx.ChainId(), Nonce: tx.Nonce(), GasTipCap: tip, GasFeeCap: feeCap, Gas: tx.Gas(),
			To: tx.To(), Value: tx.Value(), Data: tx.Data(), AccessList: tx.AccessList(),
		}); err != nil {
			return err
		}
		hashes := l.pendingOf(key.Address())
		hashes.add(faster)
		if err = ethrpc.Median(l.pool).Send(ctx, faster); err == nil { // The node that took it may keep it to itself.
			err = ethrpc.OverFeeCapOfMost(ctx, l.pool, faster)
		} else if ethrpc.IsRefusal(err) && !ethrpc.IsAlreadyKnown(err) {
			hashes.remove(faster)
		}
		if !ethrpc.IsOverFeeCap(err) {
			break
		}
		// An offer under the base fee would only make the next replacement dearer.
		if feeCap = new(big.Int).Div(costUnder(err, feeCap, tx.Gas()), bigOf(tx.Gas())); feeCap.Cmp(head.BaseFee) <= 0 {
			break
		}
	}
	return err
}

// costUnder returns the most to offer for gas in all, once a node's fee cap has refused a price.
func costUnder(refusal error, price *big.Int, gas uint64) *big.Int {
	cost := new(big.Int).Mul(price, bigOf(gas))
	if stated := ethrpc.StatedFeeCap(refusal); stated != nil && stated.Cmp(cost) < 0 {
		return stated
	}
	return cost.Sub(cost, new(big.Int).Rsh(cost, 2))
}
