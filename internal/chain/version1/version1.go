// Package version1 holds all that this program knows of the contracts of version 1 (release 0.1.0), which a bridge can take over.
// Where a call has not changed since, it uses this version's bindings.
//
// An "heir" is one ledger of the bridge that takes over. Its deployment file names the old end.
package version1

import (
	"context"
	_ "embed"
	"math/big"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// The first topics of version 1's events.
var (
	QueuedTopic = crypto.Keccak256Hash([]byte("Queued(uint8,uint64,address,(uint64,uint128,uint64,bytes32),bytes)"))
	// With this event an end retires. It logs nothing about transfers or debts after that.
	HandedOverTopic = crypto.Keccak256Hash([]byte("HandedOver(address)"))
	// With this event the token logs that the right to mint has passed to its second topic.
	MinterSetTopic = crypto.Keccak256Hash([]byte("MinterSet(address)"))

	closedTopic    = crypto.Keccak256Hash([]byte("Closed(address)"))
	batchSentTopic = crypto.Keccak256Hash([]byte("BatchSent(address,address,uint256,(bytes32,uint64,bytes24))"))
)

//go:embed abi.json
var abiText string

var endABI = sync.OnceValue(func() abi.ABI {
	parsed, err := abi.JSON(strings.NewReader(abiText))
	if err != nil {
		panic(err)
	}
	return parsed
})

func pack(function string, arguments ...any) []byte {
	input, err := endABI().Pack(function, arguments...)
	if err != nil {
		panic(err)
	}
	return input
}

// Status is the state of an old end, in this version's form. The end was its own custodian, and its own Slot if it needed one.
type Status struct {
	bridge.Status
	Successor common.Address
	// Closings counts the calls of close, each of which names a successor.
	Closings uint64
}

// Phase is where an old end is in its life. The numbers are not this version's.
type Phase uint8

// An end only ever moves to a later phase. While it is closed, it refuses new transfers and delivers those under way.
const (
	Waiting Phase = iota
	Open
	Closed
	Retired
)

// InPhase returns the end's phase.
func (s Status) InPhase() Phase { return Phase(s.Phase) }

// wireStatus is IEndpoint.Status.
type wireStatus struct {
	Governance, References common.Address
	Phase                  uint8
	Successor              common.Address
	Closings               uint64
	Paused                 bool
	LastPause              struct{ ID, PausedAt, ResumedAt uint64 }
	Epoch, RepairedAt      uint64
	Threshold              uint8
	Signers                []common.Address
	LaneLimits             [protocol.Lanes]*big.Int
	Confirmations          bindings.IOutboxConfirmations
	FinalityTag            uint8
	Terms                  bindings.Terms
	Outbox                 [protocol.Lanes]bindings.Tally
	CheckpointSize         uint32
	OneDeliveryPerBlock    bool
	Cursors                [protocol.Lanes]bindings.Tally
	Allowance              bindings.IInboxAllowance
}

// ReadStatus reads the old end at a block.
func ReadStatus(ctx context.Context, heir bridge.Bridge, at common.Hash) (Status, error) {
	wire, err := bridge.View(ctx, heir.RPC, heir.Version1, at, pack("status"), func(output []byte) (wireStatus, error) {
		var result struct{ Status wireStatus }
		err := endABI().UnpackIntoInterface(&result, "status", output)
		return result.Status, err
	})
	contracts := bindings.IReaderContracts{Endpoint: heir.Version1, Custodian: heir.Version1, Governance: wire.Governance, References: wire.References}
	if wire.OneDeliveryPerBlock {
		contracts.Slot = heir.Version1
	}
	return Status{Successor: wire.Successor, Closings: wire.Closings, Status: bridge.Status{IReaderStatus: bindings.IReaderStatus{
		Contracts: contracts, Phase: wire.Phase, Paused: wire.Paused, Epoch: wire.Epoch, RepairedAt: wire.RepairedAt,
		Threshold: wire.Threshold, Signers: wire.Signers, LaneLimits: wire.LaneLimits, Confirmations: wire.Confirmations, FinalityTag: wire.FinalityTag,
		Terms: wire.Terms, Outbox: wire.Outbox, CheckpointSize: wire.CheckpointSize, Cursors: wire.Cursors, Allowance: wire.Allowance,
		LastPause: bindings.IControlsPause{Id: wire.LastPause.ID, PausedAt: wire.LastPause.PausedAt, ResumedAt: wire.LastPause.ResumedAt},
	}}}, err
}

// Backing returns what the old Vault holds and owes at a block.
func Backing(ctx context.Context, heir bridge.Bridge, at common.Hash) (held, owed *big.Int, err error) {
	err = heir.RPC.Parallel(ctx,
		func(ctx context.Context) (err error) {
			held, err = bridge.View(ctx, heir.RPC, heir.Token, at, bridge.Mint.PackBalanceOf(heir.Version1), bridge.Mint.UnpackBalanceOf)
			return err
		},
		func(ctx context.Context) (err error) {
			owed, err = bridge.View(ctx, heir.RPC, heir.Version1, at, bridge.Escrow.PackTotalOwed(), bridge.Escrow.UnpackTotalOwed)
			return err
		})
	return held, owed, err
}
