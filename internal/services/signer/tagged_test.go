package signer

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// taggedWorld is the real contracts on two chains that are final by a tag.
type taggedWorld struct {
	*testing.T
	now    time.Time
	route  protocol.Leg
	chains [2]*evmtest.Chain
	random *rand.Rand
}

var depositor = common.Address{0xb}

func newTaggedWorld(t *testing.T) *taggedWorld { return worldWithTags(t, protocol.TagFinalized) }

func worldWithTags(t *testing.T, destination protocol.FinalityTag) *taggedWorld {
	t.Parallel()
	admin, dollar := common.Address{0xa}, bindings.NewDollarToken()
	d := evmtest.Deployment(admin, 1, 2)
	w := &taggedWorld{T: t, now: time.Unix(1_800_000_000, 0), route: d.Leg(protocol.Deposits), random: rand.New(rand.NewPCG(1, 2))}
	setup := [2][]evmtest.Tx{{
		{From: admin, To: d.Ashgrove.Token, Data: dollar.PackMint(depositor, big.NewInt(1e18))},
		{From: depositor, To: d.Ashgrove.Token, Data: dollar.PackApprove(d.Ashgrove.Bridge, big.NewInt(1e18))},
	}}
	for _, side := range protocol.Sides {
		settings := evmtest.Settings(side, admin, evmtest.Addresses(testKey, evmtest.Key(2), evmtest.Key(3)))
		settings.FinalityTag, settings.CheckpointSize = [2]protocol.FinalityTag{protocol.TagFinalized, destination}[side], 16
		w.chains[side] = evmtest.NewChain(d.End(side).ChainID, &w.now)
		must.Do(w.chains[side].Deploy(d.Leg(side.Outbound()), admin, admin, settings, setup[side]...))
	}
	return w
}

// mine adds blocks with up to two deposits each, most of them in lane 0.
func (w *taggedWorld) mine(blocks int) {
	for range blocks {
		for range w.random.IntN(3) {
			dollars := []int64{10, 20, 30, 40, 50, 60, 2_000, 100_000}[w.random.IntN(8)]
			order := bindings.IVaultDeposit{Recipient: depositor, Amount: big.NewInt(dollars * 1e6)}
			w.chains[0].Submit(evmtest.Tx{From: depositor, To: w.route.Source.Bridge, Data: bridge.Endpoint.PackDeposit(order)})
		}
		w.chains[0].Pass(1)
	}
	w.chains[1].Pass(1)
}

func (w *taggedWorld) outbox(block uint64) protocol.Checkpoint {
	source := bridge.Bridge{RPC: &evmtest.Node{Chain: w.chains[0]}, End: w.route.Source}
	return must.Get(source.Status(w.Context(), w.chains[0].At(block).Hash)).Sent()
}

// start returns a signer whose nodes keep 128 states, and report the tag so many blocks late.
func (w *taggedWorld) start(tagLag uint64, store Store, meter *bridgetest.Meter) *Attester {
	source := bridgetest.Hosted(&evmtest.Node{Chain: w.chains[0], KeepsStates: 128, TagLag: tagLag}, 50*time.Millisecond, meter)
	return NewAttester(w.route, source, &evmtest.Node{Chain: w.chains[1], KeepsStates: 128}, testKey, store, time.Hour)
}

// catchUp steps a signer until it has nothing more to do, and returns its feed.
func (w *taggedWorld) catchUp(a *Attester) (page protocol.Page, err error) {
	for more := true; more; more = a.moreToSign || (err == nil && a.unread() > 0) {
		err = errors.Join(a.Settle(w.Context()), a.ReadLogs(w.Context()), a.Step(w.Context(), w.now))
	}
	return a.Feed().Page(protocol.FeedQuery{Lanes: new([protocol.Lanes]uint64)}), err
}

