package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
)

const (
	// A transaction that this many blocks have passed over is offered again, at a higher price.
	patienceBlocks = 3
	// spareGas covers storage that was warm or set when gas was estimated, and is not when the call runs.
	spareGas  = 60_000
	minTipWei = params.GWei / 1_000
)

// errand is a call whose effect can happen only once, so that sending it too often costs only gas.
type errand struct {
	to        common.Address
	data      []byte
	transfers int // how many of the bridge's fees go with it
	// nonce is set if it is what keeps the effect from repeating. Otherwise any nonce will do.
	nonce *uint64
	// done reads the effect from the ledger. No receipt is trusted with that, since any of several may have had it.
	done func(chain.Header) (bool, error)
}

// attempts are the transactions sent for one errand.
type attempts struct {
	hashes []common.Hash
	// Of the last one that a node accepted:
	nonce, block uint64
	accepted     bool
}

// transact sends an errand until it is done. It returns a head that shows so, and the transactions that it sent.
// Unlike a coordinator's account, a user's is shared with other programs, so each nonce comes from the pool.
func (l *ledger) transact(ctx context.Context, key Key, e errand) (chain.Header, []common.Hash, error) {
	var sent attempts
	var seen common.Hash
	var trouble error
	for {
		head, err := l.head(ctx)
		if err == nil && head.Hash != seen {
			var done bool
			if done, err = e.done(head); done && err == nil {
				return head, sent.hashes, nil
			}
			if err == nil {
				seen, err = head.Hash, l.push(ctx, key, e, head, &sent)
			}
		}
		trouble = cmp.Or(err, trouble)
		switch {
		case err != nil && len(sent.hashes) == 0:
			return head, nil, err
		case errors.Is(err, ErrRefused):
			return head, nil, refusedAgain(err)
		case !service.Sleep(ctx, pollEvery):
			return head, nil, fmt.Errorf("%w: %w", ErrUnconfirmed, errors.Join(ctx.Err(), trouble))
		}
	}
}

// push offers the errand, unless the last offer deserves more time.
func (l *ledger) push(ctx context.Context, key Key, e errand, head chain.Header, sent *attempts) error {
	included, err := l.nodes.Nonce(ctx, key.Address(), head.Hash)
	if err != nil {
		return err
	}
	outstanding := sent.accepted && included <= sent.nonce
	if outstanding && head.Number < sent.block+patienceBlocks {
		return nil
	}
	unsigned, err := l.draft(ctx, key.Address(), e, head, len(sent.hashes))
	if err != nil {
		return err
	}

	l.sending.Lock()
	defer l.sending.Unlock()
	if unsigned.Nonce, err = l.nextNonce(ctx, key.Address()); err != nil {
		return err
	}
	if e.nonce != nil {
		unsigned.Nonce = *e.nonce
	} else if outstanding {
		unsigned.Nonce = min(unsigned.Nonce, sent.nonce) // Replace it, or fill a gap that a reorg left before it.
	}
	tx, err := keys.SignTx(key, unsigned)
	if err != nil {
		return err
	}
	if !slices.Contains(sent.hashes, tx.Hash()) {
		sent.hashes = append(sent.hashes, tx.Hash())
	}
	if err := l.nodes.Send(ctx, tx); err != nil && !chain.IsAlreadyKnown(err) {
		return err
	}
	sent.nonce, sent.block, sent.accepted = tx.Nonce(), head.Number, true
	return nil
}

// draft tries the errand out and prices it, by half more for each earlier offer.
func (l *ledger) draft(ctx context.Context, from common.Address, e errand, head chain.Header, offers int) (*types.DynamicFeeTx, error) {
	fee, err := l.fee(ctx, head)
	if err != nil {
		return nil, err
	}
	value := fee.Mul(fee, big.NewInt(int64(e.transfers)))
	coin, err := l.nodes.Balance(ctx, from, head.Hash)
	if err != nil {
		return nil, err
	}
	if coin.Cmp(value) <= 0 {
		return nil, refuse("%s has no coin on %s to pay for gas", from, l.name)
	}
	gas, err := l.estimate(ctx, ethereum.CallMsg{From: from, To: &e.to, Data: e.data, Value: value}, head)
	if err != nil {
		return nil, err
	}
	tip, err := l.nodes.SuggestTip(ctx)
	if err != nil {
		return nil, err
	}

	limit := new(big.Int).Mul(bigOf(l.maxFeeGwei), big.NewInt(params.GWei))
	if head.BaseFee.Cmp(limit) > 0 {
		return nil, refuse("gas on %s costs more than the %d gwei that max_fee_gwei allows", l.name, l.maxFeeGwei)
	}
	tip.Add(tip, big.NewInt(minTipWei))
	feeCap := new(big.Int).Add(tip, new(big.Int).Lsh(head.BaseFee, 1))
	for _, price := range []*big.Int{tip, feeCap} {
		for range offers {
			price.Add(price, new(big.Int).Rsh(price, 1))
		}
		if price.Cmp(limit) > 0 {
			price.Set(limit)
		}
	}
	unsigned := &types.DynamicFeeTx{
		ChainID: bigOf(l.ChainID), GasTipCap: tip, GasFeeCap: feeCap, Gas: gas, To: &e.to, Value: value, Data: e.data,
	}
	if cost := types.NewTx(unsigned).Cost(); coin.Cmp(cost) < 0 {
		return nil, refuse("%s has %s wei on %s, and gas may cost %s", from, coin, l.name, cost)
	}
	return unsigned, nil
}

// estimate runs a call at the very block in which the errand was found undone, so a revert cannot mean "done".
func (l *ledger) estimate(ctx context.Context, call ethereum.CallMsg, head chain.Header) (uint64, error) {
	message := map[string]any{"from": call.From, "to": call.To, "input": hexutil.Bytes(call.Data), "value": (*hexutil.Big)(call.Value)}
	gas, err := chain.Request[hexutil.Uint64](ctx, l.nodes, "eth_estimateGas", message, map[string]any{"blockHash": head.Hash})
	if chain.IsRevert(err) {
		return 0, refuse("%s would reject it: %w", l.name, chain.Explain(err))
	}
	return uint64(gas+gas/8) + spareGas, err
}

// nextNonce is the first nonce that neither a block nor the pool has used.
func (l *ledger) nextNonce(ctx context.Context, account common.Address) (uint64, error) {
	nonce, err := chain.Request[hexutil.Uint64](ctx, l.nodes, "eth_getTransactionCount", account, "pending")
	return uint64(nonce), err
}
