package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/doctor"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// receiver is a webhook that fails its first request.
type receiver struct {
	mu     sync.Mutex
	woken  bool
	alerts []monitor.Alert
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var alert monitor.Alert
	if err := json.NewDecoder(request.Body).Decode(&alert); err != nil || !r.woken {
		r.woken = true
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	r.alerts = append(r.alerts, alert)
}

func (r *receiver) incident() (monitor.Alert, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.alerts, func(a monitor.Alert) bool { return a.Name == monitor.Incident })
	if i < 0 {
		return monitor.Alert{}, errors.New("the webhook has heard of no incident")
	}
	return r.alerts[i], nil
}

// addWebhook gives a monitor that is not running a new receiver.
func addWebhook(t *testing.T, config string) *receiver {
	hook := new(receiver)
	server := httptest.NewServer(hook)
	t.Cleanup(server.Close)
	must.NoError(t, os.WriteFile(config, fmt.Appendf(nil, "webhook = %q\n%s", server.URL, must.Get(os.ReadFile(config))), 0o600))
	return hook
}

func TestAMonitorThatStartsWithOneLedgerFrozenPausesOnlyTheRouteThatCounterfeits(t *testing.T) {
	s := networktest.Quick()
	for _, name := range []string{"cedar", "dunmore"} {
		s.Destinations = append(s.Destinations, scenario.Destination{Name: name, ChainSettings: s.Brindle})
	}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Monitor: true}})
	n, member, cedar := w.net, w.net.WithRole(network.Monitor)[0], w.net.On(1)
	report := doctor.Monitor(t.Context(), n.ConfigFile(member))
	if !report.Healthy() || !slices.Contains(report, doctor.Finding{Grade: doctor.Fine, Route: "dunmore", Subject: "dunmore role", Text: "it may pause"}) {
		t.Errorf("the doctor finds %+v", report)
	}
	startAgain := n.Process(member.Name).Kill()
	thaw := n.Process(n.Validators(protocol.Brindle)[0].Name).Freeze()
	defer func() { w.must(thaw()) }()
	hook := addWebhook(t, n.ConfigFile(member))
	w.must(startAgain())

	holder := common.Address{1}
	_, err := cedar.Ledger(protocol.Brindle).Counterfeit(t.Context(), control.Counterfeit{
		Token: cedar.Deployment().Brindle.Token, Holder: holder, Amount: 1, Key: "once",
		Slots: [2]common.Hash{evmtest.BackedStorage.Slot(holder), evmtest.BackedStorage.Supply},
	})
	w.must(err)
	awaitMetrics(t, member, `paused{ledger="ashgrove",route="cedar"} 1`, `paused{ledger="brindle",route="cedar"} 1`,
		`paused{ledger="ashgrove",route="dunmore"} 0`, `paused{ledger="brindle",route="dunmore"} 0`, `paused{ledger="ashgrove",route="brindle"} 0`)
	networktest.Eventually(t, func() error {
		alert, err := hook.incident()
		if err != nil {
			return err
		}
		id, isCedars := strings.CutPrefix(alert.ID, "cedar/")
		if !isCedars || alert.Route != "cedar" || alert.Ledger != "cedar" || !strings.Contains(alert.Evidence, "UNEXPLAINED on cedar") {
			t.Fatalf("the alert is %+v", alert)
		}
		_, err = os.Stat(filepath.Join(filepath.Dir(n.ConfigFile(member)), "data", "routes", "cedar", "evidence", id+".txt"))
		return err
	})
	for path, want := range map[string]int{"/readyz": http.StatusOK, "/readyz/dunmore": http.StatusOK, "/readyz/brindle": http.StatusServiceUnavailable} {
		networktest.Eventually(t, func() error {
			response, err := get(t.Context(), member.ControlURL()+path)
			if err == nil && response.Body.Close() == nil && response.StatusCode != want {
				err = fmt.Errorf("%s answers %s", path, response.Status)
			}
			return err
		})
	}

	client := filepath.Join(t.TempDir(), "client.toml")
	args := []string{"init", "client", "--config", client, "--deployment", n.NetworkFile(), "--feeds", "http://127.0.0.1:1", "--node", "ashgrove=" + w.url(protocol.Ashgrove)}
	for _, route := range n.Routes() {
		args = append(args, "--node", route.Route().Name+"="+route.Validators(protocol.Brindle)[0].URL())
	}
	w.trestle(args...).Expect(0)
	all := w.trestle("audit", "--config", client)
	w.trestle("audit", "--config", client, "--route", "dunmore").Expect(0, "\ndunmore    block", "Sound: P1")
	all.Expect(1, "== brindle\nno verdict: brindle: ", "P3 cedar block", "\ndunmore  sound ", "2 of 3 routes", "brindle is unknown, cedar is unsound\n")
}

