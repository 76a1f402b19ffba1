// Package checker judges a run from the outside. Its evidence is the load's record
// and all that any ledger published, on any branch. It shares no logic with the
// bridge, knows a transfer by its transaction, and believes a credit only when
// the token logged it.
//
// A verdict is made in two passes, neither of which does any I/O:
//
//   - As each block arrives, decode.go and inspect.go boil it down to a few facts
//     and check all that one ledger can show alone, such as the caps.
//   - For the report, replay.go plays both ledgers' blocks in the order in which
//     they were published, undoing orphans, and matches every delivery to a transfer.
//
// A transfer that was asked of the gateway is known by its request. till.go matches the ledgers' payments to requests,
// payments.go follows each request to its end, and statement.go checks what the gateway said of it.
//
// Each route has a Checker of its own. routes.go joins them, and broken.go says what a broken route still promises.
//
// lots.go and fills.go follow fast deposits. forwarder.go follows an onward transfer between its two routes, and onward.go joins its legs.
//
// Only collect.go touches the network.
package checker

import (
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Setup is what was deployed for one route.
type Setup struct {
	Contracts [2]Contracts
	Caps      [2]Caps // of each ledger's inbox
	ChainID   uint64  // of the destination

	// Wallets are the dollars that genesis gives to accounts outside the schedule.
	Wallets map[common.Address]uint64
}

// Contracts are one ledger's. End is the Vault or the Minter, and Custodian is the Escrow or the mint. Only Ashgrove
// has a Forwarder, if the route takes onward transfers.
type Contracts struct{ End, Inbox, Custodian, Token, Forwarder common.Address }

// Caps limit what an inbox consumes. Amounts are in base units.
type Caps struct{ Daily, Burst, RefillSeconds int64 }

// Block is one block as its ledger published it.
type Block struct {
	Header   *types.Header
	Receipts types.Receipts
	// Transactions, if given, tell which route a transaction that reverted was for.
	Transactions types.Transactions
	Published    time.Time
	// ExecutionGas and StateGas are the two parts of its gas, which its header does not tell apart.
	ExecutionGas, StateGas uint64
	// Dropped lists the transactions that the reorg which made this block dropped for good.
	Dropped []common.Hash
	// Holding is what the ledger's state says at this block, if it could be read:
	// the Escrow's token balance on Ashgrove, the total supply on Brindle.
	Holding *big.Int
	// Booked is what the custodian's books say of the same, if that could be read.
	Booked *big.Int
}

// Checker gathers the history of one route. It is safe for concurrent use.
type Checker struct {
	schedule *scenario.Schedule

	mu      sync.Mutex
	ledgers [2]*blockTree
	sealed  bool
}

// blockTree is every block that one ledger has published.
type blockTree struct {
	chain          protocol.Side
	name           string
	contracts      Contracts
	foreign        map[common.Address]bool // the Vaults and Escrows of the other routes
	treasury       common.Address
	confirmations  []uint64
	takesOneUpdate bool
	opening        map[common.Address]uint64
	// refusable is who may ever have been refused a credit, on any branch.
	refusable map[common.Address]bool
	dropped   map[common.Hash]bool

	counterfeits []control.Counterfeit
	chainIDs     []uint64                // of each route's destination
	parcels      map[common.Hash][]*held // by an ID that covers the contents, on any branch

	genesis *block
	blocks  []*block // in the order of publication, so the last is the head
	byHash  map[common.Hash]*block
}

func newChecker(schedule *scenario.Schedule, setup Setup, openings [2]scenario.Opening) *Checker {
	supply := openings[protocol.Brindle].Supply
	deadEnds := []common.Address{{}}
	for _, at := range setup.Contracts {
		deadEnds = append(deadEnds, at.End, at.Custodian, at.Token)
	}

	c := &Checker{schedule: schedule}
	for _, chain := range protocol.Sides {
		l := &blockTree{
			chain:          chain,
			name:           schedule.Scenario.LedgerName(chain),
			foreign:        map[common.Address]bool{},
			treasury:       schedule.Scenario.TreasuryUser().Address(),
			contracts:      setup.Contracts[chain],
			confirmations:  schedule.Scenario.Ledger(chain).Confirmations,
			takesOneUpdate: chain == protocol.Brindle && schedule.Scenario.Ledger(chain).TakesOneUpdate(),
			opening:        openings[chain].Balances,
			refusable:      map[common.Address]bool{},
			parcels:        map[common.Hash][]*held{},
			dropped:        map[common.Hash]bool{},
			byHash:         map[common.Hash]*block{},
			genesis:        &block{tally: tally{holding: int64(supply), booked: int64(supply), caps: setup.Caps[chain]}},
		}
		for _, refused := range slices.Concat(openings[chain].Refused, deadEnds) {
			l.refusable[refused] = true
		}
		c.ledgers[chain] = l
	}
	return c
}

// Observe takes what a ledger published at one moment: a block, or the new
// branch of a reorg. Each ledger's blocks must come in order, from block 1.
func (c *Checker) Observe(chain protocol.Side, blocks ...Block) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sealed {
		return nil
	}
	for _, b := range blocks {
		if err := c.ledgers[chain].add(b); err != nil {
			return fmt.Errorf("%s block %d: %w", c.ledgers[chain].name, b.Header.Number, err)
		}
	}
	return nil
}

func (l *blockTree) add(raw Block) error {
	parent := l.byHash[raw.Header.ParentHash]
	if raw.Header.Number.Uint64() == 1 {
		parent = l.genesis
	}
	if parent == nil {
		return fmt.Errorf("its parent %s was never published, so the history has a gap", raw.Header.ParentHash)
	}
	b, err := l.inspect(raw, parent)
	if err != nil {
		return err
	}
	for _, tx := range raw.Dropped {
		l.dropped[tx] = true
	}
	l.blocks = append(l.blocks, b)
	l.byHash[b.hash] = b
	return nil
}

func (l *blockTree) head() *block {
	if len(l.blocks) == 0 {
		return l.genesis
	}
	return l.blocks[len(l.blocks)-1]
}

// finalCount is how many of a lane's entries are final on the branch that ends at head.
func (l *blockTree) finalCount(head *block, lane int) uint64 {
	for range l.confirmations[lane] - 1 {
		if head.parent == nil {
			break
		}
		head = head.parent
	}
	return head.queuedCount[lane]
}
