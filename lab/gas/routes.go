package main

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// move hands over to this build's end.
func (e *end) move() {
	side, old := e.route.Direction.Destination(), e.Bridge
	settings := evmtest.Settings(side, user, nil)
	settings.Inherited = bindings.IReaderContracts{Governance: e.Governance, References: e.References, Custodian: e.Custodian, Slot: e.Slot}
	layoutFor := func(side protocol.Side, before protocol.End) bridge.Layout {
		return bridge.Layout{Deployer: common.BytesToAddress(crypto.Keccak256(before.Bridge[:])), Parts: settings.Parts(side, before)}
	}
	layout := layoutFor(side, e.End)
	e.End = layout.End(e.End)
	leg := protocol.Leg{Direction: side.Outbound(), Source: e.End, Destination: layoutFor(side.Other(), e.route.Source).End(e.route.Source)}
	for _, part := range layout.Parts {
		e.err = cmp.Or(e.err, e.Mine(evmtest.Creation(layout.Deployer, settings.Creation(part, layout, leg).Input())))
	}

	endorsements := evmtest.Sign(e.HandoverDigest(old, e.Bridge, validBefore.Uint64()), e.keys[:threshold]...)
	e.timelocked(old, vaultABI.PackHandOver(e.Bridge, validBefore, endorsements))
	if side == protocol.Ashgrove {
		e.call(e.Token, tokenABI.PackApprove(e.Bridge, math.MaxBig256))
	} else {
		e.timelocked(e.Bridge, minterABI.PackSetOnwardOpen(true))
	}
}

func (e *end) timelocked(contract common.Address, call []byte) {
	e.call(e.Governance, bridge.Governance.PackSchedule(contract, call))
	e.Wait(2)
	e.Pass(2)
	e.call(contract, call)
}

// addRoute deploys the Vault of a route to Cedar beside e's, and connects e's Forwarder to it.
func (e *end) addRoute() *end {
	deployer := evmtest.Key("cedar").Address()
	second := evmtest.Deployment(deployer, ashgroveID, cedarID)
	second.Ashgrove.Token, e.Release = e.Token, bridge.ThisRelease
	e.err = cmp.Or(e.err, e.Deploy(second.Leg(protocol.Deposits), deployer, issuer, evmtest.Settings(protocol.Ashgrove, user, evmtest.Addresses(e.keys...))))
	e.timelocked(e.Forwarder, bridge.Forwarder.PackSetRoutes([]bindings.IForwarderRoute{bridge.RouteTo(second)}))
	return &end{Chain: e.Chain, End: second.Ashgrove, route: second.Leg(protocol.Payouts), keys: e.keys, txGas: e.txGas}
}
