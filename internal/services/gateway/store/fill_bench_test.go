package store

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var (
	filled   = flag.Int("stored", 1_000_000, "the payments that BenchmarkFill stores")
	filledAt = flag.String("database", "", "the URL of an empty database for BenchmarkFill, which any gateway can then use")
)

// BenchmarkFill is for lab/gatewayload, which knows the recipients, metadata, transactions and transfers of oldPayment.
func BenchmarkFill(b *testing.B) {
	if *filledAt == "" {
		*filledAt = databasetest.NewServer(b, databasetest.GatewaySettings...).URL("postgres")
	}
	f := replicaOf(b, *filledAt)
	f.fill(*filled)
	b.ReportMetric(float64(f.size())/float64(*filled), "disk-B/payment")
	f.is(f.write(b.Context(), func(t *session) error {
		t.state.Identity = ""
		t.exec("UPDATE gateway_routes SET body = $1", []byte(`{"IsFirst":true}`))
		return nil
	}), nil)
}

const oldBatchSize = 1_000

// oldPayment has succeeded. There are 100 accounts and 2,000,000 recipients, of whom a few get far more than the rest.
func oldPayment(seq int64) (Payment, payments.Progress) {
	draw := rand.New(rand.NewPCG(uint64(seq), 1))
	customer, batch := draw.Int64N(1+draw.Int64N(1+draw.Int64N(2_000_000))), (seq-1)/oldBatchSize+1
	key := sha256.Sum256(fmt.Append(nil, seq))
	p := Payment{Seq: seq, Key: uuid.UUID(key[:16]).String(), Caller: "app", HasOwnID: true, Request: payments.Request{
		Recipient: common.BigToAddress(big.NewInt(0xdef000000 + customer)), Amount: 10 * protocol.Unit, Reference: fmt.Sprint("old-", seq),
		Metadata: map[string]string{"order": fmt.Sprint("order-", seq), "country": fmt.Sprint("country-", customer%10)},
	}}
	if customer%100 != 0 {
		p.Account = fmt.Sprint("account-", customer%100)
	}
	p.ID = IDIn(p.Account, p.Key)
	return p, payments.Progress{
		Status: payments.Succeeded, Transfer: transfer.ID{Direction: protocol.Deposits, Lane: 2, Number: uint64(seq)},
		Source: payments.Tx{Hash: common.BigToHash(big.NewInt(2 * batch))}, Destination: payments.Tx{Hash: common.BigToHash(big.NewInt(2*batch + 1))},
	}
}

