package load

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// acceptPatience is how long a client waits for one replica to acknowledge.
	acceptPatience = 2 * time.Second
	// orderLife is how long an order outlasts the run.
	orderLife = time.Hour
	// refusedLife is how long one to a refused recipient outlasts the traffic. It can fail only once it has expired.
	refusedLife = 20 * time.Second
)

// company is the load that goes through the gateway: one HTTP request for each transfer.
type company struct {
	schedule   *scenario.Schedule
	deployment protocol.Deployment
	sponsor    common.Address // which alone may submit the orders, so that a busy customer can have any number in one block
	replicas   *replicas
	flooders   *replicas // the same, with connections of their own
	windows    *windows
	requests   []request     // in order of time
	answered   chan struct{} // is closed once every request and every copy has been
	// events is by idempotency key, and nil unless the scenario follows them.
	events map[string]*record.Events

	mu           sync.Mutex // guards what changes in the requests, too
	acknowledged int
	slowest      time.Duration
}

// request is one transfer, and what has become of it.
type request struct {
	*scenario.Transfer
	chain       protocol.Side
	index       int                // in that ledger's schedule
	signature   protocol.Signature // of a burn
	validBefore time.Time

	sentAt, acceptedAt time.Duration
	attempts           int
	lastError          string
	exchange           record.Exchange
}

func newCompany(schedule *scenario.Schedule, urls []string, apiKeys []string) *company {
	c := &company{schedule: schedule, deployment: genesis.Route(schedule.Scenario.Route()).Deployment(), replicas: newReplicas(urls, apiKeys), flooders: newReplicas(urls, apiKeys), windows: newWindows(), answered: make(chan struct{})}
	c.sponsor = schedule.Scenario.TreasuryUser().Address()
	type position struct {
		*scenario.Transfer
		chain protocol.Side
		index int
	}
	var order []position
	for _, chain := range protocol.Sides {
		for i := range schedule.Transfers[chain] {
			if t := &schedule.Transfers[chain][i]; t.ViaGateway {
				order = append(order, position{t, chain, i})
			}
		}
	}
	slices.SortFunc(order, func(a, b position) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.index, b.index)) })
	c.requests = make([]request, len(order))
	for i, p := range order {
		c.requests[i] = request{Transfer: p.Transfer, chain: p.chain, index: p.index}
	}
	c.signAll(time.Now().Add(schedule.Scenario.Duration.Duration + schedule.Scenario.Drain.Duration + orderLife))
	if schedule.Scenario.Gateway.FollowEvents {
		c.expectEvents()
	}
	return c
}

// signAll signs the burns before the clock starts, so that the run does not pay for it. It leaves half of the cores to
// the network, whose links run in this process.
func (c *company) signAll(validBefore time.Time) {
	var signers sync.WaitGroup
	for part := range slices.Chunk(c.requests, 2*len(c.requests)/runtime.GOMAXPROCS(0)+1) {
		signers.Go(func() {
			for i := range part {
				if r := &part[i]; r.chain == protocol.Brindle {
					c.sign(r, validBefore)
				}
			}
		})
	}
	signers.Wait()
}

// run sends each request when it is due, and returns once all are answered or ctx has ended.
func (c *company) run(ctx context.Context, start time.Time) {
	var clients sync.WaitGroup
	for i := range c.requests {
		r := &c.requests[i]
		if early := r.At - time.Since(start); ctx.Err() != nil || (early > 0 && !service.Sleep(ctx, early)) {
			break
		}
		clients.Go(func() {
			if r.chain == protocol.Brindle && !c.windows.await(ctx, numbered{r.Sender, r.Number}) {
				return
			}
			if r.chain == protocol.Brindle && r.ToRefused && !r.IsOnward { // An onward one is sent, and comes back.
				c.sign(r, start.Add(max(c.schedule.Scenario.Duration.Duration, time.Since(start))+refusedLife))
			}
			body := c.body(r)
			if r.Repeated {
				clients.Go(func() {
					if service.Sleep(ctx, r.RepeatAfter) {
						c.send(ctx, start, r, body, i+1)
					}
				})
			}
			c.send(ctx, start, r, body, i)
		})
		// A customer's wait for its window is the gateway's doing, so it does not make the load late.
		c.change(func() { r.sentAt = time.Since(start) })
	}
	clients.Wait()
	close(c.answered)
}

