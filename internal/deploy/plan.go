// Package deploy puts the bridge's contracts on two ledgers, and proves that those on a ledger are ours.
//
// A plan holds only the operators' addresses, so whoever deploys never has another's key. The deployer's own key
// gets no role, and creates each contract with its first transaction on that ledger. That fixes both addresses
// beforehand, as each contract must know the other's, and lets a second run read from the ledgers what the first did.
package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// MinTimelock is the shortest delay that lets people in every time zone notice a change and object.
const MinTimelock = 24 * time.Hour

const minThreshold = 3

// Plan is the TOML file that `trestle deploy` carries out.
type Plan struct {
	// Predecessor is the deployment file of the bridge that the new one is to replace, or empty. A successor shares its
	// predecessor's roles, timelock and tokens, so its plan leaves those out.
	Predecessor string `toml:"predecessor"`

	Signers   []Address        `toml:"signers"`
	Threshold int              `toml:"threshold"`
	Monitors  []Address        `toml:"monitors"`
	Timelock  service.Duration `toml:"timelock"`
	// Dollar is Ashgrove's token. Brindle's is created by the Minter, with TokenName and TokenSymbol.
	Dollar      Address `toml:"dollar"`
	TokenName   string  `toml:"token_name"`
	TokenSymbol string  `toml:"token_symbol"`
	// DollarHolder is an account with whose dollars a transfer is simulated. It is needed only if none has moved lately.
	DollarHolder Address `toml:"dollar_holder"`
	// Rehearsal allows a short timelock and an admin that is a single key, for test networks.
	Rehearsal bool `toml:"rehearsal"`

	LaneAmounts []protocol.Amount `toml:"lane_amounts"`
	PayoutGas   uint32            `toml:"payout_gas"`

	Ashgrove LedgerPlan  `toml:"ashgrove"`
	Brindle  LedgerPlan  `toml:"brindle"`
	Key      keys.Config `toml:"key"`

	predecessor protocol.Deployment // zero for a new bridge
}

// LedgerPlan is the part of a Plan for one ledger.
type LedgerPlan struct {
	URLs       []string `toml:"urls"`
	ChainID    uint64   `toml:"chain_id"`
	MaxFeeGwei uint64   `toml:"max_fee_gwei"`
	Admin      Address  `toml:"admin"`
	Guardian   Address  `toml:"guardian"`

	// Name and Explorer go into the deployment file, for customers. A successor inherits them.
	Name     string `toml:"name"`
	Explorer string `toml:"explorer"`

	// These settings govern what leaves the ledger. DeepestReorg has no default, because the bridge's safety rests on
	// it, and FeesGwei has none, because a fee that was forgotten takes a timelock to add.
	DeepestReorg  *uint32              `toml:"deepest_reorg"`
	Confirmations []uint32             `toml:"confirmations"`
	FinalityTag   protocol.FinalityTag `toml:"finality_tag"`
	Minimum       protocol.Amount      `toml:"minimum"`
	FeesGwei      []uint64             `toml:"fees_gwei"`
	FeeRecipient  Address              `toml:"fee_recipient"`

	// These settings govern what arrives on it.
	DailyCap            protocol.Amount  `toml:"daily_cap"`
	BurstCap            protocol.Amount  `toml:"burst_cap"`
	BurstRefill         service.Duration `toml:"burst_refill"`
	CheckpointSize      uint32           `toml:"checkpoint_size"` // zero for the default, or less if that does not fit
	OneDeliveryPerBlock bool             `toml:"one_delivery_per_block"`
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
	ledger := func(side protocol.Side) LedgerPlan {
		usual := bridge.DefaultSettings(side)
		return LedgerPlan{MaxFeeGwei: 500, Minimum: usual.Minimum, OneDeliveryPerBlock: usual.OneDeliveryPerBlock}
	}
	return Plan{
		Threshold: minThreshold, LaneAmounts: slices.Clone(protocol.DefaultLaneLimits[:]), PayoutGas: protocol.DefaultPayoutGas,
		Ashgrove: ledger(protocol.Ashgrove), Brindle: ledger(protocol.Brindle),
	}
}

// LoadPlan reads a file, and refuses it if it is unsafe.
func LoadPlan(path string) (Plan, error) {
	plan := DefaultPlan()
	err := configfile.Load(path, &plan)
	configfile.Resolve(path, plan.Key.Files()...)
	if err != nil || plan.Predecessor == "" {
		return plan, err
	}
	configfile.Resolve(path, &plan.Predecessor)
	if plan.predecessor, err = configfile.LoadDeployment(plan.Predecessor); err != nil {
		return plan, err
	}
	if plan.predecessor.Ashgrove.ChainID != plan.Ashgrove.ChainID || plan.predecessor.Brindle.ChainID != plan.Brindle.ChainID {
		return plan, fmt.Errorf("%s has other chain IDs than the plan, and a successor stays on the same chains", plan.Predecessor)
	}
	return plan, nil
}

