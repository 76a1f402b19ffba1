package gatewayload

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"trestle.example/trestle/internal/plumbing/must"
)

var (
	lasts  = flag.Duration("lasts", 36*time.Second, "how long each load lasts")
	stored = flag.Int("stored", 40_000_000, "the payments that a large database has")
	dumps  = flag.Duration("dumps", 4*time.Minute, "how long a backup has run when the load is measured for the last time")
	rates  = flag.String("rates", "5000,10000,15000,20000,25000,30000", "the payments a second that BenchmarkPeak offers in turn")
)

// pay sends one new payment, to the replicas in turn, and reports whether it was acknowledged before ctx ended.
func (r *rig) pay(ctx context.Context, client *http.Client, n int) bool {
	key, body := rand.Text(), fmt.Sprintf(`{"direction": %q, "recipient": "0x%040x", "amount": "1", "reference": "invoice-%d"}`, []string{"deposits", "payouts"}[n%2], 0xabc000000+n%50_000, n)
	for attempt := n / 2; ctx.Err() == nil; attempt++ {
		request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, r.urls[attempt%len(r.urls)]+"/v1/payments", strings.NewReader(body)))
		request.Header = http.Header{"Authorization": {"Bearer " + r.secrets[n%len(r.secrets)]}, "Idempotency-Key": {key}}
		if answer, err := client.Do(request); err == nil {
			_, err = io.Copy(io.Discard, answer.Body)
			if answer.Body.Close() == nil && err == nil && answer.StatusCode == http.StatusOK {
				return true
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}

// play sends payments on a fixed schedule, and returns the p99 from when each was due. One that is never acknowledged counts as a minute.
func (r *rig) play(rate int, duration time.Duration) time.Duration {
	const connections = 2_048
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections}}
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(r.b.Context(), duration+10*time.Second)
	defer cancel()
	waits, start := make([]time.Duration, int(float64(rate)*duration.Seconds())), time.Now()
	due, next := func(n int) time.Time { return start.Add(time.Duration(n) * time.Second / time.Duration(rate)) }, make(chan int, len(waits))
	var callers sync.WaitGroup
	for range connections * len(r.urls) {
		callers.Go(func() {
			for n := range next {
				if waits[n] = time.Minute; r.pay(ctx, client, n) {
					waits[n] = time.Since(due(n))
				}
			}
		})
	}
	for n := range waits {
		time.Sleep(time.Until(due(n)))
		next <- n
	}
	close(next)
	callers.Wait()
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

// usage is a load's p99, and the cores that it took.
type usage struct {
	p99      time.Duration
	server   float64
	replicas []float64
}

func (r *rig) timed(rate int, duration time.Duration) (used usage) {
	var backend int
	must.Do(r.connect().QueryRow(r.b.Context(), "SELECT pg_backend_pid()").Scan(&backend))
	pids := []int{must.Get(strconv.Atoi(statOf(backend)[1]))}
	for _, replica := range r.running {
		pids = append(pids, replica.Process.Pid)
	}
	start, cores := time.Now(), make([]float64, len(pids))
	for i, pid := range pids {
		cores[i] = cpuOf(pid)
	}
	used.p99 = r.play(rate, duration)
	for i, pid := range pids {
		cores[i] = (cpuOf(pid) - cores[i]) / time.Since(start).Seconds()
	}
	used.server, used.replicas = cores[0], cores[1:]
	return used
}

// measure reports the usage of a load.
func (r *rig) measure(rate int, prefix string) {
	used := r.timed(rate, *lasts)
	var replicas float64
	for _, cores := range used.replicas {
		replicas += cores
	}
	r.b.ReportMetric(0, "ns/op")
	r.b.ReportMetric(used.p99.Seconds()*1000, prefix+"p99-ms")
	r.b.ReportMetric(used.server, prefix+"db-cores")
	r.b.ReportMetric(replicas, prefix+"gateway-cores")
}

