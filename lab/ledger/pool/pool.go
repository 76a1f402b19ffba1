// Package pool holds transactions that wait for a block.
//
// It stands in for go-ethereum's pool, which evicts what it has accepted without a word, cannot forget a
// transaction that a reorg dropped, and trails the head. This one refuses at the door instead of evicting,
// and moves with the head.
package pool

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	slotSize         = 1024 // bytes; a larger transaction counts as several
	priceBumpPercent = 10
	rememberedExits  = 1 << 16

	// leastShare is the slots that any share of the pool has at least, so that small pools take large transactions.
	leastShare = 1024
	// tipClasses is the number of classes that tips fall into, each of which has tips twice those of the last.
	tipClasses = 64
	// urgentDepth is how many of a sender's transactions can be waiting while another still counts as urgent.
	urgentDepth = 16
	// sweptSenders is how many senders' accounts are read again after each block.
	sweptSenders = 64
	// largeSender is the slots from which a sender's account is read after every block that leaves the pool full.
	largeSender = 128
)

// Refusals that go-ethereum has no error for.
var (
	ErrFull    = errors.New("txpool is full")
	ErrDropped = errors.New("dropped by a reorg: sign another transaction with this nonce")
)

// AccountState is what the pool needs to know of the head.
type AccountState interface {
	Account(common.Address) (nonce uint64, balance *big.Int, err error)
	Included(tx common.Hash) bool
	Dropped(tx common.Hash) bool
}

// Pool is safe for concurrent use. It reads the ledger under its lock, and Advance follows every move of
// the head, so a transaction that races with a block is judged either before Advance or after the move.
type Pool struct {
	ledger   AccountState
	signer   types.Signer
	capacity int

	mu       sync.Mutex
	byHash   map[common.Hash]*types.Transaction
	accounts map[common.Address]*account
	slots    int
	stranded int             // the sum of the accounts'
	byTip    [tipClasses]int // how many transactions each class has
	exits    lru.BasicLRU[common.Hash, string]
	journal  *journal // nil if the pool is in memory alone
}

type account struct {
	byNonce map[uint64]*types.Transaction
	cost    big.Int
	slots   int
	// stranded is how many of the slots were behind a missing nonce at the last sweep.
	stranded int
}

// New returns an empty pool for that many transactions.
func New(ledger AccountState, signer types.Signer, capacity int) *Pool {
	return &Pool{
		ledger: ledger, signer: signer, capacity: capacity,
		byHash:   map[common.Hash]*types.Transaction{},
		accounts: map[common.Address]*account{},
		exits:    lru.NewBasicLRU[common.Hash, string](rememberedExits),
	}
}

// Add admits a transaction or says why not. One that is already pooled or included is no error, but not fresh.
func (p *Pool) Add(tx *types.Transaction) (fresh bool, err error) {
	sender, err := types.Sender(p.signer, tx)
	if err != nil {
		return false, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byHash[tx.Hash()] != nil {
		return false, nil
	}
	if p.ledger.Dropped(tx.Hash()) {
		return false, ErrDropped
	}
	next, balance, err := p.ledger.Account(sender)
	if err != nil {
		return false, err
	}
	if tx.Nonce() < next {
		if p.ledger.Included(tx.Hash()) {
			return false, nil
		}
		return false, fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooLow, next, tx.Nonce())
	}
	if err := p.judge(tx, cmp.Or(p.accounts[sender], &account{}), next, balance); err != nil {
		return false, err
	}
	p.insert(sender, tx)
	p.journal.write()
	return true, nil
}

