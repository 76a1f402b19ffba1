//go:build anvil

package anvil

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
)

// consultTheDoctor makes mistakes, each of which the doctor must name.
func (w *world) consultTheDoctor() {
	signer, monitor := w.parties[signers[3]], w.parties["monitor"]
	mistake := func(file, from, to, want string) {
		w.t.Helper()
		right := w.read(signer.path(file))
		signer.write(file, strings.ReplaceAll(right, from, to))
		signer.expect(1, want, "doctor", "signer")
		signer.write(file, right)
	}
	mistake("config.toml", w.brindle.url(signer.name), w.ashgrove.url(signer.name), "serves chain 31337")
	if w.brindle.provider != nil {
		mistake("config.toml", apiKey(signer.name), apiKey("nobody"), "no such key")
	}
	mistake("config.toml", signer.keyTable, strings.ReplaceAll(signer.keyTable, "= '", "= '../monitor/"), "is not among the signers")
	mistake("deployment.toml", fmt.Sprintf("%#x", w.ashgrove.Token), fmt.Sprintf("%#x", issuer), "is not the contract")
	mistake("deployment.toml", fmt.Sprintf("deployed_at = %d\n", w.brindle.DeployedAt), "deployed_at = 0\n", "correct deployed_at")

	// The timelock, 5 s, is copied into Governance's code wherever it is used. Each copy in turn is set to 1 s.
	var code hexutil.Bytes
	governance := common.BytesToAddress(w.brindle.word(w.brindle.Bridge, vault.PackGovernance()).Bytes())
	w.must(w.brindle.client.Call(&code, "eth_getCode", governance, "latest"))
	push := append(append([]byte{0x7f}, make([]byte, 31)...), 5)
	for _, at := range []int{bytes.Index(code, push), bytes.LastIndex(code, push)} {
		code[at+32] = 1
		w.brindle.do("anvil_setCode", governance, code)
		w.brindle.do("evm_mine")
		signer.expect(1, "is not the contract", "doctor", "signer")
		code[at+32] = 5
	}
	w.brindle.do("anvil_setCode", governance, code)

	monitor.expect(1, "Fix: send "+monitor.account.Hex(), "doctor", "monitor")
	w.fund("monitor", "coordinator", "admin", "alice")
	w.parties["coordinator"].expect(1, "0 of the 5 signers answer", "doctor", "coordinator")
}

var selector = regexp.MustCompile(`\b((?:trestle|process|go)_\w+)(?:\{([^}]*)\})?`)

// checkMetrics holds the alert rules and the dashboard to what the services really export, label values included.
func (w *world) checkMetrics() {
	var exported string
	for _, name := range []string{signers[0], "coordinator", "monitor", "api", "gateway", "filler"} {
		p := w.parties[name]
		metrics, err := w.get(p.ops, "/metrics")
		w.must(err)
		exported += metrics
		for _, path := range []string{"/metrics", "/debug/pprof/"} {
			if page, _ := w.get(p.public, path); strings.Contains(page, "goroutine") {
				w.t.Errorf("%s serves %s on its public port", name, path)
			}
		}
	}
	equality := regexp.MustCompile(`(\w+)="[^"]*"`)
	for _, file := range []string{"../../../ops/prometheus/alerts.yml", "../../../ops/grafana/dashboard.json"} {
		uses := selector.FindAllStringSubmatch(strings.ReplaceAll(w.read(file), `\"`, `"`), -1)
		if len(uses) < 10 {
			w.t.Errorf("only %d metrics were found in %s", len(uses), file)
		}
		for _, use := range uses {
			series := strings.Join(regexp.MustCompile(`(?m)^`+use[1]+`[{ ].*$`).FindAllString(exported, -1), "\n")
			if series == "" {
				w.t.Errorf("%s names %s, which no service exports", file, use[1])
			}
			for _, label := range equality.FindAllStringSubmatch(use[2], -1) {
				if label[1] != "job" && !strings.Contains(series, label[0]) {
					w.t.Errorf("%s wants %s with %s, and there is only:\n%s", file, use[1], label[0], series)
				}
			}
		}
	}
}

// checkSecrets searches all that was seen from outside, and every log, for every secret.
func (w *world) checkSecrets(token *keys.PKCS11) {
	seen := w.shown.String()
	for _, process := range w.processes.Processes() {
		seen += w.read(process.LogFile)
	}
	secrets := map[string]string{"an API key": apiKeyPrefix, "the TLS key": strings.Split(w.read(w.keyFile), "\n")[1]}
	passwords, _ := filepath.Glob(filepath.Join(w.dir, "*", "password"))
	if token != nil {
		passwords = append(passwords, token.PINFile)
	}
	for name, kms := range w.kms {
		secrets["the credentials of "+name] = kms.Secret
	}
	for _, file := range passwords {
		secrets[file] = strings.TrimSpace(w.read(file))
	}
	for _, name := range []string{signers[3], "coordinator", "monitor"} {
		secrets["the key of "+name] = hex.EncodeToString(crypto.FromECDSA(w.parties[name].stealKey()))
	}
	for name, secret := range secrets {
		if at := strings.Index(seen, secret); at >= 0 {
			w.t.Errorf("%s was shown: %s", name, seen[max(0, at-200):at+len(secret)])
		}
	}
}

func (p *party) stealKey() *ecdsa.PrivateKey {
	key, err := keystore.DecryptKey([]byte(p.read(p.path("key.json"))), strings.TrimSpace(p.read(p.path("password"))))
	p.must(err)
	return key.PrivateKey
}
