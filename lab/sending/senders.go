package sending

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/meter"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// sdkScript is relative to the repository's root, where the benchmark is run.
const sdkScript = "sdk/test/sending.ts"

// senders make each call when it is due, through metered nodes, and return a result for each.
var senders = map[string]func(context.Context, account, *meter.Meter, []call) ([]result, error){"go": sendByGo, "sdk": sendBySDK}

// account is one of a network's wallets.
type account struct {
	*network.Network
	wallet int
}

// open returns a client that goes through a meter, unless that is nil.
func (a account) open(nodes *meter.Meter) (*client.Client, client.Key, error) {
	file, err := client.LoadFile(a.ClientFile())
	if err != nil {
		return nil, nil, err
	}
	secret, err := a.Key(network.WalletKey(a.wallet))
	if err != nil {
		return nil, nil, err
	}
	if nodes != nil {
		file.Ashgrove.URLs, file.Brindle.URLs = nodes.URLs(protocol.Ashgrove, "ws"), nodes.URLs(protocol.Brindle, "ws")
	}
	bridge, err := client.Open(file.Config)
	return bridge, client.NewKey(secret), err
}

func sendByGo(ctx context.Context, from account, nodes *meter.Meter, calls []call) ([]result, error) {
	bridge, key, err := from.open(nodes)
	if err != nil {
		return nil, err
	}
	defer bridge.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()

	var calling sync.WaitGroup
	results, began := make([]result, len(calls)), time.Now()
	for i, c := range calls {
		due := began.Add(time.Duration(c.DueSeconds * float64(time.Second)))
		service.Sleep(ctx, time.Until(due))
		calling.Go(func() {
			var err error
			if len(c.Orders) == 1 {
				_, err = bridge.Send(ctx, key, c.Orders[0])
			} else {
				_, err = bridge.SendBatch(ctx, key, c.Orders)
			}
			if results[i].Seconds = time.Since(due).Seconds(); err != nil {
				results[i].Error = err.Error()
			}
		})
	}
	calling.Wait()
	return results, nil
}

func sendBySDK(ctx context.Context, from account, nodes *meter.Meter, calls []call) (results []result, _ error) {
	input, err := json.Marshal(calls)
	if err != nil {
		return nil, err
	}
	node := exec.CommandContext(ctx, "node", "--import", "tsx", sdkScript, from.ManifestFile(), strconv.Itoa(from.wallet),
		nodes.URLs(protocol.Ashgrove, "http")[0], nodes.URLs(protocol.Brindle, "http")[0], fmt.Sprint(patience.Milliseconds()))
	node.Stdin, node.Stderr = bytes.NewReader(input), os.Stderr
	output, err := node.Output()
	if err != nil {
		return nil, fmt.Errorf("%s failed; run `make sdk`, and this from the repository's root: %w", sdkScript, err)
	}
	err = json.Unmarshal(output, &results)
	return results, err
}
