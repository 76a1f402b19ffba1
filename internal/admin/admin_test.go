package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

// These tests run the tasks on the real contracts in memory. lab/e2e runs the commands, and the whole move.

var (
	theAdmin, theGuardian = audittest.Admin, evmtest.Key("guardian").Address()
	newcomer              = common.Address{0xaa}
)

type world struct {
	*audittest.World
	t      *testing.T
	bridge Bridge
	ends   []*Contract
}

func newWorld(t *testing.T, contracts *audittest.World) *world {
	w := &world{World: contracts, t: t}
	for _, side := range protocol.Sides {
		w.bridge[side] = &Contract{Side: side, End: w.End(side).End, Nodes: ethrpc.NewQuorum(w.End(side).RPC), Fresh: w.Fresh()[side]}
	}
	w.ends = w.bridge[:]
	return w
}

// list makes these the contract's nodes.
func (c *Contract) list(nodes ...ethrpc.Client) { c.Nodes = ethrpc.NewQuorum(nodes...) }

func (w *world) plan(task Task) []Call {
	w.t.Helper()
	proposal, err := task(w.t.Context())
	w.Must(err)
	return proposal.Calls
}

func (w *world) mine(from common.Address, calls ...Call) (err error) {
	for _, call := range calls {
		err = errors.Join(err, w.Source(call.Contract.Side.Outbound()).Mine(evmtest.Tx{From: from, To: call.To, Data: call.Data}))
	}
	return err
}

// schedule does what a first run of the command does, and returns the calls that wait for the timelock.
func (w *world) schedule(from common.Address, task Task) []Call {
	w.t.Helper()
	now, later := split(w.plan(task))
	if len(now) == 0 {
		w.t.Fatal("the task has nothing to send")
	}
	w.Must(w.mine(from, now...))
	return later
}

// carryOut runs a task to its end, after which it must have nothing left to do.
func (w *world) carryOut(from common.Address, task Task) {
	w.t.Helper()
	w.Must(w.mine(from, w.schedule(from, task)...))
	if left := w.plan(task); len(left) > 0 {
		w.t.Fatalf("the task still wants to %s", left[0].Summary)
	}
}

func (w *world) refuses(task Task, why string) {
	w.t.Helper()
	if _, err := task(w.t.Context()); err == nil || !strings.Contains(err.Error(), why) {
		w.t.Errorf("want a refusal that says %q, got %v", why, err)
	}
}

func (w *world) shows(text string) {
	w.t.Helper()
	var out strings.Builder
	if w.Must(Status(w.t.Context(), w.ends, &out)); !strings.Contains(out.String(), text) {
		w.t.Errorf("the status lacks %q:\n%s", text, &out)
	}
}

