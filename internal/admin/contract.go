package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// Contract is the Vault or the Minter, with the nodes through which it is reached.
type Contract struct {
	Side protocol.Side
	bridge.Bridge
	// Fresh says which heads are too old to conclude anything from.
	Fresh ethrpc.Freshness
	// SlowBy, if set, returns how slow the signers or the nodes find this machine's clock.
	//
	// SECURITY: they may be the thieves. So it can withhold a report, and never a call.
	SlowBy func() time.Duration
	// IsUnwitnessed, if set, reports whether too few signers have given the time. Nodes may then lag by as much as this clock is slow.
	IsUnwitnessed func() bool
	// IsFarEnough, if set, reports whether a block is as far on as the signers' nodes were after the command began.
	IsFarEnough func(block uint64) bool
	nodes       *ethrpc.Nodes
}

func (c *Contract) now() time.Time {
	if c.Fresh.Now != nil {
		return c.Fresh.Now()
	}
	return time.Now()
}

func (c *Contract) slowBy() time.Duration {
	if c.SlowBy == nil {
		return 0
	}
	return c.SlowBy()
}

// mayLag reports whether a block that is stamped after a moment may still be from before it, on a ledger that stamps ahead.
//
// SECURITY: the signers may be the thieves. So they hold up no block that is stamped later than that explains, and none for
// longer than IdleWait on a ledger that idles.
func (c *Contract) mayLag(block ethrpc.Header, since time.Time, slowBy time.Duration) bool {
	if c.IsFarEnough == nil || c.Fresh.MayIdle() && c.now().Sub(since) > ethrpc.IdleWait {
		return false
	}
	return int64(block.Time) <= since.Add(slowBy).Add(cmp.Or(c.Fresh.MaxAhead, ethrpc.DefaultMaxAhead)).Unix() && !c.IsFarEnough(block.Number)
}

// awaitSigners returns once the nodes' block cannot be from before a moment, as far as the signers can show.
func (c *Contract) awaitSigners(ctx context.Context, since time.Time, slowBy time.Duration) error {
	for c.IsFarEnough != nil {
		view, err := ethrpc.Agreed(ctx, c.RPC, c.freshness(slowBy))
		switch {
		case err == nil && !c.mayLag(view.Block, since, slowBy):
			return nil
		case err != nil && (view != nil || c.now().Sub(since) > ethrpc.DefaultMaxAge): // Nodes may differ for a moment.
			return err
		case !service.Sleep(ctx, pollEvery):
			return fmt.Errorf("%w: the nodes have not reached the signers' block: %w", ethrpc.ErrCannotTell, ctx.Err())
		}
	}
	return nil
}

// freshness returns Fresh for a clock that is slow.
func (c *Contract) freshness(slowBy time.Duration) ethrpc.Freshness {
	fresh := c.Fresh
	fresh.Now = func() time.Time { return c.now().Add(slowBy) }
	return fresh
}

func blameClock(err error, slowBy time.Duration) error {
	if err == nil || slowBy <= ethrpc.StampSlack {
		return err
	}
	return fmt.Errorf("%w; the signers or the nodes say that this clock is %s slow: set it, or if it is right, "+
		"use --deployment, --ashgrove and --brindle in place of --config, which asks no signer, or name other nodes", err, slowBy.Round(time.Second))
}

// Bridge holds both contracts, indexed by protocol.Side. Every task starts with Ashgrove, whose blocks are slower,
// so that a change to both ledgers leaves them out of step for only one of Brindle's blocks.
type Bridge [2]*Contract

// NewBridge connects to a deployment through each ledger's nodes.
func NewBridge(deployment protocol.Deployment, ashgrove, brindle *ethrpc.Nodes) Bridge {
	return Bridge{
		{Side: protocol.Ashgrove, Bridge: bridge.Bridge{RPC: ashgrove, End: deployment.Ashgrove}, nodes: ashgrove},
		{Side: protocol.Brindle, Bridge: bridge.Bridge{RPC: brindle, End: deployment.Brindle}, nodes: brindle},
	}
}

// Select returns the contract on the named ledger, or both contracts if the name is empty.
func (b Bridge) Select(name string) ([]*Contract, error) {
	selected := slices.DeleteFunc(b[:], func(c *Contract) bool { return name != "" && name != c.Side.String() })
	if len(selected) == 0 {
		return nil, fmt.Errorf("%q is not a ledger: say ashgrove or brindle", name)
	}
	return selected, nil
}

// ForAudit returns the contracts in the form that audit.Read takes.
func (b Bridge) ForAudit() audit.Contracts {
	return audit.Contracts{b[protocol.Ashgrove].Bridge, b[protocol.Brindle].Bridge}
}

// Freshness returns the limits on the nodes' heads in the form that audit.ReadNewest takes.
func (b Bridge) Freshness() audit.Freshness {
	return audit.Freshness{b[protocol.Ashgrove].Fresh, b[protocol.Brindle].Fresh}
}

func (b Bridge) audit(ctx context.Context) (*audit.Snapshot, error) {
	snapshot, err := audit.ReadNewest(ctx, b.ForAudit(), b.Freshness())
	if errors.Is(err, audit.ErrUnsettled) {
		err = fmt.Errorf("%w: %w", ErrTooEarly, err)
	}
	return snapshot, err
}

