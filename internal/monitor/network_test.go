package monitor_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/lab/fault"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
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
	if len(r.alerts) == 0 {
		return monitor.Alert{}, errors.New("the webhook has had no alert")
	}
	return r.alerts[0], nil
}

// The program itself: it starts over a damaged disk, lets a gift pass, and meets a thief with a pause that survives
// the loss of the leader, a webhook, metrics and a file.
func TestProgramPausesAThiefAndSaysSo(t *testing.T) {
	t.Parallel()
	n := networktest.Start(t, network.Options{Shape: network.Shape{Validators: 3, Monitor: true, OwnNodes: true}})
	member, hook := n.WithRole(network.Monitor)[0], new(receiver)
	server := httptest.NewServer(hook)
	defer server.Close()

	config, data := n.ConfigFile(member), filepath.Join(filepath.Dir(n.ConfigFile(member)), "data")
	startAgain := n.Process(member.Name).Kill()
	must(0, errors.Join(
		os.WriteFile(config, append(fmt.Appendf(nil, "webhook = %q\n", server.URL), must(os.ReadFile(config))...), 0o600),
		os.MkdirAll(data, 0o700),
		os.WriteFile(filepath.Join(data, "memory.json"), []byte(`{"book`), 0o600),
		startAgain(),
	))
	end := genesis.Deployment.Ashgrove
	must(0, n.Transact(t.Context(), network.WalletKey(1), scenario.Ashgrove, end.Token, bindings.NewDollarToken().PackTransfer(end.Bridge, wide(5*unit))))
	awaitMetrics(t, member, `slack_dollars{ledger="ashgrove"} 5`, `alert{alert="incident",ledger="ashgrove"} 0`)

	thief := must(fault.NewThief(n.Plan))
	for i := 1; i <= 3; i++ {
		thief.Give(keys.InMemory(must(n.Key(fmt.Sprint("signer-", i)))))
	}
	go thief.Run(t.Context())
	var first monitor.Alert
	networktest.Eventually(t, func() (err error) { first, err = hook.incident(); return err })
	if first.Name != monitor.Incident || !strings.Contains(first.Evidence, first.Text) {
		t.Errorf("the first alert is %+v", first)
	}
	awaitMetrics(t, member, `paused{ledger="ashgrove"} 1`, `paused{ledger="brindle"} 1`, `alert{alert="incident",ledger="brindle"} 1`)
	networktest.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(data, "evidence", first.ID+".txt"))
		return err
	})

	// The admin resumes too soon, and the thief is waiting, while the monitor's pause has a new leader to reach.
	must(0, n.Transact(t.Context(), network.AdminKey, scenario.Brindle, genesis.Deployment.Brindle.Bridge, vault.PackResume()))
	leader, _, err := n.Ledger(scenario.Brindle).Leader(t.Context())
	must(0, err)
	n.Process(n.Validators(scenario.Brindle)[leader].Name).Kill()
	nodes := chain.Dial(genesis.Deployment.Brindle.ChainID, n.WithRole(network.Follower)[scenario.Brindle].URL())
	defer nodes.Close()
	networktest.Eventually(t, func() error {
		head, err := nodes.Head(t.Context())
		if err != nil {
			return err
		}
		pauses, _ := nodes.Nonce(t.Context(), n.Accounts[member.Name], head.Hash)
		if status, _ := (chain.Bridge{Ledger: nodes, End: genesis.Deployment.Brindle}).Status(t.Context(), head.Hash); !status.Paused || pauses < 2 {
			return errors.New("the Minter has not been paused a second time")
		}
		return nil
	})
}

func awaitMetrics(t *testing.T, member network.Member, lines ...string) {
	t.Helper()
	networktest.Eventually(t, func() error {
		response, err := http.Get(member.ControlURL() + "/metrics")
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
