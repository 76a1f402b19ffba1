package admin

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
)

// A command takes further calls until it has this many bytes. No admin call costs over 1,000 gas a byte, so that fits a transaction.
const (
	commandBytes = 12_000
	callOverhead = 160
)

// command is one transaction. It is either calls that an executor makes together, or one call that the sender makes itself.
type command struct {
	calls  []Call
	holder roleHolder
	// id and previous are those of IExecutor.run.
	id, previous common.Hash
}

// packer turns calls into commands, each of which names the one before it.
type packer struct {
	// choose returns the holder that is to make a call, or the zero Holder if the sender makes it itself.
	choose func(Call) (roleHolder, error)
	newID  func(command) common.Hash
	// histories has each executor's history as it will be after the commands so far.
	histories map[executor]common.Hash
}

// executor may hold a role on several routes of one ledger.
type executor struct {
	chainID uint64
	address common.Address
}

func (p *packer) pack(calls []Call) (commands []command, _ error) {
	size := 0
	for _, call := range calls {
		holder, err := p.choose(call)
		if err == nil && holder != (roleHolder{}) && !holder.IsExecutor && !call.byPlainAccount {
			err = fmt.Errorf("the role is held by %s, which may only pause, cancel, and give the role to an executor: see docs/runbooks/roles.md", holder)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %s: %w", call.Contract, call.Summary, err)
		}
		last := len(commands) - 1
		if size += callOverhead + len(call.Data); last >= 0 && holder.IsExecutor && (size <= commandBytes || call.part != 0) &&
			commands[last].holder == holder && commands[last].contract() == call.Contract && commands[last].calls[0].part == call.part {
			commands[last].calls = append(commands[last].calls, call)
		} else {
			commands, size = append(commands, command{calls: []Call{call}, holder: holder, previous: holder.History}), callOverhead+len(call.Data)
		}
	}
	if p.histories == nil {
		p.histories = map[executor]common.Hash{}
	}
	for i := range commands {
		if c := &commands[i]; c.holder.IsExecutor {
			own := executor{c.contract().ChainID, c.holder.Address}
			if history, follows := p.histories[own]; follows {
				c.previous = history
			}
			c.id = p.newID(*c)
			p.histories[own] = crypto.Keccak256Hash(c.previous[:], c.id[:])
		}
	}
	return commands, nil
}

func (c command) contract() *Contract { return c.calls[0].Contract }

func (c command) isUrgent() bool {
	return !slices.ContainsFunc(c.calls, func(call Call) bool { return !call.isUrgent })
}

func (c command) isPause() bool { return c.calls[0].pauseAgain != nil }

func (c command) minGas() (gas uint64) {
	for _, call := range c.calls {
		gas += call.MinGas
	}
	return gas
}

func (c command) summary() string {
	var summaries []string
	for _, call := range c.calls {
		summaries = append(summaries, call.Summary)
	}
	return strings.Join(summaries, "; ")
}

// encode returns the transaction's recipient, which is nil for a creation, and its data.
func (c command) encode(validBefore uint64) (to *common.Address, data []byte) {
	if only := c.calls[0]; only.created != nil {
		return nil, only.Data
	} else if !c.holder.IsExecutor {
		return &only.To, only.Data
	}
	var calls []bindings.IExecutorCall
	for _, call := range c.calls {
		calls = append(calls, bindings.IExecutorCall{Target: call.To, Data: call.Data})
	}
	until := new(big.Int).SetUint64(validBefore)
	if c.isUrgent() {
		return &c.holder.Address, bridge.Executor.PackRunUrgent(c.id, until, calls)
	}
	return &c.holder.Address, bridge.Executor.PackRun(c.id, c.previous, until, calls)
}
