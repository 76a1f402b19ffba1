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
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

var signerKeys = []keys.Key{evmtest.Key("signer", 0), evmtest.Key("signer", 1), evmtest.Key("signer", 2), evmtest.Key("signer", 3), evmtest.Key("signer", 4)}

const (
	monitorName = "monitor"
	// maxRounds is how often, in one tick, a service's loops may wake each other.
	maxRounds = 8
)

// host is what every service has: two nodes at some distance, a clock, and ways of not running.
type host struct {
	w          *world
	name       string
	isCarrier  bool
	nodes      [2]*node
	links      [2]link
	clockError time.Duration
	// A host that is off has lost its memory, and one that is frozen has not. One that is gone is off for good.
	off, frozen, gone bool
	complaints        [2]string

	// A round trip takes distance, and congestion more while that fault lasts.
	distance, congestion time.Duration
	wasDistant           bool // at some time since the process started
	meter                bridgetest.Meter
	threads              []*thread // that are suspended or running
	running              *thread
	inParallel           int
}

func (h *host) open(w *world, name string) {
	h.w, h.name = w, name
	if w.isSpreadOut {
		h.distance = time.Duration(pick(w, 0, 50, 200, 500, 500, 1_200)) * time.Millisecond
		w.logf("%s is %s from its nodes", name, h.distance)
	}
	for s, l := range w.ledgers {
		h.nodes[s] = h.newNode(l)
		h.connect(l.Side)
	}
}

func (h *host) runs() bool     { return !h.off && !h.frozen && !h.gone }
func (h *host) now() time.Time { return h.w.now.Add(h.clockError) }

// misled reports that its nodes have given it nonsense, so that it cannot be blamed for a wrong conclusion.
func (h *host) misled() bool {
	return h.nodes[protocol.Ashgrove].garbled || h.nodes[protocol.Brindle].garbled
}

// complain traces a step's error when it changes.
func (h *host) complain(about protocol.Side, err error) {
	if text := fmt.Sprint(err); text != h.complaints[about] {
		h.complaints[about] = text
		h.w.logf("%s, %s: %s", h.name, about.Outbound(), text)
	}
}

// maxSettleLag is in ticks. A real signer calls Settle twice a second.
const maxSettleLag = 10

// signerHost is one operator.
type signerHost struct {
	host
	key       *countingKey
	disk      *disk
	attesters [2]*signer.Attester // nil while the process is not running
	loops     [2]struct{ settle, sign, read thread }
	unjudged  [2]bool // The feed may hold signatures that the oracle has not seen.
	judged    map[statement]bool
	settledAt [2]int // the tick of each attester's last Settle
	// shownEpoch is the destination's final epoch at the start of the last Settle that no fault could have spoiled.
	shownEpoch [2]uint64
	// withheldUntil lets a test choose the tick before which Settle is not run.
	withheldUntil int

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
	s := &signerHost{key: &countingKey{Key: signerKeys[index]}, disk: &disk{w: w}}
	s.open(w, fmt.Sprint("signer ", index))
	s.restore(nil)
	return s
}

func (s *signerHost) crash() {
	s.killThreads()
	s.attesters, s.judged = [2]*signer.Attester{}, map[statement]bool{}
}

// restore restarts the signer on another disk. It cannot be held to what that disk does not know.
func (s *signerHost) restore(records map[folio]signer.Record) {
	s.crash()
	s.disk.restore(records)
	s.said = map[folio]*[protocol.Lanes]*item{}
}

