package lab

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
)

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func lab(t *testing.T, args ...string) *exec.Cmd {
	return networktest.Command(t, 2*networktest.Patience, networktest.Programs(t).Lab, args...)
}

// refused runs trestle-lab, and checks that it fails with a message that has all of the words.
func refused(t *testing.T, args []string, words ...string) {
	t.Helper()
	networktest.Begin(t, lab(t, args...)).Expect(1, words...)
}

// upProcess is a running `trestle-lab up`.
type upProcess struct {
	*exec.Cmd
	network.Manifest
	dir    string
	exited chan error
}

func startUp(t *testing.T, dir string, flags ...string) *upProcess {
	t.Helper()
	u := &upProcess{Cmd: lab(t, append([]string{"up", "--dir", dir}, flags...)...), dir: dir, exited: make(chan error, 1)}
	u.Stdout, u.Stderr = t.Output(), t.Output()
	networktest.ShowLogsOnFailure(t, dir)
	must.NoError(t, u.Start())
	go func() {
		u.exited <- u.Wait()
		close(u.exited)
	}()
	t.Cleanup(func() { _ = u.stop(t, syscall.SIGKILL) })
	return u
}

func (u *upProcess) awaitReady(t *testing.T) *upProcess {
	t.Helper()
	networktest.Eventually(t, func() error {
		if len(u.exited) > 0 {
			t.Fatalf("up ended: %v", <-u.exited)
		}
		return readJSON(filepath.Join(u.dir, "network.json"), &u.Manifest)
	})
	return u
}

// stop signals up, and checks that none of its processes is left.
func (u *upProcess) stop(t *testing.T, signal syscall.Signal) error {
	t.Helper()
	_ = u.Process.Signal(signal)
	err := <-u.exited
	for _, process := range u.Processes {
		networktest.Eventually(t, func() error {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.PID))
			if syscall.Kill(process.PID, 0) == nil && !strings.Contains(string(stat), ") Z ") {
				return fmt.Errorf("%s is still running", process.Name)
			}
			return nil
		})
	}
	u.Processes = nil
	return err
}

func (u *upProcess) firstBlock(t *testing.T) (hash common.Hash) {
	t.Helper()
	client, err := ethclient.Dial(u.Processes[0].RPC)
	must.NoError(t, err)
	defer client.Close()
	networktest.Eventually(t, func() error {
		header, err := client.HeaderByNumber(t.Context(), common.Big1)
		if err == nil {
			hash = header.Hash()
		}
		return err
	})
	return hash
}

// TestUpFailsClearlyAndResumes takes one folder through every way of stopping and of failing to start.
// At the end it must still have its first block.
func TestUpFailsClearlyAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	// A range of its own for the whole test, so that no other network takes it while this one is down.
	basePort, guard, err := network.ClaimPorts()
	must.NoError(t, err)
	defer guard.Close()
	again := []string{"up", "--dir", dir}

	first := startUp(t, dir, "--light", "--ashgrove-block-time", "1s", "--base-port", strconv.Itoa(basePort)).awaitReady(t)
	block, node, signer := first.firstBlock(t), first.Processes[0], first.Processes[2]
	if node.Name != "ashgrove/validator-1" || node.Ledger != "ashgrove" || signer.Name != "signer-1" || signer.URL == "" {
		t.Fatalf("network.json lists %+v", first.Processes)
	}
	refused(t, again, "running already")
	must.NoError(t, syscall.Kill(signer.PID, syscall.SIGSTOP))
	must.NoError(t, first.stop(t, syscall.SIGTERM))

	squatter, err := net.Listen("tcp", strings.TrimPrefix(node.RPC, "http://"))
	must.NoError(t, err)
	refused(t, again, node.Name, "needs port", "in use")
	must.NoError(t, squatter.Close())

	whileDamaged(t, filepath.Join(signer.Dir, "config.toml"), appending("\ncolour = 'red'\n"), func() { refused(t, again, "signer-1 stopped", "config.toml", "colour") })
	whileDamaged(t, filepath.Join(node.Dir, "config.toml"), appending("\n[["), func() { refused(t, again, node.Name+" stopped", "config.toml") })
	whileDamaged(t, filepath.Join(dir, "plan.json"), appending("}"), func() { refused(t, again, "plan.json is damaged") })
	manifests, _ := filepath.Glob(filepath.Join(node.Dir, "data", "chain", "chaindata", "MANIFEST-*"))
	whileDamaged(t, slices.Max(manifests), func([]byte) []byte { return nil }, func() { refused(t, again, node.Name+" stopped", "is unreadable") })

	second := startUp(t, dir).awaitReady(t)
	_ = second.stop(t, syscall.SIGKILL)
	must.NoError(t, os.Remove(filepath.Join(dir, "network.json"))) // a killed supervisor could not

	third := startUp(t, dir).awaitReady(t)
	if resumed := third.firstBlock(t); resumed != block {
		t.Errorf("block 1 was %s, and is now %s", block, resumed)
	}
	must.NoError(t, third.stop(t, syscall.SIGINT))
}

func appending(text string) func([]byte) []byte {
	return func(original []byte) []byte { return slices.Concat(original, []byte(text)) }
}

func whileDamaged(t *testing.T, path string, damage func([]byte) []byte, check func()) {
	t.Helper()
	original, err := os.ReadFile(path)
	must.NoError(t, err)
	must.NoError(t, os.WriteFile(path, damage(original), 0o600))
	check()
	must.NoError(t, os.WriteFile(path, original, 0o600))
}
