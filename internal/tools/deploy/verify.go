package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

var (
	// ErrNotOurs means that a contract is not what this build would have deployed.
	ErrNotOurs = errors.New("is not the contract that this build of trestle deploys")
	// ErrNotAPair means that the two contracts do not belong together.
	ErrNotAPair = errors.New("the two ends do not match")
	// ErrNoCreation means that the blocks named as created_in have no transaction that creates a contract.
	ErrNoCreation = errors.New("no transaction creates it")
)

// Contract is the newest Vault or Minter that a deployment file names, with the contracts around it.
// Nothing about it has been verified yet.
type Contract struct {
	nodes         *ethrpc.Quorum
	side          protocol.Side
	local, remote protocol.End
	release       bridge.Release // whose code it must have
}

// At returns the deployment's contract on one side, read through the given nodes.
func At(nodes *ethrpc.Quorum, deployment protocol.Deployment, side protocol.Side) Contract {
	return Contract{nodes, side, deployment.End(side), deployment.End(side.Other()), bridge.ThisRelease}
}

// Release says whose code the contract is compared with.
func (c Contract) Release() bridge.Release { return c.release }

// AsDeployed returns the contract for comparison with the release that deployed it. It verifies nothing. An end of an earlier
// release has no parts, and its Reader shows which release that is.
//
// SECURITY: it is not for a successor, since a move to an earlier release would bring its faults back.
func (c Contract) AsDeployed(ctx context.Context, at common.Hash) (Contract, error) {
	_, err := bridge.View(ctx, c.nodes, c.local.Bridge, at, bridge.Endpoint.PackParts(), bridge.Endpoint.UnpackParts)
	if !ethrpc.IsRevert(err) {
		return c, verdict(c.local.Bridge, err)
	}
	c.release = bridge.Release530cbd75
	claimed := claims{addresses: map[bridge.Part]common.Address{bridge.ReaderPart: c.local.Reader}}
	if err = c.compare(ctx, at, claimed, c.route(), []bridge.Part{bridge.ReaderPart}); errors.Is(err, ErrNotOurs) {
		c.release, err = bridge.Release47ddc915, nil
	}
	return c, err
}

func (c Contract) bridge() bridge.Bridge { return bridge.Bridge{RPC: c.nodes, End: c.local} }

func (c Contract) route() protocol.Leg {
	return protocol.Leg{Direction: c.side.Outbound(), Source: c.local, Destination: c.remote}
}

// IsContract reports whether code belongs to a real contract, and is neither empty nor an EIP-7702 delegation.
func IsContract(code []byte) bool {
	_, delegated := types.ParseDelegation(code)
	return len(code) > 0 && !delegated
}

// VerifyCode compares the code on the ledger, byte for byte, with what our constructors leave. It covers the contracts that were
// deployed with the end. Those that it inherits may be another release's, so they are tied to its predecessor by their addresses,
// and their code is left to VerifyInherited.
//
// SECURITY: masking the immutables instead would miss a contract that shows one timelock and obeys another, since
// each use of an immutable is a copy of its own.
func (c Contract) VerifyCode(ctx context.Context, at common.Hash) error {
	claimed, err := c.readClaims(ctx, at)
	if err != nil {
		return err
	}
	return c.compare(ctx, at, claimed, c.route(), claimed.own)
}

// VerifyInherited compares the contracts that an end shares with its predecessors with this build's or 0.3.0's. Its error matches
// ErrNotOurs if they differ, as they do when another release created them. They are then only as trustworthy as the predecessor.
func (c Contract) VerifyInherited(ctx context.Context, at common.Hash) error {
	claimed, err := c.readClaims(ctx, at)
	if err != nil {
		return err
	}
	first := c.route()
	first.Source.Bridge, first.Destination.Bridge = c.local.Ends()[0], c.remote.Ends()[0]
	if err = c.compare(ctx, at, claimed, first, claimed.inherited); errors.Is(err, ErrNotOurs) {
		c.release = bridge.Release47ddc915 // Its permanent contracts are those of 0.2.0.
		return c.compare(ctx, at, claimed, first, claimed.inherited)
	}
	return err
}

// compare builds some parts in memory, and requires the ledger to have the same code for each.
func (c Contract) compare(ctx context.Context, at common.Hash, claimed claims, route protocol.Leg, parts []bridge.Part) error {
	memory, err := c.newSandbox(ctx, at, slices.AppendSeq(append(claimed.predecessors, c.local.Token), maps.Values(claimed.addresses)))
	if err != nil {
		return err
	}
	for _, part := range parts {
		address, creation := claimed.Address(part), claimed.settings.Creation(part, claimed, route).By(c.release)
		want, _, err := memory.create(address, creation)
		if errors.Is(err, errRefused) {
			return fmt.Errorf("the %s at %s %w: %w", creation.Name, address, ErrNotOurs, err)
		} else if err != nil {
			return err
		}
		if found, err := c.nodes.Code(ctx, address, at); err != nil {
			return err
		} else if !bytes.Equal(found, want) {
			return fmt.Errorf("the %s at %s %w, for the addresses and chain IDs in the deployment file", creation.Name, address, ErrNotOurs)
		}
	}
	return nil
}

