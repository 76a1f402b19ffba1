package store

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/service"
)

// BenchmarkLoad sends payments on a fixed schedule, one to a call, while a leader seals them and records three changes of each.
// Half are signed orders, and all have a UUID and a reference. An operation is a payment, so give a count such as -benchtime 180000x.
func BenchmarkLoad(b *testing.B) {
	settings := databasetest.GatewaySettings
	for _, rate := range []int{600, 3_000} {
		b.Run(fmt.Sprint("sqlite-", rate), func(b *testing.B) { playLoad(b, rate, time.Hour, filepath.Join(b.TempDir(), "gateway.db")) })
	}
	for _, rate := range []int{3_000, 12_000, 20_000} {
		b.Run(fmt.Sprint("postgres-", rate), func(b *testing.B) {
			server := databasetest.NewServer(b, settings...)
			playLoad(b, rate, time.Hour, server.URL("postgres"), server.URL("postgres"))
			b.ReportMetric(float64(server.Crash().Microseconds())/float64(b.N), "server-µs/op")
		})
	}
	b.Run("slow-disk-3000", func(b *testing.B) { // Each sync takes 20 ms longer.
		location := databasetest.NewServer(b, append([]string{"commit_delay=20000", "commit_siblings=0"}, settings...)...).URL("postgres")
		playLoad(b, 3_000, time.Hour, location, location)
	})
	b.Run("large-3000", func(b *testing.B) {
		location := databasetest.NewServer(b, settings...).URL("postgres")
		replicaOf(b, location).fill(min(200*b.N, 20_000_000))
		playLoad(b, 3_000, time.Hour, location, location)
	})
	b.Run("replicated-and-pruned-3000", func(b *testing.B) {
		_, _, location := databasetest.NewPair(b, settings...)
		playLoad(b, 3_000, 20*time.Second, location, location)
	})
}

// BenchmarkRead reads payments that are in batches of 1,000.
func BenchmarkRead(b *testing.B) {
	f := replicaOf(b, databasetest.Postgres(b)).lead(time.Minute)
	for n := range 20 {
		f.deposits(n*1_000, n*1_000+999)
		batch := f.seal(Deposits, 1_000)
		f.record(batch, payments.Sent, batch.Members)
	}
	for name, read := range map[string]func(){
		"get":         func() { f.get("7500") },
		"list-1000":   func() { ok(f.List(b.Context(), Filter{Limit: 1_000})) },
		"events-4000": func() { ok(f.Events(b.Context(), 0, 4_000)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}

func playLoad(b *testing.B, rate int, retention time.Duration, locations ...string) {
	replicas := mapped(locations, func(location string) *fixture { return replicaOf(b, location) })
	leader, usedBefore, loggedBefore := replicas[0].lead(time.Minute), cpuUsed(), replicas[0].logged()
	leading, stop := context.WithCancel(b.Context())
	var background, calls sync.WaitGroup
	background.Go(func() { leader.dispatch(leading, Deposits) })
	background.Go(func() { leader.dispatch(leading, SponsoredBurns) })
	background.Go(func() {
		for service.Sleep(leading, 250*time.Millisecond) {
			ok(0, leader.MergeIndexes(b.Context()))
		}
	})
	var megabytes []int64
	background.Go(func() {
		for service.Sleep(leading, 10*time.Second) {
			ok(0, leader.Prune(b.Context(), retention))
			megabytes = append(megabytes, leader.size()/1e6)
		}
	})

	start, waits := time.Now(), make([]time.Duration, b.N)
	for n := range b.N {
		due := start.Add(time.Duration(n) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			s := []func(string) Submission{deposit, order}[n%2](uuid.NewString())
			s.Request.Reference = fmt.Sprint("invoice-", n)
			ok(0, replicas[n/2%len(replicas)].accept(s)[0].Err)
			waits[n] = time.Since(due)
		})
	}
	calls.Wait()
	stop()
	background.Wait()

	var p99s []int64
	for part := range slices.Chunk(waits, 10*rate) {
		slices.Sort(part)
		p99s = append(p99s, part[len(part)*99/100].Milliseconds())
	}
	if b.N > 1 {
		b.Logf("every 10 s: p99 %v ms, size %v MB", p99s, megabytes)
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64((cpuUsed()-usedBefore).Microseconds())/float64(b.N), "go-µs/op")
	b.ReportMetric(float64(leader.size())/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(leader.logged()-loggedBefore)/float64(b.N), "wal-B/op")
}

// dispatch seals a queue twice a second, and moves all its open batches one step every 4 seconds.
func (f *fixture) dispatch(ctx context.Context, queue Queue) {
	var open [3][]Batch
	for tick := 1; service.Sleep(ctx, 50*time.Millisecond); tick++ {
		for b := f.plan(queue, 1_000); len(b.Members) == 1_000 || len(b.Members) > 50 && tick%10 == 0; b = f.plan(queue, 1_000) {
			open[0] = append(open[0], ok(f.term.Seal(f.Context(), []Batch{b}, nil))...)
		}
		if tick%80 != 0 {
			continue
		}
		for i, status := range []payments.Status{payments.Sent, payments.Delivered, payments.Succeeded} {
			for _, b := range open[i] {
				f.record(b, status, b.Members)
			}
		}
		open = [3][]Batch{nil, open[0], open[1]}
	}
}

func (f *fixture) size() int64 {
	return f.measure("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size",
		"SELECT SUM(pg_total_relation_size(relid))::BIGINT FROM pg_stat_user_tables")
}

func (f *fixture) logged() int64 {
	return f.measure("SELECT 0", "SELECT (pg_current_wal_lsn() - '0/0')::BIGINT")
}

func (f *fixture) measure(query, onPostgres string) (bytes int64) {
	if f.db.IsPostgres {
		query = onPostgres
	}
	ok(0, f.db.Reader.QueryRow(query).Scan(&bytes))
	return bytes
}

func cpuUsed() time.Duration {
	var usage syscall.Rusage
	ok(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
