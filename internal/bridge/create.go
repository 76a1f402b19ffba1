package bridge

import (
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Settings are what the Vault or the Minter is created with. Signers and Monitors may be in any order.
type Settings struct {
	// Predecessor is the end that the new one is to replace, or zero. A successor keeps the roles and the token.
	Predecessor common.Address

	LaneLimits    protocol.LaneLimits
	Confirmations [protocol.Lanes]uint32 // of this ledger, for the outbox
	FinalityTag   protocol.FinalityTag
	Minimum       protocol.Amount
	FeesGwei      [protocol.Lanes]uint64
	FeeRecipient  common.Address

	CheckpointSize      uint32 // for the inbox
	OneDeliveryPerBlock bool
	Caps                protocol.CapLimits

	PayoutGas              uint32 // for the Vault
	TokenName, TokenSymbol string // for the Minter

	Signers, Monitors []common.Address
	Threshold         uint8
	Admin, Guardian   common.Address
	Timelock          uint32 // seconds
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
		TokenName:           "Trestle Dollar",
		TokenSymbol:         "tUSD",
	}
}

// PackCaps converts to the contracts' form.
func PackCaps(caps protocol.CapLimits) bindings.CapLimits {
	return bindings.CapLimits{Daily: uint64(caps.Daily), Burst: uint64(caps.Burst), RefillSeconds: uint32(caps.Refill / time.Second)}
}

// Constructor returns the creation code of one side's contract, without its arguments.
func Constructor(side protocol.Side) []byte {
	return common.FromHex([...]string{bindings.VaultMetaData.Bin, bindings.MinterMetaData.Bin}[side])
}

// CreationCode returns the input of the transaction that creates the contract at the route's source.
func (s Settings) CreationCode(route protocol.Route) []byte {
	config := bindings.Config{
		RemoteChainId: new(big.Int).SetUint64(route.Destination.ChainID),
		Remote:        route.Destination.Bridge, RemoteToken: route.Destination.Token,
		Predecessor: s.Predecessor, Confirmations: s.Confirmations, FinalityTag: uint8(s.FinalityTag),
		CheckpointSize: s.CheckpointSize, OneDeliveryPerBlock: s.OneDeliveryPerBlock, Caps: PackCaps(s.Caps),
		Terms: bindings.Terms{Minimum: new(big.Int).SetUint64(uint64(s.Minimum)), FeesGwei: s.FeesGwei, FeeRecipient: s.FeeRecipient},
		Roles: bindings.Roles{
			Admin: s.Admin, Guardian: s.Guardian, Timelock: s.Timelock,
			Signers: slices.SortedFunc(slices.Values(s.Signers), common.Address.Cmp), Threshold: s.Threshold,
			Monitors: slices.SortedFunc(slices.Values(s.Monitors), common.Address.Cmp),
		},
	}
	for lane, limit := range s.LaneLimits {
		config.LaneLimits[lane] = new(big.Int).SetUint64(uint64(limit))
	}
	if route.Direction == protocol.Deposits {
		return append(Constructor(protocol.Ashgrove), Endpoint.PackConstructor(config, route.Source.Token, s.PayoutGas)...)
	}
	return append(Constructor(protocol.Brindle), bindings.NewMinter().PackConstructor(config, s.TokenName, s.TokenSymbol)...)
}