// The program itself: it starts over a damaged disk, lets a gift pass, and meets a thief with a pause that survives
// the loss of the leader, a webhook, metrics and a file.
func TestProgramPausesAThiefAndSaysSo(t *testing.T) {
	w := start(t, network.Options{Shape: network.Shape{Validators: 3, Monitor: true, OwnNodes: true}})
	n := w.net
	member := n.WithRole(network.Monitor)[0]
	config, data := n.ConfigFile(member), filepath.Join(filepath.Dir(n.ConfigFile(member)), "data")
	startAgain := n.Process(member.Name).Kill()
	hook := addWebhook(t, config)
	w.must(errors.Join(
		os.MkdirAll(data, 0o700),
		os.WriteFile(filepath.Join(data, "memory.json"), []byte(`{"book`), 0o600),
		startAgain(),
	))
	end := deployed.Ashgrove
	w.must(n.Transact(t.Context(), network.WalletKey(1), protocol.Ashgrove, end.Token, token.PackTransfer(end.Custodian, big.NewInt(int64(5*protocol.Unit)))))
	awaitMetrics(t, member, `slack_dollars{ledger="ashgrove",route="brindle"} 5`, `alert{alert="incident",ledger="ashgrove",route="brindle"} 0`)

	w.startThief()
	var first monitor.Alert
	networktest.Eventually(t, func() (err error) { first, err = hook.incident(); return err })
	if first.Route != "brindle" || !strings.Contains(first.Evidence, strings.TrimSuffix(first.Text, " [route brindle]")) {
		t.Errorf("the first alert is %+v", first)
	}
	awaitMetrics(t, member, `paused{ledger="ashgrove",route="brindle"} 1`, `paused{ledger="brindle",route="brindle"} 1`, `alert{alert="incident",ledger="brindle",route="brindle"} 1`)
	networktest.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(data, "evidence", first.ID+".txt"))
		return err
	})

	// The admin resumes too soon, and the thief is waiting, while the monitor's pause has a new leader to reach.
	w.resume(protocol.Brindle)
	leader, _, err := n.Ledger(protocol.Brindle).Leader(t.Context())
	w.must(err)
	n.Process(n.Validators(protocol.Brindle)[leader].Name).Kill()
	nodes := ethrpc.Dial(deployed.Brindle.ChainID, n.WithRole(network.Follower)[protocol.Brindle].URL())
	defer nodes.Close()
	networktest.Eventually(t, func() error {
		head, err := nodes.Head(t.Context())
		if err != nil {
			return err
		}
		pauses, _ := nodes.Nonce(t.Context(), n.Accounts[member.Name], head.Hash)
		if status, _ := (bridge.Bridge{RPC: nodes, End: deployed.Brindle}).Status(t.Context(), head.Hash); !status.Paused || pauses < 2 {
			return errors.New("the Minter has not been paused a second time")
		}
		return nil
	})
}

func awaitMetrics(t *testing.T, member network.Member, lines ...string) {
	t.Helper()
	networktest.Eventually(t, func() error {
		response, err := get(t.Context(), member.ControlURL()+"/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		for _, line := range lines {
			if !strings.Contains(string(text), "trestle_monitor_"+line+"\n") {
				return fmt.Errorf("the metrics lack %s", line)
			}
		}
		return nil
	})
}
