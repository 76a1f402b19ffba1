package reading

import (
	"context"
	"fmt"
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
	keptExpiredPayments = 50_000
)

// expiredPayments keeps the final payments that searches behind windows have passed, since their numbers tend to be asked for next.
// It also keeps how far the searches have come that were cut short.
type expiredPayments struct {
	kept     *lru.Cache[OwnRef, loggedPayment]
	searched sync.Map // a searchedBlocks, by OwnRef
}

// searchedBlocks are final blocks that do not use some number: those above after, which is one that used its window, and up to through.
type searchedBlocks struct{ after, through uint64 }

// expiredUpTo is what is known of one branch, as far as a block.
type expiredUpTo struct {
	*expiredPayments
	last ethrpc.Header
}

// knownExpired returns what earlier searches have found on the view's branch, and the final block up to which more may be added.
// After a reorg that is deeper than a lane waits, it starts afresh.
func (v *View) knownExpired(ctx context.Context) (*expiredPayments, uint64, error) {
	number, err := v.DeepestFinal(ctx)
	if err != nil {
		return nil, 0, err
	}
	final, err := v.Header(ctx, number)
	for err == nil {
		known, next, stands := v.expired.Load(), &expiredUpTo{last: final}, false
		if known != nil {
			stands, err = v.Follows(ctx, known.last)
		}
		switch {
		case stands && known.last.Number >= number:
			next = known
		case stands:
			next.expiredPayments = known.expiredPayments
		default:
			next.expiredPayments = &expiredPayments{kept: lru.NewCache[OwnRef, loggedPayment](keptExpiredPayments)}
		}
		if err == nil && v.expired.CompareAndSwap(known, next) {
			return next.expiredPayments, number, nil
		}
	}
	return nil, 0, err
}

// LookUpBehind is LookUp for a caller that must know whether a number was paid before it expired, which only logs can show.
func (v *View) LookUpBehind(ctx context.Context, asked []Claim) ([]Claim, error) {
	found, err := v.LookUp(ctx, asked)
	if err != nil || !slices.ContainsFunc(found, func(one Claim) bool { return one.State == Expired }) {
		return found, err
	}
	known, final, err := v.knownExpired(ctx)
	if err != nil {
		return nil, err
	}
	var sought []*Claim
	for i := range found {
		if found[i].State != Expired {
			continue
		}
		if paid, isKnown := known.kept.Get(found[i].OwnRef); isKnown {
			found[i].State, found[i].Payment, found[i].Entry = Paid, paid.payment, paid.entry
		} else {
			sought = append(sought, &found[i])
		}
	}
	if len(sought) > 0 {
		err = v.searchBehind(ctx, sought, known, final)
	}
	return found, err
}

