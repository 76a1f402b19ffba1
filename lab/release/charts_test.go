//go:build deploy

package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
)

func chart(role string) string { return filepath.Join(dist, "trestle-"+role+"-1.2.3.tgz") }

// helm runs a verb on a role's chart, with the role's file in the folder.
func helm(t *testing.T, folder, verb, role string, more ...string) *networktest.Running {
	args := append(strings.Fields(verb), chart(role), "--set", "image.repository=registry.example/trestle", "--set-file", "config="+role+".toml")
	return begin(t, folder, tool(t, "helm"), append(args, more...)...)
}

// serveKubernetes starts an API server with no nodes, and writes its kubeconfig into the folder. It warns of any pod
// that falls short of the strictest of Kubernetes' security standards.
func serveKubernetes(t *testing.T, folder string) {
	port, guard, err := network.ClaimPorts()
	must.NoError(t, err)
	t.Cleanup(func() { _ = guard.Close() })
	port++ // The guard has the first.
	serve := func(program, args string) {
		server := begin(t, folder, program, strings.Fields(args)...)
		t.Cleanup(func() {
			if err := server.Finish(); t.Failed() {
				t.Log(err)
			}
		})
	}
	etcd, peers := fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("http://127.0.0.1:", port+1)
	serve("etcd", fmt.Sprintf("--listen-client-urls %s --advertise-client-urls %[1]s --listen-peer-urls %s --initial-advertise-peer-urls %[2]s --initial-cluster default=%[2]s", etcd, peers))

	begin(t, folder, "openssl", "genrsa", "-out", "accounts.pem").Expect(0)
	write(t, folder, "tokens.csv", "token,admin,1,system:masters")
	write(t, folder, "admission.yaml", `---
{apiVersion: apiserver.config.k8s.io/v1, kind: AdmissionConfiguration, plugins: [{name: PodSecurity, configuration:
  {apiVersion: pod-security.admission.config.k8s.io/v1, kind: PodSecurityConfiguration, defaults: {warn: restricted}}}]}`)
	serve(tool(t, "kube-apiserver"), fmt.Sprintf(`--etcd-servers %s --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port %d --cert-dir certs
		--endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24 --token-auth-file tokens.csv --admission-control-config-file admission.yaml
		--service-account-issuer test --service-account-key-file accounts.pem --service-account-signing-key-file accounts.pem`, etcd, port+2))
	write(t, folder, "kubeconfig", fmt.Sprintf(`---
{apiVersion: v1, kind: Config, current-context: test, users: [{name: test, user: {token: token}}],
  clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: certs/apiserver.crt}}], contexts: [{name: test, context: {cluster: test, user: test}}]}`, port+2))

	// This chart stands for a server that is ready, with its namespace and its range of addresses.
	begin(t, folder, tool(t, "helm"), "create", "lax").Expect(0)
	var lax *networktest.Running
	networktest.Eventually(t, func() error {
		lax = begin(t, folder, tool(t, "helm"), "install", "lax", "--generate-name", "--kubeconfig", "kubeconfig")
		return lax.Finish()
	})
	if !strings.Contains(lax.Err.String(), "would violate PodSecurity") {
		t.Fatalf("the server does not warn of a lax pod: %s", &lax.Err)
	}
}

func TestKubernetesInstallsEveryChart(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	serveKubernetes(t, folder)
	for _, role := range roles {
		trestle(t, folder, "init", role, "--ashgrove", "ethereum", "--brindle", "op")
		helm(t, folder, "lint --strict", role).Expect(0)
		for name, values := range map[string]string{
			role:           "secretFiles=keys",
			role + "-more": "secretEnvironment=urls,serviceAccount=kms,storageClass=fast,maxUnavailable=0,nodeSelector.zone=a,podAnnotations.team=b,image.pullSecrets[0].name=pull,files.a=b",
		} {
			install := helm(t, folder, "install "+name, role, "--kubeconfig", "kubeconfig", "--set", values)
			if install.Expect(0, "STATUS: deployed"); strings.Contains(install.Err.String(), "Warning") {
				t.Errorf("%s: %s", name, &install.Err)
			}
		}
	}
}

func TestAChartRefusesWhatIsUnsafeInAPod(t *testing.T) {
	folder := t.TempDir()
	trestle(t, folder, "init", "signer", "--ashgrove", "ethereum", "--brindle", "op")
	trestle(t, folder, "init", "gateway", "--ashgrove", "ethereum", "--brindle", "op", "--one-disk")
	helm(t, folder, "template", "signer", "--set", "replicas=2").Expect(1, "replicas must be 1")
	helm(t, folder, "template", "gateway").Expect(1, "replicas must be 1")
	helm(t, folder, "template", "gateway", "--set", "replicas=1").Expect(0, "volumeClaimTemplates")
	helm(t, folder, "template", "signer").Expect(0, "unhealthyPodEvictionPolicy: AlwaysAllow")
	trestle(t, folder, "init", "api", "--ashgrove", "ethereum", "--brindle", "op")
	write(t, folder, "api.toml", strings.Replace(read(folder, "api.toml"), `data_dir = "api-data"`, `database = "postgres://db/api"`, 1))
	helm(t, folder, "template", "api").Expect(1, "replicas must be 1")
	write(t, folder, "signer.toml", read(folder, "signer.toml")+"\n[key.pkcs11]\ntoken = 'a'")
	helm(t, folder, "template", "signer").Expect(1, "hardware module")
	write(t, folder, "signer.toml", "[ops")
	helm(t, folder, "template", "signer").Expect(1, "not TOML")
}
