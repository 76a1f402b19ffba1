package statement_test

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// clock is a ledger without state, whose blocks are numbered by their Unix time.
type clock struct{ forgetful }

func (clock) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	return ethrpc.Header{Number: number, Time: number, Hash: common.Hash{1}}, nil
}

// BenchmarkAMillionPayments reads them from SQLite, in batches of 200.
func BenchmarkAMillionPayments(b *testing.B) {
	const count, perBatch = 1_000_000, 200
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // A gateway has about that much room.
	ctx, period := b.Context(), transfer.Period{From: now(), To: now().Add(24 * time.Hour)}
	db := must.Get(store.Open(ctx, filepath.Join(b.TempDir(), "gateway.db"), protocol.Deployment{}, own))
	defer db.Close()
	term := must.Get(db.Lease(ctx, "leader", time.Hour))
	for n := range uint64(count / perBatch) {
		submissions := some(fmt.Sprint("payroll-", n), perBatch, store.Deposits, shop, 25*dollar)
		for i := range submissions {
			submissions[i].Request.Reference = "invoice " + submissions[i].Key
		}
		must.Get(db.Accept(ctx, submissions))
		var batch store.Batch
		tx := payments.Tx{Hash: common.Hash{2}, Block: uint64(period.From.Unix()) + n}
		for _, p := range must.Get(term.Queued(ctx, store.Deposits, perBatch)) {
			id := transfer.ID{Direction: protocol.Deposits, Number: uint64(p.Seq)}
			progress := payments.Progress{Status: payments.Succeeded, Transfer: id, Source: tx, Destination: tx}
			batch.Members = append(batch.Members, store.Member{Seq: p.Seq, Sender: own, Recipient: shop, Amount: 25 * dollar, Progress: progress})
		}
		must.Get(term.Seal(ctx, []store.Batch{batch}, nil))
	}
	books := &statement.Books{Store: db, Accounts: []common.Address{own}}
	for _, side := range protocol.Sides {
		books.Ledgers[side].Nodes = clock{}
		must.NoError(b, db.Book(ctx, side, 0, store.Booked{Next: uint64(period.To.Unix()) + 1}, nil))
	}
	b.Run("sums", func(b *testing.B) {
		for b.Loop() {
			if made := must.Get(books.Statement(ctx, period)); made.Deposits.Delivered.Amount != count*25*dollar {
				b.Fatalf("%+v", made.Deposits)
			}
		}
	})
	for _, format := range []payments.Format{payments.CSV, payments.JSON} {
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				must.NoError(b, must.Get(books.Export(ctx, period, format)).Write(ctx, io.Discard))
			}
		})
	}
}
