package demo

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// envFile is a shell script that sets the variables which the manuals' examples use.
func (t Tour) envFile() string { return filepath.Join(t.Plan.Dir, "env") }

func (t Tour) writeEnv() error {
	plan := t.Plan
	key, err := plan.Key(network.WalletKey(1))
	if err != nil {
		return err
	}
	programs, err := filepath.Abs(filepath.Dir(t.Trestle))
	if err != nil {
		return err
	}
	var feeds []string
	for _, signer := range plan.WithRole(network.Signer) {
		feeds = append(feeds, signer.URL())
	}

	var script strings.Builder
	fmt.Fprintf(&script, "export PATH=%s:\"$PATH\"\n", quoted(programs))
	export := func(name, value string) { fmt.Fprintf(&script, "export %s=%s\n", name, quoted(value)) }
	export("TRESTLE_CLIENT", plan.ClientFile())
	export("ME", plan.Accounts[network.WalletKey(1)].Hex())
	export("PRIVATE_KEY", hexutil.Encode(crypto.FromECDSA(key)))
	export("FRIEND", plan.Accounts[network.WalletKey(2)].Hex())
	export("ASHGROVE_URL", plan.Validators(protocol.Ashgrove)[0].URL())
	export("BRINDLE_URL", plan.Validators(protocol.Brindle)[0].URL())
	export("FEED_URLS", strings.Join(feeds, ","))
	export("API_URL", plan.WithRole(network.API)[0].URL())
	if plan.Scenario.HasGateway() {
		export("GATEWAY_URL", plan.WithRole(network.Gateway)[0].URL())
		export("TRESTLE_API_KEY", plan.APIKey)
		export("OWNER_API_KEY", plan.OwnerKey())
	}
	return os.WriteFile(t.envFile(), []byte(script.String()), 0o600)
}

// quoted is one word for a shell.
func quoted(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
