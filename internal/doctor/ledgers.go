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

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/deploy"
	"trestle.example/trestle/protocol"
)

// clockDoubt is how old the newest block of both ledgers may be before a fast clock is the likelier cause.
const clockDoubt = 30 * time.Second

// end is one ledger, through a node that has shown the right contract.
type end struct {
	chain.Bridge
	ledger
	name   string
	nodes  *chain.Nodes
	head   chain.Header
	age    time.Duration // of head, when it was read
	status chain.Status
}

// checkLedger examines each node apart, since a spare that is broken would go unnoticed until it was needed.
// It returns the first that works, or nil.
func (r *Report) checkLedger(ctx context.Context, route protocol.Route, settings ledger) (first *end) {
	for i, url := range settings.urls {
		nodes := chain.Dial(route.Source.ChainID, url)
		e := &end{Bridge: chain.Bridge{Ledger: nodes, End: route.Source}, ledger: settings, name: route.Direction.Source(), nodes: nodes}
		label := e.name
		if len(settings.urls) > 1 {
			label = fmt.Sprint(label, " ", i+1)
		}
		works := r.checkHead(ctx, e, label+" node") &&
			r.checkCode(ctx, e, deploy.At(nodes, route), label+" code") &&
			r.checkHistory(ctx, e, label+" state")
		if works && first == nil {
			first = e
		} else {
			nodes.Close()
		}
	}
	return first
}

func (r *Report) checkHead(ctx context.Context, e *end, subject string) bool {
	var err error
	e.head, err = e.nodes.Head(ctx)
	if r.fault(subject, err, fmt.Sprintf("start a node of chain %d, let it finish syncing, and give its JSON-RPC URL under [%s]", e.ChainID, e.name)) {
		return false
	}
	e.age = time.Since(time.Unix(int64(e.head.Time), 0))
	if e.age > e.maxHeadAge {
		r.add(Fault, subject, "see that the node has peers; if the ledger's blocks are really this rare, raise max_head_age",
			"its newest block, number %d, is %s old", e.head.Number, e.age.Round(time.Second))
	} else {
		r.fine(subject, "chain %d, at block %d", e.ChainID, e.head.Number)
	}
	return true
}

func (r *Report) checkCode(ctx context.Context, e *end, contract deploy.Contract, subject string) bool {
	const distrust = "compare the deployment file and `trestle --version` with the deployer's; if both agree, do not serve this bridge"
	if r.fault(subject, contract.VerifyCode(ctx, e.head.Hash), distrust) {
		return false
	}
	switch err := contract.VerifyCreation(ctx); {
	case errors.Is(err, deploy.ErrNotOurs):
		return !r.fault(subject, err, distrust)
	case errors.Is(err, deploy.ErrNoCreation) && !e.inGenesis(ctx):
		return !r.fault(subject, err, "correct deployed_at; if it is right, something other than `trestle deploy` made the contract: do not serve it")
	case err != nil:
		r.add(Warning, subject, "before you trust it, check once with a node that has the creation's block; only a bridge in a genesis block has none",
			"the %s's code is this build's, but its creation cannot be checked: %v", contract.Name(), err)
	default:
		r.fine(subject, "the %s at %s has this build's code and constructor", contract.Name(), e.Bridge.Bridge)
	}
	return true
}

// inGenesis asks the ledger, or a deployer could get a doctored constructor past with deployed_at = 0.
func (e *end) inGenesis(ctx context.Context) bool {
	genesis, err := e.nodes.HeaderByNumber(ctx, 0)
	if err != nil {
		return false
	}
	code, err := e.nodes.Code(ctx, e.Bridge.Bridge, genesis.Hash)
	return err == nil && len(code) > 0
}

// checkHistory asks for the oldest state that a service reads, and for logs in both of the ways that it does.
func (r *Report) checkHistory(ctx context.Context, e *end, subject string) bool {
	rules, rulesErr := e.Rules(ctx, e.head.Hash)
	status, statusErr := e.Status(ctx, e.head.Hash)
	if r.fault(subject, cmp.Or(rulesErr, statusErr), "use a node that serves eth_call at a block's hash (EIP-1898)") {
		return false
	}
	e.status = status
	final, err := e.Final(ctx, e.head, rules.Deepest())
	if err == nil {
		_, err = e.Outbox(ctx, final.Hash)
	}
	if r.fault(subject, err, fmt.Sprintf("have the node keep the state of more than %d blocks; one that has just synced will, after that many", rules.Deepest())) {
		return false
	}
	byHash, byRange := e.QueuedFilter(), e.QueuedFilter()
	byHash.BlockHash = &final.Hash
	byRange.FromBlock = new(big.Int).SetUint64(final.Number)
	byRange.ToBlock = byRange.FromBlock
	for _, query := range []ethereum.FilterQuery{byHash, byRange} {
		if _, err := e.nodes.Logs(ctx, query); r.fault(subject, err, "use a node that serves eth_getLogs, by range and by blockHash") {
			return false
		}
	}
	r.fine(subject, "it has the state and logs of block %d; lanes wait for %v confirmations", final.Number, rules.Depths)
	return true
}