func (c *company) change(apply func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	apply()
}

func (c *company) body(r *request) []byte {
	asked := payments.Request{Recipient: r.To, Amount: protocol.Amount(r.Amount)}
	if r.Instant {
		asked.Speed, asked.InstantOnly = payments.Instant, true // The checker pairs it only with a payment from the float.
	} else if r.IsFast {
		asked.Speed, asked.FillFeeBps = payments.Fast, uint16(c.schedule.Scenario.Fillers.OfferedBPS())
	}
	if r.chain == protocol.Brindle {
		asked = payments.Request{Order: c.order(r)}
	}
	if route := c.schedule.Scenario; route.Route() > 0 {
		asked.Route = route.RouteName()
	}
	body, err := json.Marshal(asked)
	if err != nil {
		panic(err) // every field is ours
	}
	return body
}

func (c *company) key(r *request) string { return record.Key(c.schedule.Scenario, r.chain, r.index) }

func (c *company) sign(r *request, validBefore time.Time) {
	r.validBefore = validBefore
	raw, err := crypto.Sign(c.order(r).Digest(c.deployment).Bytes(), r.Sender.Key())
	if err != nil {
		panic(err) // the digest and the key are ours
	}
	r.signature = protocol.NewSignature([crypto.SignatureLength]byte(raw))
}

func (c *company) order(r *request) *client.Authorization {
	order := &client.Authorization{
		Order: client.NumberedBurn(r.To, protocol.Amount(r.Amount), transfer.WindowSeries, r.Number), Form: client.Packed,
		From: r.From, ValidBefore: uint64(r.validBefore.Unix()), Bridge: c.deployment.Brindle.Bridge, Signature: r.signature[:],
	}
	if order.Submitter = c.sponsor; r.IsOnward {
		last := c.schedule.Scenario.On(int(r.OnwardTo))
		order.Onward, order.LastChain = last.RouteName(), genesis.Route(r.OnwardTo).Deployment().Brindle.ChainID
	}
	return order
}

// send repeats a request, or its copy, until it is acknowledged or refused.
func (c *company) send(ctx context.Context, start time.Time, r *request, body []byte, replica int) {
	c.change(func() { r.attempts++ })
	through := c.replicas
	if r.IsFlood {
		through = c.flooders
	}
	got, ok := through.insist(ctx, call{
		method: http.MethodPost, path: "/v1/payments", account: r.Account, key: c.key(r), body: body, patience: acceptPatience, replica: replica, givesUp: r.IsFlood && !r.Repeated,
		failed: func(err error) { c.change(func() { r.attempts, r.lastError = r.attempts+1, err.Error() }) },
	})
	if !ok {
		return
	}
	now := time.Since(start)
	var acknowledged struct {
		ID      string    `json:"id"`
		Created time.Time `json:"created"`
	}
	_ = json.Unmarshal(got.body, &acknowledged) // An answer without an ID acknowledges nothing.

	c.mu.Lock()
	defer c.mu.Unlock()
	if r.chain == protocol.Brindle && r.exchange.Payment == "" && r.exchange.Refusal == 0 {
		c.windows.answer(numbered{r.Sender, r.Number})
	}
	switch {
	case record.IsRefusal(got.status) || acknowledged.ID == "":
		r.exchange.Refusal, r.lastError = got.status, got.String()
	case r.exchange.Payment == "":
		r.exchange.Payment, r.exchange.Created, r.acceptedAt = acknowledged.ID, acknowledged.Created, now
		c.acknowledged, c.slowest = c.acknowledged+1, max(c.slowest, now-r.At)
	default:
		r.exchange.Recognise(acknowledged.ID, acknowledged.Created)
	}
}

// fill writes the requests into their places in a record.
func (c *company) fill(sent [2][]record.Sent) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.requests {
		r := &c.requests[i]
		sent[r.chain][r.index] = record.Sent{
			Transfer: *r.Transfer, SentAt: r.sentAt, AcceptedAt: r.acceptedAt, Attempts: r.attempts, LastError: r.lastError, Exchange: new(r.exchange),
		}
	}
}
