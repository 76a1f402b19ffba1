// Package deploy puts the bridge's contracts on two ledgers, and proves that those on a ledger are ours.
//
// A plan holds only the operators' addresses, so whoever deploys never has another's key. The deployer's own key
// gets no role, and creates each contract with its first transaction on that ledger. That fixes both addresses
// beforehand, as each contract must know the other's, and lets a second run read from the ledgers what the first did.
package deploy

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// MinTimelock is the least notice in which people in every time zone can see a change, and object.
const MinTimelock = 24 * time.Hour

const minThreshold = 3

// Plan is the TOML file that `trestle deploy` carries out.
type Plan struct {
	Signers   []Address        `toml:"signers"`
	Threshold int              `toml:"threshold"`
	Monitors  []Address        `toml:"monitors"`
	Timelock  service.Duration `toml:"timelock"`
	// Dollar is Ashgrove's token. Brindle's is created by the Minter.
	Dollar Address `toml:"dollar"`
	// Rehearsal allows a short timelock and an admin that is a single key, for test networks.
	Rehearsal bool `toml:"rehearsal"`

	Ashgrove Ledger      `toml:"ashgrove"`
	Brindle  Ledger      `toml:"brindle"`
	Key      keys.Config `toml:"key"`
}

// Ledger is one end of a Plan.
type Ledger struct {
	URL     string  `toml:"url"`
	ChainID uint64  `toml:"chain_id"`
	Admin   Address `toml:"admin"`
	// DeepestReorg has no default: it is the assumption that the promises rest on.
	DeepestReorg   *uint32         `toml:"deepest_reorg"`
	Depths         []uint32        `toml:"depths"`
	DailyCap       protocol.Amount `toml:"daily_cap"` // of what arrives on this ledger
	BurstCap       protocol.Amount `toml:"burst_cap"`
	CheckpointSize uint32          `toml:"checkpoint_size"`
	MaxFeeGwei     uint64          `toml:"max_fee_gwei"`
}

// Address is an address that has passed its checksum.
type Address struct{ common.Address }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	a.Address, err = protocol.ParseAddress(string(text))
	return err
}

// DefaultPlan holds the settings that a file may leave out.
func DefaultPlan() Plan {
	return Plan{
		Threshold: minThreshold,
		Ashgrove:  Ledger{CheckpointSize: protocol.DefaultDepositCheckpointSize, MaxFeeGwei: 500},
		Brindle:   Ledger{CheckpointSize: protocol.DefaultPayoutCheckpointSize, MaxFeeGwei: 500},
	}
}

// LoadPlan reads a file, and refuses it if it is unsafe.
func LoadPlan(path string) (Plan, error) {
	plan := DefaultPlan()
	err := service.LoadTOML(path, &plan)
	service.Resolve(path, plan.Key.Files()...)
	return plan, err
}

// objections gathers every reason to refuse, so that one run names them all.
type objections []error

func (o *objections) unless(fine bool, format string, args ...any) {
	if !fine {
		*o = append(*o, fmt.Errorf(format, args...))
	}
}

// Validate implements service.Validator. What only a ledger can tell is checked by Run.
func (p Plan) Validate() error {
	var refuse objections
	refuse.unless(p.Threshold >= minThreshold && p.Threshold > len(p.Signers)/2 && p.Threshold <= math.MaxUint8,
		"threshold must be at least %d, and a majority of the %d signers", minThreshold, len(p.Signers))
	refuse.unless(p.Threshold < len(p.Signers), "there must be more signers than the threshold, or one lost key stops the bridge")
	refuse.unless(len(p.Monitors) > 0, "monitors is empty: with nobody to pause, three stolen keys take the whole daily cap")
	refuse.unless(p.Timelock.Duration >= time.Second && p.Timelock.Seconds() <= math.MaxUint32, `timelock is required, such as "72h"`)
	refuse.unless(p.Timelock.Duration >= MinTimelock || p.Rehearsal,
		"timelock is under %s, too short for anyone to notice a thief with the admin's keys", MinTimelock)
	refuse.unless(p.Dollar != Address{}, "dollar must be the address of Ashgrove's token")
	refuse.unless(p.Ashgrove.ChainID != p.Brindle.ChainID, "the two ledgers have the same chain_id")
	roles := p.roles()
	for i, holder := range roles {
		refuse.unless(holder != Address{}, "each signer and monitor, and each ledger's admin, needs an address")
		refuse.unless(!slices.Contains(roles[:i], holder), "%s is listed twice: each signer, monitor and admin needs a key of its own", holder)
	}
	p.Ashgrove.validate("ashgrove", protocol.DefaultDepositCheckpointSize, &refuse)
	p.Brindle.validate("brindle", protocol.DefaultPayoutCheckpointSize, &refuse)
	return errors.Join(append(refuse, p.Key.Validate())...)
}

