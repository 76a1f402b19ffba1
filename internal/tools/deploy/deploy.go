package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// Options control what Run does with a plan.
type Options struct {
	File string // where the public deployment file goes, or empty for the usual place
	// Network, if set, is a network or deployment file. Run adds the bridge to that network, as the route of this name.
	Network, Route string
	Send           bool // without it, Run checks everything and sends nothing
	Out            io.Writer
}

// Run deploys whichever contracts are missing, so it is idempotent. It writes the file only once all have the
// confirmations of their ledger's deepest lane, so the file never names a contract that a reorg can remove.
func Run(ctx context.Context, plan Plan, key keys.Key, options Options) error {
	if slices.Contains(slices.Concat(plan.roles(), plan.Coordinators), Address{key.Address()}) {
		return errors.New("the deployer's key has a role in the plan: make one for deploying alone, with `trestle keys new`")
	}
	deployers := [2]*ledgerDeployer{newLedgerDeployer(plan, protocol.Ashgrove, key, options.Out), newLedgerDeployer(plan, protocol.Brindle, key, options.Out)}
	defer deployers[0].nodes.Close()
	defer deployers[1].nodes.Close()
	onBoth := func(step func(*ledgerDeployer) error) error {
		return errors.Join(deployers[0].wrap(step(deployers[0])), deployers[1].wrap(step(deployers[1])))
	}
	// SECURITY: nothing is sent until the checks pass on both ledgers, since one end alone is useless.
	if err := onBoth(func(d *ledgerDeployer) error { return d.layOut(ctx, plan) }); err != nil {
		return err
	}
	deployment := protocol.Deployment{Ashgrove: deployers[0].local, Brindle: deployers[1].local}
	options.File = options.deploymentFile()
	listing, err := planListing(options, plan, deployment)
	if err != nil {
		return err
	}
	written, hasFile, err := readOwnFile(options.File, deployment)
	if err != nil {
		return err
	}
	if err := onBoth(func(d *ledgerDeployer) error {
		if d.remote = deployment.End(d.side.Other()); hasFile {
			d.written = new(written.End(d.side))
		}
		return d.preflight(ctx)
	}); err != nil {
		return err
	}
	fmt.Fprintln(options.Out, protocol.DescribeExposure(deployers[protocol.Ashgrove].settings.Caps, deployers[protocol.Brindle].settings.Caps))
	if plan.Rehearsal {
		fmt.Fprintln(options.Out, "This is a rehearsal: its admin and timelock are not fit for real money.")
	}
	if !options.Send {
		fmt.Fprintln(options.Out, "Nothing was sent. Add --send to do it.")
		return nil
	}

	for _, d := range deployers {
		if err := d.deployAndWait(ctx); err != nil {
			return d.wrap(err)
		}
		d.local.TokenSymbol = d.tokenSymbol(ctx)
	}
	// A successor keeps the answer, since its signers and monitors change files one at a time.
	if d := deployers[protocol.Brindle]; !hasFile && !plan.isMove() {
		if d.local.MakesEmptyBlocks, err = d.makesEmptyBlocks(ctx, d.local.DeployedAt); err != nil {
			return d.wrap(err)
		}
	}
	if err := VerifyPair(ctx, [2]Contract{deployers[0].Contract, deployers[1].Contract}); err != nil {
		return err
	}
	text, err := toml.Marshal(protocol.Deployment{Ashgrove: deployers[0].local, Brindle: deployers[1].local})
	if err != nil {
		return err
	}
	if !hasFile {
		if err := fsutil.WriteNew(options.File, text, 0o644); err != nil {
			return err
		}
	}
	fmt.Fprintf(options.Out, "%s says where the bridge is. It holds no secret: give it to every operator and user.\n", options.File)
	return listing.write(options)
}

// readOwnFile returns the file that an earlier run wrote, if any.
func readOwnFile(path string, planned protocol.Deployment) (_ protocol.Deployment, exists bool, _ error) {
	written, err := configfile.LoadDeployment(path)
	if errors.Is(err, os.ErrNotExist) {
		return written, false, nil
	}
	if err != nil || written.Identity() != planned.Identity() || written.Ashgrove.Bridge != planned.Ashgrove.Bridge {
		return written, true, fmt.Errorf("%s exists, and is not of this bridge: name another file with --out", path)
	}
	return written, true, nil
}
