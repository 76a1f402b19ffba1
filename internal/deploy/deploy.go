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
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/fsutil"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

const (
	pollEvery = 500 * time.Millisecond
	// bumpFeeAfter is how many blocks may leave out the creation before its fee is bumped.
	bumpFeeAfter = 3
	// stillAfter is how long it may wait without any block. On a ledger that idles, it may be all that could cause one.
	stillAfter = 15 * time.Second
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
	sender   *txmgr.Sender
	out      io.Writer
	hasFile  bool // The deployment file exists, and local.DeployedAt is from there.

	gas         uint64
	submittedAt *uint64 // the block at which the creation was last sent
}

func newLedgerDeployer(plan Plan, deployment protocol.Deployment, side protocol.Side, key keys.Key, out io.Writer) *ledgerDeployer {
	settings := plan.ledger(side)
	contract := At(ethrpc.Dial(settings.ChainID, settings.URLs...), deployment, side)
	return &ledgerDeployer{
		Contract: contract, settings: settings, key: key, out: out,
		sender: txmgr.New(contract.nodes, settings.ChainID, key, settings.MaxFeeGwei),
	}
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
	gas, err := d.creationGas(ctx)
	if err != nil {
		return fmt.Errorf("the %s cannot be created: %w", d.side.Contract(), bridge.Explain(err))
	}
	d.gas = gas
	if _, err := d.sender.Observe(ctx, head); err != nil {
		return err
	}
	balance, err := d.nodes.Balance(ctx, deployer, head.Hash)
	if err != nil {
		return err
	}
	cost := d.sender.Cost(d.gas)
	if balance.Cmp(cost) < 0 {
		return fmt.Errorf("the deployer %s has %s wei, and needs %s: send it twice that", deployer, balance, cost)
	}
	d.logf("the %s will be at %s, for at most %d gas and %s wei at today's price", d.side.Contract(), d.local.Bridge, gas, cost)
	return nil
}

// creationGas returns the gas limit for the creation, with as much of a margin as a block has room for.
func (d *ledgerDeployer) creationGas(ctx context.Context) (uint64, error) {
	estimate := func(code []byte) (hexutil.Uint64, error) {
		return ethrpc.Request[hexutil.Uint64](ctx, d.nodes, "eth_estimateGas", map[string]any{"from": d.key.Address(), "input": hexutil.Bytes(code)})
	}
	block, err := ethrpc.Request[struct{ GasLimit hexutil.Uint64 }](ctx, d.nodes, "eth_getBlockByNumber", "latest", false)
	if err != nil {
		return 0, err
	}
	gas, err := estimate(d.code)
	// Under Amsterdam a creation costs more than geth will simulate by default. This error shows that the constructor has
	// succeeded, and that only storing the code ran out of gas. Pricing the whole input as stored code then gives an
	// upper bound, because the constructor's own code is not stored and outweighs the storage that it writes.
	if err != nil && strings.Contains(err.Error(), "code storage out of gas") {
		const sampleSize = 16 << 10
		sample, sampleErr := estimate([]byte{0x61, sampleSize >> 8, 0, 0x5f, 0xf3}) // PUSH2 sampleSize, PUSH0, RETURN
		gas = sample * hexutil.Uint64(len(d.code)) / sampleSize
		if sampleErr != nil || gas <= hexutil.Uint64(params.MaxTxGas) || gas > block.GasLimit {
			return 0, fmt.Errorf("%w: it needs more gas than this node simulates (geth's --rpc.gascap), or than the chain allows a transaction", err)
		}
	} else if err != nil {
		return 0, err
	}
	// A block's gas limit may be a 1,024th lower than its parent's.
	return uint64(min(gas+gas/8, max(gas, block.GasLimit-block.GasLimit/64))), nil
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
	for page, err := range ethrpc.PagesBackward(ctx, d.nodes, query, 0, head.Number) {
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

// deployAndWait submits the creation whenever the chain lacks it, and returns its block once that is final.
func (d *ledgerDeployer) deployAndWait(ctx context.Context) (uint64, error) {
	var seen common.Hash
	var seenAt time.Time
	var said string
	for {
		head, err := d.nodes.Head(ctx)
		isStill := head.Hash == seen && time.Since(seenAt) >= stillAfter
		// A tag can move without a new block.
		if err == nil && (head.Hash != seen || isStill || (d.settings.FinalityTag != protocol.NoTag && d.submittedAt == nil)) {
			var block uint64
			var exists bool
			depth := uint64(d.settings.Confirmations[protocol.Lanes-1])
			block, exists, err = d.find(ctx, head)
			if tag := d.settings.FinalityTag; exists && tag != protocol.NoTag {
				var tagged ethrpc.Header // If it cannot be read, nothing is final.
				tagged, err = d.nodes.HeaderByTag(ctx, tag.String())
				depth = max(depth, head.Number+1-min(head.Number, tagged.Number))
			}
			switch {
			case errors.Is(err, errKeyUsed):
				return 0, err
			case exists && head.Number+1 >= block+depth:
				d.logf("the %s, created in block %d, is final", d.side.Contract(), block)
				return block, nil
			case exists:
				if head.Hash != seen {
					d.logf("the %s has %d of %d confirmations", d.side.Contract(), head.Number+1-block, depth)
				}
				seen, seenAt, d.submittedAt = head.Hash, time.Now(), nil
			case err == nil:
				seen, seenAt, err = head.Hash, time.Now(), d.submit(ctx, head, isStill)
			}
		}
		if err != nil && err.Error() != said {
			said = err.Error()
			d.logf("still trying: %v", err)
		}
		if !service.Sleep(ctx, pollEvery) {
			return 0, fmt.Errorf("%w: run the same command again to carry on", ctx.Err())
		}
	}
}

func (d *ledgerDeployer) submit(ctx context.Context, head ethrpc.Header, isStill bool) error {
	if d.submittedAt != nil && head.Number < *d.submittedAt+bumpFeeAfter && !isStill {
		return nil
	}
	if d.gas == 0 { // It existed when this run began, and a reorg has undone it.
		if err := d.estimateGas(ctx, head); err != nil {
			return err
		}
	}
	if used, err := d.sender.Observe(ctx, head); err != nil || used > 0 {
		return err
	}
	d.sender.Abandon()
	if d.submittedAt != nil {
		d.sender.BumpFee()
	}
	sent, err := d.sender.Create(ctx, d.code, d.gas)
	if err == nil {
		d.submittedAt = &head.Number
		d.logf("sent transaction %s", sent.Hash)
	}
	return err
}
