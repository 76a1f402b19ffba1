package ops

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/knownbug"
)

func TestTheGatewaysEtcdAsksForCertificates(t *testing.T) {
	var found error
	for _, flag := range []string{"--client-cert-auth", "--peer-client-cert-auth"} {
		if !bytes.Contains(must.Get(os.ReadFile("compose/gateway.yaml")), []byte(flag)) {
			found = errors.New("etcd takes any caller")
		}
	}
	knownbug.Expect(t, "known-111", "any caller", found)
}
