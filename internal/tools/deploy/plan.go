// Package deploy puts the bridge's contracts on two ledgers, and proves that those on a ledger are ours.
//
// A plan holds only the operators' addresses, so whoever deploys never has another's key. The deployer's own key
// gets no role, and creates the contracts with its first transactions on each ledger. That fixes their addresses
// beforehand, as they must know one another's, and lets a second run read from the ledgers what the first did.
package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// MinTimelock is the shortest delay that lets people in every time zone notice a change and object.
const MinTimelock = 24 * time.Hour

const (
	minThreshold    = 3
	maxCoordinators = 8 // as in Slot.sol
)

// Plan is the TOML file that `trestle deploy` carries out.
type Plan struct {
	// Predecessor is the deployment file of the bridge that the new contracts replace. A successor inherits its roles, timelock,
	// tokens and settings, so its plan leaves those out.
	Predecessor string `toml:"predecessor"`

	// Signers are the signers' addresses.
	Signers []Address `toml:"signers"`
	// Threshold is how many of them must sign.
	Threshold int `toml:"threshold"`
	// Monitors are the addresses that may pause the bridge.
	Monitors []Address `toml:"monitors"`
	// Timelock is how long a privileged change waits.
	Timelock service.Duration `toml:"timelock"`
	// Coordinators are up to 8 addresses that get their own share of the blocks of a ledger with `one_delivery_per_block`. The
	// admin can list them later.
	Coordinators []Address `toml:"coordinators"`
	// Dollar is the address of the dollar token on the home ledger.
	Dollar Address `toml:"dollar"`
	// IssuerToken is an existing FiatToken on the destination, which the bridge mints in place of its own token. Leave out
	// `token_name` and `token_symbol` with it.
	IssuerToken Address `toml:"issuer_token"`
	// TokenName is the name of the token that is created on the destination.
	TokenName string `toml:"token_name"`
	// TokenSymbol is that token's symbol.
	TokenSymbol string `toml:"token_symbol"`
	// DollarHolder is an account with at least 2 dollars, with whose balance a transfer is simulated. It is needed only if no
	// dollars have moved lately.
	DollarHolder Address `toml:"dollar_holder"`
	// Rehearsal allows a short timelock and an admin that is a single key, for test networks.
	Rehearsal bool `toml:"rehearsal"`

	// LaneAmounts are the largest transfer of each lane, on both ledgers. The limit is 1,099,511 dollars.
	LaneAmounts []protocol.Amount `toml:"lane_amounts"`
	// PayoutGas is the gas that the Escrow gives the dollar token for each payout. A payout that needs more becomes a debt. Under
	// Amsterdam, keep it over 190,000.
	PayoutGas uint32 `toml:"payout_gas"`

	Ashgrove LedgerPlan `toml:"ashgrove"`
	Brindle  LedgerPlan `toml:"brindle"`
	// Key is the deployer's key, which pays for gas.
	Key keys.Config `toml:"key"`

	predecessor protocol.Deployment // zero for a new bridge
}

// LedgerPlan is the part of a Plan for one ledger.
type LedgerPlan struct {
	// URLs are the ledger's nodes.
	URLs []string `toml:"urls"`
	// ChainID is the ledger's chain ID.
	ChainID uint64 `toml:"chain_id"`
	// MaxFeeGwei is the highest gas price that the deployer pays.
	MaxFeeGwei uint64 `toml:"max_fee_gwei"`
	// Admin is the account that governs the bridge, normally a multisig.
	Admin Address `toml:"admin"`
	// Guardian is the account that can pause, and cancel scheduled changes.
	Guardian Address `toml:"guardian"`

	// Name is the ledger's name, as customers read it. A successor inherits it.
	Name string `toml:"name"`
	// Explorer is the base URL of a block explorer, to which the web app links. A successor inherits it.
	Explorer string `toml:"explorer"`

	// DeepestReorg is the deepest reorg, in blocks, that you assume of this ledger. It has no default, because the bridge's safety
	// rests on it.
	DeepestReorg *uint32 `toml:"deepest_reorg"`
	// Confirmations are the blocks that a transfer from this ledger waits, by lane.
	Confirmations []uint32 `toml:"confirmations"`
	// FinalityTag makes transfers from this ledger wait for the "safe" or the "finalized" block.
	FinalityTag protocol.FinalityTag `toml:"finality_tag"`
	// Minimum is the smallest transfer from this ledger.
	Minimum protocol.Amount `toml:"minimum"`
	// FeesGwei are the fees for a transfer from this ledger, by lane, in its native coin. They have no default, because a forgotten
	// fee takes a timelock to add. [0, 0, 0] charges nothing.
	FeesGwei []uint64 `toml:"fees_gwei"`
	// FeeRecipient is the account that gets those fees.
	FeeRecipient Address `toml:"fee_recipient"`

	// DailyCap is the most dollars that may arrive on this ledger in any 24 hours.
	DailyCap protocol.Amount `toml:"daily_cap"`
	// BurstCap is the most that may arrive at once.
	BurstCap protocol.Amount `toml:"burst_cap"`
	// BurstRefill is how long a spent `burst_cap` takes to come back.
	BurstRefill service.Duration `toml:"burst_refill"`
	// CheckpointSize is the most transfers of a lane that one delivery to this ledger must take. The default is 256, halved until
	// it fits a transaction.
	CheckpointSize uint32 `toml:"checkpoint_size"`
	// OneDeliveryPerBlock refuses a second delivery in a block, for a ledger that requires it. Turn it off where blocks take over 5
	// s. By default it is on for the destination alone, and a successor inherits it.
	OneDeliveryPerBlock *bool `toml:"one_delivery_per_block"`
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
		return LedgerPlan{MaxFeeGwei: 500, Minimum: bridge.DefaultSettings(side).Minimum}
	}
	return Plan{
		Threshold: minThreshold, LaneAmounts: slices.Clone(protocol.DefaultLaneLimits[:]), PayoutGas: protocol.DefaultPayoutGas,
		Ashgrove: ledger(protocol.Ashgrove), Brindle: ledger(protocol.Brindle),
	}
}