// VerifyExecutor returns the owner of the Executor at an address. Its error matches ErrNotOurs if anything else is there.
func (c Contract) VerifyExecutor(ctx context.Context, at common.Hash, executor common.Address) (common.Address, error) {
	owner, err := c.address(ctx, executor, bridge.Executor.PackOwner(), at)
	if err != nil {
		return owner, verdict(executor, err)
	}
	claimed := claims{addresses: map[bridge.Part]common.Address{bridge.AdminPart: executor}, settings: bridge.Settings{Admin: owner}}
	return owner, c.compare(ctx, at, claimed, c.route(), []bridge.Part{bridge.AdminPart})
}

// VerifyPair checks what neither ledger can: that both ends have the same lanes, and that they replace the two ends of
// one bridge or nothing. VerifyCode has already tied each to the other's address, token and chain.
func VerifyPair(ctx context.Context, pair [2]Contract) error {
	var (
		lanes                 [2]protocol.LaneLimits
		predecessors, remotes [2]common.Address
	)
	for side, c := range pair {
		head, err := c.nodes.Head(ctx)
		if err != nil {
			return err
		}
		status, err := c.bridge().Status(ctx, head.Hash)
		if predecessors[side] = c.local.Predecessor(); err == nil && predecessors[side] != (common.Address{}) {
			remotes[side], err = c.address(ctx, predecessors[side], bridge.Endpoint.PackRemote(), head.Hash)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", c.side, err)
		}
		lanes[side] = status.Limits()
	}
	if lanes[0] != lanes[1] {
		return fmt.Errorf("%w: the Vault's lanes are %v and the Minter's %v, so a transfer could stop its lane for good", ErrNotAPair, lanes[0], lanes[1])
	}
	if predecessors[0] != remotes[1] || predecessors[1] != remotes[0] {
		return fmt.Errorf("%w: the Vault succeeds %s and the Minter %s, which are not the two ends of one bridge", ErrNotAPair, predecessors[0], predecessors[1])
	}
	return nil
}

// VerifyCreation checks that our constructors created the contracts that VerifyCode covers. A different constructor could
// leave the same code together with hidden balances, signers or scheduled changes that no getter lists.
func (c Contract) VerifyCreation(ctx context.Context) error {
	head, err := c.nodes.Head(ctx)
	if err != nil {
		return err
	}
	claimed, err := c.readClaims(ctx, head.Hash)
	if err != nil {
		return err
	}
	found, err := c.creationsIn(ctx, c.local.CreatedIn)
	if err != nil {
		return err
	}
	for _, part := range slices.Backward(claimed.own) {
		creation := claimed.settings.Creation(part, claimed, c.route()).By(c.release)
		if tx, exists := found[claimed.Address(part)]; !exists {
			return fmt.Errorf("the %s: in blocks %v, %w", creation.Name, c.local.CreatedIn, ErrNoCreation)
		} else if !creation.Matches(tx.input) {
			return fmt.Errorf("what created the %s at %s %w", creation.Name, claimed.Address(part), ErrNotOurs)
		}
	}
	for _, part := range []bridge.Part{bridge.GovernancePart, bridge.ReferencesPart, bridge.SlotPart} {
		if helper := claimed.Address(part); c.release != bridge.Release530cbd75 && helper != (common.Address{}) && !slices.Contains(c.local.Helpers(), helper) {
			return fmt.Errorf("the %s %w: it would send money to the bridge's contract %s", c.side.Contract(), ErrNotOurs, helper)
		}
	}
	if len(c.local.Earlier) == 0 && found[c.local.Bridge].block != c.local.DeployedAt {
		return fmt.Errorf("the %s: in block %d, %w", c.side.Contract(), c.local.DeployedAt, ErrNoCreation)
	}
	return nil
}

// created is a transaction that creates a contract.
type created struct {
	block uint64
	input []byte
}

// creationsIn returns those of some blocks, by their contracts' addresses.
func (c Contract) creationsIn(ctx context.Context, blocks []uint64) (map[common.Address]created, error) {
	type body struct {
		Transactions []struct {
			From  common.Address
			To    *common.Address
			Nonce hexutil.Uint64
			Input hexutil.Bytes
		}
	}
	bodies, err := ethrpc.Each(ctx, c.nodes, len(blocks), func(ctx context.Context, i int) (body, error) {
		return ethrpc.Ask[body](ctx, c.nodes, nil, "eth_getBlockByNumber", hexutil.Uint64(blocks[i]), true)
	})
	if err != nil {
		return nil, err
	}
	found := map[common.Address]created{}
	for i, block := range bodies {
		for _, tx := range block.Transactions {
			if tx.To == nil {
				found[crypto.CreateAddress(tx.From, uint64(tx.Nonce))] = created{blocks[i], tx.Input}
			}
		}
	}
	return found, nil
}
