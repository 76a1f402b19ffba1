package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// claims are what the deployment file and the contracts say of the values that constructors write into code.
type claims struct {
	addresses      map[bridge.Part]common.Address
	settings       bridge.Settings
	predecessors   []common.Address // newest first
	own, inherited []bridge.Part
}

// Address implements bridge.Addresses.
func (c claims) Address(part bridge.Part) common.Address { return c.addresses[part] }

// settingsOf returns settings that give contracts the same code as those of a status. The others are made up.
func settingsOf(side protocol.Side, status bridge.Status) bridge.Settings {
	s := bridge.DefaultSettings(side)
	s.LaneLimits, s.OneDeliveryPerBlock, s.FinalityTag, s.Confirmations = status.Limits(), status.HasSlot(), status.Tag(), status.Confirmations.Current
	s.Caps, s.Signers, s.Threshold = status.Caps(), []common.Address{{1}, {2}, {3}}, minThreshold
	s.Admin, s.Guardian, s.FeeRecipient, s.Executors = common.Address{4}, common.Address{5}, common.Address{6}, false
	return s
}

// verdict marks an error as ErrNotOurs if the request worked, and its reply is not what the contract would give.
func verdict(contract common.Address, err error) error {
	if ethrpc.IsRevert(err) || errors.Is(err, bridge.ErrOtherContract) {
		return fmt.Errorf("%s %w: %w", contract, ErrNotOurs, err)
	}
	return err
}

func (c Contract) address(ctx context.Context, contract common.Address, getter []byte, at common.Hash) (common.Address, error) {
	return bridge.View(ctx, c.nodes, contract, at, getter, bridge.Endpoint.UnpackInbox)
}

func (c Contract) readClaims(ctx context.Context, at common.Hash) (claimed claims, err error) {
	defer func() { err = verdict(c.local.Bridge, err) }()
	status, err := c.bridge().Status(ctx, at)
	if err != nil {
		return claimed, err
	}
	s := settingsOf(c.side, status)
	slot, err := c.address(ctx, c.local.Bridge, bridge.Endpoint.PackSlot(), at)
	if err != nil {
		return claimed, err
	}
	s.OneDeliveryPerBlock = slot != common.Address{}
	if s.Timelock, err = bridge.View(ctx, c.nodes, status.Contracts.Governance, at, bridge.Governance.PackTimelock(), bridge.Governance.UnpackTimelock); err != nil {
		return claimed, err
	}
	if c.local.Token == c.local.Custodian {
		if s.TokenName, err = bridge.View(ctx, c.nodes, c.local.Token, at, bridge.Mint.PackName(), bridge.Mint.UnpackName); err != nil {
			return claimed, err
		}
	}
	if token, err := c.address(ctx, c.local.Custodian, bridge.Escrow.PackToken(), at); err != nil {
		return claimed, err
	} else if token != c.local.Token {
		return claimed, fmt.Errorf("its token is %s; %w", token, bridge.ErrOtherContract)
	}
	if claimed.predecessors, err = c.predecessors(ctx, at); err != nil {
		return claimed, err
	}
	if err := c.readInherited(ctx, at, &s); err != nil {
		return claimed, err
	}
	kept, err := c.keptRecords(ctx, at)
	if err != nil {
		return claimed, err
	}
	claimed.settings, claimed.own, claimed.addresses = s, s.Parts(c.side, kept), map[bridge.Part]common.Address{
		bridge.ReaderPart: c.local.Reader, bridge.SponsorPart: c.local.Sponsor, bridge.GovernancePart: status.Contracts.Governance,
		bridge.InboxPart: c.local.Inbox, bridge.ReferencesPart: status.Contracts.References, bridge.SlotPart: slot,
		bridge.CustodianPart: c.local.Custodian, bridge.EndPart: c.local.Bridge,
	}
	isAbsent := func(part bridge.Part) bool { return claimed.Address(part) == common.Address{} }
	for _, part := range bridge.AllParts(c.side) {
		if !part.IsModuleOrRecord() || !c.release.HasParts() {
			continue
		}
		// SECURITY: an end that lacked a part would stop a lane at the first entry for which the other end has it.
		if claimed.addresses[part] = part.In(c.local); isAbsent(part) {
			return claimed, fmt.Errorf("the file names no %s for it; %w", s.Creation(part, claimed, c.route()).Name, bridge.ErrOtherContract)
		}
	}
	claimed.own = slices.DeleteFunc(claimed.own, isAbsent)
	claimed.inherited = slices.DeleteFunc(bridge.AllParts(c.side), func(part bridge.Part) bool { return isAbsent(part) || slices.Contains(claimed.own, part) })
	return claimed, nil
}

