package api

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// receiver does as docs/api.md and docs/webhooks.md say.
type receiver struct {
	t    *testing.T
	hook Webhook
	// mayLoseFinal allows a final event to be voided, and keepsAll forbids that of any event.
	mayLoseFinal, keepsAll bool
	// maxBytes, if set, is the largest body that it takes.
	maxBytes int64
	handled  sync.Map // the IDs of requests

	mu   sync.Mutex
	held []Event
	void map[string]bool
	log  []string
	// late has the requests that failed while isSlow was set. They are still on their way.
	isSlow bool
	late   []lateRequest
}

type lateRequest struct {
	Delivery
	id    string
	stamp int64
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{t: t, void: map[string]bool{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.maxBytes > 0 && request.ContentLength > r.maxBytes {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		var delivery Delivery
		if err := json.NewDecoder(request.Body).Decode(&delivery); err != nil {
			t.Error(err)
		}
		if r.holdsUp(delivery, request) {
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		if _, isRetry := r.handled.LoadOrStore(request.Header.Get("Webhook-Id"), true); isRetry {
			return
		}
		for _, event := range delivery.Events {
			r.take(event)
		}
	}))
	t.Cleanup(server.Close)
	r.hook.Config = webhook.Config{Name: "payouts", URL: server.URL, SecretFile: filepath.Join(t.TempDir(), "secret"), Connections: 256}
	if err := os.WriteFile(r.hook.SecretFile, []byte(base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *receiver) holdsUp(delivery Delivery, request *http.Request) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if stamp, _ := strconv.ParseInt(request.Header.Get("Webhook-Timestamp"), 10, 64); r.isSlow {
		r.late = append(r.late, lateRequest{delivery, request.Header.Get("Webhook-Id"), stamp})
	}
	return r.isSlow
}

// slowly holds up the request that a sender makes next.
func (r *receiver) slowly(c *caller) {
	set := func(isSlow bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.isSlow = isSlow
	}
	set(true)
	defer set(false)
	_, _ = c.step()
}

// takeLate lets the requests arrive that were held up, and refuses those that are over five minutes old.
func (r *receiver) takeLate(now uint64) {
	r.mu.Lock()
	late := r.late
	r.late = nil
	r.mu.Unlock()
	for _, request := range late {
		for i := 0; i < len(request.Events) && request.stamp+300 >= int64(now); i++ {
			r.take(request.Events[i])
		}
	}
}

func summary(event Event) string {
	if event.Transfer == nil {
		return fmt.Sprintf("%s %s %d-%d", event.Type, event.Ledger, event.Block, *event.Through)
	}
	return event.Type + " " + event.Transfer.Amount.String()
}

func (r *receiver) take(event Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log = append(r.log, summary(event))
	switch _, isHeld := r.void[event.ID]; {
	case event.Hashes != nil:
		for _, e := range r.held {
			if cmp.Or(e.Route, event.Route) == cmp.Or(event.Route, e.Route) && e.Ledger == event.Ledger && event.Block <= e.Block && e.Block <= *event.Through {
				id, _ := transfer.ParseID(e.Transfer.ID)
				if e.Transfer.Offer != nil {
					id.Lane = e.Transfer.Offer.Lane
				}
				if lane := id.Lane; strings.HasSuffix(e.Type, "final") && e.Block > event.FinalBlocks[lane] {
					continue
				}
				mustStand := r.keepsAll || (e.Type == string(index.BecameFinal) && !r.mayLoseFinal)
				if r.void[e.ID] = !slices.Contains(event.Hashes, e.BlockHash); r.void[e.ID] && mustStand {
					r.t.Errorf("%q is voided: %q", summary(e), r.log)
				}
			}
		}
	case event.Type == string(index.WasReorged):
	default:
		if r.void[event.ID] = false; !isHeld {
			r.held = append(r.held, event)
		}
	}
}

func (r *receiver) standing() (events []Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.held), func(e Event) bool { return r.void[e.ID] })
}

// expect compares the events that stand with such as "sent 5", in any order.
func (r *receiver) expect(want ...string) {
	r.t.Helper()
	var got []string
	for _, event := range r.standing() {
		got = append(got, summary(event))
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		r.t.Fatalf("the receiver has %q, and should have %q. It was sent %q", got, want, r.log)
	}
}

