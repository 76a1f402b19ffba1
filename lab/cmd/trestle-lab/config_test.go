package main

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/protocol"
)

// configs has a blank of every kind of configuration file. Scenarios have a fuzz test of their own.
var configs = map[string]func() configfile.Validator{
	"signer":      func() configfile.Validator { return new(signer.DefaultConfig()) },
	"coordinator": func() configfile.Validator { return new(coordinator.DefaultConfig()) },
	"monitor":     func() configfile.Validator { return new(monitor.DefaultConfig()) },
	"api":         func() configfile.Validator { return new(api.DefaultConfig()) },
	"client":      func() configfile.Validator { return new(client.File) },
	"plan":        func() configfile.Validator { return new(deploy.DefaultPlan()) },
	"deployment":  func() configfile.Validator { return new(protocol.Deployment) },
	"ledger node": func() configfile.Validator { return new(ledger.Config) },
}

const apiWithWebhook = `
deployment = "deployment.toml"
listen = ":8080"
database = "postgres://db/index"
signers = ["https://signer.example"]
ashgrove.urls = ["ws://node:8545"]
brindle.urls = ["ws://node:9545"]
ops.listen = ":9100"
webhook = [{name = "payments", url = "https://app.example", secret_file = "secret"}]
`

// manualExamples are the TOML blocks of docs/, a deployment file, and an API server's.
func manualExamples(t testing.TB) (examples [][]byte) {
	pages, _ := filepath.Glob("../../../docs/*.md")
	for _, page := range pages {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile("(?s)```toml\n(.*?)```").FindAllSubmatch(text, -1) {
			examples = append(examples, bytes.ReplaceAll(match[1], []byte("0x…"), []byte(common.Address{1}.Hex())))
		}
	}
	deployment, _ := toml.Marshal(genesis.Deployment)
	return append(examples, deployment, []byte(apiWithWebhook))
}

// Otherwise the fuzzer would start from nothing that gets as far as Validate.
func TestEveryConfigHasAnExampleThatLoads(t *testing.T) {
	examples := manualExamples(t)
	for name, blank := range configs {
		loads := false
		for _, text := range examples {
			loads = loads || configfile.Parse(name, text, blank()) == nil
		}
		if !loads {
			t.Errorf("docs/ has no %s file that loads", name)
		}
	}
}

// A file is refused, or else it is still accepted once it has been written out again.
func FuzzConfigFiles(f *testing.F) {
	for _, text := range manualExamples(f) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for name, blank := range configs {
			config := blank()
			if configfile.Parse(name, text, config) != nil {
				continue
			}
			written, err := toml.Marshal(config)
			if err == nil {
				err = configfile.Parse(name, written, blank())
			}
			if err != nil {
				t.Errorf("%v, in:\n%s", err, written)
			}
		}
	})
}
