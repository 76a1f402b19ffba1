package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// ledgerDeployer deploys the contracts of one ledger.
type ledgerDeployer struct {
	Contract
	plan LedgerPlan
	key  keys.Key
	out  io.Writer

	settings  bridge.Settings
	layout    bridge.Layout
	creations []bridge.Creation // by nonce
	written   *protocol.End     // from the file of an earlier run, if there is one
}

func newLedgerDeployer(plan Plan, side protocol.Side, key keys.Key, out io.Writer) *ledgerDeployer {
	ledger := plan.ledger(side)
	contract := Contract{nodes: ethrpc.DialQuorum(ledger.ChainID, ledger.URLs...), side: side, local: plan.before(side), release: bridge.ThisRelease}
	return &ledgerDeployer{Contract: contract, plan: ledger, key: key, out: out}
}

func (d *ledgerDeployer) logf(format string, args ...any) {
	fmt.Fprintf(d.out, "%s: %s\n", d.side, fmt.Sprintf(format, args...))
}

func (d *ledgerDeployer) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", d.side, err)
}

// layOut checks the plan against the ledger, completes its settings, and works out the addresses.
func (d *ledgerDeployer) layOut(ctx context.Context, plan Plan) error {
	head, err := d.nodes.Head(ctx)
	if err != nil {
		return err
	}
	if plan.isMove() {
		err = d.inherit(ctx, plan, head)
	} else {
		err = d.settle(ctx, plan, head)
	}
	if err != nil {
		return err
	}
	d.layout = bridge.Layout{Deployer: d.key.Address(), Parts: d.settings.Parts(d.side, d.local)}
	kept := d.settings.Inherited // The predecessor's file may not name these.
	d.local.Governance, d.local.References, d.local.Slot = kept.Governance, kept.References, cmp.Or(kept.Slot, d.local.Slot)
	d.local = d.layout.End(d.local)
	if slices.Contains(d.layout.Parts, bridge.SlotPart) && len(plan.Coordinators) == 0 {
		d.logf("the plan has no coordinators, so deliveries here will be slow until `trestle admin list-coordinator` has listed them")
	}
	return nil
}

// settle completes the settings of a new bridge, or of one that takes over from version 1.
func (d *ledgerDeployer) settle(ctx context.Context, plan Plan, head ethrpc.Header) (err error) {
	d.settings = plan.settings(d.side)
	if d.settings.CheckpointSize, err = d.probe(ctx, plan, head); err != nil {
		return err
	}
	if plan.Predecessor != "" {
		if d.settings.Inherited.Governance, err = d.address(ctx, d.local.Bridge, bridge.Endpoint.PackGovernance(), head.Hash); err != nil {
			return fmt.Errorf("the predecessor: %w", err)
		}
		return nil
	}
	admin, err := d.nodes.Code(ctx, d.plan.Admin.Address, head.Hash)
	if err == nil && !IsContract(admin) && !plan.Rehearsal {
		err = fmt.Errorf("the admin %s is no contract here: it must be a multisig, since it can do anything after the timelock", d.plan.Admin)
	}
	return err
}

// inherit takes a successor's settings from the end in service. Its terms and confirmations are replaced as it takes over.
func (d *ledgerDeployer) inherit(ctx context.Context, plan Plan, head ethrpc.Header) error {
	status, err := d.bridge().Status(ctx, head.Hash)
	switch {
	case errors.Is(err, bridge.ErrMoved):
		return fmt.Errorf("the predecessor has already handed over: %w", err)
	case err != nil:
		return fmt.Errorf("the predecessor: %w", err)
	case status.InPhase() == bridge.Waiting || status.Contracts.Endpoint != d.local.Bridge:
		return errors.New("the predecessor is not yet in service: name the file of the bridge that is")
	}
	d.settings = settingsOf(d.side, status)
	d.settings.Inherited, d.settings.Coordinators = status.Contracts, plain(plan.Coordinators)
	d.settings.OneDeliveryPerBlock = *cmp.Or(d.plan.OneDeliveryPerBlock, new(status.HasSlot()))
	if !d.local.MintsIssuersToken(d.side) {
		return nil
	}
	// With such a token, a checkpoint of filled deposits costs more than any that an older Minter takes.
	costs, err := d.MeasureCosts(ctx, head, common.Address{})
	if err != nil {
		return err
	}
	if err := costs.Check(status.CheckpointSize, 0); err != nil {
		return fmt.Errorf("first lower it with `trestle admin checkpoint-size`: %w", err)
	}
	return nil
}

