package reading

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Balance is what one address holds on both ledgers.
type Balance struct {
	Address  common.Address `json:"address"`
	Ashgrove Holding        `json:"ashgrove"`
	Brindle  Holding        `json:"brindle"`
	// Owed is what the Escrow holds for the address, because the token refused a payout to it. See PayDebt.
	Owed protocol.Amount `json:"owed"`
	// Worth is what the backed tokens and Owed would really pay together, once a loss has been shared.
	Worth *protocol.Amount `json:"worth,omitempty"`
	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf `json:"as_of"`
}

// Holding is what an address has on one ledger.
type Holding struct {
	Tokens  protocol.Amount `json:"tokens"`   // dollars on Ashgrove, backed tokens on Brindle
	CoinWei *big.Int        `json:"coin_wei"` // the native token, which pays for gas
}

// Balance reads an address's balances. A transfer that is still in flight appears on neither ledger.
func (c *Reader) Balance(ctx context.Context, address common.Address) (Balance, error) {
	balance, err := Read(ctx, c, func(both Views) (Balance, error) { return both.balance(ctx, address) })
	if err != nil {
		return Balance{}, fmt.Errorf("read the balances of %s: %w", address, err)
	}
	return balance, nil
}

func (both Views) balance(ctx context.Context, address common.Address) (Balance, error) {
	if err := both.Behind(); err != nil {
		return Balance{}, err
	}
	balance, ashgrove := Balance{Address: address, AsOf: both.AsOf()}, both[protocol.Ashgrove]
	var state LedgerState
	tasks := []ethrpc.Task{
		func(ctx context.Context) (err error) {
			state, err = ashgrove.State(ctx)
			return err
		},
		func(ctx context.Context) (err error) {
			balance.Owed, err = ashgrove.Amount(ctx, ashgrove.Custodian, bridge.Escrow.PackOwed(address))
			return err
		},
	}
	for side, holding := range []*Holding{&balance.Ashgrove, &balance.Brindle} {
		v := both[side]
		tasks = append(tasks, func(ctx context.Context) (err error) {
			holding.Tokens, err = v.Amount(ctx, v.Token, Token.PackBalanceOf(address))
			return v.Named(err)
		}, func(ctx context.Context) (err error) {
			holding.CoinWei, err = v.RPC.Balance(ctx, address, v.Head.Hash)
			return v.Named(err)
		})
	}
	err := both.Together(ctx, tasks...)
	balance.Worth = SharedOf(bridge.Ratio(state.Books.Ratio), balance.Brindle.Tokens+balance.Owed)
	return balance, err
}