// checkGovernance shows an operator whom they are trusting.
func (r *Report) checkGovernance(ctx context.Context, e *end) {
	subject, at := e.name+" admin", e.head.Hash
	admin, adminErr := chain.View(ctx, e.nodes, e.Bridge.Bridge, at, chain.Endpoint.PackAdmin(), chain.Endpoint.UnpackAdmin)
	seconds, timelockErr := chain.View(ctx, e.nodes, e.Bridge.Bridge, at, chain.Endpoint.PackTimelock(), chain.Endpoint.UnpackTimelock)
	code, codeErr := e.nodes.Code(ctx, admin, at)
	if r.fault(subject, cmp.Or(adminErr, timelockErr, codeErr), "run this again") {
		return
	}
	if timelock := time.Duration(seconds) * time.Second; timelock < deploy.MinTimelock || !deploy.IsContract(code) {
		r.add(Warning, subject, fmt.Sprintf("put no real money in it, unless its admin is a multisig behind at least %s", deploy.MinTimelock),
			"this looks like a rehearsal: %s can do anything after %s", admin, timelock)
	} else {
		r.fine(subject, "the contract %s, behind a timelock of %s", admin, timelock)
	}
	if e.status.Paused {
		r.add(Warning, subject, "see docs/runbooks/alerts.md#bridgepaused", "the bridge is paused")
	}
}

func (r *Report) checkAccount(ctx context.Context, e *end, account *common.Address, wanted role) {
	if account == nil {
		return
	}
	subject := e.name + " role"
	isSigner := slices.Contains(e.status.Signers, *account)
	isMonitor, err := chain.View(ctx, e.nodes, e.Bridge.Bridge, e.head.Hash, chain.Endpoint.PackIsMonitor(*account), chain.Endpoint.UnpackIsMonitor)
	switch {
	case r.fault(subject, err, "run this again"):
	case wanted == signs && !isSigner:
		r.add(Fault, subject, "use the key whose address you gave, or have the admin run `trestle admin rotate --add "+account.Hex()+"`",
			"%s is not among the signers %v", account, e.status.Signers)
	case wanted == pauses && !isMonitor:
		r.add(Fault, subject, "have the admin run `trestle admin add-monitor "+account.Hex()+"`", "%s may not pause", account)
	case isSigner && wanted != signs || isMonitor && wanted != pauses:
		r.add(Fault, subject, "make this service a key of its own, with `trestle keys new`", "%s is another service's key", account)
	case wanted == signs:
		r.fine(subject, "it is one of %d signers, of whom %d must agree", len(e.status.Signers), e.status.Threshold)
	case wanted == pauses:
		r.fine(subject, "it may pause")
	}
	if e.wantedBalance != nil {
		r.checkBalance(ctx, e, *account)
	}
}

func (r *Report) checkBalance(ctx context.Context, e *end, account common.Address) {
	subject := e.name + " fees"
	balance, balanceErr := e.nodes.Balance(ctx, account, e.head.Hash)
	tip, tipErr := e.nodes.SuggestTip(ctx)
	if r.fault(subject, cmp.Or(balanceErr, tipErr), "use a node that serves eth_getBalance and eth_maxPriorityFeePerGas") {
		return
	}
	if wanted := e.wantedBalance(e.head.BaseFee, tip); balance.Cmp(wanted) < 0 {
		r.add(Fault, subject, fmt.Sprintf("send %s at least %s wei on %s", account, new(big.Int).Sub(wanted, balance), e.name),
			"it has %s wei, and should have %s", balance, wanted)
	} else {
		r.fine(subject, "it has %s wei, and needs %s", balance, wanted)
	}
}

// checkClock goes by the ledgers' timestamps, which are what the services compare this machine's clock with.
func (r *Report) checkClock(ends []*end) {
	const fix = "keep the clock in step by NTP: `timedatectl set-ntp true`"
	if len(ends) == 0 {
		return
	}
	for _, e := range ends {
		if -e.age > e.skew {
			r.add(Fault, "clock", fix, "it is at least %s behind the newest block of %s", (-e.age).Round(time.Second), e.name)
			return
		}
	}
	newest := slices.MinFunc(ends, func(a, b *end) int { return cmp.Compare(a.age, b.age) })
	if age := newest.age.Round(time.Second); age > clockDoubt {
		r.add(Warning, "clock", fix, "no ledger has a block newer than %s, so the clock may be fast", age)
	} else {
		r.fine("clock", "it is within %s of the newest block", age.Abs())
	}
}
