package bridge

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Part is one of the contracts that a deployment creates on a ledger.
type Part int

// The parts, in the order of their creation.
const (
	AdminPart Part = iota // the admin's Executor
	GuardianPart
	ReaderPart
	SponsorPart
	GovernancePart
	InboxPart
	ReferencesPart
	SlotPart
	CustodianPart
	RowsPart
	FillsPart     // on Brindle
	ForwarderPart // on Ashgrove
	DeliveryPart  // the first of the end's modules
	OrdersPart
	BatchesPart
	OnwardPart
	FillingPart // on Brindle
	EndPart
)

// AllParts lists those that one side can have.
func AllParts(side protocol.Side) (parts []Part) {
	for part := range EndPart + 1 {
		if !slices.Contains([...][]Part{protocol.Ashgrove: {FillsPart, FillingPart}, protocol.Brindle: {ForwarderPart}}[side], part) {
			parts = append(parts, part)
		}
	}
	return parts
}

// IsModuleOrRecord reports whether the ends of release 0.3.0 and before lack the part.
func (p Part) IsModuleOrRecord() bool { return RowsPart <= p && p < EndPart }

// In returns the address that a deployment file gives a module or a record, or zero.
func (p Part) In(end protocol.End) common.Address {
	if i := int(p - DeliveryPart); 0 <= i && i < len(end.Modules) {
		return end.Modules[i]
	}
	return map[Part]common.Address{RowsPart: end.Rows, FillsPart: end.Fills, ForwarderPart: end.Forwarder}[p]
}

// Parts lists the contracts that these settings need on one side, beside the records of the end before. A successor has a
// Reader and a Sponsor of its own, so that their code can be compared with that of the release which deploys it.
func (s Settings) Parts(side protocol.Side, before protocol.End) []Part {
	var none common.Address
	isFirst := s.Inherited.Custodian == none
	return slices.DeleteFunc(AllParts(side), func(part Part) bool {
		switch part {
		case RowsPart, FillsPart, ForwarderPart:
			return part.In(before) != none
		case AdminPart, GuardianPart:
			return !isFirst || !s.Executors
		case GovernancePart:
			return s.Inherited.Governance != none
		case SlotPart:
			return !s.OneDeliveryPerBlock || s.Inherited.Slot != none
		case InboxPart, ReferencesPart, CustodianPart:
			return !isFirst
		default:
			return false
		}
	})
}

// Addresses says where each part is. It gives zero for one that is absent.
type Addresses interface{ Address(Part) common.Address }

// Layout says which of a deployer's transactions create which contracts. The contracts name one another, so their
// addresses are worked out first.
type Layout struct {
	Deployer common.Address
	Nonce    uint64 // of the first part
	Parts    []Part
}

// Address returns where a part will be, or zero if the layout lacks it.
func (l Layout) Address(part Part) common.Address {
	if i := slices.Index(l.Parts, part); i >= 0 {
		return crypto.CreateAddress(l.Deployer, l.Nonce+uint64(i))
	}
	return common.Address{}
}

// End returns the ledger's entry in the deployment file, but for its blocks. For a successor or a takeover, before is
// the predecessor's entry. For a new bridge it has the chain and the token, which is zero for a new BackedToken.
func (l Layout) End(before protocol.End) protocol.End {
	end := before
	end.Bridge, end.Modules, end.CreatedIn = l.Address(EndPart), nil, nil
	for part := DeliveryPart; part < EndPart && slices.Contains(l.Parts, part); part++ {
		end.Modules = append(end.Modules, l.Address(part))
	}
	end.Rows, end.Fills = cmp.Or(l.Address(RowsPart), end.Rows), cmp.Or(l.Address(FillsPart), end.Fills)
	end.Forwarder = cmp.Or(l.Address(ForwarderPart), end.Forwarder)
	end.Reader, end.Sponsor = cmp.Or(l.Address(ReaderPart), end.Reader), cmp.Or(l.Address(SponsorPart), end.Sponsor)
	end.Governance, end.References = cmp.Or(l.Address(GovernancePart), end.Governance), cmp.Or(l.Address(ReferencesPart), end.References)
	end.Slot = cmp.Or(l.Address(SlotPart), end.Slot)
	if before.Inbox != (common.Address{}) {
		end.Earlier = before.Ends()
		for _, helper := range before.Helpers() {
			if !slices.Contains(end.Helpers(), helper) {
				end.EarlierHelpers = append(slices.Clip(end.EarlierHelpers), helper)
			}
		}
		return end
	}
	end.Inbox, end.Custodian = l.Address(InboxPart), l.Address(CustodianPart)
	end.Token, end.Version1, end.Version1At = cmp.Or(before.Token, end.Custodian), before.Bridge, before.DeployedAt
	return end
}

