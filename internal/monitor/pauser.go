package monitor

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
)

const (
	pauseGas    = 80_000
	resendEvery = time.Second
	// raiseFactor is steep because each block that a thief keeps the pause out of is worth more than any fee.
	raiseFactor    = 4
	inspectEvery   = 30 * time.Second
	pausesToAfford = 20
)

// pauser gets a pause into one ledger. Unlike a coordinator's transactions it has no going rate to respect and no
// ceiling but the key's balance.
//
// SECURITY: it always uses the nonce of the head at which the bridge was seen running. If that head is stale, and a
// pause has gone in since, the ledger refuses this one. So a node that lags cannot undo the admin's resume.
type pauser struct {
	end     *end
	key     keys.Key
	opening *big.Int

	tip    *big.Int // nil while no pause is wanted
	bidAt  time.Time
	sentAt time.Time

	balance     *big.Int
	authorized  bool
	inspectedAt time.Time
}

func newPauser(end *end, key keys.Key, tipGwei uint64) *pauser {
	return &pauser{end: end, key: key, opening: new(big.Int).Mul(new(big.Int).SetUint64(tipGwei), big.NewInt(params.GWei))}
}

// rest ends the bidding.
func (p *pauser) rest() { p.tip, p.sentAt = nil, time.Time{} }

// insist offers the pause, and goes on offering it: a leader may fall, and take its pool along.
func (p *pauser) insist(ctx context.Context, now time.Time) error {
	head := p.end.head
	switch {
	case p.tip == nil:
		p.tip, p.bidAt = p.opening, now
	case blockOf(head).Time.After(p.bidAt): // A block was built after the bid, and without it.
		p.tip, p.bidAt = new(big.Int).Mul(p.tip, big.NewInt(raiseFactor)), now
	case now.Sub(p.sentAt) < resendEvery:
		return nil
	}
	p.sentAt = now

	nonce, err := p.end.Ledger.Nonce(ctx, p.key.Address(), head.Hash)
	if err != nil {
		return err
	}
	if p.balance, err = p.end.Ledger.Balance(ctx, p.key.Address(), head.Hash); err != nil {
		return err
	}
	feeCap := new(big.Int).Add(p.tip, new(big.Int).Lsh(head.BaseFee, 1))
	if most := new(big.Int).Div(p.balance, big.NewInt(pauseGas)); feeCap.Cmp(most) > 0 {
		feeCap = most
		if p.tip.Cmp(most) > 0 && most.Sign() > 0 {
			p.tip = most
		}
	}
	tx, err := keys.SignTx(p.key, &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(p.end.ChainID), Nonce: nonce, GasTipCap: p.tip, GasFeeCap: feeCap,
		Gas: pauseGas, To: &p.end.End.Bridge, Data: chain.Endpoint.PackPause(),
	})
	if err != nil {
		return err
	}
	// "Underpriced" means that a higher bid, from before a restart, is waiting already.
	if err := p.end.Ledger.Send(ctx, tx); err != nil && !chain.IsAlreadyKnown(err) && !chain.IsUnderpriced(err) {
		return fmt.Errorf("pause the %s: %w", p.end.side.Contract(), err)
	}
	return nil
}

// inspect learns, while there is time to put it right, whether a pause would go through.
func (p *pauser) inspect(ctx context.Context, now time.Time) error {
	if now.Sub(p.inspectedAt) < inspectEvery {
		return nil
	}
	at, account := p.end.head.Hash, p.key.Address()
	balance, err := p.end.Ledger.Balance(ctx, account, at)
	if err != nil {
		return err
	}
	authorized, err := chain.View(ctx, p.end.Ledger, p.end.End.Bridge, at, chain.Endpoint.PackIsMonitor(account), chain.Endpoint.UnpackIsMonitor)
	if err != nil {
		return err
	}
	p.balance, p.authorized, p.inspectedAt = balance, authorized, now
	return nil
}

// WantedBalance is what the pause key should hold: room for two raises, and a pause besides.
func (l Ledger) WantedBalance(baseFee *big.Int) *big.Int {
	price := new(big.Int).Mul(new(big.Int).SetUint64(l.PauseTipGwei), big.NewInt(params.GWei))
	return price.Mul(price.Add(price, baseFee), big.NewInt(pauseGas*pausesToAfford))
}
