package api

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var seeds = flag.Uint64("seeds", 2, "how many random histories to play to receivers")

// goOn has the ledgers and a sender run for some hours in which nothing is sent.
func (c *caller) goOn() {
	for range 3 {
		c.Ashgrove.Wait(2 * 3600)
		c.Ashgrove.Pass(listEvery)
		c.Brindle.Pass(listEvery)
		c.see(protocol.Sides[:]...)
		c.clock.Store(int64(c.Brindle.Tip().Time))
		c.index()
		c.tell()
	}
}

// see gives a replica nodes of its own, which have these ledgers as they are now and hear of nothing later.
func (r *replica) see(sides ...protocol.Side) {
	for _, side := range sides {
		r.nodes[side].Node = &evmtest.Node{Chain: r.Source(side.Outbound()).Clone(new(time.Unix(1<<40, 0)))}
	}
}

func TestARequestThatArrivesLateLeavesNoFalseEvent(t *testing.T) {
	t.Parallel()
	world, to := newWorld(t), newReceiver(t)
	steady, doomed := newReplica(t, world).call(to), newReplica(t, world).call(to)
	doomed.index()
	doomed.tell()
	fork := world.Ashgrove.Tip().Number
	doomed.deposit(alice, bob, 50_000)
	doomed.index()
	to.slowly(doomed) // It never runs again.

	world.Ashgrove.Rewind(fork)
	world.Ashgrove.Pass(4 + listEvery)
	steady.index()
	steady.tell()
	to.takeLate(world.Ashgrove.Tip().Time)
	to.expect("sent 50000")
	steady.goOn()
	to.expect()
}

func TestAReplicaOnAnOldBranchVoidsNoFinalEvent(t *testing.T) {
	t.Parallel()
	world, to := newWorld(t), newReceiver(t)
	steady, cutOff := newReplica(t, world).call(to), newReplica(t, world).call(to)
	burn(world, 30_000)
	fork := world.Ashgrove.Tip().Number
	world.Ashgrove.Pass(3)
	cutOff.see(protocol.Ashgrove)
	world.Ashgrove.Rewind(fork)
	world.Relay()
	world.Ashgrove.Pass(3)
	steady.index()
	steady.tell()
	to.expect("sent 30000", "delivered 30000", "final 30000")

	cutOff.index()
	cutOff.tell() // The receiver fails the test if this voids the final event.
	steady.goOn()
	to.expect("sent 30000", "delivered 30000", "final 30000")
}

func TestAReorgThatIsTooDeepVoidsAFinalEvent(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	to.mayLoseFinal = true
	burn(r.World, 30_000)
	fork, c := r.Ashgrove.Tip().Number, r.call(to)
	r.Relay()
	r.Ashgrove.Pass(3)
	r.index()
	c.tell()
	to.expect("sent 30000", "delivered 30000", "final 30000")
	r.Ashgrove.Rewind(fork)
	r.Ashgrove.Pass(1)
	r.index()
	c.tell()
	to.expect("sent 30000")
}

func TestADebtThatWasPaidIsAnnouncedAsPaidOnce(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	r.Issue(audittest.Dollar.PackBlacklist(carol))
	r.Send(protocol.Payouts, alice, carol, 3*protocol.Unit)
	r.Brindle.Pass(1)
	r.Relay()
	r.Issue(audittest.Dollar.PackUnBlacklist(carol))
	r.Must(r.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)))
	r.Ashgrove.Pass(4)
	r.index()
	r.call(to).tell() // The receiver was down until now.
	var ends []string
	for _, event := range to.standing() {
		if event.Type == string(index.BecameFinal) {
			ends = append(ends, fmt.Sprint(event.Transfer.Stage, " ", event.Transfer.Final))
		}
	}
	if !slices.Equal(ends, []string{"owed true", "released true"}) {
		t.Errorf("a receiver that acts on each final event acts on %q", ends)
	}
}

// subscriber reads a stream from any replica.
type subscriber struct {
	*receiver
	id string
}

