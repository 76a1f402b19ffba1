package load

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
)

// A transaction whose nonce a node says is used, which a reorg may have undone, is sent again after
// this many blocks, twice as many each time. Counting blocks keeps a halted ledger quiet.
const (
	firstPatience = 2
	mostPatience  = 8
)

// never is when a transaction that the ledger has accepted is sent again. Any sooner would hide its loss.
const never = math.MaxInt

// order is a transaction to sign and send.
type order struct {
	transaction
	index int
	// filler is 0 for the transfer itself. Once a reorg has dropped that, the n-th
	// filler takes its nonce, or the sender's later transfers would wait for ever.
	// A batch's filler is the same batch again, as an app sends until the ledger shows its references paid.
	filler int
	tx     common.Hash // set by signing
}

// slot is the state of one scheduled transaction's nonce.
type slot struct {
	included bool
	inFlight bool
	patience uint8
	resendAt int // the number of blocks published at which to send it again
}

// tracker follows every nonce until it is used on the ledger's present branch.
type tracker struct {
	mu     sync.Mutex
	txs    []transaction
	sent   []record.Sent // one for each transaction
	slots  []slot
	byHash map[common.Hash]int // transfers and fillers

	next      int // the first transaction that is not due yet
	oldest    int // all before it are included
	included  int
	published int     // blocks, orphans included
	branch    [][]int // the slots that each block of the present branch filled
	head      common.Hash
}

func newTracker(transfers []scenario.Transfer) *tracker {
	txs := transactionsOf(transfers)
	t := &tracker{txs: txs, sent: make([]record.Sent, len(txs)), slots: make([]slot, len(txs)), byHash: map[common.Hash]int{}}
	for i, tx := range txs {
		t.sent[i].Transfer = tx.transfers[0]
	}
	return t
}

// due hands out the transfers whose time has come.
func (t *tracker) due(now time.Duration) (orders []order) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; t.next < len(t.sent) && t.sent[t.next].At <= now; t.next++ {
		orders = append(orders, t.take(t.next))
	}
	return orders
}

// overdue hands out what must be sent again, oldest first, which is each sender's nonce order.
// It stops once the orders hold at least `most` transfers.
func (t *tracker) overdue(most int) (orders []order) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.oldest < t.next && t.slots[t.oldest].included {
		t.oldest++
	}
	for i := t.oldest; i < t.next && most > 0; i++ {
		if s := t.slots[i]; !s.included && !s.inFlight && s.resendAt <= t.published {
			orders, most = append(orders, t.take(i)), most-len(t.txs[i].transfers)
		}
	}
	return orders
}

func (t *tracker) take(i int) order {
	t.slots[i].inFlight = true
	return order{transaction: t.txs[i], index: i, filler: t.sent[i].Fillers}
}

// sending must come before a node sees the orders, or a block could name a hash that is not known yet.
func (t *tracker) sending(orders []order, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, o := range orders {
		t.byHash[o.tx] = o.index
		sent := &t.sent[o.index]
		if sent.Attempts++; sent.Attempts == 1 {
			sent.Tx, sent.SentAt = o.tx, now
		} else if sent.Batched && o.filler == sent.Fillers {
			sent.Tx = o.tx
		}
	}
}

// answered takes the nodes' answer to each order.
func (t *tracker) answered(orders []order, errs []error, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, o := range orders {
		s, sent := &t.slots[o.index], &t.sent[o.index]
		s.inFlight = false
		switch {
		case o.filler != sent.Fillers: // dropped meanwhile, so its filler is due at once
		case taken(errs[i]):
			if sent.AcceptedAt == 0 {
				sent.AcceptedAt = now
			}
			s.patience = min(max(2*s.patience, firstPatience), mostPatience)
			s.resendAt = t.published + int(s.patience)
			if accepted(errs[i]) {
				s.resendAt = never
			}
		default:
			sent.LastError = errs[i].Error()
			if !unreachable(errs[i]) {
				// Without this, a refusal that is for good would hold up all resending behind it.
				s.resendAt = t.published + 1
			}
		}
	}
}

func (t *tracker) observe(p control.Publication) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.published += len(p.Blocks)
	kept := len(t.branch) - p.Replaced
	for _, i := range slices.Concat(t.branch[kept:]...) {
		t.slots[i].included = false
		t.slots[i].resendAt = never // the ledger brings it back itself, or says that it is dropped
		t.included--
		t.oldest = min(t.oldest, i)
	}
	t.branch = t.branch[:kept]

	for _, hash := range p.Dropped {
		if i, ours := t.byHash[hash]; ours {
			t.sent[i].Fillers++
			t.slots[i].resendAt, t.slots[i].patience = 0, 0
		}
	}
	for _, block := range p.Blocks {
		var filled []int
		for _, tx := range block.Transactions() {
			if i, ours := t.byHash[tx.Hash()]; ours {
				t.slots[i].included = true
				filled = append(filled, i)
			}
		}
		t.included += len(filled)
		t.branch, t.head = append(t.branch, filled), block.Hash()
	}
}

func (t *tracker) pending() (count int, head common.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.slots) - t.included, t.head
}

func (t *tracker) record() []record.Sent {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := make([]record.Sent, 0, len(t.sent))
	for i, sent := range t.sent {
		for _, sent.Transfer = range t.txs[i].transfers {
			all = append(all, sent)
		}
	}
	return all
}
