package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// fastClockAge is the age of both ledgers' newest blocks beyond which the local clock is probably fast.
const fastClockAge = 30 * time.Second

// ledgerView is one ledger as read through a node that has passed the checks.
type ledgerView struct {
	bridge.Bridge
	ledgerSettings
	route    protocol.Route
	side     protocol.Side
	table    string // of the file, with its nodes
	nodes    *ethrpc.Node
	contract deploy.Contract
	head     ethrpc.Header
	age      time.Duration // of head, when it was read
	status   bridge.Status
}

// checkLedger checks each node separately, since a broken spare would otherwise go unnoticed until a failover. It
// returns the first node that works, or nil.
func (r *Report) checkLedger(ctx context.Context, route protocol.Route, side protocol.Side, settings ledgerSettings) (first *ledgerView) {
	table := side.String()
	if side == protocol.Brindle && !route.IsFirst {
		table = "route." + route.Name
	}
	if settings.readsOldBlocks && ethrpc.MayMix(settings.urls) {
		r.add(Warning, side.String()+" urls", "if the URL is one node and no load balancer, add "+ethrpc.OneNode+" to it, and otherwise list three",
			"through one URL that may be a load balancer, nothing can be told of old blocks, so reading a long history or catching up after an outage stops")
	}
	for i, url := range settings.urls {
		nodes := ethrpc.Dial(route.End(side).ChainID, url)
		e := &ledgerView{Bridge: bridge.Bridge{RPC: nodes, End: route.End(side)}, ledgerSettings: settings, route: route, side: side, table: table, nodes: nodes}
		e.contract = deploy.At(ethrpc.NewQuorum(nodes), route.Deployment, side)
		label := side.String()
		if len(settings.urls) > 1 {
			label = fmt.Sprint(label, " ", i+1)
		}
		works := r.checkHead(ctx, e, label+" node") &&
			r.checkCode(ctx, e, label+" code") &&
			r.checkHistory(ctx, e, label+" state") &&
			r.checkFinality(ctx, e, label+" finality")
		if works && settings.spending != nil {
			r.checkSendersMethods(ctx, e, label+" methods")
		}
		if works && first == nil {
			first = e
		} else {
			nodes.Close()
		}
	}
	return first
}

func (r *Report) checkHead(ctx context.Context, e *ledgerView, subject string) bool {
	var err error
	e.head, err = e.RPC.Head(ctx)
	if r.fault(subject, err, fmt.Sprintf("start a node of chain %d, let it finish syncing, and give its JSON-RPC URL under [%s]", e.ChainID, e.table)) {
		return false
	}
	e.age = time.Since(time.Unix(int64(e.head.Time), 0))
	if ethrpc.ReasonOf(ethrpc.Behind(e.head, 0, e.maxHeadAge, time.Now())) == ethrpc.Stale { // The clocks have a check of their own.
		r.add(Fault, subject, "see that the node has peers; if the ledger's blocks are really this rare, raise max_head_age",
			"its newest block, number %d, is %s old", e.head.Number, e.age.Round(time.Second))
	} else {
		r.fine(subject, "chain %d, at block %d", e.ChainID, e.head.Number)
	}
	return true
}

// fixFor advises against serving the bridge only if err is a verdict on its contracts. Any other error is a failed request.
func fixFor(err error) string {
	switch {
	case errors.Is(err, deploy.ErrNotOurs), errors.Is(err, deploy.ErrNotAPair):
		return "compare the deployment file and `trestle --version` with the deployer's; if both agree, do not serve this bridge"
	case errors.Is(err, bridge.ErrMoved):
		return "get the new file from the admin, as docs/runbooks/upgrade.md describes"
	case errors.Is(err, deploy.ErrNoCreation):
		return "correct deployed_at and created_in; if they are right, something other than `trestle deploy` made the contract: do not serve it"
	}
	return "the node did not answer, so the contracts were not checked; run this again"
}