// caller is a replica's sender to one receiver, which makes requests when the test says. Its disk loses all that it records
// of them, until the test calls save.
type caller struct {
	*webhookSource
	*replica
}

func (r *replica) call(to *receiver) *caller {
	source, err := r.newWebhookSource(to.hook, nil)
	r.Must(err)
	return &caller{source, r}
}

// step makes one attempt at a round.
func (c *caller) step() (hasSent bool, _ error) {
	ctx, store := c.t.Context(), c.replica.store
	saved, err := store.Setting(ctx, c.setting())
	c.Must(err)
	defer func() { c.Must(store.SaveSetting(ctx, c.setting(), saved)) }()
	c.news = nil
	return c.sender.Step(ctx, c.webhookSource)
}

// tell sends all that the index has.
func (c *caller) tell() *caller {
	for {
		hasSent, err := c.step()
		if errors.Is(err, errCannotCheck) {
			return c
		}
		if c.Must(err); !hasSent {
			return c
		}
	}
}

func (c *caller) save() {
	c.Must(c.webhookSource.save(c.t.Context(), *c.told.Load(), ""))
}

// restart stops a replica, and starts another on its disk.
func (r *replica) restart() *replica {
	r.store.Close()
	return newReplica(r.t, r.World, func(c *Config) { *c = r.config })
}

// burn sends a payout, and gives it the confirmations of any lane.
func burn(world *audittest.World, dollars protocol.Amount) {
	world.Send(protocol.Payouts, alice, bob, dollars*protocol.Unit)
	world.Brindle.Pass(3)
}

func TestAReplicaThatComesBackVoidsNothingTrue(t *testing.T) {
	for name, otherSawTheFork := range map[string]bool{"both saw the old branch": true, "only it saw the old branch": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world, to := newWorld(t), newReceiver(t)
			steady, down := newReplica(t, world).call(to), newReplica(t, world).call(to)
			fork := world.Ashgrove.Tip().Number
			burn(world, 1)
			steady.index()
			steady.tell()
			world.Relay()
			if down.index(); otherSawTheFork {
				steady.index()
				steady.tell()
			}
			down.tell().save()

			// One replica is killed. A reorg replaces one block, and the bridge goes on.
			world.Ashgrove.Rewind(fork)
			world.Ashgrove.Pass(2)
			steady.index()
			steady.tell()
			burn(world, 2)
			world.Relay()
			for range 20 {
				world.Ashgrove.Pass(1)
				steady.index()
			}
			steady.tell()
			want := []string{"sent 1", "delivered 1", "final 1", "sent 2", "delivered 2", "final 2"}
			to.expect(want...)

			back := down.restart()
			back.index()
			back.call(to).tell()
			to.expect(want...)
		})
	}
}

func TestAReceiverIsToldOfAReorgThatItsReplicaMissed(t *testing.T) {
	for name, wiped := range map[string]bool{"killed before it saved its place": false, "back with an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world, to := newWorld(t), newReceiver(t)
			c := newReplica(t, world).call(to)
			burn(world, 30_000) // Its lane waits for four blocks, and two are replaced.
			c.index()
			c.tell().save()

			fork := world.Ashgrove.Tip().Number
			world.Relay()
			c.deposit(alice, bob, 50_000)
			c.index()
			c.tell()
			to.expect("sent 30000", "delivered 30000", "sent 50000")

			world.Ashgrove.Rewind(fork)
			world.Ashgrove.Pass(3)
			r := c.restart()
			if wiped {
				r = newReplica(t, world)
			}
			r.index()
			r.call(to).tell()
			to.expect("sent 30000")
		})
	}
}

