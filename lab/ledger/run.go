package ledger

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	gethlog "github.com/ethereum/go-ethereum/log"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/service"
)

// heapLimit leaves a node at peak, caches included, under 2 GB. Above peak the live heap alone comes near that,
// and a limit that did not give way would have the node collect without pause.
func heapLimit(liveBytes int64) int64 { return max(1<<30, liveBytes+liveBytes*3/4) }

// tuneCollector lets executing a block make garbage in peace, up to heapLimit, until ctx ends.
// GOGC and GOMEMLIMIT override it.
func tuneCollector(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300)
	}
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for running := true; running; running = service.Sleep(ctx, time.Second) {
		metrics.Read(live)
		debug.SetMemoryLimit(heapLimit(int64(live[0].Value.Uint64())))
	}
}

// Run makes this process the node that the file describes, until ctx ends or the node fails.
func Run(ctx context.Context, configPath string) error {
	var cfg Config
	if err := configfile.Load(configPath, &cfg); err != nil {
		return err
	}
	configfile.Resolve(configPath, &cfg.DataDir, &cfg.GenesisDir)
	gethlog.SetDefault(gethlog.NewLogger(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("node", cfg.ID))
	go tuneCollector(ctx)

	node, err := Start(cfg, slog.Default())
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-node.Done():
	}
	return node.Close()
}
