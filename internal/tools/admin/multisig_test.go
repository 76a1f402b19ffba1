package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var printedCall = regexp.MustCompile(`chain (\d+)\n +to +(\w+)\n +data +(\w+)`)

// calldata returns the chain, the address and the data of each transaction that --calldata prints.
func (w *world) calldata(task Task, options Options) (printed [][3]string) {
	w.t.Helper()
	var said strings.Builder
	options.Out, options.Calldata = &said, true
	w.Must(Run(w.t.Context(), task, options))
	for _, match := range printedCall.FindAllStringSubmatch(said.String(), -1) {
		printed = append(printed, [3]string(match[1:]))
	}
	if len(printed) == 0 {
		w.t.Fatalf("it said:\n%s", &said)
	}
	return printed
}

// execute returns the name of the error with which a printed transaction reverts, if it does.
func (w *world) execute(from common.Address, printed [3]string) string {
	w.t.Helper()
	ledger := map[string]*evmtest.Node{"1": w.Ashgrove, "2": w.Brindle}[printed[0]]
	err := ledger.Mine(evmtest.Tx{From: from, To: common.HexToAddress(printed[1]), Data: common.FromHex(printed[2])})
	revert, isRevert := errors.AsType[bridge.Revert](err)
	if !isRevert {
		w.Must(err)
	}
	return revert.Name
}

func TestCosignersGetTheSameCalldataAndItRunsOnce(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	for _, c := range []struct {
		task Task
		as   Role
		from common.Address
	}{
		{SetCheckpointSize(w.ends, 77), Guardian, theAdmin}, {Pause(w.ends), Guardian, theGuardian}, {Pause(w.ends), Admin, theAdmin},
		{CancelAll(w.ends), Guardian, theGuardian}, {CancelAll(w.ends), Guardian, theGuardian}, {CancelAll(w.ends), Admin, theAdmin},
	} {
		first := w.calldata(c.task, Options{As: c.as})
		w.Ashgrove.Pass(5)
		w.Brindle.Pass(3)
		if second := w.calldata(c.task, Options{As: c.as}); !slices.Equal(first, second) {
			t.Fatalf("one gets %v, and the other %v", first, second)
		}
		for _, printed := range first {
			if once, twice := w.execute(c.from, printed), w.execute(c.from, printed); once != "" || twice != "AlreadyRan" {
				t.Fatalf("it gives %q, and then %q", once, twice)
			}
		}
	}
}

func TestACosignerOnAnotherDayNamesTheExpiry(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	task := w.refuse(remitter)
	first, expires := w.calldata(task, Options{}), time.Unix(int64(usualExpiry(w.plan(task), w.Brindle.Tip().Time)), 0)
	w.Brindle.Wait(6 * day)
	w.Brindle.Pass(1)
	if !slices.Equal(first, w.calldata(task, Options{Expires: expires})) {
		t.Error("the calldata differs")
	}
	w.Brindle.Wait(2 * day)
	if got := w.execute(theAdmin, first[0]); got != "CommandExpired" {
		t.Errorf("after eight days it gives %q", got)
	}
}

func TestAPreparedCallDoesNotRunAfterALaterOne(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	prepared := w.calldata(w.refuse(remitter), Options{})
	w.carryOut(theAdmin, w.refuse(relative))
	if got := w.execute(theAdmin, prepared[0]); got != "HistoryMoved" {
		t.Errorf("it gives %q", got)
	}
}

// Bug monitor-84.
func TestCosignersOfAForcedResumeGetTheSameCalldata(t *testing.T) {
	w := newDeepWorld(t)
	for i := range 3 {
		if w.Send(protocol.Deposits, remitter, relative, remittance); i == 0 {
			w.Relay()
		}
	}
	w.OnBoth(endpoint.PackPause())
	first := w.calldata(Resume(w.bridge, w.ends[:1], true), Options{})
	w.Give(1)
	w.bridge[protocol.Ashgrove].list(&evmtest.Node{Chain: w.Ashgrove.Chain, Unreadable: func(uint64, common.Hash) bool { return true }})
	w.refuses(Resume(w.bridge, w.ends[:1], false), "audit before resuming")
	if !slices.Equal(first, w.calldata(Resume(w.bridge, w.ends[:1], true), Options{})) {
		t.Error("a cosigner who cannot read the logs gets other calldata")
	}
}

func TestASafeGetsAFileForEachLedgerAndEachSideOfTheTimelock(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	task := Caps(w.ends, bindings.CapLimits{Daily: uint64(9_000_000 * protocol.Unit), RefillSeconds: 1})
	options := Options{Out: io.Discard, SafeDir: filepath.Join(t.TempDir(), "batches")}
	must.NoError(t, Run(t.Context(), task, options))
	if err := Run(t.Context(), task, options); err == nil || !strings.Contains(err.Error(), "does not exist yet") {
		t.Errorf("a folder with an earlier command's files should be refused, got %v", err)
	}

	var got []string
	for _, file := range must.Get(os.ReadDir(options.SafeDir)) {
		var batch safeBatch
		must.NoError(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(options.SafeDir, file.Name()))), &batch))
		for _, call := range batch.Transactions {
			got = append(got, file.Name()+w.execute(theAdmin, [3]string{fmt.Sprint(batch.ChainID), call.To, call.Data.String()}))
		}
	}
	want := []string{"1-ashgrove.json", "2-brindle.json", "3-ashgrove-after-timelock.json", "4-brindle-after-timelock.json"}
	if !slices.Equal(got, want) || len(w.plan(task)) > 0 {
		t.Errorf("the files %q do not do it", got)
	}
}

func TestManyCallsAreSplitIntoCommandsThatFitATransaction(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	var recipients []common.Address
	for i := range 1_000 {
		recipients = append(recipients, common.Address{0xff, byte(i), byte(i >> 8)})
	}
	for _, printed := range w.calldata(w.refuse(recipients...), Options{}) {
		if got := w.execute(theAdmin, printed); got != "" || w.Brindle.Tip().PeakGas > params.MaxTxGas/2 {
			t.Fatalf("a command takes %d gas, and gives %q", w.Brindle.Tip().PeakGas, got)
		}
	}
	if left := w.plan(w.refuse(recipients...)); len(left) > 0 {
		t.Errorf("%d calls are left", len(left))
	}
}
