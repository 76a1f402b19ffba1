// Package bridge reads the Vault and the Minter through a ledger's nodes.
package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// Endpoint is the ABI binding for the functions and events that the Vault and the Minter share.
var Endpoint = bindings.NewVault()

// These are the ABI bindings for the other contracts. Mint serves for every form of Brindle's custodian.
var (
	Minter     = bindings.NewMinter()
	Inbox      = bindings.NewInbox()
	Escrow     = bindings.NewEscrow()
	Mint       = bindings.NewBackedToken()
	Governance = bindings.NewGovernance()
	References = bindings.NewReferences()
	Executor   = bindings.NewExecutor()
	Slot       = bindings.NewSlot()
	Sponsor    = bindings.NewSponsor()
	Reader     = bindings.NewReader()
	Rows       = bindings.NewRows()
	Fills      = bindings.NewFills()
	Forwarder  = bindings.NewForwarder()
)

// ErrOtherContract marks a reply that the contract which was meant would not give. The request itself has not failed.
var ErrOtherContract = errors.New("check the deployment file")

// Bridge reads the Vault or the Minter through a ledger's nodes.
type Bridge struct {
	RPC ethrpc.Client
	protocol.End
}

// View calls a contract at a block and unpacks the result, given a binding's Pack and Unpack pair.
func View[T any](
	ctx context.Context, ledger ethrpc.Client, contract common.Address, at common.Hash,
	input []byte, unpack func([]byte) (T, error),
) (result T, err error) {
	output, err := ledger.Call(ctx, ethereum.CallMsg{To: &contract, Data: input}, at)
	if err != nil {
		return result, Explain(err)
	}
	if len(output) == 0 {
		return result, fmt.Errorf("there is no contract at %s; %w", contract, ErrOtherContract)
	}
	if result, err = unpack(output); err != nil {
		err = fmt.Errorf("%w; %w", err, ErrOtherContract)
	}
	return result, err
}

// Final returns the newest block that has depth confirmations under head, or the bridge's first block.
func (b Bridge) Final(ctx context.Context, head ethrpc.Header, depth uint64) (ethrpc.Header, error) {
	return b.header(ctx, max(head.Number+1-min(depth, head.Number+1), b.DeployedAt))
}

func (b Bridge) header(ctx context.Context, number uint64) (ethrpc.Header, error) {
	header, err := b.RPC.HeaderByNumber(ctx, number)
	return header, cmp.Or(err, checkNumber(header, number))
}

func checkNumber(header ethrpc.Header, asked uint64) error {
	if header.Number != asked {
		return fmt.Errorf("asked for block %d, the node sent block %d", asked, header.Number)
	}
	return nil
}

// Phase is where an end is in its life. IControls.sol describes each.
type Phase uint8

// An end only ever moves to a later phase.
const (
	Waiting Phase = iota
	Open
	Retired
)

func (p Phase) String() string {
	return [...]string{"waiting", "open", "retired"}[min(p, Retired)]
}

// Tally is a prefix of a lane, with the sum of its amounts and the block in which the lane last changed.
type Tally struct {
	protocol.Position
	Value *big.Int
	Block uint64
}

// TallyOf converts from the contract's form.
func TallyOf(t bindings.Tally) Tally {
	return Tally{protocol.Position{Count: t.Count, Hash: t.Hash}, t.Value, t.BlockNumber}
}

// Roles reads who holds each role, and every pending change, from the Governance that a Status names.
func (b Bridge) Roles(ctx context.Context, governance common.Address, at common.Hash) (bindings.IGovernanceStatus, error) {
	roles, err := View(ctx, b.RPC, governance, at, Governance.PackStatus(), Governance.UnpackStatus)
	if err != nil {
		return roles, fmt.Errorf("read the bridge's roles: %w", err)
	}
	return roles, nil
}
