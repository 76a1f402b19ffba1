// Package counterfeiter cashes in backed tokens that a broken destination has made from nothing.
//
// It burns them in the largest transfers of lane 0, as fast as the Vault's caps would pay them. Of the dollars that
// reach it on Ashgrove it deposits half on another route, so that money goes onward from the broken one.
package counterfeiter

import (
	"context"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	largestBatch = 500
	lookEvery    = 200 * time.Millisecond
)

var (
	size                 = scenario.LaneLimits[0] * scenario.Unit
	token, vault, minter = bindings.NewDollarToken(), bindings.NewVault(), bindings.NewMinter()
)

// Counterfeiter is one broken route's attacker.
type Counterfeiter struct {
	Route protocol.Deployment
	// Onward is the Vault of the route that half of the money goes on to, or zero if there is no other.
	Onward common.Address
	// Accounts are the attacker's on the two ledgers, which have one address.
	Accounts [2]*Account
	// Caps are those of the route's Vault.
	Caps protocol.CapLimits

	given, burned, sentOnward atomic.Uint64
}

// Give says that the destination's next block makes it an amount of tokens. It burns the first of them in that very block,
// as one who controls the ledger would.
func (c *Counterfeiter) Give(amount uint64) { c.given.Add(amount) }

// Tally returns what it has had burned and deposited, in base units. What it got is for the checker to say.
func (c *Counterfeiter) Tally() (burned, sentOnward uint64) {
	return c.burned.Load(), c.sentOnward.Load()
}

// Burn goes on until ctx ends.
func (c *Counterfeiter) Burn(ctx context.Context) {
	account, began := c.Accounts[protocol.Brindle], time.Now()
	ashgroveID := new(big.Int).SetUint64(c.Route.Ashgrove.ChainID)
	for ok := true; ok; ok = service.Sleep(ctx, lookEvery) {
		allowed := min(uint64(c.Caps.Daily), uint64(float64(c.Caps.Burst)*(1+time.Since(began).Seconds()/c.Caps.Refill.Seconds())))
		c.burned.Add(account.spend(ctx, min(allowed, c.given.Load())-c.burned.Load(), c.Route.Brindle.Bridge, func(batch bindings.Batch) []byte {
			return minter.PackBurnMany(ashgroveID, batch)
		}))
	}
}

// SendOnward goes on until ctx ends.
func (c *Counterfeiter) SendOnward(ctx context.Context) {
	account, dollar := c.Accounts[protocol.Ashgrove], c.Route.Ashgrove.Token
	for isApproved := false; c.Onward != (common.Address{}) && service.Sleep(ctx, lookEvery); {
		if !isApproved {
			isApproved = slices.Contains(account.call(ctx, dollar, token.PackApprove(c.Onward, math.MaxBig256)), true)
			continue
		}
		// What it keeps is to equal what it has sent on.
		if balance, err := account.balance(ctx, dollar); err == nil && balance > c.sentOnward.Load() {
			c.sentOnward.Add(account.spend(ctx, (balance-c.sentOnward.Load())/2, c.Onward, func(batch bindings.Batch) []byte {
				return vault.PackDepositMany(0, batch)
			}))
		}
	}
}

// spend sends itself an amount through the bridge, in batches, and returns how much of that a block took.
func (a *Account) spend(ctx context.Context, amount uint64, bridge common.Address, pack func(bindings.Batch) []byte) (spent uint64) {
	var inputs [][]byte
	var sums []uint64
	for amount >= scenario.Unit && len(inputs) < mostAtOnce {
		each := min(size, amount)
		count := min(amount/each, largestBatch)
		payments := slices.Repeat(protocol.AppendPayment(nil, a.address, protocol.Amount(each)), int(count))
		inputs, sums = append(inputs, pack(bindings.Batch{Groups: []bindings.Group{{Payments: payments}}})), append(sums, count*each)
		amount -= count * each
	}
	for i, succeeded := range a.call(ctx, bridge, inputs...) {
		if succeeded {
			spent += sums[i]
		}
	}
	return spent
}
