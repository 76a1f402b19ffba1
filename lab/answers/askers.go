package answers

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/meter"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// sdkScript is relative to the repository's root, where the benchmark is run.
const sdkScript = "sdk/test/answers.ts"

// asker is one interface, with a meter of its own.
type asker struct {
	*meter.Meter
	name  string
	kinds []string // of question that it answers
	// ask returns whatever the interface says, an error included.
	ask  func(ctx context.Context, kind, subject string) string
	stop func()
}

// openAskers returns those that it has opened, also with an error.
func openAskers(ctx context.Context, running *network.Network) (askers []*asker, _ error) {
	for _, open := range []func(context.Context, *network.Network, *asker) error{openCommands, openGo, openSDK, openAPI} {
		m, err := meter.Open(running.Plan)
		if err != nil {
			return askers, err
		}
		a := &asker{Meter: m, stop: func() {}}
		askers = append(askers, a)
		if err := open(ctx, running, a); err != nil {
			return askers, fmt.Errorf("set up %s: %w", a.name, err)
		}
	}
	return askers, nil
}

func closeAskers(askers []*asker) {
	for _, a := range askers {
		a.stop()
		a.Close()
	}
}

// clientFile returns the network's own, with the nodes behind the meter.
func (a *asker) clientFile(running *network.Network) (client.File, error) {
	file, err := client.LoadFile(running.ClientFile())
	file.Ashgrove.URLs, file.Brindle.URLs = a.URLs(protocol.Ashgrove, "ws"), a.URLs(protocol.Brindle, "ws")
	return file, err
}

// openCommands starts a process for each question, so its times include the start and the connections.
func openCommands(_ context.Context, running *network.Network, a *asker) error {
	a.name, a.kinds = "CLI", []string{"balance", "quote", "status", "audit", "admin"}
	path := filepath.Join(running.Dir, "metered-client.toml")
	a.ask = func(ctx context.Context, kind, subject string) string {
		args := map[string][]string{
			"balance": {"balance", "--json"}, "quote": {"deposit", "10", "--quote", "--json"}, "status": {"status", subject, "--json"},
			"audit": {"audit"}, "admin": {"admin", "status"},
		}[kind]
		output, _ := exec.CommandContext(ctx, running.Programs.Trestle, append(args, "--config", path)...).CombinedOutput()
		return string(output)
	}
	file, err := a.clientFile(running)
	if err != nil {
		return err
	}
	text, err := toml.Marshal(file)
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

func openGo(_ context.Context, running *network.Network, a *asker) error {
	a.name, a.kinds = "Go", []string{"balance", "quote", "status"}
	file, err := a.clientFile(running)
	if err != nil {
		return err
	}
	bridge, err := client.Open(file.Config)
	if err != nil {
		return err
	}
	a.stop, a.ask = bridge.Close, func(ctx context.Context, kind, subject string) string {
		switch kind {
		case "balance":
			return textOf(bridge.Balance(ctx, common.HexToAddress(subject)))
		case "quote":
			return textOf(bridge.Quote(ctx, protocol.Deposits, 10*protocol.Unit))
		}
		return textOf(bridge.Status(ctx, common.HexToHash(subject)))
	}
	return nil
}

func textOf(answer any, err error) string {
	var text []byte
	if err == nil {
		text, err = json.Marshal(answer)
	}
	if err != nil {
		return err.Error()
	}
	return string(text)
}

// openSDK keeps one Node process, which answers each line that it is sent with a line. It has one node of each ledger, and
// what it asks of the API is not counted.
func openSDK(ctx context.Context, running *network.Network, a *asker) error {
	a.name, a.kinds = "SDK", []string{"balance", "quote", "status", "list"}
	node := exec.CommandContext(ctx, "node", "--import", "tsx", sdkScript, running.ManifestFile(),
		running.WithRole(network.API)[0].URL(), a.URLs(protocol.Ashgrove, "ws")[0], a.URLs(protocol.Brindle, "ws")[0])
	node.Stderr = os.Stderr
	questions, err := node.StdinPipe()
	if err != nil {
		return err
	}
	output, err := node.StdoutPipe()
	if err == nil {
		err = node.Start()
	}
	if err != nil {
		return err
	}
	answers := bufio.NewReader(output)
	a.stop = func() { _ = node.Process.Kill(); _ = node.Wait() }
	a.ask = func(_ context.Context, kind, subject string) string {
		fmt.Fprintln(questions, kind, subject)
		line, _ := answers.ReadString('\n')
		return line
	}
	if _, err := answers.ReadString('\n'); err != nil {
		return fmt.Errorf("%s did not start; run `make sdk`, and this from the repository's root: %w", sdkScript, err)
	}
	return nil
}

// openAPI restarts the replica with its nodes behind the meter. The caller stays near the replica. The count may include
// requests by which the replica follows the ledgers meanwhile.
func openAPI(ctx context.Context, running *network.Network, a *asker) error {
	a.name, a.kinds = "API", []string{"quote", "status", "list"}
	replica := running.WithRole(network.API)[0]
	a.ask = func(ctx context.Context, kind, subject string) string {
		path := map[string]string{
			"quote": "/v1/quote?direction=deposits&amount=10", "status": "/v1/transactions/" + subject, "list": "/v1/transfers?address=" + subject,
		}[kind]
		body, err := get(ctx, replica.URL()+path)
		return fmt.Sprint(string(body), err)
	}
	return a.Reroute(ctx, running, replica)
}

func get(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