func (r *Report) checkCode(ctx context.Context, e *ledgerView, subject string) bool {
	var err error
	if e.contract, err = e.contract.AsDeployed(ctx, e.head.Hash); err == nil {
		err = e.contract.VerifyCode(ctx, e.head.Hash)
	}
	if r.fault(subject, err, fixFor(err)) {
		return false
	}
	release := e.contract.Release()
	err, isInGenesis := e.contract.VerifyCreation(ctx), false
	if errors.Is(err, deploy.ErrNoCreation) {
		var readErr error
		if isInGenesis, readErr = e.inGenesis(ctx); readErr != nil {
			return !r.fault(subject, fmt.Errorf("%s, and the genesis block cannot be read: %w", err.Error(), readErr),
				"check deployed_at, and run this again; if the bridge is in the genesis block, use a node that has that block's state")
		}
	}
	switch {
	case errors.Is(err, deploy.ErrNotOurs), errors.Is(err, deploy.ErrNoCreation) && !isInGenesis:
		return !r.fault(subject, err, fixFor(err))
	case err != nil:
		r.add(Warning, subject, "before you trust it, check once with a node that has the creation's block; only a bridge in a genesis block has none",
			"the %s's code is %s's, but its creation cannot be checked: %v", e.side.Contract(), release, err)
	default:
		r.fine(subject, "the %s at %s has %s's code and constructor", e.side.Contract(), e.Bridge.Bridge, release)
	}
	if release != bridge.ThisRelease {
		r.add(Warning, subject, "once all programs are replaced, have the admin move the bridge, as docs/runbooks/upgrade.md describes",
			"the %s is an earlier release's, and lacks this one's fixes", e.side.Contract())
	}
	return true
}

// inGenesis asks the node instead of trusting deployed_at = 0, which could hide a tampered constructor.
func (e *ledgerView) inGenesis(ctx context.Context) (bool, error) {
	genesis, err := e.nodes.HeaderByNumber(ctx, 0)
	if err != nil {
		return false, err
	}
	code, err := e.nodes.Code(ctx, e.Bridge.Bridge, genesis.Hash)
	return len(code) > 0, err
}

// checkHistory requests the oldest state that a service reads, and logs both by range and by block hash.
func (r *Report) checkHistory(ctx context.Context, e *ledgerView, subject string) bool {
	status, err := e.Status(ctx, e.head.Hash)
	if r.fault(subject, err, "use a node that serves eth_call at a block's hash (EIP-1898)") {
		return false
	}
	e.status = status
	deepest := status.Depth().Deepest()
	final, err := e.Final(ctx, e.head, deepest)
	if err == nil {
		_, err = e.Status(ctx, final.Hash)
	}
	if r.fault(subject, err, fmt.Sprintf("have the node keep the state of more than %d blocks; one that has just synced will, after that many", deepest)) {
		return false
	}
	// Any query shows that the method is served. This one matches no log, so its reply is small whatever the block holds.
	byHash := ethereum.FilterQuery{Addresses: []common.Address{e.Bridge.Bridge}, Topics: [][]common.Hash{{final.Hash}}}
	byRange := byHash
	byHash.BlockHash = &final.Hash
	byRange.FromBlock = new(big.Int).SetUint64(final.Number)
	byRange.ToBlock = byRange.FromBlock
	for _, query := range []ethereum.FilterQuery{byHash, byRange} {
		if _, err := e.nodes.Logs(ctx, query); r.fault(subject, err, "use a node that serves eth_getLogs, by range and by blockHash") {
			return false
		}
	}
	r.fine(subject, "it has the state and logs of block %d; lanes wait for %v confirmations", final.Number, status.Confirmations.Current)
	return true
}

// checkFinality looks for what keeps a node from showing transfers as final to every service in good time.
func (r *Report) checkFinality(ctx context.Context, e *ledgerView, subject string) bool {
	if err := deploy.CheckState(ctx, e.nodes, e.head, e.status.Depth().Deepest()); err != nil {
		r.add(Warning, subject, "have the node keep more state; until then a signer on it signs fewer heights, and quorums form later", "%v", err)
	}
	return !r.fault(subject, e.contract.CheckTag(ctx, e.head, e.status.Tag()), "use a node that serves the tag, and see that it follows its consensus client or parent chain")
}

