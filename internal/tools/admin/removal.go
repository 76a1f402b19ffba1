package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// longestSearch bounds the search of one ledger's logs for a former member, since a stolen key may be waiting to be removed.
const longestSearch = 15 * time.Second

// roster is a list of accounts that a ledger keeps.
type roster struct {
	noun  string
	event string // It names each account that joins.
	// read returns the contract that keeps the list, if the ledger has one, and the present members.
	read func(*viewBatch) (common.Address, []common.Address)
}

var (
	signerRoster = roster{"signer", signersSet, func(r *viewBatch) (common.Address, []common.Address) {
		return r.governance(), r.status.Signers
	}}
	monitorRoster = roster{"monitor", "MonitorSet(address,bool)", func(r *viewBatch) (common.Address, []common.Address) {
		return r.governance(), r.roles().Monitors
	}}
	coordinatorRoster = roster{"listed coordinator", "ListedSet(address,bool)", func(r *viewBatch) (common.Address, []common.Address) {
		if !r.status.HasSlot() {
			return common.Address{}, nil
		}
		return r.status.Contracts.Slot, r.coordinators()
	}}
)

// removing refuses a task unless each account is a member on some ledger, or has been.
// SECURITY: a mistyped address would otherwise leave a stolen key in its role, with the same answer as a removal that has worked.
func (list roster) removing(contracts []*Contract, accounts []common.Address, task Task) Task {
	unknown := slices.Clone(accounts)
	return func(ctx context.Context) (Proposal, error) {
		proposal, err := task(ctx)
		if err != nil || len(unknown) == 0 {
			return proposal, err
		}
		var views []*viewBatch
		var all []common.Address
		for _, contract := range contracts {
			r := contract.read(ctx)
			_, members := list.read(r)
			if r.err != nil {
				return Proposal{}, r.err
			}
			views, all = append(views, r), append(all, members...)
		}
		unknown = slices.DeleteFunc(unknown, func(account common.Address) bool { return slices.Contains(all, account) })
		finding := "do not show that it ever was"
		for _, r := range views {
			if unknown, err = list.neverIn(r, unknown); errors.Is(err, errFirstSignersUnknown) {
				proposal.Notes = append(proposal.Notes, fmt.Sprintf("%s is not a signer, and %v. Check the signers: they are %v.", unknown[0], err, r.status.Signers))
				return proposal, nil
			} else if err != nil {
				finding = fmt.Sprintf("could not be searched for whether it ever was (%v)", err)
			}
		}
		if len(unknown) == 0 {
			return proposal, nil
		}
		slices.SortFunc(all, common.Address.Cmp)
		return Proposal{}, fmt.Errorf("%s is not a %s, and the nodes' logs %s; the %[2]ss are %[4]v", unknown[0], list.noun, finding, slices.Compact(all))
	}
}

// neverIn returns those of some accounts that none of a ledger's events names.
func (list roster) neverIn(r *viewBatch, accounts []common.Address) ([]common.Address, error) {
	keeper, _ := list.read(r)
	if len(accounts) == 0 || keeper == (common.Address{}) {
		return accounts, nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, longestSearch)
	defer cancel()
	query := ethereum.FilterQuery{Addresses: []common.Address{keeper}, Topics: [][]common.Hash{{crypto.Keccak256Hash([]byte(list.event))}}}
	if list.event == signersSet {
		query.Topics[0] = append(query.Topics[0], executedTopic)
	}
	var logs []types.Log
	for page, err := range ethrpc.PagesBackward(ctx, r.branch.RPC, query, r.contract.DeployedAt, r.head.Number) {
		accounts = slices.DeleteFunc(accounts, func(account common.Address) bool {
			word := common.BytesToHash(account[:])
			return slices.ContainsFunc(page.Logs, func(log types.Log) bool {
				return slices.Contains(log.Topics, word) || bytes.Contains(log.Data, word[:])
			})
		})
		if err != nil || len(accounts) == 0 {
			return accounts, err
		}
		logs = slices.Concat(page.Logs, logs)
	}
	first, err := r.unloggedSigners(logs)
	return slices.DeleteFunc(accounts, func(account common.Address) bool { return slices.Contains(first, account) }), err
}

const signersSet = "SignersSet(address[],uint8)"

var (
	executedTopic          = crypto.Keccak256Hash([]byte("Executed(bytes32)"))
	errFirstSignersUnknown = errors.New("the nodes no longer show whom the first rotation removed")
)

// unloggedSigners returns the signers before the oldest logged set, if a change brought that and not the constructor.
// That is so for contracts in a ledger's genesis, and for nodes that prune their logs.
func (r *viewBatch) unloggedSigners(logs []types.Log) ([]common.Address, error) {
	oldest := slices.IndexFunc(logs, func(log types.Log) bool { return !slices.Contains(log.Topics, executedTopic) })
	if oldest <= 0 {
		return nil, nil
	}
	before, err := r.branch.RPC.HeaderByNumber(r.ctx, logs[oldest].BlockNumber-1)
	var signers []common.Address
	if err == nil {
		signers, err = bridge.View(r.ctx, r.branch.RPC, r.governance(), before.Hash, governance.PackSigners(), governance.UnpackSigners)
	}
	if err != nil {
		return nil, errFirstSignersUnknown
	}
	return signers, nil
}
