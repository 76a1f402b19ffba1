package lookups

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/transfer"
)

var seeded = flag.Uint64("transfers", 6_600_000, "how many transfers BenchmarkBooks seeds, of which the sender has a sixth")

func TestMain(m *testing.M) { databasetest.Main(m) }

// BenchmarkBooks times statements, searches and an export on a replica that has a seeded index and follows an idle network.
func BenchmarkBooks(b *testing.B) {
	b.Run("sqlite", func(b *testing.B) {
		folder := b.TempDir()
		benchmarkBooks(b, filepath.Join(folder, "index.db"), folder)
	})
	b.Run("postgres", func(b *testing.B) {
		url := databasetest.Postgres(b)
		benchmarkBooks(b, url, url)
	})
}

func benchmarkBooks(b *testing.B, location, ofReplica string) {
	past, programs := Past{Transfers: *seeded, Batch: 500}, networktest.Programs(b)
	must.NoError(b, past.Seed(b.Context(), location, func(line string) { fmt.Println(line) }))
	l := new(load)
	l.Plan, l.Replica = networktest.Start(b, network.Options{}).Plan, Replica{Program: programs.Trestle, Index: ofReplica}
	stop, err := l.startReplica(b.Context())
	must.NoError(b, err)
	defer stop()

	// The period leaves out both ends of the past, so that it cuts through sheets.
	from, to := uint64(firstTime+17), firstTime+past.Transfers/2/perSecond-17
	clock := func(unix uint64) string { return index.Clock(unix).Format(time.RFC3339) }
	for name, owner := range map[string]common.Address{"sender": account('a', 0), "partner": account('p', 0), "busy user": account('h', 0)} {
		var want uint64
		for n := 2 * perSecond * (from - firstTime); n < 2*perSecond*(to-firstTime); n++ {
			if t := past.transfer(n); t.Owner == owner || t.Recipient == owner {
				want++
			}
		}
		for way, ask := range map[string]func() []byte{
			"API": func() []byte {
				var body bytes.Buffer
				l.download(b, fmt.Sprintf("/v1/statement?address=%s&from=%s&to=%s", owner, clock(from), clock(to)), &body)
				return body.Bytes()
			},
			"command": func() []byte {
				return must.Get(networktest.Command(b, time.Minute, programs.Trestle, "statement", owner.Hex(), "--json", "--api", l.url, "--from", clock(from), "--to", clock(to)).Output())
			},
		} {
			b.Run(name+" by "+way, func(b *testing.B) {
				for b.Loop() {
					var s transfer.Statement
					must.NoError(b, json.Unmarshal(ask(), &s))
					if got := s.Ashgrove.Sent.Count + s.Ashgrove.Received.Count + s.Brindle.Sent.Count + s.Brindle.Received.Count; got != want {
						b.Fatalf("the statement has %d transfers of %d", got, want)
					}
				}
				b.ReportMetric(float64(want), "transfers")
			})
		}
	}
	for _, query := range []string{"stage=owed", "stage=refunded,reorged", "late=true", "direction=payouts&to=" + clock(from)} {
		b.Run(query, func(b *testing.B) {
			for b.Loop() {
				var page api.TransferPage
				if !l.getJSON(b.Context(), "/v1/transfers?"+query, &page) || (page.Next != "" && len(page.Transfers) == 0) {
					b.Fatalf("one page does not answer it: %+v", page)
				}
			}
		})
	}
	b.Run("export", func(b *testing.B) {
		const seconds = 30
		for b.Loop() {
			var lines lineCounter
			if l.download(b, "/v1/transfers.csv?to="+clock(firstTime+seconds), &lines); lines != 1+2*perSecond*seconds {
				b.Fatalf("the export has %d lines", lines)
			}
		}
		b.ReportMetric(float64(b.N*2*perSecond*seconds)/b.Elapsed().Seconds(), "rows/s")
	})
	b.Run("look-ups alone", func(b *testing.B) { l.timeLookUps(b, past) })
	b.Run("look-ups beside an export", func(b *testing.B) {
		response, err := http.Get(l.url + "/v1/transfers.csv")
		must.NoError(b, err)
		defer response.Body.Close()
		go func(export io.Reader) { _, _ = io.Copy(io.Discard, export) }(response.Body)
		l.timeLookUps(b, past)
	})
}

// timeLookUps asks for users' lists, within one client's rate.
func (l *load) timeLookUps(b *testing.B, past Past) {
	var took []time.Duration
	for b.Loop() {
		for range 200 {
			time.Sleep(5 * time.Millisecond)
			user, began := past.transfer(2*rand.Uint64N(past.Transfers/2)).Recipient, time.Now()
			var page api.TransferPage
			if !l.getJSON(b.Context(), "/v1/transfers?address="+user.Hex(), &page) || len(page.Transfers) == 0 {
				b.Fatalf("%s has no list", user)
			}
			took = append(took, time.Since(began))
		}
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
}

func (l *load) download(b *testing.B, path string, to io.Writer) {
	response, err := http.Get(l.url + path)
	must.NoError(b, err)
	defer response.Body.Close()
	must.Get(io.Copy(to, response.Body))
}

type lineCounter int

func (c *lineCounter) Write(text []byte) (int, error) {
	*c += lineCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}
