package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

const dollar = protocol.Unit

var clerk = evmtest.Key("clerk")

// office runs payrolls on ledgers in memory. Its Options are those of the next run.
type office struct {
	*gatewaytest.Ledgers
	Options
	t        *testing.T
	ctx      context.Context
	link     *gatewaytest.Link
	gateway  *intake.Server
	wire     wire
	treasury *gatewaytest.Payer
	daily    *protocol.Amount // the limit of the next gateway's API key
	named    *Payer           // by the next run's file, if that is not its payer
	earlier  []common.Address // by that file
	isHeld   atomic.Bool
	said     strings.Builder
}

func inOffice(t *testing.T, test func(*office)) { inOfficeOn(t, audittest.NewDeep, test) }

// withoutRows is inOffice on ends that record no rows.
func withoutRows(t *testing.T, test func(*office)) { inOfficeOn(t, audittest.NewReleased, test) }

func inOfficeOn(t *testing.T, deploy func(testing.TB, [3]uint32, ...common.Address) *audittest.World, test func(*office)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		users := []common.Address{clerk.Address(), gatewaytest.Treasury.Address()}
		o := &office{t: t, Ledgers: gatewaytest.RunOn(t, deploy(t, gatewaytest.Depths, users...), users...)}
		time.Sleep(7 * time.Millisecond) // Blocks come at whole seconds, and must not race with the steps of a test.
		var cancel context.CancelFunc
		o.ctx, cancel = context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		o.Bridge, o.link = o.Connect()
		defer o.Bridge.Close()
		o.Path, o.Payer, o.Channel = filepath.Join(t.TempDir(), "wages.csv"), Payer{Address: clerk.Address(), Direction: protocol.Deposits}, Direct(o.Bridge, clerk)
		o.Say, o.Archive = log.New(&o.said, "", 0).Printf, t.TempDir()
		test(o)
	})
}

func byBothChannels(t *testing.T, test func(*office)) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) { inOffice(t, test) })
	t.Run("gateway", func(t *testing.T) { inOffice(t, func(o *office) { o.useGateway(1_000); test(o) }) })
}

// useGateway starts a real gateway whose queue holds so many payments, and makes it the channel.
func (o *office) useGateway(queue int) { o.useGatewayIn(o.t.TempDir(), queue) }

func (o *office) useGatewayIn(folder string, queue int) {
	o.treasury = o.StartSponsor(o.t, folder, o.screen)
	route := &intake.Route{
		Route: protocol.OnlyRoute(o.Deployment), Store: o.treasury.Store, Treasury: gatewaytest.Treasury.Address(),
		Verify: func(context.Context) error { return nil }, Balances: func() *payments.Balances { return nil },
		CheckUnpaid: func(context.Context, payments.Payment) error { return nil },
	}
	o.gateway = intake.New(intake.Options{
		DB: route.Store.DB, Network: protocol.Network{route.Route}, Routes: []*intake.Route{route},
		APIKeys: []intake.APIKey{
			{Name: "office", SHA256: intake.HashSecret("secret"), Scopes: intake.Scopes, DailyAmount: o.daily},
			{Name: "owner", SHA256: intake.HashSecret("owner"), Scopes: []intake.Scope{intake.Owner}},
		},
		MaxQueue: 100 * time.Second, SendRate: queue / 100, Log: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
	})
	o.wire = wire{o.gateway, o.gateway.Handler()}
	caller := must.Get(payments.Open(payments.Config{URLs: []string{"http://gateway.test"}, APIKey: "secret", HTTP: &http.Client{Transport: o.wire}}))
	var err error
	o.Channel, o.Payer.Address, err = Gateway(o.ctx, caller, o.Deployment)
	must.NoError(o.t, err)
}

// wire reaches a gateway without a socket.
type wire struct {
	server  *intake.Server
	handler http.Handler
}

func (w wire) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := w.server.Routes[0].Refresh(request.Context()); err != nil {
		return nil, err
	}
	answer := httptest.NewRecorder()
	w.handler.ServeHTTP(answer, request)
	return answer.Result(), nil
}

func (o *office) plan(rows string) (*Run, error) {
	if last, is := o.Channel.(*gateway); is { // A channel serves one run.
		o.Channel = newGateway(last.client, last.account)
	}
	named := cmp.Or(o.named, &o.Payer)
	text := []byte("earlier_payer,payer,direction,route," + header)
	var earlier string
	if len(o.earlier) > 0 {
		earlier = o.earlier[0].Hex()
	}
	for line := range strings.Lines(rows) {
		text = fmt.Appendf(text, "%s,%s,%s,%s,%s", earlier, named.Address, named.Direction, named.Route, line)
	}
	return o.planFile(string(text))
}

func (o *office) planFile(text string) (*Run, error) {
	options := o.Options
	options.Rows = must.Get(Load(written(o.t, o.Path, text)))
	run, err := Plan(o.ctx, options)
	if err == nil {
		err = run.CheckMeans(o.ctx)
	}
	return run, err
}

func (o *office) refuses(rows, phrase string) {
	o.t.Helper()
	_, err := o.plan(rows)
	expectRefusal(o.t, err, phrase)
}

// start begins a run. finish waits for its end, and checks the results of its first rows. All others must be paid.
func (o *office) start(rows string) (finish func(...Result)) {
	run, ended := must.Get(o.plan(rows)), make(chan error, 1)
	go func() { ended <- run.Pay(o.ctx) }()
	return func(want ...Result) {
		o.t.Helper()
		if err := <-ended; err != nil {
			o.t.Fatalf("%v, after:\n%s", err, &o.said)
		}
		for i, row := range run.Rows {
			if want = append(want, Paid); row.Result != want[i] {
				o.t.Fatalf("row %d is %s (%s), and not %s", row.Number, row.Result, row.Detail, want[i])
			}
		}
	}
}

func (o *office) pay(rows string, want ...Result) { o.t.Helper(); o.start(rows)(want...) }

// abandon leaves some rows on their way to a ledger that is halted.
func (o *office) abandon(rows string) {
	o.Halt(protocol.Ashgrove, true)
	o.interrupt(rows)
}

// interrupt stops a run that cannot end.
func (o *office) interrupt(rows string) {
	ctx, cancel := context.WithTimeout(o.ctx, 8*time.Second)
	defer cancel()
	if err := must.Get(o.plan(rows)).Pay(ctx); err == nil || errors.Is(err, client.ErrRefused) {
		o.t.Fatalf("a run that was stopped gives %v", err)
	}
}

func (o *office) awaitSent(count int) {
	for len(o.Outbox(o.Payer.Direction)) < count {
		must.NoError(o.t, o.ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
}

func (o *office) expectSent(count int) {
	o.t.Helper()
	time.Sleep(3 * gatewaytest.AshgroveBlockTime)
	if got := len(o.Outbox(o.Payer.Direction)); got != count {
		o.t.Errorf("%d payments were made, and not %d", got, count)
	}
}

// call makes a transaction in a block of its own.
func (o *office) call(side protocol.Side, from, to common.Address, data []byte) {
	o.Submit(side, evmtest.Tx{From: from, To: to, Data: data})
	o.Step(side)
}

// elsewhere runs something on another machine, which has no record of any run.
func (o *office) elsewhere(options Options, do func()) {
	own := o.Options
	o.Options = options
	o.moveToAnotherFolder()
	o.Archive = o.t.TempDir()
	do()
	o.Options = own
}
