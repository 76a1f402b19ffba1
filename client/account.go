package client

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Balance is what one address holds on both ledgers, as of their newest blocks.
type Balance struct {
	Address  common.Address `json:"address"`
	Ashgrove Holding        `json:"ashgrove"`
	Brindle  Holding        `json:"brindle"`
	// Owed is what the Vault holds for the address, because the token refused a payout to it. See PayDebt.
	Owed protocol.Amount `json:"owed"`
}

// Holding is what an address has on one ledger.
type Holding struct {
	Tokens  protocol.Amount `json:"tokens"`   // dollars on Ashgrove, backed tokens on Brindle
	CoinWei *big.Int        `json:"coin_wei"` // the native token, which pays for gas
}

// Balance reads an address's balances. A transfer that is still in flight appears in neither.
func (c *Client) Balance(ctx context.Context, address common.Address) (Balance, error) {
	balance := Balance{Address: address}
	read := func(l *endpoint, holding *Holding) func(context.Context) error {
		return func(ctx context.Context) error {
			head, err := l.head(ctx)
			if err == nil {
				holding.Tokens, err = l.amount(ctx, l.Token, head, token.PackBalanceOf(address))
			}
			if err == nil {
				holding.CoinWei, err = l.nodes.Balance(ctx, address, head.Hash)
			}
			if err == nil && l == c.ashgrove {
				balance.Owed, err = l.owed(ctx, head, address)
			}
			return err
		}
	}
	if err := c.ashgrove.nodes.Parallel(ctx, read(c.ashgrove, &balance.Ashgrove), read(c.brindle, &balance.Brindle)); err != nil {
		return Balance{}, fmt.Errorf("read the balances of %s: %w", address, err)
	}
	return balance, nil
}

// PayDebt makes the Vault pay a creditor all that it owes it, which works once the dollar's issuer has stopped
// blocking that address. Anyone may call it, and the payer spends only gas. A debt that is larger than the room under
// the caps takes several transactions, and the call fails while the caps have no room at all.
func (c *Client) PayDebt(ctx context.Context, payer Key, creditor common.Address) (Sent, error) {
	l, asked := c.ashgrove, false
	head, ours, err := l.transact(ctx, payer, idempotentCall{
		next: func(ethrpc.Header) (step, error) {
			return step{Call: Call{To: l.contract, Data: vault.PackPayDebt(creditor)}}, nil
		},
		done: func(head ethrpc.Header) (bool, error) {
			owed, err := l.owed(ctx, head, creditor)
			if err == nil && owed == 0 && !asked {
				return false, refuse("the Vault owes %s nothing", creditor)
			}
			asked = true
			return owed == 0, err
		},
	})
	if err != nil {
		return Sent{}, err
	}
	var paid types.Log
	record, err := l.Creditor(ctx, head.Hash, creditor)
	if err == nil {
		paid, err = l.LastPayment(ctx, record)
	}
	if err != nil {
		return Sent{}, fmt.Errorf("the debt is gone, but its payment was not found: %w", err)
	}
	return Sent{Tx: paid.TxHash, Repeat: !slices.Contains(ours, paid.TxHash)}, nil
}

func (l *endpoint) owed(ctx context.Context, head ethrpc.Header, creditor common.Address) (protocol.Amount, error) {
	return l.amount(ctx, l.contract, head, vault.PackOwed(creditor))
}

// amount calls a view function that returns a number of tokens. An unlimited allowance becomes the largest Amount.
func (l *endpoint) amount(ctx context.Context, contract common.Address, head ethrpc.Header, input []byte) (protocol.Amount, error) {
	value, err := bridge.View(ctx, l.nodes, contract, head.Hash, input, token.UnpackBalanceOf)
	switch {
	case err != nil:
		return 0, err
	case !value.IsUint64():
		return math.MaxUint64, nil
	}
	return protocol.Amount(value.Uint64()), nil
}

// flag calls a view function that returns a boolean.
func (l *endpoint) flag(ctx context.Context, contract common.Address, head ethrpc.Header, input []byte) (bool, error) {
	return bridge.View(ctx, l.nodes, contract, head.Hash, input, token.UnpackPaused)
}
