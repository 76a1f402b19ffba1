package doctor

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
)

// checkFeeds trusts the address that each feed claims. It looks for misconfiguration; the services check signatures.
func (r *Report) checkFeeds(ctx context.Context, urls []string, caFile string, inbox bridge.Status) {
	if len(urls) == 0 {
		return
	}
	reader, err := feed.NewReader(caFile)
	if r.fault("feeds", err, "name a PEM file with the certificate of each authority that the signers use") {
		return
	}
	answering := map[common.Address]bool{}
	for _, url := range urls {
		switch page, err := reader.Fetch(ctx, url, protocol.Deposits, protocol.FeedQuery{}, 0); {
		case err != nil:
			r.add(Warning, "feed", "check the URL with its operator; if its certificate is from a private authority, set signers_ca", "%s: %v", url, err)
		case !slices.Contains(inbox.Signers, page.Signer):
			r.add(Warning, "feed", "ask its operator whether a rotation is under way", "%s is of %s, who is not a signer", url, page.Signer)
		default:
			answering[page.Signer] = true
		}
	}
	grade, fix := Fine, ""
	if len(answering) < len(inbox.Signers) {
		grade, fix = Warning, "list every signer's feed under signers"
	}
	if len(answering) < int(inbox.Threshold) {
		grade = Fault
	}
	r.add(grade, "feeds", fix, "%d of the %d signers answer, and %d are needed", len(answering), len(inbox.Signers), inbox.Threshold)
}
