package genesis

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// Route is a route's number in its scenario. It decides the chain ID and the contracts' addresses, on every lab network.
type Route int

const ashgroveID = 7_001

// Deployment is where Brindle's route is.
var Deployment = Route(0).Deployment()

// Address is where one of the contracts of Brindle's route is, for those that Deployment leaves out.
func Address(chain protocol.Side, part bridge.Part) common.Address {
	return Route(0).Address(chain, part)
}

// deployer has no key.
func (r Route) deployer() common.Address {
	name := "trestle-lab deployer"
	if r > 0 {
		name = fmt.Sprint(name, " of route ", int(r))
	}
	return common.BytesToAddress(crypto.Keccak256([]byte(name)))
}

// dollar is the token that evmtest creates for each deployer. All routes use the first's.
func (r Route) dollar() common.Address { return crypto.CreateAddress(r.deployer(), 0) }

// Deployment is where the route is. It shares only Ashgrove and the dollar with the others.
func (r Route) Deployment() protocol.Deployment {
	deployment := evmtest.Deployment(r.deployer(), ashgroveID, ashgroveID+1+uint64(r))
	deployment.Ashgrove.Token = Route(0).dollar()
	return deployment
}

// Address is where one of the route's contracts is.
func (r Route) Address(chain protocol.Side, part bridge.Part) common.Address {
	return evmtest.Layout(r.deployer(), chain).Address(part)
}