// Creation is the transaction that creates one contract.
type Creation struct {
	Name            string
	Code, Arguments []byte
	// These count the first and the last words of Arguments that Matches compares.
	routeWords, helperWords int
}

// Matches reports whether a transaction's data is this creation, whatever the settings are. It compares the code, and the
// addresses that the constructor only stores, which no comparison of the deployed code would show to be false.
func (c Creation) Matches(input []byte) bool {
	ours := c.Input()
	helpersAt := len(ours) - c.helperWords*common.HashLength
	return bytes.HasPrefix(input, ours[:len(c.Code)+c.routeWords*common.HashLength]) &&
		bytes.HasPrefix(input[min(helpersAt, len(input)):], ours[helpersAt:])
}

// The addresses and chain IDs come first in InboxConfig and in Config.
const inboxRouteWords, endRouteWords = 4, 9

const partsWords = 9

func (c Creation) storingRoute(words int) Creation {
	c.routeWords = words
	return c
}

// Input is the transaction's data.
func (c Creation) Input() []byte { return slices.Concat(c.Code, c.Arguments) }

func creation(name string, contract *bind.MetaData, arguments []byte) Creation {
	return Creation{Name: name, Code: common.FromHex(contract.Bin), Arguments: arguments}
}

// Creation returns what creates one part at the route's source.
func (s Settings) Creation(part Part, l Addresses, route protocol.Leg) Creation {
	switch side := route.Direction.Source(); part {
	case AdminPart:
		return creation("admin's Executor", &bindings.ExecutorMetaData, Executor.PackConstructor(s.Admin))
	case GuardianPart:
		return creation("guardian's Executor", &bindings.ExecutorMetaData, Executor.PackConstructor(s.Guardian))
	case ReaderPart:
		return creation("Reader", &bindings.ReaderMetaData, nil)
	case SponsorPart:
		return creation("Sponsor", &bindings.SponsorMetaData, nil)
	case GovernancePart:
		return creation("Governance", &bindings.GovernanceMetaData, Governance.PackConstructor(s.roles(l)))
	case InboxPart:
		return s.inbox(l, route)
	case ReferencesPart:
		return references(route)
	case SlotPart:
		return creation("Slot", &bindings.SlotMetaData, Slot.PackConstructor(route.Source.Inbox, s.Coordinators))
	case CustodianPart:
		return s.custodian(l, route)
	case RowsPart:
		return creation("Rows", &bindings.RowsMetaData, Rows.PackConstructor(route.Source.Inbox))
	case FillsPart:
		return creation("Fills", &bindings.FillsMetaData, Fills.PackConstructor(route.Source.Inbox))
	case ForwarderPart:
		// SECURITY: nothing lists a Forwarder's routes, so all of its arguments are compared.
		arguments := Forwarder.PackConstructor(route.Source.Inbox, route.Source.Token, s.Routes)
		return creation("Forwarder", &bindings.ForwarderMetaData, arguments).storingRoute(len(arguments) / common.HashLength)
	default:
		return s.endOrModule(endsAndModules[part][side], l, route)
	}
}

type named struct {
	name     string
	contract *bind.MetaData
}

var endsAndModules = map[Part][2]named{
	DeliveryPart: {{"Payouts", &bindings.PayoutsMetaData}, {"Mints", &bindings.MintsMetaData}},
	OrdersPart:   {{"DepositOrders", &bindings.DepositOrdersMetaData}, {"BurnOrders", &bindings.BurnOrdersMetaData}},
	BatchesPart:  {{"DepositBatches", &bindings.DepositBatchesMetaData}, {"BurnRows", &bindings.BurnRowsMetaData}},
	OnwardPart:   {{"OnwardDeposits", &bindings.OnwardDepositsMetaData}, {"OnwardBurns", &bindings.OnwardBurnsMetaData}},
	FillingPart:  {protocol.Brindle: {"Filling", &bindings.FillingMetaData}},
	EndPart:      {{"Vault", &bindings.VaultMetaData}, {"Minter", &bindings.MinterMetaData}},
}

// endOrModule gives an end and its modules the same arguments.
func (s Settings) endOrModule(which named, l Addresses, route protocol.Leg) Creation {
	end, helpers := route.Source, slices.Concat(route.Source.Helpers(), route.Destination.Helpers())
	parts := bindings.Parts{
		End: end.Bridge, Delivery: DeliveryPart.In(end), Orders: OrdersPart.In(end), Batches: BatchesPart.In(end), Onward: OnwardPart.In(end),
		Filling: FillingPart.In(end), Rows: end.Rows, Fills: end.Fills, Forwarder: end.Forwarder,
	}
	c := creation(which.name, which.contract, Endpoint.PackConstructor(s.config(l, route), helpers, parts)).storingRoute(endRouteWords)
	c.helperWords = 2 + partsWords + len(helpers) // The list's offset comes before the parts, and its length after them.
	return c
}

