package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
)

// account keeps an address's balances, so that neither a request nor a scrape has to ask a node.
type account struct {
	bridge  *sending.Client
	address common.Address
	balance atomic.Pointer[client.Balance]
	// sawBlocks is told the times of the two blocks, before their balances are kept.
	sawBlocks func(ashgrove, brindle time.Time)
}

func (w *Worker) newAccount(role string, key client.Key) *account {
	a := &account{bridge: w.Bridge, address: key.Address(), sawBlocks: func(_, _ time.Time) {}}
	a.export(w.Metrics, role)
	return a
}

func (a *account) refresh(ctx context.Context) error {
	balance, err := a.bridge.Balance(ctx, a.address)
	if err == nil {
		a.sawBlocks(balance.AsOf.AshgroveTime, balance.AsOf.BrindleTime)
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