// violations collects every problem with a plan, so that one run reports them all.
type violations []error

func (v *violations) require(ok bool, format string, args ...any) {
	if !ok {
		*v = append(*v, fmt.Errorf(format, args...))
	}
}

// Validate implements configfile.Validator. The checks that need a node are in Run.
func (p Plan) Validate() error {
	var v violations
	if p.Predecessor == "" {
		p.validateRolesAndTokens(&v)
	} else {
		v.require(!slices.ContainsFunc(append(p.roles(), p.Dollar), func(a Address) bool { return a != Address{} }) &&
			p.Threshold == minThreshold && p.Timelock.Duration == 0 && p.TokenName+p.TokenSymbol == "",
			"a successor keeps its predecessor's signers, threshold, monitors, admin, guardian, timelock and tokens: leave them out")
	}
	v.require(p.Ashgrove.ChainID != p.Brindle.ChainID, "the two ledgers have the same chain_id")
	amounts := p.LaneAmounts
	v.require(len(amounts) == protocol.Lanes && 0 < amounts[0] && amounts[0] < amounts[1] && amounts[1] < amounts[2] && amounts[2] < 1<<48,
		"lane_amounts must be %d rising amounts, of at most %s", protocol.Lanes, protocol.Amount(1<<48-1))
	for _, side := range protocol.Sides {
		p.ledger(side).validate(side, &v)
		// The daily cap is at least twice this one, which is more than the contracts ask of it.
		if burst := p.ledger(side).BurstCap; len(amounts) == protocol.Lanes {
			v.require(burst-protocol.Reserve(burst) >= amounts[2],
				"[%s] nine tenths of burst_cap must hold the largest transfer, %s, or it could never pass: the contracts would answer CapTooLow", side, amounts[2])
		}
	}
	return errors.Join(append(v, p.Key.Validate())...)
}

func (p Plan) validateRolesAndTokens(v *violations) {
	v.require(p.Threshold >= minThreshold && p.Threshold > len(p.Signers)/2 && p.Threshold <= math.MaxUint8,
		"threshold must be at least %d, and a majority of the %d signers", minThreshold, len(p.Signers))
	v.require(p.Threshold < len(p.Signers), "there must be more signers than the threshold, or one lost key stops the bridge")
	v.require(len(p.Monitors) > 0, "monitors is empty: with nobody to pause, three stolen keys take the whole daily cap")
	v.require(p.Timelock.Duration >= time.Second && p.Timelock.Seconds() <= math.MaxUint32, `timelock is required, such as "72h"`)
	v.require(p.Timelock.Duration >= MinTimelock || p.Rehearsal,
		"timelock is under %s, too short for anyone to notice a thief with the admin's keys", MinTimelock)
	v.require(p.Dollar != Address{}, "dollar must be the address of Ashgrove's token")
	v.require(p.TokenName != "" && p.TokenSymbol != "" && len(p.TokenName) <= maxTokenName,
		"token_name, of at most %d bytes, and token_symbol are required: Brindle's token keeps them for good", maxTokenName)
	v.require(p.Ashgrove.Name != "" && p.Brindle.Name != "" || p.Rehearsal, `each ledger needs the name that customers know it by, such as name = "Ethereum"`)
	roles := p.roles()
	for i, holder := range roles {
		v.require(holder != Address{}, "each signer and monitor, and each ledger's admin and guardian, needs an address")
		v.require(!slices.Contains(roles[:i], holder), "%s is listed twice: each signer, monitor, admin and guardian needs a key of its own", holder)
	}
}

// maxTokenName is the longest name that the token's EIP-712 domain can hold.
const maxTokenName = 31

func (p Plan) roles() []Address {
	return slices.Concat(p.Signers, p.Monitors,
		slices.Compact([]Address{p.Ashgrove.Admin, p.Brindle.Admin}), slices.Compact([]Address{p.Ashgrove.Guardian, p.Brindle.Guardian}))
}

