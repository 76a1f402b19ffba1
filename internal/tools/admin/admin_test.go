package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// These tests run the tasks on the real contracts in memory. lab/e2e runs the commands, and the whole move.

var (
	adminKey, guardianKey = evmtest.Key("admin"), evmtest.Key("the guardian's owner")
	theAdmin, theGuardian = adminKey.Address(), guardianKey.Address()
	newcomer              = common.Address{0xaa}
)

type world struct {
	*audittest.World
	t      *testing.T
	bridge Bridge
	ends   []*Contract
}

// newWorld puts an executor's code at the address of each role's holder. The World's own calls still come straight from that address.
func newWorld(t *testing.T, contracts *audittest.World) *world {
	w := newPlainWorld(t, contracts)
	for _, role := range [][2]common.Address{{audittest.Admin, theAdmin}, {evmtest.Key("guardian").Address(), theGuardian}} {
		for side, executor := range w.candidate(Admin, role[1]).Executors {
			w.Must(w.ledger(protocol.Side(side)).Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(role[0], world.GetCode(executor), 0) }}))
		}
	}
	return w
}

// newPlainWorld leaves the roles with plain accounts, as in the middle of a takeover.
func newPlainWorld(t *testing.T, contracts *audittest.World) *world {
	w := &world{World: contracts, t: t}
	for _, side := range protocol.Sides {
		w.bridge[side] = &Contract{Side: side, End: w.End(side).End, Nodes: ethrpc.NewQuorum(w.End(side).RPC), Fresh: w.Fresh()[side]}
		w.bridge[side].costs = &deploy.Costs{Transaction: 1 << 24, PerEntry: 40_000, Payout: 60_000}
	}
	w.ends = w.bridge[:]
	return w
}

func (w *world) ledger(side protocol.Side) *evmtest.Node { return w.Source(side.Outbound()) }

// candidate creates an account's executors.
func (w *world) candidate(role Role, owner common.Address) Candidate {
	c := Candidate{Role: role, Owner: owner}
	w.Must(w.mine(common.Address{0xde}, w.plan(NewExecutor(w.ends, owner, &c.Executors))...))
	return c
}

func propose(ctx context.Context, task Task) (Proposal, error) {
	proposal, err := task(ctx)
	if err == nil {
		err = proposal.join(ctx)
	}
	return proposal, err
}

// list makes these the contract's nodes.
func (c *Contract) list(nodes ...ethrpc.Client) { c.Nodes = ethrpc.NewQuorum(nodes...) }

func (w *world) plan(task Task) []Call {
	w.t.Helper()
	proposal, err := propose(w.t.Context(), task)
	w.Must(err)
	return proposal.Calls
}

func (w *world) mine(from common.Address, calls ...Call) error {
	commands, err := packFor(from, calls)
	for _, c := range commands {
		ledger := w.ledger(c.contract().Side)
		if to, data := c.encode(1 << 40); to != nil {
			err = errors.Join(err, ledger.Mine(evmtest.Tx{From: from, To: *to, Data: data}))
		} else {
			c.calls[0].created(crypto.CreateAddress(from, ledger.Tip().State.Copy().GetNonce(from)))
			err = errors.Join(err, ledger.Mine(evmtest.Creation(from, data)))
		}
	}
	return err
}

