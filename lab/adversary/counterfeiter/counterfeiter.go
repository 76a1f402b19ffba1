// Package counterfeiter cashes in backed tokens that a broken destination has made from nothing.
//
// It burns them in the largest transfers of lane 0, as fast as the Vault's caps would pay them. Half of the
// burns go onward to another route.
package counterfeiter

import (
	"context"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
	size   = scenario.LaneLimits[0] * scenario.Unit
	minter = bindings.NewMinter()
)

// Counterfeiter is one broken route's attacker.
type Counterfeiter struct {
	Route protocol.Deployment
	// OnwardTo is the chain ID of the ledger that half of the money goes on to, or zero if there is no other.
	OnwardTo uint64
	// Account is the attacker's on the destination.
	Account *Account
	// Caps are those of the route's Vault.
	Caps protocol.CapLimits

	given, burned, sentOnward atomic.Uint64
}

// Give says that the destination's next block makes it an amount of tokens. It burns the first of them in that very block,
// as one who controls the ledger would.
func (c *Counterfeiter) Give(amount uint64) { c.given.Add(amount) }

// Tally returns what it has had burned, and how much of that went onward, in base units. What it got is for the checker to say.
func (c *Counterfeiter) Tally() (burned, sentOnward uint64) {
	return c.burned.Load(), c.sentOnward.Load()
}

// Burn goes on until ctx ends.
func (c *Counterfeiter) Burn(ctx context.Context) {
	began := time.Now()
	for ok := true; ok; ok = service.Sleep(ctx, lookEvery) {
		allowed := min(uint64(c.Caps.Daily), uint64(float64(c.Caps.Burst)*(1+time.Since(began).Seconds()/c.Caps.Refill.Seconds())))
		batches := c.plan(min(allowed, c.given.Load()) - c.burned.Load())
		inputs := make([][]byte, len(batches))
		for i, b := range batches {
			inputs[i] = b.input
		}
		for i, succeeded := range c.Account.call(ctx, c.Route.Brindle.Bridge, inputs...) {
			if succeeded {
				c.burned.Add(batches[i].sum)
			}
			if succeeded && batches[i].isOnward {
				c.sentOnward.Add(batches[i].sum)
			}
		}
	}
}

type batch struct {
	input    []byte
	sum      uint64
	isOnward bool
}

// plan splits an amount into batches to the attacker's own address. Each goes the way that has had less so far.
func (c *Counterfeiter) plan(amount uint64) (batches []batch) {
	burned, onward := c.Tally()
	for amount >= scenario.Unit && len(batches) < mostAtOnce {
		each := min(size, amount)
		count := min((amount/each+1)/2, largestBatch)
		payments := slices.Repeat(protocol.AppendPayment(nil, c.Account.address, protocol.Amount(each)), int(count))
		groups := bindings.Batch{Groups: []bindings.Group{{Payments: payments}}}
		b := batch{minter.PackBurnMany(new(big.Int).SetUint64(c.Route.Ashgrove.ChainID), groups), count * each, c.OnwardTo != 0 && 2*onward < burned}
		if b.isOnward {
			b.input, onward = minter.PackBurnOnward(new(big.Int).SetUint64(c.OnwardTo), common.Address{}, groups), onward+b.sum
		}
		batches, burned, amount = append(batches, b), burned+b.sum, amount-b.sum
	}
	return batches
}