func (s Settings) roles(l Addresses) bindings.Roles {
	roles := bindings.Roles{
		Admin: s.Admin, Guardian: s.Guardian, Timelock: s.Timelock,
		Signers: slices.SortedFunc(slices.Values(s.Signers), common.Address.Cmp), Threshold: s.Threshold,
		Monitors: slices.SortedFunc(slices.Values(s.Monitors), common.Address.Cmp),
	}
	if s.Executors {
		roles.Admin, roles.Guardian = l.Address(AdminPart), l.Address(GuardianPart)
	}
	return roles
}

func (s Settings) governance(l Addresses) common.Address {
	return cmp.Or(s.Inherited.Governance, l.Address(GovernancePart))
}

func (s Settings) inbox(l Addresses, route protocol.Leg) Creation {
	arguments := Inbox.PackConstructor(bindings.InboxConfig{
		Endpoint: route.Source.Bridge, Governance: s.governance(l),
		RemoteChainId: new(big.Int).SetUint64(route.Destination.ChainID), Remote: route.Destination.Bridge,
		TakesDeposits: route.Direction == protocol.Payouts, CheckpointSize: s.CheckpointSize, Caps: PackCaps(s.Caps),
	})
	if route.Source.Version1 != (common.Address{}) {
		return creation("LegacyInbox", &bindings.LegacyInboxMetaData, arguments).storingRoute(inboxRouteWords)
	}
	return creation("Inbox", &bindings.InboxMetaData, arguments).storingRoute(inboxRouteWords)
}

func references(route protocol.Leg) Creation {
	end, windows := route.Source, common.Address{}
	if route.Direction == protocol.Payouts {
		windows = end.Custodian
	}
	if end.Version1 != (common.Address{}) {
		return creation("LegacyReferences", &bindings.LegacyReferencesMetaData, bindings.NewLegacyReferences().PackConstructor(end.Bridge, windows, end.Version1))
	}
	return creation("References", &bindings.ReferencesMetaData, References.PackConstructor(end.Bridge, windows))
}

func (s Settings) custodian(l Addresses, route protocol.Leg) Creation {
	end, record := route.Source, l.Address(ReferencesPart)
	switch isEscrow, isHeir := route.Direction == protocol.Deposits, end.Version1 != (common.Address{}); {
	case isEscrow && isHeir:
		return creation("LegacyEscrow", &bindings.LegacyEscrowMetaData, bindings.NewLegacyEscrow().PackConstructor(end.Bridge, end.Version1))
	case isEscrow:
		return creation("Escrow", &bindings.EscrowMetaData, Escrow.PackConstructor(end.Bridge, s.governance(l), end.Token, s.PayoutGas))
	case isHeir:
		return creation("LegacyMint", &bindings.LegacyMintMetaData, bindings.NewLegacyMint().PackConstructor(end.Bridge, end.Version1, record))
	case end.Token != end.Custodian:
		return creation("FiatMint", &bindings.FiatMintMetaData, bindings.NewFiatMint().PackConstructor(end.Bridge, s.governance(l), record, end.Token))
	}
	return creation("BackedToken", &bindings.BackedTokenMetaData, Mint.PackConstructor(end.Bridge, s.governance(l), record, s.TokenName, s.TokenSymbol))
}

func (s Settings) config(l Addresses, route protocol.Leg) bindings.Config {
	end, remote := route.Source, route.Destination
	config := bindings.Config{
		Inbox: end.Inbox, References: cmp.Or(s.Inherited.References, l.Address(ReferencesPart)), Custodian: end.Custodian, Predecessor: end.Predecessor(),
		RemoteChainId: new(big.Int).SetUint64(remote.ChainID), Remote: remote.Bridge, RemoteToken: remote.Token, RemoteCustodian: remote.Custodian,
		Confirmations: s.Confirmations, FinalityTag: uint8(s.FinalityTag),
		Terms: bindings.Terms{Minimum: new(big.Int).SetUint64(uint64(s.Minimum)), FeesGwei: s.FeesGwei, FeeRecipient: s.FeeRecipient},
	}
	if s.OneDeliveryPerBlock {
		config.Slot = cmp.Or(s.Inherited.Slot, l.Address(SlotPart))
	}
	for lane, limit := range s.LaneLimits {
		config.LaneLimits[lane] = new(big.Int).SetUint64(uint64(limit))
	}
	return config
}