func (p *Pool) judge(tx *types.Transaction, from *account, next uint64, balance *big.Int) error {
	cost := new(big.Int).Add(&from.cost, tx.Cost())
	rival := from.byNonce[tx.Nonce()]
	if rival != nil {
		if !bumped(tx.GasTipCap(), rival.GasTipCap()) || !bumped(tx.GasFeeCap(), rival.GasFeeCap()) {
			return txpool.ErrReplaceUnderpriced
		}
		cost.Sub(cost, rival.Cost())
	} else if balance.Cmp(cost) < 0 {
		// Later nonces cannot run without this one, so they must not keep it out. Other validators may have accepted it.
		for nonce, later := range from.byNonce {
			if nonce > tx.Nonce() {
				cost.Sub(cost, later.Cost())
			}
		}
	}
	if balance.Cmp(cost) < 0 {
		return fmt.Errorf("%w: balance %s, cost with the sender's other pooled transactions %s", core.ErrInsufficientFunds, balance, cost)
	}
	growth := slots(tx)
	if rival != nil {
		if growth -= slots(rival); growth <= 0 {
			return nil
		}
	}
	if from.slots+growth > p.share(4) {
		return fmt.Errorf("%w for this sender, who has %d transactions waiting; send this one again later", ErrFull, len(from.byNonce))
	}
	need, half := p.slots+growth, min(p.share(2), p.capacity)
	if tx.Nonce() == next { // Reorgs can leave any amount behind gaps, for good. That must not shut out what can run at once.
		need -= max(p.stranded-half, 0)
	}
	if need > half && need > p.room(tx, from, next) {
		return fmt.Errorf("%w: it holds %d transactions; send this one again later, or with a higher tip", ErrFull, len(p.byHash))
	}
	return nil
}

func (p *Pool) share(divisor int) int { return max(p.capacity/divisor, leastShare) }

// room is how full the pool may get with this transaction. One behind a missing nonce costs its sender nothing, and gets
// half. A tenth more is kept for what a full pool must not shut out. Half of that is for a replacement and for a
// transaction that frees others. The rest opens step by step as the tip doubles, so a pause that outbids the crowd finds
// room unless others are paying as much.
func (p *Pool) room(tx *types.Transaction, from *account, next uint64) int {
	class := tipClass(tx)
	for nonce := next; nonce < tx.Nonce(); nonce++ { // from the front, so that only a queue that will pay makes this long
		earlier := from.byNonce[nonce]
		if earlier == nil {
			return min(p.share(2), p.capacity)
		}
		class = min(class, tipClass(earlier)) // it can go no sooner than they do
	}
	half := (p.capacity/10 + 2) / 2
	switch {
	case tx.Nonce()-next <= urgentDepth && slices.ContainsFunc(p.byTip[:class], func(count int) bool { return count > 0 }):
		return p.capacity + half + (half*class+tipClasses-1)/tipClasses
	case from.byNonce[tx.Nonce()] != nil || from.byNonce[tx.Nonce()+1] != nil:
		return p.capacity + half
	}
	return p.capacity
}

func tipClass(tx *types.Transaction) int { return min(tx.GasTipCap().BitLen(), tipClasses-1) }

func bumped(offer, old *big.Int) bool {
	least := new(big.Int).Mul(old, big.NewInt(100+priceBumpPercent))
	return offer.Cmp(old) > 0 && offer.Cmp(least.Div(least, big.NewInt(100))) >= 0
}

func slots(tx *types.Transaction) int { return 1 + int(tx.Size()/slotSize) }

func (p *Pool) insert(sender common.Address, tx *types.Transaction) {
	if rival := p.at(sender, tx.Nonce()); rival != nil {
		p.evict(rival, "replaced by "+tx.Hash().Hex())
	}
	from := p.accounts[sender]
	if from == nil {
		from = &account{byNonce: map[uint64]*types.Transaction{}}
		p.accounts[sender] = from
	}
	from.byNonce[tx.Nonce()], p.byHash[tx.Hash()] = tx, tx
	from.cost.Add(&from.cost, tx.Cost())
	p.byTip[tipClass(tx)]++
	from.slots += slots(tx)
	p.slots += slots(tx)
	p.journal.note(tx.Hash(), tx)
}

func (p *Pool) remove(tx *types.Transaction) {
	sender := p.sender(tx)
	from := p.accounts[sender]
	delete(p.byHash, tx.Hash())
	delete(from.byNonce, tx.Nonce())
	from.cost.Sub(&from.cost, tx.Cost())
	p.byTip[tipClass(tx)]--
	from.slots -= slots(tx)
	p.slots -= slots(tx)
	p.strand(from, min(from.stranded, from.slots))
	p.journal.note(tx.Hash(), nil)
	if len(from.byNonce) == 0 {
		delete(p.accounts, sender)
	}
}

func (p *Pool) strand(from *account, slots int) {
	p.stranded += slots - from.stranded
	from.stranded = slots
}

func (p *Pool) evict(tx *types.Transaction, reason string) {
	p.remove(tx)
	p.exits.Add(tx.Hash(), reason)
}

func (p *Pool) at(sender common.Address, nonce uint64) *types.Transaction {
	if from := p.accounts[sender]; from != nil {
		return from.byNonce[nonce]
	}
	return nil
}

