package ledger_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/ledgertest"
	"trestle.example/trestle/lab/ledger/peer"
)

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got the error %v, want one that says %q", err, want)
	}
}

func failToStart(t *testing.T, cfg ledger.Config, want string) {
	t.Helper()
	node, err := ledger.Start(cfg, slog.New(slog.DiscardHandler))
	if expectError(t, err, want); err == nil {
		must.NoError(t, node.Close())
	}
}

func TestBadConfigIsNamedAndCreatesNothing(t *testing.T) {
	t.Parallel()
	cfg := ledgertest.Configs(t, ledgertest.Options{Validators: 3})[0]
	good := string(must.Get(toml.Marshal(cfg)))
	for _, mistake := range []struct{ old, new, want string }{
		{"data_dir", "datadir", "datadir"},
		{"block_time = '1s'", "block_time = '500ms'", "whole seconds"},
		{"control_token = 'test'", "", "control_token is missing"},
		{"id = 'validator-3'", "id = 'validator-2'", "listed twice"},
		{"every = '0s'", "every = '5s'", "reorgs.depth"},
		{cfg.Listen.RPC, "8545", "listen.rpc"},
		{cfg.GenesisDir, cfg.GenesisDir + "-typo", "not a finished genesis folder"},
	} {
		path := filepath.Join(t.TempDir(), "node.toml")
		must.NoError(t, os.WriteFile(path, []byte(strings.Replace(good, mistake.old, mistake.new, 1)), 0o600))
		expectError(t, ledger.Run(t.Context(), path), mistake.want)
	}
	ledgertest.AwaitPortsClosed(t, cfg)
	defer must.Get(net.Listen("tcp", cfg.Listen.Raft)).Close()
	failToStart(t, cfg, "listen.raft: listen tcp "+cfg.Listen.Raft)
	if _, err := os.Stat(cfg.DataDir); err == nil {
		t.Error("the data folder was created")
	}
}

// contents hashes the files that hold data.
func contents(t *testing.T, dir string) map[string][32]byte {
	files := map[string][32]byte{}
	must.NoError(t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() && file.Name() != "LOCK" {
			files[path] = sha256.Sum256(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestWrongOrCorruptFolderIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	node := ledgertest.Start(t, ledgertest.Options{}).Nodes[0]
	cfg := node.Config
	twin := cfg
	twin.Listen = ledger.Listen{RPC: "127.0.0.1:0", Control: "127.0.0.1:0", Peer: "127.0.0.1:0", Raft: "127.0.0.1:0"}
	failToStart(t, twin, "already used by another process")
	reached := node.AwaitStatus()
	node.Stop()
	refuse := func(cfg ledger.Config, dir, want string) {
		t.Helper()
		ledgertest.AwaitPortsClosed(t, cfg)
		before := contents(t, dir)
		if failToStart(t, cfg, want); !maps.Equal(before, contents(t, dir)) {
			t.Errorf("refusing with %q changed %s", want, dir)
		}
	}
	twin.Chain.ID++
	refuse(twin, cfg.DataDir, "holds another ledger")

	for pattern, want := range map[string]string{
		"chain/chaindata/MANIFEST-*": "the chain in " + cfg.DataDir + " is unreadable",
		"chain/chaindata/*.sst":      "the chain in " + cfg.DataDir + " is unreadable",
		"raft/log.db":                "the Raft state in " + cfg.DataDir,
	} {
		paths := must.Get(filepath.Glob(filepath.Join(cfg.DataDir, pattern)))
		for _, path := range paths {
			size := must.Get(os.Stat(path)).Size()
			must.NoError(t, os.Rename(path, path+".good"))
			must.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{0x5a}, int(size)), 0o600))
		}
		refuse(cfg, filepath.Dir(paths[0]), want)
		for _, path := range paths {
			must.NoError(t, os.Rename(path+".good", path))
		}
	}
	node.Start()
	node.Await("to carry on", func(s control.Status) bool { return s.Ready && s.Seq > reached.Seq })
}

// forgedLog serves one entry, and then nothing.
type forgedLog struct{ record entry.Record }

