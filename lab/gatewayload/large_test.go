package gatewayload

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const ownersSecret = "the owner's"

// BenchmarkLargeDatabase measures the load alone, then beside searches, and then at the start and the end of a pg_dump.
func BenchmarkLargeDatabase(b *testing.B) {
	r := newRig(b, setup{replicas: 2, keys: 20_000, stored: *stored})
	r.play(600, 34*time.Second)
	r.measure(600, "")

	var beside sync.WaitGroup
	searching, stop := context.WithCancel(b.Context())
	beside.Go(func() { r.search(searching) })
	r.measure(600, "search-")
	stop()
	beside.Wait()

	dumping, stop := context.WithCancel(b.Context())
	dump := exec.CommandContext(dumping, "pg_dump", r.location)
	dump.Stdout = slowDisk{}
	must.Do(dump.Start())
	began := time.Now()
	r.measure(600, "dump-")
	r.play(600, max(*dumps-time.Since(began), time.Second))
	r.measure(600, "late-dump-")
	if stat := statOf(dump.Process.Pid); len(stat) == 0 || stat[0] == "Z" {
		b.Log("pg_dump had ended before the last load did")
	}
	stop()
	_ = dump.Wait() // It was killed.
}

// slowDisk takes 50 MB a second.
type slowDisk struct{}

func (slowDisk) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / 50e6)
	return len(data), nil
}

// search looks for payments that the store's BenchmarkFill has made, 20 times a second, and checks that it finds them.
func (r *rig) search(ctx context.Context) {
	gateway := must.Get(payments.Open(payments.Config{URLs: r.urls, APIKey: ownersSecret}))
	defer gateway.Close()
	took := map[string][]time.Duration{}
	timed := func(name string, filter payments.Filter, isWanted func(payments.Payment) bool) (first payments.Payment) {
		time.Sleep(50 * time.Millisecond)
		start := time.Now()
		found := must.Get(gateway.List(r.b.Context(), filter)).Payments
		if took[name] = append(took[name], time.Since(start)); len(found) == 0 || slices.ContainsFunc(found, func(p payments.Payment) bool { return !isWanted(p) }) {
			r.b.Errorf("%+v finds %+v", filter, found)
			return first
		}
		return found[0]
	}
	for service.Sleep(ctx, time.Millisecond) {
		seq := 1 + rand.Int64N(int64(r.stored))
		isIt := func(p payments.Payment) bool { return p.Reference == fmt.Sprint("old-", seq) }
		one := timed("metadata", payments.Filter{Metadata: fmt.Sprint("order-", seq)}, isIt)
		timed("transfer", payments.Filter{Transfer: transfer.ID{Direction: protocol.Deposits, Lane: 2, Number: uint64(seq)}}, isIt)
		hash := common.BigToHash(big.NewInt(2 * ((seq-1)/1_000 + 1)))
		timed("transaction", payments.Filter{Transaction: hash}, func(p payments.Payment) bool { return p.Source.Hash == hash })
		timed("recipient", payments.Filter{Recipient: one.Recipient}, func(p payments.Payment) bool { return p.Recipient == one.Recipient })
		country := one.Metadata["country"]
		timed("a tenth of all", payments.Filter{Metadata: country}, func(p payments.Payment) bool { return p.Metadata["country"] == country })
	}
	for name, all := range took {
		slices.Sort(all)
		r.b.Logf("%d searches by %s: median %v, slowest %v", len(all), name, all[len(all)/2].Round(time.Millisecond), all[len(all)-1].Round(time.Millisecond))
	}
}
