package e2e

import (
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// publish packages the program that the tests have built, and copies the last commit to a repository without history. The fixed
// dates give one tree one version in Go's module cache.
const publish = `
cp "$PROGRAM" "$RELEASE/trestle-test-here"
VERSION=test scripts/package "$RELEASE"
git archive --prefix=source/ HEAD | tar -x -C "$RELEASE"
cd "$RELEASE/source"
git init --quiet --initial-branch main && git add --all --force
GIT_AUTHOR_DATE=2026-01-01T00:00Z GIT_COMMITTER_DATE=2026-01-01T00:00Z git -c user.name=test -c user.email= commit --quiet --no-gpg-sign -m release
`

func TestTheManualsFirstTransfersWork(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.ctx = t.Context() // Each command has its own limit.
	root, release, home, project := networktest.Root(t), t.TempDir(), t.TempDir(), t.TempDir()
	read := func(path ...string) string { return string(must.Get(os.ReadFile(filepath.Join(path...)))) }
	write := func(folder, name, text string) {
		w.must(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
	manual := func(language string, n int) string {
		return regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(read(root, "docs/installing.md"), -1)[n][1]
	}
	var feeds []string
	for _, signer := range w.net.WithRole(network.Signer) {
		feeds = append(feeds, signer.URL())
	}
	env := []string{
		"PROGRAM=" + w.net.Programs.Trestle, "RELEASE=" + release,
		"DEPLOYMENT=" + filepath.Join(w.net.Dir, "deployment.toml"), "TRESTLE_GIT=file://" + release + "/source",
		"ASHGROVE_URL=" + w.url(protocol.Ashgrove), "BRINDLE_URL=" + w.url(protocol.Brindle), "FEED_URLS=" + strings.Join(feeds, ","),
		"API_URL=" + w.net.WithRole(network.API)[0].URL(), "PRIVATE_KEY=" + w.hexKey(network.WalletKey(2)),
		// A registry is asked only for packages that are not in its cache.
		"npm_config_prefer_offline=true", "npm_config_audit=false", "npm_config_update_notifier=false", "npm_config_ignore_scripts=true",
	}
	run := func(folder, script string, phrases ...string) string {
		t.Helper()
		command := networktest.Command(t, 15*time.Minute, "bash", "-euo", "pipefail", "-c", script) // Some of them compile.
		command.Dir, command.Env = folder, append(command.Env, env...)
		return networktest.Begin(t, command).Expect(0, phrases...)
	}
	run(root, publish)
	env = append(env, "GIT_CONFIG_GLOBAL="+release+"/gitconfig", "TRESTLE_COMMIT="+strings.TrimSpace(run(release, "git -C source rev-parse HEAD")))

	run(home, `cp "$DEPLOYMENT" "$RELEASE"/{SHA256SUMS,*.tar.gz} .`)
	run(home, manual("sh", 0))
	run(home, "ls LICENSE docs/operating.md ops/systemd/trestle@.service")
	key := must.Get(must.Get(client.LoadFile(filepath.Join(home, "client.toml"))).Key.Open())
	w.giveCoin(protocol.Ashgrove, key)
	gift := token.PackTransfer(key.Address(), big.NewInt(int64(100*dollar)))
	w.must(w.net.Transact(w.ctx, network.WalletKey(1), protocol.Ashgrove, deployed.Ashgrove.Token, gift))
	run(home, manual("sh", 1), "minted: 12.5 was minted to "+key.Address().Hex())

	write(home, "main.go", manual("go", 0))
	write(home, "go.sum", read(root, "go.sum")) // Go would otherwise ask its checksum database about each module.
	run(home, manual("sh", 2), "25 was minted to "+key.Address().Hex())
	w.holds(key, 62_500_000, 37_500_000)

	run(project, `cp "$DEPLOYMENT" "$RELEASE"/trestle-sdk-*.tgz .`)
	write(project, "pay.mjs", manual("js", 0))
	run(project, manual("sh", 3), "minted - 7.25 was minted to "+w.bob.Address().Hex())
	run(project, "cat node_modules/@trestle/sdk/{README.md,LICENSE}", manual("js", 0), read(root, "LICENSE"))

	const example = "sdk/examples/first-payment.ts"
	if !strings.Contains(read(root, "docs/sdk.md"), read(root, example)) {
		t.Errorf("docs/sdk.md no longer shows %s", example)
	}
	networktest.Begin(t, networktest.TypeScript(t, example, w.net.ManifestFile())).Expect(0, "minted - 12.5")
}