func TestADeliveryIsAnnouncedWhenTheClocksDiffer(t *testing.T) {
	// The replica's Brindle nodes lag while a burn is sent, released and made final.
	for name, seen := range map[string]int{"before the burn": 0, "before the burn is confirmed": 1} {
		t.Run(name, func(t *testing.T) {
			const skew = 5
			r, to := startReplica(t), newReceiver(t)
			for i, block := range []func(){
				func() { r.Brindle.Pass(1) }, func() { r.Send(protocol.Payouts, alice, bob, 7*protocol.Unit) }, func() { r.Brindle.Pass(1) },
			} {
				block()
				if r.Brindle.Tip().Time += skew; i == seen {
					r.index()
				}
			}
			r.Relay()
			r.Ashgrove.Pass(4)
			r.announce()
			r.Must(r.ledgers[protocol.Ashgrove].follow(t.Context()))
			c := r.call(to).tell()

			r.index()
			c.tell()
			to.expect("sent 7", "delivered 7", "final 7")
		})
	}
}

// A lagging node shows a burn that a reorg dropped, whose twin took its number and was paid.
func TestADroppedBurnIsNotAnnouncedAsItsTwin(t *testing.T) {
	r, to := startReplica(t), newReceiver(t)
	fork := r.Brindle.Tip().Number
	r.Send(protocol.Payouts, alice, bob, 100*protocol.Unit)
	dropped := r.Brindle.Tip().Hash
	r.index()
	c := r.call(to).tell()
	r.Brindle.Rewind(fork)
	burn(r.World, 100)
	r.Relay()
	r.Ashgrove.Pass(4)
	r.nodes[protocol.Ashgrove].announce()
	r.Must(r.ledgers[protocol.Ashgrove].follow(t.Context()))
	c.tell()
	to.expect("sent 100")
	r.expectDoubt("/v1/transactions/" + dropped.Hex())

	r.index()
	c.tell()
	to.expect("sent 100", "delivered 100", "final 100")
	if slices.ContainsFunc(to.standing(), func(e Event) bool { return e.Transfer.Source.Hash == dropped }) {
		t.Errorf("an event of the dropped burn stands: %q", to.log)
	}
}

// Each replica in turn sees a few blocks, tells or does not, and is killed or wiped, while Ashgrove changes branch and
// sometimes changes back. In the end one of them is gone for good.
func TestAReceiverOfTwoReplicasEndsWithTheTrueEvents(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			world, to, random := newWorld(t), newReceiver(t), rand.New(rand.NewPCG(seed, 0))
			callers := []*caller{newReplica(t, world).call(to), newReplica(t, world).call(to)}
			turn := func() {
				i := random.IntN(2)
				switch c := callers[i]; random.IntN(12) {
				case 0:
					callers[i] = c.restart().call(to)
				case 1:
					callers[i] = newReplica(t, world).call(to)
				case 2, 3:
					c.index()
				case 4, 5:
					c.tell().save()
				default:
					c.index()
					c.tell()
				}
			}
			for round := range protocol.Amount(8) {
				burn(world, 30_000+round) // Its lane waits for four blocks, and up to three are replaced.
				fork := world.Ashgrove.Tip().Number
				var branches [][]evmtest.Block
				for branch := range protocol.Amount(3) {
					world.Ashgrove.Rewind(fork)
					world.Ashgrove.Pass(random.IntN(2))
					if world.Send(protocol.Deposits, alice, bob, (40_000+10*round+branch)*protocol.Unit); random.IntN(2) == 0 {
						world.Must(world.Deliver(protocol.Payouts, world.Waiting(protocol.Payouts)...))
					}
					branches = append(branches, slices.Clone(world.Ashgrove.Blocks))
					turn()
					turn()
				}
				world.Ashgrove.Blocks = branches[random.IntN(len(branches))]
				world.Ashgrove.Pass(4)
				world.Relay()
				turn()
			}
			world.Ashgrove.Pass(4 + listEvery)
			world.Brindle.Pass(4 + listEvery)
			callers[0].index()
			callers[0].tell()

			truth, rebuilt := newReceiver(t), newReplica(t, world)
			rebuilt.index()
			rebuilt.call(truth).tell()
			list := func(r *receiver) (lines []string) {
				for _, event := range r.standing() {
					lines = append(lines, summary(event)+" "+event.ID)
				}
				return slices.Sorted(slices.Values(lines))
			}
			if got, want := list(to), list(truth); len(want) != 8*2*3 || !slices.Equal(got, want) {
				t.Errorf("the receiver has\n%s\nand should have\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
			}
		})
	}
}