// One signer sees every head, one has a late tag and misses heads, and one has a later tag and is restarted with no disk.
func TestSignersWhoseTagsDifferAgreeAndSignNothingThatAReorgOf500BlocksRemoves(t *testing.T) {
	w, meter := newTaggedWorld(t), new(bridgetest.Meter)
	chain, veteran, sleeper := w.chains[0], w.start(0, memoryStore{}, meter), w.start(7, memoryStore{}, meter)
	follow := func(blocks int) {
		for range blocks {
			w.mine(1)
			must.Get(w.catchUp(veteran))
		}
	}
	var signed []protocol.SignedCheckpoint
	for _, finalized := range []uint64{100, 100, 129, 300} { // The tag stalls once.
		follow(int(finalized + 520 - chain.Tip().Number))
		chain.Finalized = finalized
		votes := map[protocol.Checkpoint]int{}
		for i, a := range []*Attester{veteran, sleeper, w.start(20, memoryStore{}, meter)} {
			*meter = bridgetest.Meter{}
			page := must.Get(w.catchUp(a))
			if want := w.outbox(finalized - []uint64{0, 7, 20}[i]); page.Checkpoints[len(page.Checkpoints)-1].Lanes != want {
				t.Fatalf("signer %d has signed %v, and its tag is at %s", i, page.Checkpoints, want)
			} else if uint64(len(page.LaneCheckpoints)) != want[0].Count/16+want[1].Count/16+want[2].Count/16 {
				t.Fatalf("signer %d has %d lane checkpoints for %s", i, len(page.LaneCheckpoints), want)
			}
			t.Logf("tag at %d: signer %d took %d requests and %s", finalized, i, meter.Requests, meter.Elapsed)
			for _, s := range page.Checkpoints {
				votes[s.Lanes]++
			}
			signed = append(append(signed, page.Checkpoints...), page.LaneCheckpoints...)
		}
		agreed := false
		for checkpoint, count := range votes {
			agreed = agreed || (count == 3 && w.outbox(finalized-60).Within(checkpoint))
		}
		if !agreed {
			t.Fatalf("with the tag at %d, the signers share no recent checkpoint: %v", finalized, votes)
		}
		chain.Reorg(500, false)
	}

	truth := map[protocol.Position]bool{{}: true}
	for lane, position := range w.route.Origin() {
		truth[position] = true
		for _, block := range chain.Blocks[:chain.Finalized+1] {
			for _, log := range block.Logs {
				if run, err := (bridge.Bridge{End: w.route.Source}).ParseQueued(&log); err == nil && run.Lane == lane {
					truth[run.End] = true
				}
			}
		}
	}
	for _, s := range signed {
		if !truth[s.Lanes[0]] || !truth[s.Lanes[1]] || !truth[s.Lanes[2]] {
			t.Fatalf("%s was signed, and is not final", s.Lanes)
		}
	}
}

func TestATagThatGoesBackDelaysASignerAndOneThatChangesHistoryHaltsIt(t *testing.T) {
	w := newTaggedWorld(t)
	chain, a := w.chains[0], w.start(0, memoryStore{}, new(bridgetest.Meter))
	w.mine(100)
	expect := func(finalized uint64, state protocol.SignerState) protocol.Page {
		t.Helper()
		chain.Finalized = finalized
		page, _ := w.catchUp(a)
		if page.State != state {
			t.Fatalf("with the tag at %d the signer is %s: %s", finalized, page.State, page.Reason)
		}
		return page
	}
	// A node that calls its head final does not get around the last lane's 32 confirmations.
	if page := expect(100, protocol.Signing); page.Checkpoints[len(page.Checkpoints)-1].Lanes != w.outbox(69) {
		t.Fatalf("signed %v", page.Checkpoints)
	}
	expect(50, protocol.Abstaining)
	expect(70, protocol.Signing)
	chain.Rewind(40)
	w.mine(90)
	expect(90, protocol.Halted)
}

// The destination's time stays a minute behind, and the three signers never see the same tag.
func TestUnderTheSourcesTagSignersWaitForTheDestinationAndStillAgree(t *testing.T) {
	w := worldWithTags(t, protocol.NoTag)
	source, destination := w.chains[0], w.chains[1]
	var signers []*Attester
	for lag := range uint64(3) {
		signers = append(signers, w.start(lag, FileStore{Dir: t.TempDir(), Route: w.route}, new(bridgetest.Meter)))
	}
	const behind, tagLag = 50, 40
	for round := range uint64(20) {
		for range 8 {
			order := bindings.IVaultDeposit{Recipient: depositor, Amount: big.NewInt(1e7)}
			source.Submit(evmtest.Tx{From: depositor, To: w.route.Source.Bridge, Data: bridge.Endpoint.PackDeposit(order)})
			source.Pass(1)
		}
		head := source.Tip().Number
		source.Finalized = head - min(head, tagLag)
		reached := max(head, behind+1) - behind
		for range 4 {
			destination.MinePending(max(source.At(reached).Time-protocol.MaxLead, destination.Tip().Time))
		}
		signed, agreed := map[protocol.Checkpoint]int{}, uint64(0)
		for _, a := range signers {
			page, _ := w.catchUp(a)
			for _, c := range slices.Concat(page.Checkpoints, page.LaneCheckpoints) {
				if c.Lanes.Total() > w.outbox(max(reached, tagLag+1)-tagLag).Total() {
					t.Fatalf("in round %d, %s was signed ahead of the destination", round, c.Lanes)
				}
			}
			for _, c := range page.Checkpoints {
				if signed[c.Lanes]++; signed[c.Lanes] == len(signers) {
					agreed = max(agreed, c.Lanes.Total())
				}
			}
		}
		if reached > tagLag+16 && agreed < w.outbox(reached-tagLag-16).Total() {
			t.Fatalf("in round %d, they agree on only %d deposits", round, agreed)
		}
	}
}

// logless is a node that fails every query of logs.
type logless struct{ ethrpc.Client }

func (logless) Logs(context.Context, ethereum.FilterQuery) ([]types.Log, error) {
	return nil, errors.New("timeout")
}

