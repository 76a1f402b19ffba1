// Package lookups benchmarks an API replica: it seeds an index with millions of past transfers, and asks for them at a
// steady rate while the replica follows a running network. Or it asks for what no index has, and counts the requests to nodes.
package lookups

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/protocol"
)

// No ledger could make millions of transfers in the time, so the past ones are made up. They are stored as any other, in
// block 0, which has no logs of its own, and under numbers that the network will never reach.
const (
	firstNumber = 1 << 40
	firstTime   = 1_700_000_000
	// maxTransfers is as many as block 0 has keys for.
	maxTransfers = 32_000_000

	// The traffic is that of five-peaks.toml, except that each burn is signed by its user, which costs the index more.
	perSecond                       = 1_500
	users, hotUsers, apps, partners = 2_000_000, 20, 3, 20
	hotOneIn                        = 20
)

// Past describes the made-up transfers. The even ones are deposits, and the odd ones burns. Each has a reference, and is delivered.
type Past struct {
	Transfers uint64
	Batch     uint64 // how many one transaction sends
}

// madeUp returns the nth of a kind of random value.
func madeUp(kind byte, n uint64) (hash common.Hash) {
	random := rand.NewPCG(n, uint64(kind))
	for at := 0; at < len(hash); at += 8 {
		binary.BigEndian.PutUint64(hash[at:], random.Uint64())
	}
	return hash
}

func account(kind byte, n uint64) common.Address {
	return common.BytesToAddress(madeUp(kind, n).Bytes())
}

func (p Past) transfer(n uint64) index.Sent {
	side, own, random := protocol.Side(n%2), n/2, rand.NewPCG(n, 0)
	user, number := account('u', random.Uint64()%users), 1+own/users
	if random.Uint64()%hotOneIn == 0 {
		user, number = account('h', random.Uint64()%hotUsers), own
	}
	const amount = 250 * protocol.Unit
	sent := index.Sent{Owner: user, Ref: protocol.Window.Ref(number), Previous: int64(random.Uint64()), Ahead: protocol.Amount(own) * amount, Item: index.Item{
		Place:  index.Place{Pos: index.PosOf(side, 0) + index.Pos(own+1), Tx: madeUp('s'+byte(side), own/p.Batch), Time: firstTime + own/perSecond},
		Number: firstNumber + own,
		Entry:  protocol.Entry{Kind: protocol.Burn, Recipient: account('p', random.Uint64()%partners), Amount: amount},
	}}
	if side == protocol.Ashgrove {
		sent.Owner, sent.Ref = account('a', own/p.Batch%apps), protocol.Series{1}.Ref(own)
		if p.Batch == 1 {
			sent.Owner, sent.Ref = account('u', random.Uint64()%users), madeUp('r', n)
		}
		sent.Entry = protocol.Entry{Kind: protocol.Deposit, Sender: sent.Owner, Recipient: user, Amount: amount, Detail: sent.Time + 3600}
	}
	return sent
}

// block has every second transfer from one number up to another, and their deliveries.
func (p Past) block(from, to uint64) (batch index.Batch) {
	batch.Sent, batch.Consumed = make([]index.Sent, 0, perSecond), make([]index.Consumed, 0, perSecond)
	for n := from; n < to; n += 2 {
		sent := p.transfer(n)
		consumed := index.Consumed{Item: sent.Item}
		consumed.Tx, consumed.Pos = madeUp('d', from), index.PosOf(sent.Pos.Side().Other(), 0)+index.Pos(n/2+1)
		batch.Sent, batch.Consumed = append(batch.Sent, sent), append(batch.Consumed, consumed)
	}
	return batch
}

// Seed writes the transfers to an empty index, with a commit for each second of each ledger. After each twentieth of them, it
// reports what one has cost.
func (p Past) Seed(ctx context.Context, location string, progress func(line string)) error {
	if p.Transfers > maxTransfers || p.Batch == 0 {
		return fmt.Errorf("there can be at most %d transfers, and a batch has at least one", maxTransfers)
	}
	store, err := index.Open(ctx, location, protocol.OnlyRoute(genesis.Deployment))
	if err != nil {
		return err
	}
	defer store.Close()
	reported, began, used := uint64(0), time.Now(), ownCPU()
	for done := uint64(0); done < p.Transfers; {
		end := min(done+2*perSecond, p.Transfers)
		for side := range uint64(2) {
			if err := store.Commit(ctx, p.block(done+side, end)); err != nil {
				return fmt.Errorf("%w; was the index empty?", err)
			}
		}
		for more := done/perSecond%4 == 0 || end == p.Transfers; more; { // A replica tallies every two seconds.
			if more, err = store.Tally(ctx); err != nil {
				return err
			}
		}
		if done = end; done < reported+p.Transfers/20 && done < p.Transfers {
			continue
		}
		size, err := sizeOf(ctx, location)
		if err != nil {
			return err
		}
		count := float64(done - reported)
		progress(fmt.Sprintf("%d transfers: %.0f a second, %.1f µs of this process each, %d bytes each",
			done, count/time.Since(began).Seconds(), float64((ownCPU()-used).Microseconds())/count, size/done))
		reported, began, used = done, time.Now(), ownCPU()
	}
	return nil
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // This fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func sizeOf(ctx context.Context, location string) (bytes uint64, _ error) {
	db, err := database.Open(location, database.Options{})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	query := "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
	if db.IsPostgres {
		query = "SELECT pg_database_size(current_database())"
	}
	err = db.Reader.QueryRowContext(ctx, query).Scan(&bytes)
	return bytes, err
}
