package client_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/keys/kmstest"
)

// Importing expvar or net/http/pprof is enough to publish a program's command line on http.DefaultServeMux.
// A cloud's library is linked only by a program that imports its package under kms/.
func TestLinksNoServerAndNoMetrics(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...", "../transfer/...", "../protocol/...", "../contracts/bindings").Output()
	if err != nil || !strings.Contains(string(out), "/trestle/client/relay\n") {
		t.Fatalf("list dependencies: %v\n%s", err, out)
	}
	forbidden := regexp.MustCompile(`(?m)^(expvar|net/http/pprof|golang.org/x/net/trace|.*prometheus.*|.*/internal/plumbing/daemon|.*aws-sdk.*|cloud.google.com/.*|google.golang.org/(api|grpc).*)$`)
	if linked := forbidden.FindAllString(string(out), -1); len(linked) > 0 {
		t.Errorf("the client links %v", linked)
	}
}

func TestAKeyInAKMSNamesThePackageToImport(t *testing.T) {
	_, err := client.KeyFile{AWSKMS: kmstest.AWS(t).Key}.Open()
	if err == nil || !strings.Contains(err.Error(), `import _ "trestle.example/trestle/kms/awskms"`) {
		t.Errorf("got %v", err)
	}
}
