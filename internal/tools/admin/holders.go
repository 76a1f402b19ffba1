package admin

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// Role is IGovernance.Role.
type Role uint8

// The roles that an executor holds for its owner.
const (
	Admin Role = iota
	Guardian
)

func (r Role) String() string { return [...]string{"admin", "guardian"}[r] }

func (r Role) other() Role { return 1 - r }

// give returns the timelocked call by which the admin gives the role to an executor.
func (r Role) give(to common.Address) []byte {
	return [...]func(common.Address) []byte{governance.PackNominateAdmin, governance.PackSetGuardian}[r](to)
}

// Executors names an owner's executor on each ledger, indexed by protocol.Side. An address is zero if it is not known.
type Executors [2]common.Address

func (e Executors) String() string {
	var parts []string
	for side, address := range e {
		if address != (common.Address{}) {
			parts = append(parts, fmt.Sprintf("%s:%s", protocol.Side(side), address))
		}
	}
	return strings.Join(parts, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (e Executors) MarshalText() ([]byte, error) { return []byte(e.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *Executors) UnmarshalText(text []byte) (err error) {
	for part := range strings.SplitSeq(string(text), ",") {
		name, address, _ := strings.Cut(strings.TrimSpace(part), ":")
		side := slices.IndexFunc(protocol.Sides[:], func(side protocol.Side) bool { return side.String() == name })
		if side < 0 {
			return errors.New("it must have the form ashgrove:ADDRESS,brindle:ADDRESS, as `trestle admin new-executor` prints it")
		}
		if e[side], err = protocol.ParseAddress(address); err != nil {
			return err
		}
	}
	return nil
}

// Candidate is an account that is to hold a role through an executor.
type Candidate struct {
	Role  Role
	Owner common.Address
	// Executors may leave out one that the ledger names already.
	Executors Executors
	// isAdminsChoice is set while the admin itself offers the role.
	isAdminsChoice bool
}

var errNoExecutor = errors.New("no executor is known")

// roleHolder is an address that has a role, or is to have one.
type roleHolder struct {
	Address common.Address
	// Owner is the account that signs for it, which is Address itself unless IsExecutor.
	Owner common.Address
	// History is the running hash of the commands that have run.
	History common.Hash
	// IsExecutor means that it answers as one. It may be of another release, so its code is verified only before it gets a role.
	IsExecutor bool
}

func (h roleHolder) String() string {
	if h.IsExecutor {
		return fmt.Sprintf("%s (through the executor %s)", h.Owner, h.Address)
	}
	return fmt.Sprintf("%s (a plain account, with no executor)", h.Address)
}

// readHolder asks an address for its owner only if its own code has an executor's function.
//
// SECURITY: whoever steals a key or a Safe can make it give any answer, but cannot give it that code.
func (r *viewBatch) readHolder(address common.Address) (holder roleHolder, err error) {
	plain := roleHolder{Address: address, Owner: address}
	code, err := r.nodes.Code(r.ctx, address, r.head.Hash)
	if err != nil || !deploy.IsContract(code) || !bytes.Contains(code, bridge.Executor.GetABI().Methods["runUrgent"].ID) {
		return plain, err
	}
	holder = roleHolder{Address: address, IsExecutor: true}
	if holder.History, err = bridge.View(r.ctx, r.branch.RPC, address, r.head.Hash, bridge.Executor.PackHistory(), bridge.Executor.UnpackHistory); err == nil {
		holder.Owner, err = bridge.View(r.ctx, r.branch.RPC, address, r.head.Hash, bridge.Executor.PackOwner(), bridge.Executor.UnpackOwner)
	}
	if ethrpc.IsRevert(err) || errors.Is(err, bridge.ErrOtherContract) {
		return plain, nil
	}
	return holder, err
}

func (r *viewBatch) holder(role Role) roleHolder {
	return r.holderAt([...]common.Address{r.roles().Admin, r.roles().Guardian}[role])
}

func (r *viewBatch) holderAt(address common.Address) roleHolder {
	holder, isRead := r.holders[address]
	if !isRead && r.err == nil && address != (common.Address{}) {
		var err error
		holder, err = r.readHolder(address)
		r.holders[address], r.err = holder, r.contract.wrap(err)
	}
	return holder
}

// holds reports whether the candidate has the role already.
func (c Candidate) holds(r *viewBatch) bool {
	holder, named := r.holder(c.Role), c.Executors[r.contract.Side]
	return holder.IsExecutor && holder.Owner == c.Owner && (named == common.Address{} || named == holder.Address)
}

// executor returns the one that the candidate names, or else the first of some addresses that is a true executor of the candidate.
//
// SECURITY: any contract can claim to have that owner, and a stolen admin can put one on the schedule.
func (c Candidate) executor(r *viewBatch, among ...common.Address) (roleHolder, error) {
	if named := c.Executors[r.contract.Side]; named != (common.Address{}) {
		return r.holderAt(named), r.verifyExecutor(named, c.Owner, r.head)
	}
	for _, address := range among {
		if err := r.verifyExecutor(address, c.Owner, r.head); !errors.Is(err, deploy.ErrNotOurs) {
			return r.holderAt(address), err
		}
	}
	return roleHolder{}, fmt.Errorf("%w for %s: create one with `trestle admin new-executor`, and pass on its --executor", errNoExecutor, c.Owner)
}

// verifyExecutor fails with deploy.ErrNotOurs unless an address has this build's Executor, for that owner.
func (r *viewBatch) verifyExecutor(address, owner common.Address, at ethrpc.Header) error {
	found, err := r.contract.deployed().VerifyExecutor(r.ctx, at.Hash, address)
	if err == nil && found != owner {
		err = fmt.Errorf("%s %w as the executor of %s: its owner is %s", address, deploy.ErrNotOurs, owner, found)
	}
	return err
}

// check refuses an owner who has another role.
//
// SECURITY: Governance keeps the roles apart too, but it sees only the executors. A stolen admin can make any account a monitor at
// once, so that must not keep its heir from being endorsed, proposed or accepted.
func (c Candidate) check(r *viewBatch) error {
	switch {
	case c.Owner == common.Address{}:
		return fmt.Errorf("the zero address cannot be the %s", c.Role)
	case r.holderAt(c.Owner).IsExecutor:
		return fmt.Errorf("%s is an executor: name its owner, %s", c.Owner, r.holderAt(c.Owner).Owner)
	case c.Owner == r.holder(c.Role).Owner: // It gains nothing.
	case c.Owner == r.holder(c.Role.other()).Owner:
		return fmt.Errorf("%s is the %s, which cannot also be the %s", c.Owner, c.Role.other(), c.Role)
	case slices.Contains(r.status.Signers, c.Owner), slices.Contains(r.roles().Monitors, c.Owner) && (c.Role == Guardian || c.isAdminsChoice):
		return fmt.Errorf("%s is a monitor or a signer, and the %s can be none of those", c.Owner, c.Role)
	}
	return nil
}

// checkHoldNoRole refuses to make a signer or a monitor of the admin or the guardian.
func (r *viewBatch) checkHoldNoRole(accounts []common.Address, as string) error {
	for _, role := range []Role{Admin, Guardian} {
		if holder := r.holder(role); slices.Contains(accounts, holder.Owner) || slices.Contains(accounts, holder.Address) {
			return fmt.Errorf("%s is the %s, which cannot also be a %s", holder, role, as)
		}
	}
	return nil
}

// NewExecutor creates an executor on each ledger, and puts the addresses into created. Any key may send it.
func NewExecutor(contracts []*Contract, owner common.Address, created *Executors) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if owner == (common.Address{}) {
			return nil, errors.New("the zero address cannot own an executor")
		}
		return []Call{r.newExecutor(owner, created)}, nil
	})
}

func (r *viewBatch) newExecutor(owner common.Address, created *Executors) Call {
	creation := bridge.Settings{Admin: owner}.Creation(bridge.AdminPart, bridge.Layout{}, protocol.Leg{}).Input()
	return Call{
		Contract: r.contract, Data: creation, Summary: "create an executor for " + owner.Hex(),
		created: func(address common.Address) { created[r.contract.Side] = address },
	}
}
