package client

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Balance is what one address has on both ledgers, at their newest blocks.
type Balance struct {
	Address  common.Address `json:"address"`
	Ashgrove Holding        `json:"ashgrove"`
	Brindle  Holding        `json:"brindle"`
	// Owed is what the Vault holds for the address, because the dollar refused to pay it. See PayDebt.
	Owed protocol.Amount `json:"owed"`
}

// Holding is what an address has on one ledger.
type Holding struct {
	Tokens  protocol.Amount `json:"tokens"`   // dollars on Ashgrove, backed tokens on Brindle
	CoinWei *big.Int        `json:"coin_wei"` // for gas
}

// Balance reads an address's balances. Money on its way across is in neither.
func (c *Client) Balance(ctx context.Context, address common.Address) (Balance, error) {
	balance := Balance{Address: address}
	for l, holding := range map[*ledger]*Holding{c.ashgrove: &balance.Ashgrove, c.brindle: &balance.Brindle} {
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
		if err != nil {
			return Balance{}, fmt.Errorf("read the balances of %s: %w", address, err)
		}
	}
	return balance, nil
}

// PayDebt makes the Vault pay a creditor all that it owes it, which works once the dollar's issuer has stopped
// blocking that address. Anyone may do it; the payer gives only the gas.
func (c *Client) PayDebt(ctx context.Context, payer Key, creditor common.Address) (Sent, error) {
	l, asked := c.ashgrove, false
	head, ours, err := l.transact(ctx, payer, errand{
		to: l.contract, data: vault.PackPayDebt(creditor),
		done: func(head chain.Header) (bool, error) {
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
	paid, err := l.newest(ctx, l.filter(debtPaidTopic, addressTopic(creditor)), l.DeployedAt, head.Number,
		func(*types.Log) (bool, error) { return true, nil })
	if err != nil {
		return Sent{}, fmt.Errorf("the debt is gone, but its payment was not found: %w", err)
	}
	return Sent{Tx: paid.TxHash, Repeat: !slices.Contains(ours, paid.TxHash)}, nil
}

func (l *ledger) owed(ctx context.Context, head chain.Header, creditor common.Address) (protocol.Amount, error) {
	return l.amount(ctx, l.contract, head, vault.PackOwed(creditor))
}

func (l *ledger) fee(ctx context.Context, head chain.Header) (*big.Int, error) {
	return chain.View(ctx, l.nodes, l.contract, head.Hash, chain.Endpoint.PackFee(), chain.Endpoint.UnpackFee)
}

// amount calls a view that returns a number of tokens. An unlimited allowance becomes the largest Amount.
func (l *ledger) amount(ctx context.Context, contract common.Address, head chain.Header, input []byte) (protocol.Amount, error) {
	value, err := chain.View(ctx, l.nodes, contract, head.Hash, input, token.UnpackBalanceOf)
	switch {
	case err != nil:
		return 0, err
	case !value.IsUint64():
		return math.MaxUint64, nil
	}
	return protocol.Amount(value.Uint64()), nil
}

// flag calls a view that returns a boolean.
func (l *ledger) flag(ctx context.Context, contract common.Address, head chain.Header, input []byte) (bool, error) {
	return chain.View(ctx, l.nodes, contract, head.Hash, input, token.UnpackPaused)
}