// The bridge is a year old and its nodes are pruned, so a command that read its history would fail.
func TestEverySettingIsScheduledShownAndReached(t *testing.T) {
	w := newWorld(t, audittest.NewOld(t))
	for _, contract := range w.ends {
		contract.list(evmtest.Pruned(w.Source(contract.Side.Outbound()), new(bridgetest.Meter)))
	}
	const million = uint64(1_000_000 * protocol.Unit)
	w.carryOut(theAdmin, Caps(w.ends, bindings.CapLimits{Daily: 9 * million, Burst: 2 * million, RefillSeconds: 60}))
	for _, c := range []struct {
		task               Task
		scheduled, reached string
	}{
		{Caps(w.ends, bindings.CapLimits{RefillSeconds: 30}), "setCaps daily=9000000 burst=2000000 refillSeconds=30", "caps          9000000 a day, and bursts of 2000000 that refill in 30 s"},
		{Caps(w.ends, bindings.CapLimits{Daily: 8 * million, Burst: 3 * million}), "caps          8000000 a day, and bursts of 2000000", "bursts of 3000000"},
		{SetConfirmations(w.ends, [3]uint32{2, 5, 9}), "setConfirmations newConfirmations=[2, 5, 9]", "after [2 5 9] confirmations"},
		{SetCheckpointSize(w.ends, 77), "setCheckpointSize size=77", "checkpoints of 77 entries"},
		{SetPayoutRules(w.bridge, 300_000, nil), "setPayoutRules gas=300000", "300000 gas for the token, and the probe on"},
		{SetPayoutRules(w.bridge, 0, new(false)), "setPayoutRules gas=300000", "300000 gas for the token, and the probe off"},
		{SetTerms(w.ends, Terms{FeesGwei: &[3]uint64{1, 2, 3}, FeeRecipient: newcomer}), "setTerms minimum=0.000001", "[1 2 3] gwei by lane for " + newcomer.Hex()},
		{SetTerms(w.ends, Terms{Minimum: 5 * protocol.Unit}), "setTerms minimum=5", "at least 5 a transfer, and fees of [1 2 3]"},
		{Rotate(w.ends, Rotation{Add: []common.Address{{0xbb}}}), "setSigners newSigners=[", common.Address{0xbb}.Hex()},
		{SetGuardian(w.ends, common.Address{0xcc}), "setGuardian newGuardian=" + common.Address{0xcc}.Hex(), "guardian      " + common.Address{0xcc}.Hex()},
		{NominateAdmin(w.ends, newcomer), "nominateAdmin nominee=" + newcomer.Hex(), "can become the admin"},
	} {
		later := w.schedule(theAdmin, c.task)
		w.shows(c.scheduled)
		w.Must(w.mine(theAdmin, later...))
		if w.shows(c.reached); len(w.plan(c.task)) > 0 {
			t.Errorf("after %s, the task is not done", c.scheduled)
		}
	}
	w.shows("admin         " + theAdmin.Hex())
	w.carryOut(newcomer, Accept(w.ends, Admin, newcomer))
}

func TestMistakesAreRefusedBeforeTheTimelock(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	w.refuses(Caps(w.ends, bindings.CapLimits{Burst: uint64(250_000 * protocol.Unit)}), "too low")
	w.refuses(SetConfirmations(w.ends, [3]uint32{3, 2, 4}), "at least as many")
	w.refuses(SetCheckpointSize(w.ends, 0), "at least 1")
	w.refuses(SetPayoutRules(w.bridge, 49_999, nil), "at least 50000")
	w.refuses(SetTerms(w.ends, Terms{Minimum: 250_001 * protocol.Unit}), "at most")
	w.refuses(Rotate(w.ends, Rotation{Add: []common.Address{theGuardian}}), "is the guardian")
	w.refuses(NominateAdmin(w.ends, theGuardian), "is the guardian")
	w.refuses(SetGuardian(w.ends, evmtest.Key(0).Address()), "none of those")
	w.refuses(Accept(w.ends, Admin, newcomer), "neither nominated nor proposed")
}

func TestSettingsThatWouldStopEveryTransferAreRefused(t *testing.T) {
	w := newWorld(t, audittest.NewOld(t))
	for _, contract := range w.ends {
		contract.list(evmtest.Pruned(w.Source(contract.Side.Outbound()), new(bridgetest.Meter)))
	}
	w.refuses(SetConfirmations(w.ends, [3]uint32{3, 4, 140}), "need the state of 172 blocks")
	w.refuses(SetCheckpointSize(w.ends, 2_000), "fits no transaction")
	w.carryOut(theAdmin, SetConfirmations(w.ends, [3]uint32{3, 4, 90}))
}

func TestALapsedChangeIsScheduledAgain(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	w.schedule(theAdmin, SetCheckpointSize(w.ends, 77))
	w.Ashgrove.Wait(grace + 2)
	w.Ashgrove.Pass(1)
	w.Brindle.Pass(1)
	w.shows("lapsed: setCheckpointSize size=77")
	w.carryOut(theAdmin, SetCheckpointSize(w.ends, 77))
}

