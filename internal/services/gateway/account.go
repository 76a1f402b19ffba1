package gateway

import (
	"context"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
)

// account keeps an address's balances, so that neither a request nor a scrape has to ask a node.
type account struct {
	bridge  *client.Client
	address common.Address
	balance atomic.Pointer[client.Balance]
}

func (r *replica) newAccount(role string, key client.Key) *account {
	a := &account{bridge: r.bridge, address: key.Address()}
	a.export(r.Metrics, role)
	return a
}

func (a *account) refresh(ctx context.Context) error {
	balance, err := a.bridge.Balance(ctx, a.address)
	if err == nil {
		a.balance.Store(&balance)
	}
	return err
}

func (a *account) describe() *payments.Balances {
	b := a.balance.Load()
	if b == nil {
		return nil
	}
	return &payments.Balances{Dollars: b.Ashgrove.Tokens, Backed: b.Brindle.Tokens, AsOf: b.AsOf}
}
