package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Endpoint packs and unpacks what the Vault and the Minter have in common, for either.
var Endpoint = bindings.NewVault()

// Bridge is the Vault or the Minter, seen through a ledger.
type Bridge struct {
	Ledger Ledger
	protocol.End
}

// View calls a contract at a block and unpacks the result, given a binding's Pack and Unpack pair.
func View[T any](
	ctx context.Context, ledger Ledger, contract common.Address, at common.Hash,
	input []byte, unpack func([]byte) (T, error),
) (result T, err error) {
	output, err := ledger.Call(ctx, ethereum.CallMsg{To: &contract, Data: input}, at)
	if err != nil {
		return result, Explain(err)
	}
	if len(output) == 0 {
		return result, fmt.Errorf("there is no contract at %s; check the deployment file", contract)
	}
	return unpack(output)
}

// Rules decide which checkpoints an outbox has. They never change.
type Rules struct {
	Depths         [protocol.Lanes]uint64
	CheckpointSize uint64
}

// Deepest is the depth at which everything on the ledger is final.
func (r Rules) Deepest() uint64 { return r.Depths[protocol.Lanes-1] }

// Rules reads the rules of this end's outbox.
func (b Bridge) Rules(ctx context.Context, at common.Hash) (Rules, error) {
	depths, err := View(ctx, b.Ledger, b.Bridge, at, Endpoint.PackDepths(), Endpoint.UnpackDepths)
	if err != nil {
		return Rules{}, fmt.Errorf("read the lanes' depths: %w", err)
	}
	size, err := View(ctx, b.Ledger, b.Bridge, at, Endpoint.PackCheckpointSize(), Endpoint.UnpackCheckpointSize)
	if err != nil {
		return Rules{}, fmt.Errorf("read the checkpoint size: %w", err)
	}
	if size == 0 || depths[0] == 0 || depths[1] < depths[0] || depths[2] < depths[1] {
		return Rules{}, fmt.Errorf("the node reports depths %v and checkpoint size %d, which no bridge has", depths, size)
	}
	return Rules{[protocol.Lanes]uint64{uint64(depths[0]), uint64(depths[1]), uint64(depths[2])}, uint64(size)}, nil
}

// Final returns the newest block that has depth confirmations under head, or the bridge's first block.
func (b Bridge) Final(ctx context.Context, head Header, depth uint64) (Header, error) {
	number := max(head.Number+1-min(depth, head.Number+1), b.DeployedAt)
	header, err := b.Ledger.HeaderByNumber(ctx, number)
	if err == nil && header.Number != number {
		err = fmt.Errorf("asked for block %d, the node sent block %d", number, header.Number)
	}
	return header, err
}

// Outbox reads the end of every lane of the outbox.
func (b Bridge) Outbox(ctx context.Context, at common.Hash) (tip protocol.Checkpoint, err error) {
	lanes, err := View(ctx, b.Ledger, b.Bridge, at, Endpoint.PackOutbox(), Endpoint.UnpackOutbox)
	if err != nil {
		return tip, fmt.Errorf("read the outbox: %w", err)
	}
	for lane, tally := range lanes {
		tip[lane] = protocol.Position{Count: tally.Count, Hash: tally.Hash}
	}
	return tip, nil
}

// Status is one end's state at one block.
type Status bindings.EndpointStatus

// Status reads the state of this end.
func (b Bridge) Status(ctx context.Context, at common.Hash) (Status, error) {
	status, err := View(ctx, b.Ledger, b.Bridge, at, Endpoint.PackStatus(), Endpoint.UnpackStatus)
	if err != nil {
		return Status{}, fmt.Errorf("read the bridge's status: %w", err)
	}
	return Status(status), nil
}

// Consumed is how far the inbox has come in each lane.
func (s Status) Consumed() (consumed protocol.Checkpoint) {
	for lane, cursor := range s.Cursors {
		consumed[lane] = protocol.Position{Count: cursor.Count, Hash: cursor.Hash}
	}
	return consumed
}

// Queued is an outbox's announcement of one entry.
type Queued struct {
	protocol.Entry
	Lane int
	// Before is the lane without this entry, whose number is therefore Before.Count + 1.
	Before protocol.Position
	Ref    common.Hash
	Block  uint64
}

// QueuedTopic identifies Queued events.
var QueuedTopic = Endpoint.GetABI().Events[bindings.VaultQueuedEventName].ID

// QueuedFilter selects this end's Queued events. The caller adds the blocks.
func (b Bridge) QueuedFilter() ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{b.Bridge}, Topics: [][]common.Hash{{QueuedTopic}}}
}

// LaneFilter is QueuedFilter for one lane.
func (b Bridge) LaneFilter(lane int) ethereum.FilterQuery {
	query := b.QueuedFilter()
	query.Topics = append(query.Topics, []common.Hash{{common.HashLength - 1: byte(lane)}})
	return query
}

// ParseQueued decodes a Queued event. It refuses one from any other contract.
func (b Bridge) ParseQueued(log *types.Log) (Queued, error) {
	if log.Address != b.Bridge {
		return Queued{}, fmt.Errorf("the node sent a log of %s, which is not the bridge", log.Address)
	}
	event, err := Endpoint.UnpackQueuedEvent(log)
	if err != nil {
		return Queued{}, fmt.Errorf("decode a Queued event: %w", err)
	}
	if len(log.Data) == 0 || event.Lane >= protocol.Lanes || event.Number == 0 ||
		event.Amount.BitLen() > 48 || event.Detail.BitLen() > 40 {
		return Queued{}, errors.New("the node sent a Queued event that the contract cannot have logged")
	}
	return Queued{
		Entry: protocol.Entry{
			Kind:      protocol.Kind(event.Kind),
			Sender:    event.Sender,
			Recipient: event.Recipient,
			Amount:    protocol.Amount(event.Amount.Uint64()),
			Detail:    event.Detail.Uint64(),
		},
		Lane:   int(event.Lane),
		Before: protocol.Position{Count: event.Number - 1, Hash: event.Previous},
		Ref:    event.Ref,
		Block:  log.BlockNumber,
	}, nil
}
