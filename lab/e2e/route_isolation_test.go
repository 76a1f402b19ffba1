package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// misbehaviours change a true reply of a route's only node.
var misbehaviours = map[string]func(ctx context.Context, request evmtest.Request, reply []byte) io.Reader{
	"slow": func(ctx context.Context, _ evmtest.Request, reply []byte) io.Reader {
		service.Sleep(ctx, 6*time.Second)
		return bytes.NewReader(reply)
	},
	"lying": func(_ context.Context, _ evmtest.Request, reply []byte) io.Reader {
		if at := rand.N(len(reply)); bytes.Contains(reply[:at], []byte(`"result"`)) && reply[at] >= '0' && reply[at] < '9' {
			reply[at]++
		}
		return bytes.NewReader(reply)
	},
	"flooding": func(_ context.Context, request evmtest.Request, reply []byte) io.Reader {
		if strings.HasPrefix(request.Method, "eth_getBlock") || request.Method == "eth_chainId" {
			return bytes.NewReader(reply)
		}
		return io.MultiReader(strings.NewReader(fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,"result":"0x`, request.ID)), bytes.NewReader(zeros()), strings.NewReader(`"}`))
	},
}

var zeros = sync.OnceValue(func() []byte { return bytes.Repeat([]byte("0"), 60<<20) })

// badNode stands between a service and a node, and counts the requests while it misbehaves.
func badNode(t *testing.T, node, how string, isBad *atomic.Bool, requests *atomic.Int64) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var request evmtest.Request
		passed, _ := http.NewRequestWithContext(r.Context(), http.MethodPost, node, bytes.NewReader(body))
		passed.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(passed)
		if err != nil {
			return
		}
		defer response.Body.Close()
		var reply io.Reader = response.Body
		if text, _ := io.ReadAll(reply); isBad.Load() && len(text) > 0 && json.Unmarshal(body, &request) == nil {
			requests.Add(1)
			reply = misbehaviours[how](r.Context(), request, text)
		} else {
			reply = bytes.NewReader(text)
		}
		_, _ = io.Copy(w, reply)
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL + ethrpc.OneNode
}

func TestSlowLyingAndFloodingRoutesCostTheMonitorAndTheAPILittle(t *testing.T) {
	s := networktest.Quick()
	for name := range misbehaviours {
		s.Destinations = append(s.Destinations, scenario.Destination{Name: name, ChainSettings: s.Brindle})
	}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1, Monitor: true, APIs: 1}})
	monitor, replica := w.net.WithRole(network.Monitor)[0], w.net.WithRole(network.API)[0]
	services, requests := []network.Member{monitor, replica}, map[string]*atomic.Int64{}
	var isBad atomic.Bool
	for _, m := range services {
		editTOML(t, w.net.ConfigFile(m), func(file map[string]any) {
			for _, route := range w.net.Routes()[1:] {
				name, count := route.Route().Name, new(atomic.Int64)
				requests[m.Name+" of the "+name+" node"] = count
				file["route"].(map[string]any)[name].(map[string]any)["urls"] = []string{badNode(t, route.Validators(protocol.Brindle)[0].URL(), name, &isBad, count)}
			}
		})
		w.must(w.net.Process(m.Name).Restart())
	}
	w.must(w.net.AwaitReady(w.ctx, services, func(string) {}))
	isBad.Store(true)
	began, used := time.Now(), map[string]time.Duration{}
	for _, m := range services {
		used[m.Name] = w.net.Process(m.Name).Usage().CPU
	}

	// Visitors keep asking the bad routes what only their nodes know.
	visiting, leave := context.WithCancel(w.ctx)
	var visitors sync.WaitGroup
	defer func() { leave(); visitors.Wait() }()
	for name := range misbehaviours {
		visitors.Go(func() {
			for service.Sleep(visiting, 50*time.Millisecond) {
				visitors.Go(func() {
					getPage(visiting, fmt.Sprintf("%s/routes/%s/v1/quote?direction=deposits&amount=5&recipient=0x%040x", replica.URL(), name, rand.Uint64()))
				})
				visitors.Go(func() {
					getPage(visiting, fmt.Sprintf("%s/routes/%s/v1/transactions/0x%064x", replica.URL(), name, rand.Uint64()))
				})
			}
		})
	}
	for i := range 4 {
		paid := w.pay(w.alice, client.Deposit(w.bob.Address(), 5*dollar, fmt.Sprint("payment ", i)), transfer.Minted)
		page, status := getPage(w.ctx, fmt.Sprintf("%s/v1/transactions/%s?min_block=brindle:%d", replica.URL(), paid.Source.Hash, paid.Destination.Block))
		if len(page.Transfers) != 1 || page.Transfers[0].Stage != transfer.Minted {
			t.Fatalf("the healthy route answers %d %+v", status, page)
		}
	}
	holder, counterfeited := common.Address{1}, time.Now()
	_, err := w.net.Ledger(protocol.Brindle).Counterfeit(w.ctx, control.Counterfeit{
		Token: deployed.Brindle.Token, Holder: holder, Amount: 1, Key: "once", Slots: [2]common.Hash{evmtest.BackedStorage.Slot(holder), evmtest.BackedStorage.Supply},
	})
	w.must(err)
	awaitMetrics(t, monitor, `paused{ledger="ashgrove",route="brindle"} 1`, `paused{ledger="brindle",route="brindle"} 1`, `paused{ledger="ashgrove",route="slow"} 0`)
	if took := time.Since(counterfeited); took > 30*time.Second {
		t.Errorf("the pause of the healthy route took %s", took)
	}

	seconds := time.Since(began).Seconds()
	for who, count := range requests {
		if t.Logf("%s: %.0f requests a second", who, float64(count.Load())/seconds); count.Load() == 0 || float64(count.Load()) > 400*seconds {
			t.Errorf("%s made %d requests in %.0f s", who, count.Load(), seconds)
		}
	}
	for _, m := range services {
		usage := w.net.Process(m.Name).Usage()
		cores := (usage.CPU - used[m.Name]).Seconds() / seconds
		if t.Logf("%s: %.2f cores, and at most %d MiB", m.Name, cores, usage.PeakRSSBytes>>20); usage.PeakRSSBytes > 2<<30 || cores > 2 {
			t.Errorf("%s has used too much", m.Name)
		}
	}
}