// checkChain repeats the probes of `trestle deploy`, since prices, tokens and settings all change.
func (r *Report) checkChain(ctx context.Context, e *ledgerView) {
	subject := e.side.String() + " chain"
	if err := e.contract.CheckBlocks(ctx, e.head, e.status.Depth().Deepest()); err != nil {
		r.add(Warning, subject, "tell the admin; until it is changed, any transaction on the chain makes a block", "%v", err)
	}
	var rules bindings.IEscrowPayoutRules
	costs, err := e.contract.MeasureCosts(ctx, e.head, e.Custodian)
	if errors.Is(err, deploy.ErrNotMeasured) {
		r.add(Warning, subject, "run this again when the Escrow holds dollars, with a node that accepts state overrides", "%v", err)
		return
	}
	if err == nil && e.side == protocol.Ashgrove {
		rules, err = bridge.View(ctx, e.nodes, e.Custodian, e.head.Hash, bridge.Escrow.PackPayoutRules(), bridge.Escrow.UnpackPayoutRules)
	}
	if r.fault(subject, err, "if another node says the same, have the admin pause the bridge") {
		return
	}
	// The Vault can take a checkpoint in parts, and a debt can be paid later, so only the Minter is stopped.
	if err := costs.Check(e.status.CheckpointSize, rules.Gas); err != nil {
		r.add([...]Grade{Warning, Fault}[e.side], subject, "have the admin change that setting, as docs/admin.md describes", "%v", err)
	} else {
		r.fine(subject, "a checkpoint of %d entries, at up to %d gas each, fits a transaction", e.status.CheckpointSize, costs.PerEntry)
	}
}

// checkPhase says where the end is in a move to a successor.
func (r *Report) checkPhase(ctx context.Context, e *ledgerView) {
	subject := e.side.String() + " phase"
	if predecessor := e.Predecessor(); predecessor != (common.Address{}) {
		r.add(Warning, subject, "if you never served the first bridge, run this once with its deployment file",
			"it succeeds %s, so only the code of the contracts that it inherits is checked here, and not their creation", predecessor)
		if err := e.contract.VerifyInherited(ctx, e.head.Hash); errors.Is(err, deploy.ErrNotOurs) {
			r.add(Warning, subject, "run the doctor of the release that deployed the first bridge, with that bridge's deployment file",
				"another release created the contracts that it inherits: %v", err)
		} else {
			r.fault(subject, err, fixFor(err))
		}
	}
	if phase := e.status.InPhase(); phase != bridge.Open {
		r.add(Warning, subject, "see docs/runbooks/upgrade.md", "the %s is %s, and takes no new transfers", e.side.Contract(), phase)
	}
}

// checkPair looks for what makes each contract sound alone and the two wrong together.
func (r *Report) checkPair(ctx context.Context, views []*ledgerView) {
	const subject = "both ends"
	vault, minter := views[protocol.Ashgrove], views[protocol.Brindle]
	if err := deploy.VerifyPair(ctx, [2]deploy.Contract{vault.contract, minter.contract}); r.fault(subject, err, fixFor(err)) {
		return
	}
	if !slices.Equal(vault.status.Signers, minter.status.Signers) || vault.status.Threshold != minter.status.Threshold {
		r.add(Warning, subject, "ask the admin to finish the rotation", "the ledgers have different signers")
	} else {
		r.fine(subject, "they have the same signers, and lanes of up to %v", vault.status.Limits())
	}
}

// checkClock compares this machine's clock with the ledgers' timestamps, as the services do.
func (r *Report) checkClock(views []*ledgerView) {
	const fix = "keep the clock in step by NTP: `timedatectl set-ntp true`"
	if len(views) == 0 {
		return
	}
	for _, e := range views {
		if -e.age > e.skew {
			r.add(Fault, "clock", fix, "it is at least %s behind the newest block of %s", (-e.age).Round(time.Second), e.side)
			return
		}
	}
	newest := slices.MinFunc(views, func(a, b *ledgerView) int { return cmp.Compare(a.age, b.age) })
	if age := newest.age.Round(time.Second); age > fastClockAge {
		r.add(Warning, "clock", fix, "no ledger has a block newer than %s, so the clock may be fast", age)
	} else {
		r.fine("clock", "it is within %s of the newest block", age.Abs())
	}
}