// searchBehind goes back through the uses of some windows, and marks the expired claims that it finds as paid.
//
// SECURITY: a claim that it leaves as it is counts as never paid. Each use names the block of the one before, and it must have seen them all.
func (v *View) searchBehind(ctx context.Context, sought []*Claim, known *expiredPayments, final uint64) error {
	next := map[*Claim]uint64{}
	usersFrom := func(first uint64) []common.Address {
		users := map[common.Address]bool{}
		for _, one := range sought {
			if next[one] >= first {
				users[one.Owner] = true
			}
		}
		return slices.Collect(maps.Keys(users))
	}
	windows, err := v.WindowsOf(ctx, usersFrom(0))
	if err != nil {
		return err
	}
	for _, one := range sought {
		next[one] = windows[one.Owner].UsedAt.Uint64()
	}
	for len(sought) > 0 {
		var last uint64
		for _, one := range sought {
			next[one] = known.resume(one.OwnRef, searchedBlocks{next[one], final})
			last = max(last, next[one])
		}
		first := max(last, blocksPerWindowPage) - blocksPerWindowPage + 1
		page, steps, err := v.readUses(ctx, usersFrom(first), first, last)
		if err != nil {
			return err
		}
		for used, paid := range page.payments {
			if _, isSought := windows[used.Owner]; isSought && paid.payment != nil && paid.payment.Block <= final {
				known.kept.Add(used, paid)
			}
		}
		sought = slices.DeleteFunc(sought, func(one *Claim) bool {
			isPaid := page.pays(one)
			for !isPaid && next[one] >= first {
				before, isLogged := steps[windowUse{one.Owner, next[one]}]
				if !isLogged {
					err = fmt.Errorf("%s used its window in block %d: %w", one.Owner, next[one], ErrNoLog)
					return false
				}
				next[one] = before
			}
			isDone := isPaid || next[one] == 0 || page.predates(one.OwnRef)
			if isDone {
				known.searched.Delete(one.OwnRef)
			}
			return isDone
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// resume notes how far a search has come, and returns the next block to read, which is beyond what an earlier search has covered.
func (e *expiredPayments) resume(sought OwnRef, now searchedBlocks) uint64 {
	if stored, isKnown := e.searched.Load(sought); isKnown {
		earlier := stored.(searchedBlocks)
		if now.after > earlier.through {
			return now.after
		}
		now.after = min(now.after, earlier.after)
	}
	e.searched.Store(sought, now)
	return now.after
}

// windowUse is a block in which an account used its window.
type windowUse struct {
	owner common.Address
	block uint64
}

// predates reports whether the page has the use of a number that a reference's own use would have made expire.
func (l logged) predates(used OwnRef) bool {
	_, number, _ := protocol.SplitRef(used.Hash)
	for back := uint64(WindowSize); back < 2*WindowSize && back <= number; back++ {
		if _, isThere := l.payments[OwnRef{used.Owner, protocol.Window.Ref(number - back)}]; isThere {
			return true
		}
	}
	return false
}

// readUses reads every kind of log in which some owners' references are used. steps has the block before each use of a window.
func (v *View) readUses(ctx context.Context, owners []common.Address, first, last uint64) (found logged, steps map[windowUse]uint64, _ error) {
	const mostTopics = 900 // geth takes 1,000
	found, steps = logged{payments: map[OwnRef]loggedPayment{}}, map[windowUse]uint64{}
	state, err := v.State(ctx)
	if err != nil {
		return found, nil, err
	}
	senders := []common.Hash{{}} // Signed burns have no sender.
	for _, owner := range owners {
		senders = append(senders, AddressTopic(owner))
	}
	var queries []ethereum.FilterQuery
	for some := range slices.Chunk(senders, mostTopics) {
		queries = append(queries,
			ethereum.FilterQuery{Addresses: v.Ends(), Topics: [][]common.Hash{{bridge.QueuedTopic}, nil, nil, some}},
			ethereum.FilterQuery{Addresses: append(v.Ends(), state.Contracts.References), Topics: [][]common.Hash{{PaidTopic, cancelledTopic}, some}})
	}
	pages, err := ethrpc.Each(ctx, v.RPC, len(queries), func(ctx context.Context, i int) ([]types.Log, error) {
		return v.RPC.Logs(ctx, Between(queries[i], first, last))
	})
	for logs, i := slices.Concat(pages...), 0; err == nil && i < len(logs); i++ {
		err = eachUse(v.Bridge, &logs[i], func(used OwnRef, usedBefore uint64, payment *Payment, entry EntryID) {
			found.payments[used] = loggedPayment{payment, entry}
			if block := logs[i].BlockNumber; usedBefore < block && used.series().Hash == protocol.Window.Ref(0) {
				steps[windowUse{used.Owner, block}] = usedBefore
			}
		})
	}
	return found, steps, err
}

// WindowsOf reads some accounts' windows.
func (v *View) WindowsOf(ctx context.Context, owners []common.Address) (map[common.Address]bindings.IMintWindow, error) {
	questions := make([]bridge.Question, len(owners))
	for i, owner := range owners {
		questions[i] = v.AboutWindow(owner)
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.Head.Hash, questions...)
	windows := make(map[common.Address]bindings.IMintWindow, len(owners))
	for i := 0; err == nil && i < len(owners); i++ {
		windows[owners[i]], err = bridge.Mint.UnpackWindowOf(answers[i])
	}
	return windows, v.Named(err)
}

// AboutWindow asks for an account's window.
func (v *View) AboutWindow(owner common.Address) bridge.Question {
	return bridge.Question{To: v.Custodian, Input: bridge.Mint.PackWindowOf(owner), Size: 3 * common.HashLength}
}
