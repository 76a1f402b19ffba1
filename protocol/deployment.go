package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Defaults for a new deployment. Running services read the real values from the contracts.
const (
	// With these sizes, the most expensive checkpoint fits a 16,777,216-gas transaction under Osaka with USDC. Half a checkpoint
	// of deposits is a full delivery, which must fit at any base fee that the bridge is to keep up at.
	DefaultDepositCheckpointSize = 256
	DefaultPayoutCheckpointSize  = 256

	// DefaultPayoutGas is what the Vault gives the token for each payout, which is several times what USDC needs.
	DefaultPayoutGas = 200_000
)

// End identifies the bridge's contracts and token on one ledger.
type End struct {
	ChainID uint64         `toml:"chain_id" json:"chain_id"`
	Bridge  common.Address `toml:"bridge"   json:"bridge"` // the newest Vault or Minter, which may still wait for its handover
	Token   common.Address `toml:"token"    json:"token"`
	// Inbox and Custodian (the Escrow or the mint) outlive every move.
	Inbox     common.Address `toml:"inbox,omitzero"     json:"inbox,omitzero"`
	Custodian common.Address `toml:"custodian,omitzero" json:"custodian,omitzero"`
	Reader    common.Address `toml:"reader,omitzero"    json:"reader,omitzero"`
	Sponsor   common.Address `toml:"sponsor,omitzero"   json:"sponsor,omitzero"`
	// Modules are the code to which Bridge passes calls, in the order of its Parts. Rows, Fills (on Brindle) and the Forwarder
	// (on Ashgrove) are the records that they need, which outlive every move. The ends of release 0.3.0 and before have none.
	Modules   []common.Address `toml:"modules,omitempty" json:"modules,omitempty"`
	Rows      common.Address   `toml:"rows,omitzero"      json:"rows,omitzero"`
	Fills     common.Address   `toml:"fills,omitzero"     json:"fills,omitzero"`
	Forwarder common.Address   `toml:"forwarder,omitzero" json:"forwarder,omitzero"`
	// Governance, References and Slot are named only so that nothing is sent to them. A file of release 0.2.0 lacks them.
	Governance common.Address `toml:"governance,omitzero" json:"governance,omitzero"`
	References common.Address `toml:"references,omitzero" json:"references,omitzero"`
	Slot       common.Address `toml:"slot,omitzero"       json:"slot,omitzero"` // the newest, even if a move has put it out of use
	// Earlier lists the ends that served Inbox before Bridge, oldest first.
	Earlier []common.Address `toml:"earlier_bridges,omitempty" json:"earlier_bridges,omitempty"`
	// EarlierHelpers lists the Readers, Sponsors, Slots and modules of those ends, so that nothing is sent to them.
	EarlierHelpers []common.Address `toml:"earlier_helpers,omitempty" json:"earlier_helpers,omitempty"`
	// DeployedAt is the block that created the first of those ends. Nobody needs to read logs before it.
	DeployedAt uint64 `toml:"deployed_at" json:"deployed_at"`
	// CreatedIn lists the blocks that created Bridge and the contracts deployed with it, so that their creation can be checked.
	CreatedIn []uint64 `toml:"created_in,omitempty" json:"-"`
	// Version1 is the end of version 1 that this bridge took over, if any, and Version1At is the block that created it.
	Version1   common.Address `toml:"version1_bridge,omitzero"       json:"version1_bridge,omitzero"`
	Version1At uint64         `toml:"version1_deployed_at,omitempty" json:"version1_deployed_at,omitempty"`
	// MakesEmptyBlocks tells signers that Brindle has stalled when it is silent, and monitors that signers know. See LeadApplies.
	MakesEmptyBlocks bool `toml:"makes_empty_blocks,omitempty" json:"makes_empty_blocks,omitempty"`
	Labels
}

// Ends lists every Vault or Minter of this ledger, oldest first.
func (e End) Ends() []common.Address { return append(slices.Clip(e.Earlier), e.Bridge) }

// Helpers lists the contracts around the ends, but for the custodian. Both ends are created with them as dead ends.
func (e End) Helpers() []common.Address {
	own := e.ownHelpers()
	return slices.DeleteFunc(slices.Concat(own[:], e.Modules, e.EarlierHelpers), func(helper common.Address) bool { return helper == common.Address{} })
}

// HasHelper reports whether Helpers has an address that is not zero. It allocates nothing, since every payment is checked.
func (e End) HasHelper(address common.Address) bool {
	own := e.ownHelpers()
	return slices.Contains(own[:], address) || slices.Contains(e.Modules, address) || slices.Contains(e.EarlierHelpers, address)
}