// fill gives an empty PostgreSQL database payments with their batches and indexes, but no events. It copies their rows in, which is far quicker than paying.
func (f *fixture) fill(count int) {
	const perRun = 700 * oldBatchSize // It has 4,900,000 postings.
	ctx, began := f.Context(), time.Now().Add(-time.Hour).UnixMicro()
	var drop, create string
	ok(0, f.db.Writer.QueryRow(`SELECT string_agg('DROP INDEX ' || indexname, ';'), string_agg(indexdef, ';')
		FROM pg_indexes WHERE indexname LIKE 'gateway_payments_by%'`).Scan(&drop, &create))
	ok(f.db.Writer.Exec(drop + "; ALTER TABLE gateway_spare_keys DROP CONSTRAINT gateway_spare_keys_pkey"))

	keys, slots, runs := make([]posting, count), make([]slot, count+pageSize+1), make([]run, (count+perRun-1)/perRun)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range runs {
		workers.Go(func() error {
			t := f.copier()
			defer t.close()
			var all []posting
			for first := i*perRun + 1; first <= min((i+1)*perRun, count); first += oldBatchSize {
				b := Batch{Number: int64(first/oldBatchSize + 1), IsCarried: true}
				var rows, spared []row
				for seq := int64(first); seq <= int64(min(first+oldBatchSize-1, count)); seq++ {
					p, progress := oldPayment(seq)
					slots[seq] = slot{stage: succeeded, amount: p.amount(), batch: b.Number, account: accountMark(p.Account)}
					t.setSlot(seq, slots[seq])
					t.postRequest(&p)
					t.postProgress(seq, new(payments.Progress), &progress)
					keys[seq-1].term = keyTerm(ofPayment, short(p.ID[:]))
					rows = append(rows, row{[]int64{seq, short(p.ID[:]), 0, shortOfText(p.Request.Reference), began + seq}, encodeRow(paymentFormat, &p)})
					spared = append(spared, t.spareOf(ofPayment, short(p.ID[:]), p.ID.secondHalf()))
					b.Members = append(b.Members, Member{
						Seq: seq, Account: p.Account, Tag: p.ID.Tag(), Sender: testTreasury, Recipient: p.Request.Recipient, Amount: p.amount(), Ref: common.BigToHash(big.NewInt(seq)), Progress: progress,
					})
				}
				t.insert("gateway_payments", rows, "")
				t.insert("gateway_spare_keys", spared, "")
				t.insert("gateway_batches", []row{{[]int64{b.Number, 0}, encodeRow(batchFormat, &b)}}, "")
				t.insert("gateway_progress", []row{{[]int64{b.Number, began, int64(len(rows))}, encodeRow(batchProgressFormat, &b)}}, "")
				all, t.posted[searches], t.pages = append(all, t.posted[searches]...), nil, map[int64]*page{}
			}
			runs[i] = t.run(searches, i, all)
			return nil
		})
	}
	f.is(workers.Wait(), nil)

	t := f.copier()
	defer t.close()
	var pages []row
	for number := range count/pageSize + 1 {
		own := [pageSize]slot(slots[number*pageSize:])
		pages = append(pages, row{[]int64{int64(number), began + int64(number*pageSize), began, 0, kind(succeeded, Deposits)}, encodeRow(slotsFormat, &own)})
	}
	t.insert("gateway_pages", pages, "")
	var keyRuns []run // They shrink as merging leaves them.
	for len(keys) > 0 {
		size := max(len(keys)*5/6, min(len(keys), foldedPostings))
		keyRuns, keys = append(keyRuns, t.run(records, len(keyRuns), keys[:size])), keys[size:]
	}
	for ix, own := range [][]run{records: keyRuns, searches: runs} {
		t.insert("gateway_index_manifests", []row{{[]int64{index(ix).key(1), 0}, encodeRow(manifestFormat, &manifest{version: 1, lastRun: int64(len(own)), runs: own})}}, "")
	}
	for _, statement := range []string{
		"SET maintenance_work_mem = '1GB'; SET max_parallel_maintenance_workers = 7;" + create + "; ALTER TABLE gateway_spare_keys ADD PRIMARY KEY (id)", "VACUUM ANALYZE", "CHECKPOINT",
	} {
		ok(t.conn.Exec(ctx, statement))
	}
	f.is(f.write(ctx, func(t *session) error {
		t.state.Newest, t.state.LastBatch = mark{Seq: int64(count), Created: began + int64(count)}, int64((count-1)/oldBatchSize+1)
		return nil
	}), nil)
}

// copier is a session that can only insert.
type copier struct {
	*session
	conn *pgx.Conn
}

type copying struct {
	transaction
	f    *fixture
	conn *pgx.Conn
}

func (f *fixture) copier() copier {
	conn := ok(pgx.Connect(f.Context(), f.location))
	ok(conn.Exec(f.Context(), "SET synchronous_commit = off"))
	return copier{(&session{transaction: copying{f: f, conn: conn}}).on(f.Store), conn}
}

func (c copier) close() { _ = c.conn.Close(c.store.background) }

func (c copier) run(ix index, earlier int, all []posting) run {
	v := &indexView{t: c.session, index: ix, manifest: manifest{lastRun: int64(earlier)}}
	v.extend(v.add(int64(len(all))), allPrefixes, all)
	return v.runs[0]
}

func (c copying) insert(table string, rows []row, _ string) {
	columns := mapped(ok(c.conn.Prepare(c.f.Context(), table, "SELECT * FROM "+table)).Fields, func(field pgconn.FieldDescription) string { return field.Name })
	ok(c.conn.CopyFrom(c.f.Context(), pgx.Identifier{table}, columns, pgx.CopyFromSlice(len(rows), func(i int) ([]any, error) {
		return append(mapped(rows[i].integers, func(n int64) any { return n }), rows[i].body), nil
	})))
}