// The nodes keep every state, so only lane checkpoints need their logs. No two of them report the same tag.
func TestUnderATagMissingLogsDelayOnlyLaneCheckpoints(t *testing.T) {
	w := newTaggedWorld(t)
	w.mine(150)
	w.chains[0].Finalized = 110
	votes := map[protocol.Checkpoint]int{}
	var signers []*Attester
	for _, lag := range []uint64{0, 5, 10} {
		source := logless{&evmtest.Node{Chain: w.chains[0], TagLag: lag}}
		signers = append(signers, NewAttester(w.route, source, &evmtest.Node{Chain: w.chains[1]}, testKey, memoryStore{}, time.Hour))
	}
	for range 10 {
		w.mine(20)
		w.chains[0].Finalized += 20
		for _, a := range signers {
			for range 3 {
				_, _ = w.catchUp(a)
			}
		}
	}
	agreed := uint64(0)
	for _, a := range signers {
		page, err := w.catchUp(a)
		if err == nil || page.State != protocol.Abstaining {
			t.Fatalf("without logs it is %s", page.State)
		}
		for _, s := range page.Checkpoints {
			if votes[s.Lanes]++; votes[s.Lanes] == len(signers) {
				agreed = max(agreed, s.Lanes.Total())
			}
		}
	}
	if want := w.outbox(w.chains[0].Finalized - 30).Total(); agreed < want {
		t.Fatalf("they agree on %d deposits, want at least %d", agreed, want)
	}
}

// finalizing is a scripted ledger whose tag is at a given height.
type finalizing struct {
	ethrpc.Client
	tag uint64
}

func (f *finalizing) HeaderByTag(ctx context.Context, _ string) (ethrpc.Header, error) {
	return f.HeaderByNumber(ctx, f.tag)
}

// A reorg removes a repair, and the tag passes its height before the node has announced the new head.
func TestATagOfAnotherBranchMakesNoRepairFinal(t *testing.T) {
	w := newWorld(t)
	w.destination.Status.FinalityTag = uint8(protocol.TagFinalized)
	tagged := &finalizing{Client: w.destination}
	node := &subscribed{tagged, w.destination.Idle(1)}
	w.attester = NewAttester(testRoute, w.source, node, testKey, w.disk, maxHeadAge)
	w.deposit()
	w.expect(protocol.Signing, 1)
	w.source.Rewind(3)
	w.source.Mine(20)
	w.source.Idle(3)
	w.expect(protocol.Halted)

	repair := func() {
		w.destination.Status.Epoch, w.destination.Status.RepairedAt = 1, w.destination.Idle(0).Number+1
		node.head = w.destination.Idle(10)
	}
	repair()
	w.expect(protocol.Halted)
	w.destination.Rewind(10)
	w.destination.Status.Epoch, w.destination.Status.RepairedAt = 0, 0
	tagged.tag = w.destination.Idle(11).Number
	w.expect(protocol.Halted)

	repair()
	tagged.tag = node.head.Number
	w.expect(protocol.Signing, 1)
}

// balanced is a load balancer that sends requests for a tag to one node, and all others to another.
type balanced struct {
	ethrpc.Client
	tagged ethrpc.Header
}

func (b *balanced) HeaderByTag(context.Context, string) (ethrpc.Header, error) { return b.tagged, nil }

// The tag is past the repair's height, on a branch that only one of the nodes behind the URL has seen.
func TestATagOfAnotherBranchMakesNoRepairFinalBehindALoadBalancer(t *testing.T) {
	w := newWorld(t)
	w.destination.Status.FinalityTag = uint8(protocol.TagFinalized)
	node := &balanced{w.destination, w.destination.Idle(1)}
	w.attester = NewAttester(testRoute, w.source, node, testKey, w.disk, maxHeadAge)
	w.deposit()
	w.expect(protocol.Signing, 1)
	w.source.Rewind(3)
	w.source.Mine(20)
	w.source.Idle(3)
	w.expect(protocol.Halted)

	node.tagged = w.destination.Idle(5)
	w.destination.Rewind(5)
	w.destination.Status.Epoch, w.destination.Status.RepairedAt = 1, w.destination.Idle(0).Number+1
	own := w.destination.Idle(5)
	w.destination.Idle(5)
	w.expect(protocol.Halted)

	node.tagged = own
	w.expect(protocol.Signing, 1)
}

// The node keeps 128 states and fails every query of logs, so it cannot give the older shared blocks.
func TestSharedBlocksThatCannotBeReadAreNotAskedForInABusyLoop(t *testing.T) {
	w := newTaggedWorld(t)
	w.mine(700)
	w.chains[0].Finalized = 660
	a := NewAttester(w.route, logless{&evmtest.Node{Chain: w.chains[0], KeepsStates: 128}}, &evmtest.Node{Chain: w.chains[1]}, testKey, memoryStore{}, time.Hour)
	var err error
	for range 50 {
		_, _ = a.Settle(w.Context()), a.ReadLogs(w.Context())
		err = a.Step(w.Context(), w.now)
	}
	if err == nil || a.MoreToSign() {
		t.Fatalf("after 50 steps that end with %v, it asks for another at once", err)
	}
}