func (s *signerHost) step(source protocol.Side) {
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
	isNew := s.attesters[source] == nil
	if isNew {
		s.attesters[source] = signer.NewAttester(s.w.deployment.Leg(source.Outbound()), s.links[source], s.links[1-source],
			s.key, store{s.disk, source}, signer.DefaultConfig().Ashgrove.MaxHeadAge.Duration)
	}
	ctx, attester, loops := context.Background(), s.attesters[source], &s.loops[source]
	// Settle runs apart from Step, and may fall behind. While no fault is under way, it falls only so far.
	overdue := len(s.w.troubles) == 0 && s.w.ticks-s.settledAt[source] >= maxSettleLag
	if (isNew || loops.settle.resume != nil || s.w.chance(0.3) || overdue) && s.w.ticks >= s.withheldUntil {
		if loops.settle.resume == nil && len(s.w.troubles) == 0 {
			s.shownEpoch[source] = s.w.ledgers[1-source].finalEpoch()
		}
		s.run(&loops.settle, func() { s.settledAt[source], _ = s.w.ticks, attester.Settle(ctx) }) // Step reports the error.
	}

	for range maxRounds {
		uses := s.key.uses
		ended := s.run(&loops.sign, func() {
			err := attester.Step(ctx, s.now())
			if s.complain(source, err); errors.Is(err, signer.ErrHalted) {
				s.w.oracle.halted(s, err)
			}
		})
		if s.unjudged[source] || s.key.uses != uses {
			s.showFeed(source)
			s.unjudged[source] = !ended
		}
		if s.w.hasTags && ended && attester.MoreToSign() {
			continue
		}
		requests, wasReading := s.meter.Requests, loops.read.resume != nil
		if !s.run(&loops.read, func() { _ = attester.ReadLogs(ctx) }) || (s.meter.Requests == requests && !wasReading) {
			break
		}
	}
}

// isKeptFrom reports that the signer is not in an epoch, and that the simulation has yet to let it look for that one.
func (s *signerHost) isKeptFrom(source protocol.Side, epoch uint64) bool {
	return s.shownEpoch[source] != epoch && s.loops[source].settle.resume == nil &&
		s.attesters[source] != nil && s.attesters[source].Feed().Page(protocol.FeedQuery{}).Epoch != epoch
}

// showFeed shows the oracle everything new that a feed serves.
func (s *signerHost) showFeed(source protocol.Side) {
	for query := (protocol.FeedQuery{Lanes: new([protocol.Lanes]uint64)}); ; {
		page := s.attesters[source].Feed().Page(query)
		for _, signed := range slices.Concat(page.Checkpoints, page.LaneCheckpoints) {
			if said := (statement{folio{source, page.Epoch}, signed.Lanes}); !s.judged[said] {
				s.judged[said] = true
				s.w.oracle.signed(s, said, signed.Signature)
			}
		}
		if len(page.LaneCheckpoints) == 0 && len(page.Checkpoints) < protocol.MaxPageSize {
			return
		}
		for _, signed := range page.Checkpoints {
			query.After = signed.Lanes.Total()
		}
		for _, signed := range page.LaneCheckpoints {
			for lane, position := range signed.Lanes {
				query.Lanes[lane] = max(query.Lanes[lane], position.Count)
			}
		}
	}
}

// serve answers a request to the feed.
func (s *signerHost) serve(source protocol.Side, query protocol.FeedQuery) (page protocol.Page) {
	if s.lies {
		return s.lie(source, query)
	}
	if s.runs() && s.attesters[source] != nil {
		return s.attesters[source].Feed().Page(query)
	}
	return page
}

// coordinatorHost is one honest coordinator.
type coordinatorHost struct {
	host
	index    int
	starts   int
	relayers [2]*coordinator.Relayer
	replies  [2][]reply // on their way
	loops    [2]thread
	reads    [2][]*backgroundRead // that a relayer has left to run in the background
	// steppedAt is the destination's head at each relayer's last step.
	steppedAt [2]*block
	// Below the Minter's block byClockUntil, the process may send a batch when a block is overdue. See oracle.noteLateBatch.
	byClockUntil uint64
	// Its links to the signers.
	loss  float64
	delay int
	// waiting, unless nil, has each feed's next request, which was made as soon as the last was answered, as a long poll is.
	waiting map[feedOf]protocol.FeedQuery
}

type feedOf struct {
	source protocol.Side
	signer int
}

type backgroundRead struct {
	thread
	task func()
}

type reply struct {
	feed, due int
	page      protocol.Page
}