func TestAResumeEndsOnlyThePauseThatItWasMadeFor(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	w.schedule(theAdmin, Pause(w.ends))
	signedEarlier := w.plan(Resume(w.bridge, w.ends, true))
	w.schedule(theAdmin, Pause(w.ends))
	if err := w.mine(theAdmin, signedEarlier...); err == nil || !strings.Contains(err.Error(), "WrongPause(1, 2)") {
		t.Errorf("a resume from before the second pause gave %v", err)
	}
	w.carryOut(theAdmin, Resume(w.bridge, w.ends, false))
}

func (w *world) endorse(p Replacement, signers ...any) (endorsements []protocol.Signature) {
	w.t.Helper()
	statements, err := p.Statements(w.t.Context(), w.ends)
	w.Must(err)
	for _, statement := range statements {
		for _, name := range signers {
			signature, err := statement.Sign(evmtest.Key(name))
			w.Must(err)
			endorsements = append(endorsements, signature)
		}
	}
	return endorsements
}

func (w *world) replacement(role Role, lasting time.Duration) Replacement {
	return Replacement{role, newcomer, time.Unix(int64(w.Ashgrove.Tip().Time), 0).Add(lasting)}
}

func TestAQuorumReplacesEitherRole(t *testing.T) {
	for role, proposer := range map[Role]common.Address{Admin: theGuardian, Guardian: theAdmin} {
		w := newWorld(t, audittest.New(t))
		p := w.replacement(role, time.Hour)
		w.refuses(w.replacement(role, 15*24*time.Hour).Propose(w.ends, nil), "within 14 days")
		// A repeated signer, an endorsement of something else and a malformed one neither count nor spoil the rest.
		noise := append(w.endorse(p, 0, 1, 1), append(w.endorse(w.replacement(role, time.Minute), 2), protocol.Signature{})...)
		w.refuses(p.Propose(w.ends, noise), "the endorsements of 2")

		endorsements := append(noise, w.endorse(p, 2)...)
		w.carryOut(proposer, p.Propose(w.ends, endorsements))
		w.carryOut(proposer, Withdraw(w.ends, role))
		w.refuses(p.Propose(w.ends, endorsements), "the endorsements of 0")

		w.carryOut(proposer, p.Propose(w.ends, w.endorse(p, 0, 1, 2)))
		w.refuses(Accept(w.ends, role, newcomer), "too early")
		w.Ashgrove.Pass(1)
		w.Brindle.Pass(1)
		w.carryOut(newcomer, Accept(w.ends, role, newcomer))
	}
}

// A stolen admin fills the schedule after the gas has been estimated for one change.
func TestAFloodCannotRunACancellationOrAnAcceptanceOutOfGas(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	w.ends = w.ends[:1]
	p := w.replacement(Admin, time.Hour)
	w.carryOut(theGuardian, p.Propose(w.ends, w.endorse(p, 0, 1, 2)))
	for _, c := range []struct {
		from common.Address
		task Task
	}{{theGuardian, CancelAll(w.ends)}, {newcomer, Accept(w.ends, Admin, newcomer)}} {
		w.schedule(theAdmin, SetCheckpointSize(w.ends, 1))
		call := w.plan(c.task)[0]
		for size := range uint32(63) {
			w.schedule(theAdmin, SetCheckpointSize(w.ends, 2+size))
		}
		w.Must(w.mine(c.from, call))
		if needed := w.Ashgrove.Tip().PeakGas; call.MinGas < needed+needed/4 {
			t.Errorf("to %s took %d gas, and it is sent with %d", call.Summary, needed, call.MinGas)
		}
	}
}

func TestAChangeIsListedEvenIfItCannotBeDecoded(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	schedule := func(target common.Address, data []byte) {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: theAdmin, To: w.Status(protocol.Ashgrove).Governance, Data: governance.PackSchedule(target, data)}))
	}
	vault := audittest.Deployment.Ashgrove.Bridge
	schedule(vault, []byte{1})
	schedule(vault, endpoint.PackClose(newcomer)[:9])
	schedule(newcomer, endpoint.PackSetCheckpointSize(5))
	w.shows("the unknown function 0x01000000")
	w.shows("close, whose arguments cannot be read")
	w.shows("setCheckpointSize size=5, on another contract, " + newcomer.Hex())
	w.Ashgrove.Hide = func(types.Log) bool { return true }
	w.shows("setCheckpointSize, on another contract")
}

