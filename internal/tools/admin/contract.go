package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// Contract is one ledger's contracts, with the nodes through which they are reached.
type Contract struct {
	Side protocol.Side
	protocol.End
	Nodes *ethrpc.Quorum
	// Fresh says which blocks a command may conclude anything from. A call that it sends raises MinBlock.
	Fresh audit.Bounds
	// Route and Network name the ledger and the other routes. They may be zero for a bridge that is alone.
	Route   protocol.Route
	Network protocol.Network

	// costs, if set, saves measuring them, which takes dialled nodes.
	costs *deploy.Costs
}

// String names the ledger. On a home ledger with several routes, it names the route too.
func (c *Contract) String() string {
	if c.Side == protocol.Ashgrove && len(c.Network) > 1 {
		return c.ledgerName() + "/" + c.Route.Name
	}
	return c.ledgerName()
}

func (c *Contract) ledgerName() string { return cmp.Or(c.Route.Ledger(c.Side), c.Side.String()) }

// For returns another route's Vault, through the nodes of this one.
func (c *Contract) For(route protocol.Route) *Contract {
	return &Contract{Side: protocol.Ashgrove, End: route.Ashgrove, Nodes: c.Nodes, Fresh: c.Fresh, Route: route, Network: c.Network}
}

// idleAbove is the limit on a head's age above which a ledger is taken to make blocks only for transactions.
const idleAbove = 5 * time.Minute

func (c *Contract) mayIdle() bool { return c.Fresh.MaxAge > idleAbove }

// Reader returns the contract as read through its nodes.
func (c *Contract) Reader() bridge.Bridge { return bridge.Bridge{RPC: c.Nodes, End: c.End} }

// deployed is for the checks of package deploy that read only this ledger's part of the file.
func (c *Contract) deployed() deploy.Contract {
	return deploy.At(c.Nodes, protocol.Deployment{Ashgrove: c.End, Brindle: c.End}, c.Side)
}

// Bridge holds both contracts, indexed by protocol.Side. Every task starts with Ashgrove, whose blocks are slower,
// so that a change to both ledgers leaves them out of step for only one of Brindle's blocks.
type Bridge [2]*Contract

// NewBridge connects to one of a network's routes through each ledger's nodes.
func NewBridge(network protocol.Network, route protocol.Route, ashgrove, brindle *ethrpc.Quorum) Bridge {
	return Bridge{
		{Side: protocol.Ashgrove, End: route.Ashgrove, Nodes: ashgrove, Route: route, Network: network},
		{Side: protocol.Brindle, End: route.Brindle, Nodes: brindle, Route: route, Network: network},
	}
}

// Select returns the contract on a ledger, which has its own name or its side's, or both contracts if the name is empty.
func (b Bridge) Select(name string) ([]*Contract, error) {
	selected := slices.DeleteFunc(b[:], func(c *Contract) bool {
		return name != "" && name != c.Side.String() && !strings.EqualFold(name, c.Route.Ledger(c.Side))
	})
	if route := b[0].Route; len(selected) == 0 {
		return nil, fmt.Errorf("%q is not a ledger: say %s or %s", name, cmp.Or(route.Home, "ashgrove"), cmp.Or(route.Name, "brindle"))
	}
	return selected, nil
}

