package doctor

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

// checkFeeds takes each feed's word for whose it is: it looks for mistakes, and the services look for lies.
func (r *Report) checkFeeds(ctx context.Context, urls []string, caFile string, inbox chain.Status) {
	if len(urls) == 0 {
		return
	}
	reader, err := feed.NewReader(caFile)
	if r.fault("feeds", err, "name a PEM file with the certificate of each authority that the signers use") {
		return
	}
	heard := map[common.Address]bool{}
	for _, url := range urls {
		switch page, err := reader.Fetch(ctx, url, protocol.Deposits, 0, 0); {
		case err != nil:
			r.add(Warning, "feed", "check the URL with its operator; if its certificate is from a private authority, set signers_ca", "%s: %v", url, err)
		case !slices.Contains(inbox.Signers, page.Signer):
			r.add(Warning, "feed", "ask its operator whether a rotation is under way", "%s is of %s, who is not a signer", url, page.Signer)
		default:
			heard[page.Signer] = true
		}
	}
	grade, fix := Fine, ""
	if len(heard) < len(inbox.Signers) {
		grade, fix = Warning, "list every signer's feed under signers"
	}
	if len(heard) < int(inbox.Threshold) {
		grade = Fault
	}
	r.add(grade, "feeds", fix, "%d of the %d signers answer, and %d are needed", len(heard), len(inbox.Signers), inbox.Threshold)
}