// LoadPlan reads a file, and refuses it if it is unsafe.
func LoadPlan(path string) (Plan, error) {
	plan := DefaultPlan()
	err := errors.Join(configfile.CheckAmounts(path, "lane_amounts", "minimum", "daily_cap", "burst_cap"), configfile.Load(path, &plan))
	configfile.Resolve(path, plan.Key.Files()...)
	if err != nil || plan.Predecessor == "" {
		return plan, err
	}
	configfile.Resolve(path, &plan.Predecessor)
	if plan.predecessor, err = configfile.LoadDeployment(plan.Predecessor); err != nil && !errors.Is(err, protocol.ErrVersion1) {
		return plan, err
	}
	if plan.predecessor.Ashgrove.ChainID != plan.Ashgrove.ChainID || plan.predecessor.Brindle.ChainID != plan.Brindle.ChainID {
		return plan, fmt.Errorf("%s has other chain IDs than the plan, and a successor stays on the same chains", plan.Predecessor)
	}
	var v violations
	if plan.isMove() {
		plan.validateMove(&v)
	} else {
		plan.validateSettings(&v)
	}
	if err := errors.Join(v...); err != nil {
		return plan, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

// isMove reports whether the permanent contracts exist already.
func (p Plan) isMove() bool { return p.predecessor.Ashgrove.Inbox != common.Address{} }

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
		p.validateSettings(&v)
	} else {
		v.require(!slices.ContainsFunc(append(p.roles(), p.Dollar, p.IssuerToken), func(a Address) bool { return a != Address{} }) &&
			p.Threshold == minThreshold && p.Timelock.Duration == 0 && p.TokenName+p.TokenSymbol == "",
			"a successor keeps its predecessor's signers, threshold, monitors, admin, guardian, timelock and tokens: leave them out")
	}
	v.require(p.Ashgrove.ChainID != p.Brindle.ChainID, "the two ledgers have the same chain_id")
	v.require(len(p.Coordinators) <= maxCoordinators && !slices.Contains(p.Coordinators, Address{}), "coordinators must be at most %d addresses", maxCoordinators)
	for _, side := range protocol.Sides {
		l := p.ledger(side)
		v = append(v, ethrpc.CheckURLs(side.String()+".urls", l.URLs...), protocol.Labels{Explorer: l.Explorer}.Check())
		v.require(l.ChainID != 0 && l.MaxFeeGwei != 0, "[%s] needs a chain_id, and max_fee_gwei above zero", side)
	}
	return errors.Join(append(v, p.Key.Validate())...)
}

// validateMove refuses the settings that a move would ignore.
func (p Plan) validateMove(v *violations) {
	usual := DefaultPlan()
	v.require(slices.Equal(p.LaneAmounts, usual.LaneAmounts) && p.PayoutGas == usual.PayoutGas,
		"a successor keeps its predecessor's lane_amounts and payout_gas: leave them out")
	for _, side := range protocol.Sides {
		l := p.ledger(side)
		v.require(reflect.DeepEqual(l, LedgerPlan{
			URLs: l.URLs, ChainID: l.ChainID, MaxFeeGwei: l.MaxFeeGwei, Name: l.Name, Explorer: l.Explorer,
			OneDeliveryPerBlock: l.OneDeliveryPerBlock, Minimum: usual.ledger(side).Minimum,
		}), "[%s] a successor keeps its predecessor's settings, which `trestle admin` changes: "+
			"give only urls, chain_id, max_fee_gwei, name, explorer and one_delivery_per_block", side)
	}
}

