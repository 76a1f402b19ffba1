package deploy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/fsutil"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

// Options control what Run does with a plan.
type Options struct {
	File string // where the public deployment file goes
	Send bool   // without it, Run checks everything and sends nothing
	Out  io.Writer
}

// Run deploys whichever contracts are missing, so it is idempotent. It writes the file only once both contracts have
// the confirmations of their deepest lanes, so the file never names a contract that a reorg can remove.
func Run(ctx context.Context, plan Plan, key keys.Key, options Options) error {
	deployment := plan.addresses(key.Address())
	if slices.Contains(plan.roles(), Address{key.Address()}) {
		return errors.New("the deployer's key has a role in the plan: make one for deploying alone, with `trestle keys new`")
	}
	written, err := readOwnFile(options.File, deployment)
	if err != nil {
		return err
	}
	// SECURITY: nothing is sent until the checks pass on both ledgers, since one contract alone is useless.
	var deployers []*ledgerDeployer
	var refusals []error
	for _, side := range protocol.Sides {
		d := newLedgerDeployer(plan, deployment, side, key, options.Out)
		defer d.nodes.Close()
		d.local.DeployedAt, d.hasFile = written.End(side).DeployedAt, written.End(side).Bridge != common.Address{}
		deployers, refusals = append(deployers, d), append(refusals, d.wrap(d.preflight(ctx, plan)))
	}
	if err := errors.Join(refusals...); err != nil {
		return err
	}
	if plan.Rehearsal {
		fmt.Fprintln(options.Out, "This is a rehearsal: its admin and timelock are not fit for real money.")
	}
	if !options.Send {
		fmt.Fprintln(options.Out, "Nothing was sent. Add --send to do it.")
		return nil
	}

	for i, end := range []*protocol.End{&deployment.Ashgrove, &deployment.Brindle} {
		if end.DeployedAt, err = deployers[i].deployAndWait(ctx); err != nil {
			return deployers[i].wrap(err)
		}
		if err := deployers[i].checkWritten(end.DeployedAt, true); err != nil {
			return deployers[i].wrap(err)
		}
		end.TokenSymbol = deployers[i].tokenSymbol(ctx)
	}
	if d := deployers[protocol.Brindle]; !d.hasFile {
		if deployment.Brindle.MakesEmptyBlocks, err = d.makesEmptyBlocks(ctx, deployment.Brindle.DeployedAt); err != nil {
			return d.wrap(err)
		}
	}
	if err := VerifyPair(ctx, [2]Contract{deployers[0].Contract, deployers[1].Contract}); err != nil {
		return err
	}
	text, err := toml.Marshal(deployment)
	if err != nil {
		return err
	}
	if !deployers[0].hasFile {
		if err := fsutil.WriteNew(options.File, text, 0o644); err != nil {
			return err
		}
	}
	fmt.Fprintf(options.Out, "%s says where the bridge is. It holds no secret: give it to every operator and user.\n", options.File)
	return nil
}

// readOwnFile returns the file that an earlier run wrote, or a zero Deployment if there is none.
func readOwnFile(path string, planned protocol.Deployment) (protocol.Deployment, error) {
	written, err := configfile.LoadDeployment(path)
	if errors.Is(err, os.ErrNotExist) {
		return protocol.Deployment{}, nil
	}
	planned.Ashgrove.DeployedAt, planned.Brindle.DeployedAt = written.Ashgrove.DeployedAt, written.Brindle.DeployedAt
	planned.Brindle.MakesEmptyBlocks = written.Brindle.MakesEmptyBlocks
	if err != nil || written.Identity() != planned.Identity() {
		return written, fmt.Errorf("%s exists, and is not of this bridge: name another file with --out", path)
	}
	return written, nil
}

// ledgerDeployer deploys the contract of one ledger.
type ledgerDeployer struct {
	Contract
	settings LedgerPlan
	code     []byte
	key      keys.Key
	out      io.Writer
	hasFile  bool   // The deployment file exists, and local.DeployedAt is from there.
	gas      uint64 // zero until it has been estimated
}