var endpoint, minter, governance = bridge.Endpoint, bindings.NewMinter(), bridge.Governance

// viewBatch makes several view calls at one block. It stops reading after a failure, so callers check err once.
type viewBatch struct {
	ctx      context.Context
	contract *Contract
	branch   bridge.Bridge
	head     ethrpc.Header
	status   bridge.Status
	err      error
}

// read starts a viewBatch at the newest block, if the nodes are shown to be current.
func (c *Contract) read(ctx context.Context) *viewBatch {
	current, err := ethrpc.Agreed(ctx, c.RPC, c.Fresh)
	if err != nil {
		return &viewBatch{ctx: ctx, contract: c, err: c.wrap(err)}
	}
	return c.readAt(ctx, current, current.Block, nil)
}

// AwaitNewBlocks is ethrpc.AwaitNewBlock on several ledgers at once, and then waits for the signers' heads. It returns the error of each.
func AwaitNewBlocks(ctx context.Context, contracts []*Contract) []error {
	var waiting sync.WaitGroup
	failures := make([]error, len(contracts))
	for i, contract := range contracts {
		waiting.Go(func() {
			slowBy := contract.slowBy()
			began := contract.now()
			err := ethrpc.AwaitNewBlock(ctx, contract.RPC, contract.freshness(slowBy))
			if err == nil {
				err = contract.awaitSigners(ctx, began, slowBy)
			}
			failures[i] = contract.wrap(blameClock(err, slowBy))
		})
	}
	waiting.Wait()
	return failures
}

// agreeWithin is the most that a node which hangs can delay a pause or a cancellation.
const agreeWithin = 3 * time.Second

// latest returns the newest block that can be had, and a client for its branch, for a call that must not wait for the nodes to
// agree. doubt is why that block may be out of date.
func (c *Contract) latest(ctx context.Context) (branch ethrpc.Client, head ethrpc.Header, doubt, err error) {
	soon, cancel := context.WithTimeout(ctx, agreeWithin)
	defer cancel()
	current, doubt := ethrpc.Agreed(soon, c.RPC, c.Fresh)
	if current != nil {
		return current, current.Block, doubt, nil
	}
	head, err = c.RPC.Head(ctx)
	return c.RPC, head, doubt, err
}

func (c *Contract) readAt(ctx context.Context, branch ethrpc.Client, block ethrpc.Header, err error) *viewBatch {
	r := &viewBatch{ctx: ctx, contract: c, branch: bridge.Bridge{RPC: branch, End: c.End}, head: block}
	if err == nil {
		r.status, err = r.branch.Status(ctx, block.Hash)
	}
	r.err = c.wrap(err)
	return r
}

func view[T any](r *viewBatch, of common.Address, input []byte, unpack func([]byte) (T, error)) (value T) {
	if r.err == nil {
		var err error
		value, err = bridge.View(r.ctx, r.branch.RPC, of, r.head.Hash, input, unpack)
		r.err = r.contract.wrap(err)
	}
	return value
}

// endpoint is the address of the Vault or the Minter.
func (r *viewBatch) endpoint() common.Address { return r.contract.End.Bridge }

// roles reads who holds each role, and the schedule.
func (r *viewBatch) roles() bindings.IGovernanceStatus {
	return view(r, r.status.Governance, governance.PackStatus(), governance.UnpackStatus)
}

func (r *viewBatch) timelockOf(id common.Hash) timelock {
	state := timelock{governance: r.status.Governance, now: r.head.Time}
	if readyAt := view(r, state.governance, governance.PackReadyAt(id), governance.UnpackReadyAt); readyAt != nil {
		state.readyAt = readyAt.Uint64()
	}
	return state
}

func (r *viewBatch) immediate(to common.Address, data []byte, format string, args ...any) Call {
	return Call{Contract: r.contract, To: to, Summary: fmt.Sprintf(format, args...), Data: data}
}

func (r *viewBatch) timelocked(to common.Address, data []byte, format string, args ...any) Call {
	if phase := r.status.InPhase(); r.err == nil && to == r.endpoint() && phase != bridge.Open && phase != bridge.Closed {
		r.err = r.contract.wrap(fmt.Errorf("this %s is %s, and takes no timelocked change: use the deployment file of the one in service",
			r.contract.Side.Contract(), phase))
	}
	call := r.immediate(to, data, format, args...)
	call.timelock = new(r.timelockOf(call.ID()))
	return call
}

// onEach builds a task from a function that returns the calls which one ledger still needs.
func onEach(contracts []*Contract, missing func(*viewBatch) ([]Call, error)) Task {
	return func(ctx context.Context) (proposal Proposal, err error) {
		for _, contract := range contracts {
			if err := proposal.add(contract.read(ctx), missing); err != nil {
				return Proposal{}, err
			}
		}
		return proposal, nil
	}
}

func (p *Proposal) add(r *viewBatch, missing func(*viewBatch) ([]Call, error)) error {
	if r.err != nil {
		return r.err
	}
	calls, err := missing(r)
	if err = cmp.Or(r.err, r.contract.wrap(err)); err == nil {
		p.Calls, p.premises = append(p.Calls, calls...), append(p.premises, premise{r.contract, r.head})
	}
	return err
}

func (c *Contract) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", c.Side, err)
}