func (p Plan) validateSettings(v *violations) {
	amounts := p.LaneAmounts
	v.require(len(amounts) == protocol.Lanes && 0 < amounts[0] && amounts[0] < amounts[1] && amounts[1] < amounts[2] && amounts[2] <= protocol.MaxAmount,
		"lane_amounts must be %d rising amounts, of at most %s", protocol.Lanes, protocol.MaxAmount)
	for _, side := range protocol.Sides {
		p.ledger(side).validate(side, v)
		// The daily cap is at least twice this one, which is more than the contracts ask of it.
		if burst := p.ledger(side).BurstCap; len(amounts) == protocol.Lanes {
			v.require(burst-protocol.Reserve(burst) >= amounts[2],
				"[%s] nine tenths of burst_cap must hold the largest transfer, %s, or it could never pass: the contracts would answer CapTooLow", side, amounts[2])
		}
	}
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
	if p.IssuerToken == (Address{}) {
		v.require(p.TokenName != "" && p.TokenSymbol != "" && len(p.TokenName) <= maxTokenName,
			"token_name, of at most %d bytes, and token_symbol are required, unless there is an issuer_token: Brindle's token keeps them for good", maxTokenName)
	} else {
		v.require(p.TokenName+p.TokenSymbol == "", "an issuer_token has its own name and symbol: leave out token_name and token_symbol")
	}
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
	v.require(l.Minimum > 0 && l.Minimum <= protocol.MaxAmount, "[%s] minimum must be above zero, and no more than the largest transfer", side)
	v.require(l.BurstCap > 0 && l.BurstCap <= l.DailyCap/2,
		"[%s] needs daily_cap, and a burst_cap of at most half of it, or a thief is done before a monitor can pause", side)
	v.require(l.BurstCap < 1<<56, "[%s] burst_cap must be under %s", side, protocol.Amount(1<<56))
	v.require(l.BurstRefill.Duration >= time.Second && l.BurstRefill.Duration%time.Second == 0 && l.BurstRefill.Seconds() <= math.MaxUint32,
		`[%s] needs burst_refill in whole seconds, such as "12s"`, side)
	v.require(l.CheckpointSize <= protocol.MaxRows, "[%s] checkpoint_size must be 1 to %d", side, protocol.MaxRows) // The probes check that it fits.
}

func (p Plan) ledger(side protocol.Side) LedgerPlan {
	return [...]LedgerPlan{p.Ashgrove, p.Brindle}[side]
}

// before returns what is known of a ledger's entry in the deployment file before any contract is laid out.
func (p Plan) before(side protocol.Side) protocol.End {
	ledger, end := p.ledger(side), p.predecessor.End(side)
	end.ChainID, end.Name, end.Explorer = ledger.ChainID, cmp.Or(ledger.Name, end.Name), cmp.Or(ledger.Explorer, end.Explorer)
	end.Token = cmp.Or(end.Token, [...]Address{p.Dollar, p.IssuerToken}[side].Address)
	return end
}

// settings returns what the plan says of the contracts on one side.
func (p Plan) settings(side protocol.Side) bridge.Settings {
	ledger := p.ledger(side)
	return bridge.Settings{
		Executors: p.Predecessor == "", Coordinators: plain(p.Coordinators),
		LaneLimits: protocol.LaneLimits(p.LaneAmounts), Confirmations: [protocol.Lanes]uint32(ledger.Confirmations),
		FinalityTag: ledger.FinalityTag, Minimum: ledger.Minimum, FeesGwei: [protocol.Lanes]uint64(ledger.FeesGwei), FeeRecipient: ledger.FeeRecipient.Address,
		CheckpointSize: ledger.CheckpointSize, OneDeliveryPerBlock: *cmp.Or(ledger.OneDeliveryPerBlock, new(bridge.DefaultSettings(side).OneDeliveryPerBlock)),
		Caps:      protocol.CapLimits{Daily: ledger.DailyCap, Burst: ledger.BurstCap, Refill: ledger.BurstRefill.Duration},
		PayoutGas: p.PayoutGas, TokenName: p.TokenName, TokenSymbol: p.TokenSymbol,
		Signers: plain(p.Signers), Threshold: uint8(p.Threshold), Monitors: plain(p.Monitors),
		Admin: ledger.Admin.Address, Guardian: ledger.Guardian.Address, Timelock: uint32(p.Timelock.Seconds()),
	}
}