func TestTheHandoverDigestIsTheContracts(t *testing.T) {
	w := newWorld(t, audittest.New(t, newcomer))
	w.Send(protocol.Deposits, newcomer, newcomer, 5*protocol.Unit)
	w.Relay()
	for _, contract := range w.ends {
		r := contract.read(t.Context())
		want := view(r, r.endpoint(), endpoint.PackHandoverDigest(), endpoint.UnpackHandoverDigest)
		if must.NoError(t, r.err); r.handoverStatement().Digest != want {
			t.Errorf("%s: the digest differs", contract.Side)
		}
	}
}

func TestAClosingCountsOnlyOnceItIsFinalOnBothLedgers(t *testing.T) {
	t.Run("by confirmations", func(t *testing.T) { closeWithFinality(t, audittest.NewDeep(t, [3]uint32{2, 3, 9}, newcomer)) })
	t.Run("by a tag", func(t *testing.T) { closeWithFinality(t, audittest.NewTagged(t, newcomer)) })
}

func closeWithFinality(t *testing.T, contracts *audittest.World) {
	w := newWorld(t, contracts)
	pass := func(ledger *evmtest.Node, blocks int) {
		ledger.Pass(blocks)
		ledger.Finalized = ledger.Tip().Number - 8
	}
	move := Move{From: w.bridge, To: audittest.Deployment}
	closeToNew := func(side protocol.Side, deployer common.Address) {
		settings := audittest.Settings(side, [3]uint32{1, 1, 1})
		settings.Predecessor = audittest.Deployment.End(side).Bridge
		w.Must(w.Source(side.Outbound()).Mine(evmtest.Creation(deployer, settings.CreationCode(move.To.Route(side.Outbound())))))
		w.Must(w.Execute(side.Inbound(), endpoint.PackClose(crypto.CreateAddress(deployer, 0))))
	}
	move.To.Ashgrove.Bridge, move.To.Brindle.Bridge = crypto.CreateAddress(common.Address{1}, 0), crypto.CreateAddress(common.Address{1}, 0)
	w.Send(protocol.Deposits, newcomer, newcomer, 5*protocol.Unit)
	closeToNew(protocol.Ashgrove, common.Address{1})
	w.refuses(move.Drained(), "brindle is not closed")
	closeToNew(protocol.Brindle, common.Address{1})
	pass(w.Ashgrove, 9)
	pass(w.Brindle, 9)
	w.refuses(move.Drained(), "yet to be delivered")

	w.Relay()
	pass(w.Brindle, 7)
	w.refuses(move.Drained(), "not yet with finality")
	pass(w.Brindle, 1)
	w.plan(move.Drained())

	// Closing again changes what the signers sign, even if it names the same successor.
	w.Must(w.Execute(protocol.Payouts, endpoint.PackClose(move.To.Ashgrove.Bridge)))
	w.refuses(move.Drained(), "not yet with finality")
	closedAt := w.Ashgrove.Tip().Number
	w.Ashgrove.Hide = func(log types.Log) bool { return log.BlockNumber == closedAt }
	if _, err := move.Drained()(t.Context()); err == nil {
		t.Error("a closing whose log the node leaves out was taken for final")
	}
}