func (w *world) newCoordinator(index int) *coordinatorHost {
	c := &coordinatorHost{index: index}
	c.open(w, fmt.Sprint("coordinator ", index))
	for _, n := range c.nodes {
		n.isMany = true
	}
	c.crash()
	return c
}

// crash also sets the clock anew. It never steps while a process runs, since Go measures intervals by another.
func (c *coordinatorHost) crash() {
	c.killThreads()
	c.relayers, c.replies, c.reads = [2]*coordinator.Relayer{}, [2][]reply{}, [2][]*backgroundRead{}
	c.starts, c.byClockUntil = c.starts+1, 0
	for _, n := range c.nodes {
		n.remembered, n.intervals, n.plannedOn = map[uint64]bool{}, nil, nil
		n.garbled = n.garbles > 0 // A new process has been told nothing.
	}
	c.clockError = pick(c.w, 0, 0, 0, 3*time.Second, -3*time.Second, time.Hour, -time.Hour)
}

func (c *coordinatorHost) step(source protocol.Side) {
	if !c.runs() {
		return
	}
	if c.relayers[source] == nil {
		c.relayers[source] = coordinator.NewRelayer(coordinator.Options{
			Route: c.w.deployment.Leg(source.Outbound()), Source: c.links[source],
			Destination:  &planWatcher{link: c.links[1-source], node: c.nodes[1-source]},
			RotateSource: c.nodes[source].rotate,
			Background:   func(task func()) { c.reads[source] = append(c.reads[source], &backgroundRead{task: task}) },
			Key:          c.w.coordinatorKeys[c.index], Limits: c.nodes[1-source].limits,
			Standby: c.index > 0, Patience: coordinator.DefaultConfig().Patience.Duration, Log: c.w.logger("coordinator", c.index, "direction", source.Outbound()),
		})
	}
	c.steppedAt[source] = c.w.ledgers[1-source].head()
	relayer := c.relayers[source]
	step := func() { c.complain(source, relayer.Step(context.Background(), c.now())) }
	c.finishReads(source)
	for round := range maxRounds {
		idle := c.run(&c.loops[source], step)
		heard := idle && round == 0 && c.hear(source)
		if finished := c.finishReads(source); !idle || (!finished && !heard) {
			break
		}
	}
}

// hear asks every feed, passes on the replies that have arrived, and reports whether they completed a quorum.
func (c *coordinatorHost) hear(source protocol.Side) (useful bool) {
	relayer := c.relayers[source]
	for feed, s := range c.w.signers {
		query, isWaiting := c.waiting[feedOf{source, feed}]
		if !isWaiting {
			query = relayer.Query(feed)
		}
		if page := s.serve(source, query); len(page.Checkpoints)+len(page.LaneCheckpoints) > 0 && !c.w.chance(c.loss) {
			c.replies[source] = append(c.replies[source], reply{feed, c.w.ticks + c.w.between(0, c.delay), page})
		}
	}
	shuffle(c.w, c.replies[source])
	c.replies[source] = slices.DeleteFunc(c.replies[source], func(r reply) bool {
		if r.due > c.w.ticks {
			return false
		}
		quorums, err := relayer.AddSignatures(r.feed, r.page)
		if useful = useful || quorums > 0; err != nil {
			c.w.reached("reply rejected")
		}
		return true
	})
	for feed := 0; feed < len(c.w.signers) && c.waiting != nil; feed++ {
		c.waiting[feedOf{source, feed}] = relayer.Query(feed)
	}
	return useful
}

// finishReads runs the background reads, in any order. A slow one may outlast its block, or its branch.
func (c *coordinatorHost) finishReads(source protocol.Side) (finished bool) {
	before := len(c.reads[source])
	shuffle(c.w, c.reads[source])
	c.reads[source] = slices.DeleteFunc(c.reads[source], func(r *backgroundRead) bool { return c.run(&r.thread, r.task) })
	return len(c.reads[source]) < before
}

// planWatcher works out from a relayer's requests which block of the destination it has to plan on: the last whose
// state, with the relayer's nonce, had been read in full when the present step began.
type planWatcher struct {
	link
	node *node
	read *block
}