func newLedgerDeployer(plan Plan, deployment protocol.Deployment, side protocol.Side, key keys.Key, out io.Writer) *ledgerDeployer {
	settings := plan.ledger(side)
	contract := At(ethrpc.DialQuorum(settings.ChainID, settings.URLs...), deployment, side)
	return &ledgerDeployer{Contract: contract, settings: settings, key: key, out: out}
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

// preflight runs the checks of the plan that need a node.
func (d *ledgerDeployer) preflight(ctx context.Context, plan Plan) error {
	head, err := d.nodes.Head(ctx)
	if err != nil {
		return err
	}
	settings := plan.settings(d.side)
	if settings.CheckpointSize, err = d.probe(ctx, plan, head); err != nil {
		return err
	}
	d.code = d.creationCode(settings)
	block, exists, err := d.find(ctx, head)
	if err = cmp.Or(err, d.checkWritten(block, exists)); err != nil {
		return err
	} else if exists {
		d.logf("the %s is at %s already, since block %d", d.side.Contract(), d.local.Bridge, block)
		return nil
	}
	if plan.Predecessor != "" {
		return cmp.Or(d.checkPredecessor(ctx, plan.predecessor, head), d.estimateGas(ctx, head))
	}
	admin, err := d.nodes.Code(ctx, d.settings.Admin.Address, head.Hash)
	if err != nil {
		return err
	}
	if !IsContract(admin) && !plan.Rehearsal {
		return fmt.Errorf("the admin %s is no contract here: it must be a multisig, since it can do anything after the timelock", d.settings.Admin)
	}
	return d.estimateGas(ctx, head)
}

// checkWritten refuses a deployment file that names another block than the one which created the contract. A rehearsal on a fork,
// with the same key, leaves such a file, and services that were given it would not read the blocks before that one.
func (d *ledgerDeployer) checkWritten(block uint64, exists bool) error {
	if d.hasFile && (!exists || block != d.local.DeployedAt) {
		return fmt.Errorf("the deployment file exists and has deployed_at = %d, but this chain did not create the %s in that block: "+
			"remove the file, or name another with --out", d.local.DeployedAt, d.side.Contract())
	}
	return nil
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

// checkPredecessor refuses a predecessor that could never hand over to the new contract.
func (d *ledgerDeployer) checkPredecessor(ctx context.Context, predecessor protocol.Deployment, head ethrpc.Header) error {
	old := At(d.nodes, predecessor, d.side)
	status, err := old.bridge().Status(ctx, head.Hash)
	if err != nil {
		return fmt.Errorf("the predecessor: %w", err)
	}
	if status.InPhase() == bridge.Retired {
		return fmt.Errorf("the predecessor has already handed over to %s: name that bridge's file", status.Successor)
	}
	if status.InPhase() == bridge.Waiting { // The new Vault's backing would leave out the dollars.
		return errors.New("the predecessor is not yet in service: name the file of the bridge that is")
	}
	token, err := bridge.View(ctx, d.nodes, old.local.Bridge, head.Hash, bridge.Endpoint.PackToken(), bridge.Endpoint.UnpackToken)
	if err == nil && token != old.local.Token {
		err = fmt.Errorf("the predecessor's token is %s, and its file names %s", token, old.local.Token)
	}
	return err
}

// estimateGas simulates the creation, and checks that the deployer can pay for it.
func (d *ledgerDeployer) estimateGas(ctx context.Context, head ethrpc.Header) error {
	deployer := d.key.Address()
	gas, err := d.creationGas(ctx, head)
	if err != nil {
		return fmt.Errorf("the %s cannot be created: %w", d.side.Contract(), bridge.Explain(err))
	}
	d.gas = gas
	sender := txmgr.New(d.nodes, d.settings.ChainID, d.key, d.settings.MaxFeeGwei)
	if _, err := sender.Observe(ctx, head); err != nil {
		return err
	}
	balance, err := d.nodes.Balance(ctx, deployer, head.Hash)
	if err != nil {
		return err
	}
	cost := sender.Cost(d.gas)
	if balance.Cmp(cost) < 0 {
		return fmt.Errorf("the deployer %s has %s wei, and needs %s: send it twice that", deployer, balance, cost)
	}
	d.logf("the %s will be at %s, for at most %d gas and %s wei at today's price", d.side.Contract(), d.local.Bridge, gas, cost)
	return nil
}

// creationGas returns the gas limit for the creation, with as much of a margin as a block has room for.
func (d *ledgerDeployer) creationGas(ctx context.Context, head ethrpc.Header) (uint64, error) {
	estimate := func(code []byte) (uint64, error) {
		return d.nodes.EstimateGas(ctx, ethereum.CallMsg{From: d.key.Address(), Data: code}, head.Hash)
	}
	gas, err := estimate(d.code)
	// Under Amsterdam a creation costs more than geth will simulate by default. This error shows that the constructor has
	// succeeded, and that only storing the code ran out of gas. Pricing the whole input as stored code then gives an
	// upper bound, because the constructor's own code is not stored and outweighs the storage that it writes.
	if err != nil && strings.Contains(err.Error(), "code storage out of gas") {
		const sampleSize = 16 << 10
		sample, sampleErr := estimate([]byte{0x61, sampleSize >> 8, 0, 0x5f, 0xf3}) // PUSH2 sampleSize, PUSH0, RETURN
		gas = sample * uint64(len(d.code)) / sampleSize
		if sampleErr != nil || gas <= params.MaxTxGas || gas > head.MaxGas {
			return 0, fmt.Errorf("%w: it needs more gas than this node simulates (geth's --rpc.gascap), or than the chain allows a transaction", err)
		}
	} else if err != nil {
		return 0, err
	}
	// A block's gas limit may be a 1,024th lower than its parent's.
	return min(gas+gas/8, max(gas, head.MaxGas-head.MaxGas/64)), nil
}

// errKeyUsed aborts a deployment. Every other error is retried.
var errKeyUsed = errors.New("deploy with a new key, and use nothing that this one has created")

// find returns the block that created the contract, if the chain under head has one.
func (d *ledgerDeployer) find(ctx context.Context, head ethrpc.Header) (block uint64, exists bool, err error) {
	used, err := d.nodes.Nonce(ctx, d.key.Address(), head.Hash)
	if err != nil || used == 0 {
		return 0, false, err
	}
	code, err := d.nodes.Code(ctx, d.local.Bridge, head.Hash)
	if err != nil {
		return 0, false, err
	}
	if len(code) == 0 {
		return 0, false, fmt.Errorf("the first transaction of %s created no %s: %w", d.key.Address(), d.side.Contract(), errKeyUsed)
	}
	if d.local.DeployedAt != 0 && d.local.DeployedAt <= head.Number { // The file of an earlier run spares a search back through the bridge's whole life.
		if code, err := d.creation(ctx, d.local.DeployedAt); err != nil || bytes.Equal(code, d.code) {
			return d.local.DeployedAt, err == nil, err
		}
	}
	// The constructor logs the first checkpoint size. Every node keeps old logs, whereas most prune old state.
	query := ethereum.FilterQuery{
		Addresses: []common.Address{d.local.Bridge},
		Topics:    [][]common.Hash{{bridge.Endpoint.GetABI().Events[bindings.VaultCheckpointSizeSetEventName].ID}},
	}
	for page, err := range ethrpc.PagesBackward(ctx, d.nodes.At(head), query, 0, head.Number) {
		if err != nil {
			return 0, false, err
		}
		for _, log := range page.Logs {
			switch code, err := d.creation(ctx, log.BlockNumber); {
			case err != nil:
				return 0, false, err
			case bytes.Equal(code, d.code):
				return log.BlockNumber, true, nil
			case code != nil:
				return 0, false, fmt.Errorf("the %s there was created from another plan, or by another version: go back to those, or %w", d.side.Contract(), errKeyUsed)
			}
		}
	}
	return 0, false, fmt.Errorf("the node shows no creation of a %s at %s", d.side.Contract(), d.local.Bridge)
}

// deployAndWait sends the creation whenever the chain lacks it, and returns its block once that is final.
func (d *ledgerDeployer) deployAndWait(ctx context.Context) (uint64, error) {
	var created, counted uint64 // the creation's block, and the last head at which its confirmations were printed
	job := txmgr.Job{
		Nonce: new(uint64), // The contract's address depends on it.
		// The key is for deploying alone, so a pending transaction is the creation that an interrupted run has sent.
		Replace: txmgr.ReplaceAtOnce,
		MayIdle: d.settings.Confirmations[protocol.Lanes-1] == 1, // The probes refuse more on a ledger that idles.
		Done: func(ctx context.Context, head ethrpc.Header) (exists bool, err error) {
			if created, exists, err = d.find(ctx, head); errors.Is(err, errKeyUsed) {
				err = txmgr.Stop(err)
			}
			return exists, err
		},
		Next: func(ctx context.Context, head ethrpc.Header) (_ txmgr.Call, err error) {
			if d.gas == 0 { // It existed when this run began, and a reorg has undone it.
				err = d.estimateGas(ctx, head)
			}
			return txmgr.Call{Data: d.code, Gas: d.gas}, err
		},
		Final: func(ctx context.Context, head ethrpc.Header, _ uint64) (bool, error) {
			rule, err := d.finality(ctx, head)
			if err != nil || rule.FinalAt(protocol.Lanes-1, created) <= head.Number {
				return err == nil, err
			}
			if head.Number != counted {
				d.logf("the %s has %d of %d confirmations", d.side.Contract(), head.Number+1-created, rule.Required(protocol.Lanes-1, created))
			}
			counted = head.Number
			return false, nil
		},
		Signed: func(tx *types.Transaction) error {
			d.logf("sent transaction %s", tx.Hash())
			return nil
		},
		Trouble: func(err error) { d.logf("still trying: %v", err) },
	}
	if _, err := txmgr.Ensure(ctx, txmgr.NewAccount(d.nodes, d.settings.ChainID, d.key, d.settings.MaxFeeGwei), job); errors.Is(err, errKeyUsed) {
		return 0, err
	} else if err != nil {
		return 0, fmt.Errorf("%w: run the same command again to carry on", err)
	}
	d.logf("the %s, created in block %d, is final", d.side.Contract(), created)
	return created, nil
}

// finality returns the new contract's own rule, at a head that has the contract.
func (d *ledgerDeployer) finality(ctx context.Context, head ethrpc.Header) (protocol.Confirmations, error) {
	end := bridge.Bridge{RPC: d.nodes.At(head), End: d.local}
	status, err := end.Status(ctx, head.Hash)
	if err != nil {
		return protocol.Confirmations{}, err
	}
	return end.Finality(ctx, status, head.Number)
}
