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
	"strings"
	"sync"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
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
	if len(r.alerts) == 0 {
		return monitor.Alert{}, errors.New("the webhook has had no alert")
	}
	return r.alerts[0], nil
}

// The program itself: it starts over a damaged disk, lets a gift pass, and meets a thief with a pause that survives
// the loss of the leader, a webhook, metrics and a file.
func TestProgramPausesAThiefAndSaysSo(t *testing.T) {
	w := start(t, network.Options{Shape: network.Shape{Validators: 3, Monitor: true, OwnNodes: true}})
	n := w.net
	member, hook := n.WithRole(network.Monitor)[0], new(receiver)
	server := httptest.NewServer(hook)
	defer server.Close()

	config, data := n.ConfigFile(member), filepath.Join(filepath.Dir(n.ConfigFile(member)), "data")
	startAgain := n.Process(member.Name).Kill()
	settings, err := os.ReadFile(config)
	w.must(errors.Join(err,
		os.WriteFile(config, append(fmt.Appendf(nil, "webhook = %q\n", server.URL), settings...), 0o600),
		os.MkdirAll(data, 0o700),
		os.WriteFile(filepath.Join(data, "memory.json"), []byte(`{"book`), 0o600),
		startAgain(),
	))
	end := deployed.Ashgrove
	w.must(n.Transact(t.Context(), network.WalletKey(1), protocol.Ashgrove, end.Token, token.PackTransfer(end.Custodian, big.NewInt(int64(5*protocol.Unit)))))
	awaitMetrics(t, member, `slack_dollars{ledger="ashgrove"} 5`, `alert{alert="incident",ledger="ashgrove"} 0`)

	w.startThief()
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