func (p Plan) roles() []Address {
	return slices.Concat(p.Signers, p.Monitors, slices.Compact([]Address{p.Ashgrove.Admin, p.Brindle.Admin}))
}

func (l Ledger) validate(name string, largestCheckpoint uint32, refuse *objections) {
	*refuse = append(*refuse, chain.CheckURLs(name+".url", l.URL))
	refuse.unless(l.ChainID != 0 && l.MaxFeeGwei != 0, "[%s] needs a chain_id, and max_fee_gwei above zero", name)
	refuse.unless(l.DeepestReorg != nil, "[%s] needs deepest_reorg: the most blocks that you assume it ever replaces", name)
	refuse.unless(len(l.Depths) == protocol.Lanes && slices.IsSorted(l.Depths),
		"[%s] depths must be %d numbers of confirmations, the shallowest first", name, protocol.Lanes)
	if l.DeepestReorg != nil && len(l.Depths) > 0 {
		refuse.unless(l.Depths[0] > *l.DeepestReorg,
			"[%s] every depth must exceed deepest_reorg, or a transfer can be credited and then vanish", name)
	}
	refuse.unless(l.BurstCap > 0 && l.BurstCap <= l.DailyCap/2,
		"[%s] needs daily_cap, and a burst_cap of at most half of it, or a thief is done before a monitor can pause", name)
	refuse.unless(l.CheckpointSize > 0 && l.CheckpointSize <= largestCheckpoint,
		"[%s] checkpoint_size must be 1 to %d: a checkpoint that fits no transaction stops the bridge for good", name, largestCheckpoint)
}

func (p Plan) ledger(outbound protocol.Direction) Ledger {
	if outbound == protocol.Deposits {
		return p.Ashgrove
	}
	return p.Brindle
}

// addresses is where a deployer's first transactions put the bridge.
func (p Plan) addresses(deployer common.Address) protocol.Deployment {
	bridge := crypto.CreateAddress(deployer, 0)
	return protocol.Deployment{
		Ashgrove: protocol.End{ChainID: p.Ashgrove.ChainID, Bridge: bridge, Token: p.Dollar.Address},
		Brindle:  protocol.End{ChainID: p.Brindle.ChainID, Bridge: bridge, Token: crypto.CreateAddress(bridge, 1)},
	}
}

// settings are what the contract at a route's source is created with.
func (p Plan) settings(route protocol.Route) bindings.Config {
	ledger := p.ledger(route.Direction)
	sorted := func(listed []Address) (addresses []common.Address) {
		for _, address := range listed {
			addresses = append(addresses, address.Address)
		}
		slices.SortFunc(addresses, common.Address.Cmp)
		return addresses
	}
	return bindings.Config{
		RemoteChainId: new(big.Int).SetUint64(route.Destination.ChainID),
		Remote:        route.Destination.Bridge, RemoteToken: route.Destination.Token,
		Depths: [protocol.Lanes]uint32(ledger.Depths), CheckpointSize: ledger.CheckpointSize,
		Signers: sorted(p.Signers), Threshold: uint8(p.Threshold), Monitors: sorted(p.Monitors),
		DailyCap: uint64(ledger.DailyCap), BurstCap: uint64(ledger.BurstCap),
		Admin: ledger.Admin.Address, Timelock: uint32(p.Timelock.Seconds()),
	}
}