type nonceBlockKey struct{}

// group is the transactions that a relayer sends at the same time, by nonce, whether or not they reach the node.
type group map[uint64]*transaction

type groupKey struct{}

func groupOf(ctx context.Context) group {
	g, _ := ctx.Value(groupKey{}).(group)
	return g
}

func (p *planWatcher) Head(ctx context.Context) (ethrpc.Header, error) {
	if n, b := p.node, p.read; b != nil && b != n.plannedOn && b.Number > 0 {
		n.intervals = append(n.intervals[max(len(n.intervals)-7, 0):], b.Time-n.blocks[b.Parent].Time)
	}
	p.node.plannedOn = p.read
	return p.link.Head(ctx)
}

func (p *planWatcher) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	var at *block
	isPart := ctx.Value(nonceBlockKey{}) != nil // of a larger read, which has not ended
	ctx = context.WithValue(ctx, groupKey{}, group{})
	err := p.link.Parallel(context.WithValue(ctx, nonceBlockKey{}, &at), tasks...)
	if err == nil && at != nil && !isPart {
		p.read = at
	}
	return err
}

func (p *planWatcher) Send(ctx context.Context, signed *types.Transaction) error {
	if g := groupOf(ctx); g != nil {
		g[signed.Nonce()] = p.node.decode(signed)
	}
	return p.link.Send(ctx, signed)
}

func (p *planWatcher) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	*ctx.Value(nonceBlockKey{}).(**block) = p.node.blocks[at]
	return p.link.Nonce(ctx, account, at)
}

func (p *planWatcher) PendingNonce(ctx context.Context, account common.Address) (uint64, error) {
	p.host.meter.Elapsed += p.host.roundTrip()
	return p.node.PendingNonce(ctx, account)
}

// logger writes to the trace.
func (w *world) logger(attributes ...any) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	timeless := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return attribute
	}
	handler := slog.NewTextHandler(w.trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: timeless})
	return slog.New(handler).With(attributes...)
}

// monitorHost is the reserve monitor.
type monitorHost struct {
	host
	monitor *monitor.Monitor
	saved   []byte
	loop    thread
	// hasPanel gives it two more nodes of each ledger, which do not garble.
	hasPanel bool
}

func (m *monitorHost) ledger(side protocol.Side) ethrpc.Client {
	if !m.hasPanel {
		return m.links[side]
	}
	honest := *m.links[side].Provider
	honest.Client = m.nodes[side]
	return ethrpc.NewSerialQuorum(m.links[side], link{&honest, &m.host}, link{&honest, &m.host})
}

func (m *monitorHost) crash() {
	m.killThreads()
	m.monitor = nil
}

func (m *monitorHost) step() {
	if !m.runs() {
		return
	}
	if m.monitor == nil {
		var memory monitor.Memory
		if m.saved != nil {
			must.Do(json.Unmarshal(m.saved, &memory))
		}
		// The operator has allowed for the ledgers' clocks, as the monitor's manual asks.
		config := monitor.DefaultConfig()
		allowance := m.nodes[protocol.Ashgrove].clockError.Abs() + m.nodes[protocol.Brindle].clockError.Abs()
		config.Ashgrove.Skew.Duration += allowance
		config.Brindle.Skew.Duration += allowance
		if least := &config.Ashgrove.MinBlockTime.Duration; time.Duration(m.w.ledgers[protocol.Ashgrove].blockTicks)*time.Second < *least {
			*least = time.Second
		}
		m.monitor = monitor.New(config, m.w.deployment, [2]ethrpc.Client{m.ledger(protocol.Ashgrove), m.ledger(protocol.Brindle)}, m.w.monitorKey, memory)
	}
	ended := m.run(&m.loop, func() { m.complain(protocol.Ashgrove, m.monitor.Step(context.Background(), m.now())) })
	memory := m.monitor.Memory()
	for _, finding := range memory.Incidents.Open {
		m.w.oracle.accused(finding)
	}
	if ended && m.w.chance(0.1) {
		m.saved = must.Get(json.Marshal(memory))
	}
}
