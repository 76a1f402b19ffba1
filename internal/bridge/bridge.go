// Package bridge reads the Vault and the Minter through a ledger's nodes.
package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Endpoint is the ABI binding for the functions and events that the Vault and the Minter share.
var Endpoint = bindings.NewVault()

// Governance and References are the ABI bindings for the contracts whose addresses a Status gives.
var (
	Governance = bindings.NewGovernance()
	References = bindings.NewReferences()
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
	Closed
	Retired
)

func (p Phase) String() string {
	return [...]string{"waiting", "open", "closed", "retired"}[min(p, Retired)]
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

// Status is the contract's state at one block.
type Status bindings.IEndpointStatus

// Status reads the contract's state.
func (b Bridge) Status(ctx context.Context, at common.Hash) (Status, error) {
	status, err := View(ctx, b.RPC, b.Bridge, at, Endpoint.PackStatus(), Endpoint.UnpackStatus)
	if err != nil {
		return Status{}, fmt.Errorf("read the bridge's status: %w", err)
	}
	for _, lanes := range [...][protocol.Lanes]uint32{status.Confirmations.Current, status.Confirmations.Previous} {
		if lanes[0] == 0 || !slices.IsSorted(lanes[:]) || status.CheckpointSize == 0 || status.Allowance.Limits.RefillSeconds == 0 {
			return Status{}, fmt.Errorf("the node reports settings that no bridge has, with confirmations %v; %w", lanes, ErrOtherContract)
		}
	}
	if Status(status).Tag() > protocol.TagFinalized {
		return Status{}, fmt.Errorf("the node reports finality tag %d, which no bridge has; %w", status.FinalityTag, ErrOtherContract)
	}
	return Status(status), nil
}

// NamePause names the last pause in this end's status, for a resume of the other end.
func (b Bridge) NamePause(ctx context.Context, status Status) (_ protocol.NamedPause, err error) {
	var began ethrpc.Header
	if status.LastPause.PausedAt != 0 {
		if began, err = b.header(ctx, status.LastPause.PausedAt); err != nil {
			return protocol.NamedPause{}, err
		}
	}
	return protocol.NamePause(status.LastPause.PausedAt, status.LastPause.ResumedAt, began.Hash), nil
}

// Roles reads who holds each role, and every pending change, from the Governance that a Status names.
func (b Bridge) Roles(ctx context.Context, governance common.Address, at common.Hash) (bindings.IGovernanceStatus, error) {
	roles, err := View(ctx, b.RPC, governance, at, Governance.PackStatus(), Governance.UnpackStatus)
	if err != nil {
		return roles, fmt.Errorf("read the bridge's roles: %w", err)
	}
	return roles, nil
}

// InPhase returns the end's phase.
func (s Status) InPhase() Phase { return Phase(s.Phase) }

// Sent returns the position of the end of each lane of the outbox.
func (s Status) Sent() protocol.Checkpoint { return positions(s.Outbox) }

// Consumed returns the position of the inbox's cursor in each lane.
func (s Status) Consumed() protocol.Checkpoint { return positions(s.Cursors) }

func positions(lanes [protocol.Lanes]bindings.Tally) (checkpoint protocol.Checkpoint) {
	for lane, tally := range lanes {
		checkpoint[lane] = TallyOf(tally).Position
	}
	return checkpoint
}

// Tag returns the tag that the outbox's entries wait for, if any.
func (s Status) Tag() protocol.FinalityTag { return protocol.FinalityTag(s.FinalityTag) }

// Finality returns the rule that makes the outbox's entries final. The state does not show where a tag is, so under a
// tag this rule makes nothing final. Bridge.Finality asks the node.
func (s Status) Finality() protocol.Confirmations { return s.Depth().WithTagLag(math.MaxUint32) }

// Finality returns the rule that makes the outbox's entries final at a height. It makes a request only if there is a tag.
func (b Bridge) Finality(ctx context.Context, status Status, height uint64) (protocol.Confirmations, error) {
	if status.Tag() == protocol.NoTag {
		return status.Finality(), nil
	}
	tagged, err := b.RPC.HeaderByTag(ctx, status.Tag().String())
	if err != nil {
		return status.Finality(), fmt.Errorf("read the %s block, which the bridge waits for: %w", status.Tag(), err)
	}
	return status.Depth().WithTagLag(height - min(height, tagged.Number)), nil
}

// Depth is Finality with any tag taken to be at the head. A node has to keep the state of the blocks that it leaves open.
func (s Status) Depth() protocol.Confirmations {
	rule := protocol.Confirmations{ChangedAt: s.Confirmations.ChangedAt, Tag: s.Tag()}
	for lane := range protocol.Lanes {
		rule.Current[lane], rule.Previous[lane] = uint64(s.Confirmations.Current[lane]), uint64(s.Confirmations.Previous[lane])
	}
	return rule
}

// Limits returns the largest transfer of each lane.
func (s Status) Limits() (limits protocol.LaneLimits) {
	for lane, limit := range s.LaneLimits {
		limits[lane] = protocol.Amount(limit.Uint64())
	}
	return limits
}

// Fee returns the native token, in wei, that a transfer of that amount must be sent with.
func (s Status) Fee(amount protocol.Amount) *big.Int {
	fee := new(big.Int).SetUint64(s.Terms.FeesGwei[s.Limits().LaneOf(amount)])
	return fee.Mul(fee, big.NewInt(params.GWei))
}

// Caps returns the inbox's caps.
func (s Status) Caps() protocol.CapLimits {
	limits := s.Allowance.Limits
	return protocol.CapLimits{
		Daily: protocol.Amount(limits.Daily), Burst: protocol.Amount(limits.Burst), Refill: time.Duration(limits.RefillSeconds) * time.Second,
	}
}

// Room returns the value that both caps would let a lane of the inbox consume now.
func (s Status) Room(lane int) protocol.Amount {
	return protocol.Amount(min(s.Allowance.DailyRoom[lane], s.Allowance.BurstRoom[lane]))
}
