package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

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
	signerRoster = roster{"signer", "SignersSet(address[],uint8)", func(r *viewBatch) (common.Address, []common.Address) {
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
			if unknown, err = list.neverIn(r, unknown); err != nil {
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
	}
	return accounts, nil
}