// preflight finds what an earlier run has created, and checks that the rest can be created and paid for.
func (d *ledgerDeployer) preflight(ctx context.Context) error {
	for _, part := range d.layout.Parts {
		d.creations = append(d.creations, d.settings.Creation(part, d.layout, d.route()))
	}
	head, err := d.nodes.Head(ctx)
	if err != nil {
		return err
	}
	blocks, err := d.findCreations(ctx, head)
	if err != nil {
		return err
	}
	isCreated := len(blocks) == len(d.creations)
	if d.local.MintsIssuersToken(d.side) && len(d.local.Earlier) == 0 {
		if !isCreated {
			if err := d.checkIssuersToken(ctx, head); err != nil {
				return err
			}
		}
		if err := d.briefIssuer(ctx, head); err != nil {
			return err
		}
	}
	if isCreated {
		d.logf("the %s is at %s already, since block %d", d.side.Contract(), d.local.Bridge, slices.Max(blocks))
		return nil
	}
	gas, err := d.rehearse(ctx, head, len(blocks))
	if err != nil {
		return err
	}
	return d.checkBalance(ctx, head, gas)
}

// rehearse runs the constructors in memory, since a node cannot simulate one before the earlier ones exist.
// It returns about the gas that they need from one nonce on.
func (d *ledgerDeployer) rehearse(ctx context.Context, head ethrpc.Header, from int) (total uint64, _ error) {
	perByte, err := d.gasPerByte(ctx, head)
	if err != nil {
		return 0, fmt.Errorf("no contract can be created: %w", err)
	}
	predecessors, err := d.predecessors(ctx, head.Hash)
	if err != nil {
		return 0, err
	}
	inherited := d.settings.Inherited
	memory, err := d.newSandbox(ctx, head.Hash, append(predecessors,
		d.local.Token, d.local.Inbox, d.local.Rows, d.local.Fills, d.local.Forwarder,
		inherited.Governance, inherited.References, inherited.Custodian, inherited.Slot))
	if err != nil {
		return 0, err
	}
	for nonce, creation := range d.creations {
		_, gas, err := memory.create(d.layout.Address(d.layout.Parts[nonce]), creation)
		if err != nil {
			return 0, fmt.Errorf("the %s cannot be created: %w", creation.Name, err)
		}
		if nonce >= from {
			total += gas + perByte*uint64(len(creation.Input()))
		}
	}
	if token, err := memory.address(d.local.Custodian, bridge.Escrow.PackToken()); err != nil || token != d.local.Token {
		return 0, errors.Join(fmt.Errorf("the predecessor's token is %s, and its file names %s", token, d.local.Token), err)
	}
	return total, nil
}

func (d *ledgerDeployer) checkBalance(ctx context.Context, head ethrpc.Header, gas uint64) error {
	sender := txmgr.New(d.nodes, d.plan.ChainID, d.key, d.plan.MaxFeeGwei)
	if _, err := sender.Observe(ctx, head); err != nil {
		return err
	}
	balance, err := d.nodes.Balance(ctx, d.key.Address(), head.Hash)
	if err != nil {
		return err
	}
	cost := sender.Cost(gas)
	if balance.Cmp(cost) < 0 {
		return fmt.Errorf("the deployer %s has %s wei, and needs %s: send it twice that", d.key.Address(), balance, cost)
	}
	d.logf("the %s will be at %s, as the last of %d contracts, for about %d gas and %s wei at today's price",
		d.side.Contract(), d.local.Bridge, len(d.creations), gas, cost)
	return nil
}

func plain(listed []Address) (addresses []common.Address) {
	for _, address := range listed {
		addresses = append(addresses, address.Address)
	}
	return addresses
}

// tokenSymbol returns nothing if the symbol cannot be read, since it is optional in ERC-20 and is only shown.
func (d *ledgerDeployer) tokenSymbol(ctx context.Context) string {
	head, err := d.nodes.Head(ctx)
	if err != nil {
		return ""
	}
	symbol, _ := bridge.View(ctx, d.nodes, d.local.Token, head.Hash, erc20.PackSymbol(), erc20.UnpackSymbol)
	return symbol
}
