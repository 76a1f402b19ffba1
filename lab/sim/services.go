package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/coordinator"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/signer"
	"trestle.example/trestle/protocol"
)

var (
	signerKeys      = []keys.Key{newKey("signer", 0), newKey("signer", 1), newKey("signer", 2), newKey("signer", 3), newKey("signer", 4)}
	coordinatorKeys = []keys.Key{newKey("coordinator", 0), newKey("coordinator", 1)}
	monitorKey      = newKey("monitor")
)

// host is what every service has: two nodes, a clock, and ways of not running.
type host struct {
	w          *world
	name       string
	nodes      [2]*node
	clockError time.Duration
	// A host that is off has lost its memory, and one that is frozen has not. One that is gone is off for good.
	off, frozen, gone bool
	complaints        [2]string
}

func (w *world) newHost(name string) host {
	return host{w: w, name: name, nodes: [2]*node{w.newNode(w.ledgers[ashgrove]), w.newNode(w.ledgers[brindle])}}
}

func (h *host) runs() bool     { return !h.off && !h.frozen && !h.gone }
func (h *host) now() time.Time { return h.w.now.Add(h.clockError) }

// misled reports that its nodes have given it nonsense, so that it cannot be blamed for a wrong conclusion.
func (h *host) misled() bool { return h.nodes[ashgrove].garbled || h.nodes[brindle].garbled }

func (h *host) ledger(s side) chain.Ledger { return garbler{h.nodes[s]} }

// complain traces a step's error when it changes.
func (h *host) complain(about side, err error) {
	if h.w.trace == nil {
		return
	}
	if text := fmt.Sprint(err); text != h.complaints[about] {
		h.complaints[about] = text
		h.w.logf("%s, %s: %s", h.name, about.direction(), text)
	}
}

// signerHost is one operator.
type signerHost struct {
	host
	key       *countingKey
	disk      *disk
	attesters [2]*signer.Attester // nil while the process is not running

	// A liar runs no attester. A gullible signer is honest, but its node may lie to it. Together they are at most two.
	lies, gullible bool
	// said is the longest prefix of each lane that it has signed since its disk last lost anything.
	said map[folio]*[protocol.Lanes]*item
}

// countingKey tells the oracle when there are signatures to look at.
type countingKey struct {
	keys.Key
	uses int
}

func (k *countingKey) Sign(digest common.Hash) ([crypto.SignatureLength]byte, error) {
	k.uses++
	return k.Key.Sign(digest)
}

func (w *world) newSigner(index int) *signerHost {
	s := &signerHost{host: w.newHost(fmt.Sprint("signer ", index)), key: &countingKey{Key: signerKeys[index]}, disk: &disk{w: w}}
	s.restore(nil)
	return s
}

func (s *signerHost) crash() { s.attesters = [2]*signer.Attester{} }

// restore restarts the signer on another disk. It cannot be held to what that disk does not know.
func (s *signerHost) restore(records map[folio]signer.Record) {
	s.crash()
	s.disk.restore(records)
	s.said = map[folio]*[protocol.Lanes]*item{}
}

func (s *signerHost) step(source side) {
	if !s.runs() || s.lies {
		return
	}
	defer func() {
		if reason := recover(); reason == (powerCut{}) {
			s.crash()
		} else if reason != nil {
			panic(reason)
		}
	}()
	ctx, attester := context.Background(), s.attesters[source]
	if attester == nil {
		attester = signer.NewAttester(deployment.Route(source.direction()), s.ledger(source), s.ledger(1-source),
			s.key, store{s.disk, source}, signer.DefaultConfig().Ashgrove.MaxHeadAge.Duration)
	}
	var settleErr error
	if s.attesters[source] == nil || s.w.chance(0.3) { // It runs apart from Step, and may fall behind.
		settleErr = attester.Settle(ctx)
	}
	s.attesters[source] = attester

	uses := s.key.uses
	err := attester.Step(ctx, s.now())
	s.complain(source, errors.Join(settleErr, err))
	if errors.Is(err, signer.ErrHalted) {
		s.w.oracle.halted(s, err)
	}
	for after := uint64(0); s.key.uses != uses; {
		page := attester.Board().Page(after)
		if len(page.Checkpoints) == 0 {
			break
		}
		s.w.oracle.signed(s, folio{source, page.Epoch}, page.Checkpoints)
		after = page.Checkpoints[len(page.Checkpoints)-1].Lanes.Total()
	}
}

