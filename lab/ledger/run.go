package ledger

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"

	gethlog "github.com/ethereum/go-ethereum/log"

	"trestle.example/trestle/internal/service"
)

// tuneCollector lets executing a block make garbage in peace, up to a heap that leaves a node, caches
// included, under 2 GB. GOGC and GOMEMLIMIT override it.
func tuneCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(1 << 30)
	}
}

// Run makes this process the node that the file describes, until ctx ends or the node fails.
func Run(ctx context.Context, configPath string) error {
	var cfg Config
	if err := service.LoadTOML(configPath, &cfg); err != nil {
		return err
	}
	service.Resolve(configPath, &cfg.DataDir, &cfg.GenesisDir)
	gethlog.SetDefault(gethlog.NewLogger(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("node", cfg.ID))
	tuneCollector()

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
