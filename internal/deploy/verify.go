package deploy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

var (
	// ErrNotOurs means that a contract is not what this build would have deployed.
	ErrNotOurs = errors.New("is not the contract that this build of trestle deploys")
	// ErrNotAPair means that the two contracts do not belong together.
	ErrNotAPair = errors.New("the two ends do not match")
	// ErrNoCreation means that the block named as deployed_at has no transaction that creates the contract.
	ErrNoCreation = errors.New("no transaction creates it")
)

// Contract is the Vault or the Minter that a deployment file names. Nothing about it has been verified yet.
type Contract struct {
	nodes         *ethrpc.Quorum
	side          protocol.Side
	local, remote protocol.End
}

// At returns the deployment's contract on one side, read through the given nodes.
func At(nodes *ethrpc.Quorum, deployment protocol.Deployment, side protocol.Side) Contract {
	return Contract{nodes, side, deployment.End(side), deployment.End(side.Other())}
}

func (c Contract) bridge() bridge.Bridge { return bridge.Bridge{RPC: c.nodes, End: c.local} }

func (c Contract) creationCode(settings bridge.Settings) []byte {
	return settings.CreationCode(protocol.Route{Direction: c.side.Outbound(), Source: c.local, Destination: c.remote})
}

// IsContract reports whether code belongs to a real contract, and is neither empty nor an EIP-7702 delegation.
func IsContract(code []byte) bool {
	_, delegated := types.ParseDelegation(code)
	return len(code) > 0 && !delegated
}

// VerifyCode compares the code on the ledger, byte for byte, with what our constructor leaves. For a new bridge, that includes
// the Governance, the References and Brindle's token. A successor inherits those from whichever release created them, so it
// must hold its predecessor's addresses for them, and their code is left to VerifyInherited.
//
// SECURITY: masking the immutables instead would miss a contract that shows one timelock and obeys another, since
// each use of an immutable is a copy of its own.
func (c Contract) VerifyCode(ctx context.Context, at common.Hash) error {
	claimed, err := c.readImmutables(ctx, at)
	if err != nil {
		return err
	}
	if claimed.predecessor == (common.Address{}) {
		return c.compare(ctx, at, claimed, c.local.Bridge, nil, append(c.shared(claimed), c.local.Bridge))
	}
	inherited := map[common.Hash]common.Address{}
	for _, getter := range [][]byte{bridge.Endpoint.PackGovernance(), bridge.Endpoint.PackReferences(), bridge.Endpoint.PackToken()} {
		if inherited[slotOf(getter)], err = bridge.View(ctx, c.nodes, claimed.predecessor, at, getter, bridge.Endpoint.UnpackToken); err != nil {
			return fmt.Errorf("the predecessor: %w", err)
		}
	}
	if token := inherited[slotOf(bridge.Endpoint.PackToken())]; token != c.local.Token {
		return fmt.Errorf("%s %w: its predecessor's token is %s, and the deployment file names %s", c.local.Bridge, ErrNotOurs, token, c.local.Token)
	}
	return c.compare(ctx, at, claimed, c.local.Bridge, inherited, []common.Address{c.local.Bridge})
}

// VerifyInherited compares the contracts that a successor shares with its predecessors with this build's. Its error matches
// ErrNotOurs if they differ, as they do when another release created them. They are then only as trustworthy as the predecessor.
func (c Contract) VerifyInherited(ctx context.Context, at common.Hash) error {
	claimed, err := c.readImmutables(ctx, at)
	if err != nil {
		return err
	}
	return c.compare(ctx, at, claimed, claimed.first, nil, c.shared(claimed))
}

// shared returns the contracts that a bridge's first end creates.
func (c Contract) shared(claimed immutables) []common.Address {
	shared := []common.Address{claimed.status.Governance, claimed.status.References}
	if c.side == protocol.Brindle {
		shared = append(shared, c.local.Token)
	}
	return shared
}

// compare builds an end in memory, and requires the ledger to have the same code at each of the addresses.
func (c Contract) compare(
	ctx context.Context, at common.Hash, claimed immutables, end common.Address, inherited map[common.Hash]common.Address, addresses []common.Address,
) error {
	built, err := c.build(claimed, end, inherited)
	if err != nil {
		return fmt.Errorf("%s %w: its settings are refused: %w", end, ErrNotOurs, err)
	}
	for _, address := range slices.Backward(addresses) {
		found, err := c.nodes.Code(ctx, address, at)
		if err != nil {
			return err
		}
		if want := built.GetCode(address); len(want) == 0 || !bytes.Equal(found, want) {
			return fmt.Errorf("%s %w, for the addresses and chain IDs in the deployment file", address, ErrNotOurs)
		}
	}
	return nil
}

// arbSys is the precompile by which the contracts recognize an Arbitrum chain.
var arbSys = common.BytesToAddress([]byte{100})

// immutables are what the contracts claim about the values that a constructor writes into their code.
type immutables struct {
	status     bridge.Status
	timelock   uint32
	tokenName  string
	onArbitrum bool
	// first is the earliest of the end's predecessors, or the end itself. It created the contracts that they all share.
	predecessor, first common.Address
}