func (e End) ownHelpers() [9]common.Address {
	return [...]common.Address{e.Inbox, e.Reader, e.Sponsor, e.Governance, e.References, e.Slot, e.Rows, e.Fills, e.Forwarder}
}

// Predecessor returns the end that Bridge replaces, or zero.
func (e End) Predecessor() common.Address {
	if len(e.Earlier) == 0 {
		return e.Version1
	}
	return e.Earlier[len(e.Earlier)-1]
}

// MintsIssuersToken reports whether the end, which is of that side, mints Circle's FiatToken and not a token of the bridge's own.
func (e End) MintsIssuersToken(side Side) bool {
	return side == Brindle && e.Token != e.Custodian && e.Version1 == common.Address{}
}

// Labels are what customers are shown of a ledger. No contract or signature depends on them, so they may be edited.
type Labels struct {
	// Name is the ledger's name, such as "Ethereum".
	Name string `toml:"name,omitempty"         json:"name,omitempty"`
	// TokenSymbol is the symbol of the token on that ledger.
	TokenSymbol string `toml:"token_symbol,omitempty" json:"token_symbol,omitempty"`
	// Explorer is the base URL of a block explorer that serves /tx/HASH and /address/ADDRESS (EIP-3091).
	Explorer string `toml:"explorer,omitempty" json:"explorer,omitempty"`
}

// Check refuses an explorer that is not a web address, since the web app links to it.
func (l Labels) Check() error {
	if l.Explorer != "" && !strings.HasPrefix(l.Explorer, "https://") && !strings.HasPrefix(l.Explorer, "http://") {
		return errors.New(`explorer must be an http or https URL, such as "https://etherscan.io"`)
	}
	return nil
}

// Deployment is the public file that tells every operator and user where the bridge is.
type Deployment struct {
	Ashgrove End `toml:"ashgrove" json:"ashgrove"`
	Brindle  End `toml:"brindle"  json:"brindle"`
}

// End returns the bridge's contract and token on one side.
func (d Deployment) End(side Side) End { return [...]End{d.Ashgrove, d.Brindle}[side] }

// Name returns the name by which customers know a ledger.
func (d Deployment) Name(side Side) string { return cmp.Or(d.End(side).Name, side.Title()) }

// TokenName returns what to write after an amount of a ledger's token.
func (d Deployment) TokenName(side Side) string {
	return cmp.Or(d.End(side).TokenSymbol, [...]string{"dollars", "backed tokens"}[side])
}

// Identity tells one bridge from another, for deciding whether stored data belongs to it. A move does not change it.
func (d Deployment) Identity() common.Hash { return d.Leg(Deposits).Origin()[0].Hash }

// Validate reports the first thing that a deployment file lacks.
func (d Deployment) Validate() error {
	for _, side := range Sides {
		end := d.End(side)
		if end.ChainID == 0 || end.Bridge == (common.Address{}) || end.Token == (common.Address{}) {
			return fmt.Errorf("[%s] needs chain_id, bridge and token", side)
		}
		if !d.IsVersion1() && (end.Inbox == (common.Address{}) || end.Custodian == (common.Address{})) {
			return fmt.Errorf("[%s] needs inbox and custodian", side)
		}
		if err := end.Labels.Check(); err != nil {
			return fmt.Errorf("[%s] %w", side, err)
		}
	}
	if d.Ashgrove.ChainID == d.Brindle.ChainID {
		return errors.New("the two ledgers have the same chain_id")
	}
	if d.IsVersion1() {
		return ErrVersion1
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
func (d Direction) Reverse() Direction { return d.Source().Inbound() }

// Source is the ledger whose outbox the direction reads.
func (d Direction) Source() Side {
	if d == Deposits {
		return Ashgrove
	}
	return Brindle
}

// Destination is the ledger whose inbox the direction feeds.
func (d Direction) Destination() Side { return d.Source().Other() }

// Leg is one direction of one route.
type Leg struct {
	Direction           Direction
	Source, Destination End
}

// Leg returns the ends of a direction.
func (d Deployment) Leg(direction Direction) Leg {
	return Leg{direction, d.End(direction.Source()), d.End(direction.Destination())}
}

// Origin is the checkpoint of an empty outbox. Its hashes tie all later ones to this leg.
func (r Leg) Origin() (origin Checkpoint) {
	for lane := range origin {
		origin[lane].Hash = crypto.Keccak256Hash(
			word(r.Source.ChainID), addressWord(r.Source.Ends()[0]),
			word(r.Destination.ChainID), addressWord(r.Destination.Ends()[0]),
			word(uint64(lane)),
		)
	}
	return origin
}