// read resumes the stream, and is cut off after some messages or at the head.
func (s *subscriber) read(r *replica, most int) {
	cursor, err := r.resume(context.WithValue(r.t.Context(), quotaKey{}, r.limiter.quota(httptest.NewRequest(http.MethodGet, "/", nil))), s.id)
	if problem, ok := errors.AsType[huma.StatusError](err); ok && problem.GetStatus() == http.StatusServiceUnavailable {
		return
	}
	for r.Must(err); ; {
		messages, next, err := r.readEvents(r.t.Context(), cursor, nil)
		r.Must(err)
		for _, m := range messages {
			s.take(m.Event)
			if s.id, most = m.after.String(), most-1; most == 0 {
				return
			}
		}
		if s.id = next.String(); next == cursor {
			return
		}
		cursor = next
	}
}

func TestAStreamThatIsCutOffAfterAReorgIsToldOfTheNext(t *testing.T) {
	r, stream := startReplica(t), subscriber{receiver: newReceiver(t)}
	hear := func(most int) { r.index(); stream.read(r, most) }
	hear(-1)
	fork := r.Ashgrove.Tip().Number
	r.Ashgrove.Pass(1)
	r.deposit(alice, bob, 50_000)
	first := r.Ashgrove.Blocks
	hear(-1)
	r.Ashgrove.Rewind(fork)
	r.Ashgrove.Pass(2)
	hear(-1)
	stream.expect()

	r.Ashgrove.Blocks = first
	hear(1) // The reorg lists the deposit's block, and the stream is cut off before it gets there.
	stream.expect("sent 50000")
	r.Ashgrove.Shorten(1)
	hear(-1)
	stream.expect()
}

// Under a finality tag, more blocks can be open than one event lists.
func TestAStreamIsToldOfAReorgHoweverManyBlocksAreOpen(t *testing.T) {
	t.Parallel()
	world := audittest.NewTagged(t, alice, bob)
	world.Brindle.Pass(1)
	first, stream := newReplica(t, world), subscriber{receiver: newReceiver(t)}
	for range index.MaxHashes + 1 {
		first.deposit(alice, bob, 1)
	}
	first.clock.Store(int64(world.Ashgrove.Tip().Time))
	first.index()
	stream.read(first, -1)
	first.deposit(alice, bob, 7)
	first.index()
	stream.read(first, -1)
	stream.expect("sent 7")

	world.Ashgrove.Shorten(1)
	second := newReplica(t, world)
	second.index()
	stream.read(second, 1)
	stream.read(second, -1)
	if slices.ContainsFunc(stream.standing(), func(e Event) bool { return summary(e) == "sent 7" }) {
		t.Error("the deposit that the reorg dropped still stands")
	}
}

// history is a bridge whose ledgers change branch at random, but never below a block that has been final.
type history struct {
	*audittest.World
	random   *rand.Rand
	final    [2]uint64
	branches [2][][]evmtest.Block
	sent     protocol.Amount
}

// deliver relays the entries that are final.
func (h *history) deliver(direction protocol.Direction) {
	const lane = protocol.Lanes - 1
	source := direction.Source()
	status, err := h.End(source).Status(context.Background(), h.Source(direction).At(h.final[source]).Hash)
	h.Must(err)
	if count := status.Outbox[lane].Count - h.Status(source.Other()).Cursors[lane].Count; count > 0 {
		h.Must(h.Deliver(direction, h.Waiting(direction)[:count]...))
	}
}

func (h *history) step() {
	side := protocol.Side(h.random.IntN(2))
	chain := h.Source(side.Outbound())
	switch h.random.IntN(10) {
	case 0, 1, 2: // Carol's deposits are refunded, and her payouts parked.
		h.sent++
		h.Send(side.Outbound(), alice, []common.Address{bob, carol}[h.random.IntN(2)], (30_000+h.sent)*protocol.Unit)
	case 3, 4:
		h.deliver(side.Other().Outbound())
	case 5:
		side, chain = protocol.Ashgrove, h.Ashgrove
		h.Issue(audittest.Dollar.PackUnBlacklist(carol))
		_ = h.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(carol)) // She may be owed nothing.
		h.Issue(audittest.Dollar.PackBlacklist(carol))
	case 6, 7:
		h.branches[side] = append(h.branches[side], chain.Blocks)
		chain.Rewind(h.final[side] + h.random.Uint64N(chain.Tip().Number-h.final[side]+1))
		chain.Pass(1)
	case 8:
		for _, old := range h.branches[side] {
			if uint64(len(old)) > h.final[side] && old[h.final[side]].Hash == chain.At(h.final[side]).Hash {
				chain.Blocks = slices.Clone(old)
				break
			}
		}
		chain.Pass(1)
	default:
		chain.Pass(1)
	}
	h.final[side] = max(h.final[side], chain.Tip().Number-3)
}

