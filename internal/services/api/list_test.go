package api

import (
	"net/http"
	"slices"
	"testing"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

func TestListsSelectByTimeDirectionStageAndLateness(t *testing.T) {
	r := startReplica(t)
	r.deposit(alice, bob, 1)
	r.Relay()
	noon := r.nextSecond()
	r.deposit(bob, alice, 2)
	r.wait(20)
	r.expectPages("/v1/transfers?late=true&")
	r.Send(protocol.Payouts, bob, carol, 1*protocol.Unit)
	r.wait(20)

	r.expectPages("/v1/transfers?late=true&", "signing 2")
	r.expectPages("/v1/transfers?late=true&sender=" + alice.Hex() + "&")
	r.expectPages("/v1/transfers?stage=signing,owed&", "signing 1", "signing 2")
	r.expectPages("/v1/transfers?to="+noon+"&", "minted 1 final")
	r.expectPages("/v1/transfers?from="+noon+"&direction=deposits&address="+bob.Hex()+"&", "signing 2")
	r.Relay()
	r.expectPages("/v1/transfers?late=true&")

	for query, detail := range map[string]string{
		"stage=pending": "cannot select the stage", "stage=owed,": "cannot select the stage", "from=yesterday": "neither a date",
		"from=2027-01-31T09:00:00+03:00": "%2B", "from=2027-01-31&to=2027-01-31": "is empty",
	} {
		r.refuses("/v1/transfers?"+query, http.StatusUnprocessableEntity, detail)
		r.refuses("/v1/transfers.csv?"+query, http.StatusUnprocessableEntity, detail)
	}
}

func TestFiltersReachTheTransfersOfVersion1(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		o := newOldBridge(t).begin().drain()
		r := o.replicaOn(o.restore("drained", fresh()))
		r.index()
		all, found := r.exported("/v1/transfers.csv"), 0
		for _, stage := range index.Stages {
			for _, direction := range protocol.Directions {
				var got, want []string
				for _, row := range all {
					if row["stage"] == string(stage) && row["direction"] == string(direction) {
						want = append(want, row["id"])
					}
				}
				for _, one := range fetch[TransferPage](r, "/v1/transfers?limit=100&stage="+string(stage)+"&direction="+string(direction)).Transfers {
					got, found = append(got, one.ID), found+1
				}
				if !slices.Equal(got, want) {
					t.Errorf("the %s that are %s are %q, and should be %q", direction, stage, got, want)
				}
			}
		}
		if notes := fetch[Statement](r, "/v1/statement?from=1970-01-01&to=9999-01-01&address="+alice.Hex()).Notes; found < 5 || found != len(all) || len(notes) != 1 {
			t.Errorf("%d transfers of %d were found, and a statement notes %q", found, len(all), notes)
		}
	})
}
