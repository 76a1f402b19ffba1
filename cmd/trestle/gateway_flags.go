package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

// gatewayFlags name a gateway for a command to call.
type gatewayFlags struct {
	urls       []string
	apiKeyFile string
	// account is the one that an owner's client acts for. No flag sets it.
	account string
}

// register adds the flags. The purpose begins the help of --gateway, as in "ask".
func (g *gatewayFlags) register(command *cobra.Command, purpose string) {
	command.Flags().StringArrayVar(&g.urls, "gateway", nil, purpose+" the gateway at this `URL`; repeat it for each replica")
	command.Flags().StringVar(&g.apiKeyFile, "api-key-file", "", "the `file` with the gateway's API key (default $TRESTLE_API_KEY has the key)")
}

// open returns a client of one route. No name means the first.
func (g *gatewayFlags) open(route string) (_ *payments.Client, err error) {
	secret := []byte(os.Getenv("TRESTLE_API_KEY"))
	if g.apiKeyFile != "" {
		if secret, err = fsutil.ReadText(g.apiKeyFile); err != nil {
			return nil, err
		}
	}
	if len(secret) == 0 {
		return nil, errors.New("--gateway needs an API key, in --api-key-file or $TRESTLE_API_KEY")
	}
	return payments.Open(payments.Config{URLs: g.urls, Route: route, Account: g.account, APIKey: strings.TrimSpace(string(secret))})
}
