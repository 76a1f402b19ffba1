// Package lookups benchmarks an API replica: it seeds an index with millions of past transfers, and asks for them at a
// steady rate while the replica follows a running network. Or it asks for what no index has, and counts the requests to nodes.
package lookups

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/protocol"
)

// No ledger could make millions of transfers in the time, so the past ones are made up. They are stored as any other, in
// block 0, which has no logs of its own, and under numbers that the network will never reach.
const (
	firstNumber = 1 << 40
	firstTime   = 1_700_000_000
	users       = 2_000_000
	seedBatch   = 250_000
	// MaxTransfers is as many as block 0 has keys for.
	MaxTransfers = 16_000_000
)

// past returns the nth made-up transfer. Each has a reference, which is the index's costliest case.
func past(n uint64) index.Sent {
	tx := crypto.Keccak256Hash(binary.BigEndian.AppendUint64(nil, n))
	user := func(random []byte) common.Address {
		return common.BytesToAddress(crypto.Keccak256(binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(random)%users)))
	}
	side := protocol.Side(n % 2)
	sent := index.Sent{Owner: user(tx[:4]), Ref: crypto.Keccak256Hash(tx[:]), Item: index.Item{
		Place:  index.Place{Pos: index.PosOf(side, 0) + index.Pos(n/2+1), Tx: tx, Time: firstTime + n/600},
		Number: firstNumber + n/2,
		Entry:  protocol.Entry{Kind: protocol.Burn, Recipient: user(tx[4:]), Amount: protocol.Amount(tx[8]+10) * protocol.Unit},
	}}
	if side == protocol.Ashgrove {
		sent.Kind, sent.Sender, sent.Detail = protocol.Deposit, sent.Owner, sent.Time+3600
	}
	return sent
}

// pastBatch has the made-up transfers from one number up to another, and their deliveries.
func pastBatch(from, to uint64) (batch index.Batch) {
	for n := from; n < to; n++ {
		sent := past(n)
		consumed := index.Consumed{Item: sent.Item}
		// One transaction delivers many transfers, and its hash is not that of any which it delivers.
		consumed.Tx = crypto.Keccak256Hash([]byte{byte(n % 2)}, binary.BigEndian.AppendUint64(nil, n/600))
		consumed.Pos = index.PosOf(sent.Pos.Side().Other(), 0) + index.Pos(n/2+1)
		batch.Sent, batch.Consumed = append(batch.Sent, sent), append(batch.Consumed, consumed)
	}
	return batch
}

// Seed writes a new SQLite index of that many transfers, all delivered.
func Seed(ctx context.Context, path string, transfers uint64, progress func(line string)) error {
	if _, err := os.Stat(path); err == nil || transfers > MaxTransfers {
		return fmt.Errorf("%s must not exist yet, and can hold at most %d transfers", path, MaxTransfers)
	}
	store, err := index.Open(ctx, path, genesis.Deployment)
	if err != nil {
		return err
	}
	defer store.Close()
	for done := uint64(0); done < transfers; done += seedBatch {
		end := min(done+seedBatch, transfers)
		if err := store.Commit(ctx, pastBatch(done, end)); err != nil {
			return err
		}
		progress(fmt.Sprintf("%d of %d transfers", end, transfers))
	}
	return nil
}
