package protocol

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Defaults for a new deployment. Running services read the real values from the contracts.
const (
	DefaultDailyCap = 2_000_000_000 * Unit
	DefaultBurstCap = 40_000_000 * Unit

	// The costliest checkpoint of either size fits a 16,777,216-gas transaction,
	// and five checkpoints of deposits fill one of 128 KB.
	DefaultDepositCheckpointSize = 490
	DefaultPayoutCheckpointSize  = 400
)

// End is the bridge's presence on one ledger.
type End struct {
	ChainID uint64         `toml:"chain_id" json:"chain_id"`
	Bridge  common.Address `toml:"bridge"   json:"bridge"` // the Vault or the Minter
	Token   common.Address `toml:"token"    json:"token"`
	// DeployedAt is the block that created Bridge. Nobody needs to read logs before it.
	DeployedAt uint64 `toml:"deployed_at" json:"deployed_at"`
}

// Deployment is the public file that tells every operator and user where the bridge is.
type Deployment struct {
	Ashgrove End `toml:"ashgrove" json:"ashgrove"`
	Brindle  End `toml:"brindle"  json:"brindle"`
}

// Validate reports the first thing that a deployment file lacks.
func (d Deployment) Validate() error {
	for _, direction := range Directions {
		end := d.Route(direction).Source
		if end.ChainID == 0 || end.Bridge == (common.Address{}) || end.Token == (common.Address{}) {
			return fmt.Errorf("[%s] needs chain_id, bridge and token", direction.Source())
		}
	}
	if d.Ashgrove.ChainID == d.Brindle.ChainID {
		return errors.New("the two ledgers have the same chain_id")
	}
	return nil
}

// Direction is one of the two ways across the bridge.
type Direction string

// The names appear in URLs, logs and metrics.
const (
	Deposits Direction = "deposits" // Ashgrove to Brindle
	Payouts  Direction = "payouts"  // Brindle to Ashgrove: burns and refunds
)

// Directions lists both.
var Directions = [2]Direction{Deposits, Payouts}

// Reverse returns the other direction.
func (d Direction) Reverse() Direction {
	if d == Deposits {
		return Payouts
	}
	return Deposits
}

// Source names the ledger whose outbox the direction reads.
func (d Direction) Source() string {
	if d == Deposits {
		return "ashgrove"
	}
	return "brindle"
}

// Destination names the ledger whose inbox the direction feeds.
func (d Direction) Destination() string { return d.Reverse().Source() }

// Route is one direction of one deployment.
type Route struct {
	Direction           Direction
	Source, Destination End
}

// Route returns the ends of a direction.
func (d Deployment) Route(direction Direction) Route {
	if direction == Deposits {
		return Route{direction, d.Ashgrove, d.Brindle}
	}
	return Route{direction, d.Brindle, d.Ashgrove}
}

// Origin is the checkpoint of an empty outbox. Its hashes tie all later ones to this route.
func (r Route) Origin() (origin Checkpoint) {
	for lane := range origin {
		origin[lane].Hash = crypto.Keccak256Hash(
			word(r.Source.ChainID), addressWord(r.Source.Bridge),
			word(r.Destination.ChainID), addressWord(r.Destination.Bridge),
			word(uint64(lane)),
		)
	}
	return origin
}
