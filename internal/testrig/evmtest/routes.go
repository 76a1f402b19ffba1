package evmtest

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// Route is one of several bridges that share a home ledger, a dollar, a clock, signers and an admin.
type Route struct {
	protocol.Route
	Nodes   [2]*Node // by side
	Signers []keys.Key
	Admin   keys.Key // also the dollar's issuer, and listed in the Slot
}

// NewRoutes deploys a route for each name, with the chain IDs 1 for the home ledger, and 2 and up. Each Forwarder knows every
// other route. change may alter each side's settings, or be nil.
func NewRoutes(clock *time.Time, change func(protocol.Side, *bridge.Settings), names ...string) ([]*Route, error) {
	home, admin, routes := &Node{Chain: NewChain(1, clock)}, Key("admin"), make([]*Route, len(names))
	signers := []keys.Key{Key("signer ", 0), Key("signer ", 1), Key("signer ", 2), Key("signer ", 3), Key("signer ", 4)}
	deployer := func(i int) common.Address { return Key("deployer ", i).Address() }
	for i, name := range names {
		deployment := Deployment(deployer(i), 1, 2+uint64(i))
		deployment.Ashgrove.Token = crypto.CreateAddress(deployer(0), 0)
		route := protocol.Route{Name: name, Home: protocol.Ashgrove.String(), IsFirst: i == 0, Deployment: deployment}
		routes[i] = &Route{route, [2]*Node{home, {Chain: NewChain(deployment.Brindle.ChainID, clock)}}, signers, admin}
	}
	for i, route := range routes {
		for _, side := range protocol.Sides {
			settings := Settings(side, admin.Address(), Addresses(signers...))
			settings.Coordinators = []common.Address{admin.Address()}
			for _, other := range routes {
				if other != route {
					settings.Routes = append(settings.Routes, bridge.RouteTo(other.Deployment))
				}
			}
			if change != nil {
				change(side, &settings)
			}
			if err := route.Nodes[side].Deploy(route.Leg(side.Outbound()), deployer(i), admin.Address(), settings); err != nil {
				return nil, err
			}
		}
	}
	return routes, nil
}

// NetworkOf returns the network that some routes make.
func NetworkOf(routes ...*Route) (network protocol.Network) {
	for _, route := range routes {
		network = append(network, route.Route)
	}
	return network
}

// Bridge returns a reader of one side.
func (r *Route) Bridge(side protocol.Side) bridge.Bridge {
	return bridge.Bridge{RPC: r.Nodes[side], End: r.End(side)}
}

// Status reads one side's at its newest block.
func (r *Route) Status(side protocol.Side) (bridge.Status, error) {
	return r.Bridge(side).Status(context.Background(), r.Nodes[side].Tip().Hash)
}

// Balance reads what an account holds of one side's token.
func (r *Route) Balance(side protocol.Side, holder common.Address) (protocol.Amount, error) {
	node := r.Nodes[side]
	balance, err := bridge.View(context.Background(), node, r.End(side).Token, node.Tip().Hash, dollar.PackBalanceOf(holder), dollar.UnpackBalanceOf)
	if err != nil {
		return 0, err
	}
	return protocol.Amount(balance.Uint64()), nil
}

// Fund issues dollars to a holder, who approves the Vault. For Brindle, they then cross the bridge as one deposit.
func (r *Route) Fund(side protocol.Side, holder common.Address, amount protocol.Amount) error {
	vault, units := r.Ashgrove, new(big.Int).SetUint64(uint64(amount))
	txs := []Tx{
		{From: r.Admin.Address(), To: vault.Token, Data: dollar.PackMint(holder, units)},
		{From: holder, To: vault.Token, Data: dollar.PackApprove(vault.Bridge, math.MaxBig256)},
	}
	if side == protocol.Brindle {
		txs = append(txs, Tx{From: holder, To: vault.Bridge, Data: bridge.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: holder, Amount: units})})
	}
	for _, tx := range txs {
		if err := r.Nodes[protocol.Ashgrove].Mine(tx); err != nil {
			return err
		}
	}
	if side == protocol.Brindle {
		return r.Relay(protocol.Deposits)
	}
	return nil
}

// Undelivered reads the entries of a lane that its inbox has not consumed.
func (r *Route) Undelivered(direction protocol.Direction, lane int) (entries []protocol.Entry, _ error) {
	source, err := r.Status(direction.Source())
	if err != nil {
		return nil, err
	}
	destination, err := r.Status(direction.Destination())
	if err != nil {
		return nil, err
	}
	ctx, reader, tip := context.Background(), r.Bridge(direction.Source()).OutboxLane(lane), bridge.TallyOf(source.Outbox[lane])
	for after := destination.Cursors[lane].Count; after < tip.Count; {
		runs, err := bridge.Await(ctx, func() ([]bridge.Run, error) { return reader.Read(ctx, tip, after, tip.Count) })
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			entries, after = append(entries, run.Entries[after-run.Before.Count:]...), run.End.Count
		}
	}
	return entries, nil
}

// Relay delivers all that is queued in a direction, final or not, as the newest block of its destination.
func (r *Route) Relay(direction protocol.Direction) error {
	status, err := r.Status(direction.Destination())
	if err != nil {
		return err
	}
	delivery := Delivery{Checkpoint: status.Consumed()}
	for lane := range protocol.Lanes {
		entries, err := r.Undelivered(direction, lane)
		if err != nil {
			return fmt.Errorf("lane %d: %w", lane, err)
		}
		for _, entry := range entries {
			delivery.AddTo(lane, entry)
		}
	}
	delivery.Sign(r.Leg(direction), status.Epoch, r.Signers[:status.Threshold]...)
	node := r.Nodes[direction.Destination()]
	if status.HasSlot() {
		node.Pass(12) // The Slot then allows a short delivery.
	}
	return node.Mine(Tx{From: r.Admin.Address(), To: status.Contracts.Endpoint, Data: delivery.Calldata()})
}

// Forward has the route's Forwarder deposit parcels on the route to their last ledger.
func (r *Route) Forward(parcels ...protocol.Parcel) error {
	return r.Nodes[protocol.Ashgrove].Mine(Tx{From: r.Admin.Address(), To: r.Ashgrove.Forwarder, Data: bridge.PackForward(parcels[0].ChainID, parcels)})
}
