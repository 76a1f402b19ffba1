package bridge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// ErrMoved means that the end in service is newer than the deployment file.
var ErrMoved = errors.New("the bridge has moved: use its new deployment file")

// MovedError is ErrMoved with the end that the node named.
type MovedError struct{ InService common.Address }

func (e MovedError) Error() string {
	return fmt.Sprintf("the node reports that %s is in service; if so, %v", e.InService, ErrMoved)
}

func (MovedError) Unwrap() error { return ErrMoved }

// Status is the state of one ledger's contracts at one block. Calls for the Vault or the Minter go to Contracts.Endpoint.
type Status struct {
	bindings.IReaderStatus
	// FeeMark is the wei that every fee has on top of its Terms. Only ReadFeeMark sets it.
	FeeMark uint64 `json:",omitempty"`
}

// Books are the sums of one ledger's custodian at one block.
type Books bindings.IReaderBooks

// ShareOf returns what the Escrow sends for a claim: its face value, unless a loss is shared.
func (b Books) ShareOf(claim *big.Int) *big.Int { return Ratio(b.Ratio).Of(claim) }

// Status reads the contracts' state. It does not call the token.
func (b Bridge) Status(ctx context.Context, at common.Hash) (Status, error) {
	status, err := askReader(ctx, b, at, Reader.PackStatus(b.Inbox), Reader.UnpackStatus)
	if err != nil {
		return Status{}, fmt.Errorf("read the bridge's status: %w", err)
	}
	return b.checked(Status{IReaderStatus: status})
}

// StatusAndBooks reads both in one call.
func (b Bridge) StatusAndBooks(ctx context.Context, at common.Hash) (Status, Books, error) {
	both, err := askReader(ctx, b, at, Reader.PackStatusAndBooks(b.Inbox), Reader.UnpackStatusAndBooks)
	if err != nil {
		return Status{}, Books{}, fmt.Errorf("read the bridge's status: %w", err)
	}
	status, err := b.checked(Status{IReaderStatus: both.State})
	return status, Books(both.Books), err
}

func (b Bridge) checked(status Status) (Status, error) {
	for _, lanes := range [...][protocol.Lanes]uint32{status.Confirmations.Current, status.Confirmations.Previous} {
		if lanes[0] == 0 || !slices.IsSorted(lanes[:]) || status.CheckpointSize == 0 || status.Allowance.Limits.RefillSeconds == 0 {
			return Status{}, fmt.Errorf("the node reports settings that no bridge has, with confirmations %v; %w", lanes, ErrOtherContract)
		}
	}
	switch {
	case status.Tag() > protocol.TagFinalized:
		return Status{}, fmt.Errorf("the node reports finality tag %d, which no bridge has; %w", status.FinalityTag, ErrOtherContract)
	case status.Contracts.Custodian != b.Custodian:
		return Status{}, fmt.Errorf("the node reports the custodian %s; %w", status.Contracts.Custodian, ErrOtherContract)
	// SECURITY: users give the end in service an allowance, so a node must not be able to name one that the file does not.
	case !slices.Contains(b.Ends(), status.Contracts.Endpoint):
		return Status{}, MovedError{status.Contracts.Endpoint}
	}
	return status, nil
}

// HasSlot reports whether the end takes only one delivery a block.
func (s Status) HasSlot() bool { return s.Contracts.Slot != common.Address{} }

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
