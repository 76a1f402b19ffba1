package sending

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/engine/reading"
)

// keptViews is how many heads may pass between a call's being given one and its first read there.
const keptViews = 64

// payer is a key that pays for gas, and the ledger as its txmgr.Account sees it.
type payer struct {
	*ethrpc.Guesser
	endpoint *reading.Ledger
	account  *txmgr.Account
	views    *lru.Cache[common.Hash, *reading.View]
	// mustLook is set by a call that has just begun, which must see whatever its caller has seen.
	mustLook atomic.Bool

	// The account calls Head one at a time.
	newest    *reading.View
	lookedAt  time.Time
	announced common.Hash
}

// payerOf returns the one owner of a key's nonces. Call leave when the call has ended.
func (c *Client) payerOf(l *reading.Ledger, key reading.Key) (_ *payer, leave func()) {
	payers, _ := c.shared.payers.LoadOrStore(l.ChainID, new(perAccount[*payer]))
	p, leave := payers.(*perAccount[*payer]).use(key.Address(), func() *payer {
		p := &payer{Guesser: l.Nodes.Overtaking(l.MaxHeadAge), endpoint: l, views: lru.NewCache[common.Hash, *reading.View](keptViews)}
		p.account = txmgr.NewAccount(p, l.ChainID, key, l.MaxFeeGwei)
		return p
	})
	p.mustLook.Store(true)
	return p, leave
}

// Head gives the block of look. Between blocks it asks the nodes only now and then.
func (p *payer) Head(ctx context.Context) (ethrpc.Header, error) {
	if !p.mustLook.Swap(false) && p.newest != nil && time.Since(p.lookedAt) < reading.RecheckEvery {
		asking, cancel := context.WithTimeout(ctx, reading.PollEvery)
		defer cancel()
		announced, err := p.endpoint.Watched().Head(asking)
		if err != nil || announced.Hash == p.announced || announced.Hash == p.newest.Head.Hash {
			return p.newest.Head, nil
		}
		p.announced = announced.Hash
	}
	at, err := p.look(ctx)
	if p.newest != nil {
		p.newest.Pages.Entries.Clear() // The view is kept for a while, and a busy sender's logs are large.
	}
	if p.newest, p.lookedAt = at, time.Now(); err != nil {
		return ethrpc.Header{}, err
	}
	p.views.Add(at.Head.Hash, at)
	return at.Head, nil
}

// look is LookAnyway, but follows a node that is current while most are cut off. Those know neither the key's nonce nor its funds.
func (p *payer) look(ctx context.Context) (*reading.View, error) {
	at, err := p.endpoint.LookAnyway(ctx)
	if err != nil || at.Behind == nil {
		return at, err
	}
	if head, err := p.Guesser.Head(ctx); err == nil && head.Number > at.Head.Number && p.Size() > 1 {
		ahead := p.endpoint.Through(p.Guesser, head)
		ahead.Behind, ahead.IsAlone = at.Behind, at.IsAlone || p.Size() > 2
		return ahead, nil
	}
	return at, nil
}

// viewAt returns the view from which Head took a block, with the contracts of the caller's route.
func (p *payer) viewAt(l *reading.Ledger, head ethrpc.Header) (*reading.View, error) {
	if at, found := p.views.Get(head.Hash); found {
		return at.Of(l), nil
	}
	return nil, txmgr.Later(fmt.Errorf("block %d is out of date", head.Number))
}

// perAccount holds a value for each account, for as long as some call uses it.
type perAccount[T any] struct {
	mu      sync.Mutex
	entries map[common.Address]*usedValue[T]
}

type usedValue[T any] struct {
	value T
	users int
}

func (m *perAccount[T]) use(account common.Address, create func() T) (_ T, leave func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries == nil {
		m.entries = map[common.Address]*usedValue[T]{}
	}
	entry := m.entries[account]
	if entry == nil {
		entry = &usedValue[T]{value: create()}
		m.entries[account] = entry
	}
	entry.users++
	return entry.value, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if entry.users--; entry.users == 0 {
			delete(m.entries, account)
		}
	}
}
