package deploy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

var (
	// ErrNotOurs means that a contract is not what this build would have deployed.
	ErrNotOurs = errors.New("is not the contract that this build of trestle deploys")
	// ErrNoCreation means that the block named as deployed_at has no transaction that creates the contract.
	ErrNoCreation = errors.New("no transaction creates it")
)

// Contract is the Vault or the Minter that a deployment claims: the one at a route's source.
type Contract struct {
	nodes *chain.Nodes
	route protocol.Route
}

// At returns the contract at a route's source, as those nodes show it.
func At(nodes *chain.Nodes, route protocol.Route) Contract { return Contract{nodes, route} }

// Name is "Vault" or "Minter".
func (c Contract) Name() string {
	if c.route.Direction == protocol.Deposits {
		return "Vault"
	}
	return "Minter"
}

func (c Contract) constructor() []byte {
	if c.route.Direction == protocol.Deposits {
		return common.FromHex(bindings.VaultMetaData.Bin)
	}
	return common.FromHex(bindings.MinterMetaData.Bin)
}

func (c Contract) creationCode(settings bindings.Config) []byte {
	if c.route.Direction == protocol.Deposits {
		return append(c.constructor(), bindings.NewVault().PackConstructor(settings, c.route.Source.Token)...)
	}
	return append(c.constructor(), bindings.NewMinter().PackConstructor(settings)...)
}

// IsContract tells code from the lack of it, and from a single key's delegation under EIP-7702.
func IsContract(code []byte) bool {
	_, delegated := types.ParseDelegation(code)
	return len(code) > 0 && !delegated
}

// VerifyCode compares the code on the ledger, byte for byte, with what our constructor leaves at that address.
//
// SECURITY: masking the immutables instead would miss a contract that shows one timelock and obeys another, since
// each use of an immutable is a copy of its own.
func (c Contract) VerifyCode(ctx context.Context, at common.Hash) error {
	end := c.route.Source
	timelock, timelockErr := chain.View(ctx, c.nodes, end.Bridge, at, chain.Endpoint.PackTimelock(), chain.Endpoint.UnpackTimelock)
	size, sizeErr := chain.View(ctx, c.nodes, end.Bridge, at, chain.Endpoint.PackCheckpointSize(), chain.Endpoint.UnpackCheckpointSize)
	if err := cmp.Or(timelockErr, sizeErr); chain.IsRevert(err) {
		return fmt.Errorf("%s %w", end.Bridge, ErrNotOurs)
	} else if err != nil {
		return err
	}
	built, err := c.build(timelock, size)
	if err != nil {
		return fmt.Errorf("%s %w: its settings are refused: %w", end.Bridge, ErrNotOurs, err)
	}
	created := []common.Address{end.Bridge}
	if c.route.Direction == protocol.Payouts {
		created = append(created, end.Token)
	}
	for _, address := range created {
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

// build runs the constructor in memory. The settings that end up in storage, and not in the code, are made up.
func (c Contract) build(timelock, checkpointSize uint32) (*state.StateDB, error) {
	end, remote := c.route.Source, c.route.Destination
	world, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return nil, err
	}
	if c.route.Direction == protocol.Deposits {
		world.SetCode(end.Token, []byte{0}, 0)
	}
	// Called as a contract's code, a constructor takes that address for its own, and returns the code to keep.
	world.SetNonce(end.Bridge, 1, 0)
	world.SetCode(end.Bridge, c.creationCode(bindings.Config{
		RemoteChainId: new(big.Int).SetUint64(remote.ChainID), Remote: remote.Bridge, RemoteToken: remote.Token,
		Timelock: timelock, CheckpointSize: checkpointSize,
		Depths: [protocol.Lanes]uint32{1, 1, 1}, Signers: []common.Address{{1}, {2}, {3}}, Threshold: minThreshold, Admin: common.Address{4},
		DailyCap: uint64(protocol.DefaultDailyCap), BurstCap: uint64(protocol.DefaultBurstCap),
	}), 0)
	rules := *params.AllDevChainProtocolChanges
	rules.ChainID = new(big.Int).SetUint64(end.ChainID)
	code, _, err := runtime.Call(end.Bridge, nil, &runtime.Config{ChainConfig: &rules, State: world})
	world.SetCode(end.Bridge, code, 0)
	return world, err
}

// VerifyCreation checks that our constructor is what ran. Another could have left the same code, and with it
// tokens, signers or notices that no getter lists.
func (c Contract) VerifyCreation(ctx context.Context) error {
	code, err := c.creation(ctx, c.route.Source.DeployedAt)
	switch {
	case err != nil:
		return err
	case code == nil:
		return fmt.Errorf("in block %d, %w", c.route.Source.DeployedAt, ErrNoCreation)
	case !bytes.HasPrefix(code, c.constructor()):
		return fmt.Errorf("what created %s %w", c.route.Source.Bridge, ErrNotOurs)
	}
	return nil
}

// creation returns the code of the block's transaction that creates the contract, or nil if it has none.
func (c Contract) creation(ctx context.Context, block uint64) ([]byte, error) {
	body, err := chain.Request[struct {
		Transactions []struct {
			From  common.Address
			To    *common.Address
			Nonce hexutil.Uint64
			Input hexutil.Bytes
		}
	}](ctx, c.nodes, "eth_getBlockByNumber", hexutil.Uint64(block), true)
	for _, tx := range body.Transactions {
		if tx.To == nil && crypto.CreateAddress(tx.From, uint64(tx.Nonce)) == c.route.Source.Bridge {
			return tx.Input, err
		}
	}
	return nil, err
}