func TestOnlyAClosedAndDrainedBridgeIsEndorsed(t *testing.T) {
	successor := protocol.Deployment{Ashgrove: protocol.End{Bridge: common.Address{1}}, Brindle: protocol.End{Bridge: common.Address{2}}}
	for want, change := range map[string]func(*bridge.Status){
		"":                        func(s *bridge.Status) { s.Phase = uint8(bridge.Retired) },
		"is not closed":           func(s *bridge.Status) { s.Phase = uint8(bridge.Open) },
		"as its successor":        func(s *bridge.Status) { s.Successor = newcomer },
		"yet to be delivered":     func(s *bridge.Status) { s.Outbox[2].Count++ },
		"does not show":           func(s *bridge.Status) { s.Cursors[1].Count++ },
		"consumed other entries ": func(s *bridge.Status) { s.Cursors[0].Hash[0]++ },
	} {
		for _, side := range protocol.Sides {
			lanes := [3]bindings.Tally{{Count: 7, Value: big.NewInt(7)}}
			var ends [2]bridge.Status
			for i := range ends {
				ends[i] = bridge.Status{Phase: uint8(bridge.Closed), Successor: successor.End(protocol.Side(i)).Bridge, Outbox: lanes, Cursors: lanes}
			}
			change(&ends[side])
			if err := checkDrained(ends, successor); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%s: want %q, got %v", side, want, err)
			}
		}
	}
}

func TestASafeGetsAFileForEachLedgerAndEachSideOfTheTimelock(t *testing.T) {
	vault, minter := &Contract{Side: protocol.Ashgrove}, &Contract{Side: protocol.Brindle}
	vault.ChainID, minter.ChainID = 1, 10
	task := func(context.Context) (Proposal, error) {
		return Proposal{Calls: []Call{
			{Contract: vault, Data: []byte{1}}, {Contract: vault, Data: []byte{2}},
			{Contract: minter, Data: []byte{3}, timelock: &timelock{}},
			{Contract: vault, Data: []byte{4}, timelock: &timelock{readyAt: 1}}, // It is scheduled already.
		}}, nil
	}
	options := Options{Out: io.Discard, SafeDir: filepath.Join(t.TempDir(), "batches")}
	must.NoError(t, Run(t.Context(), task, options))

	var got []string
	files, err := os.ReadDir(options.SafeDir)
	must.NoError(t, err)
	for _, file := range files {
		var batch safeBatch
		text, err := os.ReadFile(filepath.Join(options.SafeDir, file.Name()))
		must.NoError(t, errors.Join(err, json.Unmarshal(text, &batch)))
		for _, call := range batch.Transactions {
			got = append(got, fmt.Sprint(file.Name(), " ", batch.ChainID, " ", call.Data))
		}
	}
	want := []string{
		"1-ashgrove.json 1 0x01", "1-ashgrove.json 1 0x02",
		fmt.Sprintf("2-brindle.json 10 %#x", governance.PackSchedule(common.Address{}, []byte{3})),
		"3-brindle-after-timelock.json 10 0x03", "4-ashgrove-after-timelock.json 1 0x04",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if err := Run(t.Context(), task, options); err == nil || !strings.Contains(err.Error(), "does not exist yet") {
		t.Errorf("a folder with an earlier command's files should be refused, got %v", err)
	}
}

// A thief has the admin's key and three signers' keys. Only the guardian's standing proposal keeps it from removing the guardian.
func TestAProposalIsRenewedBeforeItLapses(t *testing.T) {
	const week = 7 * 24 * time.Hour
	w := newWorld(t, audittest.New(t))
	w.ends = w.ends[:1]
	pass := func(d time.Duration) { w.Ashgrove.Wait(uint64(d / time.Second)); w.Ashgrove.Pass(1) }
	propose := func(role Role, from, account common.Address) Task {
		p := w.replacement(role, time.Hour)
		p.Account = account
		task := p.Propose(w.ends, w.endorse(p, 0, 1, 2))
		w.carryOut(from, task)
		return task
	}
	first, thief := propose(Admin, theGuardian, newcomer), common.Address{0xee}
	pass(week)
	propose(Guardian, theAdmin, thief)
	if left := w.plan(first); len(left) > 0 {
		t.Errorf("with the endorsements that it has used, it wants to %s", left[0].Summary)
	}

	renewal := w.replacement(Admin, time.Hour)
	w.refuses(renewal.Propose(w.ends, w.endorse(renewal, 0, 1)), "the endorsements of 2")
	propose(Admin, theGuardian, newcomer)
	pass(week + time.Hour)
	if w.mine(thief, w.plan(Accept(w.ends, Guardian, thief))...) == nil {
		t.Error("the thief has become the guardian")
	}
}
