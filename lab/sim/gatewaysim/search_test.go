package gatewaysim_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/sim/gatewaysim"
)

var (
	playSeed    = flag.Uint64("play", 0, "play this seed in this process, which the other tests have built for that")
	playTraced  = flag.Bool("play-trace", false, "with -play, write an account of the run to standard error")
	playProfile = flag.String("play-profile", "", "with -play, write a CPU profile to this `file`")
)

// TestPlay is the main function of the process that plays one seed.
func TestPlay(t *testing.T) {
	if *playSeed == 0 {
		t.Skip("the other tests run it")
	}
	trace := io.Discard // It is still made, or else a traced run would draw other random numbers.
	if *playTraced {
		trace = os.Stderr
	}
	if *playProfile != "" {
		must.NoError(t, pprof.StartCPUProfile(must.Get(os.Create(*playProfile))))
	}
	gatewaysim.Play(t, *playSeed, ".", trace, func(result gatewaysim.Result) {
		must.NoError(t, json.NewEncoder(os.Stdout).Encode(result))
		pprof.StopCPUProfile()
		os.Exit(0)
	})
}

// player is a program that build has made, and the planted edits that it is to switch on.
type player struct{ program, planted string }

// play runs one seed in a process of its own. If trace is not nil, it gets an account of the run.
func play(ctx context.Context, with player, seed uint64, trace io.Writer) (result gatewaysim.Result) {
	// The gateway syncs every commit, which costs nothing in memory.
	folder, err := os.MkdirTemp("/dev/shm", "gatewaysim")
	if err != nil {
		folder = must.Get(os.MkdirTemp("", "gatewaysim"))
	}
	defer os.RemoveAll(folder)
	const limit = 10 * time.Minute // hundreds of times the usual
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()

	var complaints bytes.Buffer
	command := exec.CommandContext(ctx, with.program, "-test.run=^TestPlay$", fmt.Sprint("-play=", seed), fmt.Sprint("-play-trace=", trace != nil))
	command.Dir, command.Env, command.Stderr = folder, []string{"GOMAXPROCS=1", "GOGC=off", "TZ=UTC", "PLANTED=" + with.planted}, &complaints
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	if trace != nil {
		command.Stderr = trace
	}
	output, err := command.Output()
	if err != nil || json.Unmarshal(output, &result) != nil {
		return gatewaysim.Result{Seed: seed, Violation: fmt.Sprintf("crashed: %v\n%s%.4000s", err, output, complaints.String())}
	}
	return result
}

// search plays count seeds from first on, a step apart and one on each core, and yields each result as it comes.
func search(ctx context.Context, with player, first, count, step uint64) iter.Seq[gatewaysim.Result] {
	return func(yield func(gatewaysim.Result) bool) {
		ctx, stop := context.WithCancel(ctx)
		results := make(chan gatewaysim.Result)
		var taken atomic.Uint64
		var running sync.WaitGroup
		for range runtime.GOMAXPROCS(0) {
			running.Go(func() {
				for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
					results <- play(ctx, with, first+(n-1)*step, nil)
				}
			})
		}
		go func() {
			running.Wait()
			stop()
			close(results)
		}()
		isWanted := true
		for result := range results {
			if isWanted = isWanted && yield(result); !isWanted {
				stop()
			}
		}
	}
}
