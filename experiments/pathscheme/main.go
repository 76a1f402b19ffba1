// Command pathscheme has one ledger node's storage import Ashgrove's blocks at peak, be killed, and recover.
// Start it with the script beside it, which adds the path scheme to package chain.
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger/chain"
)

const (
	blocks           = 170 // The last 42 are imported with all 128 layers in use.
	measuredFrom     = 129
	depositsPerBlock = 3_600
	blocksFile       = "blocks.rlp"
	cacheMiB         = 384
	workers          = 4
)

var noDeadline time.Time

func main() {
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "prepare":
		prepare(args[1])
	case len(args) == 4 && args[0] == "import":
		importAndDie(args[1], args[2], args[3])
	case len(args) == 4 && args[0] == "recover":
		recoverFromKill(args[1], args[2], args[3])
	default:
		log.Fatal("usage: pathscheme prepare DIR, or pathscheme import|recover DIR NODE GENESIS")
	}
}

func open(dir, node, state string) *chain.Chain {
	return must(chain.Open(chain.Config{
		DataDir: filepath.Join(dir, node), GenesisDir: filepath.Join(dir, state),
		ChainID: genesis.Deployment.Ashgrove.ChainID, GasLimit: 2_000_000_000, CacheMiB: cacheMiB,
	}))
}

// catchUp imports the blocks that c lacks. Senders are recovered first and untimed, as a node has them from its pool.
func catchUp(dir string, c *chain.Chain, imported func(number uint64, took time.Duration)) {
	file := must(os.Open(filepath.Join(dir, blocksFile)))
	defer file.Close()
	stream := rlp.NewStream(file, 0)
	for number := uint64(1); number <= blocks; number++ {
		raw, block := must(stream.Raw()), new(types.Block)
		if number <= c.Head().Number.Uint64() {
			continue
		}
		check(rlp.DecodeBytes(raw, block))
		txs := block.Transactions()
		if len(txs) != depositsPerBlock {
			log.Fatalf("block %d has only %d deposits", number, len(txs))
		}
		inParallel(len(txs), func(i int) { must(types.Sender(c.Signer(), txs[i])) })
		start := time.Now()
		check(c.Import(c.Head(), []*types.Block{block}))
		check(c.SetHead(block))
		imported(number, time.Since(start))
	}
}

func importAndDie(dir, node, state string) {
	c := open(dir, node, state)
	opening := diskMiB(filepath.Join(dir, node))
	var times []time.Duration
	var cpuBefore time.Duration
	catchUp(dir, c, func(number uint64, took time.Duration) {
		if number >= measuredFrom {
			times = append(times, took)
		} else {
			cpuBefore, _ = usage()
		}
	})
	cpu, peakMiB := usage()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	slices.Sort(times)
	fmt.Printf("%s: import p50 %s, max %s, CPU %s a block; live heap %d MiB, peak RSS %d MiB; disk %d MiB, then %d MiB\n", node,
		times[len(times)/2].Round(time.Millisecond), slices.Max(times).Round(time.Millisecond),
		((cpu - cpuBefore) / time.Duration(len(times))).Round(time.Millisecond), memory.HeapAlloc>>20, peakMiB, opening, diskMiB(filepath.Join(dir, node)))
	check(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	runtime.KeepAlive(c)
}

func recoverFromKill(dir, node, state string) {
	start := time.Now()
	c := open(dir, node, state)
	opened, head := time.Since(start), c.Head().Number.Uint64()
	catchUp(dir, c, func(uint64, time.Duration) {})
	fmt.Printf("%s: after SIGKILL, open in %s with %d blocks lost, caught up in %s\n", node,
		opened.Round(time.Millisecond), blocks-head, time.Since(start).Round(time.Millisecond))
}

func usage() (cpu time.Duration, peakMiB int64) {
	var used syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()), used.Maxrss >> 10
}

func diskMiB(dir string) int64 {
	var bytes int64
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Compaction removes files while we look.
			bytes += info.Size()
		}
		return nil
	})
	return bytes >> 20
}

func inParallel(n int, do func(i int)) {
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < n; i += workers {
				do(i)
			}
		})
	}
	group.Wait()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
