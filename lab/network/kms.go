package network

import (
	"fmt"
	"net/http"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/keys/kmstest"
)

const kmsCredentialsFile = "kms-credentials" //nolint:gosec // It is a file's name.

// inKMS names both the stand-in's address and made-up credentials, so that AWS's library looks for no others.
func (w *wiring) inKMS(name string) keys.KMS {
	return keys.KMS{
		Key:             kmstest.AWSKey,
		CredentialsFile: shared(keysDir, kmsCredentialsFile),
		Endpoint:        fmt.Sprintf("http://%s:%d/%s", loopback, w.kmsPort, name),
	}
}

// serveKMS serves each key under a path of its own, to this host's services, if the scenario asks for that.
func (n *Network) serveKMS() error {
	if !n.Scenario.HasKMS() {
		return nil
	}
	if err := fsutil.Replace(n.path(keysDir, kmsCredentialsFile), kmstest.AWSCredentials("made-up"), private); err != nil {
		return err
	}
	routes := http.NewServeMux()
	for name := range n.Accounts {
		key, err := n.Key(name)
		if err != nil {
			return err
		}
		kms := kmstest.AWSHandler(key)
		kms.Play(kmstest.Fault{Delay: n.Scenario.KMS.Delay.Duration})
		routes.Handle("/"+name, kms)
	}
	listener, err := listenOn(loopback, n.wire().kmsPort)
	if err != nil {
		return fmt.Errorf("start the KMS: %w", err)
	}
	server := &http.Server{Handler: routes, ReadHeaderTimeout: keys.KMSTimeout}
	n.held = append(n.held, server)
	go func() { _ = server.Serve(listener) }() // It ends when the network closes it.
	return nil
}
