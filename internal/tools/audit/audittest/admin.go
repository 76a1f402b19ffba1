package audittest

import (
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/repair"
	"trestle.example/trestle/protocol"
)

// Target returns the contract of one ledger that has a call's function: the end in service, or else the Inbox, the custodian
// or the Governance.
func (w *World) Target(side protocol.Side, data []byte) common.Address {
	isIn := func(contracts ...abi.ABI) bool {
		return slices.ContainsFunc(contracts, func(contract abi.ABI) bool {
			_, err := contract.MethodById(data)
			return err == nil
		})
	}
	switch end := w.Deployment.End(side); {
	case isIn(bridge.Endpoint.GetABI(), bridge.Minter.GetABI()):
		return w.InService(side)
	case isIn(bridge.Inbox.GetABI()):
		return end.Inbox
	case isIn(bridge.Escrow.GetABI(), bridge.Mint.GetABI()):
		return end.Custodian
	default:
		return w.address(side, end.Inbox, bridge.Inbox.PackGovernance())
	}
}

// Govern sends a call from the admin to its Target at a direction's destination.
func (w *World) Govern(direction protocol.Direction, data []byte) error {
	return w.Source(direction.Reverse()).Mine(evmtest.Tx{From: Admin, To: w.Target(direction.Destination(), data), Data: data})
}

// OnBoth has the admin make the same call on both ledgers.
func (w *World) OnBoth(data []byte) {
	w.t.Helper()
	for _, direction := range protocol.Directions {
		w.Must(w.Govern(direction, data))
	}
}

// Execute schedules a timelocked call unless it is scheduled already, and then executes it.
func (w *World) Execute(direction protocol.Direction, data []byte) error {
	err := w.Govern(direction, bridge.Governance.PackSchedule(w.Target(direction.Destination(), data), data))
	if revert, _ := errors.AsType[bridge.Revert](err); err != nil && revert.Name != "AlreadyScheduled" {
		return err
	}
	return w.Govern(direction, data)
}

// Run makes the calls of some commands on one ledger. If a call fails, it takes back that command's blocks, as if the calls had been one transaction.
func (w *World) Run(side protocol.Side, commands ...repair.Command) error {
	ledger := w.Source(side.Outbound())
	for _, command := range commands {
		before := ledger.Tip().Number
		for _, call := range command {
			send := w.Govern
			if call.Timelocked {
				send = w.Execute
			}
			if err := send(side.Inbound(), call.Data); err != nil {
				ledger.Rewind(before)
				return err
			}
		}
	}
	return nil
}

// Plan returns the repair plan for the current history.
func (w *World) Plan() *repair.Plan { return repair.NewPlan(w.Read().Reconciliation, w.Deployment) }

// Give has the issuer mint dollars to the Escrow.
func (w *World) Give(amount protocol.Amount) {
	w.t.Helper()
	w.Issue(Dollar.PackMint(w.Deployment.Ashgrove.Custodian, big.NewInt(int64(amount))))
}

// Repair pauses, pays in the shortfall and runs the plan. It leaves the bridge paused.
func (w *World) Repair() {
	w.t.Helper()
	w.OnBoth(bridge.Endpoint.PackPause())
	plan := w.Plan()
	w.Give(plan.Shortfall)
	for _, side := range protocol.Sides {
		w.Must(w.Run(side, plan.Commands(side)...))
	}
}

// Resume unpauses both ends.
func (w *World) Resume() {
	w.t.Helper()
	for _, direction := range protocol.Directions {
		w.Must(w.Govern(direction, bridge.Endpoint.PackResume(w.Status(direction.Destination()).LastPause.Id, w.Status(direction.Source()).Cures)))
	}
}

// WindDown pauses, runs the plan without its backing, and begins the wind-down on both ledgers.
func (w *World) WindDown() {
	w.t.Helper()
	w.OnBoth(bridge.Endpoint.PackPause())
	plan := w.Plan()
	plan.LeaveShort = true
	for _, side := range protocol.Sides {
		w.Must(w.Run(side, plan.Commands(side)...))
		w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackWindDown()))
	}
}

// ShareLoss follows WindDown, once that is final. It leaves the bridge paused.
func (w *World) ShareLoss() {
	w.t.Helper()
	w.Ashgrove.Pass(1)
	w.Brindle.Pass(1)
	claims, err := audit.ReadClaims(w.t.Context(), w.Ledgers(), w.Fresh())
	w.Must(err)
	w.Must(w.Execute(protocol.Payouts, bridge.Escrow.PackShareLoss(big.NewInt(int64(claims.Total)), evmtest.Sign(claims.Digest, Signers...))))
}

// Move deploys a successor of both ends, makes its file the world's, and hands over on these ledgers, in this order. Depositors
// must give a new Vault an allowance.
func (w *World) Move(sides ...protocol.Side) {
	w.t.Helper()
	var layouts [2]bridge.Layout
	var settings [2]bridge.Settings
	for _, side := range protocol.Sides {
		status := w.Status(side)
		settings[side] = Settings(side, status.Confirmations.Current)
		settings[side].Inherited, settings[side].FinalityTag = status.Contracts, status.Tag()
		layouts[side] = bridge.Layout{Deployer: common.Address{0x5a, byte(side), byte(len(w.End(side).Earlier))}, Parts: settings[side].Parts(side, w.End(side).End)}
	}
	w.Deployment = protocol.Deployment{Ashgrove: layouts[protocol.Ashgrove].End(w.Deployment.Ashgrove), Brindle: layouts[protocol.Brindle].End(w.Deployment.Brindle)}
	for _, side := range protocol.Sides {
		for _, part := range layouts[side].Parts {
			creation := settings[side].Creation(part, layouts[side], w.Deployment.Leg(side.Outbound()))
			w.Must(w.Source(side.Outbound()).Mine(evmtest.Creation(layouts[side].Deployer, creation.Input())))
		}
	}
	w.HandOver(sides...)
}

// HandOver hands over to the successor that Move deployed.
func (w *World) HandOver(sides ...protocol.Side) {
	w.t.Helper()
	const validBefore = 1 << 40
	for _, side := range sides {
		end := w.End(side)
		signatures := evmtest.Sign(end.HandoverDigest(w.InService(side), end.Bridge, validBefore), Signers...)
		w.Must(w.Execute(side.Inbound(), bridge.Endpoint.PackHandOver(end.Bridge, big.NewInt(validBefore), signatures)))
	}
}

// LeastBurst lowers an inbox's burst cap until the largest transfer only just fits.
func (w *World) LeastBurst(direction protocol.Direction) {
	limits := w.Status(direction.Destination()).Allowance.Limits
	limits.Burst = uint64(277_778 * protocol.Unit)
	w.Must(w.Govern(direction, bridge.Inbox.PackLowerCaps(limits)))
}