func (f forgedLog) Record(ctx context.Context, seq uint64) (entry.Record, error) {
	if seq == f.record.Seq {
		return f.record, nil
	}
	<-ctx.Done()
	return entry.Record{}, ctx.Err()
}

type lockedBuffer struct {
	sync.Mutex
	bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.Buffer.Write(p)
}

func (b *lockedBuffer) has(text string) bool {
	b.Lock()
	defer b.Unlock()
	return strings.Contains(b.String(), text)
}

func TestInvalidBlockFromAPeerIsRefusedAndTheTrueOneStillImports(t *testing.T) {
	t.Parallel()
	configs := ledgertest.Configs(t, ledgertest.Options{Followers: 1, Alloc: funded()})
	validator, follower := ledgertest.NewNode(t, configs[0]), ledgertest.NewNode(t, configs[1])
	validator.Start()
	validator.AwaitReady()
	first := record(t, control.Ledger{validator.Control}).through(t, 1)[0].Blocks[0]
	forge := func(change func(*types.Header), txs ...*types.Transaction) []byte {
		header := first.Header()
		change(header)
		block := types.NewBlockWithHeader(header).WithBody(types.Body{Transactions: txs, Withdrawals: types.Withdrawals{}})
		return must.Get((&entry.Entry{Seq: 1, Blocks: []*types.Block{block}}).Encode())
	}
	for want, data := range map[string][]byte{
		"invalid merkle root":   forge(func(h *types.Header) { h.Root = common.Hash{1} }),
		"transaction root hash": forge(func(*types.Header) {}, newWallet(0).next()),
		"missing baseFee": forge(func(h *types.Header) {
			h.BaseFee, h.WithdrawalsHash, h.BlobGasUsed, h.ExcessBlobGas, h.ParentBeaconRoot, h.RequestsHash = nil, nil, nil, nil, nil, nil
		}, slices.Repeat([]*types.Transaction{newWallet(0).next()}, 64)...),
		"does not build on":      forge(func(h *types.Header) { h.ParentHash = common.Hash{1} }),
		"entry 1 is malformed":   []byte("garbage"),
		"cannot replace 1 block": must.Get((&entry.Entry{Seq: 1, Blocks: []*types.Block{first.Block}, Replaced: 1}).Encode()),
	} {
		liar := httptest.NewServer(peer.Validator{
			ID: "liar", Genesis: first.ParentHash(), Log: forgedLog{entry.Record{Seq: 1, Data: data}},
			Confirm: func(peer.Place) (peer.Confirmation, error) { return peer.Confirmation{Seq: 1}, nil },
			Admit:   func([]*types.Transaction) ([]error, error) { return nil, nil },
		}.Handler())
		cfg, log := configs[1], &lockedBuffer{}
		cfg.Validators = []ledger.Validator{{ID: "liar", Peer: liar.Listener.Addr().String()}}
		ledgertest.AwaitPortsClosed(t, cfg)
		deceived := must.Get(ledger.Start(cfg, slog.New(slog.NewTextHandler(log, nil))))
		ledgertest.Eventually(t, "a complaint of "+want, func() bool { return log.has(want) })
		if status := follower.AwaitStatus(); status.Ready || status.Seq != 0 || status.Head.Number != 0 {
			t.Errorf("after %q: %+v", want, status)
		}
		must.NoError(t, deceived.Close())
		liar.Close()
	}
	follower.Start()
	follower.AwaitReady()
}

func TestFolderWithoutItsSnapshotsIsRefused(t *testing.T) {
	t.Parallel()
	node := ledgertest.Start(t, ledgertest.Options{Adjust: func(c *ledger.Config) { c.RaftLogSize = 4 }}).Nodes[0]
	for range 20 {
		must.Get(control.Ledger{node.Control}.Halt(t.Context(), true))
	}
	node.Await("to cut its Raft log", func(s control.Status) bool { return s.RaftLog <= 12 })
	node.Stop()
	must.NoError(t, os.RemoveAll(filepath.Join(node.Config.DataDir, "raft", "snapshots")))
	ledgertest.AwaitPortsClosed(t, node.Config)
	failToStart(t, node.Config, "is in no snapshot")
}
