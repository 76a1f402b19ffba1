package bridge

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// IsDeadEnd reports whether nobody could spend what an address gets: it is zero, or a contract of the bridge on either ledger.
// An older deployment file does not name Governance, References and Slot, so pass each ledger's status, or nil if it is not known.
// It needs no node. FindDeadEnds, which does, also finds the contracts of other bridges.
//
// SECURITY: this is the one list of such recipients. The SDK's copy is checkRecipient, and TestEveryInterfaceRefusesTheBridgesOwnContracts
// holds both to it.
func IsDeadEnd(d protocol.Deployment, to common.Address, statuses ...*Status) bool {
	isInFile := func(e protocol.End) bool {
		return slices.Contains(e.Earlier, to) || e.HasHelper(to) ||
			slices.Contains([]common.Address{{}, e.Bridge, e.Token, e.Custodian, e.Version1}, to)
	}
	return isInFile(d.Ashgrove) || isInFile(d.Brindle) || slices.ContainsFunc(statuses, func(s *Status) bool {
		return s != nil && (to == s.Contracts.Governance || to == s.Contracts.References || to == s.Contracts.Slot)
	})
}

// IsDeadEndOfAny reports whether any route's file names an address as one of its contracts.
func IsDeadEndOfAny(network protocol.Network, to common.Address) bool {
	return slices.ContainsFunc(network, func(route protocol.Route) bool { return IsDeadEnd(route.Deployment, to) })
}
