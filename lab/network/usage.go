package network

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	sampleEvery    = 10 * time.Second
	requestsMetric = "trestle_node_requests_total"
)

// Sample is what one process had used at one moment.
type Sample struct {
	Seconds    float64 `json:"t_s"`
	CPUSeconds float64 `json:"cpu_s"` // over all its restarts
	RSSMiB     float64 `json:"rss_mib"`
	DiskMiB    float64 `json:"disk_mib"`
	// NodeRequests is a service's own count of its JSON-RPC calls since it last started, if it gave one.
	NodeRequests *float64 `json:"node_requests,omitempty"`
}

// MiB converts a number of bytes, and keeps two decimals.
func MiB[N int64 | uint64](bytes N) float64 { return math.Round(float64(bytes)/(1<<20)*100) / 100 }

// WatchUsage samples each process of this host every ten seconds, until ctx ends. Calls of keep never overlap.
func (n *Network) WatchUsage(ctx context.Context, start time.Time, keep func(name string, s Sample)) {
	var watching sync.WaitGroup
	var keeping sync.Mutex
	for _, m := range n.local {
		watching.Go(func() {
			for tick := time.Tick(sampleEvery); ctx.Err() == nil; {
				sample := n.sample(ctx, m, start)
				keeping.Lock()
				keep(m.Name, sample)
				keeping.Unlock()
				select {
				case <-tick:
				case <-ctx.Done():
				}
			}
		})
	}
	watching.Wait()
}

func (n *Network) sample(ctx context.Context, m Member, start time.Time) Sample {
	process := n.Process(m.Name)
	used := process.Usage()
	sample := Sample{
		Seconds: float64(time.Since(start).Milliseconds()) / 1000, CPUSeconds: float64(used.CPU.Milliseconds()) / 1000,
		RSSMiB: MiB(used.RSSBytes), DiskMiB: MiB(process.DiskBytes()),
	}
	if !m.IsNode() && m.Role != Database {
		sample.NodeRequests = nodeRequests(ctx, m)
	}
	return sample
}

// nodeRequests returns nil for a service that is down or frozen, or that keeps no count.
func nodeRequests(ctx context.Context, m Member) *float64 {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.ControlURL()+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || families[requestsMetric] == nil {
		return nil
	}
	var total float64
	for _, metric := range families[requestsMetric].GetMetric() {
		total += metric.GetCounter().GetValue()
	}
	return &total
}
