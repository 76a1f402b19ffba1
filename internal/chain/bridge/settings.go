package bridge

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Settings are what one ledger's contracts are created with. Signers and Monitors may be in any order.
type Settings struct {
	// Inherited has the contracts that exist already: all of them for a successor, and the Governance in a takeover.
	Inherited bindings.IReaderContracts

	LaneLimits    protocol.LaneLimits
	Confirmations [protocol.Lanes]uint32 // of this ledger, for the outbox
	FinalityTag   protocol.FinalityTag
	Minimum       protocol.Amount
	FeesGwei      [protocol.Lanes]uint64
	FeeRecipient  common.Address

	CheckpointSize      uint32 // for the inbox
	OneDeliveryPerBlock bool
	Coordinators        []common.Address // listed in the Slot
	Caps                protocol.CapLimits

	Routes []bindings.IForwarderRoute // what the Forwarder knows from the start. A real one is given none.

	PayoutGas              uint32 // for the Escrow
	TokenName, TokenSymbol string // for the BackedToken

	Signers, Monitors []common.Address
	Threshold         uint8
	Admin, Guardian   common.Address
	// Executors gives each of those two roles to an Executor that the account owns, and not to the account itself.
	Executors bool
	Timelock  uint32 // seconds
}

// DefaultSettings returns those of one side of a new bridge. The caller adds the roles and the fee recipient.
func DefaultSettings(side protocol.Side) Settings {
	return Settings{
		LaneLimits:          protocol.DefaultLaneLimits,
		Confirmations:       [...][protocol.Lanes]uint32{{8, 16, 32}, {3, 6, 12}}[side],
		Minimum:             protocol.Unit,
		CheckpointSize:      [...]uint32{protocol.DefaultPayoutCheckpointSize, protocol.DefaultDepositCheckpointSize}[side],
		OneDeliveryPerBlock: side == protocol.Brindle,
		Caps:                protocol.DefaultCaps[side],
		PayoutGas:           protocol.DefaultPayoutGas,
		Executors:           true,
		TokenName:           "Trestle Dollar",
		TokenSymbol:         "tUSD",
	}
}

// PackCaps converts to the contracts' form.
func PackCaps(caps protocol.CapLimits) bindings.CapLimits {
	return bindings.CapLimits{Daily: uint64(caps.Daily), Burst: uint64(caps.Burst), RefillSeconds: uint32(caps.Refill / time.Second)}
}