// ForAudit returns the contracts in the form that audit.Read takes.
func (b Bridge) ForAudit() audit.Contracts {
	return audit.Contracts{b[protocol.Ashgrove].Reader(), b[protocol.Brindle].Reader()}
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

var endpoint, inbox, escrow, mint, governance = bridge.Endpoint, bridge.Inbox, bridge.Escrow, bridge.Mint, bridge.Governance

// viewBatch makes several view calls at one block. It stops reading after a failure, so callers check err once.
type viewBatch struct {
	ctx      context.Context
	contract *Contract
	nodes    ethrpc.Nodes // those of branch
	branch   bridge.Bridge
	head     ethrpc.Header
	status   bridge.Status
	err      error

	// These are read on demand, and once.
	knownFeatures *bridge.Features
	knownRoles    *bindings.IGovernanceStatus
	holders       map[common.Address]roleHolder
}

// read starts a viewBatch at the newest block, if that is within the contract's bounds.
func (c *Contract) read(ctx context.Context) *viewBatch {
	head, err := c.Fresh.Head(ctx, c.Nodes)
	return c.readAt(ctx, c.Nodes, head, err)
}

// agreeWithin is the most that nodes which hang can delay a call that does not need most of them.
const agreeWithin = 3 * time.Second

// readAnyAge is read for a caller to whom an old block will do, and who cannot wait.
func (c *Contract) readAnyAge(ctx context.Context) *viewBatch {
	soon, cancel := context.WithTimeout(ctx, agreeWithin)
	defer cancel()
	head, err := c.Nodes.Head(soon)
	return c.readAt(ctx, c.Nodes, head, err).followMove()
}

// readAnyNode is for an urgent call. Nothing that it reads may be reported as a fact.
func (c *Contract) readAnyNode(ctx context.Context) *viewBatch {
	nodes := c.Nodes.Overtaking(c.Fresh.MaxAge)
	head, err := nodes.Head(ctx)
	return c.readAt(ctx, nodes, head, err).followMove()
}

// followMove reads on through an end in service that the deployment file lacks.
//
// SECURITY: a forgotten file must hold up neither a pause nor a cancellation, and neither gives the end anything.
func (r *viewBatch) followMove() *viewBatch {
	if moved, hasMoved := errors.AsType[bridge.MovedError](r.err); hasMoved {
		r.branch.Earlier, r.branch.Bridge = r.branch.Ends(), moved.InService
		r.status, r.err = r.branch.Status(r.ctx, r.head.Hash)
		r.err = r.contract.wrap(r.err)
	}
	return r
}

// readAudited starts a viewBatch at the block of an audit, so that a command names the history on which the audit rests.
func (b Bridge) readAudited(ctx context.Context, snapshot *audit.Snapshot, side protocol.Side) *viewBatch {
	return b[side].readAt(ctx, b[side].Nodes, snapshot.Ledgers[side].Head, nil)
}

func (c *Contract) readAt(ctx context.Context, nodes ethrpc.Nodes, block ethrpc.Header, err error) *viewBatch {
	r := &viewBatch{ctx: ctx, contract: c, nodes: ethrpc.Linked(nodes, block), head: block, holders: map[common.Address]roleHolder{}}
	r.branch = bridge.Bridge{RPC: r.nodes, End: c.End}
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

func (r *viewBatch) premise() premise { return premise{r.contract, r.head} }

// endpoint is the address of the Vault or the Minter that is in service.
func (r *viewBatch) endpoint() common.Address { return r.status.Contracts.Endpoint }

func (r *viewBatch) governance() common.Address { return r.status.Contracts.Governance }

// roles reads who holds each role, and the schedule.
func (r *viewBatch) roles() bindings.IGovernanceStatus {
	if r.knownRoles == nil {
		r.knownRoles = new(view(r, r.governance(), governance.PackStatus(), governance.UnpackStatus))
	}
	return *r.knownRoles
}

// features reads what the end in service can do, and its switches.
func (r *viewBatch) features() bridge.Features {
	if r.knownFeatures == nil {
		if r.knownFeatures = new(bridge.Features); r.err == nil {
			*r.knownFeatures, r.err = r.branch.Features(r.ctx, r.status, r.head.Hash)
			r.err = r.contract.wrap(r.err)
		}
	}
	return *r.knownFeatures
}

func (r *viewBatch) timelockLength() uint64 {
	return uint64(view(r, r.governance(), governance.PackTimelock(), governance.UnpackTimelock))
}

func (r *viewBatch) timelockOf(id common.Hash) timelock {
	state := timelock{governance: r.governance(), now: r.head.Time}
	if readyAt := view(r, state.governance, governance.PackReadyAt(id), governance.UnpackReadyAt); readyAt != nil {
		state.readyAt = readyAt.Uint64()
	}
	return state
}

// immediate is a call of the admin's that has no timelock.
func (r *viewBatch) immediate(to common.Address, data []byte, format string, args ...any) Call {
	return Call{Contract: r.contract, To: to, Summary: fmt.Sprintf(format, args...), Data: data, by: []roleHolder{r.holder(Admin)}}
}

func (r *viewBatch) timelocked(to common.Address, data []byte, format string, args ...any) Call {
	if r.err == nil && to == r.endpoint() && r.status.InPhase() != bridge.Open {
		r.err = r.contract.wrap(fmt.Errorf("this %s takes no timelocked change until its predecessor has handed over", r.contract.Side.Contract()))
	}
	call := r.immediate(to, data, format, args...)
	call.timelock = new(r.timelockOf(call.ID()))
	call.timelock.length = r.timelockLength()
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
	if err != nil {
		err = fmt.Errorf("%w, as of %s", err, r.premise())
	}
	if err = cmp.Or(r.err, r.contract.wrap(err)); err == nil {
		p.Calls, p.premises = append(p.Calls, calls...), append(p.premises, r.premise())
	}
	return err
}

func (c *Contract) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", c, err)
}
