package main

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// This file moves a bridge to ends with every optional part, which `trestle deploy` does not create.

// modules are each side's, in the order of their fields in Parts.
var modules = [...][]*bind.MetaData{
	protocol.Ashgrove: {&bindings.PayoutsMetaData, &bindings.DepositOrdersMetaData, &bindings.DepositBatchesMetaData, &bindings.OnwardDepositsMetaData},
	protocol.Brindle:  {&bindings.MintsMetaData, &bindings.BurnOrdersMetaData, &bindings.BurnRowsMetaData, &bindings.OnwardBurnsMetaData, &bindings.FillingMetaData},
}

// moveToWhole hands over to an end with every part. A Vault's Forwarder gets these routes.
func (e *end) moveToWhole(routes ...bindings.IForwarderRoute) {
	side, deployer := e.route.Direction.Destination(), common.BytesToAddress(crypto.Keccak256(e.Bridge[:]))
	at := func(nonce int) common.Address { return crypto.CreateAddress(deployer, uint64(nonce)) }
	create := func(contract *bind.MetaData, arguments []byte) {
		e.err = cmp.Or(e.err, e.Mine(evmtest.Creation(deployer, append(common.FromHex(contract.Bin), arguments...))))
	}

	e.parts = bindings.Parts{Rows: at(0), Delivery: at(2), Orders: at(3), Batches: at(4), Onward: at(5), End: at(2 + len(modules[side]))}
	create(&bindings.RowsMetaData, bindings.NewRows().PackConstructor(e.Inbox))
	if side == protocol.Ashgrove {
		e.parts.Forwarder = at(1)
		create(&bindings.ForwarderMetaData, forwarderABI.PackConstructor(e.Inbox, e.Token, routes))
	} else {
		e.parts.Fills, e.parts.Filling = at(1), at(6)
		create(&bindings.FillsMetaData, bindings.NewFills().PackConstructor(e.Inbox))
	}

	old := e.Bridge
	e.Earlier, e.Bridge = e.Ends(), e.parts.End
	for nonce := range 2 + len(modules[side]) { // The other ledger has as many dead ends.
		e.EarlierHelpers = append(e.EarlierHelpers, at(nonce), at(100+nonce))
	}
	settings := evmtest.Settings(side, user, nil)
	settings.Inherited = bindings.IReaderContracts{Governance: e.Governance, References: e.References, Custodian: e.Custodian, Slot: e.Slot}
	usual := settings.Creation(bridge.EndPart, bridge.Layout{}, protocol.Leg{Direction: side.Outbound(), Source: e.End, Destination: e.route.Source})
	inputs := vaultABI.GetABI().Constructor.Inputs
	arguments := must.Get(inputs.Pack(append(must.Get(inputs.Unpack(usual.Arguments))[:2], e.parts)...))
	for _, contract := range append(slices.Clip(modules[side]), [...]*bind.MetaData{&bindings.VaultMetaData, &bindings.MinterMetaData}[side]) {
		create(contract, arguments)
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

// addRoute deploys the Vault of a route to Cedar beside e's, with every part.
func (e *end) addRoute() *end {
	deployer := evmtest.Key("cedar").Address()
	second := evmtest.Deployment(deployer, ashgroveID, cedarID)
	second.Ashgrove.Token = e.Token
	other := &end{Chain: e.Chain, End: second.Ashgrove, route: second.Leg(protocol.Payouts), keys: e.keys, txGas: e.txGas}
	other.err = e.Deploy(second.Leg(protocol.Deposits), deployer, issuer, evmtest.Settings(protocol.Ashgrove, user, evmtest.Addresses(e.keys...)))
	other.moveToWhole()
	e.err = cmp.Or(e.err, other.err)
	return other
}

func routeTo(other *end) bindings.IForwarderRoute {
	return bindings.IForwarderRoute{ChainId: big.NewInt(cedarID), Inbox: other.Inbox}
}
