package store

import (
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Books is how much of the past statements can cover.
type Books struct {
	Ledgers [len(protocol.Sides)]Booked
	// PaymentsFrom is a time from which no payment that ended has been pruned, and EntriesFrom is the same for entries and costs.
	PaymentsFrom, EntriesFrom time.Time
	// UpgradedAt is when a database that had batches began to keep entries. Those that had ended by then have none.
	UpgradedAt time.Time `json:",omitzero"`
	// UncheckedUntil, unless it is zero, means that a reorg went deeper than all that is kept. It may have undone ends from before that time.
	UncheckedUntil time.Time `json:",omitzero"`
}

// Booked is one ledger's part of the Books.
type Booked struct {
	// The costs of the final blocks from First up to, but without, Next are stored, and the entries agree with those blocks.
	First, Next uint64
	// Nonces has the nonce after each account's last transaction in those blocks.
	Nonces map[common.Address]uint64 `json:",omitempty"`
	// Gaps are the blocks in which payments may have been sent that the database lost.
	Gaps []Gap `json:",omitempty"`
	// Forks are the blocks that a reorg may have replaced after they counted as final.
	Forks []Gap `json:",omitempty"`
}

// Gap is a range of blocks.
type Gap struct{ First, Last uint64 }

// widenGap makes the gap that ends with a recovery's cut reach back to a block.
func (b *Booked) widenGap(first, cut uint64) {
	if len(b.Gaps) == 0 || b.Gaps[len(b.Gaps)-1].Last != cut {
		b.Gaps = append(b.Gaps, Gap{cut, cut})
	}
	gap := &b.Gaps[len(b.Gaps)-1]
	gap.First = min(gap.First, first)
}

// Cost is a transaction of one of the gateway's accounts.
type Cost struct {
	Block       uint64
	Account     common.Address
	Hash        common.Hash
	HasReverted bool
	Gas, Value  *big.Int // in wei
}

// Holdings is the balances at a block.
type Holdings struct {
	Hash   common.Hash
	Tokens protocol.Amount // the treasury's
	Coins  []Coins
}

// Coins is an account's native token.
type Coins struct {
	Account common.Address
	Wei     *big.Int
}

const sideShift = 56

func blockKey(side protocol.Side, block uint64) int64 { return int64(side)<<sideShift | int64(block) }

// Books returns how much statements can cover.
func (s *Store) Books(ctx context.Context) (Books, error) {
	return reading(ctx, s, func(t *session) (Books, error) { return t.state.Books, t.state.checkFresh() })
}

// Book stores the costs of the blocks from one on, by block, and how far a ledger is then booked. It returns ErrChanged unless
// that block is the next.
func (s *Store) Book(ctx context.Context, side protocol.Side, from uint64, to Booked, costs [][]Cost) error {
	return s.write(ctx, func(t *session) error {
		booked := &t.state.Books.Ledgers[side]
		if booked.Next != from {
			return ErrChanged
		}
		booked.First, booked.Next, booked.Nonces = to.First, to.Next, to.Nonces
		var rows []row
		for _, ofBlock := range costs {
			if len(ofBlock) > 0 {
				t.postRow(costsTable, blockKey(side, ofBlock[0].Block))
				rows = append(rows, row{[]int64{blockKey(side, ofBlock[0].Block), t.now}, encodeRow(costsFormat, &ofBlock)})
			}
		}
		t.insert("gateway_costs", rows, "")
		return t.state.checkFresh()
	})
}

// Costs returns the transactions of the blocks from first to last, in order.
func (s *Store) Costs(ctx context.Context, side protocol.Side, first, last uint64) ([]Cost, error) {
	return reading(ctx, s, func(t *session) ([]Cost, error) {
		var keys []int64
		for block := first; block <= last; block++ {
			keys = append(keys, blockKey(side, block))
		}
		return readBook(t, costsTable, costsFormat, keys, t.state.PrunedCosts[side])
	})
}

// SaveHoldings replaces what is stored for a block's height.
func (s *Store) SaveHoldings(ctx context.Context, side protocol.Side, block uint64, held Holdings) error {
	return s.write(ctx, func(t *session) error {
		t.insert("gateway_holdings", []row{{[]int64{blockKey(side, block), t.now}, encodeRow(holdingsFormat, &held)}},
			"ON CONFLICT (block) DO UPDATE SET body = excluded.body")
		return nil
	})
}

// Holdings returns what is stored for a block's height, or zero.
func (s *Store) Holdings(ctx context.Context, side protocol.Side, block uint64) (Holdings, error) {
	return reading(ctx, s, func(t *session) (held Holdings, _ error) {
		bodies, err := column[[]byte](t, "SELECT body FROM gateway_holdings WHERE block = $1", blockKey(side, block))
		if err == nil && len(bodies) > 0 {
			err = decode(holdingsFormat, bodies[0], &held)
		}
		return held, err
	})
}

// PruneBooks deletes the entries, costs and holdings that are older than a retention.
func (s *Store) PruneBooks(ctx context.Context, retention time.Duration) error {
	return s.writeWhile(ctx, func(t *session) (hasMore bool, _ error) {
		before := t.longerAgoThan(retention + clockSlack) // A period needs the rows of that much before it.
		const atOnce = pagesAtOnce * pageSize
		var entries []int64
		if err := t.each(func(rows scanner) error {
			var number int64
			var was life
			err := rows.Scan(&number, &was.sealed, &was.ended)
			entries, t.state.PrunedEntry = append(entries, number), max(t.state.PrunedEntry, number)
			t.state.LongLived -= was.longCount()
			return err
		}, "SELECT number, sealed, ended FROM gateway_entries WHERE sealed < $1 AND ended <> 0 AND ended < $1 LIMIT $2", before, atOnce); err != nil {
			return false, err
		}
		costs, err := column[int64](t, "SELECT block FROM gateway_costs WHERE created < $1 LIMIT $2", before, atOnce)
		if err != nil {
			return false, err
		}
		for _, key := range costs {
			t.state.PrunedCosts[key>>sideShift] = max(t.state.PrunedCosts[key>>sideShift], key)
		}
		holdings, err := column[int64](t, "SELECT block FROM gateway_holdings WHERE created < $1 LIMIT $2", before, atOnce)
		if err != nil || len(entries)+len(costs)+len(holdings) == 0 {
			return false, err
		}
		t.exec("DELETE FROM gateway_entries WHERE number = ANY($1)", entries)
		t.exec("DELETE FROM gateway_costs WHERE block = ANY($1)", costs)
		t.exec("DELETE FROM gateway_holdings WHERE block = ANY($1)", holdings)
		t.state.Books.EntriesFrom = laterOf(t.state.Books.EntriesFrom, before+clockSlack.Microseconds())
		return true, nil
	})
}

func laterOf(at time.Time, microseconds int64) time.Time {
	return timeOf(max(at.UnixMicro(), microseconds))
}
