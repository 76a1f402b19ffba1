// Package flood makes as many transfers in one block as its gas allows, through a contract that calls the bridge in a
// loop. It needs no key of the bridge's.
package flood

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// These estimates of gas have at least a tenth to spare.
const (
	fixedGas   = 1_500_000
	callGas    = 20_000
	batchedGas = 700
)

// By default a flood starts with single calls, whose logs alone are more than providers return in one reply: 10,000
// logs, or 10 MiB. The rest goes in batches, because 200,000 single calls keep a node busy for longer than a block time,
// and a run would then measure the stand-in ledger and not the bridge.
const (
	defaultSingles = 12_000
	defaultBatch   = 500
)

// The contract's input is two words and then two calls of the bridge.
const (
	singlesAt = 0  // how often to make the first call
	batchesAt = 32 // how often to make the second
	singleAt  = 64
	batchAt   = singleAt + 4 + 4*32
)

// Code returns the contract for scenario.Flooder. It fails if any of its calls does.
func Code(bridge common.Address) []byte {
	p := program.New().Op(vm.CALLDATASIZE).Push0().Push0().Op(vm.CALLDATACOPY)
	repeat(p, singlesAt, func() {
		p.Push0().Push0().Push(batchAt-singleAt).Push(singleAt).Push0().Push(bridge).Op(vm.GAS, vm.CALL)
	})
	repeat(p, batchesAt, func() {
		p.Push0().Push0().Push(batchAt).Op(vm.CALLDATASIZE, vm.SUB).Push(batchAt).Push0().Push(bridge).Op(vm.GAS, vm.CALL)
	})
	return p.Bytes()
}

// repeat appends a loop that makes a call as often as a word of the input says.
func repeat(p *program.Program, countAt int, call func()) {
	_, start := p.Push(countAt).Op(vm.CALLDATALOAD).Jumpdest() // The stack holds the number of calls that are left.
	exit := p.Op(vm.DUP1, vm.ISZERO, vm.PUSH2).Size()
	p.Append(make([]byte, 2)).Op(vm.JUMPI).Push(1).Op(vm.SWAP1, vm.SUB)
	call()
	p.Push(start).Op(vm.JUMPI, vm.INVALID)
	_, end := p.Jumpdest()
	binary.BigEndian.PutUint16(p.Bytes()[exit:], uint16(end))
}

// Calls are what a flood asks of the bridge: single transfers, and then batches of Size.
type Calls struct{ Singles, Batches, Size int }

// Of returns the calls that a fault makes in one block.
func Of(f scenario.Fault) Calls {
	calls := Calls{Size: f.Batch}
	if f.Batch == 0 {
		calls.Size, calls.Batches = defaultBatch, max(f.Count-defaultSingles, 0)/defaultBatch
	} else if f.Batch > 1 {
		calls.Batches = f.Count / f.Batch
	}
	calls.Singles = f.Count - calls.Batches*calls.Size
	return calls
}

// Gas is enough for one transaction that makes the calls.
func (c Calls) Gas() uint64 {
	return fixedGas + uint64(c.Singles+c.Batches)*callGas + uint64(c.Batches*c.Size)*batchedGas
}

// Split divides the calls among transactions of at most maxGas each.
func (c Calls) Split(maxGas uint64) (parts []Calls, err error) {
	for c.Singles+c.Batches > 0 {
		part := Calls{Size: c.Size}
		part.Singles = min(c.Singles, int((maxGas-part.Gas())/callGas))
		part.Batches = min(c.Batches, int((maxGas-part.Gas())/(callGas+uint64(c.Size)*batchedGas)))
		if part.Singles+part.Batches == 0 {
			return nil, fmt.Errorf("a batch of %d needs more than a transaction's %d gas", c.Size, maxGas)
		}
		parts, c.Singles, c.Batches = append(parts, part), c.Singles-part.Singles, c.Batches-part.Batches
	}
	return parts, nil
}

// Input returns the contract's input for making the calls on the route's source.
func (c Calls) Input(route protocol.Leg) []byte {
	word := func(n int) []byte { return common.BigToHash(big.NewInt(int64(n))).Bytes() }
	head, amount := slices.Concat(word(c.Singles), word(c.Batches)), big.NewInt(scenario.FloodAmount)
	payments := slices.Repeat(protocol.AppendPayment(nil, scenario.Flooder, scenario.FloodAmount), c.Size*min(c.Batches, 1))
	batch := bindings.Batch{Groups: []bindings.Group{{Payments: payments}}}
	if route.Direction == protocol.Deposits {
		vault, order := bindings.NewVault(), bindings.IVaultDeposit{Recipient: scenario.Flooder, Amount: amount}
		return slices.Concat(head, vault.PackDeposit(order), vault.PackDepositMany(0, batch))
	}
	chainID := new(big.Int).SetUint64(route.Destination.ChainID)
	minter, order := bindings.NewMinter(), bindings.IMinterBurn{ChainId: chainID, Recipient: scenario.Flooder, Amount: amount}
	return slices.Concat(head, minter.PackBurn(order), minter.PackBurnMany(chainID, batch))
}