// keptRecords returns the predecessor's records, which the file must name. The contracts would let a move replace the Forwarder,
// but readers need its logs for every onward burn that it has held.
func (c Contract) keptRecords(ctx context.Context, at common.Hash) (kept protocol.End, _ error) {
	if len(c.local.Earlier) == 0 {
		return kept, nil
	}
	old, err := bridge.PartsOf(ctx, c.nodes, c.local.Predecessor(), at)
	kept = protocol.End{Rows: old.Rows, Fills: old.Fills, Forwarder: old.Forwarder}
	for _, part := range []bridge.Part{bridge.RowsPart, bridge.FillsPart, bridge.ForwarderPart} {
		if record := part.In(kept); record != (common.Address{}) && record != part.In(c.local) {
			return kept, fmt.Errorf("it does not keep its predecessor's record %s; %w", record, bridge.ErrOtherContract)
		}
	}
	return kept, err
}

// readInherited asks the predecessor, and not the new contracts, which of them must be its own.
func (c Contract) readInherited(ctx context.Context, at common.Hash, s *bridge.Settings) error {
	if c.local.Predecessor() == (common.Address{}) {
		return nil
	}
	getters := [][]byte{bridge.Endpoint.PackGovernance()}
	if len(c.local.Earlier) > 0 {
		getters = append(getters, bridge.Endpoint.PackReferences(), bridge.Endpoint.PackCustodian(), bridge.Endpoint.PackSlot(), bridge.Endpoint.PackInbox())
	}
	found, err := ethrpc.Each(ctx, c.nodes, len(getters), func(ctx context.Context, i int) (common.Address, error) {
		return c.address(ctx, c.local.Predecessor(), getters[i], at)
	})
	if err != nil {
		return err
	}
	if s.Inherited.Governance = found[0]; len(found) == 1 {
		return nil
	}
	if s.Inherited.References, s.Inherited.Custodian, s.Inherited.Slot = found[1], found[2], found[3]; found[4] != c.local.Inbox {
		return fmt.Errorf("its predecessor's inbox is %s; %w", found[4], bridge.ErrOtherContract)
	}
	return nil
}

// predecessors returns every end before this one, newest first. They must begin with those that the deployment file names.
func (c Contract) predecessors(ctx context.Context, at common.Hash) (found []common.Address, err error) {
	const mostMoves = 64 // A false contract could name predecessors without end.
	for end := c.local.Predecessor(); end != (common.Address{}) && len(found) <= mostMoves; {
		found = append(found, end)
		if end, err = c.address(ctx, end, bridge.Endpoint.PackPredecessor(), at); err != nil {
			return nil, err
		}
	}
	named := slices.Insert(slices.Clone(c.local.Earlier), 0, c.local.Version1)
	slices.Reverse(named)
	if chain := append(slices.Clip(found), common.Address{}); len(found) > mostMoves || len(chain) < len(named) || !slices.Equal(chain[:len(named)], named) {
		return nil, fmt.Errorf("its predecessors are %v; %w", found, bridge.ErrOtherContract)
	}
	return found, nil
}