// schedule does what a first run of the command does, and returns the calls that wait for the timelock.
func (w *world) schedule(from common.Address, task Task) []Call {
	w.t.Helper()
	proposal, err := propose(w.t.Context(), task)
	w.Must(err)
	now, later := split(proposal.Calls)
	if len(now) == 0 {
		w.t.Fatal("the task has nothing to send")
	}
	w.Must(w.mine(from, now...))
	if proposal.isStep {
		return w.schedule(from, task)
	} else if len(later) > 0 {
		_, later = split(w.plan(task))
	}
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
	if _, err := propose(w.t.Context(), task); err == nil || !strings.Contains(err.Error(), why) {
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

// withCode adds eth_getCode to a provider.
type withCode struct {
	ethrpc.Client
	node *evmtest.Node
}

func (c withCode) Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error) {
	return c.node.Code(ctx, account, at)
}

// The bridge is a year old and its nodes are pruned, so a command that read its history would fail.
func TestEverySettingIsScheduledShownAndReached(t *testing.T) {
	w := newWorld(t, audittest.NewOld(t))
	for _, contract := range w.ends {
		node := w.ledger(contract.Side)
		contract.list(withCode{evmtest.Pruned(node, new(bridgetest.Meter)), node})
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
		{Candidate{Role: Guardian, Owner: common.Address{0xcc}}.Give(w.ends), "setGuardian " + common.Address{0xcc}.Hex(), "guardian      " + common.Address{0xcc}.Hex()},
		{Candidate{Owner: newcomer}.Give(w.ends), "nominateAdmin " + newcomer.Hex(), "can become the admin"},
	} {
		later := w.schedule(theAdmin, c.task)
		w.shows(c.scheduled)
		w.Must(w.mine(theAdmin, later...))
		if w.shows(c.reached); len(w.plan(c.task)) > 0 {
			t.Errorf("after %s, the task is not done", c.scheduled)
		}
	}
	w.shows("admin         " + theAdmin.Hex())
	w.shows(fmt.Sprintf("can take %s dollars in a day", w.Status(protocol.Ashgrove).Caps().Daily+w.Status(protocol.Brindle).Caps().Daily))
	w.carryOut(newcomer, Candidate{Owner: newcomer}.Accept(w.ends))
}

func TestMistakesAreRefusedBeforeTheTimelock(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	w.refuses(Caps(w.ends, bindings.CapLimits{Burst: uint64(250_000 * protocol.Unit)}), "too low")
	w.refuses(SetConfirmations(w.ends, [3]uint32{3, 2, 4}), "at least as many")
	w.refuses(SetCheckpointSize(w.ends, 0), "at least 1")
	w.refuses(SetPayoutRules(w.bridge, 49_999, nil), "at least 50000")
	w.refuses(SetPayoutRules(w.bridge, 55_000, nil), "payouts would become debts")
	w.refuses(SetPayoutRules(w.bridge, 20_000_000, nil), "releases would stop")
	w.refuses(SetTerms(w.ends, Terms{Minimum: 250_001 * protocol.Unit}), "at most")
	w.refuses(Rotate(w.ends, Rotation{Add: []common.Address{theGuardian}}), "is the guardian")
	w.refuses(Candidate{Owner: theGuardian}.Give(w.ends), "is the guardian")
	w.refuses(Candidate{Role: Guardian, Owner: evmtest.Key(0).Address()}.Give(w.ends), "none of those")
	w.refuses(Candidate{Owner: newcomer}.Accept(w.ends), "neither nominated nor proposed")
}

func TestSettingsThatWouldStopEveryTransferAreRefused(t *testing.T) {
	w := newWorld(t, audittest.NewOld(t))
	for _, contract := range w.ends {
		node := w.ledger(contract.Side)
		contract.list(withCode{evmtest.Pruned(node, new(bridgetest.Meter)), node})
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
	w.OnBoth(endpoint.PackPause())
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
	return Replacement{w.candidate(role, newcomer), time.Unix(int64(w.Ashgrove.Tip().Time), 0).Add(lasting)}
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
		w.refuses(p.Accept(w.ends), "too early")
		w.Ashgrove.Pass(1)
		w.Brindle.Pass(1)
		w.carryOut(newcomer, p.Accept(w.ends))
	}
}

// A stolen admin fills the schedule after the gas has been estimated for one change.
func TestAFloodCannotRunACancellationOrAnAcceptanceOutOfGas(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	w.Ashgrove.Rules.AmsterdamTime = new(w.Ashgrove.Tip().Time + 1) // Every write costs more than under Osaka.
	w.ends = w.ends[:1]
	p := w.replacement(Admin, time.Hour)
	w.carryOut(theGuardian, p.Propose(w.ends, w.endorse(p, 0, 1, 2)))
	for _, c := range []struct {
		from common.Address
		task Task
	}{{theGuardian, CancelAll(w.ends)}, {newcomer, Candidate{Owner: newcomer}.Accept(w.ends)}} {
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
		w.Must(w.Govern(protocol.Payouts, governance.PackSchedule(target, data)))
	}
	vault := audittest.Deployment.Ashgrove.Bridge
	schedule(vault, []byte{1})
	schedule(vault, governance.PackNominateAdmin(newcomer)[:9])
	schedule(newcomer, inbox.PackSetCheckpointSize(5))
	w.shows("the unknown function 0x01000000")
	w.shows("nominateAdmin, whose arguments cannot be read")
	w.shows("setCheckpointSize size=5, on another contract, " + newcomer.Hex())
	w.Ashgrove.Hide = func(types.Log) bool { return true }
	w.shows("setCheckpointSize, on another contract")
}

// A thief has the admin's key and three signers' keys. Only the guardian's standing proposal keeps it from removing the guardian.
func TestAProposalIsRenewedBeforeItLapses(t *testing.T) {
	const week = 7 * 24 * time.Hour
	w := newWorld(t, audittest.New(t))
	w.ends = w.ends[:1]
	pass := func(d time.Duration) { w.Ashgrove.Wait(uint64(d / time.Second)); w.Ashgrove.Pass(1) }
	heir := w.candidate(Admin, newcomer)
	propose := func(from common.Address, candidate Candidate) Task {
		p := w.replacement(candidate.Role, time.Hour)
		p.Candidate = candidate
		task := p.Propose(w.ends, w.endorse(p, 0, 1, 2))
		w.carryOut(from, task)
		return task
	}
	first, thief := propose(theGuardian, heir), common.Address{0xee}
	pass(week)
	propose(theAdmin, w.candidate(Guardian, thief))
	if left := w.plan(first); len(left) > 0 {
		t.Errorf("with the endorsements that it has used, it wants to %s", left[0].Summary)
	}

	renewal := w.replacement(Admin, time.Hour)
	renewal.Candidate = heir
	w.refuses(renewal.Propose(w.ends, w.endorse(renewal, 0, 1)), "the endorsements of 2")
	propose(theGuardian, heir)
	pass(week + time.Hour)
	if w.mine(thief, w.plan(Candidate{Role: Guardian, Owner: thief}.Accept(w.ends))...) == nil {
		t.Error("the thief has become the guardian")
	}
}
