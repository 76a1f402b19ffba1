package checker

import (
	"fmt"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Payments follows the requests to the gateway.
type Payments struct {
	Scheduled    int `json:"scheduled"`
	Acknowledged int `json:"acknowledged"`
	Ended        int `json:"ended"`   // of those acknowledged: credited, refunded, recorded as owed, or rightly failed
	Failed       int `json:"failed"`  // of those ended: not sent, because the recipient is refused
	Settled      int `json:"settled"` // of those acknowledged: the gateway had reported their end
	Retried      int `json:"retried"` // sent again for want of an answer
	Refills      int `json:"refills"`
	TurnedAway   int `json:"turned_away"` // of a flood's, with 429
	// PaymentTimes leaves a flood's requests out.
	PaymentTimes
	// WorstAccountToBlockP99 is the highest ToBlockP99 of any one account.
	WorstAccountToBlockP99 Seconds        `json:"worst_account_to_block_p99_s"`
	ByMinute               []PaymentTimes `json:"by_minute"` // in which the requests were due
}

// PaymentTimes is the clock's reading for some requests.
type PaymentTimes struct {
	AcceptP50    Seconds `json:"accept_p50_s"` // from when a request was due to its acknowledgement
	AcceptP99    Seconds `json:"accept_p99_s"`
	AcceptMax    Seconds `json:"accept_max_s"`
	ToBlockP99   Seconds `json:"to_block_p99_s"` // from the acknowledgement to the first block on the source ledger
	InstantCount int     `json:"instant_count"`
	InstantP99   Seconds `json:"instant_p99_s"` // from when a request was due to the first block that credits it
	// WebhookP99 runs from the block that makes a payment's end final until its account's webhook has that event.
	WebhookP99 Seconds `json:"webhook_p99_s"`
}

type paymentDelays struct{ accept, toBlock, instant, webhook []Seconds }

func (d paymentDelays) times() PaymentTimes {
	accept := spreadOf(d.accept)
	return PaymentTimes{accept.P50, accept.P99, accept.Max, p99Of(d.toBlock), len(d.instant), p99Of(d.instant), p99Of(d.webhook)}
}

// cashier checks each request to the gateway against the surviving branches.
type cashier struct {
	*replay
	start  time.Time
	paired map[*record.Sent]*payment
	// mayWait says that the run may end with payments still on their way.
	mayWait bool
	played  *scenario.Scenario
	onward  *journeys

	counts           Payments
	byMinute         []paymentDelays
	toBlockByAccount map[int][]Seconds
}

func (r *replay) newCashier(schedule *scenario.Schedule, sent record.Record, onward *journeys) *cashier {
	c := &cashier{replay: r, start: sent.Start, paired: r.till.pair(sent), toBlockByAccount: map[int][]Seconds{}, played: schedule.Scenario, onward: onward}
	c.mayWait = r.sides[0].tip.paused || r.sides[1].tip.paused || !r.stolenFrom.IsZero() || mayWait(schedule.Scenario)
	for _, transfers := range schedule.Transfers {
		for _, t := range transfers {
			if t.ViaGateway {
				c.counts.Scheduled++
			}
		}
	}
	return c
}

// fate is what the ledgers show of one request.
type fate struct {
	*record.Sent
	chain    protocol.Side // whose schedule has it
	payment  *payment      // nil if it is in no surviving block
	first    *block        // that held the payment, on any branch
	transfer *transfer     // nil for an instant payment too
	standing
}

func (c *cashier) fateOf(chain protocol.Side, sent *record.Sent) fate {
	f := fate{Sent: sent, chain: chain, payment: c.paired[sent]}
	if f.payment == nil {
		return f
	}
	f.first = c.till[f.payment.order].firstBlock(f.payment)
	if sent.Instant {
		f.status, f.endedIn, f.endedBy, f.endedOn = "succeeded", f.payment.in, f.payment.tx, c.sides[protocol.Brindle]
		return f
	}
	f.transfer = c.sides[chain].at(f.payment.place)
	f.standing = c.onward.outcome(c.replay, chain, f.transfer)
	return f
}

// isRightlyFailed tells whether the gateway declined to send money to a recipient that would not be credited.
func (f fate) isRightlyFailed() bool {
	return f.ToRefused && f.payment == nil && f.Exchange.Statement.Status == "failed"
}

func (c *cashier) fail(kind Kind, f fate, format string, args ...any) {
	var txs []*common.Hash
	if f.payment != nil {
		txs = append(txs, f.payment.tx)
	}
	what := fmt.Sprintf("the %s, due at %s, ", orderOf(f.chain, f.Sent), f.At.Round(time.Millisecond))
	c.report(kind, c.start, what+fmt.Sprintf(format, args...), txs...)
}

// follow judges one request that was sent.
func (c *cashier) follow(chain protocol.Side, sent *record.Sent) fate {
	f, answers := c.fateOf(chain, sent), sent.Exchange
	if !sent.IsFlood {
		c.time(f)
	}
	if sent.LastError != "" && answers.Refusal == 0 {
		c.counts.Retried++
	}
	if sent.Instant && sent.ToRefused && f.payment != nil {
		c.fail(BrokenRule, f, "was paid, though %s refuses its recipient", c.sides[protocol.Brindle].name)
	}
	switch {
	case answers.Payment != "":
		c.checkAcknowledged(f)
	case sent.IsFlood && answers.Refusal == http.StatusTooManyRequests:
		c.counts.TurnedAway++
	case c.sides[0].pausedAt.IsZero() && c.sides[1].pausedAt.IsZero():
		c.fail(LoadNotOffered, f, "was never acknowledged (last error: %q)", sent.LastError)
	}
	return f
}

func (c *cashier) checkAcknowledged(f fate) {
	answers := f.Exchange
	c.counts.Acknowledged++
	if answers.Statement.IsSettled() {
		c.counts.Settled++
	}
	switch {
	case f.endedIn != nil:
		c.counts.Ended++
	case f.isRightlyFailed():
		c.counts.Ended++
		c.counts.Failed++
	case f.IsOnward && !answers.Statement.IsSettled() && mayWait(c.played.On(int(f.OnwardTo))):
	case f.payment == nil && (answers.Statement.IsSettled() || !c.mayWait && c.brokenFrom.IsZero()): // A broken route is excused a loss, but not a wait.
		c.fail(PaymentLost, f, "was acknowledged as %s, and is in no block (the gateway says %q, %q)",
			answers.Payment, answers.Statement.Status, answers.Statement.Reason)
	case !c.mayWait:
		c.fail(NotDrained, f, "was acknowledged as %s, and had not ended when the run did", answers.Payment)
	}
	if untruth := c.untruth(f); untruth != "" {
		c.fail(Misreported, f, "was acknowledged as %s, but %s", answers.Payment, untruth)
	}
}

func (c *cashier) time(f fate) {
	minute := int(f.At / time.Minute)
	for len(c.byMinute) <= minute {
		c.byMinute = append(c.byMinute, paymentDelays{})
	}
	delays := &c.byMinute[minute]
	since := func(at time.Duration) Seconds {
		if f.first == nil {
			return never
		}
		return Seconds(max(0, f.first.published.Sub(c.start.Add(at)).Seconds())) // An answer can be later than the block.
	}
	if f.Instant && !f.ToRefused {
		delays.instant = append(delays.instant, since(f.At))
	}
	if f.Exchange.Payment == "" {
		delays.accept = append(delays.accept, never)
		return
	}
	delays.accept = append(delays.accept, Seconds((f.AcceptedAt - f.At).Seconds()))
	if !f.isRightlyFailed() {
		delays.toBlock = append(delays.toBlock, since(f.AcceptedAt))
		c.toBlockByAccount[f.Account] = append(c.toBlockByAccount[f.Account], since(f.AcceptedAt))
	}
	if !f.Exchange.IsHooked || f.endedIn == nil || f.status == "owed" { // A debt is no final status.
		return
	}
	switch final := f.endedOn.deepened(f.endedIn, laneOf(int64(f.Amount))); {
	case final == nil:
	case f.Exchange.HeardEnd == "":
		delays.webhook = append(delays.webhook, never)
	default:
		delays.webhook = append(delays.webhook, Seconds(max(0, c.start.Add(f.Exchange.HeardAt).Sub(final.published).Seconds())))
	}
}

// deepened returns the surviving block that gives another a lane's depth, or nil if there is none yet.
func (s *side) deepened(b *block, lane int) *block {
	if s.surviving == nil {
		s.surviving = make([]*block, s.tip.number+1)
		for at := s.tip; at != nil; at = at.parent {
			s.surviving[at.number] = at
		}
	}
	if number := b.number + s.confirmations[lane] - 1; number <= s.tip.number {
		return s.surviving[number]
	}
	return nil
}

// refills lists a ledger's surviving deposits from the treasury to itself.
func (s *side) refills() (transfers []*transfer) {
	for b := s.tip; b != nil; b = b.parent {
		for _, p := range b.payments {
			if p.isRefill() {
				transfers = append(transfers, s.at(p.place))
			}
		}
	}
	return transfers
}

func (c *cashier) total() Payments {
	total, all := c.counts, paymentDelays{}
	total.Refills, total.ByMinute = len(c.sides[protocol.Ashgrove].refills()), []PaymentTimes{}
	for _, d := range c.byMinute {
		total.ByMinute = append(total.ByMinute, d.times())
		all = paymentDelays{append(all.accept, d.accept...), append(all.toBlock, d.toBlock...), append(all.instant, d.instant...), append(all.webhook, d.webhook...)}
	}
	var accounts []Seconds
	for _, delays := range c.toBlockByAccount {
		accounts = append(accounts, p99Of(delays))
	}
	total.PaymentTimes, total.WorstAccountToBlockP99 = all.times(), spreadOf(accounts).Max
	return total
}