// serve answers a request to the feed.
func (s *signerHost) serve(source side, after uint64) (page protocol.Page, answered bool) {
	switch {
	case s.lies:
		return s.lie(source, after), true
	case s.runs() && s.attesters[source] != nil:
		return s.attesters[source].Board().Page(after), true
	default:
		return page, false
	}
}

// coordinatorHost is one honest coordinator.
type coordinatorHost struct {
	host
	index    int
	couriers [2]*coordinator.Courier
	replies  [2][]reply // on their way
	// Its links to the signers.
	loss  float64
	delay int
}

type reply struct {
	feed, due int
	page      protocol.Page
}

func (w *world) newCoordinator(index int) *coordinatorHost {
	c := &coordinatorHost{host: w.newHost(fmt.Sprint("coordinator ", index)), index: index}
	for _, n := range c.nodes {
		n.isMany = true
	}
	c.crash()
	return c
}

// crash also sets the clock anew. It never steps while a process runs, since Go measures intervals by another.
func (c *coordinatorHost) crash() {
	c.couriers, c.replies = [2]*coordinator.Courier{}, [2][]reply{}
	c.clockError = pick(c.w, 0, 0, 0, 3*time.Second, -3*time.Second, time.Hour, -time.Hour)
}

func (c *coordinatorHost) step(source side) {
	if !c.runs() {
		return
	}
	if c.couriers[source] == nil {
		c.couriers[source] = coordinator.NewCourier(coordinator.Options{
			Route: deployment.Route(source.direction()), Source: c.ledger(source), Destination: c.ledger(1 - source),
			SwitchSource: func() { c.w.reached("source doubted") },
			Key:          coordinatorKeys[c.index], Limits: c.nodes[1-source].limits,
			Standby: c.index > 0, Patience: coordinator.DefaultConfig().Patience.Duration, Log: c.log(source),
		})
	}
	courier := c.couriers[source]
	c.complain(source, courier.Step(context.Background(), c.now()))

	for feed, s := range c.w.signers {
		if page, answered := s.serve(source, courier.After(feed)); answered && len(page.Checkpoints) > 0 && !c.w.chance(c.loss) {
			c.replies[source] = append(c.replies[source], reply{feed, c.w.ticks + c.w.between(0, c.delay), page})
		}
	}
	useful := 0
	shuffle(c.w, c.replies[source])
	c.replies[source] = slices.DeleteFunc(c.replies[source], func(r reply) bool {
		if r.due > c.w.ticks {
			return false
		}
		heard, err := courier.Hear(r.feed, r.page)
		if useful += heard; err != nil {
			c.w.reached("reply rejected")
		}
		return true
	})
	if useful > 0 {
		c.complain(source, courier.Step(context.Background(), c.now()))
	}
}

func (c *coordinatorHost) log(source side) *slog.Logger {
	if c.w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	timeless := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return attribute
	}
	handler := slog.NewTextHandler(c.w.trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: timeless})
	return slog.New(handler).With("coordinator", c.index, "direction", source.direction())
}

// monitorHost is the reserve monitor.
type monitorHost struct {
	host
	monitor *monitor.Monitor
	saved   []byte
}

func (m *monitorHost) crash() { m.monitor = nil }

func (m *monitorHost) step() {
	if !m.runs() {
		return
	}
	if m.monitor == nil {
		var memory monitor.Memory
		if m.saved != nil {
			must(0, json.Unmarshal(m.saved, &memory))
		}
		// The operator has allowed for the ledgers' clocks, as the monitor's manual asks.
		config := monitor.DefaultConfig()
		allowance := m.nodes[ashgrove].clockError.Abs() + m.nodes[brindle].clockError.Abs()
		config.Ashgrove.Skew.Duration += allowance
		config.Brindle.Skew.Duration += allowance
		m.monitor = monitor.New(config, deployment, [2]chain.Ledger{m.ledger(ashgrove), m.ledger(brindle)}, monitorKey, memory)
	}
	m.complain(ashgrove, m.monitor.Step(context.Background(), m.now()))
	memory := m.monitor.Memory()
	for _, finding := range memory.Docket.Open {
		m.w.oracle.accused(finding)
	}
	if m.w.chance(0.1) && !m.misled() {
		m.saved = must(json.Marshal(memory))
	}
}