func (c Contract) readImmutables(ctx context.Context, at common.Hash) (claimed immutables, err error) {
	defer func() {
		if ethrpc.IsRevert(err) {
			err = fmt.Errorf("%s %w", c.local.Bridge, ErrNotOurs)
		} else if errors.Is(err, bridge.ErrOtherContract) {
			err = fmt.Errorf("%s %w: %w", c.local.Bridge, ErrNotOurs, err)
		}
	}()
	if claimed.status, err = c.bridge().Status(ctx, at); err != nil {
		return claimed, err
	}
	if claimed.timelock, err = bridge.View(ctx, c.nodes, claimed.status.Governance, at, bridge.Governance.PackTimelock(), bridge.Governance.UnpackTimelock); err != nil {
		return claimed, err
	}
	if token := bindings.NewBackedToken(); c.side == protocol.Brindle {
		if claimed.tokenName, err = bridge.View(ctx, c.nodes, c.local.Token, at, token.PackName(), token.UnpackName); err != nil {
			return claimed, err
		}
	}
	precompile, err := c.nodes.Code(ctx, arbSys, at)
	if err != nil {
		return claimed, err
	}
	claimed.onArbitrum, claimed.first = len(precompile) > 0, c.local.Bridge

	const mostMoves = 64 // A false contract could name predecessors without end.
	for range mostMoves {
		earlier, err := c.predecessorOf(ctx, claimed.first, at)
		if err != nil || earlier == (common.Address{}) {
			return claimed, err
		}
		claimed.predecessor, claimed.first = cmp.Or(claimed.predecessor, earlier), earlier
	}
	return claimed, fmt.Errorf("%s %w: it has over %d predecessors", c.local.Bridge, ErrNotOurs, mostMoves)
}

func (c Contract) predecessorOf(ctx context.Context, end common.Address, at common.Hash) (common.Address, error) {
	return bridge.View(ctx, c.nodes, end, at, bridge.Endpoint.PackPredecessor(), bridge.Endpoint.UnpackPredecessor)
}

// Predecessor returns the end that this one replaces, or zero.
func (c Contract) Predecessor(ctx context.Context, at common.Hash) (common.Address, error) {
	return c.predecessorOf(ctx, c.local.Bridge, at)
}

// standIn is the code of a predecessor in memory. It answers each call from the storage slot that slotOf names.
var standIn = program.New().Push0().Op(vm.CALLDATALOAD, vm.SLOAD).Push0().Op(vm.MSTORE).Return(0, common.HashLength).Bytes()

func slotOf(getter []byte) common.Hash {
	return common.Hash(common.RightPadBytes(getter, common.HashLength))
}

// build runs the constructor of an end in memory. The end is a successor if it inherits anything. The settings that end up in
// storage, and not in the code, are made up.
func (c Contract) build(claimed immutables, end common.Address, inherited map[common.Hash]common.Address) (*state.StateDB, error) {
	world, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return nil, err
	}
	if c.side == protocol.Ashgrove {
		world.SetCode(c.local.Token, []byte{0}, 0)
	}
	if claimed.onArbitrum {
		world.SetCode(arbSys, []byte{0}, 0)
	}
	settings := bridge.DefaultSettings(c.side)
	settings.LaneLimits, settings.OneDeliveryPerBlock = claimed.status.Limits(), claimed.status.OneDeliveryPerBlock
	settings.FinalityTag = claimed.status.Tag()
	settings.Timelock, settings.TokenName, settings.Caps, settings.Minimum = claimed.timelock, claimed.tokenName, claimed.status.Caps(), 1
	settings.Signers, settings.Threshold = []common.Address{{1}, {2}, {3}}, minThreshold
	settings.Admin, settings.Guardian, settings.FeeRecipient = common.Address{4}, common.Address{5}, common.Address{6}

	for slot, address := range inherited {
		settings.Predecessor = claimed.predecessor
		world.SetCode(claimed.predecessor, standIn, 0)
		world.SetState(claimed.predecessor, slot, common.BytesToHash(address[:]))
	}

	rules := *params.AllDevChainProtocolChanges
	rules.ChainID = new(big.Int).SetUint64(c.local.ChainID)
	// The creation code is called as if it were the contract, so it runs at that address and returns the runtime code.
	world.SetNonce(end, 1, 0)
	world.SetCode(end, c.creationCode(settings), 0)
	code, _, err := runtime.Call(end, nil, &runtime.Config{ChainConfig: &rules, State: world})
	world.SetCode(end, code, 0)
	return world, err
}

// VerifyPair checks what neither contract can: that both have the same lanes, and that they replace the two ends of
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
		status, statusErr := c.bridge().Status(ctx, head.Hash)
		if predecessors[side], err = c.Predecessor(ctx, head.Hash); err == nil && predecessors[side] != (common.Address{}) {
			remotes[side], err = bridge.View(ctx, c.nodes, predecessors[side], head.Hash, bridge.Endpoint.PackRemote(), bridge.Endpoint.UnpackRemote)
		}
		if err = cmp.Or(statusErr, err); err != nil {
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

// VerifyCreation checks that our constructor created the contract. A different constructor could leave the same code
// together with hidden balances, signers or scheduled changes that no getter lists.
func (c Contract) VerifyCreation(ctx context.Context) error {
	code, err := c.creation(ctx, c.local.DeployedAt)
	switch {
	case err != nil:
		return err
	case code == nil:
		return fmt.Errorf("in block %d, %w", c.local.DeployedAt, ErrNoCreation)
	case !bytes.HasPrefix(code, bridge.Constructor(c.side)):
		return fmt.Errorf("what created %s %w", c.local.Bridge, ErrNotOurs)
	}
	return nil
}

// creation returns the code of the block's transaction that creates the contract, or nil if it has none.
func (c Contract) creation(ctx context.Context, block uint64) ([]byte, error) {
	body, err := ethrpc.Ask[struct {
		Transactions []struct {
			From  common.Address
			To    *common.Address
			Nonce hexutil.Uint64
			Input hexutil.Bytes
		}
	}](ctx, c.nodes, nil, "eth_getBlockByNumber", hexutil.Uint64(block), true)
	for _, tx := range body.Transactions {
		if tx.To == nil && crypto.CreateAddress(tx.From, uint64(tx.Nonce)) == c.local.Bridge {
			return tx.Input, err
		}
	}
	return nil, err
}
