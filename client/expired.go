package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// A search behind some windows reads pages of a few blocks, and skips the blocks in which none of the windows was used.
	blocksPerWindowPage = 8
	maxWindowPages      = 1_000
	keptExpiredPayments = 50_000
)

// expiredPayments keeps the final payments that searches behind windows have passed, since their numbers tend to be asked for next.
type expiredPayments struct {
	once sync.Once
	kept *lru.Cache[ownRef, loggedPayment]
}

func (e *expiredPayments) cache() *lru.Cache[ownRef, loggedPayment] {
	e.once.Do(func() { e.kept = lru.NewCache[ownRef, loggedPayment](keptExpiredPayments) })
	return e.kept
}

// lookUpBehind is lookUp for a caller that must know whether a number was paid before it expired, which only logs can show.
func (v *view) lookUpBehind(ctx context.Context, asked []claim) ([]claim, error) {
	found, err := v.lookUp(ctx, asked)
	var sought []*claim
	for i := range found {
		if found[i].State != Expired {
			continue
		}
		if paid, isKnown := v.expired.cache().Get(found[i].ownRef); isKnown && paid.payment.Block <= v.head.Number {
			found[i].State, found[i].Payment, found[i].entry = Paid, paid.payment, paid.entry
		} else {
			sought = append(sought, &found[i])
		}
	}
	if len(sought) > 0 {
		err = v.searchBehind(ctx, sought)
	}
	return found, err
}

// searchBehind goes back through the uses of some windows, and marks the expired claims that it finds as paid.
func (v *view) searchBehind(ctx context.Context, sought []*claim) error {
	next := map[common.Address]uint64{}
	for _, one := range sought {
		next[one.owner] = 0
	}
	owners := slices.Collect(maps.Keys(next))
	windows, err := v.windowsOf(ctx, owners)
	if err != nil {
		return err
	}
	rule, err := v.rule(ctx)
	if err != nil {
		return err
	}
	for owner, window := range windows {
		next[owner] = window.UsedAt.Uint64()
	}
	for pages := 0; len(sought) > 0 && pages < maxWindowPages; pages++ {
		var last uint64
		for _, one := range sought {
			last = max(last, next[one.owner])
		}
		first := last - min(last, blocksPerWindowPage-1)
		users := slices.DeleteFunc(slices.Clone(owners), func(owner common.Address) bool { return next[owner] < first })
		page, err := v.readUses(ctx, users, first, last)
		if err != nil {
			return err
		}
		for used, paid := range page.payments {
			if next[used.owner] > 0 && paid.payment != nil && paid.payment.Block <= rule.FinalBlock(protocol.Lanes-1, v.head.Number) {
				v.expired.cache().Add(used, paid)
			}
		}
		for _, owner := range users {
			next[owner] = page.before[ownRef{owner, protocol.Window.Ref(0)}]
		}
		sought = slices.DeleteFunc(sought, func(one *claim) bool {
			return page.pays(one) || next[one.owner] == 0 || page.predates(one.ownRef)
		})
	}
	return nil
}

// predates reports whether the page has the use of a number that a reference's own use would have made expire.
func (l logged) predates(used ownRef) bool {
	_, number, _ := protocol.SplitRef(used.ref)
	for back := uint64(windowSize); back < 2*windowSize && back <= number; back++ {
		if _, isThere := l.payments[ownRef{used.owner, protocol.Window.Ref(number - back)}]; isThere {
			return true
		}
	}
	return false
}

// readUses reads every kind of log in which some owners' references are used.
func (v *view) readUses(ctx context.Context, owners []common.Address, first, last uint64) (logged, error) {
	const mostTopics = 900 // geth takes 1,000
	found := logged{map[ownRef]loggedPayment{}, map[ownRef]uint64{}}
	state, err := v.state(ctx)
	if err != nil {
		return found, err
	}
	senders := []common.Hash{{}} // Signed burns have no sender.
	for _, owner := range owners {
		senders = append(senders, addressTopic(owner))
	}
	var queries []ethereum.FilterQuery
	for some := range slices.Chunk(senders, mostTopics) {
		queries = append(queries,
			ethereum.FilterQuery{Addresses: v.Ends(), Topics: [][]common.Hash{{bridge.QueuedTopic}, nil, nil, some}},
			ethereum.FilterQuery{Addresses: append(v.Ends(), state.Contracts.References), Topics: [][]common.Hash{{paidTopic, cancelledTopic}, some}})
	}
	pages, err := ethrpc.Each(ctx, v.RPC, len(queries), func(ctx context.Context, i int) ([]types.Log, error) {
		return v.RPC.Logs(ctx, between(queries[i], first, last))
	})
	for logs, i := slices.Concat(pages...), 0; err == nil && i < len(logs); i++ {
		err = found.add(v.Bridge, &logs[i], first)
	}
	return found, err
}

func (v *view) windowsOf(ctx context.Context, owners []common.Address) (map[common.Address]bindings.IMintWindow, error) {
	questions := make([]bridge.Question, len(owners))
	for i, owner := range owners {
		questions[i] = v.aboutWindow(owner)
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.head.Hash, questions...)
	windows := make(map[common.Address]bindings.IMintWindow, len(owners))
	for i := 0; err == nil && i < len(owners); i++ {
		windows[owners[i]], err = bridge.Mint.UnpackWindowOf(answers[i])
	}
	return windows, v.named(err)
}