func (l LedgerPlan) validate(side protocol.Side, v *violations) {
	*v = append(*v, ethrpc.CheckURLs(side.String()+".urls", l.URLs...), protocol.Labels{Explorer: l.Explorer}.Check())
	v.require(l.ChainID != 0 && l.MaxFeeGwei != 0, "[%s] needs a chain_id, and max_fee_gwei above zero", side)
	v.require(l.DeepestReorg != nil || l.FinalityTag != protocol.NoTag,
		"[%s] needs deepest_reorg, the most blocks that you assume it ever replaces, or a finality_tag", side)
	v.require(len(l.Confirmations) == protocol.Lanes && slices.IsSorted(l.Confirmations) && l.Confirmations[0] > 0,
		"[%s] confirmations must be %d numbers above zero, the smallest first", side, protocol.Lanes)
	if l.DeepestReorg != nil && len(l.Confirmations) > 0 && l.FinalityTag == protocol.NoTag {
		v.require(l.Confirmations[0] > *l.DeepestReorg,
			"[%s] every lane's confirmations must exceed deepest_reorg, or a transfer can be credited and then vanish", side)
	}
	v.require(len(l.FeesGwei) == protocol.Lanes, "[%s] needs fees_gwei, with one fee for each of the %d lanes; [0, 0, 0] charges nothing", side, protocol.Lanes)
	v.require(l.FeeRecipient != Address{}, "[%s] needs a fee_recipient, even if the fees are zero", side)
	v.require(l.Minimum > 0 && l.Minimum < 1<<48, "[%s] minimum must be above zero, and no more than the largest transfer", side)
	v.require(l.BurstCap > 0 && l.BurstCap <= l.DailyCap/2,
		"[%s] needs daily_cap, and a burst_cap of at most half of it, or a thief is done before a monitor can pause", side)
	v.require(l.BurstRefill.Duration >= time.Second && l.BurstRefill.Duration%time.Second == 0 && l.BurstRefill.Seconds() <= math.MaxUint32,
		`[%s] needs burst_refill in whole seconds, such as "12s"`, side)
	largest := bridge.DefaultSettings(side).CheckpointSize
	v.require(l.CheckpointSize <= largest,
		"[%s] checkpoint_size must be 1 to %d: a checkpoint that fits no transaction stops its lane for a whole timelock", side, largest)
}

func (p Plan) ledger(side protocol.Side) LedgerPlan {
	return [...]LedgerPlan{p.Ashgrove, p.Brindle}[side]
}

// addresses predicts where the deployer's first transaction on each ledger creates the contracts.
func (p Plan) addresses(deployer common.Address) protocol.Deployment {
	first := crypto.CreateAddress(deployer, 0)
	deployment := protocol.Deployment{
		Ashgrove: protocol.End{ChainID: p.Ashgrove.ChainID, Bridge: first, Token: cmp.Or(p.predecessor.Ashgrove.Token, p.Dollar.Address)},
		Brindle:  protocol.End{ChainID: p.Brindle.ChainID, Bridge: first, Token: cmp.Or(p.predecessor.Brindle.Token, crypto.CreateAddress(first, 1))},
	}
	for side, end := range []*protocol.End{&deployment.Ashgrove, &deployment.Brindle} {
		ledger, old := p.ledger(protocol.Side(side)), p.predecessor.End(protocol.Side(side))
		end.Name, end.Explorer = cmp.Or(ledger.Name, old.Name), cmp.Or(ledger.Explorer, old.Explorer)
	}
	return deployment
}

// settings returns the constructor's configuration for the contract on one side.
func (p Plan) settings(side protocol.Side) bridge.Settings {
	ledger := p.ledger(side)
	plain := func(listed []Address) (addresses []common.Address) {
		for _, address := range listed {
			addresses = append(addresses, address.Address)
		}
		return addresses
	}
	return bridge.Settings{
		Predecessor: p.predecessor.End(side).Bridge,
		LaneLimits:  protocol.LaneLimits(p.LaneAmounts), Confirmations: [protocol.Lanes]uint32(ledger.Confirmations),
		FinalityTag: ledger.FinalityTag, Minimum: ledger.Minimum, FeesGwei: [protocol.Lanes]uint64(ledger.FeesGwei), FeeRecipient: ledger.FeeRecipient.Address,
		CheckpointSize: ledger.CheckpointSize, OneDeliveryPerBlock: ledger.OneDeliveryPerBlock,
		Caps:      protocol.CapLimits{Daily: ledger.DailyCap, Burst: ledger.BurstCap, Refill: ledger.BurstRefill.Duration},
		PayoutGas: p.PayoutGas, TokenName: p.TokenName, TokenSymbol: p.TokenSymbol,
		Signers: plain(p.Signers), Threshold: uint8(p.Threshold), Monitors: plain(p.Monitors),
		Admin: ledger.Admin.Address, Guardian: ledger.Guardian.Address, Timelock: uint32(p.Timelock.Seconds()),
	}
}
