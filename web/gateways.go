package web

import (
	"fmt"
	"regexp"
	"strings"
)

// Gateways are the URLs of the replicas of a gateway that sponsors the app's visitors.
type Gateways []string

// gatewayURL allows only what a Content-Security-Policy can name.
var gatewayURL = regexp.MustCompile(`^https?://[A-Za-z0-9.-]+(:\d+)?(/[\w./~-]*)?$`)

// Validate implements configfile.Validator.
func (g Gateways) Validate() error {
	for i, url := range g {
		if !gatewayURL.MatchString(url) {
			return fmt.Errorf(`gateway_urls: URL %d must be like "https://pay.example", with no password or query, since every visitor sees it`, i+1)
		}
	}
	return nil
}

// sources returns what the page must be allowed to connect to.
func (g Gateways) sources() []string {
	sources := make([]string, len(g))
	for i, url := range g {
		sources[i] = strings.TrimSuffix(url, "/") + "/v1/public-orders"
	}
	return sources
}
