package network_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// TestWalletsWorkOnAnyNode has viem and cast, as published, each deposit through a validator and through a
// follower, read the log and old state, and see the deposit go in a reorg.
func TestWalletsWorkOnAnyNode(t *testing.T) {
	t.Parallel()
	n := networktest.Start(t, network.Options{Shape: network.Shape{Validators: 3, Signers: 1, OwnNodes: true}, Wallets: 4})
	for i, name := range []string{"ashgrove/validator-2", "signer-1/ashgrove"} {
		node, _ := n.Member(name)
		t.Run("cast/"+name, func(t *testing.T) { useCast(t, n, node, network.WalletKey(2*i+1)) })
		t.Run("viem/"+name, func(t *testing.T) { useViem(t, n, node, 2*i+1) })
	}
}

func tool(t *testing.T, name string, args ...string) *exec.Cmd {
	command := networktest.Command(t, networktest.Patience, name, args...)
	command.Stderr = t.Output()
	return command
}

func useViem(t *testing.T, n *network.Network, node network.Member, wallet int) {
	if _, err := os.Stat(filepath.Join(networktest.Root(t), "node_modules", "viem")); err != nil {
		t.Fatal("viem is not installed: run `npm ci`, or `make test`")
	}
	script := tool(t, "node", "testdata/viem.mjs", n.ManifestFile(), node.Name, strconv.Itoa(wallet))
	output, err := script.StdoutPipe()
	if err == nil {
		err = script.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var block uint64
	if _, err := fmt.Fscanf(bufio.NewReader(output), "reorg %d", &block); err == nil {
		networktest.ReorgFrom(t, n, protocol.Ashgrove, block)
	}
	if err := script.Wait(); err != nil || block == 0 {
		t.Fatalf("viem: %v", err)
	}
}

func useCast(t *testing.T, n *network.Network, node network.Member, wallet string) {
	cast := func(args ...string) string {
		t.Helper()
		output, err := tool(t, filepath.Join(networktest.Root(t), "scripts", "cast"), append(args, "--rpc-url", node.URL())...).Output()
		if err != nil {
			t.Fatalf("cast %s: %v", args, err)
		}
		return string(output)
	}
	owner, vault, dollar := n.Accounts[wallet].Hex(), genesis.Deployment.Ashgrove.Bridge.Hex(), genesis.Deployment.Ashgrove.Token.Hex()
	send := func(args ...string) (receipt types.Receipt) {
		t.Helper()
		output := cast(append([]string{"send", "--json", "--keystore", n.Keystore(wallet), "--password-file", n.PasswordFile()}, args...)...)
		if err := json.Unmarshal([]byte(output), &receipt); err != nil || receipt.Status != types.ReceiptStatusSuccessful {
			t.Fatalf("%v: %s", err, output)
		}
		return receipt
	}
	balanceAt := func(block uint64) int64 {
		word := cast("call", dollar, "balanceOf(address)", owner, "--block", strconv.FormatUint(block, 10))
		return common.BytesToHash(hexutil.MustDecode(strings.TrimSpace(word))).Big().Int64()
	}

	send(dollar, "approve(address,uint256)", vault, "25000000")
	receipt := send(vault, "deposit((address,uint256,uint32,bytes32))", fmt.Sprintf("(%s,25000000,0,%s)", owner, common.Hash{}))
	block := receipt.BlockNumber.Uint64()
	if paid := balanceAt(block-1) - balanceAt(block); paid != 25_000_000 {
		t.Errorf("old state says that the deposit took %d", paid)
	}
	isLogged := func() bool {
		return strings.Contains(cast("logs", "--from-block", "0", "--address", vault), receipt.TxHash.Hex())
	}
	if !isLogged() {
		t.Error("the deposit has no log")
	}
	networktest.ReorgFrom(t, n, protocol.Ashgrove, block)
	networktest.Eventually(t, func() error {
		if isLogged() {
			return fmt.Errorf("%s still has the deposit's log", node.Name)
		}
		return nil
	})
}
