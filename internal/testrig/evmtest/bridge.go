package evmtest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// Layout is where Deploy puts a deployer's contracts on one side. Nonce 0 is the dollar's. Brindle's nonces follow
// Ashgrove's, so that no address means one thing there and another here.
// The modules and records come after both, so that the others are where the files that earlier releases wrote for tests have them.
func Layout(deployer common.Address, side protocol.Side) bridge.Layout {
	older := slices.DeleteFunc(bridge.AllParts(side), bridge.Part.IsModuleOrRecord)
	newer := slices.DeleteFunc(bridge.AllParts(side), func(part bridge.Part) bool { return !part.IsModuleOrRecord() })
	gap := slices.Repeat([]bridge.Part{-1}, len(older))
	return bridge.Layout{Deployer: deployer, Nonce: 1 + uint64(side)*uint64(len(older)), Parts: slices.Concat(older, gap, newer)}
}

// AsReleased returns a file of Deployment as it is if Deploy creates the contracts of a release.
func AsReleased(d protocol.Deployment, release bridge.Release) protocol.Deployment {
	if !release.HasParts() {
		for _, end := range []*protocol.End{&d.Ashgrove, &d.Brindle} {
			end.Modules, end.Rows, end.Fills, end.Forwarder = nil, common.Address{}, common.Address{}, common.Address{}
		}
	}
	return d
}

// Deployment is the file of the bridge that Deploy creates.
func Deployment(deployer common.Address, ashgroveID, brindleID uint64) protocol.Deployment {
	return protocol.Deployment{
		Ashgrove: Layout(deployer, protocol.Ashgrove).End(protocol.End{ChainID: ashgroveID, Token: crypto.CreateAddress(deployer, 0)}),
		Brindle:  Layout(deployer, protocol.Brindle).End(protocol.End{ChainID: brindleID}),
	}
}

// Deploy creates the contracts at the route's source in the genesis block, and then runs the setup there. Only
// Ashgrove has a dollar token, and so an issuer. It creates a Slot and executors even if the settings do not use them.
func (c *Chain) Deploy(route protocol.Leg, deployer, issuer common.Address, settings bridge.Settings, setup ...Tx) error {
	genesis, side := c.Tip(), route.Direction.Source()
	apply := func(tx Tx) error {
		receipt, err := c.Apply(genesis.Header, genesis.State, tx)
		genesis.Logs = append(genesis.Logs, receipt.Logs...)
		return bridge.Explain(cmp.Or(err, receipt.Err))
	}
	if side == protocol.Brindle {
		c.backed = route.Source.Custodian
	} else if err := apply(Creation(deployer, append(common.FromHex(bindings.DollarTokenMetaData.Bin), dollar.PackConstructor(issuer)...))); err != nil {
		return fmt.Errorf("create the dollar: %w", err)
	}
	layout := Layout(deployer, side)
	for _, part := range bridge.AllParts(side) {
		if part.IsModuleOrRecord() && (!c.Release.HasParts() || part.In(route.Source) == common.Address{}) {
			continue
		}
		genesis.State.SetNonce(deployer, layout.Nonce+uint64(slices.Index(layout.Parts, part)), 0)
		creation := settings.Creation(part, layout, route).By(c.Release)
		if code := c.OtherCode[creation.Name]; code != nil {
			creation.Code = code
		}
		if err := apply(Creation(deployer, creation.Input())); err != nil {
			return fmt.Errorf("the %s's constructor refused its settings: %w", creation.Name, err)
		}
	}
	genesis.State.SetNonce(deployer, layout.Nonce+uint64(len(layout.Parts)), 0)
	for _, tx := range setup {
		if err := apply(tx); err != nil {
			return fmt.Errorf("call %.4x on %s: %w", tx.Data, tx.To, err)
		}
	}
	return nil
}

var dollar = bindings.NewDollarToken()

// Settings returns one side's default settings with a timelock of a second, a threshold of three, and the given roles.
// The admin collects the fees, and the guardian has the key named "guardian". Both hold their roles themselves, so that a
// test can call as them: set Executors for a bridge like a real one.
func Settings(side protocol.Side, admin common.Address, signers []common.Address, monitors ...common.Address) bridge.Settings {
	s := bridge.DefaultSettings(side)
	s.Admin, s.FeeRecipient, s.Guardian, s.Timelock = admin, admin, Key("guardian").Address(), 1
	s.Signers, s.Threshold, s.Monitors = signers, 3, monitors
	s.Executors = false
	return s
}

// Key returns the key that a name stands for.
func Key(name ...any) keys.Key {
	return keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, name...))))
}

// Addresses returns the keys' addresses in ascending order, which is how the contracts list them.
func Addresses(of ...keys.Key) (addresses []common.Address) {
	for _, key := range of {
		addresses = append(addresses, key.Address())
	}
	slices.SortFunc(addresses, common.Address.Cmp)
	return addresses
}

// Delivery is a call of deliver with one attestation. Nothing checks that it is honest, or even consistent.
type Delivery struct {
	To         protocol.Side // Sign sets it.
	Checkpoint protocol.Checkpoint
	Entries    [protocol.Lanes][]protocol.Entry
	Signatures []byte
}