// sender cannot fail: the transaction was admitted, or is in a valid block.
func (p *Pool) sender(tx *types.Transaction) common.Address {
	sender, _ := types.Sender(p.signer, tx)
	return sender
}

// Advance follows a move of the head. Orphaned transactions come back, even to a full pool, unless they
// were dropped or are among the included.
func (p *Pool) Advance(included, orphaned []*types.Transaction, dropped []common.Hash) {
	gone := make(map[common.Hash]bool, len(included)+len(dropped))
	for _, tx := range included {
		gone[tx.Hash()] = true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.journal.write()
	for _, hash := range dropped {
		gone[hash] = true
		if tx := p.byHash[hash]; tx != nil {
			p.remove(tx)
		}
	}
	for _, tx := range orphaned {
		if !gone[tx.Hash()] && p.byHash[tx.Hash()] == nil {
			p.insert(p.sender(tx), tx)
		}
	}
	for _, tx := range included {
		if pooled := p.byHash[tx.Hash()]; pooled != nil {
			p.remove(pooled)
		} else if rival := p.at(p.sender(tx), tx.Nonce()); rival != nil {
			p.evict(rival, "its nonce was used by "+tx.Hash().Hex())
		}
	}
	p.sweep()
}

// sweep looks at some senders, other ones each time, for transactions that can no longer run. Through delegated code
// (EIP-7702), somebody else's transaction can use an account's nonces or empty it, and what it has waiting would then
// fill the pool for nothing. One that lacks only funds may stay for as long as there is room, since they may come back.
func (p *Pool) sweep() {
	left, full := sweptSenders, p.slots >= p.capacity
	for sender, from := range p.accounts {
		if left--; left < 0 && !full {
			return
		} else if left < 0 && from.slots < largeSender {
			continue
		}
		next, balance, err := p.ledger.Account(sender)
		if err != nil {
			continue // no proof against it
		}
		for nonce, tx := range from.byNonce {
			if nonce < next {
				p.evict(tx, "its nonce was used")
			}
		}
		if p.slots > min(p.share(2), p.capacity) && from.cost.Cmp(balance) > 0 {
			for _, nonce := range slices.Backward(slices.Sorted(maps.Keys(from.byNonce))) {
				if from.cost.Cmp(balance) > 0 {
					p.remove(from.byNonce[nonce]) // with no verdict, since a pool that has room keeps it
				}
			}
		}
		stranded := from.slots
		for ; from.byNonce[next] != nil; next++ {
			stranded -= slots(from.byNonce[next])
		}
		p.strand(from, stranded)
	}
}

// BySender returns every pooled transaction, each sender's in order of nonce.
func (p *Pool) BySender() map[common.Address][]*types.Transaction {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := make(map[common.Address][]*types.Transaction, len(p.accounts))
	for sender, from := range p.accounts {
		all[sender] = slices.SortedFunc(maps.Values(from.byNonce), func(a, b *types.Transaction) int {
			return cmp.Compare(a.Nonce(), b.Nonce())
		})
	}
	return all
}

// From returns one sender's pooled transactions, by nonce.
func (p *Pool) From(sender common.Address) map[uint64]*types.Transaction {
	p.mu.Lock()
	defer p.mu.Unlock()
	txs := map[uint64]*types.Transaction{}
	if from := p.accounts[sender]; from != nil {
		maps.Copy(txs, from.byNonce)
	}
	return txs
}

// All returns every pooled transaction, in no order.
func (p *Pool) All() []*types.Transaction {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.byHash))
}

// Len returns the number of pooled transactions.
func (p *Pool) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.byHash)
}

// Get returns a pooled transaction, or nil.
func (p *Pool) Get(hash common.Hash) *types.Transaction {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byHash[hash]
}

// Exit says why a transaction recently left the pool without being included, or returns "".
func (p *Pool) Exit(hash common.Hash) string {
	if p.ledger.Dropped(hash) {
		return ErrDropped.Error()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	reason, _ := p.exits.Peek(hash)
	return reason
}

// NextNonce returns the first nonce of the sender that is neither used nor pooled.
func (p *Pool) NextNonce(sender common.Address) (uint64, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	nonce, _, err := p.ledger.Account(sender)
	for p.at(sender, nonce) != nil {
		nonce++
	}
	return nonce, err
}
