package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// Call is one call of one of a ledger's contracts.
type Call struct {
	Contract *Contract
	To       common.Address
	Summary  string
	Data     []byte
	// MinGas is set for a call whose cost an attacker can raise after it has been estimated.
	MinGas uint64
	// by has those who may make the call, as they were in the block at which it was planned. If it is empty, any account may.
	by []roleHolder
	// byPlainAccount means that a holder without an executor may make it too.
	byPlainAccount bool
	// isUrgent is set for the calls that Executor.runUrgent takes. They go out through however few nodes are left.
	isUrgent bool
	// pauseAgain is set for a pause. It is what a key without an executor sends if its first transaction may not have run.
	pauseAgain []byte
	// created is set for a call that creates a contract, and is given its address.
	created func(common.Address)
	// timelock is nil for a call that takes effect at once.
	timelock *timelock
	// part, unless it is zero, numbers the command of a repair that has the call. All its calls wait for the timelock.
	part int
}

// ID returns the hash by which Governance identifies a timelocked call.
func (c Call) ID() common.Hash {
	return crypto.Keccak256Hash(common.LeftPadBytes(c.To[:], common.HashLength), crypto.Keccak256(c.Data))
}

// Proposal is what is left to do for a Task.
type Proposal struct {
	Notes []string
	// Calls are made in order. Timelocked calls come after the others.
	Calls []Call
	// Obstacle is why the timelocked calls cannot be executed. They can still be scheduled.
	Obstacle error
	// premises are the blocks that showed the rest of the goal to have been reached.
	premises []premise
	// apart, if set, stands for all the rest. It has a task for each ledger, so that an outage of one cannot delay the other.
	apart []Task
	// isStep means that the task has more to propose once the calls are made.
	isStep bool
}

// Task proposes calls, and changes nothing.
type Task func(context.Context) (Proposal, error)

// join adds what each ledger's own task proposes. It returns why any is missing.
func (p *Proposal) join(ctx context.Context) (unread error) {
	parts, failures := make([]Proposal, len(p.apart)), make([]error, len(p.apart))
	var reading sync.WaitGroup
	for i, task := range p.apart {
		reading.Go(func() { parts[i], failures[i] = task(ctx) })
	}
	reading.Wait()
	for _, part := range parts {
		p.Notes, p.Calls, p.premises = append(p.Notes, part.Notes...), append(p.Calls, part.Calls...), append(p.premises, part.premises...)
	}
	return errors.Join(failures...)
}

type premise struct {
	contract *Contract
	block    ethrpc.Header
}

func (p premise) String() string {
	return fmt.Sprintf("%s block %d of %s", p.contract, p.block.Number, formatTime(p.block.Time))
}

// asOf names the blocks of which something is true, as the end of a sentence.
func asOf(premises ...premise) string {
	if len(premises) == 0 {
		return ""
	}
	return ", as of " + nameBlocks(premises...)
}

func nameBlocks(premises ...premise) string {
	var blocks []string
	for _, premise := range premises {
		blocks = append(blocks, premise.String())
	}
	return strings.Join(blocks, " and ")
}