// Add appends each entry to the lane of its amount, and extends the checkpoint over it.
func (d *Delivery) Add(entries ...protocol.Entry) {
	for _, entry := range entries {
		d.AddTo(protocol.DefaultLaneLimits.LaneOf(entry.Amount), entry)
	}
}

// AddTo is Add for one entry and any lane.
func (d *Delivery) AddTo(lane int, entry protocol.Entry) {
	d.Checkpoint[lane], d.Entries[lane] = d.Checkpoint[lane].Extend(entry), append(d.Entries[lane], entry)
}

// Sign replaces the signatures with those of the signers, whose keys must be in memory and so cannot fail.
func (d *Delivery) Sign(route protocol.Leg, epoch uint64, signers ...keys.Key) {
	d.To, d.Signatures = route.Direction.Destination(), Sign(route.Digest(epoch, d.Checkpoint), signers...)
}

// Sign returns a quorum's signatures over any digest, in the form that the contracts take.
func Sign(digest common.Hash, signers ...keys.Key) (signatures []byte) {
	for _, key := range slices.SortedFunc(slices.Values(signers), func(a, b keys.Key) int { return a.Address().Cmp(b.Address()) }) {
		raw, err := key.Sign(digest)
		if err != nil {
			panic(err)
		}
		signature := protocol.NewSignature(raw)
		signatures = append(signatures, signature[:]...)
	}
	return signatures
}

// Calldata encodes the call.
func (d *Delivery) Calldata() []byte {
	var runs [protocol.Lanes]bridge.LaneDelivery
	for lane, entries := range d.Entries {
		end := d.Checkpoint[lane].Count
		runs[lane] = bridge.LaneDelivery{Start: end - min(end, uint64(len(entries))), Limit: uint32(len(entries)), Entries: entries}
	}
	return bridge.PackDeliver(d.To, []bridge.Attestation{{Checkpoint: d.Checkpoint, Signatures: d.Signatures}}, runs)
}

// Deliver returns the calldata by which the signers vouch for any entries as the next after an inbox's cursors.
func Deliver(route protocol.Leg, epoch uint64, cursors protocol.Checkpoint, signers []keys.Key, entries ...protocol.Entry) []byte {
	d := Delivery{Checkpoint: cursors}
	d.Add(entries...)
	d.Sign(route, epoch, signers...)
	return d.Calldata()
}

// LimitTransfers makes a token's transfer revert for more than an amount, from a new block on.
func (c *Chain) LimitTransfers(token common.Address, most uint64) {
	original := common.BytesToAddress(crypto.Keccak256(token[:]))
	const fail, done = 0x70, 0x78
	code := program.New().Push(0).Op(vm.CALLDATALOAD).Push(224).Op(vm.SHR).Push(crypto.Keccak256([]byte("transfer(address,uint256)"))[:4]).Op(vm.EQ).
		Push(most).Push(36).Op(vm.CALLDATALOAD, vm.GT, vm.AND).Push(fail).Op(vm.JUMPI).
		Op(vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY, vm.PUSH0, vm.PUSH0, vm.CALLDATASIZE, vm.PUSH0).Push(original).Op(vm.GAS, vm.DELEGATECALL).
		Op(vm.RETURNDATASIZE, vm.PUSH0, vm.PUSH0, vm.RETURNDATACOPY).Push(done).Op(vm.JUMPI)
	code.Append(bytes.Repeat([]byte{byte(vm.JUMPDEST)}, fail+1-code.Size())).Op(vm.RETURNDATASIZE, vm.PUSH0, vm.REVERT)
	code.Append(bytes.Repeat([]byte{byte(vm.JUMPDEST)}, done+1-code.Size())).Op(vm.RETURNDATASIZE, vm.PUSH0, vm.RETURN)

	c.Pass(1)
	world := c.Tip().State.Copy()
	if world.GetCodeSize(original) == 0 {
		world.SetCode(original, world.GetCode(token), 0)
	}
	world.SetCode(token, code.Bytes(), 0)
	c.Tip().State = world
}

// EmptyRepair returns a plan that leaves an end's cursors as they are. The end takes its basis unless a repair has moved them
// since its last delivery. Of the other end it states only what this one has consumed.
func EmptyRepair(side protocol.Side, status bridge.Status) bindings.IInboxRepair {
	plan := bindings.IInboxRepair{Epoch: status.Epoch}
	for lane, cursor := range status.Cursors {
		plan.Found[lane], plan.Values[lane] = cursor.Hash, cursor.Value
		plan.Cursors[lane] = bindings.Position{Count: cursor.Count, Hash: cursor.Hash}
		plan.Basis[side].Sent[lane] = bindings.Position{Count: status.Outbox[lane].Count, Hash: status.Outbox[lane].Hash}
	}
	plan.Basis[side.Other()] = bindings.IInboxProgress{Sent: plan.Cursors, Epoch: status.Epoch, Consumed: plan.Cursors}
	return plan
}