// BenchmarkPeak raises the rate until the p99 is over 100 ms. Each step lasts an Ashgrove block, and the ledgers may fall behind.
func BenchmarkPeak(b *testing.B) {
	for _, replicas := range []int{1, 3} {
		b.Run(fmt.Sprint("replicas-", replicas), func(b *testing.B) {
			r, best := newRig(b, setup{replicas: replicas, keys: 100}), 0
			r.play(1_000, 2*time.Second)
			for text := range strings.SplitSeq(*rates, ",") {
				rate := must.Get(strconv.Atoi(text))
				used := r.timed(rate, 12*time.Second)
				if b.Logf("%d a second: p99 %v, cores of PostgreSQL %.2f, of each replica %.1f", rate, used.p99.Round(time.Millisecond), used.server, used.replicas); used.p99 <= 100*time.Millisecond {
					best = rate
				} else if used.p99 > 300*time.Millisecond {
					break
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(best), "payments/s")
		})
	}
}

func BenchmarkDistantDatabase(b *testing.B) {
	r := newRig(b, setup{replicas: 3, roundTrip: 10 * time.Millisecond})
	r.play(1_000, 2*time.Second)
	r.measure(3_000, "")
}

// BenchmarkWebhooks gives every webhook every event, while 20,000 keys are in use.
func BenchmarkWebhooks(b *testing.B) {
	for _, webhooks := range []int{20, 100} {
		b.Run(fmt.Sprint(webhooks), func(b *testing.B) {
			r := newRig(b, setup{replicas: 2, keys: 20_000, webhooks: webhooks})
			r.play(600, 34*time.Second) // Each key has then paid, and payments end as fast as they come.
			before := r.hooked.Load()
			r.measure(600, "")
			b.ReportMetric(float64(r.hooked.Load()-before)/float64(webhooks)/lasts.Seconds()/1e6, "MB/s-a-webhook")
		})
	}
}

// BenchmarkLostPrimary times the first commit that any server confirms, and the first acknowledgement. A machine that is
// stopped stands for one that has lost its power, and answers nothing.
func BenchmarkLostPrimary(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "silent": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, setup{replicas: 3, hasPatroni: true})
			config := must.Get(pgx.ParseConfig(r.location + "&target_session_attrs=any"))
			ports := []uint16{config.Port}
			for _, other := range config.Fallbacks {
				ports = append(ports, other.Port)
			}
			commits := func(ctx context.Context, port uint16) bool {
				own := config.Copy()
				own.Port, own.Fallbacks = port, nil
				conn, err := pgx.ConnectConfig(ctx, own)
				if err == nil {
					defer conn.Close(ctx)
					_, err = conn.Exec(ctx, "SELECT pg_logical_emit_message(true, 'probe', '')")
				}
				return err == nil
			}
			primary := slices.IndexFunc(ports, func(port uint16) bool { return commits(b.Context(), port) })
			var callers sync.WaitGroup
			callers.Go(func() { r.play(600, 45*time.Second) })
			time.Sleep(5 * time.Second)
			machine := family(r.process(fmt.Sprint("gateway-db-", primary+1)).PID)
			signalAll := func(signal syscall.Signal) {
				for _, pid := range machine {
					_ = syscall.Kill(pid, signal) // It may have ended with its parent.
				}
			}
			signalAll(signal)
			lostAt := time.Now()

			// firstOf begins an attempt every 50 ms, and returns when one has succeeded.
			firstOf := func(unit string, attempt func(context.Context, int) bool) {
				ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
				defer cancel()
				var took atomic.Int64
				for n := 0; ctx.Err() == nil; n++ {
					time.Sleep(50 * time.Millisecond)
					go func() {
						brief, end := context.WithTimeout(ctx, 5*time.Second)
						defer end()
						if attempt(brief, n) && took.CompareAndSwap(0, int64(time.Since(lostAt))) {
							cancel()
						}
					}()
				}
				b.ReportMetric(time.Duration(took.Load()).Seconds(), unit)
			}
			callers.Go(func() {
				firstOf("patroni-s", func(ctx context.Context, n int) bool { return commits(ctx, ports[(primary+1+n%2)%len(ports)]) })
			})
			firstOf("gateway-s", func(ctx context.Context, n int) bool { return r.pay(ctx, http.DefaultClient, n) })
			callers.Wait()
			signalAll(syscall.SIGKILL)
			b.ReportMetric(0, "ns/op")
		})
	}
}
