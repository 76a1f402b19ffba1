package run

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// Unanswered is the violation of a run whose gateway failed to answer at the end, or whose audit or API did if it was probed.
const Unanswered checker.Kind = "unanswered"

const probePatience = 2 * time.Minute

// probe runs one route's audit, and asks each API replica for a transfer of each direction, from deep in its floods if it has any.
func (r *run) probe(ctx context.Context, route *network.Plan, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	began := time.Now()
	if output, err := exec.CommandContext(ctx, r.Programs.Trestle, "audit", "--config", route.ClientFile(), "--route", route.Route().Name).CombinedOutput(); err != nil {
		report.Fail(Unanswered, fmt.Sprintf("trestle audit: %v: %s", err, output))
	}
	report.AuditSeconds += time.Since(began).Round(time.Millisecond).Seconds()
	for _, replica := range route.WithRole(network.API) {
		for _, chain := range protocol.Sides {
			url := fmt.Sprintf("%s/v1/transfers/%s/0/%d", route.Route().Under(replica.URL())[0], chain.Outbound(), max(route.Scenario.Flooded(chain), 1))
			err := get(ctx, url)
			for err != nil && service.Sleep(ctx, time.Second) {
				err = get(ctx, url)
			}
			if err != nil {
				report.Fail(Unanswered, fmt.Sprintf("%s: %s: %v", replica.Name, url, err))
			}
		}
	}
}

func get(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s", response.Status)
	}
	return nil
}