// Both ledgers change branch. Each replica has a node of its own that lags, and is killed, wiped or given an old disk. Requests
// arrive late, and a stream is cut off anywhere and moves between the replicas. In the end one replica is gone for good.
func TestReceiversEndWithTheTrueEventsWhateverLagsOrIsLate(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, to := rand.New(rand.NewPCG(seed, 1)), newReceiver(t)
			h := &history{World: newWorld(t), random: random}
			h.Must(h.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(carol, true)))
			h.Issue(audittest.Dollar.PackBlacklist(carol))
			h.final = [2]uint64{h.Ashgrove.Tip().Number, h.Brindle.Tip().Number}
			h.Ashgrove.Pass(3)
			h.Brindle.Pass(3)
			start := func(dir string, nodes [2]*node) *caller {
				r := newReplica(t, h.World, func(c *Config) { c.DataDir = dir })
				for side, node := range nodes {
					if r.see(protocol.Side(side)); node != nil {
						r.nodes[side].Node = node.Node
					}
				}
				r.index()
				return r.call(to)
			}
			copyOf := func(dir string) string {
				copied := t.TempDir()
				h.Must(os.CopyFS(copied, os.DirFS(dir)))
				return copied
			}
			callers, backups := [2]*caller{start(t.TempDir(), [2]*node{}), start(t.TempDir(), [2]*node{})}, [2]string{t.TempDir(), t.TempDir()}
			stream := subscriber{receiver: newReceiver(t)}
			stream.read(callers[0].replica, -1)

			for range 120 {
				h.step()
				i := random.IntN(2)
				c := callers[i]
				c.clock.Store(int64(max(h.Ashgrove.Tip().Time, h.Brindle.Tip().Time)))
				for _, side := range protocol.Sides {
					if random.IntN(3) > 0 {
						c.see(side)
					}
				}
				switch c.index(); random.IntN(24) {
				case 0:
					c.replica.store.Close()
					backups[i], callers[i] = copyOf(c.replica.config.DataDir), start(c.replica.config.DataDir, c.nodes)
				case 1:
					c.replica.store.Close()
					callers[i] = start([]string{t.TempDir(), copyOf(backups[i])}[random.IntN(2)], c.nodes)
				case 2, 3, 4:
					to.slowly(c)
				case 5:
					to.takeLate(uint64(c.clock.Load()))
				case 6, 7, 8, 9, 10, 11, 12:
					stream.read(c.replica, 1+random.IntN(8))
				case 13, 14, 15:
					c.tell().save()
				default:
					c.tell()
				}
			}
			last := callers[0]
			h.Ashgrove.Pass(4 + listEvery)
			h.Brindle.Pass(4 + listEvery)
			last.see(protocol.Sides[:]...)
			last.index()
			last.tell()
			to.takeLate(h.Brindle.Tip().Time)
			last.goOn()
			stream.read(last.replica, -1)

			truth, rebuilt := newReceiver(t), newReplica(t, h.World)
			rebuilt.index()
			rebuilt.call(truth).tell()
			for name, r := range map[string]*receiver{"webhook": to, "stream": stream.receiver} {
				if got, want := r.list(), truth.list(); len(want) == 0 || !slices.Equal(got, want) {
					t.Errorf("the %s's receiver has\n%s\nand should have\n%s", name, strings.Join(got, "\n"), strings.Join(want, "\n"))
				}
			}
		})
	}
}

func (r *receiver) list() (lines []string) {
	for _, event := range r.standing() {
		if lines = append(lines, summary(event)+" "+event.ID); event.Type == string(index.BecameFinal) {
			lines = append(lines, fmt.Sprint(event.ID, " ends as ", event.Transfer.Stage))
		}
	}
	return slices.Sorted(slices.Values(lines))
}
