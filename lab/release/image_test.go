//go:build deploy

package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/tooltest"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
)

// container is the image, as umoci unpacks it for a runtime.
type container struct {
	t       *testing.T
	folder  string
	Process struct {
		Args, Env []string
		Cwd       string
	}
}

func unpack(t *testing.T) *container {
	c := &container{t: t, folder: must.Get(os.MkdirTemp("", "trestle-container-"))}
	t.Cleanup(func() { must.NoError(t, os.RemoveAll(c.folder)) })
	script := `tar --one-top-level=image -xf "$0"; "$1" unpack --rootless --image image:1.2.3 bundle; cp "$2" .; chmod 755 . bundle`
	begin(t, c.folder, "bash", "-ec", script, filepath.Join(dist, program+".oci.tar"), tooltest.Installed(t, "umoci"), tool(t, "bwrap")).Expect(0)
	must.NoError(t, json.Unmarshal([]byte(read(c.folder, "bundle/config.json")), c))
	return c
}

// volume makes a folder that the image's user can write to.
func (c *container) volume() string {
	folder := must.Get(os.MkdirTemp(c.folder, "volume-"))
	must.NoError(c.t, os.Chmod(folder, 0o777)) //nolint:gosec // That user is not the test's.
	return folder
}

// command runs the image's program as its user, with no capabilities. It sees none of this machine's files but the
// folder config, and can write only to /tmp and its data folder.
func (c *container) command(config string, env []string, args ...string) *exec.Cmd {
	sandbox := []string{
		"--unshare-user", "--uid", strconv.Itoa(user), "--gid", strconv.Itoa(user), "--cap-drop", "ALL", "--die-with-parent", "--chdir", c.Process.Cwd,
		"--ro-bind", filepath.Join(c.folder, "bundle/rootfs"), "/", "--ro-bind", config, "/etc/trestle", "--bind", c.volume(), "/var/lib/trestle",
		"--tmpfs", "/tmp", "--dev", "/dev",
	}
	command := networktest.Command(c.t, 10*time.Minute, filepath.Join(c.folder, "bwrap"), append(append(sandbox, c.Process.Args...), args...)...)
	command.Dir, command.Env = c.folder, append(env, c.Process.Env...)
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
	}
	return command
}

func expectStatus(method, url string) error {
	response, err := http.DefaultClient.Do(must.Get(http.NewRequest(method, url, nil)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return nil
}

// The coordinator and the API get their files from `trestle init`, by way of their charts, and their secrets from the environment.
func TestTheImageCarriesATransfer(t *testing.T) {
	t.Parallel()
	c, net := unpack(t), networktest.Start(t, network.Options{})
	net.Process("coordinator-1").Kill()
	port, guard, err := network.ClaimPorts()
	must.NoError(t, err)
	defer guard.Close()
	port++ // The guard has the first.
	var feeds []string
	for _, signer := range net.WithRole(network.Signer) {
		feeds = append(feeds, signer.URL())
	}
	home, destination := net.Validators(protocol.Ashgrove)[0].URL(), net.Validators(protocol.Brindle)[0].URL()
	env := []string{"PASSWORD=" + read(net.PasswordFile()), "HOME_NODE=" + home}
	configure := func(role, keyFile, key string, changes ...string) string {
		folder := c.volume()
		write(t, folder, "deployment.toml", read(net.DeploymentFile()))
		write(t, folder, keyFile+".json", read(net.Keystore(key)))
		trestle(t, folder, "init", role, "--ashgrove", home, "--brindle", destination, "--feeds", strings.Join(feeds, ","))
		changes = append(changes, `"`+home+`"`, `"env:HOME_NODE"`, keyFile+".password", "env:PASSWORD")
		text := strings.NewReplacer(changes...).Replace(read(folder, role+".toml"))
		must.NoError(t, os.Remove(filepath.Join(folder, role+".toml")))
		write(t, folder, role+".toml", text)
		return folder
	}
	serve := func(role, folder string, opsPort int) {
		pod := helm(t, folder, "template", role).Expect(0, fmt.Sprintf("args: [%s, --config, /etc/trestle/%[1]s.toml]", role))
		write(t, folder, role+".toml", string(must.Get(base64.StdEncoding.DecodeString(regexp.MustCompile(`\.toml: (\S+)`).FindStringSubmatch(pod)[1]))))
		service := networktest.Begin(t, c.command(folder, env, role, "--config", "/etc/trestle/"+role+".toml"))
		t.Cleanup(func() {
			if err := service.Finish(); t.Failed() {
				t.Log(err)
			}
		})
		networktest.Eventually(t, func() error {
			return expectStatus(http.MethodOptions, fmt.Sprintf("http://127.0.0.1:%d/readyz", opsPort))
		})
		inside := read(fmt.Sprintf("/proc/%d/task/%[1]d/children", service.Process.Pid))
		must.NoError(t, syscall.Kill(must.Get(strconv.Atoi(strings.TrimSpace(inside))), syscall.SIGHUP)) // It must go on serving.
	}
	serve("coordinator", configure("coordinator", "coordinator", "coordinator-1", ":9401", fmt.Sprint(":", port)), port)
	serve("api", configure("api", "unused", "coordinator-1", ":9403", fmt.Sprint(":", port+1), ":8080", fmt.Sprint(":", port+2)), port+1)

	wallet := configure("client", "wallet", network.WalletKey(1))
	networktest.Begin(t, c.command(wallet, env, "deposit", "12.50", "--ref", "invoice-1", "--wait")).Expect(0, "12.5 was minted")
	networktest.Eventually(t, func() error {
		return expectStatus(http.MethodGet, fmt.Sprintf("http://127.0.0.1:%d/v1/transfers/deposits/0/1", port+2))
	})
	networktest.Begin(t, c.command(wallet, env, "init", "signer", "--ashgrove", "ethereum", "--brindle", "op", "--config", "/signer.toml")).Expect(1, "read-only file system")
	networktest.Begin(t, c.command(wallet, env[1:], "deposit", "1", "--ref", "invoice-2")).Expect(2, `variable "PASSWORD" is not set`)
}
