package main

import (
	"errors"
	"io"
	"math/big"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/internal/plumbing/must"
)

func runInit(args ...string) error {
	command := initCommand()
	command.SetArgs(args)
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	return command.Execute()
}

func expectInFile(t *testing.T, path string, phrases ...string) {
	t.Helper()
	text := string(must.Get(os.ReadFile(path)))
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%s lacks %q:\n%s", path, phrase, text)
		}
	}
}

// taggedChain serves an ID, and the heights of some tags.
type taggedChain struct {
	id      hexutil.Uint64
	heights map[string]int64
}

func (c taggedChain) ChainId() hexutil.Uint64 { return c.id } //nolint:revive,staticcheck // The name is the RPC method's.

func (c taggedChain) GetBlockByNumber(tag string, _ bool) (*types.Header, error) {
	height, isKnown := c.heights[tag]
	if !isKnown {
		return nil, errors.New("unknown tag")
	}
	return &types.Header{Number: big.NewInt(height), Time: 1, Difficulty: new(big.Int), BaseFee: big.NewInt(1)}, nil
}

func TestInitAsksANodeAboutItsChain(t *testing.T) {
	const byTag, blank = "\nfinality_tag  = \"finalized\"", `"DEEPEST_REORG"`
	for name, test := range map[string]struct {
		chain taggedChain
		want  []string
	}{
		"that claims finality":   {taggedChain{777, map[string]int64{"latest": 90, "finalized": 50}}, []string{"chain_id = 777\n", "DOLLAR_ADDRESS", blank}},
		"without the tag":        {taggedChain{777, map[string]int64{"latest": 90}}, []string{blank}},
		"whose ID is a preset's": {taggedChain{id: 10}, []string{"OP Mainnet", byTag}},
	} {
		t.Run(name, func(t *testing.T) {
			server := rpc.NewServer()
			must.NoError(t, server.RegisterName("eth", test.chain))
			node := httptest.NewServer(server)
			defer node.Close()
			path := filepath.Join(t.TempDir(), "plan.toml")
			must.NoError(t, runInit("plan", "--ashgrove", node.URL, "--brindle", "Ethereum", "--config", path))
			expectInFile(t, path, append(test.want, `urls = ["`+node.URL+`"]`)...)
		})
	}
}

func TestInitNamesAMistakeAndWritesNothing(t *testing.T) {
	notANode := httptest.NewServer(nil)
	defer notANode.Close()
	for given, want := range map[string]string{
		"": "--ashgrove must be", "0": "--ashgrove must be", "base": "chain ID", "ftp://node.example/SECRET": "http or ws URL",
		"10": "both chain 10", notANode.URL + "/SECRET": "give the chain's ID",
	} {
		path := filepath.Join(t.TempDir(), "signer.toml")
		err := runInit("signer", "--ashgrove", given, "--brindle", "op", "--config", path)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gives %v, and should give %q", given, err, want)
		}
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%q left a file", given)
		}
	}
}

func TestAComposeFileFollowsTheServicesFile(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "my $files")
	must.NoError(t, os.Mkdir(folder, 0o700))
	t.Chdir(folder)
	must.NoError(t, runInit("signer", "--ashgrove", "1", "--brindle", "777"))
	must.NoError(t, runInit("compose", "signer"))
	expectInFile(t, "signer.compose.yaml", `my $$files/signer.toml"]`, `my $$files", read_only: true}`, `my $$files/signer-data"}`, "unless-stopped")
	if mode := must.Get(os.Stat("signer-data")).Mode().Perm(); mode != 0o700 {
		t.Errorf("the data folder has the mode %v", mode)
	}
	if runInit("compose", "signer") == nil || runInit("compose", "monitor") == nil {
		t.Error("it replaces a Compose file, or writes one for a service that has no file")
	}

	must.NoError(t, os.WriteFile("monitor.toml", []byte("[route.cedar.key.pkcs11]\nmodule = '/opt/hsm.so'"), 0o600))
	must.NoError(t, runInit("compose", "monitor"))
	expectInFile(t, "monitor.compose.yaml", `restart: "no"`, `target: "/opt/hsm.so"`)
}

func TestAGatewayGetsReplicatedPostgresUnlessItAsksForOneDisk(t *testing.T) {
	folder := t.TempDir()
	initGateway := func(name string, more ...string) string {
		path := filepath.Join(folder, name+".toml")
		must.NoError(t, runInit(append(more, "gateway", "--ashgrove", "ethereum", "--brindle", "op", "--config", path)...))
		return path
	}
	expectInFile(t, initGateway("usual"), "\ndatabase = \"postgres://")
	expectInFile(t, filepath.Join(folder, "usual.patroni.yml"), "synchronous_mode: true", "synchronous_mode_strict: true", "max_connections: 500", "data-checksums", "\netcd:\n")
	expectInFile(t, initGateway("small", "--one-disk"), "\ndata_dir = ")
	if files := must.Get(os.ReadDir(folder)); len(files) != 3 {
		t.Errorf("it wrote %v", files)
	}
}
