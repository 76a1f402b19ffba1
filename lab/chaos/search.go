package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/run"
	"trestle.example/trestle/lab/scenario"
)

// Options say how to run the scenarios.
type Options struct {
	// Out keeps, for each that fails, NAME.toml and the folder NAME with its report and logs.
	Out      string
	Parallel int
	Programs network.Programs
	// Verdict is given a line for each scenario.
	Verdict func(line string)
}

// Search runs each scenario on a full network of its own, and returns the files of those that failed.
func Search(ctx context.Context, scenarios []*scenario.Scenario, options Options) (failed []string, err error) {
	if err := os.MkdirAll(options.Out, 0o750); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.Parallel)
	for _, s := range scenarios {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			dir := filepath.Join(options.Out, filepath.Base(s.Name))
			summary, failure := try(ctx, s, dir, options.Programs)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case ctx.Err() != nil:
				return ctx.Err()
			case failure == nil:
				options.Verdict(fmt.Sprintf("%s: ok, %s", s.Name, summary))
				return os.RemoveAll(dir)
			}
			options.Verdict(fmt.Sprintf("%s: FAILED: %v", s.Name, failure))
			failed = append(failed, dir+".toml")
			text, err := s.Marshal()
			return errors.Join(err, os.WriteFile(dir+".toml", text, 0o644))
		})
	}
	err = group.Wait()
	return failed, err
}

func try(ctx context.Context, s *scenario.Scenario, dir string, programs network.Programs) (summary string, failure error) {
	report, err := run.Run(ctx, run.Options{Scenario: s, Out: dir, Shape: network.Full, Programs: programs, Progress: func(string) {}})
	if err != nil {
		return "", err
	}
	if report.OK {
		return fmt.Sprintf("%d faults and %d transfers in %.0f s", len(s.Faults), report.Deposits.Ended+report.Burns.Ended, report.WallSeconds), nil
	}
	var found []string
	for _, violation := range report.Violations {
		found = append(found, fmt.Sprintf("%s: %s", violation.Kind, violation.Message))
	}
	return "", errors.New(strings.Join(found, "; "))
}
