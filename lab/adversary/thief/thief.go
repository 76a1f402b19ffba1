// Package thief is an attacker who holds some signers' keys and a coordinator of its own, and takes all it can.
//
// With a quorum it waits until nothing final is left to contradict it, and opens by diverting transfers that are
// in flight, which no total would show. From then on it fills the caps as they refill: with the largest entries
// while there is room for those, and with remittances for the last tenth. One entry in eight is made to be skipped
// or parked. When the Minter's daily cap is spent it goes on with expired deposits, which spend only the burst cap and
// come back as real refunds. It is not listed in the Slot, so it pads each delivery to the Minter with enough small
// entries to make it a full one. It outbids the coordinators for every block, and the monitor
// as soon as it sees a pause waiting.
// Without a quorum it tries each way of passing fewer keys off as enough.
package thief

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// Setup is what the thief knows before it starts.
type Setup struct {
	Deployment protocol.Deployment
	// URLs are public nodes of each side.
	URLs [2][]string
	// Wallet pays for gas, and gets the loot.
	Wallet keys.Key
	// Monitor is the account to watch for a pause.
	Monitor common.Address
	// Blocked is an account that the dollar token will not credit.
	Blocked common.Address
}

// Tally is what the thief did to one inbox. What it got is for the checker to say.
type Tally struct {
	Sent     int `json:"sent"`
	Accepted int `json:"accepted"`
	Reverted int `json:"reverted"`
	// Outbids counts the pauses that it saw waiting, and bid against.
	Outbids int `json:"outbids"`
}

// Thief robs both inboxes. Keys can be given to it, and taken away, while it runs.
type Thief struct {
	Setup
	opened [2]atomic.Bool // the raid on each side

	mu      sync.Mutex
	stolen  map[common.Address]keys.Key
	tallies [2]Tally
}

// New returns a thief with no signer's key.
func New(setup Setup) *Thief {
	return &Thief{Setup: setup, stolen: map[common.Address]keys.Key{}}
}

// Give hands over a signer's key.
func (t *Thief) Give(key keys.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stolen[key.Address()] = key
}

// Forget takes a key away.
func (t *Thief) Forget(signer common.Address) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.stolen, signer)
}

// Tally returns what has been done to one side's inbox so far.
func (t *Thief) Tally(side protocol.Side) Tally {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.tallies[side]
}

func (t *Thief) note(side protocol.Side, change func(*Tally)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.tallies[side])
}

func (t *Thief) keys() []keys.Key {
	t.mu.Lock()
	defer t.mu.Unlock()
	return ascending(slices.Collect(maps.Values(t.stolen)))
}

func ascending(signers []keys.Key) []keys.Key {
	slices.SortFunc(signers, func(a, b keys.Key) int { return a.Address().Cmp(b.Address()) })
	return signers
}

// Run steals until ctx ends.
func (t *Thief) Run(ctx context.Context) {
	var running sync.WaitGroup
	var nodes [2]*ethrpc.Guesser
	for _, side := range protocol.Sides {
		nodes[side] = ethrpc.DialQuorum(t.Deployment.End(side).ChainID, t.URLs[side]...).Eager()
		defer nodes[side].Close()
	}
	for _, side := range protocol.Sides {
		raid, newHead := newRaid(t, side.Inbound(), nodes[side], nodes[side.Other()]), service.NewWake()
		running.Go(func() { nodes[side].Watch(ctx, newHead.Poke) })
		running.Go(func() { service.Loop(ctx, quiet, newHead, lookEvery, raid.step) })
	}
	running.Wait()
}
